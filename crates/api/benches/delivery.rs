//! Measures the time from a publication until clients on loopback have read it, with certificates of 1,000
//! validators. Run it with `cargo bench -p tiercert-api --bench delivery`, and a descriptor limit of at least 11,000.

#![forbid(unsafe_code)]
#![expect(dead_code, reason = "the benchmark uses a part of the tests' support modules")]

#[path = "../tests/server/client.rs"]
mod client;
#[path = "../tests/server/validator.rs"]
mod validator;

use std::{
    io::{BufRead, BufReader, Write},
    net::TcpStream,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use futures::future::join_all;
use tiercert_api::Limits;
use tiercert_crypto::testing::TestChain;
use tiercert_types::Level;

use crate::{
    client::{Reply, build_submission, connect_http2, wait_until},
    validator::{Validator, build_transactions},
};

fn start_validator() -> Validator {
    Validator::start_on_chain(TestChain::new(1000, 1), Limits::default())
}

fn print_percentiles(name: &str, mut samples: Vec<Duration>) {
    samples.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| samples[(samples.len() * percent).div_ceil(100) - 1]);
    println!("{name}: p50 {p50:.2?}, p99 {p99:.2?} ({} samples)", samples.len());
}

fn send_get(validator: &Validator, path: &str) -> BufReader<TcpStream> {
    let mut socket = TcpStream::connect(validator.address).unwrap();
    socket.write_all(format!("GET {path} HTTP/1.1\r\nconnection: close\r\n\r\n").as_bytes()).unwrap();
    BufReader::with_capacity(2048, socket)
}

fn skip_to_line(reader: &mut impl BufRead, prefix: &str) {
    assert!(reader.lines().any(|line| line.unwrap().starts_with(prefix)), "the response lacks {prefix:?}");
}

async fn get_resident_bytes(validator: &Validator) -> f64 {
    validator.get_metric("process_resident_memory_bytes").await.unwrap()
}

async fn measure_streams(subscriber_count: usize, block_count: u64, has_block_reader: bool) {
    let mut validator = start_validator();
    validator.save_block(None, &build_transactions(8000, 250));
    validator.save_empty_blocks(2);
    let initial_bytes = get_resident_bytes(&validator).await;
    let mut subscribers: Vec<_> =
        (0..subscriber_count).map(|_| send_get(&validator, "/v1/finality/stream")).collect();
    subscribers.iter_mut().for_each(|subscriber| skip_to_line(subscriber, "id: 3"));
    let added_bytes = get_resident_bytes(&validator).await - initial_bytes;
    let (address, is_done) = (validator.address, AtomicBool::new(!has_block_reader));
    let (mut publish_times, mut latencies) = (Vec::new(), Vec::new());
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Relaxed) {
                let mut socket = TcpStream::connect(address).unwrap();
                socket.write_all(b"GET /v1/blocks/1 HTTP/1.1\r\nconnection: close\r\n\r\n").unwrap();
                assert!(std::io::copy(&mut socket, &mut std::io::sink()).unwrap() > 4_000_000);
            }
        });
        for height in 4..4 + block_count {
            let (block, event_id) = (validator.seal_block(None, &[]), format!("id: {height}"));
            validator.publish_level(&block, Level::Preliminary);
            thread::sleep(Duration::from_millis(10));
            let start = Instant::now();
            validator.publish_level(&block, Level::Full);
            publish_times.push(start.elapsed());
            subscribers.iter_mut().for_each(|subscriber| skip_to_line(subscriber, &event_id));
            latencies.push(start.elapsed());
            validator.publish_level(&block, Level::Saved);
        }
        is_done.store(true, Relaxed);
    });
    let suffix = if has_block_reader { ", while 2 MiB blocks are read in a loop" } else { "" };
    print_percentiles(&format!("last of {subscriber_count} subscribers{suffix}"), latencies);
    print_percentiles("  publish_full itself", publish_times);
    println!("  resident memory of both ends: {:+.1} MB", added_bytes / 1e6);
}

/// The load of an entry validator with 15% of 10,000 transactions a second, at two blocks a second.
async fn measure_waits() {
    let mut validator = start_validator();
    let mut sender = connect_http2(validator.address, 65_535).await;
    let (mut stream_latencies, mut latencies) = (Vec::new(), Vec::new());
    let mut subscriber = send_get(&validator, "/v1/finality/stream");
    for height in 1..=100 {
        let transactions = build_transactions(5000, 250);
        validator.protocol.lock().submitted_ids.clear();
        let submissions =
            transactions[..750].iter().map(|transaction| build_submission("?wait=full", transaction));
        let responses: Vec<_> = submissions.map(|submission| sender.send_request(submission)).collect();
        wait_until("the submissions", async || validator.protocol.lock().submitted_ids.len() == 750).await;
        let block = validator.seal_block(None, &transactions);
        validator.publish_level(&block, Level::Preliminary);
        tokio::time::sleep(Duration::from_millis(30)).await;
        let start = Instant::now();
        validator.publish_level(&block, Level::Full);
        skip_to_line(&mut subscriber, &format!("id: {height}"));
        stream_latencies.push(start.elapsed());
        let replies =
            join_all(responses.into_iter().map(async |response| Reply::read(response.await.unwrap()).await));
        assert!(replies.await.iter().all(|reply| reply.status == 200));
        latencies.push(start.elapsed());
        validator.publish_level(&block, Level::Saved);
    }
    print_percentiles("last of 750 proofs from a block of 5,000, over one HTTP/2 connection", latencies);
    print_percentiles("  a subscriber beside them", stream_latencies);
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    // The largest case is first, so that its memory figure is not lowered by the reuse of freed memory.
    measure_streams(5000, 100, false).await;
    measure_streams(100, 300, false).await;
    measure_streams(1, 300, false).await;
    measure_streams(1, 300, true).await;
    measure_waits().await;
}
