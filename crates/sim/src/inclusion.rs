//! The bound on the time until an accepted transaction is in a block.

use tiercert_types::{Block, MAX_SUBMISSION_EXPIRY_MS, ValidatorIndex};

use crate::{MILLISECOND, ProcessId, Property, SECOND, Simulation, Violation};

/// The time for a transaction to reach a proposer, with one retry.
const FORWARDING_MS: u64 = 2000;
/// Of the blocks of correct proposers after that time, this many may precede the one with the transaction.
const MAX_MISSED_BLOCK_COUNT: usize = 2;

impl Simulation {
    /// Runs for eight cycles of proposers. Byzantine proposers must not add the lifetime of a transaction to the turns
    /// that the permutation gives them in a row. That holds on a reliable network on which all validators run.
    pub fn require_fair_schedule(&mut self) -> Result<(), Violation> {
        let (order, first_index) =
            (self.get_current().keys.compute_proposer_order().repeat(2), self.get_chain().len());
        self.run_for(4 * order.len() as u64 * self.config.block_interval_ms * MILLISECOND)?;
        let count_longest_run = |proposers: &[ValidatorIndex]| {
            let runs = proposers.split(|proposer| !self.config.byzantine.contains(proposer));
            runs.map(<[_]>::len).max().unwrap_or(0) as u64
        };
        let proposers: Vec<_> =
            self.get_chain()[first_index..].iter().map(|block| block.header.get_proposer()).collect();
        let added_count = count_longest_run(&proposers).saturating_sub(count_longest_run(&order));
        if added_count * self.config.block_interval_ms >= MAX_SUBMISSION_EXPIRY_MS {
            self.get_current_mut()
                .checker
                .report(Property::Inclusion, format!("Byzantine proposers add {added_count} turns in a row"));
        }
        self.run_for(0)
    }
    /// Submits a transaction to each of `entries`. Each one that is accepted must be in one of the next blocks of
    /// correct proposers. That holds on a reliable network on which all validators forward transactions.
    pub fn require_inclusion(&mut self, entries: &[ProcessId]) -> Result<(), Violation> {
        let mut accepted = Vec::new();
        for &entry in entries {
            let transaction = self.create_transaction(100, MAX_SUBMISSION_EXPIRY_MS);
            if self.submit(entry, &transaction) == Some(Ok(())) {
                accepted.push((entry, transaction.compute_id()));
            }
        }
        let last_slot = (self.now_us / MILLISECOND + FORWARDING_MS) / self.config.block_interval_ms;
        let find_pending = |simulation: &Self| accepted.iter().find(|(_, id)| !simulation.is_included(id));
        self.wait_until(
            "correct validators propose blocks",
            600 * SECOND + 20 * self.config.block_interval_ms * MILLISECOND,
            |simulation| {
                let is_missed = |block: &Block| {
                    block.header.slot > last_slot
                        && simulation.is_correct(block.header.get_proposer().as_usize())
                };
                let missed_count = simulation.get_chain().iter().filter(|block| is_missed(block)).count();
                find_pending(simulation).is_none() || missed_count > MAX_MISSED_BLOCK_COUNT
            },
        )?;
        if let Some((entry, id)) = find_pending(self) {
            let detail = format!(
                "transaction {id:?} of process {entry} missed over {MAX_MISSED_BLOCK_COUNT} blocks of correct proposers after slot {last_slot}"
            );
            self.get_current_mut().checker.report(Property::Inclusion, detail);
        }
        self.run_for(0)
    }
}
