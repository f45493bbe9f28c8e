//! Clients that exceed a limit are refused, while finality continues. Each test leaves exactly t
//! validators, so that every block needs the votes of the overloaded one.

use std::{
    io::{Read, Write},
    net::TcpStream,
};

use serde_json::Value;
use tiercert_devnet::{PortRange, raise_descriptor_limit};

use crate::support::{TestCluster, create_transaction, send_request, wait_for, wait_for_status};

fn connect_to_api(api_url: &str) -> TcpStream {
    TcpStream::connect(api_url.trim_start_matches("http://")).unwrap()
}

/// Requests the finality stream, and reads no further than the status code.
pub fn subscribe_to_finality(api_url: &str) -> (TcpStream, String) {
    let (mut connection, mut status_line) = (connect_to_api(api_url), [0; 12]);
    connection
        .write_all(b"GET /v1/finality/stream?from_height=1 HTTP/1.1\r\nhost: localhost\r\n\r\n")
        .unwrap();
    connection.read_exact(&mut status_line).unwrap();
    (connection, String::from_utf8_lossy(&status_line[9..]).into())
}

#[test]
fn subscribers_that_never_read_use_up_only_the_stream_limit() {
    const MAX_STREAMS: usize = 50;
    let mut cluster = TestCluster::start_with(4, |spec| spec.api_limits.max_streams = MAX_STREAMS);
    cluster.processes.kill(&[3]);
    let api_url = cluster.get_api_url(0);
    // A stream ends if the validator is briefly not ready, so the limit may take further subscribers.
    let mut subscribers = Vec::new();
    wait_for("a refused subscriber", || {
        subscribers.extend((0..10).map(|_| subscribe_to_finality(&api_url)));
        subscribers.iter().any(|(_, code)| code == "429").then_some(())
    });
    assert!(subscribers.iter().filter(|(_, code)| code == "200").count() >= MAX_STREAMS);
    cluster.save_transaction(0, "beside subscribers");

    drop(subscribers);
    wait_for("an accepted subscriber", || (subscribe_to_finality(&api_url).1 == "200").then_some(()));
}

#[test]
fn more_idle_connections_than_descriptors_exclude_neither_clients_nor_peers() {
    const DESCRIPTOR_LIMIT: usize = 256;
    raise_descriptor_limit();
    let mut cluster = TestCluster::start(4);
    let mut process = cluster.restart_in_shell(0, &format!("ulimit -n {DESCRIPTOR_LIMIT}"));
    let (api_url, peer_address) = (cluster.get_api_url(0), &cluster.get_genesis().validators[0].address);
    let _idle_connections: Vec<_> = (0..DESCRIPTOR_LIMIT + 50)
        .map(|_| (connect_to_api(&api_url), TcpStream::connect(peer_address).unwrap()))
        .collect();

    // Validator 0 needs descriptors for a new connection to validator 1, and for the client.
    cluster.processes.kill(&[1, 3]);
    cluster.restart(&[1]);
    assert!(cluster.save_transaction(0, "beside idle connections").finality.preliminary.signers.contains(0));
    assert_eq!(process.poll_exit(), None);
}

#[test]
fn load_above_the_block_capacity_is_refused_while_full_blocks_become_final() {
    // Two such payloads fit into a block.
    const PAYLOAD_BYTES: usize = 60 << 10;
    let mut cluster = TestCluster::start_with(4, |spec| spec.parameters.max_block_bytes = 128 << 10);
    cluster.processes.kill(&[3]);
    let api_url = cluster.get_api_url(0);
    let first_height = cluster.save_transaction(0, "before").finality.header.height;
    let (mut transaction, mut codes) = (create_transaction(&"x".repeat(PAYLOAD_BYTES)), Vec::new());
    let last_height = wait_for("refusals and 15 further blocks", || {
        // A client that waits for each answer is only slowed down.
        std::thread::scope(|scope| {
            let requests = Vec::from_iter((0..20).map(|_| {
                transaction["expires_at_ms"] = (transaction["expires_at_ms"].as_u64().unwrap() + 1).into();
                let (url, transaction) = (format!("{api_url}/v1/transactions"), transaction.clone());
                scope.spawn(move || send_request(&url, Some(&transaction)).0)
            }));
            codes.extend(requests.into_iter().map(|request| request.join().unwrap()));
        });
        let height = wait_for_status(&api_url, |_| true).saved_height;
        (codes.contains(&429) && height >= first_height + 15).then_some(height)
    });
    assert!(codes.iter().all(|code| matches!(code, 202 | 429 | 503)), "{codes:?}");
    let count_transactions = |height| {
        let (_, finality) = send_request(&format!("{api_url}/v1/finality/{height}"), None);
        finality["header"]["transaction_count"].as_u64().unwrap()
    };
    assert_eq!((first_height + 1..=last_height).map(count_transactions).max(), Some(2));

    let (url, transaction) = (format!("{api_url}/v1/transactions?wait=saved"), create_transaction("after"));
    wait_for("a proof after the overload", || {
        (send_request(&url, Some(&transaction)).0 == 200).then_some(())
    });
}

#[test]
fn validator_and_follower_accept_a_prefix_of_a_batch_that_exceeds_the_window() {
    let follower_port = PortRange::reserve(1, None).unwrap();
    let cluster = TestCluster::start_with(4, |spec| {
        spec.parameters.max_block_bytes = 128 << 10;
        // A follower forwards a batch in parts, and refuses what waits for over 2 s. Nine large payloads need five blocks.
        spec.block_interval_ms = 1000;
        spec.add_local_followers([follower_port.get_port(0)]);
    });
    for api_url in [cluster.get_api_url(4), cluster.get_api_url(2)] {
        let mut ordinal = 0;
        let results = wait_for("a batch that is partly refused", || {
            // A small transaction would still fit after the refusal of a large one.
            let transactions = [50_000, 1].into_iter().cycle().take(18).map(|byte_count| {
                ordinal += 1;
                create_transaction(&format!("{api_url} {ordinal} {}", "x".repeat(byte_count)))
            });
            let (status, body) = send_request(
                &format!("{api_url}/v1/transactions/batch"),
                Some(&Value::from_iter(transactions)),
            );
            assert!(matches!(status, 200 | 429 | 503), "{body}");
            body.as_array().cloned().filter(|results| results.iter().any(|result| result["id"].is_null()))
        });
        let (accepted, refused) =
            results.split_at(results.iter().take_while(|result| result["id"].is_string()).count());
        assert!(refused.iter().all(|result| result["error"]["code"] == "overloaded"), "{results:?}");
        for result in accepted {
            let url = format!("{api_url}/v1/transactions/{}?wait=true", result["id"].as_str().unwrap());
            wait_for("a proof", || (send_request(&url, None).0 == 200).then_some(()));
        }
    }
}

#[test]
fn clients_and_unfinished_handshakes_leave_descriptors_for_the_log() {
    const DESCRIPTOR_LIMIT: usize = 512;
    raise_descriptor_limit();
    let mut cluster = TestCluster::start(4);
    let process = cluster.restart_in_shell(0, &format!("ulimit -n {DESCRIPTOR_LIMIT}"));
    let (api_url, peer_address) = (cluster.get_api_url(0), &cluster.get_genesis().validators[0].address);
    let subscribers = std::iter::repeat_with(|| subscribe_to_finality(&api_url));
    let _subscribers = Vec::from_iter(subscribers.take(DESCRIPTOR_LIMIT - (2 * 4 + 128)));
    let mut handshakes = Vec::from_iter((0..200).map(|_| TcpStream::connect(peer_address).unwrap()));
    // The validator closes it at its limit.
    let _ = handshakes[0].read(&mut [0]);
    let descriptor_count =
        std::fs::read_dir(format!("/proc/{}/fd", process.get_pid().as_raw_pid())).unwrap().count();
    assert!(descriptor_count <= DESCRIPTOR_LIMIT - 32, "{descriptor_count} descriptors are open");
}
