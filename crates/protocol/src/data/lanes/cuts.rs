//! Builds the blocks of other proposers from their cuts, and finds the sources whose batches keep this validator from voting.

use std::collections::BTreeMap;

use tiercert_types::{ValidatorIndex, View};

use super::store::Store;
use crate::{
    chain::Chain,
    coding::{MAX_STRIPE_COUNT, StripeSet},
    data::assembly::Assembly,
    message::{BatchId, CutPart, LaneMessage, Message},
    overlay::{context::Context, outbox::Outbox},
    timeouts::FAILURE_US,
};

/// A lane whose batch has delayed a view is left out of this validator's cuts for this long. Congestion causes that too, so
/// only repetitions double the time, up to `FAILURE_US`. They quadruple it if no stripe came along its tree.
const MIN_EXCLUSION_US: u64 = 1_000_000;
/// The most repairers that ask before a validator does.
const LAST_RANK: usize = 12;

struct Exclusion {
    duration_us: u64,
    until_us: u64,
}

#[derive(Default)]
pub struct Cuts {
    /// The batches for which a proposer was asked, each with the monotonic time until which its answer is expected.
    queries: BTreeMap<BatchId, u64>,
    /// The parts that were overdue in the view `missed_view`. Each counts once its signed header is known, since
    /// a faulty proposer can invent any.
    missed_parts: Vec<CutPart>,
    missed_view: View,
    exclusions: BTreeMap<ValidatorIndex, Exclusion>,
    /// Whether a cut has waited for a batch longer than a repair takes. Each lane may have another quorum, and a round needs
    /// one that holds all lanes. So this validator then acknowledges none.
    pub is_behind: bool,
}

/// The repairers ask one after another, and pass on what they get. So few ask at all.
fn get_query_delay_us(context: &Context) -> u64 {
    let (config, relays) = (&context.config, &context.get_current_roles().relays);
    let repairers = relays
        .get_repairers(config.region)
        .iter()
        .chain(relays.get_cell_repairers(config.topology.get_cell(config.index)));
    let earlier = repairers.take(LAST_RANK).take_while(|&&repairer| repairer != config.index);
    let rank = earlier.filter(|&&repairer| !context.failures.is_avoided(repairer)).count();
    context.timeouts.pull_us * (2 + rank as u64) / 2
}

/// Whether the source has signed the batch that `part` names.
fn is_signed(part: &CutPart, store: &Store) -> bool {
    store.get_batch(part.id).is_some_and(|batch| batch.signed.get_fingerprint() == part.fingerprint)
}

/// Whether a stripe of that batch has come along its tree.
fn is_relayed(part: &CutPart, store: &Store) -> bool {
    store.get_batch(part.id).is_some_and(|batch| batch.assembly.has_timely_stripe())
}

impl Cuts {
    pub fn is_queried(&self, id: BatchId) -> bool {
        self.queries.contains_key(&id)
    }

    pub fn is_excluded(&self, source: ValidatorIndex, context: &Context) -> bool {
        self.exclusions.get(&source).is_some_and(|exclusion| context.now.monotonic_us < exclusion.until_us)
    }

    /// Whether the lane of `source` has lately delayed several views.
    pub fn is_repeatedly_excluded(&self, source: ValidatorIndex) -> bool {
        self.exclusions.get(&source).is_some_and(|exclusion| exclusion.duration_us > MIN_EXCLUSION_US)
    }

    /// Asks `proposer` to announce the batches of `parts`. Its headers also show an equivocation.
    fn query_batches<'a>(
        &mut self,
        parts: impl Iterator<Item = &'a CutPart>,
        proposer: ValidatorIndex,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        for &CutPart { id, .. } in parts {
            if !self.is_queried(id) {
                self.queries.insert(id, context.get_deadline_us(context.timeouts.connect_us));
                let stripes = StripeSet::below(MAX_STRIPE_COUNT);
                outbox.send(
                    [proposer],
                    Message::Lane(LaneMessage::StripeRequest { id, stripes, is_query: true }),
                );
            }
        }
    }

    /// Builds the block of `assembly` if it awaits a cut whose batches are complete.
    pub fn poll_cut(
        &mut self,
        assembly: &mut Assembly,
        store: &Store,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let (Some(cut), header) = (assembly.get_awaited_cut(), &assembly.get_proposal().header) else {
            return;
        };
        let (parts, view, proposer) = (cut.parts.clone(), header.get_view(), header.get_proposer());
        if let Some(runs) = store.resolve_parts(&parts) {
            if !assembly.resolve_cut(&runs, context) {
                self.query_batches(parts.iter(), proposer, context, outbox);
            }
            // The next pass gives the chain a block that is already proven.
            outbox.timers.start(0);
            return;
        }
        let (missing, start_us) =
            (parts.iter().filter(|part| store.find_entries(part).is_none()), assembly.get_start_us());
        let is_incomplete =
            |part: &CutPart| store.get_batch(part.id).is_some_and(|batch| batch.payload.is_none());
        let batches = parts.iter().filter_map(|part| store.get_batch(part.id));
        assembly.record_cut_progress(batches.map(|batch| batch.progress_at_us).max().unwrap_or(0));
        self.is_behind |= missing.clone().any(|part| is_signed(part, store) && is_incomplete(part))
            && start_us + context.timeouts.pull_us + store.get_repair_wait_us(context)
                <= context.now.monotonic_us;
        // A proven block is fetched whole, once for each host.
        if chain.get_tree().get_prepare_proof(view).is_some()
            || view <= chain.get_tree().get_root().header.get_view()
        {
            return;
        }
        let has_other_version = |part: &CutPart| {
            store.get_batch(part.id).is_some_and(|batch| batch.signed.get_fingerprint() != part.fingerprint)
        };
        // The relays and repairers that have not delivered the proposal will not deliver its batches either.
        let query_delay_us = if assembly.has_timely_stripe() { get_query_delay_us(context) } else { 0 };
        if missing.clone().any(has_other_version)
            || outbox.timers.poll(start_us + query_delay_us + store.get_pull_delay_us(context))
        {
            self.query_batches(missing.clone(), proposer, context, outbox);
        }
        // A batch that only the proposer has delays the round, even if the view does not time out.
        let is_unrelayed = |part: &&CutPart| !is_relayed(part, store);
        let query_at_us = start_us + get_query_delay_us(context) + store.get_pull_delay_us(context);
        if view > self.missed_view
            && missing.clone().any(|part| is_unrelayed(&part))
            && outbox.timers.poll(query_at_us)
        {
            (self.missed_view, self.missed_parts) = (view, missing.filter(is_unrelayed).cloned().collect());
        } else if view > self.missed_view && outbox.timers.poll(start_us + context.timeouts.body_us) {
            let is_absent = |part: &&CutPart| store.get_batch(part.id).is_none() || is_incomplete(part);
            (self.missed_view, self.missed_parts) = (view, missing.filter(is_absent).cloned().collect());
        }
    }

    pub fn update_exclusions(&mut self, store: &Store, context: &Context) {
        let now_us = context.now.monotonic_us;
        self.queries.retain(|_, until_us| now_us < *until_us);
        self.exclusions.retain(|_, exclusion| now_us < exclusion.until_us + FAILURE_US);

        let mut factors = BTreeMap::new();
        for part in self.missed_parts.iter().filter(|part| is_signed(part, store)) {
            factors.insert(part.id.source, if is_relayed(part, store) { 2 } else { 4 });
        }
        self.missed_parts.retain(|part| !factors.contains_key(&part.id.source));
        for (source, factor) in factors {
            let previous = self.exclusions.get(&source);
            let duration_us =
                previous.map_or(MIN_EXCLUSION_US, |last| (factor * last.duration_us).min(FAILURE_US));
            self.exclusions.insert(source, Exclusion { duration_us, until_us: now_us + duration_us });
        }
    }
}
