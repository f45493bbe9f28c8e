//! The binary form of a batch of transactions. Every batch has exactly one encoding.

use tiercert_types::{
    Block, Transaction,
    batch::{MAX_BATCH_LENGTH, decode_batch},
};

use super::Target;

pub struct BatchTarget;

impl Target for BatchTarget {
    fn create_seeds(&self) -> Vec<Vec<u8>> {
        let encode_batch = |(length, payload_bytes)| {
            let transaction = Transaction { payload: vec![7; payload_bytes].into(), expires_at_ms: 1 << 40 };
            Block::encode_transactions(&vec![transaction; length]).into()
        };
        [(1, 250), (3, 5), (MAX_BATCH_LENGTH, 0)].map(encode_batch).into()
    }

    fn run_input(&self, input: &[u8]) -> bool {
        let Ok(transactions) = decode_batch(input) else { return false };
        assert!(transactions.len() <= MAX_BATCH_LENGTH);
        assert_eq!(Block::encode_transactions(&transactions), input);
        true
    }
}
