//! The tree of each stripe, as one validator sees it.
//!
//! ```text
//! proposer -> the stripe's relay in its region -> its relay in each other region
//! each of those relays -> the stripe's relay in each cell of the region -> validator
//! ```
//!
//! A validator's own role decides what it passes on, and no message does. Parity stripes end at the regions' relays.

use std::{cmp::Reverse, collections::BTreeSet, sync::Arc};

use tiercert_types::{ValidatorIndex, View};

use super::sources::list_batch_relays;
use crate::{
    chain::Chain,
    coding::{MAX_STRIPE_COUNT, StripeSet},
    config::Config,
    message::{BatchId, Sequence, Transit, VerifiedProposal},
    overlay::{context::Context, relays::Lanes, roles::Roles},
    topology::Topology,
};

const MAX_CHEAP_BODY_BYTES: u32 = 256 << 10;
/// A certificate may have all shards of one region, and only the first of a working one.
const MAX_SIGNER_RATIO: usize = 16;

/// Returns the regions that this validator reaches sooner through another one. That one is nearer, so it has failed
/// if the latest certificate has a much smaller part of its validators.
pub fn plan_transits(chain: &Chain, context: &Context) -> Vec<Transit> {
    let (config, proofs) = (&context.config, chain.get_tree().iter_proofs());
    let latest = proofs
        .max_by_key(|proof| proof.statement.get_view())
        .cloned()
        .or_else(|| chain.iter_preliminary().last());
    let find_transit = |destination| context.delays.find_transit(config.region, destination);
    let compute_percentage = |region: usize| {
        let members = &config.topology.regions[region];
        let signers = members.iter().filter(|&&member| {
            latest.as_ref().is_some_and(|latest| latest.aggregate.signers.contains(member))
        });
        100 * signers.count() / members.len()
    };
    let transits = (0..config.topology.region_count).filter_map(|destination| {
        let via = find_transit(destination).filter(|&via| {
            find_transit(via).is_none()
                && MAX_SIGNER_RATIO * compute_percentage(via) >= compute_percentage(destination)
        })?;
        Some(Transit { via: via as u32, destination: destination as u32 })
    });
    transits.collect()
}

/// The relays of one body. Drawing them costs more than most of the steps that need them, so an assembly keeps them.
pub struct Route {
    roles: Arc<Roles>,
    /// Set for a batch.
    sequence: Option<Sequence>,
    lanes: Lanes,
    /// Those of this validator's region, and those of its cell unless that is the only one.
    relays: [ValidatorIndex; MAX_STRIPE_COUNT],
    cell_relays: Option<Vec<ValidatorIndex>>,
}

impl Route {
    fn new(
        roles: Arc<Roles>,
        proposal: &VerifiedProposal,
        batch_id: Option<BatchId>,
        config: &Config,
    ) -> Self {
        let (sequence, absent) = (batch_id.map(|id| id.sequence), proposal.absent.as_ref());
        let lanes = roles.relays.select_lanes(sequence.map_or(proposal.header.get_view(), View), absent);
        let cell_relays =
            roles.relays.list_cell_relays(config.topology.get_cell(config.index), absent, sequence);
        let route = Self { roles, sequence, lanes, relays: Default::default(), cell_relays };
        Self { relays: route.list_relays(config.region, &config.topology), ..route }
    }

    fn list_relays(&self, region: usize, topology: &Topology) -> [ValidatorIndex; MAX_STRIPE_COUNT] {
        self.sequence
            .and_then(|sequence| list_batch_relays(region, sequence, &self.roles, topology))
            .unwrap_or_else(|| self.roles.relays.list_relays(region, &self.lanes))
    }
}

pub struct Tree<'a> {
    pub context: &'a Context,
    pub proposal: Arc<VerifiedProposal>,
    /// Set if `proposal` only describes the route of this batch.
    pub batch_id: Option<BatchId>,
    route: Arc<Route>,
    /// This validator's cell.
    cell: usize,
}

impl<'a> Tree<'a> {
    /// Updates `cached_route` if the roles of the view have changed.
    pub fn new(
        proposal: &Arc<VerifiedProposal>,
        batch_id: Option<BatchId>,
        cached_route: &mut Option<Arc<Route>>,
        context: &'a Context,
    ) -> Self {
        let (config, roles) = (&context.config, context.get_roles(proposal.header.get_view()));
        cached_route.take_if(|route| !Arc::ptr_eq(&route.roles, &roles));
        let route = cached_route
            .get_or_insert_with(|| Arc::new(Route::new(roles, proposal, batch_id, config)))
            .clone();
        Self {
            context,
            proposal: proposal.clone(),
            batch_id,
            route,
            cell: config.topology.get_cell(config.index),
        }
    }

    pub fn is_local(&self, peer: ValidatorIndex) -> bool {
        self.context.config.is_region_member(peer)
    }

    /// The next of `relays` replaces one that refuses connections, which is the only failure that all peers see alike.
    fn select_relay(&self, relays: &[ValidatorIndex], index: usize) -> ValidatorIndex {
        let index = self.proposal.layout.get_position(index);
        let mut candidates = (index..index + relays.len()).map(|position| relays[position % relays.len()]);
        candidates
            .find(|&relay| !self.context.failures.is_unreachable(relay))
            .unwrap_or(relays[index % relays.len()])
    }

    /// The relay of stripe `index` in this region.
    pub fn get_relay(&self, index: usize) -> ValidatorIndex {
        self.select_relay(&self.route.relays, index)
    }

    /// The relay of stripe `index` in a cell that has `cell_relays`.
    fn select_cell_relay(
        &self,
        cell_relays: Option<&[ValidatorIndex]>,
        index: usize,
    ) -> Option<ValidatorIndex> {
        (index < self.proposal.layout.get_spread_count())
            .then(|| self.select_relay(cell_relays.unwrap_or(&self.route.relays), index))
    }

    fn get_own_cell_relay(&self, index: usize) -> Option<ValidatorIndex> {
        self.select_cell_relay(self.route.cell_relays.as_deref(), index)
    }

    /// The stripes that `relay` sends to this validator's cell.
    pub fn get_cell_stripes(&self, relay: ValidatorIndex) -> StripeSet {
        if !self.route.cell_relays.as_deref().unwrap_or(&self.route.relays).contains(&relay) {
            return StripeSet::default();
        }
        let indices = 0..self.proposal.layout.get_spread_count();
        indices.filter(|&index| self.get_own_cell_relay(index) == Some(relay)).collect()
    }

    /// Splits `stripes` into those of single messages. On a crowded host, a message has all that are of one segment.
    pub fn split_into_messages(&self, stripes: StripeSet) -> Vec<StripeSet> {
        let has_relays = self.route.roles.relays.get_cell_relays(self.cell).is_some();
        if !(has_relays && self.context.config.topology.is_host_cell(self.cell)) {
            return stripes.iter().map(|index| StripeSet::from_iter([index])).collect();
        }
        self.proposal
            .layout
            .iter_segments()
            .map(|segment| segment & stripes)
            .filter(|part| !part.is_empty())
            .collect()
    }

    /// Whether `peer` is in this validator's cell, and that is on one host.
    pub fn shares_host(&self, peer: ValidatorIndex) -> bool {
        let topology = &self.context.config.topology;
        topology.get_cell(peer) == self.cell && topology.is_host_cell(self.cell)
    }

    /// The other members of this validator's cell that need the block. Each relay counts down from itself, so that few
    /// send to one member's link at a time. Counting up would align relays that get their stripes one after another.
    ///
    /// A small body congests no link within a host. There all relays use one order, so that the first members vote early.
    pub fn list_members(&self) -> Vec<ValidatorIndex> {
        let config = &self.context.config;
        let mut members = config.get_cell_members().to_vec();
        members.retain(|member| ![config.index, self.proposal.header.get_proposer()].contains(member));
        if !(self.is_repair_cheap() && config.topology.is_host_cell(self.cell)) {
            members.sort_unstable_by_key(|&member| (member > config.index, Reverse(member)));
        }
        members
    }

    /// The regions that get the block from this one, along the detours if `takes_detour`.
    fn iter_next_regions(&self, takes_detour: bool) -> impl Iterator<Item = usize> {
        let config = &self.context.config;
        let origin = config.topology.get_region(self.proposal.header.get_proposer());
        (0..config.topology.region_count).filter(move |&region| {
            let upstream = self.proposal.find_transit(region).filter(|_| takes_detour).unwrap_or(origin);
            ![origin, config.region].contains(&region) && upstream == config.region
        })
    }

    /// Returns the relays of other regions to which this region's relay passes stripe `index`.
    ///
    /// A third of the parity takes the detours with the data. The rest goes directly, and so does all of it if that
    /// restores the body without the transit region. The first stripe takes both ways, so that a failed transit
    /// region leaves no validator without a sign of the block.
    pub fn list_remote_relays(&self, index: usize) -> Vec<ValidatorIndex> {
        let layout = &self.proposal.layout;
        let ((width, parity_count), position) = (layout.get_segment_shape(), layout.get_position(index));
        let mut regions =
            BTreeSet::from_iter(self.iter_next_regions(position < width + parity_count.div_ceil(3)));
        regions.extend(
            self.iter_next_regions(false)
                .filter(|_| index == 0 || (position >= width && parity_count >= width)),
        );
        regions
            .into_iter()
            .map(|region| {
                self.select_relay(&self.route.list_relays(region, &self.context.config.topology), index)
            })
            .collect()
    }

    /// Likewise for the relays of this region's cells.
    pub fn list_cell_relays(&self, index: usize) -> Vec<ValidatorIndex> {
        let config = &self.context.config;
        let relays = self.route.roles.relays.get_cells(config.region).iter().filter_map(|&cell| {
            let cell_relays = self.route.roles.relays.list_cell_relays(
                cell,
                self.proposal.absent.as_ref(),
                self.route.sequence,
            );
            self.select_cell_relay(cell_relays.as_deref(), index)
        });
        relays.filter(|relay| ![config.index, self.proposal.header.get_proposer()].contains(relay)).collect()
    }

    /// Whether this validator shares its link with the proposer of a large body, for which other regions wait.
    pub fn competes_with_upload(&self) -> bool {
        self.shares_host(self.proposal.header.get_proposer())
            && !self.is_repair_cheap()
            && self.route.roles.relays.get_cell_relays(self.cell).is_some()
            && self.context.config.topology.region_count > 1
    }

    /// Whether a few more copies of the body add little to what its region sends anyway, so that a repair need not
    /// wait until a relay has certainly failed.
    pub fn is_repair_cheap(&self) -> bool {
        self.route.roles.relays.get_cell_relays(self.cell).is_some()
            && self.proposal.layout.body_bytes <= MAX_CHEAP_BODY_BYTES
    }

    /// One repairer of each region that gets the block from this one, if this validator is a repairer.
    pub fn list_next_repairers(&self) -> Vec<ValidatorIndex> {
        let Some(rank) = self.find_rank(self.get_repairers()) else { return Vec::new() };
        let select_repairer = |region| {
            let repairers = self.route.roles.relays.get_repairers(region);
            // No repairer of a small region gets two copies.
            let count = repairers.len().max(self.get_repairers().len()) as u64;
            repairers.get((rank.wrapping_add(self.proposal.header.view) % count) as usize).copied()
        };
        self.iter_next_regions(true).filter_map(select_repairer).collect()
    }

    pub fn get_repairers(&self) -> &[ValidatorIndex] {
        self.route.roles.relays.get_repairers(self.context.config.region)
    }

    /// The repairers of this region that do not get stripe `index` from this validator as members of its cell.
    pub fn list_unserved_repairers(&self, index: usize) -> Vec<ValidatorIndex> {
        let config = &self.context.config;
        let serves_cell = self.get_own_cell_relay(index) == Some(config.index);
        let is_served = |repairer| {
            repairer == self.proposal.header.get_proposer()
                || (serves_cell && config.topology.get_cell(repairer) == self.cell)
        };
        self.get_repairers().iter().copied().filter(|&repairer| !is_served(repairer)).collect()
    }

    pub fn get_cell_repairers(&self) -> &[ValidatorIndex] {
        self.route.roles.relays.get_cell_repairers(self.cell)
    }

    /// This validator's position among `repairers`.
    pub fn find_rank(&self, repairers: &[ValidatorIndex]) -> Option<u64> {
        repairers.iter().position(|&repairer| repairer == self.context.config.index).map(|rank| rank as u64)
    }

    /// The peers to which this validator announces each complete body.
    pub fn list_dependents(&self) -> Vec<ValidatorIndex> {
        self.route.roles.relays.list_dependents(self.context.config.index)
    }

    /// The cells' relays to which this validator pushes the lost stripe `index`. Each gets it from the first of its
    /// repairers that is not the failed relay. A repairer restores the stripe itself.
    pub fn list_repaired_relays(&self, index: usize) -> Vec<ValidatorIndex> {
        let (repairers, dependents) = (self.get_repairers(), self.list_dependents());
        let mut relays = self.list_cell_relays(index);
        relays.retain(|relay| dependents.contains(relay) && !repairers.contains(relay));
        let unavailable = [self.get_relay(index), self.proposal.header.get_proposer()];
        let earlier = repairers.iter().take_while(|&&repairer| repairer != self.context.config.index);
        for &repairer in earlier.filter(|repairer| !unavailable.contains(repairer)) {
            let served = self.route.roles.relays.list_dependents(repairer);
            relays.retain(|relay| !served.contains(relay));
        }
        relays
    }

    /// Whether a role of `peer` has it announce stripe `index`.
    pub fn is_expected_source(&self, peer: ValidatorIndex, index: usize) -> bool {
        let region = self.context.config.topology.get_region(peer);
        self.route.roles.relays.get_repairers(region).contains(&peer)
            || self.get_cell_repairers().contains(&peer)
            || [self.get_relay(index), self.proposal.header.get_proposer()].contains(&peer)
    }
}
