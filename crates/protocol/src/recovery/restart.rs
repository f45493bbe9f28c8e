//! Collects what one phase of the restart rule needs, and chooses the path.

use tiercert_consensus::{Phase, Recovery, RecoveryEvent};
use tiercert_types::Bitmap;

use super::{
    answers::{Answers, Filter, StateGroup},
    environment::Environment,
    witnesses::EvidenceQuery,
};
use crate::{config::Config, overlay::outbox::Outbox};

/// Between two reports of an event that the voter cannot use yet.
const REPORT_INTERVAL_US: u64 = 25_000;
/// After this many quorum timeouts with t-1 answers, a running cluster counts as stalled: a peer that votes and
/// never answers would otherwise keep this validator out for good.
const FIRST_PATH_TIMEOUT_COUNT: u64 = 5;

pub struct Restart {
    pub evidence: EvidenceQuery,
    answers: Answers,
    /// The peers in any result.
    answered: Bitmap,
    /// Since when t-1 peers have answered.
    answered_since_us: Option<u64>,
    report_at_us: u64,
}

impl Restart {
    pub fn new(nonce: u64, config: &Config) -> Self {
        Self {
            evidence: EvidenceQuery::new(nonce, config),
            answers: Answers::default(),
            answered: Bitmap::new(config.validator_count),
            answered_since_us: None,
            report_at_us: 0,
        }
    }

    /// Whether t-1 peers have answered.
    pub fn has_answers(&self) -> bool {
        self.answered_since_us.is_some()
    }

    pub fn insert_result(&mut self, groups: Vec<StateGroup>) {
        groups.iter().for_each(|group| self.answered.union_with(&group.peers));
        self.answers.insert_result(groups);
    }

    /// Returns what the answers so far allow.
    pub fn poll(
        &mut self,
        recovery: &Recovery,
        environment: Environment,
        outbox: &mut Outbox,
    ) -> Option<RecoveryEvent> {
        self.evidence.poll(&self.answered, environment, outbox);
        let event = self
            .select_path(recovery, environment, outbox)
            .filter(|_| outbox.timers.poll(self.report_at_us))?;
        self.report_at_us = environment.context.get_deadline_us(REPORT_INTERVAL_US);
        Some(event)
    }

    fn select_path(
        &mut self,
        recovery: &Recovery,
        environment: Environment,
        outbox: &mut Outbox,
    ) -> Option<RecoveryEvent> {
        let (context, config) = (environment.context, &environment.context.config);
        let filter = Filter { proved_view: environment.get_highest_view(), excluded: &self.evidence.missing };
        if let Some(event) =
            self.answers.find_first_path(filter, config).filter(|_| recovery.get_phase() == Phase::Querying)
        {
            return Some(event);
        }
        let peer_count = self.answers.count_simultaneous(filter);
        if peer_count + 1 < config.threshold || !recovery.can_resume() {
            return None;
        }
        let since_us = *self.answered_since_us.get_or_insert(context.now.monotonic_us);
        let is_stalled = self.answers.shows_stall(filter, config)
            || outbox.timers.poll(since_us + FIRST_PATH_TIMEOUT_COUNT * context.timeouts.quorum_us);
        is_stalled.then_some(RecoveryEvent::Stalled { peer_count })
    }
}
