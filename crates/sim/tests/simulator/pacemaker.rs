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
