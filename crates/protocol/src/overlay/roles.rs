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

use super::relays::{REPAIRER_COUNT, Relays, mix_bits};
use crate::topology::Topology;

pub const MERGER_COUNT: usize = 24;
const STANDBY_AGGREGATOR_COUNT: usize = 2;
/// A merger is connected to this many of each other region: its counterpart, and the next ones.
const COUNTERPART_COUNT: usize = 3;
/// From this many validators on, no process merges more than a quarter of a certificate's shares.
pub const LARGE_SET_SIZE: usize = 100;

pub struct RegionRoles {
    /// The working aggregators, then the standby ones. The first one coordinates the merge.
    pub aggregators: Vec<ValidatorIndex>,
    repairers: Vec<ValidatorIndex>,
    pub mergers: Vec<ValidatorIndex>,
}

pub struct ShardRoles {
    /// All members, in the order in which they serve as combiners.
    pub combiners: Vec<ValidatorIndex>,
}

pub struct Roles {
    topology: Arc<Topology>,
    term: u64,
    orders: Arc<Orders>,
    pub active: Bitmap,
    pub regions: Vec<RegionRoles>,
    pub shards: Vec<ShardRoles>,
    pub relays: Relays,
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

/// Returns `members` in an order that is unrelated to that of other terms.
fn shuffle(members: &[ValidatorIndex], term: u64) -> Vec<ValidatorIndex> {
    let mut members = members.to_vec();
    members.sort_by_cached_key(|member| mix_bits(term << 32 | u64::from(member.0)));
    members
}

/// The order in which the members of each region, shard and cell fill its roles. It depends only on the term, so a
/// change of the active set need not sort all validators again.
struct Orders {
    regions: Vec<Vec<ValidatorIndex>>,
    shards: Vec<Vec<ValidatorIndex>>,
    cells: Vec<Vec<ValidatorIndex>>,
}

fn count_regional_roles(topology: &Topology) -> usize {
    topology.redundancy + STANDBY_AGGREGATOR_COUNT + REPAIRER_COUNT + MERGER_COUNT
}

impl Orders {
    fn new(topology: &Topology, term: u64) -> Self {
        // Each level avoids the holders of the levels above, which bounds what one validator does for a block.
        let mut holders = Bitmap::new(topology.validator_count);
        let mut draw_order = |members: &[ValidatorIndex], holder_count: usize| {
            let mut order = shuffle(members, term);
            let free_count = order.iter().filter(|&&member| !holders.contains(member)).count();
            order.sort_by_key(|&member| holders.contains(member));
            let (free, taken) = order.split_at(free_count);
            let order: Vec<_> =
                topology.spread_over_hosts(free).into_iter().chain(taken.iter().rev().copied()).collect();
            order.iter().take(holder_count).for_each(|&holder| holders.insert(holder));
            order
        };

        Self {
            regions: topology
                .regions
                .iter()
                .map(|members| draw_order(members, count_regional_roles(topology)))
                .collect(),
            shards: topology
                .shards
                .iter()
                .map(|shard| draw_order(&shard.members, topology.redundancy))
                .collect(),
            cells: topology.cells.iter().map(|cell| draw_order(&cell.members, 0)).collect(),
        }
    }
}

impl Roles {
    fn new(topology: Arc<Topology>, (term, orders): (u64, Arc<Orders>), active: Bitmap) -> Self {
        let is_active = |validator: &ValidatorIndex| active.contains(*validator);
        let aggregator_count = topology.redundancy + STANDBY_AGGREGATOR_COUNT;
        let min_merger_count = if topology.validator_count >= LARGE_SET_SIZE { 8 } else { 2 };
        let regions = orders.regions.iter().map(|order| {
            let mut aggregators = assign(order, count_regional_roles(&topology), &active);
            let mergers = aggregators.split_off(aggregator_count + REPAIRER_COUNT);
            let repairers = extend_distinct(&aggregators.split_off(aggregator_count), [], 0);
            // A region with too few validators borrows mergers, so that the merge is always split.
            let borrowed = topology.proposer_order.iter().copied().filter(is_active);
            RegionRoles {
                aggregators: extend_distinct(&aggregators, [], 0),
                repairers,
                mergers: extend_distinct(&mergers, borrowed, min_merger_count),
            }
        });
        let regions: Vec<_> = regions.collect();
        let shards = orders.shards.iter().map(|order| {
            let mut combiners = extend_distinct(&assign(order, topology.redundancy, &active), [], 0);
            let mut standby =
                Vec::from_iter(order.iter().copied().filter(|member| !combiners.contains(member)));
            standby.sort_by_key(|member| !is_active(member));
            combiners.extend(standby);
            ShardRoles { combiners }
        });
        let shards = shards.collect();
        let repairers = regions.iter().map(|region| region.repairers.clone());
        let assign_in_cell = |cell: usize, count| assign(&orders.cells[cell], count, &active);
        let relays = Relays::new(topology.clone(), (term, &active), repairers, assign_in_cell);
        Self { topology, term, orders, active, regions, shards, relays }
    }

    /// The position of `validator` among the mergers of its own region.
    pub fn get_merger_rank(&self, validator: ValidatorIndex) -> Option<usize> {
        self.regions[self.topology.get_region(validator)].mergers.iter().position(|&other| other == validator)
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
            // The combiners of other regions get a copy too, which covers the loss of all their aggregators. The first
            // aggregator leaves that to the others, because the merge waits for it.
            let region = self.topology.get_region(validator);
            let (local, remote): (Vec<_>, Vec<_>) =
                self.iter_all_combiners().partition(|&combiner| self.topology.get_region(combiner) == region);
            recipients.extend(local.into_iter().chain(self.iter_all_aggregators()).chain(
                remote.into_iter().filter(|_| {
                    self.topology.redundancy == 1 || self.get_aggregator_rank(validator) > Some(0)
                }),
            ));
        }
        if self.is_combiner(validator) {
            recipients.extend(&self.topology.shards[self.topology.get_shard(validator)].members);
        }
        recipients
    }

    /// The peers to which `validator` sends in its roles, other than as a proposer.
    pub fn get_peers(&self, validator: ValidatorIndex) -> Vec<ValidatorIndex> {
        let topology = &self.topology;
        let mut peers = topology.shards[topology.get_shard(validator)].members.clone();
        if self.is_combiner(validator) || self.get_aggregator_rank(validator).is_some() {
            peers.extend(self.regions.iter().flat_map(|region| &region.aggregators));
        }
        let list_counterparts = |holders: &[ValidatorIndex], rank: usize| {
            holders.iter().copied().cycle().skip(rank).take(COUNTERPART_COUNT).collect::<Vec<_>>()
        };
        peers.extend(self.relays.list_peers(validator));
        if self.get_checkers(validator)[0] == validator {
            let group = topology.get_group(validator);
            peers.extend(self.iter_mergers(validator).map(|mergers| mergers[group % mergers.len()]));
        }
        if let Some(rank) = self.get_merger_rank(validator) {
            peers.extend(self.regions.iter().flat_map(|region| list_counterparts(&region.mergers, rank)));
        }
        peers.extend(self.iter_served_regions(validator).flat_map(|region| &region.aggregators));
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

    /// The regions whose aggregators coordinate `merger`.
    pub fn iter_served_regions(&self, merger: ValidatorIndex) -> impl Iterator<Item = &RegionRoles> {
        let regions = self.regions.iter().filter(move |region| region.mergers.contains(&merger));
        regions.map(|region| if self.topology.is_merge_global { &self.regions[0] } else { region })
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
        self.draw(view, active)
    }

    /// The roles of `view`, if `active` are the active validators.
    pub fn draw(&self, view: View, active: &Bitmap) -> Arc<Roles> {
        let term = view.0 / self.topology.get_term_views();
        let mut computed = self.computed.borrow_mut();
        if let Some(roles) = computed.iter().find(|roles| roles.term == term && roles.active == *active) {
            return roles.clone();
        }
        let orders = computed.iter().find(|roles| roles.term == term).map(|roles| roles.orders.clone());
        let orders = orders.unwrap_or_else(|| Arc::new(Orders::new(&self.topology, term)));
        computed.truncate(Self::CAPACITY);
        computed.push_front(Arc::new(Roles::new(self.topology.clone(), (term, orders), active.clone())));
        computed[0].clone()
    }

    pub fn get_current(&self) -> Arc<Roles> {
        self.get(self.view)
    }
}
