//! The rules by which blocks certify the results of an application (P6).
//!
//! 1. A block's executions continue those of its parent without a gap, and t validators have signed each.
//! 2. While fewer than [`MAX_UNCERTIFIED_COUNT`] application blocks are uncertified, a block has the next `app_height`.
//! 3. Any other block has no transactions, and is never executed.
//!
//! A chain certifies each `app_height` once, so by P1 no two results are final, whatever the applications return.

use tiercert_types::{
    ApplicationCounters, Block, Execution, ExecutionVote, MAX_APP_HASH_BYTES, MAX_UNCERTIFIED_COUNT,
};

/// Returns the counters of a block with `executions`, or `None` unless those continue the counters of its `parent`.
pub fn advance_counters(
    parent: &ApplicationCounters,
    executions: &[Execution],
) -> Option<ApplicationCounters> {
    let mut counters = *parent;
    for execution in executions {
        if counters.get_uncertified_count() == 0
            || execution.app_height != counters.certified_app_height + 1
            || execution.app_hash.len() > MAX_APP_HASH_BYTES
        {
            return None;
        }
        counters.certified_app_height = execution.app_height;
        counters.last_execution_hash = execution.compute_hash();
    }
    counters.app_height += u64::from(counters.get_uncertified_count() < MAX_UNCERTIFIED_COUNT);
    Some(counters)
}

/// Whether `block` follows the three rules. `is_certified` takes the index of an execution in `block`.
pub(crate) fn has_valid_executions(
    block: &Block,
    parent: &Block,
    is_certified: &dyn Fn(usize, &ExecutionVote) -> bool,
) -> bool {
    let (counters, executions) = (block.commitments.application, &block.commitments.executions);
    let Some(parent_counters) = parent.commitments.application else {
        return counters.is_none() && executions.is_empty();
    };
    let Some(expected) = advance_counters(&parent_counters, executions) else { return false };
    let mut last_hash = parent_counters.last_execution_hash;
    counters == Some(expected)
        && (expected.app_height > parent_counters.app_height || block.transaction_ids.is_empty())
        && executions.iter().enumerate().all(|(index, execution)| {
            let previous_hash = std::mem::replace(&mut last_hash, execution.compute_hash());
            is_certified(index, &ExecutionVote { previous_hash, execution: execution.clone() })
        })
}
