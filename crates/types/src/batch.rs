//! The limits and the binary form of `POST /v1/transactions/batch`.
//!
//! The binary form is that of a block body: `expires_at_ms:u64 | payload_length:u32 | payload` for each transaction,
//! big-endian. [`Block::encode_transactions`](crate::Block::encode_transactions) writes it.

use bytes::{Buf, Bytes};

use crate::Transaction;

/// The protocol thread admits a batch in one step, which takes about 2 ms at this length.
pub const MAX_BATCH_LENGTH: usize = 4096;
/// The limit of the request body in either form. Eight such bodies fit into the default `max_request_bytes`.
pub const MAX_BATCH_BYTES: usize = 1 << 20;
/// The limit of the response body. The API omits the texts of errors as needed to keep it.
pub const MAX_BATCH_RESPONSE_BYTES: usize = 2 << 20;
pub const BINARY_CONTENT_TYPE: &str = "application/octet-stream";
/// In a response, a random number that names the node's process, and so its pool. Any other process refuses a request
/// with that number, since it may lack the earlier transactions.
pub const PROCESS_HEADER: &str = "tiercert-process";

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    #[error("the body ends within the transaction at index {0}")]
    Truncated(usize),
    #[error("the batch has more than {MAX_BATCH_LENGTH} transactions")]
    TooLong,
}

/// Does not check the size of a payload. Each is a copy, so that a transaction in the pool does not retain `body`.
pub fn decode_batch(mut body: &[u8]) -> Result<Vec<Transaction>, BatchError> {
    let take_transaction = |body: &mut &[u8]| {
        let (expires_at_ms, length) = (body.try_get_u64().ok()?, body.try_get_u32().ok()?);
        Some(Transaction {
            payload: Bytes::copy_from_slice(body.split_off(..length as usize)?),
            expires_at_ms,
        })
    };
    let mut transactions = Vec::new();
    while !body.is_empty() {
        if transactions.len() == MAX_BATCH_LENGTH {
            return Err(BatchError::TooLong);
        }
        transactions.push(take_transaction(&mut body).ok_or(BatchError::Truncated(transactions.len()))?);
    }
    Ok(transactions)
}
