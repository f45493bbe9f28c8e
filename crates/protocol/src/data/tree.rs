//! The tree of each stripe.
//!
//! ```text
//! proposer -> the stripe's relay in each region -> its relay in each cell -> validator
//!                           |-> the region's repairers
//! ```
//!
//! A region whose shortest path from the proposer leads through another region is served by that region's relays.
//! Parity stripes end at the repairers, which take the place of a relay whose data stripe did not come.

use tiercert_types::{Statement, ValidatorIndex};

use crate::{
    message::{Hop, Transit, VerifiedProposal},
    overlay::{
        context::Context,
        roles::{REPAIRER_COUNT, Roles},
    },
};

/// From this many skipped views on, a proposal also goes to relays that change with every view.
const ROTATION_SKIP_COUNT: usize = 3;

fn count_skips(proposal: &VerifiedProposal) -> usize {
    proposal.proofs.iter().filter(|proof| matches!(proof.statement, Statement::Skip { .. })).count()
}

/// Whether `sender` may have this validator act at level `hop`, which multiplies what `sender` sent.
pub fn is_upstream(proposal: &VerifiedProposal, sender: ValidatorIndex, hop: Hop, context: &Context) -> bool {
    let (config, roles) = (&context.config, context.get_roles(proposal.header.get_view()));
    let region = config.topology.get_region(sender);
    let is_relay = roles.regions[region].relays.contains(&sender);
    proposal.layout.is_relayable(&config.parameters)
        && match hop {
            Hop::Direct => true,
            Hop::Shard => {
                region == config.region
                    && (is_relay
                        || roles.get_aggregator_rank(sender).is_some()
                        || count_skips(proposal) >= ROTATION_SKIP_COUNT)
            }
            Hop::Region => {
                sender == proposal.header.get_proposer()
                    || (is_relay && proposal.find_transit(config.region) == Some(region))
            }
        }
}

/// Returns the regions that this validator reaches sooner through another one.
pub fn plan_transits(context: &Context) -> Vec<Transit> {
    let (config, delays) = (&context.config, &context.delays);
    let find_transit = |destination| delays.find_transit(config.region, destination);
    let transits = (0..config.topology.region_count).filter_map(|destination| {
        let via = find_transit(destination).filter(|&via| find_transit(via).is_none())?;
        Some(Transit { via: via as u32, destination: destination as u32 })
    });
    transits.collect()
}

/// Returns each stripe that the proposer sends with its recipients, the most urgent first.
pub fn list_first_hops(proposal: &VerifiedProposal, context: &Context) -> Vec<(usize, Vec<ValidatorIndex>)> {
    let (config, view) = (&context.config, proposal.header.get_view());
    let (roles, layout) = (context.get_roles(view), &proposal.layout);
    let get_delay_us = |region: usize| {
        let served = proposal.iter_destinations(region).chain([region]);
        served.map(|destination| context.delays.get_delay_us(config.region, destination)).max()
    };
    let mut regions: Vec<_> = (0..roles.regions.len()).collect();
    regions.sort_by_key(|&region| (region == config.region, std::cmp::Reverse(get_delay_us(region))));
    let (direct, indirect): (Vec<usize>, Vec<usize>) =
        regions.iter().partition(|&&region| proposal.find_transit(region).is_none());
    let (data, parity) = (0..layout.get_data_count(), layout.get_data_count()..layout.hashes.len());
    // The direct parity shows a region the block even if its transit region fails.
    let rounds = [(&direct, data.clone()), (&direct, parity.clone()), (&indirect, parity)];
    let mut hops = Vec::new();
    for (regions, indices) in rounds {
        for &region in regions {
            let relays = &roles.regions[region].relays;
            hops.extend(indices.clone().map(|index| (index, vec![context.select_relay(relays, index)])));
        }
    }
    // Roles change only with a prepared block, which failed relays would prevent.
    let skip_count = count_skips(proposal);
    for region in regions.into_iter().filter(|_| skip_count > 0) {
        for index in data.clone() {
            let mut relays = vec![context.select_relay(&roles.regions[region].aggregators, index)];
            if skip_count >= ROTATION_SKIP_COUNT {
                let members = &config.topology.regions[region];
                relays.push(context.select_relay(members, (view.0 % members.len() as u64) as usize + index));
            }
            hops.push((index, relays));
        }
    }
    hops
}

/// Returns where a stripe goes from a validator that acts at level `hop`, and has acted at `previous_hop` before.
pub fn list_next_hops(
    proposal: &VerifiedProposal,
    index: usize,
    (previous_hop, hop): (Hop, Hop),
    context: &Context,
) -> Vec<(Vec<ValidatorIndex>, Hop)> {
    let view = proposal.header.get_view();
    let (config, roles) = (&context.config, context.get_roles(view));
    let is_spread = index < proposal.layout.get_spread_count();

    let (mut hops, mut is_cell_relay) = (Vec::new(), hop == Hop::Shard);
    if hop == Hop::Region {
        // A repairer has no connection to the relays there, and they have their own parity.
        let is_relay = roles.regions[config.region].relays.contains(&config.index);
        let destinations = proposal.iter_destinations(config.region).filter(|_| is_relay);
        hops.push((
            destinations.map(|region| context.select_relay(&roles.regions[region].relays, index)).collect(),
            Hop::Region,
        ));
        let cells = roles.iter_cells(config.region).filter(|_| is_spread);
        let mut relays: Vec<_> =
            cells.map(|cell| context.select_relay(&cell.relays, cell.get_relay_index(index, view))).collect();
        // The only cell of a region needs no relay of its own.
        is_cell_relay = relays.len() == 1 || relays.contains(&config.index);
        relays.retain(|&relay| relay != config.index && roles.iter_cells(config.region).count() > 1);
        hops.push((relays, Hop::Shard));
        hops.push((roles.iter_repairers(config.region).collect(), Hop::Direct));
    }
    if is_cell_relay && previous_hop == Hop::Direct {
        let members = &config.topology.cells[config.topology.get_cell(config.index)].members;
        let is_served = |member| hop == Hop::Region && roles.get_repairer_rank(member).is_some();
        hops.push((members.iter().copied().filter(|&member| !is_served(member)).collect(), Hop::Direct));
    }
    hops
}

/// Returns the repairers of the regions that get the stripes through this validator's region.
pub fn list_served_repairers(proposal: &VerifiedProposal, context: &Context) -> Vec<ValidatorIndex> {
    let roles = context.get_roles(proposal.header.get_view());
    let destinations = proposal.iter_destinations(context.config.region);
    destinations.flat_map(|region| roles.iter_repairers(region)).collect()
}

/// Returns the peers that a relay or a repairer asks for missing stripes in its `attempt`, or none if any will do.
pub fn list_sources(
    proposal: &VerifiedProposal,
    attempt: usize,
    roles: &Roles,
    context: &Context,
) -> Vec<ValidatorIndex> {
    let config = &context.config;
    let select_repairer = |region| {
        context.select(
            &roles.iter_repairers(region).collect::<Vec<_>>(),
            config.index.as_usize() + attempt,
            1,
        )
    };
    match (roles.get_repairer_rank(config.index), proposal.find_transit(config.region)) {
        _ if attempt >= 2 * REPAIRER_COUNT => Vec::new(),
        (None, _) => select_repairer(config.region),
        (Some(_), Some(via)) if attempt == 0 => select_repairer(via),
        (Some(_), None) if attempt == 0 => vec![proposal.header.get_proposer()],
        // The proposer may have failed while it was sending, so any region may be the only one with a stripe.
        (Some(_), _) => (0..roles.regions.len())
            .filter(|&other| other != config.region)
            .flat_map(select_repairer)
            .collect(),
    }
}
