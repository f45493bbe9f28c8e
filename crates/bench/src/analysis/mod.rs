//! Computes the summary of a recording.

mod batches;
mod disturbance;
mod epochs;
mod expectations;
mod faults;
mod latency;
mod network;
mod ranking;
mod resources;
mod subscribers;
mod transaction_steps;
mod transactions;

use std::path::Path;

use tiercert_report::results::{Layout, PerLevel, Percentiles, RoundCounts, Startup, Summary};

use self::ranking::compute_p99_without_timeouts;
use crate::{
    check::{SavedDisks, check_promises, list_unverified_promises},
    history::Event,
    output_directory::OutputDirectory,
    recording::Recording,
    scenario::Scenario,
    time::convert_to_us,
};

/// Returns all results, with the violated promises and the outcome of each expectation.
pub fn summarize(recording: &Recording) -> Summary {
    let (scenario, genesis) = (&recording.plan.scenario, &recording.get_header().genesis);
    let streams = latency::Streams::new(recording);
    let round_rows = streams.list_rounds();
    let iter_latencies = |level| round_rows.iter().map(move |round| *round.latency_ms.get(level));
    let completed = round_rows.iter().filter(|round| round.latency_ms.saved.is_some()).count() as u64;
    let usage = resources::ClusterUsage::new(recording, streams.count_full_blocks());
    let hosts = resources::summarize_hosts(recording);
    let transactions = transactions::TransactionAnalysis::new(recording);
    let window_us = 0..convert_to_us(scenario.duration_s);
    let mut summary = Summary {
        name: scenario.name.clone(),
        chain_id: Some(genesis.chain_id),
        history_ids: recording.histories.iter().filter_map(|history| history.header.id).collect(),
        unfinished_event_counts: (recording.histories.iter().filter(|history| !history.is_finished()))
            .filter_map(|history| Some((history.header.id?, history.events.len())))
            .collect(),
        rounds_sha256: Some(tiercert_report::compute_rounds_digest(&round_rows)),
        validators: scenario.validators,
        threshold: genesis.threshold,
        mode: scenario.combine.mode,
        build: recording.get_header().build.clone(),
        startup: summarize_startup(recording),
        share_width: genesis.share_width,
        serial_share_cost_ms: resources::compute_mean_share_cost_ms(&hosts),
        floor_ms: scenario.compute_floor_ms(),
        rounds: RoundCounts {
            scheduled: scenario.get_round_count(),
            completed,
            timed_out: round_rows.len() as u64 - completed,
            missed_slots: round_rows.iter().filter(|round| round.is_missed).count() as u64,
        },
        latency_ms: PerLevel::from_fn(|level| Percentiles::compute(iter_latencies(level))),
        p99_without_timeouts_ms: PerLevel::from_fn(|level| {
            compute_p99_without_timeouts(iter_latencies(level))
        }),
        transactions: transactions.summarize_all(),
        probe_transaction_count: transactions.count_probes(),
        probe_request_count: Some(
            recording.iter_probes().filter(|probe| window_us.contains(&probe.sent_us)).count(),
        ),
        executions: transactions.summarize_executions(),
        named_senders: transactions.summarize_named_senders(),
        batches: batches::summarize_batches(recording, &streams),
        disturbance: disturbance::summarize_disturbance(&recording.plan, &round_rows),
        epochs: epochs::summarize_epochs(recording, &streams),
        pending_change_time_s: epochs::find_pending_change_s(recording),
        network: Some(network::summarize_network(recording)),
        subscribers: subscribers::summarize_subscribers(recording),
        combine: usage.summarize_combining(streams.find_max_backlog()),
        resources: usage.summarize_resources(hosts.iter().any(|host| host.is_saturated)),
        saved_disk_count: SavedDisks::new(recording).holder_count,
        violations: check_promises(recording),
        unverified: list_unverified_promises(recording),
        expectations: Vec::new(),
        stages: latency::summarize_stages(recording),
        transaction_trace: transaction_steps::trace_transactions(recording),
        faults: faults::summarize_faults(recording),
        outages: faults::summarize_outages(recording, &streams),
        unexpected_exits: Vec::new(),
        layout: describe_layout(scenario),
        hosts,
        incomplete_hosts: (0..recording.plan.get_host_count())
            .filter(|&host| !recording.is_complete(host))
            .collect(),
        scenario: serde_json::json!(scenario),
        round_rows,
    };
    for (_, event) in recording.iter_events() {
        if let Event::Exit(exit) = event {
            summary.unexpected_exits.push((**exit).clone());
        }
    }
    summary.expectations = expectations::evaluate_expectations(recording, &transactions, &summary);
    summary
}

/// Writes the results of `recording` to `directory`, whose earlier results are set aside, and returns them.
pub fn write_summary(recording: &Recording, directory: &Path) -> anyhow::Result<Summary> {
    let (summary, chain_id) = (summarize(recording), recording.get_header().genesis.chain_id);
    let _lock = OutputDirectory::lock_for_run(directory, rand::random(), chain_id)?;
    tiercert_report::write_run(directory, &summary)?;
    Ok(summary)
}

fn summarize_startup(recording: &Recording) -> Option<Startup> {
    recording.histories.iter().filter_map(|history| history.header.startup).reduce(|left, right| Startup {
        first_saved_block_s: left.first_saved_block_s.max(right.first_saved_block_s),
        ready_s: left.ready_s.max(right.ready_s),
        unready_count: left.unready_count.saturating_add(right.unready_count),
    })
}

fn describe_layout(scenario: &Scenario) -> Layout {
    let (network, combine) = (&scenario.network, &scenario.combine);
    let links =
        network.links.iter().map(|link| (link.between[0].clone(), link.between[1].clone(), link.delay_ms));
    Layout {
        block_interval_ms: scenario.block_interval_ms,
        deadline_ms: scenario.deadline_ms,
        duration_s: scenario.duration_s,
        regions: scenario
            .regions
            .iter()
            .map(|region| region.name.clone())
            .zip(scenario.get_region_sizes())
            .collect(),
        links: links.collect(),
        is_delay_injected: network.inject && !network.emulate_packets,
        local_delay_ms: network.local_delay_ms,
        validator_mbit_s: network.validator_mbit_s,
        target_share_cost_ms: combine.share_width.is_none().then_some(combine.share_cost_ms),
    }
}
