//! Converts a block to its FinalizeBlock request, and the response to a record of the results log.

use bytes::Bytes;
use tiercert_types::{
    ApplicationEvent, EventAttribute, Execution, ExecutionVote, Hash, MAX_APP_HASH_BYTES, SKIPPED_CODE,
    TransactionResult, UnverifiedResult, build_results_tree,
};

use crate::{
    abci::messages::{CommitInfo, Event, ExecTxResult, RequestFinalizeBlock, ResponseFinalizeBlock},
    error::Failure,
    genesis::convert_to_timestamp,
    interface::ApplicationBlock,
    results_log::Record,
};

const PROPOSER_ADDRESS_BYTES: usize = 20;

#[derive(Clone)]
pub(crate) struct BlockJob {
    pub input: ApplicationBlock,
    pub app_height: u64,
    /// Whether `app_height` is in `skip_heights`.
    pub is_skipped: bool,
    pub previous_hash: Hash,
}

impl BlockJob {
    /// Rule 1. `decided_last_commit` has no votes, because the signers of a certificate differ between nodes.
    pub fn build_request(&self, chain_id: &Hash) -> RequestFinalizeBlock {
        let ApplicationBlock { block, slot_time_ms, proposer_key } = &self.input;
        let payloads = block.get_transactions().into_iter().map(|transaction| transaction.payload);
        RequestFinalizeBlock {
            txs: if self.is_skipped { Vec::new() } else { payloads.collect() },
            decided_last_commit: Some(CommitInfo::default()),
            misbehavior: Vec::new(),
            hash: Bytes::copy_from_slice(&block.hash.0),
            height: self.app_height as i64,
            time: Some(convert_to_timestamp(*slot_time_ms)),
            next_validators_hash: Bytes::copy_from_slice(&chain_id.0),
            proposer_address: Bytes::copy_from_slice(
                &Hash::compute(&[&proposer_key.0]).0[..PROPOSER_ADDRESS_BYTES],
            ),
        }
    }

    pub fn build_record(&self, response: ResponseFinalizeBlock) -> Result<Record, Failure> {
        let (block, mut outcomes) = (&self.input.block, response.tx_results);
        let expected = if self.is_skipped { 0 } else { block.transaction_ids.len() };
        if outcomes.len() != expected {
            return Err(Failure::ResultCount { expected, actual: outcomes.len() });
        }
        if response.app_hash.len() > MAX_APP_HASH_BYTES {
            return Err(Failure::OversizedAppHash(response.app_hash.len()));
        }
        outcomes
            .resize(block.transaction_ids.len(), ExecTxResult { code: SKIPPED_CODE, ..Default::default() });
        let results = Vec::from_iter(
            block.transaction_ids.iter().zip(outcomes).map(|(&id, outcome)| convert_result(id, outcome)),
        );
        let execution = Execution {
            app_height: self.app_height,
            height: block.header.get_height(),
            transaction_count: block.header.transaction_count,
            results_root: build_results_tree(&results).get_root(),
            // A slice would keep the whole response in memory.
            app_hash: Bytes::copy_from_slice(&response.app_hash),
        };
        let vote = ExecutionVote { previous_hash: self.previous_hash, execution };
        Ok(Record { vote, results, block_events: response.events.into_iter().map(convert_event).collect() })
    }
}

fn convert_result(id: Hash, outcome: ExecTxResult) -> TransactionResult {
    let ExecTxResult { code, data, log, info, gas_wanted, gas_used, events, codespace } = outcome;
    let unverified =
        UnverifiedResult { log, info, codespace, events: events.into_iter().map(convert_event).collect() };
    TransactionResult { id, code, gas_wanted, gas_used, data: data.into(), unverified }
}

fn convert_event(event: Event) -> ApplicationEvent {
    let attributes = event.attributes.into_iter().map(|own| EventAttribute {
        key: own.key,
        value: own.value,
        index: own.index,
    });
    ApplicationEvent { kind: event.r#type, attributes: attributes.collect() }
}
