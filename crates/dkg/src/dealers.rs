//! Which dealers are asked, and how far each dealing has come.
//!
//! A dealer is *active* from its request until its dealing ends or times out. Each such event asks the next dealer, so
//! the dealings arrive at the rate at which the chain includes them. A late dealing still counts.

use std::sync::Arc;

use tiercert_crypto::ceremony::VerifiedDealingKeys;
use tiercert_types::{Bitmap, Hash};

use crate::{chunk::Rank, plan::Plan};

/// The total size of the active dealings. It covers the blocks between a request and the dealer's first fragment.
pub const WINDOW_BYTES: usize = 16 << 20;
const MIN_WINDOW_DEALER_COUNT: usize = 4;
/// One spare dealer is asked for this many required ones, so that a few absent dealers cost no timeout.
const DEALERS_PER_SPARE: usize = 16;
/// A dealing times out after both. The first covers the window's blocks, and the second its computation.
const MIN_TIMEOUT_BLOCK_COUNT: u64 = 40;
const MIN_TIMEOUT_MS: u64 = 20_000;
/// A block with a fragment counts as one tick, so that a chain with small blocks asks no further dealers.
const TICKS_PER_IDLE_BLOCK: u64 = 4;
/// A dealer that restarts must deal again. The limit bounds what a faulty dealer adds to the chain.
const MAX_ATTEMPT_COUNT: u32 = 4;

/// A manifest whose proofs are valid.
pub struct VerifiedManifest {
    pub digest: Hash,
    pub keys: VerifiedDealingKeys,
    pub fragment_hashes: Arc<[Hash]>,
}

#[derive(Clone)]
pub enum DealingState {
    Requested,
    Partial {
        manifest: Arc<VerifiedManifest>,
        missing_fragments: Bitmap,
    },
    /// One of the first f+1 complete dealings.
    Counted(Arc<VerifiedManifest>),
    /// Counted, and then proved invalid. No other dealing replaces it.
    Excluded,
    /// Visibly invalid before it was counted.
    Rejected,
}

#[derive(Clone)]
struct Dealer {
    state: DealingState,
    attempt_count: u32,
    /// The ticks until the timeout.
    remaining_tick_count: u64,
}

impl Dealer {
    fn is_pending(&self) -> bool {
        matches!(self.state, DealingState::Requested | DealingState::Partial { .. })
    }
}

#[derive(Clone, Default)]
pub struct Dealers {
    /// By rank.
    asked: Vec<Dealer>,
    /// Whether the present block had a fragment.
    has_new_fragment: bool,
}

fn get_window_size(plan: &Plan) -> usize {
    (WINDOW_BYTES / plan.get_dealing_size()).max(MIN_WINDOW_DEALER_COUNT)
}

fn get_target_count(plan: &Plan) -> usize {
    plan.get_required_dealing_count() + plan.get_required_dealing_count().div_ceil(DEALERS_PER_SPARE)
}

impl Dealers {
    /// Ends one block of the dealing step.
    pub fn request_dealings(&mut self, plan: &Plan, block_interval_ms: u64) {
        let tick_count = if std::mem::take(&mut self.has_new_fragment) { 1 } else { TICKS_PER_IDLE_BLOCK };
        for dealer in &mut self.asked {
            dealer.remaining_tick_count = dealer.remaining_tick_count.saturating_sub(tick_count);
        }
        let active_count =
            self.asked.iter().filter(|dealer| dealer.is_pending() && dealer.remaining_tick_count > 0).count();
        let max_active_count = get_window_size(plan).min(get_target_count(plan) - self.count_complete());
        let dealer_count =
            plan.dealers.len().min(self.asked.len() + max_active_count.saturating_sub(active_count));
        let remaining_tick_count =
            TICKS_PER_IDLE_BLOCK * MIN_TIMEOUT_BLOCK_COUNT.max(MIN_TIMEOUT_MS / block_interval_ms);
        self.asked.resize(
            dealer_count,
            Dealer { state: DealingState::Requested, attempt_count: 0, remaining_tick_count },
        );
    }

    /// Whether the dealer at `rank` will probably be asked within one window, and should compute its dealing now.
    pub fn is_upcoming(&self, plan: &Plan, rank: Rank) -> bool {
        (self.asked.len()..get_target_count(plan).min(self.asked.len() + get_window_size(plan)))
            .contains(&(rank as usize))
    }

    /// Returns the `attempt` of the dealer's next manifest, if it may publish one.
    pub fn get_next_attempt(&self, rank: Rank) -> Option<u32> {
        let dealer = self.asked.get(rank as usize)?;
        (dealer.is_pending() && dealer.attempt_count < MAX_ATTEMPT_COUNT).then_some(dealer.attempt_count)
    }

    pub fn start_attempt(&mut self, rank: Rank, manifest: VerifiedManifest) {
        let missing_fragments = Bitmap::full(manifest.fragment_hashes.len());
        self.asked[rank as usize].attempt_count += 1;
        self.set_state(rank, DealingState::Partial { manifest: Arc::new(manifest), missing_fragments });
    }

    pub fn set_state(&mut self, rank: Rank, state: DealingState) {
        self.asked[rank as usize].state = state;
    }

    /// Returns the manifest of a partial or counted dealing.
    pub fn get_manifest(&self, rank: Rank) -> Option<&Arc<VerifiedManifest>> {
        match &self.asked.get(rank as usize)?.state {
            DealingState::Partial { manifest, .. } | DealingState::Counted(manifest) => Some(manifest),
            _ => None,
        }
    }

    pub fn is_fragment_missing(&self, rank: Rank, manifest_digest: &Hash, index: u32) -> bool {
        self.asked.get(rank as usize).is_some_and(|dealer| {
            matches!(&dealer.state, DealingState::Partial { manifest, missing_fragments }
                if manifest.digest == *manifest_digest && missing_fragments.contains(index))
        })
    }

    /// Returns the manifest if the fragment at `index` completes the dealing.
    pub fn record_fragment(&mut self, rank: Rank, index: u32) -> Option<Arc<VerifiedManifest>> {
        let DealingState::Partial { manifest, missing_fragments } = &mut self.asked[rank as usize].state
        else {
            return None;
        };
        self.has_new_fragment = true;
        missing_fragments.remove(index);
        missing_fragments.is_empty().then(|| manifest.clone())
    }

    /// Iterates over the number of missing fragments of each dealer that is publishing them, and has not timed out.
    pub fn iter_missing_counts(&self) -> impl Iterator<Item = usize> {
        self.asked.iter().filter(|dealer| dealer.remaining_tick_count > 0).filter_map(|dealer| match &dealer
            .state
        {
            DealingState::Partial { missing_fragments, .. } => Some(missing_fragments.count()),
            _ => None,
        })
    }

    pub fn count_complete(&self) -> usize {
        self.iter_ranks(|dealer| matches!(dealer.state, DealingState::Counted(_) | DealingState::Excluded))
            .count()
    }

    /// Iterates over the counted dealings that are not excluded.
    pub fn iter_remaining(&self) -> impl Iterator<Item = (Rank, &Arc<VerifiedManifest>)> {
        (0..self.asked.len() as Rank).filter_map(|rank| Some((rank, self.get_remaining(rank)?)))
    }

    pub fn get_remaining(&self, rank: Rank) -> Option<&Arc<VerifiedManifest>> {
        self.get_manifest(rank).filter(|_| !self.asked[rank as usize].is_pending())
    }

    pub fn iter_pending(&self) -> impl Iterator<Item = Rank> {
        self.iter_ranks(Dealer::is_pending)
    }

    fn iter_ranks(&self, is_selected: fn(&Dealer) -> bool) -> impl Iterator<Item = Rank> {
        (0..).zip(&self.asked).filter(move |(_, dealer)| is_selected(dealer)).map(|(rank, _)| rank)
    }
}
