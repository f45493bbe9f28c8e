//! A load that the network carries must be served, whatever Byzantine validators put into blocks and pools.

use tiercert_types::{Level, Parameters, Refusal, Transaction};

use super::{Campaign, pick};
use crate::{
    Config, MILLISECOND, Property, ProposalTactic, SECOND, Simulation, Tactics, Violation,
    adversary::load::MAX_TRANSACTIONS_PER_MS,
};

/// One of this many seeds may run a load in place of random faults.
const SEED_PERIOD: u64 = 100;
const MAX_BLOCK_BYTES: usize = 1 << 20;
const PAYLOAD_BYTES: usize = 10_000;
/// The load fills 30% of the blocks.
const SUBMISSION_INTERVAL_US: u64 = 16 * MILLISECOND;
const DURATION_US: u64 = 12 * SECOND;
/// The load starts at once, so some may be refused until the windows of the lanes have opened.
const MAX_REFUSED_PERCENT: usize = 10;
/// A deferred submission has its result within this time.
const DECISION_US: u64 = 2100 * MILLISECOND;
const LIFETIME_MS: u64 = 15_000;

/// Returns whether the campaign is one of load, and then gives `config` large blocks and the default slots.
pub(super) fn configure_load(config: &mut Config) -> bool {
    let has_load = config.seed % SEED_PERIOD == SEED_PERIOD - 1
        && config.regions.len() <= 13
        && !config.byzantine.is_empty();
    if has_load {
        config.parameters = Parameters { max_block_bytes: MAX_BLOCK_BYTES, ..Parameters::default() };
        (config.block_interval_ms, config.twins) = (500, Vec::new());
    }
    has_load
}

impl Campaign {
    pub(super) fn require_service(&mut self) -> Result<(), Violation> {
        let proposals = pick(
            &mut self.rng,
            &[ProposalTactic::Correct, ProposalTactic::LateSmallBlock, ProposalTactic::TinyTransactions],
        );
        let tactics = Tactics {
            proposals,
            floods_proposers: proposals == ProposalTactic::Correct,
            ..Tactics::default()
        };
        self.log(format_args!("a load is offered, with {tactics:?}"));
        let (entries, simulation) = (self.list_processes(Simulation::is_correct), &mut self.simulation);
        simulation.wait_for_new_block(&entries, Level::Saved, 60 * SECOND)?;
        simulation.run_for(3 * SECOND)?;
        simulation.set_tactics(tactics);
        let (mut accepted, mut refused_count) = (Vec::new(), 0);
        // Against a flood, only the equally shared half of a block is certain, less the Byzantine part of it.
        let payload_bytes = if tactics.floods_proposers { PAYLOAD_BYTES / 10 } else { PAYLOAD_BYTES };
        for (nonce, &entry) in (0..DURATION_US / SUBMISSION_INTERVAL_US).zip(entries.iter().cycle()) {
            let mut payload = nonce.to_be_bytes().to_vec();
            payload.resize(payload_bytes, 0);
            let transaction =
                Transaction { payload: payload.into(), ..simulation.create_transaction(0, LIFETIME_MS) };
            match simulation.submit(entry, &transaction) {
                Some(Ok(())) => accepted.push((entry, transaction.compute_id())),
                Some(Err(Refusal::Overloaded)) => refused_count += 1,
                _ => {}
            }
            simulation.run_for(SUBMISSION_INTERVAL_US)?;
        }
        simulation.run_for(DECISION_US)?;
        for (entry, id) in std::mem::take(&mut accepted) {
            match simulation.find_late_refusal(entry, id) {
                None => accepted.push((entry, id)),
                Some(refusal) => refused_count += usize::from(refusal == Refusal::Overloaded),
            }
        }
        if refused_count * 100 > MAX_REFUSED_PERCENT * accepted.len() {
            let detail = format!("{refused_count} transactions of a load that fits are refused");
            simulation.get_current_mut().checker.report(Property::Inclusion, detail);
        }
        let max_count = MAX_TRANSACTIONS_PER_MS * simulation.config.block_interval_ms as usize;
        let counts = simulation.get_chain().iter().map(|block| block.transaction_ids.len());
        if let Some(count) = counts.max().filter(|&count| count > max_count) {
            let detail =
                format!("one block adds {count} entries to every transaction index, above {max_count}");
            simulation.get_current_mut().checker.report(Property::Memory, detail);
        }
        simulation.wait_until(
            "every accepted transaction is final",
            LIFETIME_MS * MILLISECOND - DECISION_US,
            |simulation| accepted.iter().all(|(_, id)| simulation.is_included(id)),
        )?;
        simulation.finish()
    }
}
