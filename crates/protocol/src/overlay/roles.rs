//! The roles of a view, drawn from the active validators.
//!
//! A connection across regions takes two round trips to open, and a new holder must decode keys. So each role lasts
//! for a term of many views, roles change one at a time, and an inactive validator displaces no other role.

use std::{
    cell::RefCell,
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use tiercert_types::{Bitmap, ValidatorIndex, View};

use super::relays::{REPAIRER_COUNT, Relays, mix_bits};

pub use crate::topology::LARGE_SET_SIZE;
use crate::topology::{Subset, Topology};

/// Connections to this many candidates beyond the holders are opened ahead, and those are probed. With a third of
/// the validators silent, all of them are on one route in 700.
pub const STANDBY_COUNT: usize = 5;
/// The mergers among which a large set divides a certificate's shares, so that their partial sums take little time.
pub const MERGER_COUNT: usize = 24;
/// With more mergers, one that fails never leaves all shares at another.
const SMALL_MERGER_COUNT: usize = 3;
const STANDBY_AGGREGATOR_COUNT: usize = STANDBY_COUNT - 1;

pub struct RegionRoles {
    /// The working aggregators, then the standby ones. The last one coordinates the merge.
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
    step: u64,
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

/// The order in which the members of each region, shard and cell fill its roles. It depends only on the step, so a
/// change of the active set need not sort all validators again.
struct Orders {
    regions: Vec<Vec<ValidatorIndex>>,
    shards: Vec<Vec<ValidatorIndex>>,
    cells: Vec<Vec<ValidatorIndex>>,
}

fn count_regional_roles(topology: &Topology) -> usize {
    topology.redundancy + STANDBY_AGGREGATOR_COUNT + REPAIRER_COUNT + MERGER_COUNT
}

/// The term of the shard, cell or group with `index`. A term has one step for each regional role, and those of
/// different subsets end in different steps.
fn get_term(step: u64, index: usize, topology: &Topology) -> u64 {
    let step_count = count_regional_roles(topology);
    (step + (index % (step_count / 2)) as u64) / step_count as u64
}

/// Slides a window of `holder_count` along `ring` by `step`, and returns its content, followed by the rest. Each step
/// changes one position of the window, and one of the rest.
fn slide_window(ring: &[ValidatorIndex], holder_count: usize, step: u64) -> Vec<ValidatorIndex> {
    if ring.len() <= holder_count {
        return rotate(ring, step / holder_count as u64);
    }
    let mut order = rotate(ring, step);
    for part in <[_; 2]>::from(order.split_at_mut(holder_count)) {
        part.rotate_right((step % part.len() as u64) as usize);
    }
    order
}

impl Orders {
    fn new(topology: &Topology, step: u64) -> Self {
        let regional_count = count_regional_roles(topology);
        let rings = topology.regions.iter().map(|members| topology.spread_over_hosts(&shuffle(members, 0)));
        let regions: Vec<_> = rings.map(|ring| slide_window(&ring, regional_count, step)).collect();
        // Each level avoids the holders of the levels above, which bounds what one validator does for a block.
        let holders = regions.iter().flat_map(|order| order.iter().copied().take(regional_count));
        let mut holders = Bitmap::from_indices(topology.validator_count, holders);
        let mut draw_order = |(index, subset): (usize, &Subset), holder_count: usize| {
            let mut order = shuffle(&subset.members, get_term(step, index, topology));
            let free_count = order.iter().filter(|&&member| !holders.contains(member)).count();
            order.sort_by_key(|&member| holders.contains(member));
            let (free, taken) = order.split_at(free_count);
            let order: Vec<_> =
                topology.spread_over_hosts(free).into_iter().chain(taken.iter().rev().copied()).collect();
            order.iter().take(holder_count).for_each(|&holder| holders.insert(holder));
            order
        };

        let shards = topology
            .shards
            .iter()
            .enumerate()
            .map(|shard| draw_order(shard, topology.get_combiner_count()))
            .collect();
        Self {
            regions,
            shards,
            cells: topology.cells.iter().enumerate().map(|cell| draw_order(cell, 0)).collect(),
        }
    }
}

impl Roles {
    fn new(topology: Arc<Topology>, (step, orders): (u64, Arc<Orders>), active: Bitmap) -> Self {
        let is_active = |validator: &ValidatorIndex| active.contains(*validator);
        let aggregator_count = topology.redundancy + STANDBY_AGGREGATOR_COUNT;
        let min_merger_count = match topology.rule_size {
            LARGE_SET_SIZE.. => 8,
            // The other regions split a global merge. One merger that all of them borrow could get every share.
            _ if topology.is_merge_global => 1,
            _ => 2,
        };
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
            let mut combiners =
                extend_distinct(&assign(order, topology.get_combiner_count(), &active), [], 0);
            let mut standby =
                Vec::from_iter(order.iter().copied().filter(|member| !combiners.contains(member)));
            standby.sort_by_key(|member| !is_active(member));
            combiners.extend(standby);
            ShardRoles { combiners }
        });
        let shards = shards.collect();
        let repairers = regions.iter().map(|region| region.repairers.clone());
        let assign_in_cell = |cell: usize, count| assign(&orders.cells[cell], count, &active);
        let relays =
            Relays::new(topology.clone(), (get_term(step, 0, &topology), &active), repairers, assign_in_cell);
        Self { topology, step, orders, active, regions, shards, relays }
    }

    /// The position of `validator` among the mergers of its own region.
    pub fn get_merger_rank(&self, validator: ValidatorIndex) -> Option<usize> {
        self.regions[self.topology.get_region(validator)].mergers.iter().position(|&other| other == validator)
    }

    pub fn iter_combiners(&self, shard: usize) -> impl Iterator<Item = ValidatorIndex> + '_ {
        self.shards[shard].combiners.iter().copied().take(self.topology.get_combiner_count())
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
        let group =
            rotate(&self.topology.groups[group_index], get_term(self.step, group_index, &self.topology));
        let mut group: Vec<_> = group.into_iter().filter(|&member| self.active.contains(member)).collect();
        // The full certificate then reaches each owner on two paths, and no merge waits behind a check.
        group.sort_by_key(|&member| {
            (
                self.is_combiner(member) || self.is_aggregator(member),
                self.get_merger_rank(member).or(self.get_aggregator_rank(member)).is_some(),
            )
        });
        // Each group starts elsewhere, so that no validator checks the hedges of a whole shard.
        let shard = rotate(&self.shards[self.topology.get_shard(owner)].combiners, group_index as u64);
        let active = shard.iter().filter(|&&member| self.active.contains(member));
        extend_distinct(&group, active.chain(&shard).copied(), shard.len())
    }

    /// A standby aggregator, since a merge takes as many messages as the votes of a block.
    pub fn get_coordinator(&self, region: usize) -> ValidatorIndex {
        *self.regions[region].aggregators.last().expect("a region has a validator")
    }

    /// The validators to which a certificate goes from the one that formed it in `region`.
    pub fn iter_regional_recipients(&self, region: usize) -> impl Iterator<Item = ValidatorIndex> + '_ {
        let combiners =
            self.iter_all_combiners().filter(move |&combiner| self.topology.get_region(combiner) == region);
        combiners.chain(self.iter_all_aggregators())
    }

    /// The validators that get each certificate from `validator` whether or not they sent it anything.
    pub fn get_downstream(&self, validator: ValidatorIndex) -> Vec<ValidatorIndex> {
        let (mut recipients, region) = (Vec::new(), self.topology.get_region(validator));
        if self.is_aggregator(validator) {
            recipients.extend(self.iter_regional_recipients(region));
        }
        if self.is_combiner(validator) {
            recipients.extend(&self.topology.shards[self.topology.get_shard(validator)].members);
        }
        recipients
    }

    /// The regions to whose coordinators `merger` reports. A region with few mergers may be unable to split the merge
    /// after losing one, so all mergers serve it.
    pub fn list_served_regions(&self, merger: ValidatorIndex) -> Vec<usize> {
        let mut regions = Vec::from_iter(0..self.regions.len());
        let is_merger = self.regions.iter().any(|region| region.mergers.contains(&merger));
        regions.retain(|&region| {
            let mergers = &self.regions[region].mergers;
            let is_served = mergers.contains(&merger) || mergers.len() <= SMALL_MERGER_COUNT;
            is_merger && if self.topology.is_merge_global { region == 0 } else { is_served }
        });
        regions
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

    pub fn get_view(&self) -> View {
        self.view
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
        let step =
            view.0 / (self.topology.get_term_views() / count_regional_roles(&self.topology) as u64).max(1);
        let mut computed = self.computed.borrow_mut();
        if let Some(roles) = computed.iter().find(|roles| roles.step == step && roles.active == *active) {
            return roles.clone();
        }
        let orders = computed.iter().find(|roles| roles.step == step).map(|roles| roles.orders.clone());
        let orders = orders.unwrap_or_else(|| Arc::new(Orders::new(&self.topology, step)));
        computed.truncate(Self::CAPACITY);
        computed.push_front(Arc::new(Roles::new(self.topology.clone(), (step, orders), active.clone())));
        computed[0].clone()
    }

    pub fn get_current(&self) -> Arc<Roles> {
        self.get(self.view)
    }
}
