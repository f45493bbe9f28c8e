//! Block bodies, checked against their headers.

use crate::Height;
use serde::Deserialize;
use tiercert_types::{Finality, Hash, Header, Transaction, TransactionProof, merkle};

use super::{
    Client, Error, Failure, Served,
    transport::{MAX_RESPONSE_BYTES, fetch_json},
};

/// An upper bound on the JSON size of a body, relative to its binary size. Empty payloads reach about 4.
const MAX_JSON_EXPANSION: usize = 6;

#[derive(Deserialize)]
struct BlockResponse {
    header: Header,
    transactions: Vec<Transaction>,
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
    /// Builds the proof of the transaction at `index`, given this block's `finality`.
    pub fn build_proof(&self, index: usize, finality: Finality) -> TransactionProof {
        let path = merkle::Tree::new(&self.transaction_ids).get_path(index);
        TransactionProof { id: self.transaction_ids[index], index: index as u32, path, finality }
    }
}

impl Client {
    /// Returns the block of `finality`, which the caller has obtained from this client or verified itself.
    pub async fn get_block(&self, finality: &Finality) -> Result<Served<VerifiedBlock>, Error> {
        self.get_block_by_hash(finality.header.height, &finality.block_hash).await
    }

    pub(super) async fn get_block_by_hash(
        &self,
        height: Height,
        block_hash: &Hash,
    ) -> Result<Served<VerifiedBlock>, Error> {
        self.endpoints
            .request_any(|index| async move {
                let block = self.fetch_block(index, height).await?;
                if block.header.compute_hash() != *block_hash {
                    return Err(Failure::Invalid(format!(
                        "block {height} does not have block_hash {block_hash}"
                    )));
                }
                Ok(block)
            })
            .await
    }

    /// Fetches a block that is consistent in itself. The caller must still authenticate its header.
    pub(super) async fn fetch_block(&self, index: usize, height: Height) -> Result<VerifiedBlock, Failure> {
        let max_body_bytes = self.get_genesis().parameters.max_block_bytes.saturating_mul(MAX_JSON_EXPANSION);
        let BlockResponse { header, transactions } = fetch_json(
            self.endpoints.list[index].get(&format!("/v1/blocks/{height}")),
            self.get_options().request_timeout,
            max_body_bytes.saturating_add(MAX_RESPONSE_BYTES),
        )
        .await?;
        let transaction_ids: Vec<Hash> = transactions.iter().map(Transaction::compute_id).collect();
        if transaction_ids.len() != header.transaction_count as usize
            || merkle::compute_root(&transaction_ids) != header.transactions_root
        {
            return Err(Failure::Invalid(format!(
                "the transactions of block {height} do not match its header"
            )));
        }
        Ok(VerifiedBlock { header, transactions, transaction_ids })
    }
}
