//! Measures ranges of blocks and old proofs with the verifying client, on 250 s of a chain of 1,000 transactions a second.
//! The ranges are in the page cache, and the proofs are not. The blocks are in `TMPDIR`. Run it with
//! `cargo bench -p tiercert-api --bench lookups`.

#![forbid(unsafe_code)]
#![expect(dead_code, reason = "the benchmark uses a part of the tests' support modules")]

#[path = "../tests/server/client.rs"]
mod client;
#[path = "../tests/server/validator.rs"]
mod validator;

use std::{
    fs::{self, File},
    path::Path,
    time::{Duration, Instant},
};

use rustix::fs::{Advice, fadvise};

use tiercert_client::{Client, Options};
use tiercert_types::{Level, MAX_BLOCK_EXPIRY_MS, Transaction};

use crate::validator::{Validator, get_time_ms};

const BLOCK_COUNT: u64 = 500;
const BLOCK_LENGTH: u64 = 500;
const INTERVAL_MS: u64 = 500;

/// Returns one transaction of each block. Each expires at once, so a search reads its whole window before it.
fn save_chain(validator: &mut Validator) -> Vec<Transaction> {
    let start_ms = get_time_ms() - 1_000_000;
    let save_block = |height: u64| {
        let time_ms = start_ms + height * INTERVAL_MS;
        let transactions = Vec::from_iter((0..BLOCK_LENGTH).map(|index| Transaction {
            payload: (height * BLOCK_LENGTH + index).to_be_bytes().into_iter().cycle().take(250).collect(),
            expires_at_ms: time_ms + index,
        }));
        validator.save_block(Some(time_ms), &transactions);
        transactions[0].clone()
    };
    let samples = (1..=BLOCK_COUNT).map(save_block).collect();
    validator.save_block(Some(get_time_ms()), &[]);
    samples
}

fn evict_page_cache(directory: &Path) {
    for entry in fs::read_dir(directory).unwrap() {
        let file = File::open(entry.unwrap().path()).unwrap();
        file.sync_all().unwrap();
        fadvise(file, 0, None, Advice::DontNeed).unwrap();
    }
}

/// `read_from` returns the number of blocks that it has read from a height on.
async fn measure_reader(name: &str, read_from: impl AsyncFn(u64) -> usize) {
    let (start, mut height) = (Instant::now(), 1);
    while height <= BLOCK_COUNT {
        height += read_from(height).await as u64;
    }
    println!("{name}: {:.0} blocks a second", (height - 1) as f64 / start.elapsed().as_secs_f64());
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let mut validator = Validator::start();
    let samples = save_chain(&mut validator);
    let client =
        Client::new(validator.chain.genesis.clone(), [validator.address.to_string()], Options::default())
            .unwrap();
    measure_reader("verified, singly", async |height| {
        let finality = client.get_finality(height, Level::Full).await.unwrap().value;
        client.get_block(&finality).await.map(|_| 1).unwrap()
    })
    .await;
    measure_reader("verified, in ranges", async |height| {
        client.get_blocks(height, 1000, Level::Full).await.unwrap().value.blocks.len()
    })
    .await;
    measure_reader("unparsed JSON, in ranges", async |height| {
        validator
            .get(&format!("/v1/blocks?from_height={height}&limit=1000"))
            .await
            .text
            .matches("block_hash")
            .count()
    })
    .await;
    let (mut durations, mut max_bytes) = (Vec::<Duration>::new(), 0);
    for transaction in samples.iter().skip((MAX_BLOCK_EXPIRY_MS / INTERVAL_MS) as usize).step_by(5) {
        evict_page_cache(validator.directory.path());
        let start = Instant::now();
        let proof =
            client.find_proof(&transaction.compute_id(), transaction.expires_at_ms, Level::Full).await;
        durations.push(start.elapsed());
        max_bytes = max_bytes.max(serde_json::to_vec(&proof.unwrap().value).unwrap().len());
    }
    durations.sort();
    let (median, max) = (durations[durations.len() / 2], durations[durations.len() - 1]);
    println!(
        "old proofs, from the disk: median {median:.1?}, slowest of {} {max:.1?}, {max_bytes} bytes",
        durations.len()
    );
}
