//! Downloads of blocks from slow endpoints, and over a slow link.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use serde_json::json;
use tiercert_client::{
    Client, Level, Options,
    testing::{Behavior, MockChain, MockEndpoint},
};
use tiercert_crypto::testing::TestChain;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
    time::{interval, timeout},
};

use crate::{LONG_TIMEOUT, get_options};

/// Serves the empty block 1 of `chain` after `chunk_count` times 64 KiB of spaces. All connections together send one
/// chunk every 100 ms. Returns the URL, and the number of connections.
async fn start_slow_link(chain: &MockChain, chunk_count: usize) -> (String, Arc<AtomicUsize>) {
    let body = json!({ "header": chain.get_finality(1, Level::Full).header, "transactions": [] }).to_string();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let result = (listener.local_addr().unwrap().to_string(), Arc::new(AtomicUsize::new(0)));
    let link = Arc::new(tokio::sync::Mutex::new(interval(Duration::from_millis(100))));
    let connection_count = result.1.clone();
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            connection_count.fetch_add(1, Ordering::Relaxed);
            let (body, link) = (body.clone(), link.clone());
            tokio::spawn(async move {
                let _ = socket.read(&mut [0; 4096]).await?;
                socket.write_all(b"HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n").await?;
                for _ in 0..chunk_count {
                    link.lock().await.tick().await;
                    socket.write_all(&vec![b' '; 64 << 10]).await?;
                }
                socket.write_all(body.as_bytes()).await
            });
        }
    });
    result
}

fn build_empty_chain() -> Arc<MockChain> {
    MockChain::new(TestChain::new(4, 1), [(1, vec![])])
}

#[tokio::test]
async fn an_endpoint_that_pads_a_block_does_not_hold_the_client() {
    let chain = build_empty_chain();
    let (slow_url, _) = start_slow_link(&chain, 1200).await;
    let healthy = MockEndpoint::start(&chain, Behavior::Honest);
    let options = Options { hedge_delay: Duration::from_secs(2), ..get_options() };
    let client = Client::new(chain.keys.genesis.clone(), [&slow_url, &healthy.url], options).unwrap();
    let finality = chain.get_finality(1, Level::Full);
    assert_eq!(
        timeout(LONG_TIMEOUT / 2, client.get_block(&finality)).await.unwrap().unwrap().endpoint_index,
        1
    );
}

#[tokio::test]
async fn a_slow_link_carries_at_most_two_downloads_and_neither_times_out() {
    // A MiB takes 1.6 s alone, and 3.2 s beside another download.
    let chain = build_empty_chain();
    let (url, connection_count) = start_slow_link(&chain, 96).await;
    let (hedge_delay, request_timeout) = (Duration::from_millis(1200), Duration::from_secs(3));
    let options = Options { hedge_delay, request_timeout, ..get_options() };
    let client = Client::new(chain.keys.genesis.clone(), [&url; 4], options).unwrap();
    timeout(LONG_TIMEOUT / 2, client.get_block(&chain.get_finality(1, Level::Full))).await.unwrap().unwrap();
    assert_eq!(connection_count.load(Ordering::Relaxed), 2);
}

/// Returns the endpoint of each of four downloads, with a block interval of 1 s. `get_delay_ms` takes an endpoint's
/// index, and whether it served the previous download.
async fn list_download_endpoints(get_delay_ms: fn(usize, bool) -> u64) -> Vec<usize> {
    let chain = build_empty_chain().edit_genesis(|genesis| genesis.block_interval_ms = 1000);
    let endpoints = [(); 4].map(|()| MockEndpoint::start(&chain, Behavior::Honest));
    let genesis = chain.keys.genesis.clone();
    let options = Options { probe_delay: Duration::from_secs(1), ..get_options() };
    let client = Client::new(genesis, endpoints.iter().map(|endpoint| &endpoint.url), options).unwrap();
    let (finality, mut indices) = (chain.get_finality(1, Level::Full), Vec::new());
    for _ in 0..4 {
        for (index, endpoint) in endpoints.iter().enumerate() {
            let delay = Duration::from_millis(get_delay_ms(index, indices.last() == Some(&index)));
            endpoint.set_behavior(Behavior::DelayingBlocks(delay));
        }
        indices.push(client.get_block(&finality).await.unwrap().endpoint_index);
    }
    indices
}

#[tokio::test]
async fn downloads_stay_at_an_endpoint_whose_connection_is_slow_only_at_first() {
    assert_eq!(list_download_endpoints(|_, is_warm| if is_warm { 0 } else { 1200 }).await, [0, 1, 1, 1]);
}

#[tokio::test]
async fn downloads_leave_each_endpoint_that_stays_slow() {
    assert_eq!(list_download_endpoints(|index, _| [1200, 2100, 0, 0][index]).await[3], 2);
}

#[tokio::test]
async fn an_endpoint_that_barely_exceeds_the_rate_of_the_chain_is_left_only_for_a_faster_one() {
    let chain = &build_empty_chain().edit_genesis(|genesis| genesis.block_interval_ms = 1500);
    let read_blocks = |other| async move {
        let behaviors = [Behavior::DelayingBlocks(Duration::from_millis(800)), other];
        let options = Options { probe_delay: Duration::from_millis(1500), ..get_options() };
        let (client, [_first, second]) = crate::start_endpoints(chain, behaviors, options);
        let mut last_index = 0;
        for _ in 0..10 {
            last_index = client.get_block(&chain.get_finality(1, Level::Full)).await.unwrap().endpoint_index;
        }
        (last_index, second.state.requests.lock().len())
    };
    assert_eq!(tokio::join!(read_blocks(Behavior::Honest), read_blocks(Behavior::Silent)), ((1, 2), (0, 1)));
}

#[tokio::test]
async fn ranges_leave_an_endpoint_that_is_slower_than_the_chain() {
    let behaviors = [Behavior::Delayed(Duration::from_millis(700)), Behavior::Honest];
    let options = Options { probe_delay: Duration::from_secs(1), ..get_options() };
    let (client, _endpoints) = crate::start_endpoints(&build_empty_chain(), behaviors, options);
    client.get_blocks(1, 1, Level::Full).await.unwrap();
    assert_eq!(client.get_blocks(1, 1, Level::Full).await.unwrap().endpoint_index, 1);
}

#[tokio::test]
async fn a_list_of_snapshots_outlasts_the_request_timeout() {
    let options = Options { request_timeout: crate::SHORT_TIMEOUT, ..get_options() };
    let (client, _endpoints) = crate::start_endpoints(
        &tiercert_client::testing::build_chain(1),
        [Behavior::Delayed(3 * crate::SHORT_TIMEOUT)],
        options,
    );
    // The mock has no such route.
    assert_eq!(client.get_endpoints().list_snapshots(0).await.unwrap_err().get_code(), Some("not_found"));
}
