//! On every set of cut or slow links that tests `quorum_margin`, an operator drains each validator before stopping it.

use rand::RngExt;
use tiercert_protocol::Message;
use tiercert_sim::{Config, MILLISECOND, ProcessId, SECOND, Simulation, Traffic, Violation};
use tiercert_types::{DrainError, development::Faults, get_fault_bound};

use crate::{drain_operator::Operator, link_faults::*, support::*, trials::run_trials};

/// G of `docs/promises.md`.
const MAX_REFUSAL_US: u64 = 3 * SECOND;
/// A whole cycle of the intermittent path.
const OBSERVATION_US: u64 = 12_500 * MILLISECOND;
/// Nine tenths of the slots of an observation.
const MIN_BLOCK_COUNT: usize = 22;

/// Returns for how long each validator refuses its clients in an observation without any drain.
fn measure_initial_refusals_us(operator: &mut Operator) -> Result<Vec<u64>, Violation> {
    operator.run_for(5 * SECOND)?;
    operator.take_refusal_times_us();
    operator.run_for(OBSERVATION_US)?;
    Ok(operator.take_refusal_times_us())
}

fn drain_and_stop(
    operator: &mut Operator,
    candidates: impl IntoIterator<Item = ProcessId>,
    group_size: usize,
) -> Result<usize, Violation> {
    let initial_times_us = measure_initial_refusals_us(operator)?;
    run_procedure(operator, &initial_times_us, candidates, group_size)
}

/// Drains `candidates` in groups of `group_size`, and stops each that is drained. A failure halves the size, and the
/// second failure of a single validator ends the procedure. Returns how many were stopped.
///
/// Neither a drain that succeeds nor a stop may cause a refusal on a validator that served its clients at first.
/// A failed drain may cause them for `MAX_REFUSAL_US`.
fn run_procedure(
    operator: &mut Operator,
    initial_times_us: &[u64],
    candidates: impl IntoIterator<Item = ProcessId>,
    mut group_size: usize,
) -> Result<usize, Violation> {
    let (mut candidates, mut stopped, mut failure_count) = (Vec::from_iter(candidates), Vec::new(), 0);
    let take_refusal_us = |operator: &mut Operator| {
        let times_us = operator.take_refusal_times_us().into_iter().zip(initial_times_us);
        times_us
            .filter(|(_, initial_us)| **initial_us == 0)
            .fold(0, |max_us, (time_us, _)| time_us.max(max_us))
    };
    while !candidates.is_empty() && failure_count < 2 {
        let group = Vec::from_iter(candidates.iter().copied().take(group_size));
        group.iter().for_each(|&process| operator.simulation.start_drain(process));
        let results = operator.wait_for_results(&group)?;
        let drained = group.iter().zip(&results).filter(|(_, result)| result.is_ok());
        let drained = Vec::from_iter(drained.map(|(&process, _)| process));
        let description =
            format!("{group:?} after {stopped:?}: {:?}", results.iter().find(|result| result.is_err()));
        let (mut refusal_us, mut max_refusal_us) = (take_refusal_us(operator), 0);
        if drained.len() < group.len() {
            max_refusal_us = MAX_REFUSAL_US;
            while refusal_us <= max_refusal_us {
                operator.run_for(MAX_REFUSAL_US)?;
                match take_refusal_us(operator) {
                    0 => break,
                    time_us => refusal_us += time_us,
                }
            }
            group_size = group.len().div_ceil(2);
            if group.len() == 1 {
                failure_count += 1;
                candidates.remove(0);
            }
        }
        println!("refusals for {refusal_us} us: {description}");
        assert!(refusal_us <= max_refusal_us, "refusals for {refusal_us} us: {description}");
        if !drained.is_empty() {
            drained.iter().for_each(|&process| operator.simulation.crash(process));
            let first_count = operator.simulation.get_chain().len();
            operator.run_for(OBSERVATION_US)?;
            let block_count = operator.simulation.get_chain().len() - first_count;
            let refusal_us = take_refusal_us(operator);
            assert_eq!(refusal_us, 0, "refusals after the stop of {description}");
            assert!(block_count >= MIN_BLOCK_COUNT, "{block_count} blocks after the stop of {description}");
            candidates.retain(|process| !drained.contains(process));
            stopped.extend(drained);
        }
    }
    Ok(stopped.len())
}

/// Takes one of `candidates` at a time.
fn stop_in_sequence(
    simulation: Simulation,
    candidates: impl IntoIterator<Item = ProcessId>,
) -> Result<usize, Violation> {
    drain_and_stop(&mut Operator::new(simulation), candidates, 1)
}

/// Begins with the first f of `candidates` at once, which takes less simulated time.
fn stop_in_groups(
    simulation: Simulation,
    candidates: impl IntoIterator<Item = ProcessId>,
) -> Result<usize, Violation> {
    let fault_bound = get_fault_bound(simulation.processes.len());
    drain_and_stop(&mut Operator::new(simulation), candidates.into_iter().take(fault_bound), fault_bound)
}

fn start_cluster_without_links(
    validator_count: usize,
    first: &[ProcessId],
    second: &[ProcessId],
) -> Result<Simulation, Violation> {
    let mut simulation = start_cluster(Config::new(validator_count))?;
    drop_traffic(&mut simulation, first, second, &Traffic::ALL);
    drop_traffic(&mut simulation, second, first, &Traffic::ALL);
    Ok(simulation)
}

// The five cases in which `quorum_margin` is too high.

#[test]
fn stops_are_harmless_with_cut_links_within_a_small_group() -> TestResult {
    let mut simulation = start_cluster(Config::new(160))?;
    let group = Vec::from_iter((0..160).step_by(16));
    drop_traffic(&mut simulation, &group, &group, &Traffic::ALL);
    let candidates = list_others(&simulation, &group);
    assert!(stop_in_groups(simulation, candidates.into_iter().step_by(2))? >= 53 - 9);
    Ok(())
}

#[test]
fn stops_are_harmless_if_gatherers_omit_a_group_with_cut_links_in_their_region() -> TestResult {
    for first in 1..4 {
        let mut operator = Operator::new(start_cluster_with_cut_group_in_one_region(first..first + 7)?);
        let byzantine = Vec::from_iter(first..first + 7);
        operator.apply_conditions = Box::new(replace_messages(
            &mut operator.simulation,
            byzantine,
            remove_partially_connected_voters,
        ));
        assert!(drain_and_stop(&mut operator, 14..22, 1)? >= 2);
    }
    Ok(())
}

#[test]
fn stops_are_harmless_if_all_delays_exceed_the_maximum() -> TestResult {
    for (seed, delay_ms) in [(0, 280), (1, 280), (2, 200), (3, 100), (4, 40)] {
        let mut simulation = start_cluster(Config { seed, ..Config::new(22) })?;
        (0..22).for_each(|process| simulation.set_faults(process, Faults { delay_ms, ..Faults::default() }));
        let stopped_count = stop_in_sequence(simulation, 15..22)?;
        assert_eq!(stopped_count > 0, delay_ms == 40, "delay_ms {delay_ms}: {stopped_count} stopped");
    }
    Ok(())
}

#[test]
fn stops_are_harmless_with_a_slow_region_of_two() -> TestResult {
    for (seed, delay_ms) in [(0, 535), (1, 535), (2, 400), (3, 250)] {
        let stopped_count = stop_in_sequence(start_cluster_with_slow_region(seed, delay_ms)?, 15..22)?;
        // With more than 5 stops, each quorum needs that region.
        assert_eq!(stopped_count > 5, delay_ms == 250, "delay_ms {delay_ms}: {stopped_count} stopped");
    }
    Ok(())
}

/// The path is slow for 10 s of every 12.5 s, or for only 4 s.
#[test]
fn stops_are_harmless_with_an_intermittently_slow_path() -> TestResult {
    for (seed, slow_us) in [(0, 10 * SECOND), (1, 10 * SECOND), (2, 4 * SECOND), (3, 4 * SECOND)] {
        let mut operator = Operator::new(start_cluster_with_equal_delays(seed, 75)?);
        operator.apply_conditions = Box::new(move |simulation| {
            let is_slow = (simulation.get_time_us() + 3 * seed * SECOND) % OBSERVATION_US < slow_us;
            set_path_delay(simulation, if is_slow { 1200 } else { 75 });
        });
        assert_eq!(drain_and_stop(&mut operator, (2..22).step_by(3), 1)?, 6);
    }
    Ok(())
}

// The cases that `quorum_margin` covers.

#[test]
fn stops_are_harmless_with_a_slow_path() -> TestResult {
    for (seed, delay_ms) in [(0, 800), (2, 1200), (3, 2000)] {
        let mut simulation = start_cluster_with_equal_delays(seed, 75)?;
        set_path_delay(&mut simulation, delay_ms);
        assert_eq!(stop_in_sequence(simulation, (2..22).step_by(3))?, 6);
    }
    Ok(())
}

#[test]
fn stops_are_harmless_with_one_slow_validator() -> TestResult {
    for (validator_count, delay_ms) in
        [(4, 1000), (4, 2000), (4, 2700), (22, 800), (22, 1200), (22, 2700), (40, 900)]
    {
        let mut simulation = start_cluster(Config::new(validator_count))?;
        simulation.set_faults(1, Faults { delay_ms, ..Faults::default() });
        stop_in_groups(simulation, (0..validator_count).rev())?;
    }
    Ok(())
}

#[test]
fn stops_are_harmless_if_a_group_reaches_few_peers() -> TestResult {
    stop_in_sequence(start_cluster_without_links(4, &[3], &[1, 2])?, [0])?;
    stop_in_sequence(start_cluster_without_links(10, &[7, 8, 9], &[2, 3, 4, 5, 6])?, [0, 1])?;
    stop_in_groups(start_cluster_without_links(60, &[59], &Vec::from_iter(0..40))?, 40..59)?;
    Ok(())
}

#[test]
fn stops_are_harmless_with_one_cut_link() -> TestResult {
    for validator_count in [4, 22] {
        stop_in_groups(
            start_cluster_without_links(validator_count, &[0], &[validator_count - 1])?,
            1..validator_count,
        )?;
    }
    for ([first, second], candidates) in ROLE_LINK_CASES {
        let regions = (0..17).map(|index| index % 3).collect();
        let config = Config { regions, models_connections: true, ..Config::new(17) };
        stop_in_groups(start_cluster_with_cut_links(config, &[(first, second)])?, candidates)?;
    }
    Ok(())
}

#[test]
fn stops_are_harmless_if_few_of_seven_reach_all_also_after_a_restart() -> TestResult {
    let ring = [(0, 2), (0, 3), (1, 3), (1, 4), (2, 4)];
    for links in [&ring, &ring[2..], &[(0, 4), (1, 3), (2, 3)]] {
        for restarted in [&[][..], &[0]] {
            let config = Config { regions: vec![0, 1, 2, 0, 1, 2, 0], ..Config::new(7) };
            let mut simulation = start_cluster_with_cut_links(config, links)?;
            restart_processes(&mut simulation, restarted);
            stop_in_sequence(simulation, [6, 5])?;
        }
    }
    Ok(())
}

#[test]
fn stops_are_harmless_with_random_cut_links_in_a_small_set() -> TestResult {
    let mut positive_count = 0;
    for seed in 0..42 {
        let LinkCase { config, links, candidates } = create_random_case(seed);
        positive_count += stop_in_groups(start_cluster_with_cut_links(config, &links)?, candidates)?.min(1);
    }
    assert!(positive_count >= 21, "a validator was drained in only {positive_count} runs");
    Ok(())
}

/// Returns how many validators were stopped.
fn stop_with_random_cut_links(config: Config, probability: f64) -> Result<usize, Violation> {
    let validator_count = config.regions.len();
    let mut simulation = start_cluster(config)?;
    cut_random_links(&mut simulation, probability);
    stop_in_groups(simulation, (0..validator_count).step_by(3))
}

#[test]
fn stops_are_harmless_with_random_cut_links_in_a_large_set() -> TestResult {
    for (validator_count, probability) in [(17, 0.1), (22, 0.1), (31, 0.1), (31, 0.2), (49, 0.05), (100, 0.1)]
    {
        let stopped_count = stop_with_random_cut_links(Config::new(validator_count), probability)?;
        assert!(2 * stopped_count > get_fault_bound(validator_count), "{stopped_count} of {validator_count}");
    }
    Ok(())
}

/// The sums of a shard overlap, and the last drain leaves exactly t validators.
#[test]
fn stops_are_harmless_with_30_percent_of_the_links_cut() -> TestResult {
    let mut stopped_count = 0;
    for seed in 0..16 {
        stopped_count += stop_with_random_cut_links(Config { seed, ..Config::new(22) }, 0.3)?;
    }
    assert!(stopped_count >= 6 * 16, "only {stopped_count} validators were stopped");
    Ok(())
}

fn start_cluster_with_dropped_proofs(seed: u64) -> Result<Simulation, Violation> {
    let mut simulation = start_cluster(Config { seed, ..Config::new(7) })?;
    drop_traffic(&mut simulation, &Vec::from_iter(0..6), &[6], &[Traffic::PrepareProofs, Traffic::Recovery]);
    Ok(simulation)
}

#[test]
fn one_stop_is_harmless_if_a_validator_gets_no_prepare_proofs() -> TestResult {
    assert_eq!(stop_in_sequence(start_cluster_with_dropped_proofs(1)?, [0])?, 1);
    Ok(())
}

#[test]
fn stops_are_harmless_if_t_validators_form_a_ring() -> TestResult {
    for (validator_count, max_distance) in [(17, 3), (19, 3), (22, 3), (22, 4)] {
        let LinkCase { config, links, candidates } = create_ring_case(validator_count, max_distance);
        stop_in_groups(start_cluster_with_cut_links(config, &links)?, candidates)?;
    }
    stop_in_groups(start_cluster_with_cut_links(Config::new(22), &create_ring_case(22, 3).links)?, 15..22)?;

    let mut simulation = start_cluster_with_ring(&[])?;
    restart_processes(&mut simulation, &Vec::from_iter(0..22));
    stop_in_groups(simulation, 15..22)?;

    let byzantine = Vec::from_iter(15..22);
    let mut operator = Operator::new(start_cluster_with_ring(&byzantine)?);
    operator.apply_conditions =
        Box::new(replace_messages(&mut operator.simulation, byzantine, remove_unreached_groups));
    drain_and_stop(&mut operator, 15..22, 7)?;
    Ok(())
}

#[test]
fn stops_are_harmless_if_every_validator_of_a_large_set_has_cut_links() -> TestResult {
    let mut simulation = start_cluster(Config::new(160))?;
    cut_links_within_groups(&mut simulation, 16);
    let stopped_count = stop_in_groups(simulation, (0..160).step_by(3))?;
    assert!(2 * stopped_count > 53, "{stopped_count} validators were stopped");
    Ok(())
}

/// The five groups are the hosts. Without a drain, all validators serve their clients.
#[test]
fn stops_are_harmless_if_no_validator_of_a_large_set_reaches_its_own_host() -> TestResult {
    let mut operator = Operator::new(start_cluster(Config::new(130))?);
    cut_links_within_groups(&mut operator.simulation, 5);
    let initial_times_us = measure_initial_refusals_us(&mut operator)?;
    assert_eq!(initial_times_us, [0; 130], "refusals without a drain");
    run_procedure(&mut operator, &initial_times_us, (0..129).step_by(3), 43).map(drop)
}

#[test]
fn stops_are_harmless_if_seven_validators_have_no_links_among_each_other() -> TestResult {
    let group = Vec::from_iter(0..7);
    let mut simulation = start_cluster_with_equal_delays(0, 0)?;
    drop_traffic(&mut simulation, &group, &group, &Traffic::ALL);
    stop_in_groups(simulation, [7, 9, 10, 12, 15, 18, 21])?;

    let mut simulation = start_cluster_with_cut_group(&[])?;
    restart_processes(&mut simulation, &group);
    stop_in_groups(simulation, 15..22)?;

    stop_in_groups(start_cluster_with_cut_group_in_one_region(1..8)?, 14..22)?;

    let byzantine = Vec::from_iter(15..22);
    let mut operator = Operator::new(start_cluster_with_cut_group(&byzantine)?);
    operator.apply_conditions =
        Box::new(replace_messages(&mut operator.simulation, byzantine, remove_partially_connected_voters));
    drain_and_stop(&mut operator, 7..14, 7)?;
    Ok(())
}

#[test]
fn middle_of_a_line_is_not_drained() -> TestResult {
    assert_eq!(stop_in_sequence(crate::routing::start_line(7, 7)?, [3])?, 0);
    Ok(())
}

/// The others have a quorum without both. The second trial follows the first at once.
#[test]
fn drain_fails_for_the_only_peer_that_another_validator_reaches() -> TestResult {
    let mut operator = Operator::new(start_cluster_without_links(7, &[6], &[0, 1, 2, 3, 4])?);
    operator.run_for(20 * SECOND)?;
    wait_until_ready(&mut operator.simulation, &[6], 5 * SECOND)?;
    operator.take_refusal_times_us();
    for _ in 0..2 {
        assert_eq!(operator.drain_validator(5)?, Err(DrainError::PeerNotReady { peer: to_index(6) }));
    }
    operator.run_for(OBSERVATION_US)?;
    let times_us = operator.take_refusal_times_us();
    assert!(times_us[..6] == [0; 6] && times_us[6] <= MAX_REFUSAL_US, "{times_us:?}");
    Ok(())
}

/// A known issue: `journal/bug-faulty-peer-fails-every-drain.md`.
#[test]
#[should_panic(expected = "PeerNotReady")]
fn faulty_peer_that_objects_to_each_trial_prevents_no_drain() {
    let mut operator = Operator::new(start_cluster(build_config(7, &[6])).unwrap());
    operator.apply_conditions =
        Box::new(|simulation| simulation.inject_message(to_index(6), 5, Message::DrainObjection));
    assert_eq!(operator.drain_validator(5).unwrap(), Ok(()));
}

/// Validator 6 hears nobody, and so refuses its clients with or without validator 5.
#[test]
fn validator_that_has_long_refused_its_clients_objects_to_no_drain() -> TestResult {
    let mut simulation = start_cluster(build_config(7, &[5]))?;
    drop_traffic(&mut simulation, &Vec::from_iter(0..6), &[6], &Traffic::ALL);
    let objectors = record_messages(&mut simulation, |sender, message| {
        matches!(message, Message::DrainObjection).then_some(sender)
    });
    for expected_objectors in [&[6][..], &[]] {
        simulation.run_for(15 * SECOND)?;
        simulation.inject_message(to_index(5), 6, Message::DrainAnnouncement);
        simulation.run_for(SECOND)?;
        assert_eq!(objectors.take(), expected_objectors);
    }
    Ok(())
}

/// After a second drain, each quorum would need validator 6, which as an aggregator forms most proofs itself. Finality then
/// stalls when another region forms the proof that precedes its turn, which a trial need not meet.
#[test]
fn successful_trial_predicts_service_if_a_validator_gets_no_prepare_proofs() {
    run_trials(8, |trial| {
        let mut operator = Operator::new(start_cluster_with_dropped_proofs(trial.rng.random())?);
        let mut drained_count = 0;
        for process in trial.select(0..6, 4) {
            drained_count += u64::from(operator.drain_validator(process)?.is_ok());
        }
        trial.record_figure("drained validators", drained_count, 1);
        operator.run_for(MAX_REFUSAL_US)?;
        operator.take_refusal_times_us();
        operator.run_for(120 * SECOND)?;
        let refusal_us = operator.take_refusal_times_us().into_iter().fold(0, u64::max);
        trial.record_figure("refusals after the trials (ms)", refusal_us / MILLISECOND, 0);
        Ok(())
    });
}
