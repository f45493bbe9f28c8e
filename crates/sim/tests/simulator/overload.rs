//! Overload costs throughput, never finality, and an ordinary load is served promptly.

use std::ops::RangeInclusive;

use tiercert_protocol::{LaneMessage, Message};
use tiercert_sim::{Config, ProcessId};
use tiercert_types::{Level, development::Faults};

use crate::{
    load::*,
    support::*,
    trials::{bound_known_misses, run_trials},
};

const VALIDATOR_COUNT: usize = 13;

fn list_all() -> Vec<ProcessId> {
    (0..VALIDATOR_COUNT).collect()
}

fn build_limited_config(max_block_bytes: usize) -> Config {
    let mut config = Config::new(VALIDATOR_COUNT);
    config.parameters.max_block_bytes = max_block_bytes;
    config
}

/// Offers three times `best_bytes_per_second`, which `measure_best_throughput` found, from idle.
fn check_triple_load(
    config: Config,
    mbit_s: Option<u64>,
    best_bytes_per_second: u64,
    payload_bytes: RangeInclusive<usize>,
) {
    run_trials(get_seed_count(), |trial| {
        let mut run = Run::start(trial, config.clone(), mbit_s)?;
        let senders = [Sender::new(list_all(), 3 * best_bytes_per_second, payload_bytes.clone())];
        run.apply_load(&senders, 3)?;
        let bytes_per_second = run.apply_load(&senders, 17)?;
        let shortfall = 100u64.saturating_sub(bytes_per_second * 100 / best_bytes_per_second);
        run.trial.record_figure("percent below the best throughput", shortfall, 10);
        run.check_finality(&list_all())?;
        run.finish().map(drop)
    });
}

#[test]
fn triple_load_at_10_mbit_s_costs_only_throughput() {
    check_triple_load(Config::new(VALIDATOR_COUNT), Some(10), 415_000, SMALL_BYTES);
}

#[test]
fn triple_load_at_40_mbit_s_costs_only_throughput() {
    check_triple_load(Config::new(VALIDATOR_COUNT), Some(40), 1_630_000, MEDIUM_BYTES);
}

#[test]
fn triple_load_at_400_mbit_s_costs_only_throughput() {
    check_triple_load(build_limited_config(2 << 20), Some(400), 4_190_000, MEDIUM_BYTES);
}

#[test]
fn triple_load_of_max_block_bytes_costs_only_throughput() {
    check_triple_load(build_limited_config(128 << 10), None, 262_000, SMALL_BYTES);
}

#[test]
fn burst_of_large_transactions_from_idle_costs_no_finality() {
    run_trials(get_seed_count(), |trial| {
        let mut run = Run::start(trial, Config::new(VALIDATOR_COUNT), Some(40))?;
        run.apply_load(&[Sender::new(list_all(), 11_250_000, LARGE_BYTES)], 4)?;
        run.apply_load(&[Sender::new(list_all(), 25_000, SMALL_BYTES)], 16)?;
        run.check_finality(&list_all())?;
        run.finish().map(drop)
    });
}

#[test]
fn largest_transaction_is_included_on_links_too_slow_for_it() {
    run_trials(get_seed_count(), |trial| {
        let mut run = Run::start(trial, Config::new(VALIDATOR_COUNT), Some(5))?;
        run.apply_load(&[Sender::new(list_all(), 20_000, 65_536..=65_536)], 15)?;
        run.finish_without_refusal(5000)
    });
}

fn check_light_sender(uses_same_entry: bool) {
    run_trials(get_seed_count(), |trial| {
        let entries = trial.select(list_all(), 2);
        let mut run = Run::start(trial, Config::new(VALIDATOR_COUNT), Some(40))?;
        let light_entry = entries[usize::from(!uses_same_entry)];
        let senders = [
            Sender::new([entries[0]], 11_250_000, MEDIUM_BYTES),
            Sender::new([light_entry], 5000, SMALL_BYTES),
        ];
        let bytes_per_second = run.apply_load(&senders, 20)?;
        // All of this load passes one entry validator and one combiner, on links that also carry the blocks.
        run.trial.record_figure(
            "percent below the best throughput",
            100u64.saturating_sub(bytes_per_second / 6200),
            25,
        );
        run.check_finality(&list_all())?;
        run.finish_without_refusal(if uses_same_entry { 7000 } else { 5000 })
    });
}

#[test]
fn heavy_sender_does_not_starve_a_light_one_at_another_validator() {
    check_light_sender(false);
}

#[test]
fn heavy_sender_does_not_starve_a_light_one_at_the_same_validator() {
    check_light_sender(true);
}

/// A fifth of the load enters at one validator.
fn build_uneven_sender(
    entries: &[ProcessId],
    bytes_per_second: u64,
    payload_bytes: RangeInclusive<usize>,
) -> Sender {
    let favoured = std::iter::repeat_n(entries[0], entries.len() / 5);
    Sender::new(entries.iter().copied().chain(favoured), bytes_per_second, payload_bytes)
}

#[test]
fn peak_load_is_served_from_its_first_second() {
    run_trials(get_seed_count(), |trial| {
        let entries = trial.select(list_all(), VALIDATOR_COUNT);
        let mut run = Run::start(trial, Config::new(VALIDATOR_COUNT), Some(1000))?;
        run.apply_load(&[build_uneven_sender(&entries, 2_627_000, 2000..=3000)], 8)?;
        run.check_finality(&list_all())?;
        run.finish_without_refusal(2500)
    });
}

#[test]
fn ordinary_load_is_final_within_a_second_and_sent_to_a_source_once() {
    run_trials(get_seed_count(), |trial| {
        let mut run = Run::start(trial, Config::new(31), Some(1000))?;
        let sent_counts = record_messages(&mut run.simulation, |_, message| match message {
            Message::Lane(LaneMessage::Transactions { segment, .. }) => Some(segment.entries.len()),
            _ => None,
        });
        run.apply_load(&[Sender::new(0..31, 100_000, SMALL_BYTES)], 16)?;
        run.finish_without_refusal(1000)?;
        let percent = sent_counts.borrow().iter().sum::<usize>() * 100 / run.submissions.len();
        run.trial.record_figure("transmissions per 100 transactions", percent as u64, 105);
        Ok(())
    });
}

/// The quorum finishes several views while one offer crosses the link from the entry validators.
#[test]
fn distant_minority_reaches_a_proposer_at_short_block_intervals() {
    for block_interval_ms in [20, 100] {
        run_trials(get_seed_count(), |trial| {
            let (regions, delays_ms) = ([vec![0; 14], vec![1; 2]].concat(), vec![vec![0, 150], vec![150, 0]]);
            let config = Config { regions, delays_ms, block_interval_ms, ..Config::new(16) };
            let mut run = Run::start(trial, config, None)?;
            run.apply_load(&[Sender::new(14..16, 10_000, SMALL_BYTES)], 3)?;
            run.finish_without_refusal(1500)
        });
    }
}

#[test]
fn no_transaction_fails_when_a_quarter_is_killed_at_peak_load() {
    run_trials(get_seed_count(), |trial| {
        let processes = trial.select(0..40, 40);
        let (killed, survivors) = processes.split_at(10);
        let mut run = Run::start(trial, Config::new(40), Some(1000))?;
        let senders = [build_uneven_sender(survivors, 2_627_000, 4000..=6000)];
        run.apply_load(&senders, 3)?;
        run.submissions.clear();
        run.apply_load(&senders, 2)?;
        killed.iter().for_each(|&process| run.simulation.crash(process));
        run.apply_load(&senders, 10)?;
        run.finish_without_refusal(2000)
    });
}

#[test]
fn faulty_validators_cause_no_refusal_of_an_ordinary_load() {
    let withholding = Faults { withhold: true, ..Faults::default() };
    let equivocating = Faults { equivocate: true, ..Faults::default() };
    for faults in [withholding, equivocating, Faults { delay_ms: 300, ..Faults::default() }] {
        run_trials(get_seed_count(), |trial| {
            let byzantine = trial.select(0..16, 5);
            let mut run = Run::start(trial, build_config(16, &byzantine), None)?;
            byzantine.iter().for_each(|&process| run.simulation.set_faults(process, faults.clone()));
            let entries = list_others(&run.simulation, &byzantine);
            run.apply_load(&[build_uneven_sender(&entries, 50_000, SMALL_BYTES)], 20)?;
            run.finish_without_refusal(10_000)
        });
    }
}

/// f validators delay all that they send, by a little less than gets their views skipped.
fn check_slow_proposers(warm_up_s: u64) {
    run_trials(get_seed_count(), |trial| {
        let slow = trial.select(list_all(), 4);
        let mut run = Run::start(trial, Config::new(VALIDATOR_COUNT), Some(1000))?;
        let entries = list_others(&run.simulation, &slow);
        slow.iter().for_each(|&process| {
            run.simulation.set_faults(process, Faults { delay_ms: 240, ..Faults::default() })
        });
        let senders = [Sender::new(entries, 1_500_000, MEDIUM_BYTES)];
        run.apply_load(&senders, warm_up_s)?;
        run.submissions.clear();
        let bytes_per_second = run.apply_load(&senders, 15)?;
        run.trial.record_figure(
            "percent below the load",
            100u64.saturating_sub(bytes_per_second / 15_000),
            10,
        );
        run.finish_without_refusal(10_000)
    });
}

#[test]
fn slow_proposers_do_not_shrink_the_blocks_of_the_others() {
    check_slow_proposers(10);
}

/// A known issue: `journal/lanes-only.md`. Late relays look like queueing, so the windows open slowly.
#[test]
#[should_panic(expected = "misses in")]
fn slow_proposers_cause_no_refusal_at_the_start_of_a_load() {
    bound_known_misses(&[("refused transactions", 1200), ("percent below the load", 60)], || {
        check_slow_proposers(1)
    });
}

/// Of four validators, one is down and another is paused 12 times for 3 s. Measures from 5 s after the last pause.
fn check_load_after_short_outages(config: Config, bytes_per_second: u64) {
    run_trials(get_seed_count(), |trial| {
        let mut run = Run::start(trial, config.clone(), None)?;
        let senders = [Sender::new(0..2, bytes_per_second, 4096..=4096)];
        run.simulation.crash(3);
        run.apply_load(&senders, 6)?;
        for pause_index in 0..12 {
            run.simulation.pause(2);
            run.apply_load(&senders, 3)?;
            run.simulation.resume(2);
            run.apply_load(&senders, 1 + pause_index % 3 / 2)?;
        }
        run.apply_load(&senders, 5)?;
        run.submissions.clear();
        run.apply_load(&senders, 30)?;
        run.finish_without_refusal(5000)
    });
}

#[test]
fn short_outages_do_not_shrink_later_blocks() {
    for bytes_per_second in [200_000, 1_000_000] {
        let config = Config { regions: vec![0; 4], delays_ms: vec![vec![0]], ..Config::new(4) };
        check_load_after_short_outages(config, bytes_per_second);
    }
}

#[test]
fn short_outages_do_not_shrink_later_blocks_in_three_regions() {
    check_load_after_short_outages(Config::new(4), 200_000);
}

/// Prints the throughput at each load, for the best throughput that any offered load achieves.
#[test]
#[ignore = "a measurement"]
fn measure_best_throughput() {
    for (mbit_s, payload_bytes) in [(10, SMALL_BYTES), (40, MEDIUM_BYTES)] {
        for percent in [30, 35, 40, 60] {
            run_trials(2, |trial| {
                let mut run = Run::start(trial, Config::new(VALIDATOR_COUNT), Some(mbit_s))?;
                let senders = [Sender::new(list_all(), mbit_s * 1250 * percent, payload_bytes.clone())];
                run.apply_load(&senders, 4)?;
                let bytes_per_second = run.apply_load(&senders, 30)?;
                let rounds =
                    measure_past_rounds(&mut run.simulation, &list_all(), Level::Full, run.start_us)?;
                println!("{mbit_s} Mbit/s, load {percent}% of it: {bytes_per_second} bytes/s, {rounds:?}");
                run.trial.record_figure("slowest round in ms", rounds.max_latency_ms, 1500);
                Ok(())
            });
        }
    }
}
