//! A load that fits is not refused, and one that does not fit costs no finality on any network.

use rand::RngExt;
use tiercert_protocol::{LaneMessage, Message};
use tiercert_sim::{Config, MILLISECOND, Violation};
use tiercert_types::Level;

use crate::{
    load::*,
    support::{TestResult, get_diagnostics, start_cluster},
    trials::{Trial, bound_known_misses, run_trials},
};

const FOUR_REGION_DELAYS_MS: [[u64; 4]; 4] =
    [[0, 45, 80, 100], [45, 0, 110, 58], [80, 110, 0, 165], [100, 58, 165, 0]];

fn build_regions(validator_count: usize, delays_ms: Vec<Vec<u64>>) -> Config {
    let mut config = Config::new(validator_count);
    config.regions = (0..validator_count).map(|index| index % delays_ms.len()).collect();
    config.parameters.max_delay_ms = delays_ms.iter().flatten().copied().fold(50, u64::max);
    Config { delays_ms, ..config }
}

pub fn build_four_regions(validator_count: usize) -> Config {
    build_regions(validator_count, FOUR_REGION_DELAYS_MS.map(Vec::from).to_vec())
}

#[test]
fn batch_of_5000_transactions_to_one_validator_is_accepted() {
    for background_bytes_per_second in [0, 50_000, 250_000] {
        run_trials(get_seed_count() / 2, |trial| {
            let mut run = Run::start(trial, Config::new(7), Some(1000))?;
            run.apply_load(&[Sender::new(1..7, background_bytes_per_second, 2000..=3000)], 3)?;
            run.submissions.clear();
            (0..5000).for_each(|_| run.submit(0, &Sender::new([0], 0, SMALL_BYTES), 250));
            run.finish_without_refusal(3000)
        });
    }
}

#[test]
fn load_of_15000_a_second_is_accepted_from_the_start() {
    for entry_count in [1, 4] {
        run_trials(get_seed_count() / 2, |trial| {
            let mut run = Run::start(trial, Config::new(4), None)?;
            run.apply_load(&[Sender::new(0..entry_count, 15_000 * 250, SMALL_BYTES)], 3)?;
            run.finish_without_refusal(3000)
        });
    }
}

#[test]
fn reordering_causes_no_refusal() {
    run_trials(get_seed_count() / 2, |trial| {
        let mut run = Run::start(trial, Config::new(7), None)?;
        let conditions = &mut run.simulation.network.conditions;
        (conditions.hold_probability, conditions.max_hold_us) = (0.5, 5 * MILLISECOND);
        run.apply_load(&[Sender::new(0..7, 3000 * 250, 2000..=3000)], 10)?;
        run.finish_without_refusal(1500)
    });
}

#[test]
fn long_interval_carries_an_ordinary_load() {
    run_trials(get_seed_count(), |trial| {
        let mut run =
            Run::start(trial, Config { block_interval_ms: 5000, ..build_four_regions(12) }, Some(100))?;
        let senders = [Sender::new(0..12, 262_000, 2000..=3000)];
        run.apply_load(&senders, 20)?;
        run.submissions.clear();
        run.apply_load(&senders, 40)?;
        run.finish_without_refusal(11_000)
    });
}

#[test]
fn long_interval_refuses_nothing_from_the_start_of_a_load_at_one_validator() {
    run_trials(get_seed_count(), |trial| {
        let config = Config { block_interval_ms: 5000, delays_ms: vec![vec![30; 3]; 3], ..Config::new(4) };
        let mut run = Run::start(trial, config, None)?;
        run.apply_load(&[Sender::new([0], 125_000, 250..=250)], 10)?;
        run.finish_without_refusal(11_000)
    });
}

/// Measures from the sixth second of the load on.
fn check_steady_load(config: Config, mbit_s: u64, sender: Sender, duration_s: u64) {
    run_trials(get_seed_count() / 2, |trial| {
        let (mut run, senders) =
            (Run::start(trial, config.clone(), Some(mbit_s))?, std::slice::from_ref(&sender));
        run.apply_load(senders, 5)?;
        run.submissions.clear();
        run.apply_load(senders, duration_s)?;
        run.finish_without_refusal(1500)
    });
}

#[test]
#[ignore = "a measurement"]
fn measure_50000_a_second_at_100_validators() {
    check_steady_load(Config::new(100), 1000, Sender::new(0..100, 50_000 * 250, SMALL_BYTES), 4);
}

#[test]
fn light_sender_with_a_short_lifetime_is_served_beside_a_heavy_one() {
    run_trials(get_seed_count(), |trial| {
        let entries = trial.select(0..13, 1);
        let mut run = Run::start(trial, Config::new(13), Some(40))?;
        let light = Sender { lifetime_ms: 5000, ..Sender::new(entries.clone(), 5000, SMALL_BYTES) };
        run.apply_load(&[Sender::new(entries, 5_000_000, MEDIUM_BYTES), light], 15)?;
        run.finish_without_refusal(3000)
    });
}

/// A load of half the link rate, which is two to five times the capacity.
fn build_overload(validator_count: usize, mbit_s: u64) -> [Sender; 1] {
    let payload_bytes = mbit_s as usize * 100;
    [Sender::new(0..validator_count, mbit_s * 62_500, payload_bytes..=2 * payload_bytes)]
}

#[test]
fn overload_costs_no_finality_on_random_links_and_paths() {
    run_trials(3 * get_seed_count(), |trial| {
        let rng = &mut trial.rng;
        let (region_count, validator_count) = (rng.random_range(1..=8), rng.random_range(8..=16));
        let mbit_s = (5.0 * 16f64.powf(rng.random())) as u64;
        let min_delay_ms = [5, 5, 150][rng.random_range(0..3)];
        let pair_delays_ms = Vec::from_iter((0..64).map(|_| rng.random_range(min_delay_ms..=150)));
        let get_delay_ms =
            |from: usize, to| if from == to { 0 } else { pair_delays_ms[8 * from.min(to) + from.max(to)] };
        let delays_ms =
            (0..region_count).map(|from| (0..region_count).map(|to| get_delay_ms(from, to)).collect());
        let mut run = Run::start(trial, build_regions(validator_count, delays_ms.collect()), Some(mbit_s))?;
        run.apply_load(&[Sender::new(0..validator_count, 25_000, SMALL_BYTES)], 3)?;
        run.apply_load(&build_overload(validator_count, mbit_s), 32)?;
        run.check_finality(&Vec::from_iter(0..validator_count))?;
        run.finish().map(drop)
    });
}

/// Overloads links of 40 Mbit/s while `change` acts, and measures from 15 s after it on.
fn check_recovery(change: impl Fn(&mut Run) -> TestResult + Sync) {
    run_trials(get_seed_count() / 2, |trial| {
        let (mut run, senders) = (Run::start(trial, Config::new(10), Some(40))?, build_overload(10, 40));
        run.apply_load(&senders, 5)?;
        change(&mut run)?;
        run.apply_load(&senders, 15)?;
        run.submissions.clear();
        run.start_us = run.simulation.get_time_us();
        run.apply_load(&senders, 20)?;
        run.check_finality(&Vec::from_iter(0..10))?;
        run.finish().map(drop)
    });
}

#[test]
fn finality_recovers_after_extra_delay() {
    check_recovery(|run| {
        for (extra_us, duration_s) in [(200 * MILLISECOND, 30), (0, 1)] {
            for (sender, recipient) in (0..10).flat_map(|sender| (0..10).map(move |other| (sender, other))) {
                let Config { regions, delays_ms, .. } = &run.simulation.config;
                let delay_us = delays_ms[regions[sender]][regions[recipient]] * MILLISECOND;
                run.simulation.network.set_delay_us(
                    sender,
                    recipient,
                    delay_us + extra_us * u64::from(delay_us > 0),
                );
            }
            run.apply_load(&build_overload(10, 40), duration_s)?;
        }
        Ok(())
    });
}

#[test]
fn finality_recovers_after_the_link_rate_drops() {
    check_recovery(|run| {
        run.set_link_rate(Some(8));
        Ok(())
    });
}

#[test]
fn blocks_follow_a_slow_region_that_every_quorum_needs() {
    run_trials(get_seed_count(), |trial| {
        let mut run = Run::start(trial, Config::new(13), Some(100))?;
        for (uplink, &region) in run.simulation.network.uplinks.iter_mut().zip(&run.simulation.config.regions)
        {
            if region == 0 {
                uplink.bytes_per_second = Some(1_250_000);
            }
        }
        run.apply_load(&[Sender::new(0..13, 100_000, SMALL_BYTES)], 7)?;
        run.apply_load(&build_overload(13, 40), 30)?;
        run.check_finality(&Vec::from_iter(0..13))?;
        let unready_count = run.finish()?[0].unready_count;
        run.trial.record_figure("refusals by validators that are not ready", unready_count, 0);
        Ok(())
    });
}

/// Four validators share a disk that writes 40 MB/s. Each writes a block twice, so with the syncs
/// the load is 80% of its capacity.
#[test]
fn slow_disks_cause_no_refusal() {
    run_trials(get_seed_count() / 4, |trial| {
        let mut run = Run::start(trial, Config::new(4).with_hosts(1, 8), None)?;
        run.simulation.hosts[0].disk_slowdown = 50.0;
        run.apply_load(&[Sender::new(0..4, 3_600_000, LARGE_BYTES)], 20)?;
        run.finish_without_refusal(12_000)
    });
}

/// Two such transactions exceed `max_block_bytes`, so a block holds half of that.
#[test]
fn largest_transactions_of_many_clients_do_not_expire_in_the_smallest_blocks() {
    run_trials(get_seed_count(), |trial| {
        let mut config = build_four_regions(4);
        config.parameters.max_block_bytes = 128 << 10;
        let mut run = Run { max_latency_ms: LIFETIME_MS, ..Run::start(trial, config, None)? };
        let senders =
            Vec::from_iter((0..40).map(|client| Sender::new([client / 10], 131_072, 65_536..=65_536)));
        run.apply_load(&senders, 20)?;
        run.finish().map(drop)
    });
}

/// The source gets nothing, and a proposer gets the transaction, which fills the window, from another validator.
#[test]
fn credit_returns_after_a_lost_transaction_has_become_final() -> TestResult {
    let mut config = Config::new(13);
    config.parameters.max_block_bytes = 128 << 10;
    let mut simulation = start_cluster(config)?;
    let [lost, next] = [30_000, 100].map(|size| simulation.create_transaction(size, LIFETIME_MS));
    // A working aggregator is not the regular source.
    let entry = get_diagnostics(&simulation, 0).roles.aggregators[0] as usize;
    simulation.network.filter =
        Some(Box::new(|message| !matches!(message, Message::Lane(LaneMessage::Transactions { .. }))));
    simulation.submit(entry, &lost);
    simulation.run_for(10 * MILLISECOND)?;
    simulation.network.filter = None;
    simulation.submit((entry + 6) % 13, &lost);
    simulation.run_for(1200 * MILLISECOND)?;
    assert!(simulation.is_included(&lost.compute_id()));
    simulation.submit(entry, &next);
    simulation.run_for(500 * MILLISECOND)?;
    assert_eq!(simulation.find_late_refusal(entry, next.compute_id()), None);
    simulation.finish()
}

/// A request that has waited in its connection arrives with a part of its lifetime.
#[test]
fn overload_lets_no_transaction_expire_that_arrives_with_less_than_the_time_to_finality() {
    run_trials(2, |trial| {
        let mut config = build_regions(4, vec![vec![0]]);
        config.parameters.max_block_bytes = 128 << 10;
        let mut run = Run::start(trial, config, None)?;
        let build_sender =
            |lifetime_ms| Sender { lifetime_ms, ..Sender::new(0..4, 1_300_000, 65_536..=65_536) };
        run.apply_load(&[build_sender(LIFETIME_MS)], 10)?;
        run.apply_load(&[build_sender(LIFETIME_MS), build_sender(4000)], 10)?;
        run.finish().map(drop)
    });
}

#[test]
fn light_client_is_served_beside_many_heavy_ones() {
    run_trials(get_seed_count() / 2, |trial| {
        let mut run = Run { max_latency_ms: LIFETIME_MS, ..Run::start(trial, Config::new(4), Some(40))? };
        let build_sender = |bytes_per_second, payload_bytes| Sender {
            lifetime_ms: 60_000,
            ..Sender::new([0], bytes_per_second, payload_bytes)
        };
        let mut senders =
            Vec::from_iter((0..60).map(|index| build_sender(150_000 + 1000 * index, 60_000..=60_000)));
        senders.push(build_sender(1000, SMALL_BYTES));
        run.apply_load(&senders, 20)?;
        run.finish_without_refusal(LIFETIME_MS)
    });
}

fn check_successive_bursts(mbit_s: u64, lifetime_ms: u64) {
    run_trials(get_seed_count() / 2, |trial| {
        let mut run = Run { max_latency_ms: lifetime_ms, ..Run::start(trial, Config::new(4), Some(mbit_s))? };
        let sender = Sender { lifetime_ms, ..Sender::new([0], 0, SMALL_BYTES) };
        for client in 0..250 {
            (0..1 + 1000 / (client + 1)).for_each(|_| run.submit(client, &sender, 4000));
            run.simulation.run_for(10 * MILLISECOND)?;
        }
        run.simulation.run_for((lifetime_ms - LIFETIME_MS) * MILLISECOND)?;
        run.finish().map(drop)
    });
}

#[test]
fn bursts_of_successive_clients_do_not_expire() {
    check_successive_bursts(40, LIFETIME_MS);
}

#[test]
fn bursts_of_successive_clients_do_not_expire_on_slow_links() {
    check_successive_bursts(20, LIFETIME_MS);
}

#[test]
fn large_transaction_of_an_idle_client_is_served_beside_many_small_ones() {
    run_trials(get_seed_count() / 2, |trial| {
        let mut run = Run { max_latency_ms: LIFETIME_MS, ..Run::start(trial, Config::new(4), Some(10))? };
        let build_sender = |bytes_per_second| Sender {
            lifetime_ms: 60_000,
            ..Sender::new([0], bytes_per_second, 2000..=2000)
        };
        let senders = Vec::from_iter((0..80).map(|index| build_sender(10_000 + 50 * index)));
        run.apply_load(&senders, 20)?;
        run.submissions.clear();
        for client in 80..86 {
            run.submit(client, &build_sender(0), 64_000);
            run.apply_load(&senders, 3)?;
        }
        let refused_count = run.finish()?[80..].iter().map(|outcome| outcome.refused_count).sum();
        run.trial.record_figure("refused large transactions", refused_count, 0);
        Ok(())
    });
}

#[test]
fn first_burst_does_not_expire_at_5_mbit_s() {
    check_successive_bursts(5, LIFETIME_MS);
}

#[test]
fn bursts_with_the_default_lifetime_do_not_expire_at_10_mbit_s() {
    check_successive_bursts(10, 60_000);
}

#[test]
fn bursts_with_the_default_lifetime_do_not_expire_at_5_mbit_s() {
    check_successive_bursts(5, 60_000);
}

#[test]
fn bursts_with_the_longest_lifetime_do_not_expire_at_5_mbit_s() {
    check_successive_bursts(5, 120_000);
}

/// Each of `counts` is the burst of one client at an idle validator, in transactions of 4,000 bytes.
fn check_accepted_bursts(counts: &[usize], lifetime_ms: u64) {
    run_trials(get_seed_count() / 2, |trial| {
        let mut run = Run::start(trial, Config::new(4), Some(1000))?;
        let sender = Sender { lifetime_ms, ..Sender::new([0], 0, SMALL_BYTES) };
        for (client, &count) in counts.iter().enumerate() {
            (0..count).for_each(|_| run.submit(client, &sender, 4000));
        }
        run.finish_without_refusal(4000)
    });
}

#[test]
fn idle_validator_accepts_its_whole_window_with_a_lifetime_of_6_s() {
    check_accepted_bursts(&[800], 6000);
}

#[test]
fn second_client_is_served_after_a_burst_has_filled_the_window() {
    check_accepted_bursts(&[820, 400], 60_000);
}

/// Overloads the first `entry_count` validators at 20 Mbit/s, and returns the outcome.
fn run_long_interval_overload(
    trial: &mut Trial,
    entry_count: usize,
    lifetime_ms: u64,
) -> Result<Outcome, Violation> {
    let config = Config { block_interval_ms: 5000, ..Config::new(4) };
    let mut run = Run { max_latency_ms: lifetime_ms + 2000, ..Run::start(trial, config, Some(20))? };
    run.apply_load(&[Sender { lifetime_ms, ..Sender::new(0..entry_count, 2_500_000, 4000..=4000) }], 40)?;
    run.simulation.run_for(lifetime_ms * MILLISECOND)?;
    Ok(run.finish()?.remove(0))
}

#[test]
fn overload_with_blocks_every_5_s_lets_no_accepted_transaction_expire() {
    for entry_count in [1, 4] {
        run_trials(get_seed_count(), |trial| {
            run_long_interval_overload(trial, entry_count, 60_000).map(drop)
        });
    }
}

#[test]
fn overload_lets_no_transaction_with_a_lifetime_of_three_blocks_expire() {
    run_trials(get_seed_count() / 2, |trial| run_long_interval_overload(trial, 1, LIFETIME_MS).map(drop));
}

#[test]
fn overload_with_blocks_every_5_s_leaves_validators_ready() {
    run_trials(get_seed_count() / 2, |trial| {
        let unready_count = run_long_interval_overload(trial, 4, 60_000)?.unready_count;
        trial.record_figure("refusals by validators that are not ready", unready_count, 0);
        Ok(())
    });
}

#[test]
fn start_of_an_overload_lets_no_transaction_with_a_lifetime_of_6_s_expire() {
    run_trials(384, |trial| {
        let sender = Sender::new(trial.select(0..13, 1), 5_000_000, MEDIUM_BYTES);
        let mut run = Run::start(trial, Config::new(13), Some(40))?;
        run.apply_load(&[Sender { lifetime_ms: 6000, ..sender }], 6)?;
        run.finish().map(drop)
    });
}

#[test]
fn overload_that_moves_to_other_validators_lets_no_transaction_expire() {
    run_trials(get_seed_count(), |trial| {
        let mut run = Run { max_latency_ms: 62_000, ..Run::start(trial, Config::new(4), Some(20))? };
        let first = Sender { lifetime_ms: 60_000, ..Sender::new([0], 0, SMALL_BYTES) };
        for index in 0..6000 {
            run.submit(1 + index % 1000, &first, 16_000);
            run.simulation.run_for(5 * MILLISECOND)?;
        }
        run.apply_load(&[Sender::new(1..4, 2_500_000, 16_000..=16_000)], 60)?;
        run.finish().map(drop)
    });
}

/// The pause starts a catch-up, which the syncs then slow down. That validator is the only one of its region.
#[test]
fn slow_syncs_of_one_validator_cause_no_refusal_at_the_others() {
    run_trials(get_seed_count() / 2, |trial| {
        let mut run = Run::start(trial, build_four_regions(4), Some(1000))?;
        let senders = [Sender::new(0..3, 2_620_000, MEDIUM_BYTES)];
        run.apply_load(&senders, 5)?;
        run.simulation.pause(3);
        run.apply_load(&senders, 10)?;
        run.simulation.resume(3);
        for max_sync_ms in [6000, 4] {
            run.simulation.processes[3].max_sync_us = max_sync_ms * MILLISECOND;
            run.apply_load(&senders, 25)?;
        }
        let [height, slow_height] = [0, 3].map(|process| run.simulation.get_height(process, Level::Full));
        run.trial.record_figure("heights behind after the recovery", height.distance_from(slow_height), 2);
        run.finish_without_refusal(3000)
    });
}

#[test]
fn overload_of_one_slow_disk_that_the_quorum_needs_keeps_rounds_within_1500_ms() {
    check_overload_of_one_slow_disk(|run| run.simulation.crash(3));
}

#[test]
fn validator_that_cannot_vote_does_not_replace_a_slow_disk_in_the_quorum() {
    check_overload_of_one_slow_disk(|run| {
        run.simulation.processes[3].serial_sync_us = Some(5000 * MILLISECOND)
    });
}

fn check_overload_of_one_slow_disk(inject_fault: fn(&mut Run)) {
    run_trials(2, |trial| {
        let config = build_regions(4, vec![vec![0]]).with_hosts(4, 4);
        let mut run = Run::start(trial, config, None)?;
        run.simulation.hosts[2].disk_bytes_per_us = 1;
        inject_fault(&mut run);
        let senders = [Sender::new(0..2, 7_000_000, 30_000..=30_000)];
        run.apply_load(&senders, 15)?;
        run.start_us = run.simulation.get_time_us();
        run.apply_load(&senders, 20)?;
        run.check_finality(&senders[0].entries)
    });
}

/// A known issue: `journal/bug-accepted-large-expire.md`. The lifetime has 12 blocks, and each holds one transaction.
#[test]
#[should_panic(expected = "misses in 1 seeds")]
fn one_large_transaction_at_each_validator_does_not_expire_in_the_smallest_blocks() {
    bound_known_misses(
        &[("accepted transactions that expired", 4)],
        check_one_large_transaction_at_each_validator,
    );
}

fn check_one_large_transaction_at_each_validator() {
    run_trials(1, |trial| {
        let mut config = Config { block_interval_ms: 5000, ..Config::new(16) };
        config.parameters.max_block_bytes = 128 << 10;
        let mut run = Run { max_latency_ms: 62_000, ..Run::start(trial, config, None)? };
        for entry in 0..16 {
            run.submit(0, &Sender { lifetime_ms: 60_000, ..Sender::new([entry], 0, SMALL_BYTES) }, 65_536);
        }
        run.simulation.run_for(60_000 * MILLISECOND)?;
        run.finish().map(drop)
    });
}

/// Its entry validator has more clients than the others, and their small transactions expire sooner.
#[test]
fn large_transaction_does_not_wait_for_the_backlog_of_many_clients() {
    run_trials(get_seed_count() / 2, |trial| {
        let mut run = Run { max_latency_ms: LIFETIME_MS, ..Run::start(trial, Config::new(7), Some(20))? };
        let mut senders = Vec::from_iter((0..20).map(|index| Sender::new([6], 35_000 + index, 1000..=1000)));
        senders.extend([0, 3, 4, 5].map(|entry| Sender::new([entry], 300_000, 1000..=1000)));
        run.apply_load(&senders, 8)?;
        let large = Sender { lifetime_ms: 60_000, ..Sender::new([6], 0, SMALL_BYTES) };
        for (client, duration_s) in [(24, 4), (25, 4), (26, 18)] {
            run.submit(client, &large, 65_536);
            run.apply_load(&senders, duration_s)?;
        }
        let outcomes = run.finish()?;
        let slowest_ms = outcomes[24..].iter().filter_map(|outcome| outcome.latencies_ms.last()).max();
        run.trial.record_figure(
            "slowest large transaction in ms",
            slowest_ms.map_or(u64::MAX, |&ms| ms),
            5000,
        );
        Ok(())
    });
}
