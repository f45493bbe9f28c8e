//! Clusters with cut or slow links, for the tests of `quorum_margin` and of draining.

use std::{
    cell::{Cell, RefCell},
    ops::Range,
    rc::Rc,
};

use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use tiercert_protocol::{Fact, Message, SurveyStep};
use tiercert_sim::{Config, MILLISECOND, ProcessId, SECOND, Simulation, Traffic, Violation};
use tiercert_types::get_fault_bound;

use crate::support::*;

/// Among 17 validators in alternating regions, a link that joins two role holders of a shard, and f others.
pub const ROLE_LINK_CASES: [([ProcessId; 2], [ProcessId; 5]); 6] = [
    ([8, 2], [7, 11, 12, 13, 14]),
    ([10, 1], [4, 7, 8, 12, 13]),
    ([10, 4], [0, 3, 6, 11, 14]),
    ([14, 2], [4, 8, 11, 13, 15]),
    ([14, 8], [1, 3, 4, 9, 13]),
    ([15, 12], [4, 6, 8, 11, 16]),
];

pub struct LinkCase {
    pub config: Config,
    /// The links to cut.
    pub links: Vec<(ProcessId, ProcessId)>,
    /// All validators, those with the most working links first.
    pub candidates: Vec<ProcessId>,
}

/// Up to 16 validators.
pub fn create_random_case(seed: u64) -> LinkCase {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let validator_count = [4, 5, 7, 7, 10, 13, 16][seed as usize % 7];
    let regions =
        (0..validator_count).map(|index| if index < 3 { index } else { rng.random_range(0..3) }).collect();
    let mut candidates = Vec::from_iter(0..validator_count);
    candidates.shuffle(&mut rng);
    let (probability, members) =
        (rng.random_range(0.1..0.6), &candidates[rng.random_range(0..=get_fault_bound(validator_count))..]);
    let pairs = members.iter().flat_map(|&first| members.iter().map(move |&second| (first, second)));
    let links =
        Vec::from_iter(pairs.filter(|(first, second)| first < second && rng.random_bool(probability)));
    candidates
        .sort_by_key(|&process| links.iter().filter(|link| link.0 == process || link.1 == process).count());
    let config = Config { seed, regions, ..Config::new(validator_count) };
    LinkCase { config, links, candidates }
}

/// The first t validators form a ring, in which each reaches only those within `max_distance`. The last f reach all.
pub fn create_ring_case(validator_count: usize, max_distance: usize) -> LinkCase {
    let threshold = validator_count - get_fault_bound(validator_count);
    let pairs = (0..threshold).flat_map(|first| (first + 1..threshold).map(move |second| (first, second)));
    let links = Vec::from_iter(
        pairs.filter(|(first, second)| (second - first).min(threshold + first - second) > max_distance),
    );
    let config = Config {
        regions: (0..validator_count).map(|index| index % 3).collect(),
        ..Config::new(validator_count)
    };
    LinkCase { config, links, candidates: (0..validator_count).rev().collect() }
}

pub fn start_cluster_with_cut_links(
    config: Config,
    links: &[(ProcessId, ProcessId)],
) -> Result<Simulation, Violation> {
    let mut simulation = start_cluster(config)?;
    for &(first, second) in links {
        drop_traffic(&mut simulation, &[first], &[second], &Traffic::ALL);
        drop_traffic(&mut simulation, &[second], &[first], &Traffic::ALL);
    }
    Ok(simulation)
}

/// Cuts each link with `probability`, and returns those links with the lower index first.
pub fn cut_random_links(simulation: &mut Simulation, probability: f64) -> Vec<(ProcessId, ProcessId)> {
    let (validator_count, mut rng) =
        (simulation.processes.len(), ChaCha8Rng::seed_from_u64(simulation.config.seed));
    let pairs = (0..validator_count).flat_map(|second| (0..second).map(move |first| (first, second)));
    let links = Vec::from_iter(pairs.filter(|_| rng.random_bool(probability)));
    for group in links.chunk_by(|first, second| first.1 == second.1) {
        let peers = Vec::from_iter(group.iter().map(|link| link.0));
        drop_traffic(simulation, &peers, &[group[0].1], &Traffic::ALL);
        drop_traffic(simulation, &[group[0].1], &peers, &Traffic::ALL);
    }
    links
}

/// Cuts the links between processes that are equal modulo `group_count`.
pub fn cut_links_within_groups(simulation: &mut Simulation, group_count: usize) {
    for first in 0..group_count {
        let group = Vec::from_iter((first..simulation.processes.len()).step_by(group_count));
        drop_traffic(simulation, &group, &group, &Traffic::ALL);
    }
}

/// Of 22 validators, each of 0 to 14 loses its links to 8 others among them. After a sweep the margin is 0.
pub fn start_cluster_with_ring(byzantine: &[ProcessId]) -> Result<Simulation, Violation> {
    let regions = (0..22).map(|index| index % 3).collect();
    let mut simulation = start_cluster(Config { regions, ..build_config(22, byzantine) })?;
    for first in 0..15 {
        let peers = Vec::from_iter((4..12).map(|step| (first + step) % 15));
        drop_traffic(&mut simulation, &[first], &peers, &Traffic::ALL);
    }
    Ok(simulation)
}

/// Of 22 validators, the first seven have no links among each other, which leaves a margin of at most 1.
pub fn start_cluster_with_cut_group(byzantine: &[usize]) -> Result<Simulation, Violation> {
    let regions = (0..22).map(|index| index % 3).collect();
    let mut simulation = start_cluster(Config { regions, ..build_config(22, byzantine) })?;
    let group = Vec::from_iter(0..7);
    drop_traffic(&mut simulation, &group, &group, &Traffic::ALL);
    simulation.run_for(40 * SECOND)?;
    Ok(simulation)
}

/// Of 22 validators, region 0 has the seven in `byzantine`, and seven without links among each other. The margin is at most 2,
/// which it reaches if five of that group count as down, since a single failed link lowers nothing.
pub fn start_cluster_with_cut_group_in_one_region(byzantine: Range<usize>) -> Result<Simulation, Violation> {
    let regions = (0..22).map(|index| if index < 14 { 0 } else { 1 + index % 2 }).collect();
    let group = Vec::from_iter((0..14).filter(|process| !byzantine.contains(process)));
    let mut simulation = start_cluster(Config { regions, ..build_config(22, &Vec::from_iter(byzantine)) })?;
    drop_traffic(&mut simulation, &group, &group, &Traffic::ALL);
    simulation.run_for(40 * SECOND)?;
    Ok(simulation)
}

/// Validators 0 and 1 of 22 form a region whose one-way delay to the others rises from 150 ms to `delay_ms`.
pub fn start_cluster_with_slow_region(seed: u64, delay_ms: u64) -> Result<Simulation, Violation> {
    let regions = (0..22).map(|index| if index < 2 { 2 } else { index % 2 }).collect();
    let delays_ms = vec![vec![0, 150, 150], vec![150, 0, 150], vec![150, 150, 0]];
    let config = Config { seed, regions, delays_ms, models_connections: true, ..Config::new(22) };
    let mut simulation = start_cluster(config)?;
    for slow_process in 0..2 {
        for other_process in 2..22 {
            simulation.network.set_delay_us(slow_process, other_process, delay_ms * MILLISECOND);
            simulation.network.set_delay_us(other_process, slow_process, delay_ms * MILLISECOND);
        }
    }
    Ok(simulation)
}

/// 22 validators in three alternating regions that are `delay_ms` apart.
pub fn start_cluster_with_equal_delays(seed: u64, delay_ms: u64) -> Result<Simulation, Violation> {
    let regions = (0..22).map(|index| index % 3).collect();
    let delays_ms =
        vec![vec![0, delay_ms, delay_ms], vec![delay_ms, 0, delay_ms], vec![delay_ms, delay_ms, 0]];
    let config = Config { seed, regions, delays_ms, models_connections: true, ..Config::new(22) };
    start_cluster(config)
}

/// Sets the one-way delay between regions 0 and 1, where the region of a process is its index modulo 3.
pub fn set_path_delay(simulation: &mut Simulation, delay_ms: u64) {
    for first in (0..simulation.processes.len()).step_by(3) {
        for second in (1..simulation.processes.len()).step_by(3) {
            simulation.network.set_delay_us(first, second, delay_ms * MILLISECOND);
            simulation.network.set_delay_us(second, first, delay_ms * MILLISECOND);
        }
    }
}

/// Returns a copy of `message` without its groups of [`Fact::Unreached`], or `None` if it has none.
pub fn remove_unreached_groups(message: &Message) -> Option<Message> {
    let Message::Survey { step, certificates } = message else { return None };
    let mut step = step.clone();
    let (SurveyStep::Answers { groups, .. } | SurveyStep::Result { groups, .. }) = &mut step else {
        return None;
    };
    let removed_count = groups.extract_if(.., |group| matches!(group.fact, Fact::Unreached { .. })).count();
    (removed_count > 0).then(|| Message::Survey { step, certificates: certificates.clone() })
}

/// Returns a copy of a survey's result without [`Fact::PartiallyConnectedVoter`], or `None` for any other `message`.
pub fn remove_partially_connected_voters(message: &Message) -> Option<Message> {
    let Message::Survey { step: SurveyStep::Result { path, groups }, certificates } = message else {
        return None;
    };
    let groups = groups.iter().filter(|group| group.fact != Fact::PartiallyConnectedVoter);
    let step = SurveyStep::Result { path: path.clone(), groups: groups.cloned().collect() };
    Some(Message::Survey { step, certificates: certificates.clone() })
}

/// Drops each message of `byzantine` for which `replace` returns another. The returned function sends those.
pub fn replace_messages(
    simulation: &mut Simulation,
    byzantine: Vec<ProcessId>,
    replace: fn(&Message) -> Option<Message>,
) -> impl Fn(&mut Simulation) + use<> {
    let (replacements, is_replaced) = (Rc::new(RefCell::new(Vec::new())), Rc::new(Cell::new(false)));
    let (replacement_sink, flag_sink) = (replacements.clone(), is_replaced.clone());
    simulation.observer = Some(Box::new(move |_, sender, recipients, message| {
        let replacement = replace(message).filter(|_| byzantine.contains(&sender));
        flag_sink.set(replacement.is_some());
        replacement_sink
            .borrow_mut()
            .extend(replacement.map(|message| (sender, recipients.to_vec(), message)));
    }));
    simulation.network.filter = Some(Box::new(move |_| !is_replaced.get()));
    move |simulation| {
        for (sender, recipients, message) in replacements.take() {
            for recipient in recipients {
                simulation.inject_message(to_index(sender), recipient.as_usize(), message.clone());
            }
        }
    }
}
