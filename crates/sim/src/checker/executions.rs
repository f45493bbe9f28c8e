//! P6: each application block has at most one certified result, which t validators of the certifying epoch signed.

use tiercert_protocol::SignedExecution;
use tiercert_types::{ApplicationCounters, Block, ValidatorIndex};

use super::Checker;
use crate::Property;

/// The promised bound on the application blocks without a certified result.
const MAX_BACKLOG: usize = 8;

impl Checker {
    /// A validator's own signature first leaves it alone, or in a sum that it has formed.
    pub(super) fn record_execution_votes(&mut self, sender: ValidatorIndex, votes: &[SignedExecution]) {
        for signed in votes.iter().filter(|signed| signed.aggregate.signers.contains(sender)) {
            let key = [signed.vote.previous_hash, signed.vote.execution.compute_hash()];
            self.execution_voters.entry(key).or_insert_with(|| self.byzantine.clone()).insert(sender);
        }
    }

    pub(super) fn check_executions(&mut self, block: &Block) {
        if let Err(reason) = self.verify_executions(block) {
            self.report(Property::P6, format!("{:?} with {:?} {reason}", block.header, block.commitments));
        }
    }

    /// `block` is the next one of `chain`.
    fn verify_executions(&self, block: &Block) -> Result<(), &'static str> {
        let (genesis, commitments) = (&self.keys.genesis, &block.commitments);
        let Some(application) = &genesis.application else {
            let is_plain = commitments.application.is_none() && commitments.executions.is_empty();
            return is_plain.then_some(()).ok_or("has results on a chain without an application");
        };
        let (mut application_blocks, mut certified_count, mut last_hash) = (Vec::new(), 0, genesis.chain_id);
        for ancestor in &self.chain {
            let executions = &ancestor.commitments.executions;
            certified_count += executions.len();
            last_hash = executions.last().map_or(last_hash, |execution| execution.compute_hash());
            if application_blocks.len() < certified_count + MAX_BACKLOG {
                application_blocks.push(&ancestor.header);
            }
        }
        for execution in &commitments.executions {
            let header = application_blocks.get(certified_count).ok_or("certifies a future block")?;
            if execution.app_height != application.initial_height + certified_count as u64
                || (execution.height, execution.transaction_count)
                    != (header.get_height(), header.transaction_count)
            {
                return Err("does not certify the next application block");
            }
            let key = [std::mem::replace(&mut last_hash, execution.compute_hash()), last_hash];
            // The proposer's own vote need not have left it.
            let mut voters = self.execution_voters.get(&key).unwrap_or(&self.byzantine).clone();
            voters.insert(block.header.get_proposer());
            if voters.count() < self.threshold {
                return Err("certifies a result that fewer than t validators have signed");
            }
            certified_count += 1;
        }
        let is_executed = application_blocks.len() < certified_count + MAX_BACKLOG;
        let to_app_height = |count: usize| application.initial_height + count as u64 - 1;
        let expected = ApplicationCounters {
            app_height: to_app_height(application_blocks.len() + usize::from(is_executed)),
            certified_app_height: to_app_height(certified_count),
            last_execution_hash: last_hash,
        };
        if commitments.application != Some(expected) {
            return Err("has wrong counters");
        }
        (is_executed || block.transaction_ids.is_empty())
            .then_some(())
            .ok_or("has transactions that are never executed")
    }
}
