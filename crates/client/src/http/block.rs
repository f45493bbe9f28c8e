//! Block bodies, checked against their headers.

use std::sync::atomic::AtomicUsize;

use serde::Deserialize;
use tiercert_types::{Finality, Hash, Header, MAX_BLOCK_BYTES, Transaction, TransactionProof, merkle};

use super::{
    Client, Error, Failure, Served,
    download::Delivery,
    endpoints::RetryPolicy,
    transport::{MAX_RESPONSE_BYTES, fetch_large_json},
};
use crate::Height;

/// An upper bound on the JSON size of a body, relative to its binary size. Empty payloads reach about 4.
const MAX_JSON_EXPANSION: usize = 5;
/// The most bytes of a block's JSON. The genesis's `max_block_bytes` is no limit for old blocks, since operators
/// may have lowered it.
pub const MAX_BLOCK_JSON_BYTES: usize = MAX_JSON_EXPANSION * MAX_BLOCK_BYTES + MAX_RESPONSE_BYTES;

#[derive(Deserialize)]
pub(super) struct BlockResponse {
    pub header: Header,
    pub transactions: Vec<Transaction>,
}

impl BlockResponse {
    pub fn check_body(self) -> Result<VerifiedBlock, Failure> {
        let height = self.header.height;
        VerifiedBlock::new(self.header, self.transactions).ok_or_else(|| {
            Failure::Invalid(format!("the transactions of block {height} do not match its header"))
        })
    }
}

/// A block whose transactions match its header.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct VerifiedBlock {
    pub header: Header,
    pub transactions: Vec<Transaction>,
    pub transaction_ids: Vec<Hash>,
}

impl VerifiedBlock {
    /// Returns `None` unless `transactions` match `header`, which the caller must authenticate.
    pub fn new(header: Header, transactions: Vec<Transaction>) -> Option<Self> {
        if transactions.len() != header.transaction_count as usize {
            return None;
        }
        let transaction_ids = Transaction::compute_ids(transactions.iter());
        let is_matching = merkle::compute_root(&transaction_ids) == header.transactions_root;
        is_matching.then_some(Self { header, transactions, transaction_ids })
    }

    /// Builds the proof of the transaction at `index`, given this block's `finality`.
    pub fn build_proof(&self, index: usize, finality: Finality) -> TransactionProof {
        let path = merkle::Tree::new(&self.transaction_ids).get_path(index);
        TransactionProof { id: self.transaction_ids[index], index: index as u32, path, finality }
    }
}

impl Client {
    /// Returns the block of `finality`, which the caller has obtained from this client or verified itself.
    pub async fn get_block(&self, finality: &Finality) -> Result<Served<VerifiedBlock>, Error> {
        self.get_block_by_hash(finality.header.height, &finality.block_hash, &|_| false).await
    }

    /// Whatever `retry_policy` returns, an endpoint that has failed is asked again while another is still silent.
    pub(super) async fn get_block_by_hash(
        &self,
        height: Height,
        block_hash: &Hash,
        retry_policy: RetryPolicy<'_>,
    ) -> Result<Served<VerifiedBlock>, Error> {
        let (total_bytes, hedge_delay) = (&AtomicUsize::new(0), self.get_options().hedge_delay);
        let download = |index, _| async move {
            let block = self.fetch_block(index, height, MAX_BLOCK_JSON_BYTES, total_bytes).await?;
            if block.header.compute_hash() != *block_hash {
                return Err(Failure::Invalid(format!(
                    "block {height} does not have block_hash {block_hash}"
                )));
            }
            Ok((block, Delivery::Blocks(1)))
        };
        self.download(hedge_delay, total_bytes, Some(retry_policy), download).await
    }

    /// Fetches a block that is consistent in itself. The caller must still authenticate its header.
    pub(super) async fn fetch_block(
        &self,
        index: usize,
        height: Height,
        max_bytes: usize,
        total_bytes: &AtomicUsize,
    ) -> Result<VerifiedBlock, Failure> {
        let request = self.endpoints.list[index].get(&format!("/v1/blocks/{height}"));
        let block: BlockResponse =
            fetch_large_json(request, self.endpoints.get_request_timeout(), max_bytes, total_bytes).await?;
        block.check_body()
    }
}
