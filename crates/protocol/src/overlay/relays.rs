//! Who passes on each stripe of a block.
//!
//! A *lane* is one validator of each region. They keep connections to each other open, and carry one stripe index.
//! Each view draws one of a few lanes for each index. So faulty relays never hold all stripes for long, although
//! nobody detects them, and the change opens no connection. A proposal names the validators that its proposer
//! found absent, and its stripes take lanes without them.

use std::sync::Arc;

use tiercert_types::{Bitmap, ValidatorIndex, View};

use crate::{
    coding::{MAX_DATA_STRIPE_COUNT, MAX_STRIPE_COUNT},
    topology::Topology,
};

/// If a third of the validators fail, all repairers of a region do with a probability of 0.14%.
pub const REPAIRER_COUNT: usize = 6;
/// The most lanes of one stripe index. A *row* has one lane for each index.
const MAX_ROW_COUNT: usize = 4;
/// Within a host, messages cost more than bytes. So its cell has few relays, each with several stripes.
const HOST_RELAY_COUNT: usize = 3;
const HOST_REPAIRER_COUNT: usize = 8;

/// The finalizer of SplitMix64.
pub(super) fn mix_bits(key: u64) -> u64 {
    let key = key.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let key = (key ^ key >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    (key ^ key >> 27).wrapping_mul(0x94d0_49bb_1331_11eb)
}

fn draw_index(seed: u64, salt: usize, count: usize) -> usize {
    (mix_bits(seed << 16 | salt as u64) >> 32) as usize % count
}

/// Returns the member of `order` in `lane`. The substitute for an inactive one changes no other lane.
fn find_lane_member(order: &[ValidatorIndex], lane: u64, active: &Bitmap) -> ValidatorIndex {
    let position = (lane % order.len() as u64) as usize;
    let drawn = (0..order.len()).map(|attempt| draw_index(lane, attempt, order.len()));
    let positions =
        [position, position + MAX_DATA_STRIPE_COUNT].into_iter().chain(drawn).chain(0..order.len());
    let mut candidates = positions.map(|position| order[position % order.len()]);
    candidates.find(|&candidate| active.contains(candidate)).unwrap_or(order[position])
}

/// The lane of each stripe.
pub type Lanes = [usize; MAX_STRIPE_COUNT];

struct RegionRelays {
    /// The region's member of each lane, row by row.
    lanes: Vec<ValidatorIndex>,
    /// Likewise, without the substitutes for inactive ones, whose connections may still be opening.
    regular_lanes: Vec<ValidatorIndex>,
    repairers: Vec<ValidatorIndex>,
    cells: Vec<usize>,
}

pub struct Relays {
    topology: Arc<Topology>,
    /// Whether a view takes its lanes from several rows. The rows of small regions overlap, so that would give
    /// some validators several stripes and others none.
    mixes_rows: bool,
    regions: Vec<RegionRelays>,
    /// The repairers of each cell. The first ones are also its relays.
    cell_repairers: Vec<Vec<ValidatorIndex>>,
}

impl Relays {
    /// `assign_in_cell` returns the given number of active members of a cell.
    pub(super) fn new(
        topology: Arc<Topology>,
        (term, active): (u64, &Bitmap),
        repairers: impl Iterator<Item = Vec<ValidatorIndex>>,
        assign_in_cell: impl Fn(usize, usize) -> Vec<ValidatorIndex>,
    ) -> Self {
        let disjoint_count = (topology.get_mean_region_size() / MAX_STRIPE_COUNT).min(MAX_ROW_COUNT);
        let mixes_rows = disjoint_count > 1;
        let lane_count = MAX_STRIPE_COUNT * if mixes_rows { disjoint_count } else { MAX_ROW_COUNT };
        let build_region = |(region, repairers): (usize, _)| {
            let order = topology.spread_over_hosts(&topology.regions[region]);
            // Each term replaces one row.
            let lanes = (0..lane_count as u64)
                .map(|lane| term.wrapping_mul(MAX_STRIPE_COUNT as u64).wrapping_add(lane));
            RegionRelays {
                regular_lanes: lanes
                    .clone()
                    .map(|lane| order[(lane % order.len() as u64) as usize])
                    .collect(),
                lanes: lanes.map(|lane| find_lane_member(&order, lane, active)).collect(),
                repairers,
                cells: (0..topology.cells.len())
                    .filter(|&cell| topology.cells[cell].region == region)
                    .collect(),
            }
        };
        let regions: Vec<_> = repairers.enumerate().map(build_region).collect();
        let list_repairers = |cell: usize| match &regions[topology.cells[cell].region] {
            region if region.cells.len() == 1 => region.repairers.clone(),
            _ if topology.is_host_cell(cell) => assign_in_cell(cell, HOST_REPAIRER_COUNT),
            _ => assign_in_cell(cell, MAX_DATA_STRIPE_COUNT),
        };
        let cell_repairers = (0..topology.cells.len()).map(list_repairers).collect();
        Self { topology, mixes_rows, regions, cell_repairers }
    }

    /// A drawn lane with an `absent` member yields to an unused one without, the data stripes first. Lanes then have
    /// no member in common, so no proposer can put more than one stripe on a relay.
    pub fn select_lanes(&self, view: View, absent: Option<&Bitmap>) -> Lanes {
        let lane_count = self.regions[0].lanes.len();
        let drawn: Lanes = std::array::from_fn(|stripe| {
            let row =
                draw_index(view.0, if self.mixes_rows { stripe } else { 0 }, lane_count / MAX_STRIPE_COUNT);
            row * MAX_STRIPE_COUNT + stripe
        });
        let Some(absent) = absent.filter(|_| self.mixes_rows) else { return drawn };
        let is_intact = |lane: usize| {
            let mut members =
                self.regions.iter().flat_map(|region| [region.lanes[lane], region.regular_lanes[lane]]);
            !members.any(|member| absent.contains(member))
        };
        let lanes = (drawn[0]..lane_count).chain(0..drawn[0]);
        let mut spares = lanes.filter(|&lane| !drawn.contains(&lane) && is_intact(lane));
        let mut selected = drawn;
        for stripe in 0..MAX_STRIPE_COUNT {
            if is_intact(selected[stripe]) {
                continue;
            }
            if let Some(spare) = spares.next() {
                selected[stripe] = spare;
            } else if let Some(last) = (stripe..MAX_STRIPE_COUNT).rfind(|&other| is_intact(selected[other])) {
                selected.swap(stripe, last);
            }
        }
        selected
    }

    /// Returns the relay of each stripe.
    pub fn list_relays(&self, region: usize, lanes: &Lanes) -> [ValidatorIndex; MAX_STRIPE_COUNT] {
        lanes.map(|lane| self.regions[region].lanes[lane])
    }

    pub fn get_repairers(&self, region: usize) -> &[ValidatorIndex] {
        &self.regions[region].repairers
    }

    pub fn get_cells(&self, region: usize) -> &[usize] {
        &self.regions[region].cells
    }

    /// Returns the relays that take the data stripes in turn, or `None` for the only cell of a region, which the
    /// region's relays serve.
    pub fn get_cell_relays(&self, cell: usize) -> Option<&[ValidatorIndex]> {
        let count = if self.topology.is_host_cell(cell) { HOST_RELAY_COUNT } else { MAX_DATA_STRIPE_COUNT };
        (self.get_cells(self.topology.cells[cell].region).len() > 1)
            .then(|| &self.cell_repairers[cell][..count])
    }

    /// As [`Relays::get_cell_relays`], with the cell's further repairers in place of `absent` relays.
    ///
    /// On a crowded host, all repairers take turns by the `sequence` of a batch. A relay sends its stripes to every member, which
    /// would take more than the part of a busy host's cores that one thread gets.
    pub fn list_cell_relays(
        &self,
        cell: usize,
        absent: Option<&Bitmap>,
        sequence: Option<u64>,
    ) -> Option<Vec<ValidatorIndex>> {
        let (count, mut repairers) = (self.get_cell_relays(cell)?.len(), self.cell_repairers[cell].clone());
        let is_crowded =
            self.topology.is_host_cell(cell) && self.topology.cells[cell].members.len() > HOST_REPAIRER_COUNT;
        if let Some(sequence) = sequence.filter(|_| is_crowded) {
            let length = repairers.len();
            repairers.rotate_left((sequence % length as u64) as usize * count % length);
        }
        let is_absent = |validator: &ValidatorIndex| absent.is_some_and(|absent| absent.contains(*validator));
        let relays = &repairers[..count];
        let mut spares = repairers.iter().filter(|&spare| !relays.contains(spare) && !is_absent(spare));
        Some(
            relays
                .iter()
                .map(|relay| if is_absent(relay) { *spares.next().unwrap_or(relay) } else { *relay })
                .collect(),
        )
    }

    pub fn get_cell_repairers(&self, cell: usize) -> &[ValidatorIndex] {
        &self.cell_repairers[cell]
    }

    /// Returns the validators to which `repairer` announces a complete body: all other repairers of regions, and a
    /// third of those of its region's cells. So each of the latter hears from two.
    pub fn list_dependents(&self, repairer: ValidatorIndex) -> Vec<ValidatorIndex> {
        let RegionRelays { repairers, cells, .. } = &self.regions[self.topology.get_region(repairer)];
        let Some(rank) = repairers.iter().position(|&other| other == repairer) else { return Vec::new() };
        let step = repairers.len().div_ceil(2);
        let in_cells = cells
            .iter()
            .flat_map(|&cell| self.cell_repairers[cell].iter().skip((rank + cell) % step).step_by(step));
        in_cells.chain(self.regions.iter().flat_map(|region| &region.repairers)).copied().collect()
    }

    /// The peers to which `validator` sends stripes or announcements while nothing fails, other than as a proposer.
    pub fn list_peers(&self, validator: ValidatorIndex) -> Vec<ValidatorIndex> {
        let (home, cell) =
            (&self.regions[self.topology.get_region(validator)], self.topology.get_cell(validator));
        let mut peers = self.list_dependents(validator);
        for lane in (0..home.lanes.len()).filter(|&lane| home.lanes[lane] == validator) {
            let stripe = lane % MAX_STRIPE_COUNT;
            let cell_relays = home.cells.iter().filter_map(|&cell| self.get_cell_relays(cell));
            let cell_relays = cell_relays.filter(|_| stripe < MAX_DATA_STRIPE_COUNT);
            peers.extend(cell_relays.map(|relays| relays[stripe % relays.len()]));
            peers.extend(self.regions.iter().map(|region| region.lanes[lane]));
            peers.extend(&home.repairers);
        }
        if self.get_cell_relays(cell).is_none_or(|relays| relays.contains(&validator)) {
            peers.extend(&self.topology.cells[cell].members);
        }
        peers
    }

    /// The peers to which a proposer of `region` sends its block of `view`.
    pub fn list_proposer_peers(&self, region: usize, view: View, absent: &Bitmap) -> Vec<ValidatorIndex> {
        [&self.list_relays(region, &self.select_lanes(view, Some(absent))), self.get_repairers(region)]
            .concat()
    }
}
