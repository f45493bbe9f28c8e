//! Who may be the source of a lane, and who relays its batches in a small region.

use tiercert_types::ValidatorIndex;

use crate::{coding::MAX_STRIPE_COUNT, config::Config, overlay::roles::Roles, topology::Topology};

/// The regular source of a region and its standbys.
pub const CANDIDATE_COUNT: usize = 3;
/// In a smaller region, the source is a relay too.
const MIN_REGION_SIZE_WITH_SPARE: usize = 4;

/// The first standby aggregators, which have no other work. The regular source comes first.
pub fn iter_sources<'a>(
    region: usize,
    roles: &'a Roles,
    topology: &Topology,
) -> impl Iterator<Item = ValidatorIndex> + use<'a> {
    let aggregators = &roles.regions[region].aggregators;
    aggregators.iter().copied().cycle().skip(topology.redundancy).take(CANDIDATE_COUNT.min(aggregators.len()))
}

pub fn is_source(validator: ValidatorIndex, roles: &Roles, topology: &Topology) -> bool {
    iter_sources(topology.get_region(validator), roles, topology).any(|source| source == validator)
}

/// The number of relays in a region of the mean size, or `None` if batches take the relays of blocks.
pub fn count_batch_relays(topology: &Topology) -> Option<usize> {
    let size = topology.get_mean_region_size();
    (topology.rule_size / topology.region_count <= MAX_STRIPE_COUNT)
        .then_some(size - usize::from(size >= MIN_REGION_SIZE_WITH_SPARE))
}

/// Returns the relay of each stripe of the batch with `sequence`. All members but the source take turns, since the
/// busiest uplink limits the throughput. The pairs of relays in two regions are the same for each `sequence`.
pub fn list_batch_relays(
    region: usize,
    sequence: u64,
    roles: &Roles,
    topology: &Topology,
) -> Option<[ValidatorIndex; MAX_STRIPE_COUNT]> {
    let relay_count = count_batch_relays(topology)?;
    let mut members = topology.regions[region].clone();
    let source =
        iter_sources(region, roles, topology).next().filter(|_| members.len() >= MIN_REGION_SIZE_WITH_SPARE);
    members.retain(|&member| Some(member) != source);
    let period = MAX_STRIPE_COUNT / relay_count * relay_count;
    Some(std::array::from_fn(|index| {
        let position = (index + (sequence % period as u64) as usize) % period % members.len();
        let mut candidates = members[position..].iter().chain(&members[..position]).chain(&source);
        *candidates.find(|&&member| roles.active.contains(member)).unwrap_or(&members[position])
    }))
}

/// The validators with which this one exchanges the stripes of batches between small regions.
pub fn list_relay_peers(roles: &Roles, config: &Config) -> Vec<ValidatorIndex> {
    let topology = &config.topology;
    let iter_relays = |region| list_batch_relays(region, 0, roles, topology).into_iter().flatten();
    let mut peers = Vec::new();
    for region in 0..topology.region_count {
        let pairs = iter_relays(config.region).zip(iter_relays(region));
        peers.extend(pairs.filter(|(own, _)| *own == config.index).map(|(_, remote)| remote));
    }
    peers
}
