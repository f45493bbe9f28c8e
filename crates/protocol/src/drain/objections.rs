//! Lets a validator fail the trial of a peer on which its own clients depend.
//!
//! The chain can do without a validator while another one, whose other links are cut, cannot. A draining validator
//! announces its trial to every peer that sends it a message, which includes all that rely on it. Such a peer objects
//! when it begins to refuse its clients.
//!
//! A faulty peer can thereby fail every trial. That stops nothing but the command, whose error names the peer.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use tiercert_types::ValidatorIndex;

use crate::{message::Message, overlay::outbox::Outbox};

/// A validator objects to a trial that is announced this long after it was last ready, since an earlier
/// trial may have caused that. One that has failed for longer depends on no draining peer.
const MAX_FAILURE_AGE_US: u64 = 20_000_000;
/// A validator reports that no survey reaches it after this many periods. Cut links often hide a few.
const MISSED_PERIOD_COUNT: u64 = 5;

#[derive(Default)]
pub struct Objections {
    /// The peers that have announced a trial, with the monotonic times of that and of its latest end.
    trials: BTreeMap<ValidatorIndex, Range<u64>>,
    /// The monotonic time of the last step of a survey from a peer, or else of the first poll.
    pub surveyed_at_us: Option<u64>,
    /// Those that have been told that no survey reaches this validator.
    warned_peers: BTreeSet<ValidatorIndex>,
    /// The monotonic time at which the last readiness of this validator ends or ended.
    ready_until_us: Option<u64>,
}

impl Objections {
    pub fn record_trial(&mut self, peer: ValidatorIndex, period_us: Range<u64>) {
        self.trials.insert(peer, period_us);
        self.warned_peers.remove(&peer);
    }

    pub fn poll(&mut self, ready_until_us: u64, survey_period_us: u64, outbox: &mut Outbox) {
        let now_us = outbox.timers.now.monotonic_us;
        if now_us < ready_until_us {
            self.ready_until_us = Some(ready_until_us);
        }
        self.trials.retain(|_, period_us| now_us < period_us.end);
        if now_us >= *self.surveyed_at_us.get_or_insert(now_us) + MISSED_PERIOD_COUNT * survey_period_us
            && !self.trials.is_empty()
        {
            let peers = self.trials.keys().copied().filter(|&peer| self.warned_peers.insert(peer));
            outbox.send(peers, Message::MissingSurveys);
        }
        if let Some(ready_until_us) = self.ready_until_us.filter(|_| !self.trials.is_empty())
            && outbox.timers.poll(ready_until_us)
        {
            let trials = self
                .trials
                .extract_if(.., |_, period_us| period_us.start < ready_until_us + MAX_FAILURE_AGE_US);
            outbox.send(trials.map(|(peer, _)| peer), Message::DrainObjection);
        }
    }
}
