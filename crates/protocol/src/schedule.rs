//! Who proposes, as a function of the parent block and the view.
//!
//! A cursor moves through a fixed permutation of the validators, and passes over those that the parent does not
//! list as voting. Each validator passed over adds one to a debt, each view removes one, and the debt is
//! capped. Offline validators need at most half a pass per view. Faulty proposers that hand the turn to each
//! other need at least two, so they reach the cap after about as many views as it allows passes.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tiercert_types::{
    Bitmap, Block, Certificate, Header, MAX_SUBMISSION_EXPIRY_MS, Statement, ValidatorIndex, View,
};

use crate::{config::Config, topology::Topology};

/// After this many views without a block, the reports are ignored.
const MAX_FAILED_VIEWS: u64 = 6;
/// With f validators offline, about one view in 2^16 reaches this debt, and gets an offline proposer.
const MAX_DEBT: u64 = 16;

/// The most aggregates that prove the validators that one block makes active, and their highest age.
pub const MAX_EVIDENCE_COUNT: usize = 3;
const MAX_EVIDENCE_AGE: u64 = 8;
/// How many views ahead connections are opened for a role.
pub const CONNECT_AHEAD_VIEWS: u64 = 5;
const MAX_NEAR_POSITIONS: usize = (CONNECT_AHEAD_VIEWS + MAX_DEBT) as usize;
/// The least life of roles that were drawn anew, which bounds what faulty proposers can cause.
const MIN_TERM_VIEWS: u64 = 8;

/// With long views the cap is lower, so that faulty proposers lose the turn well within the longest expiry. A
/// timeout is then short beside a view, so an offline proposer costs little.
fn get_max_debt(config: &Config) -> u32 {
    let view_ms = config.slots.interval_ms.max(2 * config.parameters.max_delay_ms);
    (MAX_SUBMISSION_EXPIRY_MS / (8 * view_ms)).min(MAX_DEBT).min(config.get_fault_bound() as u64) as u32
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    position: u64,
    debt: u32,
}

impl Cursor {
    pub fn get_proposer(self, topology: &Topology) -> ValidatorIndex {
        topology.proposer_order[(self.position % topology.validator_count as u64) as usize]
    }
}

/// How often proposers have ended a term early, and the first view of the roles that were drawn last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Redraws {
    count: u64,
    first_view: View,
}

impl Redraws {
    /// Returns the value with which a block of `view` ends the term, unless it is too young.
    pub fn get_next(self, view: View) -> Option<Self> {
        (view >= self.first_view + MIN_TERM_VIEWS)
            .then_some(Self { count: self.count + 1, first_view: view + CONNECT_AHEAD_VIEWS })
    }

    /// The number of views since the last draw.
    pub fn get_age(self, view: View) -> u64 {
        view.distance_from(self.first_view)
    }

    pub fn get_term(self, view: View, topology: &Topology) -> u64 {
        view.0 / topology.get_term_views() + self.count - u64::from(view < self.first_view)
    }
}

/// Whether `votes` show that their signers ran shortly before the block with `header`.
pub fn is_recent_evidence(votes: &Certificate, header: &Header) -> bool {
    let age = match votes.statement {
        Statement::Prepare { view, .. } | Statement::Skip { view } => header.get_view().distance_from(view),
        Statement::Commit { height, .. } | Statement::Store { height } => {
            header.get_height().distance_from(height)
        }
    };
    age <= MAX_EVIDENCE_AGE
}

/// The content of a block's metadata.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Metadata {
    pub cursor: Cursor,
    /// At least t validators that voted promptly in the last views.
    pub report: Bitmap,
    /// The parent's report, so that one block alone cannot take a validator out of its roles.
    pub parent_report: Bitmap,
    /// At least t validators that may propose next: the report, or after a skipped view the signers of its
    /// proof. A report lags a few views behind a mass failure, and each offline proposer costs a slot.
    pub proposers: Bitmap,
    pub redraws: Redraws,
}

impl Metadata {
    fn for_genesis(validator_count: usize) -> Self {
        let report = Bitmap::full(validator_count);
        Self {
            cursor: Cursor::default(),
            parent_report: report.clone(),
            proposers: report.clone(),
            report,
            redraws: Redraws::default(),
        }
    }

    /// Whether `bytes` have the length that the first release wrote, which ends before `redraws`.
    pub fn is_first_release(bytes: &[u8], config: &Config) -> bool {
        bytes.len() == 12 + 3 * (4 + config.validator_count.div_ceil(8))
    }

    pub fn decode(bytes: &[u8], config: &Config) -> Option<Self> {
        if Self::is_first_release(bytes, config) {
            return Self::decode(&[bytes, &borsh::to_vec(&Redraws::default()).ok()?].concat(), config);
        }
        let is_valid = |report: &Bitmap| {
            report.is_valid_for(config.validator_count) && report.count() >= config.threshold
        };
        borsh::from_slice(bytes).ok().filter(|metadata: &Self| {
            [&metadata.report, &metadata.parent_report, &metadata.proposers].into_iter().all(is_valid)
        })
    }

    pub fn encode(&self) -> bytes::Bytes {
        borsh::to_vec(self).expect("encoding into a vector cannot fail").into()
    }

    /// The validators from which roles are drawn.
    pub fn get_active(&self) -> Bitmap {
        let mut active = self.report.clone();
        active.union_with(&self.parent_report);
        active
    }

    /// Returns the cursor of a child that is proposed `view_distance` views after this block.
    fn get_child_cursor(&self, config: &Config, view_distance: u64) -> Cursor {
        let (topology, max_debt) = (&config.topology, get_max_debt(config));
        let mut cursor = self.cursor;
        for _ in 0..view_distance.min(MAX_FAILED_VIEWS) {
            cursor =
                Cursor { position: cursor.position + 1, debt: cursor.debt.min(max_debt).saturating_sub(1) };
            while !self.proposers.contains(cursor.get_proposer(topology)) && cursor.debt < max_debt {
                cursor = Cursor { position: cursor.position + 1, debt: cursor.debt + 1 };
            }
        }
        cursor.position = cursor.position.wrapping_add(view_distance.saturating_sub(MAX_FAILED_VIEWS));
        cursor
    }
}

/// Stands for the genesis as the parent of the first block.
pub fn build_genesis_block(config: &Config) -> Arc<Block> {
    let mut block =
        Block::seal(Header::default(), Metadata::for_genesis(config.validator_count).encode(), []);
    block.hash = config.chain_id;
    Arc::new(block)
}

/// A block of the tree with its decoded metadata, as the parent of later blocks.
pub struct Parent {
    pub block: Arc<Block>,
    pub metadata: Metadata,
}

impl Parent {
    /// Panics unless a correct validator has found `block` valid.
    pub fn new(block: &Arc<Block>, config: &Config) -> Self {
        let metadata = Metadata::decode(&block.metadata, config).expect("a valid block has valid metadata");
        Self { block: block.clone(), metadata }
    }

    pub fn get_child_cursor(&self, config: &Config, view: View) -> Cursor {
        self.metadata.get_child_cursor(config, view.distance_from(self.block.header.get_view()))
    }

    /// The proposer of a child in `view`.
    pub fn get_proposer(&self, config: &Config, view: View) -> ValidatorIndex {
        self.get_child_cursor(config, view).get_proposer(&config.topology)
    }

    /// Whether the cursor reaches `validator` by `view`. It may then propose although this block does not list it.
    pub fn is_turn_near(&self, config: &Config, validator: ValidatorIndex, view: View) -> bool {
        let positions = self.metadata.cursor.position + 1..=self.get_child_cursor(config, view).position;
        let is_turn = |position| Cursor { position, debt: 0 }.get_proposer(&config.topology) == validator;
        positions.rev().take(MAX_NEAR_POSITIONS).any(is_turn)
    }

    /// Whether `child` comes from the scheduled proposer, continues the schedule, and makes only signers of
    /// `evidence` active. The caller verifies their signatures.
    pub fn is_scheduled_child(&self, child: &Block, evidence: &[Certificate], config: &Config) -> bool {
        let (view, redraws) = (child.header.get_view(), self.metadata.redraws);
        let (cursor, mut proven) = (self.get_child_cursor(config, view), self.metadata.get_active());
        let recent = evidence.iter().filter(|votes| is_recent_evidence(votes, &child.header));
        recent.for_each(|votes| proven.union_with(&votes.aggregate.signers));
        child.header.get_proposer() == cursor.get_proposer(&config.topology)
            && !Metadata::is_first_release(&child.metadata, config)
            && Metadata::decode(&child.metadata, config).is_some_and(|metadata| {
                metadata.cursor == cursor
                    && metadata.parent_report == self.metadata.report
                    && (metadata.redraws == redraws || Some(metadata.redraws) == redraws.get_next(view))
                    && metadata.report.is_subset(&proven)
                    && metadata.proposers.is_subset(&proven)
            })
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, seq::SliceRandom};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Returns, for 10 cycles at 1,000 validators, whether each proposer is among f random ones.
    fn list_turns(seed: u64, choose_list: impl Fn(&Topology, &Bitmap, Cursor) -> Bitmap) -> Vec<bool> {
        let config = Config::for_test(1000);
        let topology = &config.topology;
        let mut indices = topology.proposer_order.clone();
        indices.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
        let faulty = Bitmap::from_indices(1000, indices[..333].iter().copied());
        let mut metadata = Metadata::for_genesis(1000);
        let take_turn = |_| {
            metadata.proposers = choose_list(topology, &faulty, metadata.cursor);
            metadata.cursor = metadata.get_child_cursor(&config, 1);
            faulty.contains(metadata.cursor.get_proposer(topology))
        };
        (0..10_000).map(take_turn).collect()
    }

    #[test]
    fn faulty_proposers_cannot_keep_the_turn_for_half_of_the_longest_expiry() {
        for seed in 0..40 {
            let turns = list_turns(seed, |topology, faulty, cursor| {
                if faulty.contains(cursor.get_proposer(topology)) {
                    faulty.clone()
                } else {
                    Bitmap::full(1000)
                }
            });
            let longest_run = turns.split(|is_faulty| !is_faulty).map(<[bool]>::len).max().unwrap();
            assert!(longest_run < 120, "seed {seed}: {longest_run} slots");
        }
    }

    #[test]
    fn f_offline_validators_almost_never_get_a_turn() {
        let list_online = |_: &Topology, offline: &Bitmap, _| {
            let mut online = Bitmap::full(1000);
            online.subtract(offline);
            online
        };
        let turns = (0..40).flat_map(|seed| list_turns(seed, list_online));
        assert!(turns.filter(|is_offline| *is_offline).count() < 40);
    }
}
