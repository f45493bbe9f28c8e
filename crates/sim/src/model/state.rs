//! The states of the model.

/// A block with its ancestry: two bits for each view, which are 0 if the chain omits that view, and
/// otherwise distinguish two blocks with the same parent. The genesis is 0.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Chain(u16);

impl Chain {
    pub const GENESIS: Self = Self(0);

    pub fn get_view(self) -> u8 {
        (u16::BITS - self.0.leading_zeros()).div_ceil(2) as u8
    }

    /// Returns the child in `view` with the payload `variant`, which is 1 or 2.
    pub fn extend(self, view: u8, variant: u16) -> Self {
        Self(self.0 | variant << (2 * (view - 1)))
    }

    pub fn get_parent(self) -> Self {
        Self(self.0 & !(3 << (2 * (self.get_view() - 1))))
    }

    pub fn is_prefix_of(self, other: Self) -> bool {
        u32::from(other.0) & ((1 << (2 * self.get_view())) - 1) == u32::from(self.0)
    }
}

impl std::fmt::Debug for Chain {
    /// Writes one character for each view, such as `A-B`.
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let get_symbol = |index| ["-", "A", "B"][usize::from(self.0 >> (2 * index) & 3)];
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
}

/// The part of a vote log that decides the next vote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Log {
    /// The highest view with a proof. The validator is in the next view.
    pub proof_view: u8,
    pub has_prepared: bool,
    /// Bit v is set if view v permits no further commit vote.
    pub closed_views: u8,
    pub floor: u8,
    pub is_lost: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Phase {
    #[default]
    Voting,
    /// Restarted, and without enough answers for either recovery path.
    Querying,
    /// On the first path, and not yet past this floor.
    BelowFloor(u8),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Validator {
    pub phase: Phase,
    pub log: Log,
    /// The log before the last vote, if that vote left before the sync.
    pub synced_log: Option<Log>,
    /// Whether it counts among the f: it had an old or empty disk, and has passed no floor since.
    pub is_faulty: bool,
    /// Its votes in the network that are not part of a certificate.
    pub sent: VoteSet,
    /// The proofs on its disk. Only a check for deadlock fills this.
    pub proofs: VoteSet,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// The validators that follow the rules, sorted because they are interchangeable.
    pub validators: Vec<Validator>,
    /// Every statement for which the adversary can assemble a quorum.
    pub certificates: VoteSet,
    /// The Byzantine validator, which signs every statement and gives any answer.
    pub has_byzantine: bool,
    pub remaining_restarts: u8,
    pub remaining_disk_faults: u8,
}
