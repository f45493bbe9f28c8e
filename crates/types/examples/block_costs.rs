//! Measures the operations on a block of transactions with 150 to 350 bytes.
//!
//! `cargo run --release -p tiercert-types --example block_costs`

#![forbid(unsafe_code)]

use std::{hint::black_box, time::Instant};

use tiercert_types::{Block, Header, Transaction, TransactionIndex, merkle};

/// Prints the fastest of 501 calls, which other processes disturb the least.
fn print_cost<T>(name: &str, mut operation: impl FnMut() -> T) {
    let measure = |_| {
        let start = Instant::now();
        black_box(operation());
        start.elapsed()
    };
    println!("| {name} | {:.1?} |", (0..501).map(measure).min().unwrap());
}

fn main() {
    for count in [500_u64, 12_500] {
        let create_transaction = |index| Transaction {
            payload: vec![7; 150 + (index * index * 7 % 201) as usize].into(),
            expires_at_ms: index / 25,
        };
        let transactions = Vec::from_iter((0..count).map(create_transaction));
        let seal = || Block::seal(Header::default(), Default::default(), &transactions);
        let (block, encoded) = (seal(), borsh::to_vec(&seal()).unwrap());
        print_cost(&format!("seal, {count} transactions"), seal);
        print_cost("decode", || borsh::from_slice::<Block>(&encoded).unwrap());
        print_cost("compute_root", || merkle::compute_root(&block.transaction_ids));
        print_cost("insert_block", || TransactionIndex::default().insert_block(&block, 0));
    }
}
