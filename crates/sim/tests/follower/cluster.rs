//! Followers on a virtual clock. Their upstreams serve a model of a chain with real certificates, or are followers.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiercert_protocol::{
    Time,
    follower::{Follower, FollowerInput, FollowerOutput, FollowerSetup},
};
use tiercert_types::{
    DurableState, Epoch, Hash, Height, PeerId, Record,
    replication::{Frame, MAX_FRAME_BYTES, NonceReceipt},
};

use crate::chain::{Chain, Cursor, Forgery, Progress};

const STEP_US: u64 = 10_000;
const NONCE_TIMEOUT_US: u64 = 4_150_000;
/// The bound of promise P5.
const MAX_STALENESS_US: u64 = 4_200_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Upstream {
    Correct,
    Unreachable,
    /// Keeps its connections open, and sends nothing.
    Frozen,
    /// Streams the chain as it was this long ago. Its receipts are current.
    Replaying {
        lag_us: u64,
    },
    WithholdingSaved,
    Forging(Forgery),
    /// Sends no block, and claims at once that a later one covers each nonce.
    FalseReceipts,
    /// Keeps sending one frame of the largest size.
    EndlessFrame,
    /// Sends this many bytes a second.
    Slow(usize),
    Follower(usize),
}

struct Stream {
    upstream: usize,
    cursor: Cursor,
    unsent_bytes: Bytes,
}

struct NonceRequest {
    upstream: usize,
    nonce: Hash,
    sent_at_us: u64,
}

pub struct Node {
    pub follower: Follower,
    pub upstreams: Vec<Upstream>,
    pub progress: Progress,
    pub is_disk_stalled: bool,
    /// The steps that ended with the follower not ready.
    pub unready_count: usize,
    pub open_count: usize,
    pub synced_state: DurableState,
    state: DurableState,
    syncs: VecDeque<(u64, DurableState)>,
    stream: Option<Stream>,
    nonce_requests: Vec<NonceRequest>,
    receipts: Vec<(Hash, NonceReceipt)>,
    started_at_us: u64,
}

pub struct Cluster {
    pub chain: Chain,
    pub nodes: Vec<Node>,
    pub generator: ChaCha8Rng,
    seed: u64,
    now_us: u64,
}

impl Cluster {
    pub fn new(seed: u64) -> Self {
        Self {
            chain: Chain::new(),
            nodes: Vec::new(),
            generator: ChaCha8Rng::seed_from_u64(seed),
            seed,
            now_us: 0,
        }
    }

    /// The wall clock is arbitrary, since no promise depends on it.
    fn draw_time(&mut self) -> Time {
        let wall_ms = self.chain.genesis.genesis_time_ms + self.generator.random_range(0..1 << 30);
        Time { monotonic_us: self.now_us, wall_us: wall_ms * 1000 }
    }

    fn create_node(&mut self, upstreams: Vec<Upstream>, state: DurableState, own_id: Option<PeerId>) -> Node {
        let setup = FollowerSetup {
            genesis: self.chain.genesis.clone(),
            epoch_start: self.chain.starts[..state.epoch.0 as usize].last().cloned(),
            tip: state.tip.clone(),
            saved: state.saved.clone(),
            transaction_index: Arc::default(),
            upstream_count: upstreams.len(),
            last_sync_id: 0,
            own_id,
            nonce_secret: self.generator.random(),
        };
        let tip_height = state.get_tip_height();
        for block in Height(1).iter_through(tip_height).map(|height| &self.chain.get_block(height).block) {
            setup
                .transaction_index
                .write()
                .insert_block(block, setup.genesis.get_slot_time_ms(block.header.slot));
        }
        let saved = state.saved.as_ref().map_or(Height::ZERO, |saved| saved.get_height());
        Node {
            follower: Follower::new(setup, self.draw_time()).unwrap(),
            upstreams,
            progress: Progress { preliminary: tip_height, full: tip_height, saved, epoch: state.epoch },
            is_disk_stalled: false,
            unready_count: 0,
            open_count: 0,
            synced_state: state.clone(),
            state,
            syncs: VecDeque::new(),
            stream: None,
            nonce_requests: Vec::new(),
            receipts: Vec::new(),
            started_at_us: self.now_us,
        }
    }

    pub fn add_follower(&mut self, upstreams: &[Upstream], own_id: Option<PeerId>) {
        let node = self.create_node(upstreams.to_vec(), DurableState::default(), own_id);
        self.nodes.push(node);
    }

    /// Loses what is not synced.
    pub fn restart_follower(&mut self, index: usize) {
        let Node { upstreams, synced_state, progress, .. } = &self.nodes[index];
        let saved_height = progress.saved;
        self.nodes[index] = self.create_node(upstreams.clone(), synced_state.clone(), None);
        assert!(
            self.nodes[index].progress.saved >= saved_height,
            "seed {}: a saved block is lost",
            self.seed
        );
    }

    /// Afterwards, each `unready_count` covers this call.
    pub fn run_for(&mut self, duration_ms: u64) {
        self.nodes.iter_mut().for_each(|node| node.unready_count = 0);
        for _ in 0..duration_ms * 1000 / STEP_US {
            self.now_us += STEP_US;
            self.chain.advance(self.now_us);
            for index in 0..self.nodes.len() {
                let now = self.draw_time();
                let inputs = [self.read_stream(index), self.complete_sync(index)];
                for input in self.answer_nonces(index).into_iter().chain(inputs.into_iter().flatten()) {
                    self.nodes[index].follower.handle(input, now);
                }
                self.nodes[index].follower.advance(now);
                while let Some(output) = self.nodes[index].follower.take_output() {
                    self.execute_output(index, output, now);
                }
                self.check_readiness(index);
                self.check_clock_lag(index, now);
            }
        }
    }

    fn check_readiness(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.receipts.extend(std::iter::from_fn(|| node.follower.take_nonce_receipt()));
        let is_ready = node.follower.get_not_ready_reason().is_none();
        node.unready_count += usize::from(!is_ready);
        let bound_us = self.now_us.saturating_sub(MAX_STALENESS_US).max(node.started_at_us);
        assert!(
            !is_ready || self.chain.get_build_time_us(node.progress.saved) >= bound_us,
            "seed {}: follower {index} is ready at {} us with the stale saved height {}",
            self.seed,
            self.now_us,
            node.progress.saved
        );
    }

    fn check_clock_lag(&self, index: usize, now: Time) {
        let follower = &self.nodes[index].follower;
        let bound_ms = follower.compute_max_clock_lag_ms(Time { wall_us: 0, ..now });
        let true_ms = self.chain.genesis.get_slot_time_ms(0) + self.now_us / 1000;
        let is_ready = follower.get_not_ready_reason().is_none();
        assert!(
            !is_ready || bound_ms >= true_ms,
            "seed {}: follower {index} has bound_ms {bound_ms}",
            self.seed
        );
    }

    fn complete_sync(&mut self, index: usize) -> Option<FollowerInput> {
        let node = &mut self.nodes[index];
        let sync_id;
        (sync_id, node.synced_state) =
            node.syncs.pop_front_if(|_| !node.is_disk_stalled && self.generator.random_bool(0.5))?;
        Some(FollowerInput::Synced(sync_id))
    }

    fn read_stream(&mut self, index: usize) -> Option<FollowerInput> {
        let upstream = self.nodes[index].upstreams[self.nodes[index].stream.as_ref()?.upstream];
        let current = self.chain.get_progress(self.now_us);
        let progress = match upstream {
            Upstream::Unreachable => return Some(FollowerInput::StreamClosed("connection refused".into())),
            Upstream::Frozen | Upstream::FalseReceipts => return None,
            Upstream::Replaying { lag_us } => self.chain.get_progress(self.now_us.saturating_sub(lag_us)),
            Upstream::WithholdingSaved => Progress { saved: Height::ZERO, ..current },
            Upstream::Follower(other) => self.nodes[other].progress,
            Upstream::Correct | Upstream::EndlessFrame | Upstream::Forging(_) | Upstream::Slow(_) => current,
        };
        let stream = self.nodes[index].stream.as_mut()?;
        if stream.unsent_bytes.is_empty() {
            let frame = stream.cursor.take_frame(&self.chain, progress).unwrap_or(Frame::Heartbeat);
            stream.unsent_bytes = match upstream {
                Upstream::Forging(forgery) => self.chain.forge_frame(frame, forgery),
                Upstream::EndlessFrame => (MAX_FRAME_BYTES as u32).to_le_bytes().repeat(2000).into(),
                _ => frame.encode(),
            };
        }
        let max_bytes = match upstream {
            Upstream::Slow(bytes_per_second) => bytes_per_second * STEP_US as usize / 1_000_000,
            _ => self.generator.random_range(1..8000),
        };
        Some(FollowerInput::StreamBytes(
            stream.unsent_bytes.split_to(max_bytes.min(stream.unsent_bytes.len())),
        ))
    }

    fn answer_nonces(&mut self, index: usize) -> Vec<FollowerInput> {
        let (mut requests, mut answers) = (std::mem::take(&mut self.nodes[index].nonce_requests), Vec::new());
        requests.retain(|&NonceRequest { upstream, nonce, sent_at_us }| {
            let behaviour = self.nodes[index].upstreams[upstream];
            let receipt = match behaviour {
                Upstream::Unreachable | Upstream::Frozen => None,
                Upstream::FalseReceipts => Some(NonceReceipt { height: Height::MAX, path: vec![nonce] }),
                Upstream::Follower(other) => {
                    let mut receipts = self.nodes[other].receipts.iter().rev();
                    receipts.find(|(other, _)| *other == nonce).map(|(_, receipt)| receipt.clone())
                }
                _ => self.chain.find_receipt(&nonce, self.now_us),
            };
            let is_pending = receipt.is_none()
                && behaviour != Upstream::Unreachable
                && self.now_us < sent_at_us + NONCE_TIMEOUT_US;
            answers.extend((!is_pending).then_some(FollowerInput::NonceAnswer { upstream, nonce, receipt }));
            is_pending
        });
        self.nodes[index].nonce_requests = requests;
        answers
    }

    /// Checks promises P1 to P4 against the chain.
    fn execute_output(&mut self, index: usize, output: FollowerOutput, now: Time) {
        let (node, chain, seed) = (&mut self.nodes[index], &mut self.chain, self.seed);
        match output {
            FollowerOutput::OpenStream { upstream, request } => {
                node.stream =
                    Some(Stream { upstream, cursor: Cursor::new(request), unsent_bytes: Bytes::new() });
                node.open_count += 1;
            }
            FollowerOutput::CloseStream => node.stream = None,
            FollowerOutput::SendNonce { upstream, nonce } => {
                node.nonce_requests.push(NonceRequest { upstream, nonce, sent_at_us: self.now_us });
                match node.upstreams[upstream] {
                    Upstream::Unreachable | Upstream::Frozen | Upstream::FalseReceipts => {}
                    Upstream::Follower(other) => self.nodes[other].follower.relay_nonce(nonce, now),
                    _ => chain.nonces.push((nonce, self.now_us)),
                }
            }
            FollowerOutput::Append(record) => {
                if let Record::Final(block) = &record {
                    assert_eq!(block, chain.get_block(node.state.get_tip_height() + 1), "seed {seed}");
                }
                node.state.apply(&record);
            }
            FollowerOutput::Sync(sync_id) => node.syncs.push_back((sync_id, node.state.clone())),
            FollowerOutput::Preliminary { block, aggregate } => {
                node.progress.preliminary += 1;
                let expected = chain.get_block(node.progress.preliminary);
                assert_eq!((&block, &aggregate), (&expected.block, &expected.preliminary), "seed {seed}");
                assert_eq!(block.header.get_epoch(), node.progress.epoch, "seed {seed}");
            }
            FollowerOutput::Full { height, certificate } => {
                node.progress.full += 1;
                assert!(height == node.progress.full && height <= node.progress.preliminary, "seed {seed}");
                assert_eq!(certificate, chain.get_block(height).full, "seed {seed}");
            }
            FollowerOutput::Saved(saved) => {
                let synced_heights = node.progress.saved..=node.synced_state.get_tip_height();
                assert!(synced_heights.contains(&saved.get_height()), "seed {seed}");
                assert_eq!(&saved, chain.get_saved(saved.get_height()), "seed {seed}");
                node.progress.saved = saved.get_height();
            }
            FollowerOutput::EpochStart(start) => {
                assert_eq!(start, chain.starts[node.progress.epoch.0 as usize], "seed {seed}");
                node.progress.epoch = Epoch(node.progress.epoch.0 + 1);
            }
        }
    }
}
