//! Blocks, votes and sets of certificates, for models with whole chains.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VoteKind {
    Prepare,
    Commit,
    Skip,
}

/// A block with its ancestry: two bits for each view, which are 0 if the chain omits that view, and
/// otherwise distinguish blocks with the same parent. The genesis is 0.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Chain(u16);

impl Chain {
    pub const GENESIS: Self = Self(0);
    /// The variant of a last block. Its descendants are closing blocks.
    pub const LAST_VARIANT: u16 = 3;

    pub fn get_view(self) -> u8 {
        (u16::BITS - self.0.leading_zeros()).div_ceil(2) as u8
    }

    /// Returns the child in `view` with the payload `variant`, which is 1, 2 or [`Self::LAST_VARIANT`].
    pub fn extend(self, view: u8, variant: u16) -> Self {
        Self(self.0 | variant << (2 * (view - 1)))
    }

    pub fn get_parent(self) -> Self {
        Self(self.0 & !(3 << (2 * (self.get_view() - 1))))
    }

    /// Iterates from this block towards the genesis, which is excluded.
    pub fn iter_ancestry(self) -> impl Iterator<Item = Self> {
        let get_parent = |block: &Self| (*block != Self::GENESIS).then(|| block.get_parent());
        std::iter::successors(Some(self), get_parent).filter(|block| *block != Self::GENESIS)
    }

    /// Returns this block or the ancestor that is a last block.
    pub fn find_last_block(self) -> Option<Self> {
        self.iter_ancestry()
            .filter(|block| block.0 >> (2 * (block.get_view() - 1)) == Self::LAST_VARIANT)
            .last()
    }

    /// Lists the proofs that rule 1 requires for this block.
    pub fn iter_justification(self) -> impl Iterator<Item = Vote> {
        let parent = self.get_parent();
        let parent_proof = (parent != Self::GENESIS).then_some(Vote::Prepare(parent));
        (parent.get_view() + 1..self.get_view()).map(Vote::Skip).chain(parent_proof)
    }

    pub fn is_prefix_of(self, other: Self) -> bool {
        u32::from(other.0) & ((1 << (2 * self.get_view())) - 1) == u32::from(self.0)
    }
}

impl std::fmt::Debug for Chain {
    /// Writes one character for each view, such as `A-B`.
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let get_symbol = |index| ["-", "A", "B", "L"][usize::from(self.0 >> (2 * index) & 3)];
        (0..self.get_view()).try_for_each(|index| formatter.write_str(get_symbol(index)))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Vote {
    Prepare(Chain),
    Commit(Chain),
    Skip(u8),
}

impl Vote {
    pub fn get_kind(self) -> VoteKind {
        match self {
            Self::Prepare(_) => VoteKind::Prepare,
            Self::Commit(_) => VoteKind::Commit,
            Self::Skip(_) => VoteKind::Skip,
        }
    }

    pub fn get_view(self) -> u8 {
        match self {
            Self::Prepare(block) | Self::Commit(block) => block.get_view(),
            Self::Skip(view) => view,
        }
    }
}

/// A set as a sorted vector, so that equal sets hash equally.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct VoteSet(pub smallvec::SmallVec<[Vote; 8]>);

impl VoteSet {
    pub fn insert(&mut self, vote: Vote) {
        if let Err(index) = self.0.binary_search(&vote) {
            self.0.insert(index, vote);
        }
    }

    pub fn contains(&self, vote: Vote) -> bool {
        self.0.contains(&vote)
    }

    pub fn iter(&self) -> impl Iterator<Item = Vote> + '_ {
        self.0.iter().copied()
    }

    pub fn get_highest_view(&self) -> u8 {
        self.iter().map(Vote::get_view).max().unwrap_or(0)
    }

    /// Iterates over the blocks that these certificates show to be prepared, and then the genesis.
    pub fn iter_parents(&self) -> impl Iterator<Item = Chain> + '_ {
        let prepared =
            self.iter().filter_map(|vote| if let Vote::Prepare(block) = vote { Some(block) } else { None });
        prepared.chain([Chain::GENESIS])
    }

    pub fn iter_committed(&self) -> impl Iterator<Item = Chain> + '_ {
        self.iter().filter_map(|vote| if let Vote::Commit(block) = vote { Some(block) } else { None })
    }

    /// Whether these certificates hold the proofs that `vote` needs, apart from the proof that opens its view.
    pub fn justifies_vote(&self, vote: Vote) -> bool {
        match vote {
            Vote::Prepare(block) => block.iter_justification().all(|proof| self.contains(proof)),
            Vote::Commit(block) => self.contains(Vote::Prepare(block)),
            Vote::Skip(_) => true,
        }
    }

    /// Iterates over the blocks of `view` with the first payload that these certificates justify.
    pub fn iter_proposals(&self, view: u8) -> impl Iterator<Item = Chain> + '_ {
        let parents = self.iter_parents().filter(move |parent| parent.get_view() < view);
        parents
            .map(move |parent| parent.extend(view, 1))
            .filter(|&block| self.justifies_vote(Vote::Prepare(block)))
    }
}
