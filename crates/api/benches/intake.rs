//! Measures how many transactions of 250 bytes the API passes to a stand-in for the protocol thread, singly and in
//! batches, with one thread and with several. Run it with `cargo bench -p tiercert-api --bench intake`.

#![forbid(unsafe_code)]
#![expect(dead_code, reason = "the benchmark uses a part of the tests' support modules")]

#[path = "../tests/server/client.rs"]
mod client;
#[path = "../tests/server/validator.rs"]
mod validator;

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use tiercert_api::Limits;
use tiercert_types::{Block, batch::BINARY_CONTENT_TYPE};

use crate::{
    client::{Reply, build_request, connect_http2},
    validator::{Validator, build_transactions},
};

const CONNECTION_COUNT: usize = 8;
const DURATION: Duration = Duration::from_secs(1);

#[derive(Clone)]
struct Workload {
    name: &'static str,
    path: &'static str,
    content_type: &'static str,
    body: Bytes,
    /// The requests in progress on each connection.
    stream_count: usize,
}

/// Returns the transactions a second.
async fn measure_rate(max_threads: usize, workload: &Workload) -> f64 {
    let (validator, start) =
        (Validator::start_with_limits(Limits { max_threads, ..Limits::default() }), Instant::now());
    let mut tasks = Vec::new();
    for _ in 0..CONNECTION_COUNT {
        let sender = connect_http2(validator.address, 1 << 20).await;
        for _ in 0..workload.stream_count {
            let (mut sender, workload) = (sender.clone(), workload.clone());
            tasks.push(tokio::spawn(async move {
                while start.elapsed() < DURATION {
                    let mut request = build_request("POST", workload.path, workload.body.clone());
                    request.headers_mut().insert("content-type", workload.content_type.parse().unwrap());
                    let reply = Reply::read(sender.send_request(request).await.unwrap()).await;
                    assert!(reply.status < 300, "{}", reply.text);
                }
            }));
        }
    }
    join_all(tasks).await.into_iter().for_each(Result::unwrap);
    validator.protocol.lock().submitted_ids.len() as f64 / start.elapsed().as_secs_f64()
}

#[tokio::main(worker_threads = 8)]
async fn main() {
    let transactions = build_transactions(1000, 250);
    let json = Workload {
        name: "JSON batches",
        path: "/v1/transactions/batch",
        content_type: "application/json",
        body: serde_json::to_vec(&transactions).unwrap().into(),
        stream_count: 1,
    };
    let (body, content_type) = (Block::encode_transactions(&transactions), BINARY_CONTENT_TYPE);
    let binary = Workload { name: "binary batches", content_type, body, ..json.clone() };
    let body = serde_json::to_vec(&transactions[0]).unwrap().into();
    let single =
        Workload { name: "singly", path: "/v1/transactions", body, stream_count: 32, ..json.clone() };
    for workload in [single, json, binary] {
        let (one, four) = (measure_rate(1, &workload).await, measure_rate(4, &workload).await);
        println!("{}: {one:.0} a second with one thread, {four:.0} with four", workload.name);
    }
}
