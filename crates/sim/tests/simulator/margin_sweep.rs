//! `quorum_margin` in sets whose validators take many survey periods to probe all of their peers.

use std::ops::Range;

use tiercert_sim::{Config, MILLISECOND, SECOND, Simulation, Traffic, Violation};

use crate::{link_faults::*, support::*};

fn get_period_us(simulation: &Simulation) -> u64 {
    (3300 + 5 * simulation.processes.len() as u64) * MILLISECOND
}

/// Runs for `period_count` survey periods, and returns the lowest and the highest margin of any running process.
fn measure_margins(simulation: &mut Simulation, period_count: u64) -> Result<(i64, i64), Violation> {
    let (mut min_margin, mut max_margin) = (i64::MAX, i64::MIN);
    for _ in 0..10 * period_count {
        for validator in
            (0..simulation.processes.len()).filter_map(|process| simulation.get_validator(process))
        {
            let margin = validator.get_health().quorum_margin;
            (min_margin, max_margin) = (min_margin.min(margin), max_margin.max(margin));
        }
        simulation.run_for(get_period_us(simulation) / 10)?;
    }
    Ok((min_margin, max_margin))
}

/// Each of 160 validators loses 9 peers, and f is 53.
#[test]
fn margin_covers_cut_links_after_five_periods_and_through_a_restart() -> TestResult {
    let mut simulation = start_cluster(Config::new(160))?;
    simulation.run_for(3 * get_period_us(&simulation))?;
    cut_links_within_groups(&mut simulation, 16);
    simulation.run_for(5 * get_period_us(&simulation))?;
    for is_restarted in [false, true] {
        let (_, max_margin) = measure_margins(&mut simulation, 15)?;
        assert!((1..=53 - 9).contains(&max_margin), "is_restarted {is_restarted}: margin {max_margin}");
        restart_processes(&mut simulation, &Vec::from_iter(0..160));
    }
    Ok(())
}

#[test]
fn margin_is_exact_three_periods_after_a_start_with_crashed_peers() -> TestResult {
    for crashed_count in [0, 30] {
        let mut simulation = Simulation::new(Config { models_connections: true, ..Config::new(160) });
        (0..crashed_count).for_each(|index| simulation.crash(5 * index));
        simulation.run_for(3 * get_period_us(&simulation))?;
        let expected = 53 - crashed_count as i64;
        assert_eq!(measure_margins(&mut simulation, 3)?, (expected, expected));
    }
    Ok(())
}

/// While they catch up, each takes the others for crashed.
#[test]
fn return_of_a_group_without_links_does_not_raise_the_margin() -> TestResult {
    for downtime_us in [0, 5 * SECOND, 30 * SECOND, 120 * SECOND] {
        let mut simulation = start_cluster_with_cut_group(&[])?;
        (0..7).for_each(|process| simulation.crash(process));
        simulation.run_for(downtime_us)?;
        (0..7).for_each(|process| simulation.start(process));
        let (_, max_margin) = measure_margins(&mut simulation, 15)?;
        assert!(max_margin <= 1, "downtime_us {downtime_us}: margin {max_margin}");
    }
    Ok(())
}

/// The members of the group then take each other for crashed.
#[test]
fn gatherers_that_omit_voters_with_cut_links_do_not_raise_the_margin() -> TestResult {
    assert_margin_with_omitted_voters(start_cluster_with_cut_group(&Vec::from_iter(15..22))?, 15..22, 1)
}

#[test]
fn margin_covers_a_group_with_cut_links_in_one_region() -> TestResult {
    (1..4).try_for_each(|first| {
        let simulation = start_cluster_with_cut_group_in_one_region(first..first + 7)?;
        assert_margin_with_omitted_voters(simulation, 0..0, 2)
    })
}

/// A known issue: `journal/bug-margin-assumes-working-links.md`.
#[test]
#[should_panic(expected = "quorum_margin exceeds 2")]
fn gatherers_that_omit_a_group_with_cut_links_in_their_region_do_not_raise_the_margin() {
    for first in 1..4 {
        let simulation = start_cluster_with_cut_group_in_one_region(first..first + 7).unwrap();
        assert_margin_with_omitted_voters(simulation, first..first + 7, 2).unwrap();
    }
}

/// For 120 s, the processes in `byzantine` omit `Fact::PartiallyConnectedVoter` from their survey results.
fn assert_margin_with_omitted_voters(
    mut simulation: Simulation,
    byzantine: Range<usize>,
    max_margin: i64,
) -> TestResult {
    let correct_processes = Vec::from_iter((0..22).filter(|process| !byzantine.contains(process)));
    let send_replacements =
        replace_messages(&mut simulation, byzantine.collect(), remove_partially_connected_voters);
    let mut excess_ms = 0;
    for _ in 0..12_000 {
        simulation.run_for(10 * MILLISECOND)?;
        send_replacements(&mut simulation);
        let get_margin = |&process| simulation.get_validator(process).unwrap().get_health().quorum_margin;
        excess_ms +=
            10 * u64::from(correct_processes.iter().map(get_margin).any(|margin| margin > max_margin));
    }
    assert_no_regression("excess_ms", excess_ms, 20_000);
    assert_eq!(excess_ms, 0, "quorum_margin exceeds {max_margin}");
    Ok(())
}

/// A single failed link does not lower the margin, so f validators may crash. Each link here joins two role holders of a shard.
#[test]
fn exactly_t_validators_keep_their_rate_with_one_cut_link() -> TestResult {
    let mut block_counts = Vec::new();
    for (link, crashed) in ROLE_LINK_CASES {
        let regions = (0..17).map(|index| index % 3).collect();
        let mut simulation = start_cluster(Config { regions, models_connections: true, ..Config::new(17) })?;
        drop_traffic(&mut simulation, &link, &link, &Traffic::ALL);
        simulation.run_for(5 * SECOND)?;
        crashed.into_iter().for_each(|process| simulation.crash(process));
        simulation.run_for(15 * SECOND)?;
        let first_count = simulation.get_chain().len();
        simulation.run_for(10 * SECOND)?;
        block_counts.push(simulation.get_chain().len() - first_count);
    }
    assert!(block_counts.iter().all(|&count| count >= 17), "blocks in 20 slots: {block_counts:?}");
    Ok(())
}

/// A known issue: `journal/bug-margin-assumes-working-links.md`. Each of 10 validators loses 9 peers, and f is 53.
#[test]
#[should_panic(expected = "the margin misses failed links")]
fn margin_covers_cut_links_within_a_small_group_after_five_periods() {
    let mut simulation = start_cluster(Config::new(160)).unwrap();
    let group = Vec::from_iter((0..160).step_by(16));
    drop_traffic(&mut simulation, &group, &group, &Traffic::ALL);
    simulation.run_for(5 * get_period_us(&simulation)).unwrap();
    let (_, max_margin) = measure_margins(&mut simulation, 1).unwrap();
    let delay_us = simulation.wait_until("a safe margin", 600 * SECOND, |simulation| {
        (0..160)
            .all(|process| simulation.get_validator(process).unwrap().get_health().quorum_margin <= 53 - 9)
    });
    assert_no_regression("delay_s", delay_us.unwrap() / SECOND, 150);
    assert!(max_margin <= 53 - 9, "the margin misses failed links: {max_margin}");
}

/// The regions have 8, 7 and 7 validators, and t is 15. After one crash in region 2, each quorum needs the slow path.
#[test]
fn margin_covers_a_slow_path_between_two_regions() {
    for (seed, delay_ms) in [(0, 800), (1, 800), (2, 1200), (3, 2000)] {
        let mut simulation = start_cluster_with_equal_delays(seed, 75).unwrap();
        set_path_delay(&mut simulation, delay_ms);
        simulation.run_for(40 * SECOND).unwrap();
        let (_, max_margin) = measure_margins(&mut simulation, 15).unwrap();
        assert_eq!(max_margin, 0, "the margin misses a slow path with delay_ms {delay_ms}");
        set_path_delay(&mut simulation, 75);
        simulation.run_for(40 * SECOND).unwrap();
        assert_eq!(measure_margins(&mut simulation, 3).unwrap(), (7, 7), "delay_ms {delay_ms}");
    }
}

/// A known issue: `journal/bug-margin-ignores-intermittently-slow-path.md`. The path is slow for 10 s of every 12.5 s.
#[test]
#[should_panic(expected = "validator 0 is not ready after failures within the margin")]
fn margin_covers_an_intermittently_slow_path_between_two_regions() {
    let (mut unready_count, mut max_recovery_us) = (0, 0);
    for seed in 0..4 {
        let mut simulation = start_cluster_with_equal_delays(seed, 75).unwrap();
        for cycle_index in 0..10 {
            set_path_delay(&mut simulation, 1200);
            simulation.run_for(10 * SECOND).unwrap();
            let health = simulation.get_validator(0).unwrap().get_health();
            if cycle_index == 4 {
                assert_eq!(health.not_ready_reason, None, "before any crash");
                let margin = health.quorum_margin.max(0) as usize;
                (2..22).step_by(3).take(margin).for_each(|process| simulation.crash(process));
            } else if cycle_index > 4 {
                unready_count += usize::from(health.not_ready_reason.is_some());
            }
            set_path_delay(&mut simulation, 75);
            simulation.run_for(2500 * MILLISECOND).unwrap();
        }
        max_recovery_us = max_recovery_us.max(wait_until_ready(&mut simulation, &[0], 60 * SECOND).unwrap());
    }
    assert_no_regression("max_recovery_ms", max_recovery_us / MILLISECOND, 1000);
    assert_eq!(unready_count, 0, "validator 0 is not ready after failures within the margin");
}
