//! The roles of one term, drawn from the active validators.
//!
//! A connection across regions takes two round trips to open. So roles last for a term of many views,
//! connections for the next term are opened ahead, and an inactive validator displaces no other role.

use std::{
    cell::RefCell,
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use tiercert_types::{Bitmap, ValidatorIndex, View};

use crate::topology::{Topology, interleave};

pub const TERM_VIEWS: u64 = 256;
/// The most stripes of one proposal. Each has its own relays.
pub const MAX_STRIPE_COUNT: usize = 8;
pub const MERGER_COUNT: usize = 12;
const STANDBY_AGGREGATOR_COUNT: usize = 2;
/// From this many validators on, no process merges more than a quarter of a certificate's shares.
pub const LARGE_SET_SIZE: usize = 100;

pub struct RegionRoles {
    /// The working aggregators, then the standby ones. The first one coordinates the merge.
    pub aggregators: Vec<ValidatorIndex>,
    /// One for each stripe.
    pub relays: Vec<ValidatorIndex>,
    pub mergers: Vec<ValidatorIndex>,
}

pub struct ShardRoles {
    /// All members, in the order in which they serve as combiners.
    pub combiners: Vec<ValidatorIndex>,
    /// One for each stripe.
    pub relays: Vec<ValidatorIndex>,
}

pub struct Roles {
    topology: Arc<Topology>,
    term: u64,
    pub active: Bitmap,
    pub regions: Vec<RegionRoles>,
    pub shards: Vec<ShardRoles>,
}

/// Fills `count` positions from the front of `order`, replacing inactive validators with later ones.
///
/// Validators repeat only when fewer than `count` are active.
fn assign(order: &[ValidatorIndex], count: usize, active: &Bitmap) -> Vec<ValidatorIndex> {
    let mut eligible: Vec<_> =
        order.iter().copied().filter(|&validator| active.contains(validator)).collect();
    if eligible.is_empty() {
        eligible = order.to_vec();
    }
    if eligible.len() < count {
        return eligible.into_iter().cycle().take(count).collect();
    }
    let (holders, spares) = order.split_at(count);
    let mut spares = spares.iter().filter(|&&spare| active.contains(spare));
    holders
        .iter()
        .map(|&holder| if active.contains(holder) { holder } else { *spares.next().unwrap_or(&holder) })
        .collect()
}

/// Appends `candidates` to `list` up to `max_length`, and removes repetitions.
fn extend_distinct(
    list: &[ValidatorIndex],
    candidates: impl IntoIterator<Item = ValidatorIndex>,
    max_length: usize,
) -> Vec<ValidatorIndex> {
    let mut distinct = Vec::new();
    for (position, validator) in list.iter().copied().chain(candidates).enumerate() {
        if position >= list.len() && distinct.len() >= max_length {
            break;
        }
        if !distinct.contains(&validator) {
            distinct.push(validator);
        }
    }
    distinct
}

fn rotate<T: Clone>(items: &[T], distance: u64) -> Vec<T> {
    let mut items = items.to_vec();
    let distance = (distance % items.len() as u64) as usize;
    items.rotate_left(distance);
    items
}

impl Roles {
    fn new(topology: Arc<Topology>, term: u64, active: Bitmap) -> Self {
        let orders: Vec<_> = topology.shards.iter().map(|shard| rotate(&shard.members, term)).collect();
        let is_active = |validator: &ValidatorIndex| active.contains(*validator);

        let aggregator_count = topology.redundancy + STANDBY_AGGREGATOR_COUNT;
        let min_merger_count = if topology.validator_count >= LARGE_SET_SIZE { 8 } else { 2 };
        let mut region_holders = Bitmap::new(topology.validator_count);
        let regions = (0..topology.region_count).map(|region| {
            let local = orders.iter().zip(&topology.shards).filter(|(_, shard)| shard.region == region);
            let local: Vec<_> = local.map(|(order, _)| order.clone()).collect();
            let order = topology.spread_over_hosts(&interleave(&rotate(&local, term)));
            order
                .iter()
                .take(aggregator_count + MAX_STRIPE_COUNT)
                .for_each(|&holder| region_holders.insert(holder));
            let mut aggregators = assign(&order, aggregator_count + MAX_STRIPE_COUNT + MERGER_COUNT, &active);
            let mergers = aggregators.split_off(aggregator_count + MAX_STRIPE_COUNT);
            let relays = aggregators.split_off(aggregator_count);
            // A region with too few validators borrows mergers, so that the merge is always split.
            let borrowed = topology.proposer_order.iter().copied().filter(is_active);
            RegionRoles {
                aggregators: extend_distinct(&aggregators, [], 0),
                relays,
                mergers: extend_distinct(&mergers, borrowed, min_merger_count),
            }
        });
        let regions = regions.collect();

        // Shard roles avoid the holders of region roles, which bounds what one validator sends for a block.
        let shards = orders.iter().map(|order| {
            let mut order = topology.spread_over_hosts(&order.iter().rev().copied().collect::<Vec<_>>());
            order.sort_by_key(|&member| region_holders.contains(member));
            let mut combiners = assign(&order, topology.redundancy + MAX_STRIPE_COUNT, &active);
            let relays = combiners.split_off(topology.redundancy);
            let standby = order.iter().copied().filter(is_active).chain(order.iter().copied());
            ShardRoles { combiners: extend_distinct(&combiners, standby, order.len()), relays }
        });

        let shards = shards.collect();
        Self { topology, term, active, regions, shards }
    }

    pub fn iter_combiners(&self, shard: usize) -> impl Iterator<Item = ValidatorIndex> + '_ {
        self.shards[shard].combiners.iter().copied().take(self.topology.redundancy)
    }

    pub fn iter_aggregators(&self, region: usize) -> impl Iterator<Item = ValidatorIndex> + '_ {
        self.regions[region].aggregators.iter().copied().take(self.topology.redundancy)
    }

    pub fn iter_all_combiners(&self) -> impl Iterator<Item = ValidatorIndex> + '_ {
        (0..self.shards.len()).flat_map(|shard| self.iter_combiners(shard))
    }

    pub fn iter_all_aggregators(&self) -> impl Iterator<Item = ValidatorIndex> + '_ {
        (0..self.regions.len()).flat_map(|region| self.iter_aggregators(region))
    }

    pub fn is_combiner(&self, validator: ValidatorIndex) -> bool {
        self.iter_combiners(self.topology.get_shard(validator)).any(|combiner| combiner == validator)
    }

    /// The position of `validator` among the aggregators of its region, standby ones included.
    pub fn get_aggregator_rank(&self, validator: ValidatorIndex) -> Option<usize> {
        self.regions[self.topology.get_region(validator)]
            .aggregators
            .iter()
            .position(|&other| other == validator)
    }

    pub fn is_aggregator(&self, validator: ValidatorIndex) -> bool {
        self.get_aggregator_rank(validator).is_some_and(|rank| rank < self.topology.redundancy)
    }

    /// The validators that check the share of `owner`, in order: its group, then the rest of its shard.
    pub fn get_checkers(&self, owner: ValidatorIndex) -> Vec<ValidatorIndex> {
        let group_index = self.topology.get_group(owner);
        let group = rotate(&self.topology.groups[group_index], self.term);
        let group: Vec<_> = group.into_iter().filter(|&member| self.active.contains(member)).collect();
        // Each group starts elsewhere, so that no validator checks the hedges of a whole shard.
        let shard = rotate(&self.shards[self.topology.get_shard(owner)].combiners, group_index as u64);
        let active = shard.iter().filter(|&&member| self.active.contains(member));
        extend_distinct(&group, active.chain(&shard).copied(), shard.len())
    }

    /// The validators to which `validator` passes a certificate, the nearest first.
    pub fn get_downstream(&self, validator: ValidatorIndex) -> Vec<ValidatorIndex> {
        let mut recipients = Vec::new();
        if self.is_aggregator(validator) {
            // The combiners of other regions get a copy too, which covers the loss of all their aggregators.
            let region = self.topology.get_region(validator);
            let (local, remote): (Vec<_>, Vec<_>) =
                self.iter_all_combiners().partition(|&combiner| self.topology.get_region(combiner) == region);
            recipients.extend(local.into_iter().chain(self.iter_all_aggregators()).chain(remote));
        }
        if self.is_combiner(validator) {
            recipients.extend(&self.topology.shards[self.topology.get_shard(validator)].members);
        }
        recipients
    }

    /// The peers to which `validator` sends in its roles, other than as a proposer.
    pub fn get_peers(&self, validator: ValidatorIndex) -> Vec<ValidatorIndex> {
        let region = &self.regions[self.topology.get_region(validator)];
        let mut peers = self.topology.shards[self.topology.get_shard(validator)].members.clone();
        if self.is_combiner(validator) || self.is_aggregator(validator) {
            peers.extend(self.iter_all_aggregators());
        }
        for stripe in (0..MAX_STRIPE_COUNT).filter(|&stripe| region.relays[stripe] == validator) {
            peers.extend(self.regions.iter().map(|region| region.relays[stripe]));
            let shards = self.shards.iter().map(|shard| shard.relays[stripe]);
            peers.extend(
                shards
                    .filter(|&relay| self.topology.get_region(relay) == self.topology.get_region(validator)),
            );
        }
        if self.get_checkers(validator)[0] == validator {
            let group = self.topology.get_group(validator);
            peers.extend(self.iter_mergers(validator).map(|mergers| mergers[group % mergers.len()]));
        }
        peers.extend(self.get_coordinators(validator));
        peers
    }

    /// The mergers of each region to which `checker` sends its shares.
    pub fn iter_mergers(&self, checker: ValidatorIndex) -> impl Iterator<Item = &[ValidatorIndex]> {
        let own_region = self.topology.get_region(checker);
        let regions = self.regions.iter().enumerate();
        regions
            .filter(move |(index, _)| !self.topology.is_merge_global || *index == own_region)
            .map(|(_, region)| &region.mergers[..])
    }

    /// The aggregators of the regions for which `merger` merges.
    pub fn get_coordinators(&self, merger: ValidatorIndex) -> Vec<ValidatorIndex> {
        let regions =
            (0..self.regions.len()).filter(|&region| self.regions[region].mergers.contains(&merger));
        regions
            .flat_map(|region| self.iter_aggregators(if self.topology.is_merge_global { 0 } else { region }))
            .collect()
    }
}

/// The roles of the recent views.
pub struct RoleCache {
    topology: Arc<Topology>,
    view: View,
    /// The active set from each view on at which it changed.
    active_sets: BTreeMap<View, Bitmap>,
    computed: RefCell<VecDeque<Arc<Roles>>>,
}

impl RoleCache {
    const CAPACITY: usize = 6;

    pub fn new(topology: Arc<Topology>) -> Self {
        let active_sets = BTreeMap::from([(View::ZERO, Bitmap::full(topology.validator_count))]);
        Self { topology, view: View::ZERO, active_sets, computed: RefCell::default() }
    }

    /// Makes `view` the current view, with roles drawn from `active`.
    pub fn update(&mut self, view: View, active: Bitmap) {
        self.view = view;
        if self.active_sets.values().next_back() != Some(&active) {
            self.active_sets.insert(view, active);
        }
        if self.active_sets.len() > Self::CAPACITY {
            self.active_sets.pop_first();
        }
    }

    pub fn get(&self, view: View) -> Arc<Roles> {
        let entry = self.active_sets.range(..=view).next_back().or(self.active_sets.first_key_value());
        let (_, active) = entry.expect("active_sets is never empty");
        let term = view.0 / TERM_VIEWS;
        let mut computed = self.computed.borrow_mut();
        if let Some(roles) = computed.iter().find(|roles| roles.term == term && roles.active == *active) {
            return roles.clone();
        }
        computed.truncate(Self::CAPACITY);
        computed.push_front(Arc::new(Roles::new(self.topology.clone(), term, active.clone())));
        computed[0].clone()
    }

    pub fn get_current(&self) -> Arc<Roles> {
        self.get(self.view)
    }
}
