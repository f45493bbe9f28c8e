//! Certificates return along the hops that their votes and shares took, and each hop is judged by that.
//!
//! A recipient is judged only once the certificate has arrived through another peer. So when all are slow, none fails.

use std::collections::BTreeMap;

use tiercert_types::{Height, ValidatorIndex, View};

use super::{
    context::Context,
    failures::Failure,
    goal::{Goal, GoalKind},
    outbox::Outbox,
};
use crate::{
    chain::{Chain, VIEW_WINDOW},
    message::Progress,
};

/// Bounds the expectations while certificates of one kind stay away.
const MAX_EXPECTATION_COUNT: usize = 1024;

#[derive(Default)]
pub struct Results {
    /// The highest number that each kind of goal has reached.
    reached: [u64; 5],
    /// The highest number to which each peer has contributed through this validator.
    subscriptions: BTreeMap<(GoalKind, ValidatorIndex), u64>,
    /// The recipients that owe a certificate, with a deadline once that has arrived.
    expectations: BTreeMap<(Goal, ValidatorIndex), Option<u64>>,
    /// The first certificate that each withholding peer has not delivered.
    withheld: BTreeMap<ValidatorIndex, Goal>,
}

/// Returns the progress of a peer that lacks only `goal`.
fn build_progress(Goal { kind, number }: Goal) -> Progress {
    let get_height = |level| Height(if kind == level { number.saturating_sub(1) } else { u64::MAX });
    Progress {
        view: View(if kind == GoalKind::Proof { number } else { u64::MAX }),
        has_proposal: true,
        missing_proof: None,
        preliminary_height: get_height(GoalKind::Preliminary),
        full_height: get_height(GoalKind::Full),
        saved_height: get_height(GoalKind::Saved),
    }
}

impl Results {
    /// `peer` gets the certificate of `goal`, and the next one in case it has nothing to contribute to that.
    pub fn subscribe(&mut self, peer: ValidatorIndex, goal: Goal, chain: &Chain, outbox: &mut Outbox) {
        let reached = self.reached[goal.kind as usize];
        let top = if goal.kind == GoalKind::Proof {
            chain.get_view().0
        } else {
            chain.get_windows().get_top_height().0
        };
        let number = self.subscriptions.entry((goal.kind, peer)).or_insert_with(|| {
            if goal.number <= reached {
                let progress = build_progress(Goal { number: reached, ..goal });
                chain
                    .collect_certificates(&progress)
                    .into_iter()
                    .take(1)
                    .for_each(|message| outbox.send([peer], message));
            }
            0
        });
        *number = goal.number.min(top + VIEW_WINDOW).max(*number);
        if goal.kind == GoalKind::Preliminary {
            self.subscribe(peer, Goal { kind: GoalKind::Full, ..goal }, chain, outbox);
        }
    }

    /// Notes that `goal` is reached, and returns the subscribers that get its certificate.
    pub fn record_result(&mut self, goal: Goal, context: &Context) -> Vec<ValidatorIndex> {
        let (reached, config) = (&mut self.reached[goal.kind as usize], &context.config);
        self.subscriptions
            .retain(|(kind, _), number| *kind != goal.kind || *number >= goal.number.min(*reached));
        *reached = goal.number.max(*reached);
        let owed = (Goal { number: 0, ..goal }, ValidatorIndex(0))..=(goal, ValidatorIndex(u32::MAX));
        for ((_, peer), deadline_us) in self.expectations.range_mut(owed) {
            // Another region may have the certificate one delay later, and needs another to send it.
            let timeout_count = if config.is_region_member(*peer) { 1 } else { 2 };
            deadline_us.get_or_insert(context.get_deadline_us(timeout_count * context.timeouts.hedge_us));
        }
        let subscribers = (goal.kind, ValidatorIndex(0))..=(goal.kind, ValidatorIndex(u32::MAX));
        self.subscriptions.range(subscribers).map(|((_, peer), _)| *peer).collect()
    }

    /// Notes that `peer` sent the certificate of `goal`, be it the first copy or not.
    pub fn record_delivery(&mut self, peer: ValidatorIndex, goal: Goal, outbox: &mut Outbox) {
        let owed = (Goal { number: 0, ..goal }, ValidatorIndex(0))..=(goal, peer);
        self.expectations.extract_if(owed, |(_, other), _| *other == peer).for_each(drop);
        if self.withheld.extract_if(peer..=peer, |_, withheld| *withheld == goal).next().is_some() {
            outbox.report_recovery(peer, Failure::Withholding);
        }
    }

    pub fn poll(&mut self, context: &Context, outbox: &mut Outbox) {
        for (goal, peer) in outbox.take_contributions() {
            if goal.number > self.reached[goal.kind as usize]
                && self.expectations.len() < MAX_EXPECTATION_COUNT
            {
                self.expectations.insert((goal, peer), None);
            }
        }
        let overdue = self
            .expectations
            .extract_if(.., |_, deadline_us| deadline_us.is_some_and(|us| outbox.timers.poll(us)));
        for ((goal, peer), _) in overdue.collect::<Vec<_>>() {
            if !context.failures.contains(peer, Failure::Withholding) {
                self.withheld.insert(peer, goal);
            }
            outbox.report_failure(peer, Failure::Withholding);
        }
    }
}
