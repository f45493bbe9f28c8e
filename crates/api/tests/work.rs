//! The work that clients cause. It has its own binary, because it counts the reads of the process.

#[allow(dead_code, reason = "the tests of `server` use the rest")]
#[path = "server/client.rs"]
mod client;
#[allow(dead_code, reason = "the tests of `server` use the rest")]
#[path = "server/validator.rs"]
mod validator;

use std::{fs, time::Instant};

use client::{EventStream, build_get, build_submission, connect_http2, wait_until};
use futures::future::join_all;
use http_body_util::BodyExt;
use serde_json::{Value, json};
use tiercert_api::Limits;
use tiercert_types::Transaction;
use tokio::sync::Mutex;
use validator::{Validator, build_transactions, get_time_ms};

static PROCESS: Mutex<()> = Mutex::const_new(());

/// Returns the counter `name` of `/proc/self/io`, which omits what `recv` reads from sockets.
fn read_io_counter(name: &str) -> usize {
    let text = fs::read_to_string("/proc/self/io").unwrap();
    text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": ")?.parse().ok()).unwrap()
}

#[tokio::test]
async fn subscribers_that_resume_together_share_their_storage_reads() {
    const STREAM_COUNT: usize = 500;
    let (_process, mut validator) = (PROCESS.lock().await, Validator::start());
    validator.save_empty_blocks(80);
    let sender = connect_http2(validator.address, 65_535).await;
    let follow = async |_| {
        let response = sender.clone().send_request(build_get("/v1/finality/stream?from_height=2")).await;
        let mut stream = EventStream::new(response.unwrap());
        for height in 2..=80 {
            stream.expect_height(height).await;
        }
    };
    let initial_count = read_io_counter("syscr");
    join_all((0..STREAM_COUNT).map(follow)).await;
    // Each stream needs 63 stored heights.
    let read_count = read_io_counter("syscr") - initial_count;
    assert!(read_count < 10 * STREAM_COUNT, "{read_count}");
}

#[tokio::test]
async fn readers_of_more_blocks_than_the_cache_holds_read_each_a_few_times() {
    const BLOCK_BYTES: usize = 4000 * 250;
    let _process = PROCESS.lock().await;
    let mut validator = Validator::start_with_limits(Limits { max_response_bytes: 0, ..Limits::default() });
    let blocks = [250, 249, 248].map(|payload_bytes| build_transactions(4000, payload_bytes));
    blocks.iter().for_each(|transactions| drop(validator.save_block(None, transactions)));
    let (mut sender, mut responses) = (connect_http2(validator.address, 16_384).await, Vec::new());
    let initial_bytes = read_io_counter("rchar");
    for height in 1..=3 {
        responses.push(sender.send_request(build_get(&format!("/v1/blocks/{height}"))).await.unwrap());
    }
    // The readers advance together, as slow ones do.
    let (mut documents, mut is_reading) = (vec![Vec::new(); blocks.len()], true);
    while std::mem::take(&mut is_reading) {
        for (response, document) in responses.iter_mut().zip(&mut documents) {
            if let Some(frame) = response.body_mut().frame().await {
                document.extend_from_slice(frame.unwrap().data_ref().unwrap());
                is_reading = true;
            }
        }
    }
    for (document, transactions) in documents.iter().zip(&blocks) {
        assert!(serde_json::from_slice::<Value>(document).unwrap()["transactions"] == json!(transactions));
    }
    let read_bytes = read_io_counter("rchar") - initial_bytes;
    assert!(read_bytes < 8 * blocks.len() * BLOCK_BYTES, "{read_bytes}");
}

/// Returns a transaction that only a costly search finds.
fn save_old_blocks(validator: &mut Validator) -> Transaction {
    let start_ms = get_time_ms() - 600_000;
    // With one expiry in all blocks, a search decodes each.
    let build_block = |index: usize| {
        let mut transactions = build_transactions(2000, 200 + index);
        transactions.iter_mut().for_each(|transaction| transaction.expires_at_ms = start_ms + 60_000);
        validator.save_block(Some(start_ms + 1000 * index as u64), &transactions);
        transactions.remove(0)
    };
    let transaction = (0..20).map(build_block).collect::<Vec<_>>().pop().unwrap();
    validator.save_block(Some(get_time_ms()), &[]);
    transaction
}

#[tokio::test]
async fn search_of_one_client_passes_the_queued_searches_of_another() {
    let (_process, mut validator) = (PROCESS.lock().await, Validator::start());
    let transaction = save_old_blocks(&mut validator);
    let build_resend = || build_submission("?wait=full&timeout_ms=120000", &transaction);
    let heavy_requests = Vec::from_iter((0..200).map(|_| validator.spawn_request(build_resend())));
    let count_finished = || heavy_requests.iter().filter(|request| request.is_finished()).count();
    let count_arrived =
        async || validator.get_metric("tiercert_http_waits").await.unwrap() as usize + count_finished();
    wait_until("the heavy client's requests", async || count_arrived().await >= 200).await;
    let mut request = build_resend();
    request.headers_mut().insert("x-forwarded-for", "192.0.2.1".parse().unwrap());
    assert_eq!(validator.send(request).await.status, 200);
    assert!(count_finished() < 180, "{}", count_finished());
}

#[tokio::test]
async fn more_resends_than_the_search_can_serve_get_proofs_or_refusals() {
    let (_process, mut validator) = (PROCESS.lock().await, Validator::start());
    let (transaction, start) = (save_old_blocks(&mut validator), Instant::now());
    assert_eq!(validator.send(build_submission("?wait=full", &transaction)).await.status, 200);
    let query = format!("?wait=full&timeout_ms={}", (50 * start.elapsed()).as_millis().max(2000));
    let mut sender = connect_http2(validator.address, 65_535).await;
    let responses =
        join_all((0..4000).map(|_| sender.send_request(build_submission(&query, &transaction)))).await;
    let mut statuses =
        Vec::from_iter(responses.into_iter().map(|response| response.unwrap().status().as_u16()));
    statuses.sort_unstable();
    statuses.dedup();
    assert_eq!(statuses, [200, 429]);
}

#[tokio::test]
async fn readers_that_request_one_block_together_are_all_served() {
    let (_process, mut validator) = (PROCESS.lock().await, Validator::start());
    validator.save_block(None, &build_transactions(20_000, 250));
    validator.save_empty_blocks(2);
    // These reads raise the mean duration of a job.
    for _ in 0..4 {
        assert_eq!(validator.get("/v1/blocks/1").await.status, 200);
    }
    let mut sender = connect_http2(validator.address, 0).await;
    let responses = join_all((0..3000).map(|_| sender.send_request(build_get("/v1/blocks/1")))).await;
    assert_eq!(responses.iter().filter(|response| response.as_ref().unwrap().status() != 200).count(), 0);
}
