//! What faulty proposers, silent regions, wrong clocks and a slow cluster cost in time.

use rand::RngExt;
use tiercert_protocol::Message;
use tiercert_sim::{Config, MILLISECOND, ProposalTactic, SECOND, Simulation, Tactics, Violation};
use tiercert_types::{Statement, get_fault_bound};

use crate::{support::*, trials::*};

fn start_with_byzantine(trial: &mut Trial, validator_count: usize) -> Result<Simulation, Violation> {
    let byzantine = trial.select(0..validator_count, get_fault_bound(validator_count));
    start_cluster(Config { seed: trial.rng.random(), ..build_config(validator_count, &byzantine) })
}

fn count_skipped_views(simulation: &Simulation) -> u64 {
    simulation.get_chain().last().map_or(0, |block| block.header.view - block.header.height)
}

fn check_gaps(validator_count: usize, seed_count: u64, proposals: ProposalTactic, limit_ms: u64) {
    run_trials(seed_count, |trial| {
        let mut simulation = start_with_byzantine(trial, validator_count)?;
        simulation.set_tactics(Tactics { proposals, ..Tactics::default() });
        let skip_proofs = record_messages(&mut simulation, |_, message| {
            matches!(message, Message::Certificate(proof) if matches!(proof.statement, Statement::Skip { .. })).then_some(())
        });
        let gap_ms = simulation.measure_max_gap_us(120 * SECOND)? / MILLISECOND;
        // A block that is both prepared and skipped may still join the chain, so the heights need not show a lost view.
        assert!(!skip_proofs.borrow().is_empty(), "{proposals:?} cost no view");
        trial.record_figure("longest gap (ms)", gap_ms, limit_ms);
        simulation.finish()
    });
}

#[test]
fn colluding_proposers_cause_no_gap_over_10_s() {
    check_gaps(31, 6, ProposalTactic::Colluding, 10_000);
}

#[test]
fn colluding_proposers_with_consecutive_turns_cause_no_gap_over_10_s() -> TestResult {
    for seed in 0..3 {
        let healthy = start_cluster(Config { seed, ..Config::new(13) })?;
        let proposers = healthy.get_chain()[..4].iter().map(|block| block.header.get_proposer());
        let mut simulation = start_cluster(Config { byzantine: proposers.collect(), ..healthy.config })?;
        simulation.set_tactics(Tactics { proposals: ProposalTactic::Colluding, ..Tactics::default() });
        simulation.require_short_gaps(120 * SECOND)?;
    }
    Ok(())
}

#[test]
fn equivocating_proposers_cause_no_gap_over_3400_ms() {
    check_gaps(31, 6, ProposalTactic::Equivocation, 3400);
}

#[test]
#[ignore = "takes minutes"]
fn faulty_proposers_among_100_validators_cause_no_long_gap() {
    check_gaps(100, 20, ProposalTactic::Colluding, 10_000);
    check_gaps(100, 6, ProposalTactic::Equivocation, 3400);
}

#[test]
fn network_that_is_slower_than_max_delay_skips_no_view_once_it_is_measured() {
    for factor in [2, 3, 6, 10] {
        run_trials(2, |trial| {
            let mut config = Config { seed: trial.rng.random(), ..Config::new(16) };
            config
                .delays_ms
                .iter_mut()
                .flatten()
                .for_each(|delay_ms| *delay_ms = (*delay_ms).min(1) * 150 * factor);
            let mut simulation = Simulation::new(config);
            simulation.run_for(60 * SECOND)?;
            let skipped_count = count_skipped_views(&simulation);
            let gap_us = simulation.measure_max_gap_us(60 * SECOND)?;
            trial.record_figure("longest gap (ms)", gap_us / MILLISECOND, 4 * 150 * factor);
            trial.record_figure("skipped views", count_skipped_views(&simulation) - skipped_count, 0);
            simulation.finish()
        });
    }
}

#[test]
fn proposer_whose_clock_is_1_s_off_delays_a_round_by_less_than_a_slot() {
    for offset_us in [SECOND as i64, -(SECOND as i64)] {
        run_trials(6, |trial| {
            let mut simulation = start_cluster(Config { seed: trial.rng.random(), ..Config::new(31) })?;
            let proposer =
                to_processes(get_diagnostics(&simulation, 0).roles.proposers)[trial.rng.random_range(2..5)];
            simulation.processes[proposer].clock_offset_us = offset_us;
            let observers = list_others(&simulation, &[proposer]);
            let rounds = measure_rounds(&mut simulation, &observers, 20 * SECOND)?;
            trial.record_figure("slowest round (ms)", rounds.max_latency_ms, 850);
            Ok(())
        });
    }
}

#[test]
fn region_that_falls_silent_costs_at_most_1500_ms() {
    run_trials(12, |trial| {
        let mut simulation = start_cluster(Config { seed: trial.rng.random(), ..Config::new(100) })?;
        simulation.run_for(trial.rng.random_range(0..1500 * MILLISECOND))?;
        let region = trial.rng.random_range(0..3);
        let silent =
            trial.select((0..100).filter(|&process| simulation.config.regions[process] == region), 33);
        silent.iter().for_each(|&process| simulation.pause(process));
        let observers = list_others(&simulation, &silent);
        let rounds = measure_rounds(&mut simulation, &observers, 6 * SECOND)?;
        trial.record_figure("slowest round (ms)", rounds.max_latency_ms, 1500);
        Ok(())
    });
}

/// Every link between regions takes `max_delay_ms`.
fn build_distant_config(regions: Vec<usize>, max_delay_ms: u64) -> Config {
    let mut config = Config { models_connections: true, ..Config::new(regions.len()) };
    config.delays_ms.iter_mut().flatten().for_each(|delay_ms| *delay_ms = (*delay_ms).min(1) * max_delay_ms);
    (config.regions, config.parameters.max_delay_ms) = (regions, max_delay_ms);
    config
}

/// Two regions are a quorum, so one of them holds a proof a whole delay before the proposer's region does.
#[test]
fn links_within_max_delay_cause_no_view_timeout() -> TestResult {
    let mut failures = Vec::new();
    for (max_delay_ms, block_interval_ms) in
        [(300, 50), (500, 500), (1000, 500), (1000, 1700), (1000, 10_000)]
    {
        let config = build_distant_config(vec![0, 0, 0, 1, 1, 2, 2], max_delay_ms);
        let mut simulation = Simulation::new(Config { block_interval_ms, ..config });
        let count_timeouts = |simulation: &Simulation| -> u64 {
            (0..7).map(|process| get_diagnostics(simulation, process).statistics.view_timeouts).sum()
        };
        simulation.run_for(30 * SECOND)?;
        let first_count = count_timeouts(&simulation);
        simulation.run_for(60 * SECOND)?;
        let timeout_count = count_timeouts(&simulation) - first_count;
        failures.extend((timeout_count > 0).then_some((max_delay_ms, block_interval_ms, timeout_count)));
    }
    assert_eq!(failures, [], "max_delay_ms, block_interval_ms and the view timeouts in 60 s");
    Ok(())
}

/// Validators whose roots differ can expect different proposers, and such a view lasts for its whole timeout.
#[test]
fn return_of_two_validators_on_links_of_1_s_causes_no_gap_over_8300_ms() {
    run_trials(24, |trial| {
        let config = build_distant_config(vec![0, 0, 0, 1, 1, 2, 2], 1000);
        let mut simulation = Simulation::new(Config { seed: trial.rng.random(), ..config });
        simulation.run_for(trial.rng.random_range(30 * SECOND..40 * SECOND))?;
        let stopped = trial.select(0..7, 2);
        stopped.iter().for_each(|&process| simulation.crash(process));
        simulation.run_for(40 * SECOND)?;
        stopped.iter().for_each(|&process| simulation.start(process));
        let gap_ms = simulation.measure_max_gap_us(60 * SECOND)? / MILLISECOND;
        trial.record_figure("longest gap (ms)", gap_ms, 8300);
        Ok(())
    });
}
