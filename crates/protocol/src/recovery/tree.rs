//! The shape of a survey: who gathers for whom, and how long each level waits.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiercert_types::ValidatorIndex;

use crate::{
    config::Config,
    message::{Scope, SurveyOptions},
    overlay::context::Context,
};

/// See [`allows_any_flat_origin`].
const MAX_FLAT_ORIGIN_COUNT: usize = 32;

/// The validators that one gatherer covers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Level {
    Shard,
    Region,
    Cluster,
    /// The whole cluster, without other gatherers.
    Flat,
}

/// The validators that answer a gatherer together.
#[derive(Clone, Copy)]
pub enum Subset {
    Validator(ValidatorIndex),
    Shard(usize),
    Region(usize),
}

/// The timeouts of one gatherer.
pub struct LevelTimeouts {
    /// Between two calls to a subset. After the first one, only subsets with an active validator are awaited.
    pub call_us: u64,
    pub nonces_us: u64,
    /// Generous, because a subset that has sent a nonce is running.
    pub answers_us: u64,
}

/// The longest time between two surveys that a validator needs, and the term of the origin of flat surveys.
pub fn get_period_us(context: &Context) -> u64 {
    context.timeouts.survey_period_us
}

/// The longest timeout for a round trip that a requester can ask of the gatherers of a tree.
pub fn get_max_requested_timeout_us(context: &Context) -> u64 {
    context.timeouts.connect_us / 2
}

/// Whether every validator without progress serves flat surveys. A faulty one can then make all do so at once, which
/// only a set of about one shard can afford.
pub fn allows_any_flat_origin(config: &Config) -> bool {
    config.topology.rule_size <= MAX_FLAT_ORIGIN_COUNT
}

pub fn get_flat_origin(term: u64, config: &Config) -> ValidatorIndex {
    // Requests that are made in every k-th term must reach every validator.
    ValidatorIndex::from_usize(ChaCha8Rng::seed_from_u64(term).random_range(0..config.validator_count))
}

pub fn select_origin(rotation: u32, context: &Context) -> Vec<ValidatorIndex> {
    Subset::Region(context.config.region).select_candidates(rotation as usize, 1, context)
}

impl Level {
    pub fn list_subsets(self, config: &Config) -> Vec<Subset> {
        let topology = &config.topology;
        match self {
            Self::Shard => config.get_shard_members().iter().copied().map(Subset::Validator).collect(),
            Self::Region => (0..topology.shards.len())
                .filter(|&shard| topology.shards[shard].region == config.region)
                .map(Subset::Shard)
                .collect(),
            Self::Cluster => (0..topology.region_count).map(Subset::Region).collect(),
            Self::Flat => ValidatorIndex::iter_all(config.validator_count).map(Subset::Validator).collect(),
        }
    }

    /// `measured_us` is this validator's own timeout for a round trip within its shard.
    pub fn get_timeouts(self, options: SurveyOptions, measured_us: u64, context: &Context) -> LevelTimeouts {
        let (delay_us, connect_us) = (context.timeouts.delay_us, context.timeouts.connect_us);
        let max_us = if self == Self::Flat { 10 * connect_us } else { get_max_requested_timeout_us(context) };
        let unit_us = options.timeout_us.min(max_us).max(measured_us);
        let (call_us, nonces_us, depth) = match self {
            Self::Shard => (unit_us, 2 * unit_us, 1),
            Self::Region => (3 * unit_us, 12 * unit_us, 2),
            Self::Cluster => (2 * delay_us + 5 * unit_us, 2 * connect_us + 14 * unit_us, 3),
            Self::Flat => (connect_us + unit_us, connect_us + unit_us, 1),
        };
        LevelTimeouts { call_us, nonces_us, answers_us: depth * (connect_us + 2 * unit_us) }
    }
}

impl Subset {
    pub fn get_scope(self) -> Scope {
        match self {
            Self::Validator(_) => Scope::Validator,
            Self::Shard(_) => Scope::Shard,
            Self::Region(_) => Scope::Region,
        }
    }

    pub fn get_members<'a>(&'a self, config: &'a Config) -> &'a [ValidatorIndex] {
        match self {
            Self::Validator(validator) => std::slice::from_ref(validator),
            Self::Shard(shard) => &config.topology.shards[*shard].members,
            Self::Region(region) => &config.topology.regions[*region],
        }
    }

    /// Returns `count` members. First come the active holders of the overlay's roles, which are connected already,
    /// from position `start` on. The other active members follow.
    pub fn select_candidates(self, start: usize, count: usize, context: &Context) -> Vec<ValidatorIndex> {
        let roles = context.get_current_roles();
        let holders = match self {
            Self::Validator(validator) => return vec![validator],
            Self::Shard(shard) => &roles.shards[shard].combiners,
            Self::Region(region) => &roles.regions[region].aggregators,
        };
        let others = self.get_members(&context.config).iter().filter(|member| !holders.contains(member));
        let mut candidates = Vec::from_iter(holders.iter().chain(others).copied());
        candidates.sort_by_key(|&candidate| !roles.active.contains(candidate));
        let holder_count = holders.iter().filter(|&&holder| roles.active.contains(holder)).count();
        let rotated_count = if holder_count == 0 { candidates.len() } else { holder_count };
        candidates[..rotated_count].rotate_left(start % rotated_count);
        // Lateness does not count: validators differ on it, and each further origin is a further survey.
        candidates.sort_by_key(|&candidate| context.failures.is_unreachable(candidate));
        candidates.truncate(count);
        candidates
    }
}
