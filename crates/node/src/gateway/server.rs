//! Passes the requests of peers to this node's own HTTP API, which applies its usual checks and limits.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream::BoxStream};
use parking_lot::Mutex;
use tiercert_application::STRICT_TOKEN;
use tiercert_client::{Endpoints, Failure};
use tiercert_network::Priority;
use tiercert_protocol::follower::gateway::{Answer, Packet, Request};
use tiercert_types::{
    ClientId, Hash, PeerId,
    replication::{MAX_RESULTS_HEIGHT_COUNT, StreamRequest},
};
use tokio::{
    runtime::Handle,
    sync::{Notify, mpsc},
    time::{sleep, timeout},
};

use crate::completion::Completion;

/// Each open request holds a connection to the API. A follower has one stream and about four nonces open.
const MAX_PEER_REQUEST_COUNT: usize = 32;
const MAX_TOTAL_REQUEST_COUNT: usize = 128;
/// A leaver gets this many beyond the total, so that faulty peers cannot keep it from resending its transactions.
const RESERVED_REQUEST_COUNT: usize = 4;
/// It exceeds the API's wait for a nonce, and the interval of a stream's heartbeats.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// A stream ends if its reader requests nothing for this long.
const READER_TIMEOUT: Duration = Duration::from_secs(3);
/// One answer for each round trip of 150 ms then carries more than the default chain produces.
const MAX_ANSWER_BYTES: usize = 2 << 20;
/// Bounds what one stream of a faulty peer costs.
const MAX_STREAM_BYTES_PER_SECOND: f64 = 32e6;

#[derive(Default)]
struct OpenRequests {
    /// By peer and id, the signal of a `ReadStream`.
    by_peer: HashMap<PeerId, HashMap<u64, Arc<Notify>>>,
    total_count: usize,
    /// Lowers [`MAX_TOTAL_REQUEST_COUNT`].
    socket_limit: Option<usize>,
    leavers: HashSet<PeerId>,
}

impl OpenRequests {
    /// Returns `None` at a limit, and for an id that is open.
    fn insert(&mut self, peer: PeerId, id: u64) -> Option<Arc<Notify>> {
        let open = self.by_peer.get(&peer);
        let peer_count = open.map_or(0, HashMap::len);
        let is_reserved = peer_count < RESERVED_REQUEST_COUNT && self.leavers.contains(&peer);
        let has_room = peer_count < MAX_PEER_REQUEST_COUNT
            && self.total_count < self.socket_limit.unwrap_or(usize::MAX).min(MAX_TOTAL_REQUEST_COUNT);
        if !(is_reserved || has_room) || open.is_some_and(|open| open.contains_key(&id)) {
            return None;
        }
        self.total_count += 1;
        Some(self.by_peer.entry(peer).or_default().entry(id).or_default().clone())
    }

    fn remove(&mut self, peer: PeerId, id: u64) {
        self.total_count -= 1;
        if self.by_peer.get_mut(&peer).is_some_and(|open| open.remove(&id).is_some() && open.is_empty()) {
            self.by_peer.remove(&peer);
        }
    }
}

pub struct GatewayServer {
    chain_id: Hash,
    own_api: Endpoints,
    runtime: Handle,
    completions: mpsc::Sender<Completion>,
    open_requests: Mutex<OpenRequests>,
}

fn get_code(failure: Failure) -> String {
    failure.get_code().unwrap_or_default().into()
}

impl GatewayServer {
    pub fn new(
        chain_id: Hash,
        own_api: Endpoints,
        runtime: Handle,
        completions: mpsc::Sender<Completion>,
    ) -> Arc<Self> {
        Arc::new(Self { chain_id, own_api, runtime, completions, open_requests: Mutex::default() })
    }

    pub fn set_socket_limit(&self, socket_limit: usize) {
        self.open_requests.lock().socket_limit = Some(socket_limit);
    }

    pub fn set_leavers(&self, leavers: HashSet<PeerId>) {
        self.open_requests.lock().leavers = leavers;
    }

    /// Returns the encoded refusal, if `request` exceeds a limit or reads an ended stream.
    pub fn handle_request(self: &Arc<Self>, peer: PeerId, id: u64, request: Request) -> Option<Bytes> {
        let refuse = |code: &str| Packet::Answer { id, answer: Answer::Failed { code: code.into() } };
        let mut open_requests = self.open_requests.lock();
        if request == Request::ReadStream {
            let reads = open_requests.by_peer.get(&peer).and_then(|open| open.get(&id));
            return reads.map(|reads| reads.notify_one()).is_none().then(|| refuse("").encode());
        }
        let Some(reads) = open_requests.insert(peer, id) else { return Some(refuse("overloaded").encode()) };
        let server = self.clone();
        self.runtime.spawn(async move {
            let answer = server.execute_request(peer, id, request, &reads).await;
            let answer = answer.unwrap_or_else(|failure| Answer::Failed { code: get_code(failure) });
            server.send_answer(peer, id, answer).await;
            server.open_requests.lock().remove(peer, id);
        });
        None
    }

    async fn send_answer(&self, recipient: PeerId, id: u64, answer: Answer) {
        let priority =
            if matches!(answer, Answer::StreamBytes(_)) { Priority::Stored } else { Priority::Control };
        let bytes = Packet::Answer { id, answer }.encode();
        // It fails only during the exit.
        let _ = self.completions.send(Completion::Packet { recipient, bytes, priority }).await;
    }

    /// Returns the last answer.
    async fn execute_request(
        &self,
        peer: PeerId,
        id: u64,
        request: Request,
        reads: &Notify,
    ) -> Result<Answer, Failure> {
        Ok(match request {
            Request::OpenStream { from_height, to_height, epoch } => {
                let request = StreamRequest { from_height, to_height, epoch };
                self.relay_stream(peer, id, self.own_api.open_replication_stream(0, request), reads).await?
            }
            Request::OpenResults(mut app_heights) => {
                app_heights.truncate(MAX_RESULTS_HEIGHT_COUNT);
                self.relay_stream(peer, id, self.own_api.open_results_page(0, &app_heights), reads).await?
            }
            Request::ReadStream => unreachable!("a read opens no request"),
            Request::Nonce(nonce) => {
                let receipt = self.own_api.post_nonce(0, nonce, REQUEST_TIMEOUT).await?;
                Answer::Receipt { height: receipt.height, path: receipt.path }
            }
            Request::Submit(transactions) => {
                // All clients of one peer count as one, or a faulty peer could claim any part of the capacity.
                let client =
                    ClientId(u64::from_be_bytes(*peer.0.0.first_chunk().expect("a key has 32 bytes")));
                // A request has no header, and its sender may have accepted the transactions.
                let origin = (client.into(), STRICT_TOKEN);
                let results = self
                    .own_api
                    .forward_batch((0, None), &self.chain_id, &transactions, origin, REQUEST_TIMEOUT)
                    .await
                    .0?;
                Answer::Refusals(results.into_iter().map(|result| result.err().map(get_code)).collect())
            }
            Request::Chunks(batch) => {
                self.own_api.post_chunks(0, &const_hex::encode(batch), REQUEST_TIMEOUT).await?;
                Answer::Refusals(Vec::new())
            }
        })
    }

    /// Returns the answer that ends the stream.
    async fn relay_stream(
        &self,
        peer: PeerId,
        id: u64,
        chunks: BoxStream<'_, Result<Bytes, Failure>>,
        reads: &Notify,
    ) -> Result<Answer, Failure> {
        let mut chunks = chunks.fuse();
        let mut bytes = Vec::new();
        while let Some(chunk) = timeout(REQUEST_TIMEOUT, chunks.next()).await.map_err(|_| Failure::Timeout)? {
            bytes.extend_from_slice(&chunk?);
            // The HTTP client passes on one chunk at a time, so each further one takes a pass of the runtime.
            while bytes.len() < MAX_ANSWER_BYTES
                && let Ok(Some(chunk)) = timeout(Duration::from_millis(1), chunks.next()).await
            {
                bytes.extend_from_slice(&chunk?);
            }
            let pause = sleep(Duration::from_secs_f64(bytes.len() as f64 / MAX_STREAM_BYTES_PER_SECOND));
            self.send_answer(peer, id, Answer::StreamBytes(std::mem::take(&mut bytes))).await;
            let read = pause.then(|()| reads.notified());
            timeout(READER_TIMEOUT, read).await.map_err(|_| Failure::Timeout)?;
        }
        Ok(Answer::StreamBytes(Vec::new()))
    }
}

#[cfg(test)]
mod tests {
    use tiercert_types::ByteArray;

    use super::*;

    #[test]
    fn peers_that_exhaust_the_limits_leave_room_for_a_leaver() {
        let (mut requests, create_peer) = (OpenRequests::default(), |byte| PeerId(ByteArray([byte; _])));
        requests.leavers.insert(create_peer(9));
        let mut count_opened =
            |byte| (0..100).filter_map(|id| requests.insert(create_peer(byte), id)).count();
        assert_eq!([1, 2, 3, 4, 5, 9].map(&mut count_opened), [32, 32, 32, 32, 0, 4]);
        (0..32).for_each(|id| requests.remove(create_peer(1), id));
        assert!(requests.insert(create_peer(5), 0).is_some() && requests.insert(create_peer(5), 0).is_none());
    }
}
