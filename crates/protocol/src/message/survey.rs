//! The messages of a survey, in which every validator signs its state once for all that need it.
//!
//! ```text
//! Request    validator -> a combiner of its shard -> the origin, an aggregator of its region
//! Call       origin -> a gatherer in each region -> a gatherer in each shard -> validator
//! Nonce      upwards: each gatherer sends the Merkle root of what it received
//! Challenge  downwards: each gatherer extends the path to the origin's root
//! Answers    upwards: each gatherer verifies and adds the signatures on that root
//! Result     downwards, to every validator that gave a nonce
//! ```

use borsh::{BorshDeserialize, BorshSerialize};
pub use tiercert_types::NoncePath;
use tiercert_types::{Aggregate, Epoch, Hash, View};

/// The most groups of one kind of [`Fact`] in one message.
pub const MAX_GROUPS_PER_KIND: usize = 8;
/// The values of [`Fact::Unreached`]. All fit into one message, so no group displaces another.
const UNREACHED_COUNTS: [u32; MAX_GROUPS_PER_KIND] = [1, 2, 4, 10, 25, 64, 160, u32::MAX];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Condition {
    Running,
    /// Voting, but the proof of the current view is overdue.
    Stalled,
    Recovering,
}

/// What a validator signs. The values are rounded up, so that many validators sign the same ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Fact {
    /// The signer knows no view above `highest_view` to be prepared or skipped.
    State { highest_view: View, condition: Condition },
    /// The signer's wall clock shows at most `wall_us`.
    Clock { wall_us: u64 },
    /// The signer would cast a prepare vote for a valid proposal, or waits only for enough peers to start.
    /// In a large set, its probes show no failed link.
    Voter,
    /// Replaces `Voter` if the signer's links have failed or are not yet tested. Only `Unreached` bounds their number.
    PartiallyConnectedVoter,
    /// Replaces both if the chain has an application, and that of the signer is not ready, or if damage withholds its store votes.
    VoterWithoutApplication,
    /// The signer cast no prepare vote in `view` or a later one earlier than `Timeouts::get_vote_age_us` ago.
    Recent { view: View },
    /// In a large set: the signer's links to some voters have failed, and to at most `max_count`.
    Unreached { max_count: u32 },
}

impl Fact {
    pub const KIND_COUNT: usize = 5;

    /// Returns `None` if `peer_count` is 0.
    pub fn from_unreached_count(peer_count: usize) -> Option<Self> {
        let max_count =
            UNREACHED_COUNTS.into_iter().find(|&count| (1..=count as usize).contains(&peer_count))?;
        Some(Self::Unreached { max_count })
    }

    pub fn is_voter(&self) -> bool {
        matches!(self, Self::Voter | Self::PartiallyConnectedVoter | Self::VoterWithoutApplication)
    }

    /// Facts are ordered by this index.
    pub fn get_kind_index(&self) -> usize {
        match self {
            Self::State { .. } => 0,
            Self::Clock { .. } => 1,
            Self::Voter | Self::PartiallyConnectedVoter | Self::VoterWithoutApplication => 2,
            Self::Recent { .. } => 3,
            Self::Unreached { .. } => 4,
        }
    }

    /// Returns the digest that is signed. A validator signs only a `root` that covers a nonce of its own process.
    /// A faulty gatherer can put a nonce into a survey of another epoch, whose validators may have the same vote keys.
    pub fn compute_digest(&self, chain_id: &Hash, epoch: Epoch, root: &Hash) -> Hash {
        let fact = borsh::to_vec(&(epoch, self)).expect("encoding into a vector cannot fail");
        Hash::compute(&[b"tiercert/v5/answer", &chain_id.0, &root.0, &fact])
    }
}

/// The validators that have signed one fact.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AnswerGroup {
    pub fact: Fact,
    pub aggregate: Aggregate,
}

/// The validators for which the recipient of a call answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Scope {
    Validator,
    Shard,
    Region,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RequestKind {
    /// The recipient passes the request on to the origin.
    Forward,
    /// The recipient becomes the origin, and calls one gatherer in each region.
    Tree,
    /// The recipient becomes the origin, and calls every validator itself.
    Flat,
}

/// What a repeated request changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SurveyOptions {
    /// The number of candidates for each role to pass over.
    pub rotation: u32,
    /// The requester's timeout for one round trip within a shard.
    pub timeout_us: u64,
    /// The term whose reserved work a call claims. The origin sets it, and a gatherer clears a claim that it rejects.
    pub term: Option<u32>,
}

/// `id` is random, and names the gathering of the sender of the call.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SurveyStep {
    Request {
        kind: RequestKind,
        options: SurveyOptions,
    },
    Call {
        id: u64,
        scope: Scope,
        options: SurveyOptions,
    },
    Nonce {
        id: u64,
        nonce: Hash,
    },
    /// No answer names a view below `min_view`, the origin's highest.
    Challenge {
        id: u64,
        path: NoncePath,
        min_view: View,
    },
    Answers {
        id: u64,
        groups: Vec<AnswerGroup>,
    },
    Result {
        path: NoncePath,
        groups: Vec<AnswerGroup>,
    },
}

impl SurveyStep {
    pub(crate) fn is_well_formed(&self, validator_count: usize) -> bool {
        let are_sets = |groups: &[AnswerGroup]| {
            groups.len() <= 3 * MAX_GROUPS_PER_KIND + 4
                && groups.iter().all(|group| group.aggregate.signers.is_valid_for(validator_count))
        };
        match self {
            Self::Request { .. } | Self::Call { .. } | Self::Nonce { .. } => true,
            Self::Challenge { path, .. } => path.is_well_formed(),
            Self::Answers { groups, .. } => are_sets(groups),
            Self::Result { path, groups } => path.is_well_formed() && are_sets(groups),
        }
    }
}
