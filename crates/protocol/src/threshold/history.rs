//! What the merges of earlier heights have shown, so that a failover is not repeated for each height.

use std::collections::BTreeMap;

use tiercert_types::{Height, ValidatorIndex};

use crate::{
    overlay::context::Context,
    timeouts::{FAILURE_US, SUSPICION_US},
};

/// The coordinator that requested a merger's sum for one block, and so had reports of t shares.
#[derive(Clone, Copy)]
pub enum Requester {
    /// A recipient of the first attempt, before any timeout.
    Regular,
    Substitute(ValidatorIndex),
    /// A regular one has requested a sum too. It may only have been slow, and two coordinators double the merges.
    TentativeSubstitute(ValidatorIndex),
}

#[derive(Default)]
pub struct MergeHistory {
    /// The mergers that sent no sum for the last block for which this validator asked them, with its height.
    pub unanswered_heights: BTreeMap<ValidatorIndex, Height>,
    /// Whether a regular coordinator has requested a sum for the last block that this validator merged.
    pub is_regular_coordinator_active: bool,
    /// With its expiry. A regular coordinator that lacks reports, or drops them, still passes on the certificates of
    /// others, so it never counts as failed.
    substitute_coordinator: Option<(ValidatorIndex, u64)>,
}

impl MergeHistory {
    /// `answers` tells for each merger that got a request for `height` whether it sent a sum.
    pub fn record_answers(&mut self, height: Height, answers: &BTreeMap<ValidatorIndex, bool>) {
        for (&merger, has_answered) in answers {
            match has_answered {
                true => self.unanswered_heights.remove(&merger),
                false => self.unanswered_heights.insert(merger, height),
            };
        }
    }

    pub fn record_requester(&mut self, requester: Option<Requester>, context: &Context) {
        match requester {
            Some(Requester::Regular) => self.substitute_coordinator = None,
            Some(Requester::Substitute(peer)) => {
                self.substitute_coordinator = Some((peer, context.get_deadline_us(FAILURE_US)))
            }
            Some(Requester::TentativeSubstitute(peer)) => {
                self.substitute_coordinator = Some((peer, context.get_deadline_us(SUSPICION_US)))
            }
            None => {}
        }
    }

    pub fn get_substitute_coordinator(&self, context: &Context) -> Option<ValidatorIndex> {
        let (peer, expiry_us) = self.substitute_coordinator?;
        (context.now.monotonic_us < expiry_us && !context.failures.is_down(peer)).then_some(peer)
    }
}
