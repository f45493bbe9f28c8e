//! Measures the operations on a block of 250-byte transactions.
//!
//! `cargo run --release -p tiercert-types --example block_costs`

#![forbid(unsafe_code)]

use std::{hint::black_box, time::Instant};

use tiercert_types::{Block, Header, Transaction, TransactionIndex};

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
    for count in [500, 5000] {
        let create_transaction = |index| Transaction { payload: vec![7; 250].into(), expires_at_ms: index };
        let transactions = Vec::from_iter((0..count).map(create_transaction));
        let seal = || Block::seal(Header::default(), Default::default(), &transactions);
        let (block, encoded) = (seal(), borsh::to_vec(&seal()).unwrap());
        print_cost(&format!("seal, {count} transactions"), seal);
        print_cost("decode", || borsh::from_slice::<Block>(&encoded).unwrap());
        print_cost("insert_block", || TransactionIndex::default().insert_block(&block, 0));
    }
}
