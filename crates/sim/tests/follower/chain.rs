//! A model of the validators, with the latencies of the default scenario, and the frames that they serve.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use tiercert_consensus::Metadata;
use tiercert_crypto::testing::TestChain;
use tiercert_types::{
    Block, BlockKind, Commitments, Epoch, EpochStart, FinalBlock, Genesis, Hash, Header, Height, NoncePath,
    NonceTree, SavedCertificate, Transaction,
    replication::{Frame, NonceReceipt, StreamRequest},
};

const INTERVAL_US: u64 = 500_000;
/// A nonce waits for a vote, which then travels to the proposer.
const NONCE_DELAY_US: u64 = 450_000;
/// From a block's slot to each level.
const LEVEL_DELAYS_US: [u64; 3] = [330_000, 400_000, 600_000];

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Progress {
    pub preliminary: Height,
    pub full: Height,
    pub saved: Height,
    pub epoch: Epoch,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Forgery {
    Body,
    PreliminarySignature,
    FullSignature,
    SavedSignature,
    /// A valid saved certificate above the blocks that were sent.
    EarlySaved,
    /// A certified block with another parent.
    Parent,
    /// A certified block that skips a height.
    Height,
    OversizedFrame,
    EpochKeys,
    /// The previous validators extend the chain in place of a handover.
    PastEpoch,
}

impl Forgery {
    pub const ALL: [Self; 10] = [
        Self::Body,
        Self::PreliminarySignature,
        Self::FullSignature,
        Self::SavedSignature,
        Self::EarlySaved,
        Self::Parent,
        Self::Height,
        Self::OversizedFrame,
        Self::EpochKeys,
        Self::PastEpoch,
    ];
}

struct Entry {
    block: FinalBlock,
    saved: SavedCertificate,
    built_at_us: u64,
}

pub struct Chain {
    pub genesis: Arc<Genesis>,
    /// By epoch. One more set than `starts` accounts for makes the next block a last block.
    sets: Vec<TestChain>,
    pub starts: Vec<Arc<EpochStart>>,
    entries: Vec<Entry>,
    /// With their times of arrival.
    pub nonces: Vec<(Hash, u64)>,
    receipts: BTreeMap<Hash, NonceReceipt>,
    pub is_halted: bool,
    /// For the next block.
    pub transactions: Vec<Transaction>,
}

impl Chain {
    pub fn new() -> Self {
        let set = TestChain::new(4, 1);
        let (starts, entries, nonces, receipts, transactions) = Default::default();
        Self {
            genesis: set.genesis.clone(),
            sets: vec![set],
            starts,
            entries,
            nonces,
            receipts,
            is_halted: false,
            transactions,
        }
    }

    /// Returns the set that the next block installs.
    pub fn schedule_handover(&mut self, validator_count: usize) -> &TestChain {
        self.sets.push(self.sets[self.sets.len() - 1].create_successor(validator_count));
        &self.sets[self.sets.len() - 1]
    }

    pub fn advance(&mut self, now_us: u64) {
        if self.is_halted || !now_us.is_multiple_of(INTERVAL_US) {
            return;
        }
        let (epoch, height) = (self.starts.len(), self.entries.len() as u64 + 1);
        let nonces = self.nonces.extract_if(.., |(_, time_us)| *time_us + NONCE_DELAY_US <= now_us);
        let tree = NonceTree::new(nonces.map(|(nonce, _)| nonce), Hash::compute(&[&now_us.to_be_bytes()]));
        for (index, &nonce) in tree.get_nonces().iter().enumerate() {
            let path = tree.build_path(index, &NoncePath::default()).siblings;
            self.receipts.insert(nonce, NonceReceipt { height: Height(height), path });
        }
        let (set, next_info) = (&self.sets[epoch], self.sets.get(epoch + 1).map(TestChain::get_epoch_info));
        let kind = next_info
            .as_ref()
            .map_or(BlockKind::Regular, |info| BlockKind::Last { next_epoch_hash: info.compute_hash() });
        let metadata =
            Metadata { nonce_root: tree.get_root(), ..Metadata::for_genesis(set.vote_secrets.len()) };
        let parent_hash = self.entries.last().map_or(self.genesis.chain_id, |parent| parent.block.block.hash);
        let header = Header {
            epoch: epoch as u64,
            height,
            view: height,
            slot: now_us / INTERVAL_US,
            parent_hash,
            ..Header::default()
        };
        self.transactions.push(Transaction { payload: "payment".into(), expires_at_ms: now_us });
        let metadata = Commitments::new(kind, &[]).encode_metadata(&metadata);
        let block = set.certify_block(Block::seal(header, metadata, &std::mem::take(&mut self.transactions)));
        self.starts.extend(next_info.map(|info| Arc::new(EpochStart::new(info, &block))));
        self.entries.push(Entry { block, saved: set.certify_saved(Height(height)), built_at_us: now_us });
    }

    pub fn get_block(&self, height: Height) -> &FinalBlock {
        &self.entries[height.0 as usize - 1].block
    }

    pub fn get_saved(&self, height: Height) -> &SavedCertificate {
        &self.entries[height.0 as usize - 1].saved
    }

    pub fn get_build_time_us(&self, height: Height) -> u64 {
        self.entries[height.0 as usize - 1].built_at_us
    }

    pub fn get_progress(&self, time_us: u64) -> Progress {
        let [preliminary, full, saved] = LEVEL_DELAYS_US.map(|delay_us| {
            Height(self.entries.partition_point(|entry| entry.built_at_us + delay_us <= time_us) as u64)
        });
        let epoch = Epoch(self.starts.partition_point(|start| start.last_header.get_height() <= full) as u64);
        Progress { preliminary, full, saved, epoch }
    }

    pub fn find_receipt(&self, nonce: &Hash, now_us: u64) -> Option<NonceReceipt> {
        self.receipts
            .get(nonce)
            .filter(|receipt| receipt.height <= self.get_progress(now_us).preliminary)
            .cloned()
    }

    /// Returns `frame` unchanged if `forgery` does not apply to its kind.
    pub fn forge_frame(&self, mut frame: Frame, forgery: Forgery) -> Bytes {
        let other_signature = self.entries.first().map(|entry| entry.saved.signature).unwrap_or_default();
        let certify_header = |header: Header, metadata: &Bytes| {
            self.sets[header.epoch as usize].certify_block(Block::seal(header, metadata.clone(), []))
        };
        match (&mut frame, forgery) {
            (_, Forgery::OversizedFrame) => return vec![0xff; 4].into(),
            (Frame::Full(full) | Frame::Final(FinalBlock { full, .. }), Forgery::FullSignature) => {
                full.signature = other_signature
            }
            (
                Frame::Preliminary { block, aggregate }
                | Frame::Final(FinalBlock { block, preliminary: aggregate, .. }),
                _,
            ) => {
                let mut header = block.header.clone();
                match forgery {
                    Forgery::Body => Arc::make_mut(block).body = Bytes::new().into(),
                    Forgery::PreliminarySignature => aggregate.signature = other_signature,
                    Forgery::Parent => header.parent_hash = Hash::default(),
                    Forgery::Height => header.height += 1,
                    _ => {}
                }
                if header != block.header {
                    let FinalBlock { block, preliminary, .. } = certify_header(header, &block.metadata);
                    frame = Frame::Preliminary { block, aggregate: preliminary };
                }
            }
            (Frame::Saved(saved), Forgery::SavedSignature) => {
                saved.signature = self.get_block(Height(1)).full.signature
            }
            (Frame::Saved(saved), Forgery::EarlySaved) => {
                *saved = self.sets[saved.epoch.0 as usize].certify_saved(saved.get_height() + 100)
            }
            (Frame::EpochStart(start), Forgery::EpochKeys) => {
                Arc::make_mut(&mut Arc::make_mut(start).info).members.reverse()
            }
            (Frame::EpochStart(start), Forgery::PastEpoch) => {
                let last = &self.get_block(start.last_header.get_height()).block;
                let header =
                    Header { height: last.header.height + 1, parent_hash: last.hash, ..last.header.clone() };
                frame = Frame::Final(certify_header(header, &last.metadata));
            }
            _ => {}
        }
        frame.encode()
    }
}

/// What one stream has sent.
pub struct Cursor(Progress);

impl Cursor {
    pub fn new(StreamRequest { from_height, epoch, .. }: StreamRequest) -> Self {
        Self(Progress { preliminary: from_height - 1, full: from_height - 1, saved: Height::ZERO, epoch })
    }

    pub fn take_frame(&mut self, chain: &Chain, available: Progress) -> Option<Frame> {
        let sent = &mut self.0;
        if sent.saved < available.saved && available.saved <= sent.full {
            sent.saved = available.saved;
            Some(Frame::Saved(chain.get_saved(sent.saved).clone()))
        } else if let Some(start) = chain.starts.get(sent.epoch.0 as usize)
            && start.last_header.get_height() <= sent.full
        {
            sent.epoch = Some(start.info.epoch).filter(|&epoch| epoch <= available.epoch)?;
            Some(Frame::EpochStart(start.clone()))
        } else if sent.full < available.full {
            sent.full += 1;
            let (block, has_block) = (chain.get_block(sent.full).clone(), sent.full <= sent.preliminary);
            sent.preliminary = sent.preliminary.max(sent.full);
            Some(if has_block { Frame::Full(block.full) } else { Frame::Final(block) })
        } else if sent.preliminary < available.preliminary {
            sent.preliminary += 1;
            let FinalBlock { block, preliminary, .. } = chain.get_block(sent.preliminary).clone();
            Some(Frame::Preliminary { block, aggregate: preliminary })
        } else {
            None
        }
    }
}
