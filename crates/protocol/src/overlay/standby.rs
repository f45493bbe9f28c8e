//! Keeps a standby path in use while a shard's combiners fail, so that only the first vote waits for a hedge.
//!
//! ```text
//! validator <-> standby combiner <-> aggregators
//! ```
//!
//! A combiner that lies or withholds still votes, so it keeps its role. See `journal/fault-latency.md`.

use std::collections::BTreeMap;

use tiercert_types::{Certificate, Statement, ValidatorIndex};

use crate::{Progress, Validator, context::Context};

/// How long a peer gets certificates after its last vote or aggregate on a standby path.
const SUBSCRIPTION_US: u64 = 4_000_000;
/// About how long the roles take to exclude validators that fell silent.
const FAILURE_MEMORY_US: u64 = 6_000_000;

#[derive(Default)]
pub struct Standby {
    /// Whether new votes also go to standby combiners. A hedge or a pull sets it.
    pub is_enabled: bool,
    /// The peers that get every certificate although the roles do not say so, each with its expiry time.
    subscribers: BTreeMap<ValidatorIndex, u64>,
    /// Until when the last skipped view, and the last certificate that needed a hedge, count as recent.
    skip_expiry_us: u64,
    hedge_expiry_us: u64,
}

impl Context {
    /// Notes a new, verified certificate. `is_hedged` tells whether this validator had to repeat its vote.
    pub fn observe_certificate(&mut self, certificate: &Certificate, is_hedged: bool) {
        let expiry_us = self.now.monotonic_us + FAILURE_MEMORY_US;
        match certificate.statement {
            Statement::Store { .. } => return,
            Statement::Skip { .. } => self.standby.skip_expiry_us = expiry_us,
            Statement::Prepare { .. } | Statement::Commit { .. } => {}
        }
        if is_hedged && !self.timeouts.is_stretched() {
            self.standby.hedge_expiry_us = expiry_us;
        }
        self.recent_signers.clone_from(&certificate.aggregate.signers);
    }

    /// Whether recent signers are preferred for every role. Skips together with hedges show that many validators
    /// have fallen silent, which the transport is slow to report and the roles to follow.
    pub fn prefers_signers(&self) -> bool {
        self.now.monotonic_us < self.standby.skip_expiry_us.min(self.standby.hedge_expiry_us)
    }

    /// A certificate from a combiner of this shard shows that the primary path works.
    pub fn observe_certificate_sender(&mut self, sender: ValidatorIndex) {
        if self.standby.is_enabled
            && !self.is_suspected(sender)
            && self.roles.get_current().iter_combiners(self.get_shard()).any(|combiner| combiner == sender)
        {
            self.standby.is_enabled = false;
        }
    }

    pub fn iter_subscribers(&self) -> impl Iterator<Item = ValidatorIndex> + '_ {
        let subscribers = self.standby.subscribers.iter();
        subscribers.filter(|(_, expiry_us)| **expiry_us > self.now.monotonic_us).map(|(&peer, _)| peer)
    }
}

impl Validator {
    /// A new subscriber also gets the latest certificates, since its hedge may have come after the quorum.
    pub(crate) fn subscribe_peer(&mut self, peer: ValidatorIndex) {
        let now_us = self.context.now.monotonic_us;
        let previous_expiry_us = self.context.standby.subscribers.insert(peer, now_us + SUBSCRIPTION_US);
        if previous_expiry_us.is_none_or(|expiry_us| expiry_us <= now_us) && peer != self.context.index {
            let height = self.chain.get_tip_height().saturating_sub(1);
            let progress = Progress {
                view: self.chain.highest_view,
                has_proposal: true,
                missing_proof: None,
                preliminary_height: height,
                full_height: height,
                saved_height: self.chain.get_saved_height(),
            };
            self.send_certificates(peer, &progress);
        }
    }
}
