//! Moves the chunks of a key ceremony to the proposers, until the ceremony no longer needs them.
//!
//! ```text
//! follower -> entry validator -> a forwarder in its shard -> the proposer of the next view
//! ```
//!
//! The driver runs the ceremony on another thread. Each hop verifies a chunk with the latest filter from there. Every
//! timeout counts blocks, so a slow chain causes no repetitions.

mod forwarder;
mod intake;
mod pacing;
mod throttle;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use tiercert_dkg::{
    Chunk, ChunkBatch, ChunkFilter, ChunkId, ChunkKind, decode_system_data, encode_system_data,
};
use tiercert_types::{Block, ClientId, Hash, Height, Slot, ValidatorIndex, View};

use self::{
    forwarder::select_forwarder,
    intake::Intake,
    pacing::{Pace, get_system_data_limit},
    throttle::Throttle,
};
use crate::{
    chain::Chain,
    interface::CeremonyUpdate,
    message::{Hop, Message},
    overlay::{context::Context, outbox::Outbox},
    schedule::CONNECT_AHEAD_VIEWS,
};

/// Above it, only this validator's own chunks are added. The ceremony requests a quarter of it at a time.
const MAX_POOL_BYTES: usize = 64 << 20;
/// The blocks after which an entry validator uses the next forwarder.
const TIMEOUT_BLOCK_COUNT: u64 = 8;
const MAX_TIMEOUT_FACTOR: u64 = 4;
/// A proposer keeps an offered chunk for this many views.
const OFFER_VIEW_COUNT: u64 = 4;
/// The most final blocks whose chunks are remembered while the ceremony lags. A repeated chunk is harmless.
const MAX_UNEVALUATED_BLOCK_COUNT: usize = 64;

/// What this validator does with a chunk.
#[derive(Clone, Copy)]
enum Duty {
    Send,
    Forward,
    Propose,
}

struct Entry {
    chunk: Chunk,
    /// As its entry validator.
    attempt: Option<Attempt>,
    /// As its forwarder: the last view whose proposer was offered it.
    offered_view: Option<View>,
    received_view: View,
}

#[derive(Clone, Copy, Default)]
struct Attempt {
    count: u64,
    due_height: Height,
}

pub struct SystemData {
    filter: Option<ChunkFilter>,
    entries: BTreeMap<ChunkId, Entry>,
    entry_bytes: usize,
    peer_intake: Intake<Duty>,
    /// Anyone can send to it, so it takes no turn from a peer.
    client_intake: Intake<Duty>,
    /// The chunks of the final blocks that `filter` does not reflect yet.
    final_ids: VecDeque<(Height, Vec<ChunkId>)>,
    /// The chunks of the blocks that were pending when last needed, by block hash.
    pending_ids: BTreeMap<Hash, Vec<ChunkId>>,
    /// The view and the final height of the last pass, unless an entry or the filter has changed since.
    polled_at: Option<(View, Height)>,
    /// The number of each dealer's fragments that were sent in the view, by whether they went to a proposer.
    sent_counts: (View, BTreeMap<(bool, u32), usize>),
    throttle: Throttle,
    /// The slot of the latest final block.
    final_slot: Option<Slot>,
}

fn list_ids(block: &Block) -> Vec<ChunkId> {
    decode_system_data(&block.get_system_data()).map(|chunk| chunk.get_id()).collect()
}

impl SystemData {
    pub fn new() -> Self {
        let (filter, entries, entry_bytes, final_ids, pending_ids, polled_at, sent_counts) =
            Default::default();
        let (peer_intake, client_intake) = (Intake::new(), Intake::new());
        Self {
            filter,
            entries,
            entry_bytes,
            peer_intake,
            client_intake,
            final_ids,
            pending_ids,
            polled_at,
            sent_counts,
            throttle: Throttle::new(),
            final_slot: None,
        }
    }

    pub fn handle_update(
        &mut self,
        CeremonyUpdate { filter, own_chunks, .. }: CeremonyUpdate,
        chain: &Chain,
    ) {
        own_chunks.into_iter().for_each(|chunk| self.insert_chunk(chunk, Duty::Send, chain));
        self.retain_entries(|entry| filter.is_needed(&entry.chunk));
        self.final_ids.retain(|(height, _)| *height > filter.get_height());
        (self.filter, self.polled_at) = (Some(filter), None);
    }

    pub fn handle_peer_batch(&mut self, sender: ValidatorIndex, batch: ChunkBatch, hop: Hop) {
        let duty = if hop == Hop::Direct { Duty::Propose } else { Duty::Forward };
        self.peer_intake.insert_batch(sender.0.into(), batch, duty);
    }

    pub fn handle_client_batch(&mut self, client: ClientId, batch: ChunkBatch) {
        self.client_intake.insert_batch(client.0, batch, Duty::Send);
    }

    pub fn record_final(&mut self, block: &Block, context: &Context) {
        let first_slot =
            self.final_slot.replace(block.header.slot).map_or(block.header.slot, |slot| slot + 1);
        let start_us = context.config.slots.get_time_ms(first_slot).saturating_mul(1000);
        self.throttle.record_round(
            context.get_cluster_time().wall_us.saturating_sub(start_us),
            (!block.get_system_data().is_empty(), block.header.transaction_count > 0),
            &context.timeouts,
        );
        let height = block.header.get_height();
        if self.filter.as_ref().is_some_and(|filter| height > filter.get_height())
            && !block.get_system_data().is_empty()
        {
            self.final_ids.truncate(MAX_UNEVALUATED_BLOCK_COUNT - 1);
            self.final_ids.push_front((
                height,
                self.pending_ids.remove(&block.hash).unwrap_or_else(|| list_ids(block)),
            ));
        }
    }

    /// Returns the system data of a child of `parent`, which has room for `block_limit` bytes.
    pub fn select_chunks(
        &mut self,
        parent: &Block,
        block_limit: usize,
        chain: &Chain,
        context: &Context,
    ) -> Bytes {
        if self.entries.is_empty() {
            return Bytes::new();
        }
        let included_ids = self.collect_included_ids(parent, chain);
        let entries = self.entries.iter().filter(|(id, _)| !included_ids.contains(id));
        let max_bytes = get_system_data_limit(block_limit, &self.throttle, chain, context);
        encode_system_data(entries.map(|(_, entry)| &entry.chunk), max_bytes)
    }

    /// Returns the proposers to which this validator will offer fragments. A connection that opens with the offer takes
    /// several round trips, and delivers it to a distant proposer after its slot.
    pub fn list_peers(&self, chain: &Chain) -> Vec<ValidatorIndex> {
        let is_forwarder = (self.entries.iter())
            .any(|(id, entry)| id.kind == ChunkKind::Fragment && entry.offered_view.is_some());
        let offsets = (1..CONNECT_AHEAD_VIEWS).filter(|_| is_forwarder);
        offsets.map(|offset| chain.get_proposer(chain.get_view() + offset)).collect()
    }

    /// `predict_block_limit` returns the size of a body that the links carry within a view.
    pub fn poll(
        &mut self,
        predict_block_limit: impl Fn() -> usize,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        self.verify_chunks(|this| &mut this.peer_intake, chain, context, outbox);
        self.verify_chunks(|this| &mut this.client_intake, chain, context, outbox);
        let (view, height) = (chain.get_view(), chain.get_preliminary_height());
        if self.entries.is_empty() || self.polled_at.replace((view, height)) == Some((view, height)) {
            return;
        }
        let has_duty = |entry: &Entry| entry.attempt.is_some() || entry.offered_view.is_some();
        self.retain_entries(|entry| has_duty(entry) || view <= entry.received_view + OFFER_VIEW_COUNT);
        if self.sent_counts.0 != view {
            self.sent_counts = (view, BTreeMap::new());
        }
        let included_ids = self.collect_included_ids(&chain.get_latest().block, chain);
        let filter = self.filter.as_ref().expect("a filter has admitted the entries");
        let pace =
            Pace::new(get_system_data_limit(predict_block_limit(), &self.throttle, chain, context), filter);
        let mut batches = BTreeMap::<_, Vec<_>>::new();
        let mut try_send = |chunk: &Chunk, recipient: ValidatorIndex, is_offer: bool| {
            if let ChunkId { kind: ChunkKind::Fragment, sender, .. } = chunk.get_id() {
                let sent_count = self.sent_counts.1.entry((is_offer, sender)).or_default();
                if *sent_count
                    >= if is_offer { pace.get_offer_count(sender, view) } else { pace.get_forward_count() }
                {
                    return false;
                }
                *sent_count += 1;
            }
            batches.entry((recipient, is_offer)).or_default().push(chunk.clone());
            true
        };
        let (own_index, proposer) = (context.config.index, chain.get_proposer(view + 1));
        for (id, entry) in self.entries.iter_mut().filter(|(id, _)| !included_ids.contains(id)) {
            if let Some(Attempt { count, .. }) = entry.attempt.filter(|attempt| attempt.due_height <= height)
            {
                let forwarder = select_forwarder(count as usize, context).unwrap_or(own_index);
                if try_send(&entry.chunk, forwarder, false) {
                    let timeout = if id.kind == ChunkKind::Fragment {
                        pace.get_fragment_timeout()
                    } else {
                        TIMEOUT_BLOCK_COUNT
                    };
                    let due_height = height + timeout * MAX_TIMEOUT_FACTOR.min(count + 1);
                    entry.attempt = Some(Attempt { count: count + 1, due_height });
                    entry.offered_view =
                        entry.offered_view.or((forwarder == own_index).then_some(View::ZERO));
                }
            }
            if entry.offered_view.is_some_and(|offered_view| offered_view < view)
                && !context.failures.is_down(proposer)
                && try_send(&entry.chunk, proposer, true)
            {
                entry.offered_view = Some(view + 1);
            }
        }
        for ((recipient, is_offer), chunks) in
            batches.into_iter().filter(|((recipient, _), _)| *recipient != own_index)
        {
            let hop = if is_offer { Hop::Direct } else { Hop::Shard };
            for batch in filter.split_into_batches(chunks) {
                outbox.send([recipient], Message::Chunks { batch, hop });
            }
        }
    }

    fn verify_chunks(
        &mut self,
        get_intake: fn(&mut Self) -> &mut Intake<Duty>,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let Some(height) = self.filter.as_ref().map(ChunkFilter::get_height) else { return };
        while let Some((chunk, duty)) = get_intake(self).take_chunk(height, &mut outbox.timers) {
            let (id, filter) = (chunk.get_id(), self.filter.as_ref().expect("the filter is present"));
            // The pool keeps the chunk that it has verified.
            let mut is_accepted = self.entries.contains_key(&id);
            if !is_accepted && self.entry_bytes < MAX_POOL_BYTES && filter.is_needed(&chunk) {
                is_accepted = filter.is_authentic(&chunk);
                get_intake(self).record_verification(id.kind, context.now.monotonic_us);
            }
            if is_accepted {
                self.insert_chunk(chunk, duty, chain);
            }
        }
    }

    fn insert_chunk(&mut self, chunk: Chunk, duty: Duty, chain: &Chain) {
        let (id, received_view) = (chunk.get_id(), chain.get_view());
        if id.kind == ChunkKind::Approval && !self.entries.contains_key(&id) {
            // Alone in a block, the replaced one could start its change.
            self.retain_entries(|entry| !id.replaces_approval(&entry.chunk.get_id()));
        }
        let entry = self.entries.entry(id).or_insert_with(|| {
            self.entry_bytes += chunk.get_encoded_size();
            Entry { chunk, attempt: None, offered_view: None, received_view }
        });
        match duty {
            Duty::Send if entry.attempt.is_none() => {
                (entry.attempt, self.polled_at) = (Some(Attempt::default()), None)
            }
            Duty::Forward if entry.offered_view.is_none() => {
                (entry.offered_view, self.polled_at) = (Some(View::ZERO), None)
            }
            _ => entry.received_view = received_view,
        }
    }

    fn retain_entries(&mut self, is_retained: impl Fn(&Entry) -> bool) {
        for (_, entry) in self.entries.extract_if(.., |_, entry| !is_retained(entry)) {
            self.entry_bytes -= entry.chunk.get_encoded_size();
        }
    }

    /// Returns the chunks of `tip` and of its ancestors that the filter does not reflect yet. A forged one hides the
    /// authentic chunk with its id only until then.
    fn collect_included_ids(&mut self, tip: &Block, chain: &Chain) -> BTreeSet<ChunkId> {
        let ancestors = std::iter::successors(Some(tip), |block| {
            chain.get_block(&block.header.parent_hash).map(AsRef::as_ref)
        });
        let mut known_ids = std::mem::take(&mut self.pending_ids);
        for block in ancestors.take_while(|block| block.header.get_height() > chain.get_preliminary_height())
        {
            self.pending_ids
                .insert(block.hash, known_ids.remove(&block.hash).unwrap_or_else(|| list_ids(block)));
        }
        self.pending_ids
            .values()
            .chain(self.final_ids.iter().map(|(_, ids)| ids))
            .flatten()
            .copied()
            .collect()
    }
}
