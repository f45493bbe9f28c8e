//! The routes for followers, and the proofs of epochs.

use futures::future::join_all;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use serde_json::json;
use tiercert_api::Limits;
use tiercert_types::{
    ClientId, Epoch, EpochProof, FinalBlock, Hash, Height, Level, NoncePath, State, Status,
    replication::{Frame, FrameDecoder, NonceReceipt},
};
use tokio::{io::AsyncWriteExt, net::TcpSocket, time::timeout};

use crate::{
    client::{TEST_TIMEOUT, build_get, build_request, connect_http1, read_until_closed, send_raw},
    validator::{TRUSTED_PROXY, Validator, build_transaction, build_transactions},
};

pub struct FrameStream {
    body: Incoming,
    decoder: FrameDecoder,
}

impl FrameStream {
    pub async fn open(validator: &Validator, query: &str) -> Self {
        let request = build_get(&format!("/v1/replication/stream?{query}"));
        let response = connect_http1(validator.address).await.send_request(request).await.unwrap();
        assert_eq!(response.headers()["content-type"], "application/octet-stream");
        Self { body: response.into_body(), decoder: FrameDecoder::default() }
    }

    pub async fn read_frame(&mut self) -> Option<Frame> {
        loop {
            if let Some(frame) = self.decoder.take_frame().unwrap() {
                return Some(frame);
            }
            let chunk = timeout(TEST_TIMEOUT, self.body.frame()).await.unwrap()?.unwrap();
            self.decoder.append(chunk.data_ref().unwrap());
        }
    }

    async fn expect_frame(&mut self, expected: Frame) {
        let read_frames = async {
            while let frame = self.read_frame().await.unwrap()
                && frame != expected
            {
                assert_eq!(frame, Frame::Heartbeat, "expected {expected:?}");
            }
        };
        timeout(TEST_TIMEOUT, read_frames).await.unwrap();
    }
}

fn build_preliminary(block: &FinalBlock) -> Frame {
    Frame::Preliminary { block: block.block.clone(), aggregate: block.preliminary.clone() }
}

#[tokio::test]
async fn stream_sends_stored_blocks_and_then_each_level_in_any_state() {
    let mut validator = Validator::start();
    let blocks = [0, 9, 0].map(|count| validator.save_block(None, &build_transactions(count, 60_000)));
    validator.set_state(State::NoQuorum);
    let mut stream = FrameStream::open(&validator, "from_height=2").await;
    stream.expect_frame(Frame::Final(blocks[1].clone())).await;
    stream.expect_frame(build_preliminary(&blocks[2])).await;
    stream.expect_frame(Frame::Full(blocks[2].full.clone())).await;
    stream.expect_frame(Frame::Saved(validator.chain.certify_saved(Height(3)))).await;
    stream.expect_frame(Frame::Heartbeat).await;
    let block = validator.seal_block(None, &[]);
    let frames = [
        build_preliminary(&block),
        Frame::Full(block.full.clone()),
        Frame::Saved(validator.chain.certify_saved(Height(4))),
    ];
    for (level, expected) in Level::ALL.into_iter().zip(frames) {
        validator.publish_level(&block, level);
        stream.expect_frame(expected).await;
    }
    validator.ledger.begin_shutdown();
    stream.expect_frame(Frame::Error("the validator is shutting down".into())).await;
    assert_eq!(stream.read_frame().await, None);
}

#[tokio::test]
async fn stream_ends_with_an_error_at_a_damaged_height() {
    let mut validator = Validator::start();
    let first = validator.save_block(None, &[]);
    validator.save_block(None, &[build_transaction("damaged payload", 0)]);
    validator.save_empty_blocks(2);
    validator.damage_storage(b"damaged payload");
    let mut stream = FrameStream::open(&validator, "from_height=1").await;
    stream.expect_frame(Frame::Final(first)).await;
    assert!(matches!(stream.read_frame().await, Some(Frame::Error(message)) if message.contains("height 2")));
    for query in ["", "?from_height=0", "?from_height=1&level=full"] {
        validator.get(&format!("/v1/replication/stream{query}")).await.assert_error(400, "invalid_request");
    }
}

#[tokio::test]
async fn epoch_start_follows_the_last_block_unless_the_follower_knows_it() {
    let mut validator = Validator::start();
    let (first_last, first_start) = validator.enter_next_epoch();
    let (second_last, second_start) = validator.enter_next_epoch();
    validator.save_empty_blocks(2);
    let frames = [
        Frame::Final(first_last),
        Frame::EpochStart(first_start),
        Frame::Final(second_last),
        Frame::EpochStart(second_start),
    ];
    for (query, indices) in [
        ("from_height=1", &[0, 1, 2, 3][..]),
        ("from_height=1&epoch=1", &[0, 2, 3]),
        ("from_height=3", &[1, 3]),
    ] {
        let mut stream = FrameStream::open(&validator, &format!("{query}&to_height=2")).await;
        for &index in indices {
            stream.expect_frame(frames[index].clone()).await;
        }
        assert_eq!(stream.read_frame().await, None);
    }
}

/// The next block may need the votes of the joiners that read this stream.
#[tokio::test]
async fn epoch_start_waits_for_no_block_and_no_heartbeat() {
    let mut validator = Validator::start();
    let (_, start) = validator.store_next_epoch();
    let mut stream = FrameStream::open(&validator, "from_height=1").await;
    while stream.read_frame().await.unwrap() != Frame::Heartbeat {}
    validator.ledger.publish_epoch(start.clone());
    assert_eq!(stream.read_frame().await, Some(Frame::EpochStart(start)));
}

#[tokio::test]
async fn proofs_of_the_epochs_lead_a_verifier_to_the_latest_block() {
    let mut validator = Validator::start();
    (0..2).for_each(|_| drop(validator.enter_next_epoch()));
    validator.save_empty_blocks(1);
    for epoch in [1, 2, 1] {
        let proof: EpochProof = validator.get(&format!("/v1/epochs/{epoch}")).await.parse(200);
        assert_eq!(proof.epoch, Epoch(epoch));
        validator.verifier.add_epoch(&proof).unwrap();
    }
    for height in 1..=3 {
        let finality = validator.get(&format!("/v1/finality/{height}?level=saved")).await.parse(200);
        validator.verifier.verify_finality(&finality, Level::Saved).unwrap();
    }
    assert_eq!(validator.get("/v1/status").await.parse::<Status>(200).epoch, 2);
    validator.get("/v1/epochs/0").await.assert_error(404, "not_found");
    validator.get("/v1/epochs/3").await.assert_error(404, "not_found");
    validator.set_state(State::Syncing);
    validator.get("/v1/epochs/3").await.assert_error(503, "syncing");
}

#[tokio::test]
async fn concurrent_nonces_share_commands_and_each_gets_its_path() {
    let validator = Validator::start();
    let nonces = Vec::from_iter((0..50).map(|number| Hash::compute(&[&[number]])));
    let post_nonce = |nonce| {
        validator.send(build_request("POST", "/v1/replication/nonces", json!({"nonce": nonce}).to_string()))
    };
    let replies = join_all(nonces.iter().map(post_nonce)).await;
    let relayed = validator.protocol.lock().relayed_nonces.clone();
    assert!(relayed.len() < nonces.len());
    let roots = Vec::from_iter(
        relayed.into_iter().map(|nonce| NoncePath { nonce, siblings: vec![Hash::default()] }.compute_root()),
    );
    for (nonce, reply) in nonces.into_iter().zip(replies) {
        let NonceReceipt { height, path: siblings } = reply.parse(200);
        assert!(height == Height(9) && roots.contains(&NoncePath { nonce, siblings }.compute_root()));
    }
}

#[tokio::test]
async fn only_a_trusted_follower_names_the_client() {
    let validator = Validator::start();
    for (source, expected) in [(TRUSTED_PROXY, [192, 0, 2, 2]), ([127, 0, 0, 98], [127, 0, 0, 98])] {
        let (socket, body) = (TcpSocket::new_v4().unwrap(), json!(build_transactions(1, 8)[0]).to_string());
        socket.bind((source, 0).into()).unwrap();
        let mut socket = socket.connect(validator.address).await.unwrap();
        let header =
            format!("x-forwarded-for: 192.0.2.1, 192.0.2.2, 127.0.0.99\r\ncontent-length: {}", body.len());
        socket
            .write_all(format!("POST /v1/transactions HTTP/1.0\r\n{header}\r\n\r\n{body}").as_bytes())
            .await
            .unwrap();
        assert!(read_until_closed(socket).await.contains(" 202 "));
        assert_eq!(
            validator.protocol.lock().clients.pop(),
            Some(ClientId::from(std::net::IpAddr::from(expected)))
        );
    }
}

#[tokio::test]
async fn follower_that_does_not_read_is_disconnected() {
    let mut validator = Validator::start_with_limits(Limits { io_timeout_ms: 1000, ..Limits::default() });
    validator.save_block(None, &build_transactions(60, 60_000));
    let _socket = send_raw(&validator, "GET /v1/replication/stream?from_height=1 HTTP/1.1\r\n\r\n").await;
    validator.wait_for_metric("tiercert_http_evicted_connections_total", 1.0).await;
    validator.wait_for_metric("tiercert_http_streams", 0.0).await;
}

/// The frames of the stalled readers far exceed `max_connection_bytes`.
#[tokio::test]
async fn stalled_readers_end_no_stream_and_continue_within_their_frame() {
    let limits = Limits { max_connection_bytes: 8 << 20, io_timeout_ms: 600_000, ..Limits::default() };
    let mut validator = Validator::start_with_limits(limits);
    let blocks = [0, 0].map(|_| validator.save_block(None, &build_transactions(60, 60_000)));
    let mut stalled_streams = Vec::new();
    for _ in 0..24 {
        for height in [1, 2] {
            let mut stream =
                FrameStream::open(&validator, &format!("from_height={height}&to_height={height}")).await;
            stream.decoder.append(stream.body.frame().await.unwrap().unwrap().data_ref().unwrap());
            stalled_streams.push(stream);
        }
    }
    let frames = [Frame::Final(blocks[0].clone()), build_preliminary(&blocks[1])];
    let mut stream = FrameStream::open(&validator, "from_height=1").await;
    for frame in &frames {
        assert!(stream.read_frame().await.as_ref() == Some(frame));
    }
    for (stream, frame) in stalled_streams.iter_mut().zip(frames.iter().cycle()) {
        assert!(stream.read_frame().await.as_ref() == Some(frame));
    }
}
