//! What a proposer writes into its block about the next roles, and the evidence that voters demand for it.

use std::collections::VecDeque;

use tiercert_types::{Certificate, Header, Slot};

use super::{activity::Activity, context::Context};
use crate::{
    chain::Chain,
    schedule::{MAX_EVIDENCE_COUNT, Metadata, Parent, is_recent_evidence},
};

/// The roles are drawn anew when the first number of rounds was slow, among the second number of latest ones.
const SLOW_ROUND_LIMIT: (usize, usize) = (3, 4);

/// Role holders that vote promptly and withhold their service stay in the reports. Only the outcome shows them.
#[derive(Default)]
pub struct RoundHistory {
    last_slot: Option<Slot>,
    /// Whether each round was slow, the latest first.
    rounds: VecDeque<bool>,
    /// For how many rounds the limit has been reached without a break.
    slow_count: u64,
}

impl RoundHistory {
    /// Notes that the block with `header` has its full certificate now.
    pub fn record_full(&mut self, header: &Header, context: &Context) {
        let first_slot = self.last_slot.replace(header.slot).map_or(header.slot, |slot| slot + 1);
        let age_us = context.now.get_age_us(context.config.slots.get_time_ms(first_slot));
        self.rounds.truncate(SLOW_ROUND_LIMIT.1 - 1);
        self.rounds.push_front(age_us > context.timeouts.slow_round_us as i64);
        let is_slow = self.rounds.iter().filter(|is_slow| **is_slow).count() >= SLOW_ROUND_LIMIT.0;
        self.slow_count = if is_slow { self.slow_count + 1 } else { 0 };
    }

    /// While new roles do not help, each draw lasts twice as long as the one before.
    fn needs_redraw(&self, term_views: u64) -> bool {
        self.slow_count > 0 && term_views >= self.slow_count / 2
    }
}

/// Returns the metadata of a child of `parent` with `header`, and the votes of the validators that it adds.
pub fn build_metadata(
    (parent, header): (&Parent, &Header),
    (activity, rounds): (&Activity, &RoundHistory),
    chain: &Chain,
    context: &Context,
) -> (Metadata, Vec<Certificate>) {
    let (config, view, tree) = (&context.config, header.get_view(), chain.get_tree());
    let skip_signers = tree
        .get_skip_proof(view - 1)
        .map(|proof| &proof.aggregate.signers)
        .filter(|_| context.failures.trusts_absences());
    let proof = tree.get_skip_proof(view - 1).or(tree.get_prepare_proof(view - 1));
    // Silent aggregators deliver no activity, so the parent's report would keep them in their roles.
    let fallback = || skip_signers.unwrap_or(&parent.metadata.report).clone();
    let mut report = activity.find_prompt(config.validator_count).unwrap_or_else(fallback);

    let (mut evidence, mut proven) = (Vec::new(), parent.metadata.get_active());
    for _ in 1..MAX_EVIDENCE_COUNT {
        let count_additions = |votes: &Certificate| {
            votes
                .aggregate
                .signers
                .iter()
                .filter(|&signer| report.contains(signer) && !proven.contains(signer))
                .count()
        };
        let recent = activity.iter_votes().filter(|votes| is_recent_evidence(votes, header));
        let best =
            recent.max_by_key(|votes| count_additions(votes)).filter(|votes| count_additions(votes) > 0);
        let Some(votes) = best else { break };
        proven.union_with(&votes.aggregate.signers);
        evidence.push(votes.clone());
    }
    report.intersect_with(&proven);
    if report.count() < config.threshold {
        report.union_with(proof.map_or(&parent.metadata.report, |proof| &proof.aggregate.signers));
    }
    let proposers = skip_signers.filter(|_| context.failures.has_mass_failure()).unwrap_or(&report).clone();
    if !(report.is_subset(&proven) && proposers.is_subset(&proven)) {
        evidence.extend(proof.map(|proof| Certificate::clone(proof)));
    }

    // While the whole network is slow, other roles would be no faster.
    let redraws = parent.metadata.redraws;
    let needs_redraw = rounds.needs_redraw(redraws.get_age(view)) && !context.timeouts.is_stretched();
    let metadata = Metadata {
        cursor: parent.get_child_cursor(config, view),
        report,
        parent_report: parent.metadata.report.clone(),
        proposers,
        redraws: redraws.get_next(view).filter(|_| needs_redraw).unwrap_or(redraws),
    };
    (metadata, evidence)
}
