//! A follower's evidence, without any wall clock, that its blocks are recent.
//!
//! A block whose `nonce_root` covers a nonce was built after the nonce was issued. So every height that any correct
//! validator had delivered by then is below that block.

use std::collections::VecDeque;

use tiercert_types::{Epoch, Hash, Height, NoncePath, replication::NonceReceipt};

use super::replica::NonceRoot;
use crate::{nonce::NonceKey, nonce_relay::NonceRelay, time::Timers};

/// Between two nonces. It adds to their age.
const NONCE_INTERVAL_US: u64 = 250_000;
/// The same after a downstream follower's nonce has arrived. Each level of followers adds up to this much.
const RELAY_INTERVAL_US: u64 = 40_000;
/// A receipt may arrive this many blocks after its block.
const MAX_ROOT_COUNT: usize = 256;

/// An upstream's claim that the block at `height` has `root`, which covers an own nonce.
struct Claim {
    upstream: usize,
    height: Height,
    root: Hash,
    issued_at_us: u64,
    arrived_at_us: u64,
}

pub struct Nonces {
    key: NonceKey,
    pub relay: NonceRelay,
    sent_at_us: Option<u64>,
    has_unsent_nonce: bool,
    /// Those above the preliminary height, in the order of arrival. Each answers one request, which bounds them.
    claims: Vec<Claim>,
    /// The latest first.
    roots: VecDeque<NonceRoot>,
    /// The issue time of a nonce that the block at each height covers, until that is saved.
    covered: Vec<(Height, u64)>,
    /// The issue time of the latest nonce that a saved block covers.
    pub fresh_at_us: Option<u64>,
    /// The issue time of the latest nonce that any block covers, and the time of that block's slot.
    pub latest_covered: Option<(u64, u64)>,
    pub first_covered_epoch: Option<Epoch>,
}

impl Nonces {
    pub fn new(secret: [u8; 32], relay_lifetime_us: u64) -> Self {
        Self {
            key: NonceKey(secret),
            relay: NonceRelay::new(relay_lifetime_us),
            sent_at_us: None,
            has_unsent_nonce: false,
            claims: Vec::new(),
            roots: VecDeque::new(),
            covered: Vec::new(),
            fresh_at_us: None,
            latest_covered: None,
            first_covered_epoch: None,
        }
    }

    pub fn relay_nonce(&mut self, nonce: Hash, now_us: u64) {
        self.relay.insert_nonce(nonce, now_us);
        self.has_unsent_nonce = true;
    }

    /// Returns the next value to send, if it is due.
    pub fn poll_nonce(&mut self, timers: &mut Timers) -> Option<Hash> {
        let interval_us = if self.has_unsent_nonce { RELAY_INTERVAL_US } else { NONCE_INTERVAL_US };
        if self.sent_at_us.is_some_and(|time_us| !timers.poll(time_us + interval_us)) {
            return None;
        }
        let now_us = timers.now.monotonic_us;
        timers.start(NONCE_INTERVAL_US);
        (self.sent_at_us, self.has_unsent_nonce) = (Some(now_us), false);
        Some(self.relay.join_nonces(self.key.issue_nonce(now_us), now_us))
    }

    pub fn handle_receipt(&mut self, upstream: usize, nonce: Hash, receipt: NonceReceipt, now_us: u64) {
        let path = NoncePath { nonce, siblings: receipt.path };
        let own_nonce = self.relay.insert_path(upstream, &path);
        let Some(issued_at_us) = self.key.get_issue_time_us(&own_nonce) else { return };
        let (height, root) = (receipt.height, path.compute_root());
        if let Some(&block) = self.roots.iter().find(|block| block.root == root) {
            self.record_covered(block, issued_at_us);
        } else {
            self.claims.push(Claim { upstream, height, root, issued_at_us, arrived_at_us: now_us });
        }
    }

    fn record_covered(&mut self, block: NonceRoot, issued_at_us: u64) {
        self.covered.push((block.height, issued_at_us));
        if self.latest_covered.is_none_or(|(latest_us, _)| latest_us < issued_at_us) {
            self.latest_covered = Some((issued_at_us, block.slot_time_ms));
        }
        self.first_covered_epoch = Some(self.first_covered_epoch.unwrap_or(block.epoch).min(block.epoch));
    }

    /// Returns the arrival time of the earliest claim of `upstream` that `block` proves.
    pub fn record_final(&mut self, block: NonceRoot, upstream: usize) -> Option<u64> {
        self.relay.record_final(block.height, block.root);
        self.roots.truncate(MAX_ROOT_COUNT - 1);
        self.roots.push_front(block);
        let proven = Vec::from_iter(self.claims.extract_if(.., |claim| claim.root == block.root));
        proven.iter().for_each(|claim| self.record_covered(block, claim.issued_at_us));
        let claim = proven.iter().find(|claim| claim.upstream == upstream)?;
        Some(claim.arrived_at_us)
    }

    /// Applies the saved height, and drops what is disproved, or was issued before `min_issue_time_us`.
    pub fn update_heights(
        &mut self,
        preliminary_height: Height,
        saved_height: Height,
        min_issue_time_us: u64,
    ) {
        let saved = self.covered.extract_if(.., |(height, _)| *height <= saved_height);
        self.fresh_at_us = self.fresh_at_us.max(saved.map(|(_, issued_at_us)| issued_at_us).max());
        self.covered.retain(|&(_, issued_at_us)| issued_at_us >= min_issue_time_us);
        self.claims
            .retain(|claim| claim.height > preliminary_height && claim.issued_at_us >= min_issue_time_us);
    }

    /// Returns the arrival time of the earliest unverified claim of a later block by `upstream`.
    pub fn find_claim_time_us(&self, upstream: usize) -> Option<u64> {
        let claim = self.claims.iter().find(|claim| claim.upstream == upstream)?;
        Some(claim.arrived_at_us)
    }
}
