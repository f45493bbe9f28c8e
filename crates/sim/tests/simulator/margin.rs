//! `quorum_margin` and `down_validators` follow who can cast a prepare vote.

use std::{cell::Cell, collections::BTreeMap, rc::Rc};

use tiercert_protocol::{Fact, Message, Retention, SurveyStep};
use tiercert_sim::{Config, DiskFault, MILLISECOND, ProcessId, SECOND, Simulation, Traffic, Violation};
use tiercert_types::{Level, NotReadyReason, development::Faults, get_fault_bound};

use crate::{link_faults::*, support::*};

/// The documented detection delay, which includes the first survey.
fn get_detection_us(simulation: &Simulation) -> u64 {
    10 * SECOND + 15 * MILLISECOND * simulation.processes.len() as u64
}

/// After the detection delay, and for 20 s, all other validators list exactly `down`.
fn assert_down(simulation: &mut Simulation, down: &[ProcessId]) -> TestResult {
    simulation.run_for(get_detection_us(simulation))?;
    let margin = get_fault_bound(simulation.processes.len()) as i64 - down.len() as i64;
    let expected = (Vec::from_iter(down.iter().copied().map(to_index)), margin);
    for _ in 0..200 {
        for process in list_others(simulation, down) {
            let health = simulation.get_validator(process).unwrap().get_health();
            let actual = (health.down_validators.clone(), health.quorum_margin);
            assert_eq!(actual, expected, "process {process} at {} us", simulation.get_time_us());
        }
        simulation.run_for(100 * MILLISECOND)?;
    }
    Ok(())
}

/// Whatever the error of one clock, finality survives the failure of as many others as the margin says.
#[test]
fn margin_is_never_too_high_with_a_wrong_clock() -> TestResult {
    for offset_ms in [-60_000, -10_000, -1400, -1000, -700, -400, -200, 400, 1000, 2000, 10_000] {
        let mut simulation = start_cluster(Config::new(4))?;
        simulation.processes[3].clock_offset_us = offset_ms * MILLISECOND as i64;
        simulation.run_for(get_detection_us(&simulation))?;
        let margin = simulation.get_validator(1).unwrap().get_health().quorum_margin;
        assert!(
            margin == 0 && offset_ms.abs() > 200 || margin == 1,
            "offset_ms {offset_ms}, margin {margin}"
        );
        (0..margin as usize).for_each(|process| simulation.crash(process));
        simulation.run_for(3 * SECOND)?;
        let height = simulation.get_height(1, Level::Saved);
        simulation.run_for(20 * SECOND)?;
        let block_count = simulation.get_height(1, Level::Saved).distance_from(height);
        assert!(block_count >= 15, "offset_ms {offset_ms}, margin {margin}: {block_count} blocks");
    }
    Ok(())
}

#[test]
fn validator_that_casts_no_store_vote_is_down_until_its_repair() -> TestResult {
    let mut simulation = start_cluster(Config::new(4))?;
    for (has_damaged_files, down) in [(true, &[3][..]), (false, &[])] {
        simulation.set_retention(3, Retention { has_damaged_files, ..Retention::default() });
        assert_down(&mut simulation, down)?;
    }
    Ok(())
}

#[test]
fn survivors_of_a_distant_region_are_up() -> TestResult {
    let mut simulation = start_cluster(Config::new(22))?;
    (18..22).for_each(|process| simulation.crash(process));
    assert_down(&mut simulation, &[18, 19, 20, 21])
}

/// Its votes are too late for it to hold a role.
#[test]
fn validator_with_a_slow_disk_is_up_and_one_with_a_hung_disk_is_down() -> TestResult {
    let mut simulation = start_cluster(Config::new(13))?;
    simulation.processes[1].max_sync_us = 250 * MILLISECOND;
    simulation.processes[2].max_sync_us = 1000 * SECOND;
    simulation.run_for(3 * SECOND)?;
    assert_down(&mut simulation, &[2])
}

#[test]
fn validator_with_a_damaged_recent_block_is_down() -> TestResult {
    let mut simulation = start_cluster(Config::new(4))?;
    let transaction = simulation.create_transaction(50, 110_000);
    restart_with_damaged_transaction(&mut simulation, &transaction)?;
    assert_down(&mut simulation, &[0])?;
    simulation.network.filter = None;
    assert_down(&mut simulation, &[])
}

#[test]
fn validator_that_shuts_down_is_down() -> TestResult {
    let mut simulation = start_cluster(Config::new(7))?;
    simulation.start_shutdown(2);
    assert_down(&mut simulation, &[2])
}

#[test]
fn validators_that_never_started_are_down_before_the_genesis_time() -> TestResult {
    for down in [&[][..], &[3], &[2, 3]] {
        let mut simulation = Simulation::new(Config::new(4));
        simulation.processes.iter_mut().for_each(|process| process.clock_offset_us = -3600 * SECOND as i64);
        down.iter().for_each(|&process| simulation.crash(process));
        assert_down(&mut simulation, down)?;
    }
    Ok(())
}

#[test]
fn validators_with_lost_logs_are_down_during_the_halt() -> TestResult {
    let mut simulation = start_cluster(Config::new(4))?;
    for process in [2, 3] {
        simulation.crash(process);
        simulation.replace_disk(process, DiskFault::Empty);
    }
    (2..4).for_each(|process| simulation.start(process));
    assert_down(&mut simulation, &[2, 3])?;
    assert_eq!(simulation.get_validator(3).unwrap().get_health().quorum_margin, -1);
    Ok(())
}

#[test]
fn loss_of_a_region_drops_no_other_validator() -> TestResult {
    let mut simulation = start_cluster(Config::new(31))?;
    let region = Vec::from_iter(21..31);
    region.iter().for_each(|&process| simulation.pause(process));
    assert_down(&mut simulation, &region)
}

/// Each sync completes, but a quorum that needed that validator would refuse all requests.
#[test]
fn validator_whose_syncs_take_seconds_is_down() -> TestResult {
    for (block_interval_ms, max_sync_us) in [(500, 2 * SECOND), (20_000, 1000 * SECOND)] {
        let mut simulation = Simulation::new(Config { block_interval_ms, ..Config::new(4) });
        wait_until_ready(&mut simulation, &[0, 1, 2, 3], 60 * SECOND)?;
        simulation.processes[3].max_sync_us = max_sync_us;
        simulation.run_for(block_interval_ms * MILLISECOND + SECOND)?;
        assert_down(&mut simulation, &[3])?;
    }
    Ok(())
}

/// Validator 3 reaches only validator 0, so finality does not survive the failure of that one.
#[test]
fn validator_that_reaches_only_one_peer_is_down() {
    let mut simulation = start_cluster(Config::new(4)).unwrap();
    drop_traffic(&mut simulation, &[3], &[1, 2], &Traffic::ALL);
    drop_traffic(&mut simulation, &[1, 2], &[3], &Traffic::ALL);
    simulation.run_for(get_detection_us(&simulation)).unwrap();
    for _ in 0..120 {
        simulation.run_for(SECOND).unwrap();
        let margin = simulation.get_validator(0).unwrap().get_health().quorum_margin;
        assert!(margin <= 0, "the margin counts a validator behind one peer");
    }
}

/// Cuts the links between `first` and `second`, and waits for the part of the detection delay that links add.
fn cut_links(simulation: &mut Simulation, first: &[ProcessId], second: &[ProcessId]) -> TestResult {
    drop_traffic(simulation, first, second, &Traffic::ALL);
    drop_traffic(simulation, second, first, &Traffic::ALL);
    simulation.run_for(get_detection_us(simulation) * 2 / 3)
}

/// Each of the last three reaches more than f peers, and the failure of validators 0 and 1 would cut all of them off.
#[test]
fn group_that_reaches_the_others_through_two_peers_is_down() -> TestResult {
    let mut simulation = start_cluster(Config::new(10))?;
    let (group, others) = (Vec::from_iter(7..10), Vec::from_iter(2..7));
    cut_links(&mut simulation, &group, &others)?;
    assert_down(&mut simulation, &group)?;
    simulation.network.drop_rules.clear();
    assert_down(&mut simulation, &[])
}

#[test]
fn validator_that_reaches_only_its_region_is_down_in_a_large_set() -> TestResult {
    for seed in 0..4 {
        let mut simulation = start_cluster(Config { seed, ..Config::new(60) })?;
        simulation.run_for(seed * SECOND)?;
        cut_links(&mut simulation, &[59], &Vec::from_iter(0..40))?;
        assert_down(&mut simulation, &[59])?;
        simulation.network.drop_rules.clear();
        assert_down(&mut simulation, &[])?;
    }
    Ok(())
}

#[test]
fn one_link_between_regions_that_is_down_drops_no_validator() -> TestResult {
    for validator_count in [4, 22] {
        let mut simulation = start_cluster(Config::new(validator_count))?;
        cut_links(&mut simulation, &[0], &[validator_count - 1])?;
        assert_down(&mut simulation, &[])?;
    }
    Ok(())
}

/// The survivors reach no quorum, which is not the fault of their links.
#[test]
fn loss_of_the_quorum_drops_no_running_validator() -> TestResult {
    for offset_ms in (0..3400).step_by(200) {
        let mut simulation = start_cluster(Config::new(4))?;
        simulation.run_for(offset_ms * MILLISECOND)?;
        (2..4).for_each(|process| simulation.crash(process));
        assert_down(&mut simulation, &[2, 3])?;
    }
    Ok(())
}

/// It is `ready`, and prepares each block too late for a quorum that needs it.
#[test]
fn validator_whose_clock_is_900_ms_behind_is_down() -> TestResult {
    let mut simulation = start_cluster(Config::new(4))?;
    simulation.processes[3].clock_offset_us = -900 * MILLISECOND as i64;
    simulation.run_for(2 * SECOND)?;
    assert_down(&mut simulation, &[3])?;
    wait_until_ready(&mut simulation, &[3], 0).map(drop)
}

#[test]
fn wrong_clock_lasts_until_the_clock_is_corrected() -> TestResult {
    let mut simulation = start_cluster(Config::new(4))?;
    simulation.processes[0].clock_offset_us = -1250 * MILLISECOND as i64;
    simulation.run_for(10 * SECOND)?;
    for _ in 0..200 {
        simulation.run_for(150 * MILLISECOND)?;
        let reason = simulation.get_validator(0).unwrap().get_health().not_ready_reason;
        assert_eq!(reason, Some(NotReadyReason::WrongClock));
    }
    simulation.processes[0].clock_offset_us = 0;
    wait_until_ready(&mut simulation, &[0], SECOND).map(drop)
}

/// A quorum that needed it would refuse all requests. It is never late for a survey that it gathers itself.
#[test]
fn validator_whose_messages_take_a_second_is_down() -> TestResult {
    for (validator_count, delay_ms) in [(4, 1000), (4, 2000), (4, 2700), (22, 1200), (22, 2700)] {
        let mut simulation = start_cluster(Config::new(validator_count))?;
        simulation.set_faults(1, Faults { delay_ms, ..Faults::default() });
        simulation.run_for(get_detection_us(&simulation) * 5 / 3)?;
        for _ in 0..120 {
            let health = simulation.get_validator(0).unwrap().get_health();
            assert!(
                health.down_validators.contains(&to_index(1)),
                "{validator_count} validators, delay_ms {delay_ms}: {health:?}"
            );
            simulation.run_for(SECOND)?;
        }
        simulation.set_faults(1, Faults::default());
        assert_down(&mut simulation, &[])?;
    }
    Ok(())
}

/// Cuts `links`, and crashes as many of `candidates` as the highest margin allows. Returns that margin.
fn require_progress_within_margin(
    config: Config,
    links: &[(ProcessId, ProcessId)],
    candidates: &[ProcessId],
) -> Result<i64, Violation> {
    let mut simulation = start_cluster_with_cut_links(config, links)?;
    simulation.run_for(get_detection_us(&simulation) * 5 / 3)?;
    let get_margin = |process| simulation.get_validator(process).unwrap().get_health().quorum_margin;
    let margin = (0..simulation.processes.len()).map(get_margin).fold(0, i64::max);
    if margin > 0 {
        candidates[..margin as usize].iter().for_each(|&process| simulation.crash(process));
        simulation.run_for(5 * SECOND)?;
        let height = simulation.get_chain().len() as u64 + 1;
        simulation.wait_until("a new saved block", 120 * SECOND, |simulation| {
            candidates.iter().any(|&process| simulation.get_height(process, Level::Saved).0 > height)
        })?;
    }
    Ok(margin)
}

/// Each validator reaches a quorum, but without validators 5 and 6 the others form only a ring.
#[test]
fn margin_allows_no_failure_of_the_last_validator_that_reaches_a_quorum() -> TestResult {
    let (links, candidates) = ([(0, 2), (0, 3), (1, 3), (1, 4), (2, 4)], [6, 5, 4, 3, 2, 1, 0]);
    let config = Config { regions: vec![0, 1, 2, 0, 1, 2, 0], ..Config::new(7) };
    assert_eq!(require_progress_within_margin(config.clone(), &links, &candidates)?, 1);
    assert_eq!(require_progress_within_margin(config, &links[2..], &candidates)?, 2);
    Ok(())
}

/// The validators with the most links fail.
#[test]
fn finality_survives_the_margin_with_random_cut_links() {
    let mut positive_count = 0;
    for seed in 0..42 {
        let LinkCase { config, links, candidates } = create_random_case(seed);
        let margin = require_progress_within_margin(config, &links, &candidates)
            .unwrap_or_else(|violation| panic!("seed {seed}, links {links:?}: {violation}"));
        positive_count += usize::from(margin > 0);
    }
    assert!(positive_count >= 14, "the margin was positive in only {positive_count} runs");
}

/// Validator 6 misses the surveys, and learns of each block's finality before its prepare proof.
#[test]
fn ready_validator_without_a_prepare_proof_has_no_negative_margin() -> TestResult {
    let (mut simulation, mut ready_count) = (start_cluster(Config::new(7))?, 0);
    drop_traffic(&mut simulation, &Vec::from_iter(0..6), &[6], &[Traffic::PrepareProofs, Traffic::Recovery]);
    simulation.run_for(get_detection_us(&simulation))?;
    for _ in 0..1000 {
        simulation.run_for(10 * MILLISECOND)?;
        let health = simulation.get_validator(6).unwrap().get_health();
        ready_count += usize::from(health.not_ready_reason.is_none());
        assert!(health.not_ready_reason.is_some() || health.quorum_margin >= 0, "{health:?}");
    }
    assert!(ready_count > 500, "validator 6 was ready in only {ready_count} samples");
    Ok(())
}

/// The first t validators form a ring, in which each reaches only those within `max_distance`. The last f reach all,
/// and fail.
#[test]
fn finality_survives_the_margin_with_cut_links_in_a_large_set() {
    for (validator_count, max_distance) in [(17, 3), (19, 3), (22, 3), (22, 4)] {
        let LinkCase { config, links, candidates } = create_ring_case(validator_count, max_distance);
        require_progress_within_margin(config, &links, &candidates).unwrap();
    }
}

/// In the first graph a new process could pass for one that reaches all. In the second, only its link to the restarted
/// validator keeps validator 4 from reaching all.
#[test]
fn restart_does_not_raise_the_margin_above_what_the_links_allow() -> TestResult {
    let graphs = [&[(0, 2), (0, 3), (1, 3), (1, 4), (2, 4)][..], &[(0, 4), (1, 3), (2, 3)]];
    for (links, downtime_ms) in
        graphs.into_iter().flat_map(|links| [0, 1500, 5000, 15_000].map(|ms| (links, ms)))
    {
        let mut simulation = start_cluster(Config { regions: vec![0, 1, 2, 0, 1, 2, 0], ..Config::new(7) })?;
        links.iter().try_for_each(|&(first, second)| cut_links(&mut simulation, &[first], &[second]))?;
        simulation.run_for(get_detection_us(&simulation))?;
        simulation.crash(0);
        simulation.run_for(downtime_ms * MILLISECOND)?;
        simulation.start(0);
        for _ in 0..400 {
            simulation.run_for(50 * MILLISECOND)?;
            for process in 0..7 {
                let margin = simulation.get_validator(process).unwrap().get_health().quorum_margin;
                assert!(
                    margin <= 1,
                    "links {links:?}, downtime_ms {downtime_ms}: process {process} has margin {margin}"
                );
            }
        }
    }
    Ok(())
}

#[test]
fn margin_returns_one_survey_period_after_a_validator() -> TestResult {
    for downtime_ms in (12_000..15_400).step_by(400) {
        let mut simulation = start_cluster(Config::new(4))?;
        simulation.crash(0);
        simulation.run_for(downtime_ms * MILLISECOND)?;
        simulation.start(0);
        wait_until_ready(&mut simulation, &[0], 10 * SECOND)?;
        simulation.wait_until("a margin of 1", get_detection_us(&simulation) / 3 + SECOND, |simulation| {
            (0..4).all(|process| simulation.get_validator(process).unwrap().get_health().quorum_margin == 1)
        })?;
    }
    Ok(())
}

/// The most failures among `up` after which one validator still reaches t-1 others directly.
fn compute_safe_margin(up: &[ProcessId], links: &[(ProcessId, ProcessId)], threshold: usize) -> usize {
    let count_reached =
        |process| up.iter().filter(|&&peer| !links.contains(&(peer.min(process), peer.max(process)))).count();
    let reached_counts = Vec::from_iter(up.iter().copied().map(count_reached));
    let is_safe = |&margin: &usize| {
        reached_counts.iter().filter(|&&count| count >= threshold + margin).count() > margin
    };
    (0..up.len()).rfind(is_safe).unwrap_or(0)
}

/// Cuts each link with `probability`, and compares each margin with the links for 20 s from `delay_us` on.
fn assert_safe_margin(config: Config, probability: f64, delay_us: u64) -> TestResult {
    let validator_count = config.regions.len();
    let mut simulation = start_cluster(config)?;
    let links = cut_random_links(&mut simulation, probability);
    simulation.run_for(delay_us)?;
    let mut safe_margins = BTreeMap::new();
    for _ in 0..40 {
        for process in 0..validator_count {
            let health = simulation.get_validator(process).unwrap().get_health();
            let safe_margin =
                *safe_margins.entry(health.down_validators.clone()).or_insert_with_key(|down| {
                    let up = list_others(&simulation, &to_processes(down.iter().map(|index| index.0)));
                    compute_safe_margin(&up, &links, simulation.get_genesis().threshold)
                });
            assert!(
                health.quorum_margin <= safe_margin as i64,
                "{validator_count} validators, probability {probability}: the links allow {safe_margin}, but {health:?}"
            );
        }
        simulation.run_for(500 * MILLISECOND)?;
    }
    simulation.network.drop_rules.clear();
    simulation.run_for(2 * get_detection_us(&simulation))?;
    assert_down(&mut simulation, &[])
}

#[test]
fn margin_of_a_large_set_is_never_too_high_after_a_sweep() -> TestResult {
    for (validator_count, probability) in [(17, 0.1), (22, 0.1), (22, 0.3), (31, 0.1), (31, 0.2), (49, 0.05)]
    {
        let round_count = (validator_count as u64).div_ceil(256 / validator_count as u64) + 9;
        let delay_us = round_count * (3300 + 5 * validator_count as u64) * MILLISECOND;
        assert_safe_margin(Config::new(validator_count), probability, delay_us)?;
    }
    Ok(())
}

/// A sweep of 130 validators takes up to 9 minutes.
#[test]
fn many_cut_links_lower_the_margin_long_before_the_sweep_ends() -> TestResult {
    let mut simulation = start_cluster(Config::new(130))?;
    for first in 0..5 {
        let group = Vec::from_iter((first..130).step_by(5));
        drop_traffic(&mut simulation, &group, &group, &Traffic::ALL);
    }
    simulation.run_for(90 * SECOND)?;
    for process in 0..130 {
        let health = simulation.get_validator(process).unwrap().get_health();
        assert!(health.quorum_margin <= 43 - 10, "{health:?}");
    }
    Ok(())
}

#[test]
fn validators_that_ignore_probes_lower_the_margin_of_a_large_set_by_their_number() -> TestResult {
    let (mut simulation, faulty) = (start_cluster(Config::new(22))?, [5, 20]);
    let correct = list_others(&simulation, &faulty);
    let is_faulty = Rc::new(Cell::new(false));
    let sink = is_faulty.clone();
    simulation.observer = Some(Box::new(move |_, sender, _, _| sink.set(faulty.contains(&sender))));
    simulation.network.filter =
        Some(Box::new(move |message| !(is_faulty.get() && matches!(message, Message::ProbeReply { .. }))));
    simulation.run_for(3 * get_detection_us(&simulation))?;
    for process in correct {
        assert_eq!(simulation.get_validator(process).unwrap().get_health().quorum_margin, 5);
    }
    Ok(())
}

#[test]
fn restarts_in_a_large_set_cause_no_report_of_a_cut_link() -> TestResult {
    let mut simulation = start_cluster(Config { models_connections: true, ..Config::new(22) })?;
    let reports = record_messages(&mut simulation, |sender, message| {
        let Message::Survey { step: SurveyStep::Answers { groups, .. }, .. } = message else { return None };
        groups.iter().any(|group| matches!(group.fact, Fact::Unreached { .. })).then_some(sender)
    });
    for (turn, downtime_ms) in [0, 1500, 4000, 7500, 15_000, 40_000].into_iter().enumerate() {
        let group = [turn, turn + 7, turn + 14];
        group.into_iter().for_each(|process| simulation.crash(process));
        simulation.run_for(downtime_ms * MILLISECOND)?;
        group.into_iter().for_each(|process| simulation.start(process));
        wait_until_ready(&mut simulation, &group, 20 * SECOND)?;
    }
    assert_down(&mut simulation, &[])?;
    assert!(reports.borrow().is_empty(), "reports from {:?}", reports.borrow());
    Ok(())
}

/// Validators 0 to 14 form a ring. A stop of six others would leave one that reaches a quorum, and rarely holds a role.
#[test]
fn margin_of_a_large_set_is_0_if_only_a_minority_reaches_a_quorum() -> TestResult {
    let mut simulation = start_cluster(Config::new(22))?;
    for first in 0..15 {
        drop_traffic(
            &mut simulation,
            &[first],
            &Vec::from_iter((4..12).map(|step| (first + step) % 15)),
            &Traffic::ALL,
        );
    }
    simulation.run_for(40 * SECOND)?;
    for process in 0..22 {
        let health = simulation.get_validator(process).unwrap().get_health();
        assert!(health.quorum_margin <= 0, "{health:?}");
    }
    Ok(())
}

fn get_highest_margin(simulation: &Simulation) -> i64 {
    let correct = (0..simulation.processes.len()).filter(|&process| simulation.is_correct(process));
    let validators = correct.filter_map(|process| simulation.get_validator(process));
    validators.map(|validator| validator.get_health().quorum_margin).max().unwrap()
}

/// Runs for longer than the documented sweep of 22 validators.
fn wait_for_ring_sweep(simulation: &mut Simulation) -> TestResult {
    simulation.run_for(60 * SECOND)?;
    simulation.wait_until("a margin of 0", 60 * SECOND, |simulation| get_highest_margin(simulation) <= 0)?;
    Ok(())
}

/// A margin of 7 allows the failure of validators 15 to 21, after which none reaches a quorum.
fn assert_safe_ring_margin(simulation: &Simulation) {
    let (margin, time_us) = (get_highest_margin(simulation), simulation.get_time_us());
    assert!(margin < 7, "the margin exceeds what the links allow: {margin} at {time_us} us");
}

/// `delay_us` is the detection delay, plus the two thirds that failed links add in a small set.
#[test]
fn margin_of_a_large_set_covers_cut_links_before_the_sweep_ends() {
    let delay_us = (10 * SECOND + 100 * 15 * MILLISECOND) * 5 / 3;
    assert_safe_margin(Config::new(100), 0.1, delay_us).unwrap();
}

/// A new process knows no unreached peer until its sweep has found them again.
#[test]
fn restart_does_not_raise_the_margin_of_a_large_set_above_what_the_links_allow() {
    let mut simulation = start_cluster_with_ring(&[]).unwrap();
    wait_for_ring_sweep(&mut simulation).unwrap();
    restart_processes(&mut simulation, &Vec::from_iter(0..22));
    for _ in 0..300 {
        simulation.run_for(100 * MILLISECOND).unwrap();
        assert_safe_ring_margin(&simulation);
    }
}

#[test]
fn gatherers_that_omit_reports_of_cut_links_do_not_raise_the_margin() {
    let byzantine = Vec::from_iter(15..22);
    let mut simulation = start_cluster_with_ring(&byzantine).unwrap();
    wait_for_ring_sweep(&mut simulation).unwrap();
    let send_replacements = replace_messages(&mut simulation, byzantine, remove_unreached_groups);
    for _ in 0..12_000 {
        simulation.run_for(10 * MILLISECOND).unwrap();
        send_replacements(&mut simulation);
        assert_safe_ring_margin(&simulation);
    }
}

/// Delays the messages of validator 1 by `delay_ms`, and crashes f others if the margin ever allows that.
fn require_readiness_within_margin(validator_count: usize, delay_ms: u64, seed: u64) -> TestResult {
    let mut simulation = start_cluster(Config { seed, ..Config::new(validator_count) })?;
    simulation.set_faults(1, Faults { delay_ms, ..Faults::default() });
    assert_eq!(measure_refusals_within_margin_ms(simulation)?, 0, "{REFUSAL_MESSAGE}");
    Ok(())
}

const REFUSAL_MESSAGE: &str = "validator 0 is not ready after failures within the margin";

/// Crashes f validators if the margin ever allows that, and returns for how long validator 0 then refuses in 120 s.
fn measure_refusals_within_margin_ms(mut simulation: Simulation) -> Result<u64, Violation> {
    let validator_count = simulation.processes.len();
    simulation.run_for(90 * SECOND)?;
    let (fault_bound, end_us) = (get_fault_bound(validator_count), simulation.get_time_us() + 120 * SECOND);
    while simulation.get_validator(0).unwrap().get_health().quorum_margin < fault_bound as i64 {
        if simulation.get_time_us() >= end_us {
            return Ok(0);
        }
        simulation.run_for(100 * MILLISECOND)?;
    }
    (validator_count - fault_bound..validator_count).for_each(|process| simulation.crash(process));
    simulation.run_for(10 * SECOND)?;
    let (mut refusal_ms, first_count) = (0, simulation.get_chain().len());
    for _ in 0..6000 {
        simulation.run_for(20 * MILLISECOND)?;
        refusal_ms +=
            20 * u64::from(simulation.get_validator(0).unwrap().get_health().not_ready_reason.is_some());
    }
    let block_count = (simulation.get_chain().len() - first_count) as u64;
    assert_no_regression("block_period_ms", 120_000 / block_count.max(1), 2500);
    Ok(refusal_ms)
}

#[test]
fn margin_of_a_large_set_allows_no_quorum_that_needs_a_slow_validator() {
    for seed in 0..2 {
        for (validator_count, delay_ms) in [(22, 800), (22, 900), (40, 800), (40, 900)] {
            require_readiness_within_margin(validator_count, delay_ms, seed).unwrap();
        }
    }
}

/// A known issue: `journal/bug-margin-counts-slow-validator.md`.
#[test]
#[should_panic(expected = "validator 0 is not ready after failures within the margin")]
fn margin_allows_no_failures_that_end_service_if_all_delays_exceed_the_maximum() {
    let mut refusal_ms = 0;
    for seed in 0..4 {
        let mut simulation = start_cluster(Config { seed, ..Config::new(22) }).unwrap();
        (0..22).for_each(|process| {
            simulation.set_faults(process, Faults { delay_ms: 280, ..Faults::default() })
        });
        refusal_ms += measure_refusals_within_margin_ms(simulation).unwrap();
    }
    assert_eq!(refusal_ms, 0, "{REFUSAL_MESSAGE}");
}

/// A known issue: `journal/bug-margin-counts-slow-region.md`.
#[test]
#[should_panic(expected = "validator 0 is not ready after failures within the margin")]
fn margin_allows_no_quorum_that_needs_a_slow_region_of_two() {
    let mut refusal_ms = 0;
    for seed in 0..4 {
        let simulation = start_cluster_with_slow_region(seed, 535).unwrap();
        refusal_ms += measure_refusals_within_margin_ms(simulation).unwrap();
    }
    assert_no_regression("refusal_ms", refusal_ms, 30_000);
    assert_eq!(refusal_ms, 0, "{REFUSAL_MESSAGE}");
}

/// Each sync of validator 3 that begins in the first 500 ms of every `period_ms` takes 1.5 s, and the others 4 ms.
/// Returns in how many of 600 samples after the detection delay validator 0 counts it.
fn count_up_samples_with_periodic_slow_syncs(period_ms: u64) -> Result<usize, Violation> {
    let mut simulation = start_cluster(Config::new(4))?;
    let mut up_count = 0;
    for time_ms in (0..75_000).step_by(100) {
        let sync_ms = if time_ms % period_ms < 500 { 1500 } else { 4 };
        simulation.processes[3].serial_sync_us = Some(sync_ms * MILLISECOND);
        simulation.run_for(100 * MILLISECOND)?;
        let margin = simulation.get_validator(0).unwrap().get_health().quorum_margin;
        up_count += usize::from(time_ms >= 15_000 && margin == 1);
    }
    simulation.processes[3].serial_sync_us = None;
    assert_down(&mut simulation, &[])?;
    Ok(up_count)
}

#[test]
fn validator_whose_slow_syncs_alternate_with_quick_ones_is_down() {
    assert_eq!(count_up_samples_with_periodic_slow_syncs(3000).unwrap(), 0);
}

#[test]
fn validator_with_rare_slow_syncs_is_up() {
    assert_eq!(count_up_samples_with_periodic_slow_syncs(10_000).unwrap(), 600);
}

#[test]
fn validator_with_irregular_syncs_is_down_in_every_seed() {
    for seed in 0..40 {
        let mut simulation = start_cluster(Config { seed, ..Config::new(4) }).unwrap();
        simulation.processes[3].max_sync_us = 2 * SECOND;
        simulation.run_for(1500 * MILLISECOND).unwrap();
        assert_down(&mut simulation, &[3]).unwrap();
    }
}

#[test]
fn finality_keeps_its_rate_within_the_margin_if_a_bare_majority_reaches_a_quorum() {
    for seed in 0..8 {
        let mut simulation = start_cluster_with_equal_delays(seed, 0).unwrap();
        let group = Vec::from_iter(0..7);
        drop_traffic(&mut simulation, &group, &group, &Traffic::ALL);
        simulation.run_for(55 * SECOND).unwrap();
        let margin = simulation.get_validator(8).unwrap().get_health().quorum_margin.max(0) as usize;
        [7, 9, 10, 12, 15, 18, 21].into_iter().take(margin).for_each(|process| simulation.crash(process));
        simulation.run_for(10 * SECOND).unwrap();
        let gap_ms = simulation.measure_max_gap_us(60 * SECOND).unwrap() / MILLISECOND;
        assert!(gap_ms <= 1500, "finality stalls for {gap_ms} ms");
    }
}
