//! A follower's copy of the chain: it verifies each frame, and then stores and delivers it.
//!
//! Invariants: `saved height <= full height <= preliminary height`, none decreases, and a saved certificate is delivered
//! only after it is synced with all blocks that it covers.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::RwLock;
use tiercert_types::{
    Aggregate, Block, Epoch, EpochInfo, EpochStart, FinalBlock, FullCertificate, Genesis, Hash, Height,
    PeerId, Record, SavedCertificate, TransactionIndex,
    replication::{Frame, StreamRequest},
};

use super::{
    epoch_verifier::{EpochVerifier, StreamError, check_epoch},
    interface::{FollowerOutput, FollowerSetup},
};
use crate::interface::SyncId;

/// What the nonces need of a block that has become final.
#[derive(Clone, Copy)]
pub struct NonceRoot {
    pub epoch: Epoch,
    pub height: Height,
    pub slot_time_ms: u64,
    pub root: Hash,
}

pub struct Replica {
    genesis: Arc<Genesis>,
    verifier: EpochVerifier,
    transaction_index: Arc<RwLock<TransactionIndex>>,
    /// The last full block.
    tip: Option<Arc<Block>>,
    /// The preliminary blocks above `tip`.
    pending: VecDeque<(Arc<Block>, Aggregate)>,
    /// The last block of the present stream. A new stream repeats those of `pending`.
    stream_height: Height,
    saved_height: Height,
    /// The epoch and height of the latest verified saved certificate.
    verified_saved: (Epoch, Height),
    /// The certificate that the outstanding sync covers, and a later one that waits for the next sync.
    syncing_saved: Option<SavedCertificate>,
    queued_saved: Option<SavedCertificate>,
    last_sync_id: SyncId,
    own_id: Option<PeerId>,
    /// Whether an epoch that lists `own_id` has begun. No frame may follow.
    pub is_joining: bool,
    completed_sync_id: SyncId,
    pub outputs: VecDeque<FollowerOutput>,
    pub nonce_roots: Vec<NonceRoot>,
}

impl Replica {
    pub fn new(setup: FollowerSetup) -> Result<Self, tiercert_crypto::Error> {
        let tip = setup.tip.map(|tip| tip.block);
        let tip_height = tip.as_ref().map_or(Height::ZERO, |tip| tip.header.get_height());
        let (saved_epoch, saved_height) =
            setup.saved.map(|saved| (saved.epoch, saved.get_height().min(tip_height))).unwrap_or_default();
        Ok(Self {
            verifier: EpochVerifier::new(&setup.genesis, setup.epoch_start.as_deref())?,
            genesis: setup.genesis,
            transaction_index: setup.transaction_index,
            tip,
            pending: VecDeque::new(),
            stream_height: tip_height,
            saved_height,
            verified_saved: (saved_epoch, saved_height),
            syncing_saved: None,
            queued_saved: None,
            last_sync_id: setup.last_sync_id,
            own_id: setup.own_id,
            is_joining: false,
            completed_sync_id: setup.last_sync_id,
            outputs: VecDeque::new(),
            nonce_roots: Vec::new(),
        })
    }

    pub fn get_epoch_info(&self) -> &Arc<EpochInfo> {
        self.verifier.get_info()
    }

    pub fn get_full_height(&self) -> Height {
        self.tip.as_ref().map_or(Height::ZERO, |tip| tip.header.get_height())
    }

    pub fn get_preliminary_height(&self) -> Height {
        self.get_full_height() + self.pending.len() as u64
    }

    pub fn get_saved_height(&self) -> Height {
        self.saved_height
    }

    /// The slot time of the last full block, or the genesis time.
    pub fn get_tip_time_ms(&self) -> u64 {
        self.genesis.get_slot_time_ms(self.tip.as_ref().map_or(0, |tip| tip.header.slot))
    }

    pub fn is_index_complete(&self) -> bool {
        self.transaction_index.read().is_complete_through(self.get_preliminary_height())
    }

    /// Returns the request for a new stream, from which all further frames must come.
    pub fn restart_stream(&mut self) -> StreamRequest {
        self.stream_height = self.get_full_height();
        StreamRequest {
            from_height: self.stream_height + 1,
            to_height: None,
            epoch: self.get_epoch_info().epoch,
        }
    }

    pub fn handle_frame(&mut self, frame: Frame) -> Result<(), StreamError> {
        match frame {
            Frame::Heartbeat | Frame::Error(_) => {}
            Frame::Preliminary { block, aggregate } => self.add_block(block, aggregate, None)?,
            Frame::Full(full) => {
                let pending = self.pending.front().filter(|_| self.stream_height > self.get_full_height());
                let (block, aggregate) =
                    pending.ok_or(StreamError::EarlyCertificate(self.get_full_height() + 1))?;
                self.verifier.verify_block(block, aggregate, Some(&full))?;
                self.deliver_full(full);
            }
            Frame::Final(FinalBlock { block, preliminary, full }) => {
                check_height(block.header.get_height(), self.get_full_height() + 1)?;
                self.add_block(block, preliminary, Some(&full))?;
                self.deliver_full(full);
            }
            Frame::Saved(saved) => self.add_saved(saved)?,
            Frame::EpochStart(start) => self.enter_epoch(start)?,
        }
        Ok(())
    }

    /// Also verifies `full`, in the same pairing check.
    fn add_block(
        &mut self,
        block: Arc<Block>,
        aggregate: Aggregate,
        full: Option<&FullCertificate>,
    ) -> Result<(), StreamError> {
        let (epoch, height) = (block.header.get_epoch(), block.header.get_height());
        check_height(height, self.stream_height + 1)?;
        let known = self.pending.get(self.stream_height.distance_from(self.get_full_height()) as usize);
        let parent = self.pending.back().map(|(block, _)| block).or(self.tip.as_ref());
        let is_linked = match known {
            Some((known, _)) => known.hash == block.hash,
            None => block.header.parent_hash == parent.map_or(self.genesis.chain_id, |parent| parent.hash),
        };
        if !is_linked {
            return Err(StreamError::OtherChain(height));
        }
        // The keys of a past epoch must not extend the chain beyond its last block.
        if let Some(parent) = parent.filter(|_| known.is_none())
            && parent.commitments.get_next_epoch_hash().is_some()
        {
            check_epoch(epoch, parent.header.get_epoch() + 1)?;
        }
        self.verifier.verify_block(&block, &aggregate, full)?;
        self.stream_height = height;
        if known.is_none() {
            let slot_time_ms = self.genesis.get_slot_time_ms(block.header.slot);
            self.transaction_index.write().insert_block(&block, slot_time_ms);
            self.nonce_roots.push(NonceRoot {
                epoch,
                height,
                slot_time_ms,
                root: self.verifier.decode_nonce_root(&block),
            });
            self.pending.push_back((block.clone(), aggregate.clone()));
            self.outputs.push_back(FollowerOutput::Preliminary { block, aggregate });
        }
        Ok(())
    }

    /// `full` is verified for the first pending block.
    fn deliver_full(&mut self, full: FullCertificate) {
        let (block, preliminary) = self.pending.pop_front().expect("a full certificate follows its block");
        let (height, certificate) = (block.header.get_height(), full.clone());
        self.tip = Some(block.clone());
        self.outputs.push_back(FollowerOutput::Append(Record::Final(FinalBlock {
            block,
            preliminary,
            full,
        })));
        self.outputs.push_back(FollowerOutput::Full { height, certificate });
    }

    /// A certificate of an earlier epoch is ignored: the present validators soon cover its height.
    fn add_saved(&mut self, saved: SavedCertificate) -> Result<(), StreamError> {
        let position @ (epoch, height) = (saved.epoch, saved.get_height());
        if height > self.get_full_height() {
            return Err(StreamError::EarlyCertificate(height));
        }
        if epoch < self.get_epoch_info().epoch
            || height < self.verified_saved.1
            || position == self.verified_saved
        {
            return Ok(());
        }
        self.verifier.verify_saved(&saved)?;
        (self.verified_saved, self.queued_saved) = (position, Some(saved));
        self.request_sync();
        Ok(())
    }

    fn request_sync(&mut self) {
        if let Some(saved) = self.queued_saved.take_if(|_| self.syncing_saved.is_none()) {
            self.last_sync_id += 1;
            self.outputs.push_back(FollowerOutput::Append(Record::Saved(saved.clone())));
            self.outputs.push_back(FollowerOutput::Sync(self.last_sync_id));
            self.syncing_saved = Some(saved);
        }
    }

    pub fn is_synced(&self) -> bool {
        self.completed_sync_id >= self.last_sync_id
    }

    pub fn handle_synced(&mut self, sync_id: SyncId) {
        self.completed_sync_id = self.completed_sync_id.max(sync_id);
        if let Some(saved) = self.syncing_saved.take_if(|_| sync_id >= self.last_sync_id) {
            self.saved_height = saved.get_height();
            self.outputs.push_back(FollowerOutput::Saved(saved));
            self.request_sync();
        }
    }

    /// The tip is above the handover if the stored copy of `start` was damaged.
    fn enter_epoch(&mut self, start: Arc<EpochStart>) -> Result<(), StreamError> {
        let last_height = start.last_header.get_height();
        let tip = self.tip.as_ref().filter(|tip| tip.header.get_height() >= last_height);
        let tip = tip.ok_or(StreamError::EarlyCertificate(last_height))?;
        let is_at_handover = self.pending.is_empty() && tip.header == start.last_header;
        if !is_at_handover && tip.header.get_epoch() < start.info.epoch {
            return Err(StreamError::OtherChain(last_height));
        }
        self.verifier.verify_handover(&start)?;
        self.verifier = EpochVerifier::new(&self.genesis, Some(&start))?;
        self.outputs.push_back(FollowerOutput::Append(Record::EpochStart(start.clone())));
        self.is_joining = self.own_id.is_some_and(|id| start.info.find_index(id).is_some());
        if self.is_joining {
            self.last_sync_id += 1;
            self.outputs.push_back(FollowerOutput::Sync(self.last_sync_id));
        }
        self.outputs.push_back(FollowerOutput::EpochStart(start));
        Ok(())
    }
}

fn check_height(actual: Height, expected: Height) -> Result<(), StreamError> {
    if actual == expected { Ok(()) } else { Err(StreamError::UnexpectedHeight { actual, expected }) }
}
