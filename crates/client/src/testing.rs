//! Mock endpoints on loopback that serve a really certified chain, honestly or not.

mod chain;

use std::{
    collections::HashMap,
    convert::Infallible,
    future,
    net::TcpListener,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::Duration,
};

use axum::{
    Json, Router,
    body::{Body, Bytes},
    extract::{Query, State},
    http::{StatusCode, Uri, Version},
    response::{IntoResponse, Response},
};
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tiercert_types::{Block, Hash, Header, Level, Transaction, batch::decode_batch};
use tokio::{sync::oneshot, time::sleep};

pub use self::chain::{
    GENESIS_TIME_MS, MockChain, MockEpoch, build_application_chain, build_chain, build_epoch_chain,
    build_epoch_chain_at, build_long_epoch_chain, build_transaction, forge_handover,
};
use crate::Height;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);

/// Edits the JSON of a response or event, given the request's path.
pub type Tamper = Arc<dyn Fn(&str, &mut Value) + Send + Sync>;

#[derive(Clone)]
pub enum Behavior {
    Honest,
    /// Accepts connections, and sends nothing, not even heartbeats.
    Silent,
    /// Answers every request with this status and error code. Open streams get an `error` event.
    Refusing(u16, &'static str),
    /// Serves the heights that it has, but refuses `latest`, submissions and streams.
    NoQuorum,
    /// Answers 404 to every lookup by transaction id.
    HidingProofs,
    /// Likewise, unless the lookup names the expiry.
    ForgettingIds,
    /// Like `HidingProofs`, and answers `expired` to every submission.
    ClaimingExpiry,
    /// Refuses the query parameter `chain_id` and ignores that field of a body, as the first release does.
    IgnoringChainId,
    /// Answers 429 to the first request for each block.
    Overloaded,
    /// Answers 429 to each request after this delay.
    RefusingAfter(Duration),
    /// Answers each request after this delay.
    Delayed(Duration),
    /// Likewise, but only requests for a block.
    DelayingBlocks(Duration),
    /// Likewise, but only requests for an epoch.
    DelayingEpochs(Duration),
    /// Like `ClaimingExpiry`, and answers 410 for the heights below this one.
    Pruned(Height),
    /// Sends each MiB of a response after this delay.
    Throttled(Duration),
    /// Sends one event after each delay.
    Slow(Duration),
    /// Sends a body without an end or a newline.
    Endless,
    Tampering(Tamper),
}

pub struct MockState {
    chain: Arc<MockChain>,
    pub behavior: Mutex<Behavior>,
    /// The highest height that the endpoint serves.
    pub tip_height: AtomicU64,
    /// The HTTP version, path and body of each request.
    pub requests: Mutex<Vec<(Version, String, Bytes)>>,
    /// The transactions that a validator would have put into its pool.
    pub submissions: Mutex<Vec<Transaction>>,
}

/// Dropping it closes the listener and every connection.
pub struct MockEndpoint {
    pub url: String,
    pub state: Arc<MockState>,
    _shutdown: oneshot::Sender<()>,
}

impl MockEndpoint {
    pub fn start(chain: &Arc<MockChain>, behavior: Behavior) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let state = Arc::new(MockState {
            chain: chain.clone(),
            behavior: behavior.into(),
            tip_height: (chain.blocks.len() as Height).into(),
            requests: Mutex::default(),
            submissions: Mutex::default(),
        });
        let router = Router::new().fallback(handle_request).with_state(state.clone());
        let (shutdown, shutdown_signal) = oneshot::channel();
        thread::spawn(move || {
            tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
                tokio::spawn(
                    axum::serve(tokio::net::TcpListener::from_std(listener).unwrap(), router).into_future(),
                );
                shutdown_signal.await.ok();
            })
        });
        Self { url, state, _shutdown: shutdown }
    }

    pub fn set_behavior(&self, behavior: Behavior) {
        *self.state.behavior.lock() = behavior;
    }

    pub fn set_tip_height(&self, height: Height) {
        self.state.tip_height.store(height, Ordering::Relaxed);
    }
}

fn build_error(code: &str) -> Value {
    json!({ "error": { "code": code, "message": "mock refusal" } })
}

fn refuse_request(status: u16, code: &str) -> Response {
    (StatusCode::from_u16(status).unwrap(), Json(build_error(code))).into_response()
}

async fn handle_request(
    State(state): State<Arc<MockState>>,
    Query(query): Query<HashMap<String, String>>,
    version: Version,
    uri: Uri,
    body: Bytes,
) -> Response {
    state.requests.lock().push((version, uri.path().to_owned(), body.clone()));
    let level = query.get("level").or(query.get("wait")).map_or(Level::Full, |text| text.parse().unwrap());
    let (behavior, chain) = (state.behavior.lock().clone(), &state.chain);
    let tip_height = state.tip_height.load(Ordering::Relaxed);
    let parse_height = |text: &str| text.parse().ok().filter(|height| (1..=tip_height).contains(height));
    let find_proof = |id: Hash| {
        let proof = chain.find_proof(&id, level).filter(|proof| proof.finality.header.height <= tip_height);
        proof.map(|proof| json!(proof))
    };
    let encode_block = |height: Height| {
        let block = &chain.blocks[height as usize - 1].0.block;
        json!({ "header": block.header, "block_hash": block.hash, "transactions": block.get_transactions() })
    };
    if let Behavior::Delayed(delay) | Behavior::RefusingAfter(delay) = behavior {
        sleep(delay).await;
    }
    if let Behavior::DelayingBlocks(delay) = behavior
        && uri.path().starts_with("/v1/blocks/")
    {
        sleep(delay).await;
    }
    if let Behavior::DelayingEpochs(delay) = behavior
        && uri.path().starts_with("/v1/epochs/")
    {
        sleep(delay).await;
    }
    let is_other_chain = serde_json::from_slice::<Value>(&body)
        .is_ok_and(|body| body.get("chain_id").is_some_and(|id| *id != json!(chain.keys.genesis.chain_id)));
    let segments: Vec<&str> = uri.path().split('/').skip(2).collect();
    if let (&Behavior::Pruned(earliest_height), ["finality" | "blocks", key] | [key @ "blocks"]) =
        (&behavior, &segments[..])
        && parse_height(query.get("from_height").map_or(key, String::as_str))
            .is_some_and(|height| height < earliest_height)
    {
        let mut body = build_error("pruned");
        body["error"]["earliest_height"] = json!(earliest_height);
        return (StatusCode::GONE, Json(body)).into_response();
    }
    let value = match (&behavior, &segments[..]) {
        (Behavior::Silent, _) => future::pending().await,
        (Behavior::Refusing(status, code), _) => return refuse_request(*status, code),
        (Behavior::RefusingAfter(_), _) => return refuse_request(429, "overloaded"),
        (Behavior::NoQuorum, ["transactions"] | ["finality", "latest" | "stream"]) => {
            return refuse_request(503, "no_quorum");
        }
        (Behavior::Overloaded, ["blocks", _])
            if state.requests.lock().iter().filter(|(_, path, _)| path == uri.path()).count() == 1 =>
        {
            return refuse_request(429, "overloaded");
        }
        (Behavior::Endless, _) => {
            let chunk = Ok::<_, Infallible>(Bytes::from(vec![b' '; 4096]));
            return Body::from_stream(stream::repeat(chunk)).into_response();
        }
        (Behavior::ForgettingIds, ["transactions", _]) if !query.contains_key("expires_at_ms") => None,
        (Behavior::HidingProofs | Behavior::ClaimingExpiry | Behavior::Pruned(_), ["transactions", _]) => {
            None
        }
        (Behavior::ClaimingExpiry | Behavior::Pruned(_), ["transactions"]) => {
            return refuse_request(400, "expired");
        }
        (Behavior::IgnoringChainId, ["transactions"]) if query.contains_key("chain_id") => {
            let error =
                json!({ "error": { "code": "invalid_request", "message": "unknown field `chain_id`" } });
            return (StatusCode::BAD_REQUEST, Json(error)).into_response();
        }
        (_, ["transactions"]) if is_other_chain && !matches!(behavior, Behavior::IgnoringChainId) => {
            return refuse_request(400, "wrong_chain");
        }
        (_, ["transactions", "batch"]) => {
            let transactions = decode_batch(&body).unwrap();
            state.submissions.lock().extend_from_slice(&transactions);
            Some(transactions.iter().map(|transaction| json!({ "id": transaction.compute_id() })).collect())
        }
        (_, ["transactions", id]) => find_proof(id.parse().unwrap()),
        (_, ["transactions"]) => {
            let transaction: Transaction = serde_json::from_slice(&body).unwrap();
            let id = transaction.compute_id();
            state.submissions.lock().push(transaction);
            match find_proof(id) {
                _ if !query.contains_key("wait") => Some(json!({ "id": id })),
                None => return refuse_request(504, "timeout"),
                proof => proof,
            }
        }
        (_, ["finality", "stream"]) => {
            let height = query.get("from_height").map_or(tip_height, |text| text.parse().unwrap());
            let events = stream::unfold(height, move |height| build_event(state.clone(), level, height));
            return Body::from_stream(events.map(Ok::<_, Infallible>)).into_response();
        }
        (_, ["finality", "latest"]) => Some(json!(chain.get_finality(tip_height, level))),
        (_, ["finality", height]) => {
            parse_height(height).map(|height| json!(chain.get_finality(height, level)))
        }
        (_, ["blocks", height]) => parse_height(height).map(encode_block),
        (_, ["blocks"]) => parse_height(&query["from_height"]).map(|height| {
            (height..=tip_height).take(query["limit"].parse().unwrap()).map(encode_block).collect()
        }),
        (_, ["epochs", epoch]) => {
            chain.epochs.get(epoch.parse::<usize>().unwrap() - 1).map(|epoch| json!(epoch.proof))
        }
        (_, ["blocks", _, "results", id] | ["transactions", id, "result"]) => {
            let proof = chain.results.iter().find(|proof| proof.result.id.to_string() == *id);
            proof
                .filter(|proof| proof.execution.finality.header.height <= tip_height)
                .map(|proof| json!(proof))
        }
        (_, ["query"]) => Some(json!(chain.answer_query(serde_json::from_slice(&body).unwrap()))),
        (_, ["genesis"]) => Some(json!(chain.keys.genesis)),
        (_, ["status"]) => Some(json!({
            "index": 0, "version": "mock", "state": "ready", "voting": true,
            "preliminary_height": tip_height, "full_height": tip_height, "saved_height": tip_height,
        })),
        _ => {
            let error = json!({ "error": { "code": "not_found", "message": format!("there is no route {}", uri.path()) } });
            return (StatusCode::NOT_FOUND, Json(error)).into_response();
        }
    };
    let Some(mut value) = value else { return refuse_request(404, "not_found") };
    match behavior {
        Behavior::Tampering(tamper) => tamper(uri.path(), &mut value),
        Behavior::Throttled(delay) => {
            let chunks: Vec<_> = value.to_string().as_bytes().chunks(1 << 20).map(<[u8]>::to_vec).collect();
            let chunks =
                stream::iter(chunks).then(move |chunk| sleep(delay).map(|()| Ok::<_, Infallible>(chunk)));
            return Body::from_stream(chunks).into_response();
        }
        _ => {}
    }
    if query.get("format").is_some_and(|format| format == "binary") {
        return Vec::from_iter(value.as_array().unwrap().iter().flat_map(encode_binary_block))
            .into_response();
    }
    Json(value).into_response()
}

fn encode_binary_block(block: &Value) -> Vec<u8> {
    let header: Header = serde_json::from_value(block["header"].clone()).unwrap();
    let transactions: Vec<Transaction> = serde_json::from_value(block["transactions"].clone()).unwrap();
    borsh::to_vec(&(header, &Block::encode_transactions(&transactions)[..])).unwrap()
}

/// Returns the next event or heartbeat, and the height after it.
async fn build_event(state: Arc<MockState>, level: Level, height: Height) -> Option<(String, Height)> {
    let behavior = state.behavior.lock().clone();
    match behavior {
        Behavior::Silent => future::pending().await,
        Behavior::Slow(delay) => sleep(delay).await,
        Behavior::Refusing(_, code) => {
            sleep(HEARTBEAT_INTERVAL).await;
            return Some((format!("event: error\ndata: {}\n\n", build_error(code)), height));
        }
        _ => {}
    }
    if height > state.tip_height.load(Ordering::Relaxed) {
        sleep(HEARTBEAT_INTERVAL).await;
        return Some((": heartbeat\n\n".into(), height));
    }
    let mut value = json!(state.chain.get_finality(height, level));
    if let Behavior::Tampering(tamper) = behavior {
        tamper("/v1/finality/stream", &mut value);
    }
    Some((format!("id: {height}\r\ndata: {value}\r\n\r\n"), height + 1))
}
