//! The time and the work of combining shares on hosts that are busy.

use std::collections::BTreeMap;

use tiercert_protocol::Message;
use tiercert_sim::{Config, MILLISECOND, SECOND, Simulation, Violation};
use tiercert_types::{Level, development::CombineMode};

use crate::support::*;

const VALIDATOR_COUNT: usize = 31;

fn start_individual_cluster() -> Result<Simulation, Violation> {
    let mut config = Config::new(VALIDATOR_COUNT);
    config.parameters.combine_mode = CombineMode::Individual;
    start_cluster(config)
}

fn set_job_wait(simulation: &mut Simulation, job_wait_us: u64) {
    simulation.processes.iter_mut().for_each(|process| process.job_wait_us = job_wait_us);
}

/// Returns the cost of the shares for each validator and block, in checks. Ten merged shares cost as much as one check.
fn measure_share_cost(simulation: &mut Simulation, duration_us: u64) -> Result<f64, Violation> {
    simulation.take_usage();
    simulation.run_for(duration_us)?;
    let usage = simulation.take_usage();
    Ok(usage.compute_mean(usage.total.share_checks) + usage.compute_mean(usage.total.merged_shares) / 10.0)
}

/// Timers are punctual, so every share and every report times out.
#[test]
fn workers_that_wait_for_a_core_repeat_few_checks_and_merges() -> TestResult {
    let mut simulation = start_individual_cluster()?;
    let healthy_cost = measure_share_cost(&mut simulation, 5 * SECOND)?;
    set_job_wait(&mut simulation, 300 * MILLISECOND);
    simulation.run_for(10 * SECOND)?;
    let slow_cost = measure_share_cost(&mut simulation, 20 * SECOND)?;
    assert!(slow_cost <= 1.25 * healthy_cost, "the cost rose from {healthy_cost} to {slow_cost}");
    simulation.wait_for_new_block(&list_others(&simulation, &[]), Level::Full, 10 * SECOND)?;
    set_job_wait(&mut simulation, 0);
    simulation.run_for(5 * SECOND)?;
    let all = list_others(&simulation, &[]);
    let rounds = measure_rounds(&mut simulation, &all, 5 * SECOND)?;
    assert!(rounds.max_latency_ms <= 500, "{rounds:?}");
    simulation.finish()
}

/// Returns the number of mergers that each attempt of the next `duration_us` asks.
fn record_attempts(simulation: &mut Simulation, duration_us: u64) -> Result<Vec<usize>, Violation> {
    let requests = record_messages(simulation, |sender, message| match message {
        Message::MergeRequest { request, .. } => Some((sender, request.attempt)),
        _ => None,
    });
    simulation.run_for(duration_us)?;
    let mut merger_counts = BTreeMap::<_, usize>::new();
    requests.take().into_iter().for_each(|attempt| *merger_counts.entry(attempt).or_default() += 1);
    Ok(merger_counts.into_values().collect())
}

#[test]
fn batch_merge_waits_for_at_most_eight_mergers() -> TestResult {
    let merger_counts = record_attempts(&mut start_cluster(Config::new(120))?, 2 * SECOND)?;
    assert!(merger_counts.iter().max().is_some_and(|&count| count <= 8), "{merger_counts:?}");
    Ok(())
}
