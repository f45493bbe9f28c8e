//! The fixed division of the validators into regions, shards, cells and check groups.

use std::collections::BTreeMap;

use tiercert_consensus::compute_proposer_order;
use tiercert_types::{EpochInfo, Hash, ValidatorIndex, development::CombineMode};

/// From this many validators on, no process merges more than a quarter of a certificate's shares.
pub const LARGE_SET_SIZE: usize = 100;
/// A certificate waits for the slowest of its mergers, and with more of them one is more often on a paused core.
/// See `journal/merge-stragglers.md`.
const WORKING_MERGER_COUNT: usize = 8;
/// A host with at least this many validators of a region has cells of its own, however many hosts the region has.
const CROWDED_HOST_SIZE: usize = 8;

/// Some validators of one region.
pub struct Subset {
    pub region: usize,
    pub members: Vec<ValidatorIndex>,
}

#[derive(Clone, Copy, Default)]
struct Placement {
    host: u32,
    shard: u32,
    cell: u32,
    group: u32,
}

pub struct Topology {
    pub validator_count: usize,
    /// The size that selects between the rules for small and large sets. It is `validator_count` outside the simulator.
    pub rule_size: usize,
    pub region_count: usize,
    pub redundancy: usize,
    pub is_merge_global: bool,
    /// The first this many mergers of a region get the shares. The others replace those that fail.
    pub max_working_merger_count: usize,
    /// The members of each region.
    pub regions: Vec<Vec<ValidatorIndex>>,
    /// The validators whose votes one combiner adds up.
    pub shards: Vec<Subset>,
    /// The validators to which one relay sends a stripe. Unlike shards they follow the hosts exactly, so that a
    /// block crosses the link of a crowded host once.
    pub cells: Vec<Subset>,
    /// Subsets of a shard whose threshold shares one validator checks.
    pub groups: Vec<Vec<ValidatorIndex>>,
    pub proposer_order: Vec<ValidatorIndex>,
    placements: Vec<Placement>,
}

/// Splits `items` into the fewest chunks of at most `max_size`, of nearly equal sizes.
fn split_evenly<T>(items: &[T], max_size: usize) -> impl Iterator<Item = &[T]> {
    let count = items.len().div_ceil(max_size);
    (0..count).map(move |chunk| &items[chunk * items.len() / count..(chunk + 1) * items.len() / count])
}

/// Takes one item of each list in turn.
fn interleave(lists: &[Vec<ValidatorIndex>]) -> Vec<ValidatorIndex> {
    let max_length = lists.iter().map(Vec::len).max().unwrap_or(0);
    (0..max_length)
        .flat_map(|offset| lists.iter().filter_map(move |list| list.get(offset).copied()))
        .collect()
}

impl Topology {
    pub fn new(chain_id: &Hash, validators: &EpochInfo, min_rule_size: usize) -> Self {
        let validator_count = validators.members.len();
        let rule_size = validator_count.max(min_rule_size);
        let mut placements = vec![Placement::default(); validator_count];
        let mut hosts = BTreeMap::new();
        let mut regions = BTreeMap::<&str, Vec<ValidatorIndex>>::new();
        for (index, member) in ValidatorIndex::iter_all(validator_count).zip(&validators.members) {
            let host_count = hosts.len() as u32;
            placements[index].host = *hosts.entry(&member.host).or_insert(host_count);
            regions.entry(&member.region).or_default().push(index);
        }

        // Small groups keep each process below a quarter of the shares, and bound the time of one check.
        let group_size = match validators.parameters.combine_mode {
            // A naive combiner puts all the shares of its shard into one batch.
            CombineMode::NaiveRetry => validators.parameters.shard_size,
            CombineMode::Individual => (validator_count / 32).clamp(1, 4),
            CombineMode::Batch | CombineMode::Serial => (validator_count / 32).clamp(1, 8),
        };
        let (mut shards, mut cells, mut groups) = (Vec::new(), Vec::new(), Vec::new());
        for (region, members) in regions.values_mut().enumerate() {
            // Validators on one host share a shard, which keeps most traffic on that host.
            members.sort_by_key(|&member| placements[member].host);
            for members in split_evenly(members, validators.parameters.shard_size) {
                for group in split_evenly(members, group_size) {
                    for &member in group {
                        placements[member].shard = shards.len() as u32;
                        placements[member].group = groups.len() as u32;
                    }
                    groups.push(group.to_vec());
                }
                shards.push(Subset { region, members: members.to_vec() });
            }
            let hosts = members.chunk_by(|first, second| placements[*first].host == placements[*second].host);
            // A relay sends its stripe to each cell, so small cells must not outnumber the members of a large one.
            let has_few_hosts = hosts.clone().count() <= validators.parameters.shard_size;
            let min_size = if has_few_hosts { 2 } else { CROWDED_HOST_SIZE };
            let (crowded, others): (Vec<_>, Vec<_>) = hosts.partition(|host| host.len() >= min_size);
            let (others, max_size) = (others.concat(), validators.parameters.shard_size);
            let on_one_host = crowded.into_iter().flat_map(|host| split_evenly(host, max_size * 3 / 2));
            for members in on_one_host.chain(split_evenly(&others, max_size)) {
                members.iter().for_each(|&member| placements[member].cell = cells.len() as u32);
                cells.push(Subset { region, members: members.to_vec() });
            }
        }

        let proposer_order = compute_proposer_order(chain_id, regions.values());
        let redundancy = validators.parameters.redundancy;
        Self {
            validator_count,
            rule_size,
            region_count: regions.len(),
            redundancy,
            is_merge_global: validators.parameters.global_merge,
            max_working_merger_count: match validators.parameters.combine_mode {
                // One multiplication for each point takes ten times as long, so these split it as far as possible.
                CombineMode::Individual | CombineMode::Serial => usize::MAX,
                CombineMode::Batch | CombineMode::NaiveRetry => WORKING_MERGER_COUNT,
            },
            regions: regions.into_values().collect(),
            shards,
            cells,
            groups,
            proposer_order,
            placements,
        }
    }

    /// How long a validator holds a role.
    pub fn get_term_views(&self) -> u64 {
        (4 * self.validator_count as u64).max(256)
    }

    /// A quorum that can do without three whole shards needs only half the redundancy in each.
    pub fn get_combiner_count(&self) -> usize {
        if self.shards.len() > 9 { self.redundancy.div_ceil(2) } else { self.redundancy }
    }

    pub fn get_shard(&self, validator: ValidatorIndex) -> usize {
        self.placements[validator].shard as usize
    }

    pub fn get_cell(&self, validator: ValidatorIndex) -> usize {
        self.placements[validator].cell as usize
    }

    pub fn get_host(&self, validator: ValidatorIndex) -> usize {
        self.placements[validator].host as usize
    }

    pub fn is_host_cell(&self, cell: usize) -> bool {
        let members = &self.cells[cell].members;
        members.len() > 1
            && self.placements[members[0]].host == self.placements[members[members.len() - 1]].host
    }

    pub fn get_mean_region_size(&self) -> usize {
        self.validator_count / self.region_count
    }

    pub fn get_group(&self, validator: ValidatorIndex) -> usize {
        self.placements[validator].group as usize
    }

    pub fn get_region(&self, validator: ValidatorIndex) -> usize {
        self.shards[self.get_shard(validator)].region
    }

    /// Reorders `validators` so that neighbours are on different hosts where possible.
    pub fn spread_over_hosts(&self, validators: &[ValidatorIndex]) -> Vec<ValidatorIndex> {
        let (mut positions, mut lists) = (BTreeMap::new(), Vec::<Vec<_>>::new());
        for &validator in validators {
            let position = *positions.entry(self.placements[validator].host).or_insert(lists.len());
            lists.resize(lists.len().max(position + 1), Vec::new());
            lists[position].push(validator);
        }
        interleave(&lists)
    }
}
