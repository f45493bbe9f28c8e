//! Sends requests to the gateways of the present validators, and awaits their answers.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, stream::BoxStream};
use parking_lot::Mutex;
use tiercert_client::{Failure, ForwardError};
use tiercert_network::Priority;
use tiercert_protocol::follower::gateway::{Answer, Packet, Request};
use tiercert_types::{
    Hash, PeerId, Transaction,
    replication::{NonceReceipt, StreamRequest},
};
use tokio::sync::{mpsc, oneshot};

use crate::completion::Completion;

/// A stream has a heartbeat each second, so an answer that takes this long is lost, or its link is too slow.
const READ_TIMEOUT: Duration = Duration::from_secs(10);

pub struct GatewayClient {
    completions: mpsc::Sender<Completion>,
    /// It starts at random, so that no answer to an earlier process matches.
    next_id: AtomicU64,
    /// The callers bound their number.
    replies: Mutex<HashMap<(PeerId, u64), oneshot::Sender<Answer>>>,
    /// The other members of the present epoch, in order of preference. Without guests, it is empty if they do not admit this node.
    peers: Mutex<Vec<PeerId>>,
    guest_count: AtomicUsize,
    /// The greatest length that `peers` has had.
    max_peer_count: AtomicUsize,
}

/// Removes the entry of a request that has ended or was cancelled.
struct ReplyGuard<'a> {
    client: &'a GatewayClient,
    key: (PeerId, u64),
}

impl Drop for ReplyGuard<'_> {
    fn drop(&mut self) {
        self.client.replies.lock().remove(&self.key);
    }
}

fn describe_refusal(code: String) -> Failure {
    let code = code.chars().filter(char::is_ascii_graphic).take(32).collect();
    Failure::Refused { code, message: "the gateway of a peer refused the request".into() }
}

fn convert_to_failure(answer: Answer) -> Failure {
    match answer {
        Answer::Failed { code } => describe_refusal(code),
        _ => Failure::Invalid("the answer of a gateway does not match the request".into()),
    }
}

impl GatewayClient {
    pub fn new(completions: mpsc::Sender<Completion>) -> Arc<Self> {
        let (replies, peers, guest_count, max_peer_count) = Default::default();
        Arc::new(Self {
            completions,
            next_id: AtomicU64::new(rand::random()),
            replies,
            peers,
            guest_count,
            max_peer_count,
        })
    }

    /// The `guests` get the first indices.
    pub fn set_peers(&self, guests: Vec<PeerId>, members: Vec<PeerId>) {
        self.guest_count.store(guests.len(), Relaxed);
        self.max_peer_count.fetch_max(guests.len() + members.len(), Relaxed);
        *self.peers.lock() = [guests, members].concat();
    }

    pub fn get_guest_count(&self) -> usize {
        self.guest_count.load(Relaxed)
    }

    pub fn get_max_peer_count(&self) -> usize {
        self.max_peer_count.load(Relaxed)
    }

    pub fn get_peer_count(&self) -> usize {
        self.peers.lock().len()
    }

    pub fn handle_answer(&self, peer: PeerId, id: u64, answer: Answer) {
        if let Some(reply) = self.replies.lock().remove(&(peer, id)) {
            let _ = reply.send(answer);
        }
    }

    /// Fails the open requests to `peer`.
    pub fn handle_unreachable(&self, peer: PeerId) {
        self.replies.lock().retain(|(other, _), _| *other != peer);
    }

    /// Returns the peer at `index`, modulo their number, and a new id.
    fn allocate_key(&self, index: usize) -> Result<(PeerId, u64), Failure> {
        let peers = self.peers.lock();
        let cause = "the validators admit only their latest leavers: set `upstreams` in config.toml";
        let index = index.checked_rem(peers.len()).ok_or_else(|| Failure::Connection(cause.into()))?;
        Ok((peers[index], self.next_id.fetch_add(1, Relaxed)))
    }

    async fn send_request(
        &self,
        key @ (recipient, id): (PeerId, u64),
        request: Request,
        timeout: Duration,
    ) -> Result<Answer, Failure> {
        let is_bulk = matches!(request, Request::Submit(_) | Request::Chunks(_));
        let priority = if is_bulk { Priority::Bulk } else { Priority::Control };
        let ((reply, answer), bytes) = (oneshot::channel(), Packet::Request { id, request }.encode());
        self.replies.lock().insert(key, reply);
        let _guard = ReplyGuard { client: self, key };
        let exchange = async {
            self.completions.send(Completion::Packet { recipient, bytes, priority }).await.ok()?;
            answer.await.ok()
        };
        let answer = tokio::time::timeout(timeout, exchange).await.map_err(|_| Failure::Timeout)?;
        answer.ok_or_else(|| Failure::Connection(format!("the peer {recipient} is unreachable")))
    }

    pub fn open_stream(&self, index: usize, request: StreamRequest) -> BoxStream<'_, Result<Bytes, Failure>> {
        let StreamRequest { from_height, to_height, epoch } = request;
        self.read_stream(index, Request::OpenStream { from_height, to_height, epoch })
    }

    pub fn open_results_page(
        &self,
        index: usize,
        app_heights: &[u64],
    ) -> BoxStream<'_, Result<Bytes, Failure>> {
        self.read_stream(index, Request::OpenResults(app_heights.into()))
    }

    fn read_stream(&self, index: usize, first_request: Request) -> BoxStream<'_, Result<Bytes, Failure>> {
        let state = (self.allocate_key(index), first_request);
        futures::stream::try_unfold(state, move |(key, request)| async move {
            let key = key?;
            match self.send_request(key, request, READ_TIMEOUT).await? {
                Answer::StreamBytes(bytes) if bytes.is_empty() => Ok(None),
                Answer::StreamBytes(bytes) => Ok(Some((bytes.into(), (Ok(key), Request::ReadStream)))),
                answer => Err(convert_to_failure(answer)),
            }
        })
        .boxed()
    }

    pub async fn post_nonce(
        &self,
        index: usize,
        nonce: Hash,
        timeout: Duration,
    ) -> Result<NonceReceipt, Failure> {
        match self.send_request(self.allocate_key(index)?, Request::Nonce(nonce), timeout).await? {
            Answer::Receipt { height, path } => Ok(NonceReceipt { height, path }),
            answer => Err(convert_to_failure(answer)),
        }
    }

    pub async fn post_chunks(&self, index: usize, batch: Vec<u8>, timeout: Duration) -> Result<(), Failure> {
        match self.send_request(self.allocate_key(index)?, Request::Chunks(batch), timeout).await? {
            Answer::Refusals(_) => Ok(()),
            answer => Err(convert_to_failure(answer)),
        }
    }

    pub async fn forward_batch(
        &self,
        index: usize,
        transactions: &[Transaction],
        timeout: Duration,
    ) -> Result<Vec<Result<(), Failure>>, ForwardError> {
        let key = self.allocate_key(index).map_err(ForwardError::Unsent)?;
        match self.send_request(key, Request::Submit(transactions.into()), timeout).await? {
            Answer::Refusals(codes) if codes.len() == transactions.len() => {
                Ok(codes.into_iter().map(|code| code.map(describe_refusal).map_or(Ok(()), Err)).collect())
            }
            answer => Err(convert_to_failure(answer).into()),
        }
    }
}
