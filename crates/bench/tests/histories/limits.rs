//! The limits on overload and on the recovery from a fault, and the record of the network.

use std::collections::BTreeMap;

use tiercert_bench::{
    format_summary,
    history::{
        Event, HostUsage, KernelCounters, NetworkUsage, Outcome, Refusal, SubscriberRecord, ValidatorUsage,
    },
    scenario::Scenario,
};
use tiercert_crypto::MAX_SHARE_WIDTH;
use tiercert_report::results::{EmulatorSummary, Startup};

use crate::support::Run;

/// Returns the measured value of each limit, and whether it is met.
fn evaluate_limits(run: &Run) -> BTreeMap<String, (Option<f64>, bool)> {
    run.summarize()
        .expectations
        .into_iter()
        .map(|limit| (limit.key, (limit.measured, limit.is_met)))
        .collect()
}

/// Returns a run of 20 s with a fault from 5 s on. Each of `slow_slots` takes 100 ms longer than the usual 201 ms.
fn create_disturbed_run(slots: &[u64], slow_slots: &[i64]) -> Run {
    let mut run = Run::with_slots(slots);
    run.override_scenario(&[
        "faults.0.at_s=5",
        "expect={ max_time_to_normal_s = 10, max_p99_ratio = 1.15, max_missed_slot_fraction = 0.03 }",
    ]);
    for event in &mut run.history.events {
        if let Event::Observation(observation) = event
            && slow_slots.contains(&(observation.time_us / crate::SLOT_US))
        {
            observation.time_us += 100_000;
        }
    }
    run
}

#[test]
fn time_to_normal_lasts_until_the_last_slow_or_missed_round() {
    let slots = Vec::from_iter(0..40);
    for (slow_slots, expected) in [
        (&[][..], (Some(0.0), true)),
        (&[10, 11, 13], (Some(2.0), true)),
        (&[10, 31], (Some(11.0), false)),
        (&[39], (None, false)),
    ] {
        let limits = evaluate_limits(&create_disturbed_run(&slots, slow_slots));
        assert_eq!(limits["max_time_to_normal_s"], expected);
        let expected_ratio = if slow_slots.is_empty() { 1.0 } else { 301.0 / 201.0 };
        assert_eq!(limits["max_p99_ratio"], (Some(expected_ratio), slow_slots.is_empty()));
    }
    let limits = evaluate_limits(&create_disturbed_run(&[&slots[..20], &slots[22..]].concat(), &[]));
    assert_eq!(limits["max_time_to_normal_s"], (Some(6.0), true));
    assert_eq!(limits["max_missed_slot_fraction"], (Some(0.05), false));
    let text = format_summary(&create_disturbed_run(&slots, &[39]).summarize());
    assert!(text.contains("the last 10 rounds have p50 201.0, max 301.0 ms"), "{text}");
}

#[test]
fn only_a_refusal_for_overload_is_no_failure_and_its_time_is_limited() {
    let mut run = Run::new();
    run.override_scenario(&["expect={ max_failed_transactions = 0, max_refusal_p99_ms = 2000 }"]);
    assert_eq!(Vec::from_iter(evaluate_limits(&run).into_values()), [(Some(0.0), true), (None, false)]);
    let count = run.summarize().transactions.scheduled;
    run.refuse_transactions_from(count - 2);
    // Both were scheduled in the last second of the run's two.
    for (time_us, reason, is_met) in [(2_000_000, "overloaded", true), (4_000_000, "no_quorum", false)] {
        for (ordinal, reason) in [(count - 2, "overloaded"), (count - 1, reason)] {
            let reasons = vec![(0, reason.into())];
            let refusal = Refusal { ordinal, is_duplicate: false, time_us, expires_us: 9_000_000, reasons };
            run.add_event(Event::Refusal(Box::new(refusal)));
        }
        let limits = evaluate_limits(&run);
        assert_eq!(limits["max_failed_transactions"], (Some(f64::from(!is_met)), is_met));
        assert_eq!(limits["max_refusal_p99_ms"].1, is_met);
    }
}

/// Replaces the outcomes with a proof after `get_latency(ordinal)` tenths of a millisecond, or with none.
fn set_outcomes(run: &mut Run, get_latency: impl Fn(u64) -> Option<u32>) {
    run.history.events.retain(|event| !matches!(event, Event::Transaction(..)));
    for ordinal in 0..10_000 {
        let outcome =
            get_latency(ordinal).map_or(Outcome::TimedOut, |latency| Outcome::Proven(latency, 1, 0));
        run.add_event(Event::Transaction(ordinal, outcome));
    }
}

#[test]
fn throughput_counts_proofs_when_they_arrive_and_is_compared_with_the_warm_up() {
    let mut run = Run::new();
    // 8 Mbit/s are offered in the first second of the warm-up, and 4 Mbit/s afterwards.
    run.override_scenario(&[
        "warmup_s=2",
        "load={ transactions_per_second = 500, transaction_bytes = [1000, 1000] }",
        "load.bursts=[{ at_s = -2, duration_s = 1, transactions_per_second = 1000 }]",
        "expect={ min_throughput_mbit_s = 3.5, min_throughput_fraction = 0.9 }",
    ]);
    for (latency, expected_mbit_s, expected_fraction) in
        [(0, 4.0, 0.5), (5000, 4.0, 1.0), (30_000, 4.0, f64::NAN)]
    {
        set_outcomes(&mut run, |_| Some(latency));
        let limits = evaluate_limits(&run);
        let ((mbit_s, _), (fraction, is_met)) =
            (limits["min_throughput_mbit_s"], limits["min_throughput_fraction"]);
        assert!((mbit_s.unwrap() - expected_mbit_s).abs() < 0.5, "{limits:?}");
        assert_eq!(fraction.is_none(), expected_fraction.is_nan());
        assert!(
            fraction.is_none_or(|fraction| (fraction / expected_fraction - 1.0).abs() < 0.15),
            "{limits:?}"
        );
        assert_eq!(is_met, fraction >= Some(0.9));
    }
}

#[test]
fn each_named_sender_has_its_own_completion() {
    let mut run = Run::new();
    run.override_scenario(&[
        r#"load.named_senders.0={ name = "heavy", entry = 0, transactions_per_second = 500 }"#,
        r#"load.named_senders.1={ name = "light", entry = 0, transactions_per_second = 50 }"#,
        "expect.min_completed_sender_fraction.light=0.99",
    ]);
    set_outcomes(&mut run, |_| Some(1));
    let (summary, key) = (run.summarize(), "min_completed_sender_fraction.light");
    let [heavy, light] = ["heavy", "light"].map(|name| summary.named_senders[name].completed);
    assert!((900..1100).contains(&heavy) && (70..130).contains(&light), "{heavy} {light}");
    assert!(summary.transactions.completed > heavy + light);
    assert_eq!(evaluate_limits(&run)[key], (Some(1.0), true));
    set_outcomes(&mut run, |ordinal| (ordinal % 2 == 0).then_some(1));
    assert!(!evaluate_limits(&run)[key].1);
}

#[test]
fn measured_network_replaces_the_declared_one_and_each_value_is_marked() {
    let mut run = Run::new();
    run.override_scenario(&["network={ inject = false, mtu = 1500, loss_percent = 0.1 }"]);
    let assert_text = |run: &Run, expected: &str| {
        let text = format_summary(&run.summarize());
        assert!(text.contains(expected), "{text}");
    };
    assert_text(
        &run,
        "Between the hosts, whose delays may be emulated: MTU 1,500 (declared), TCP congestion control unknown, loss between regions 0.1% (declared).",
    );
    for (mtu, algorithm) in [(60_000, "cubic"), (9000, "bbr")] {
        let counters =
            KernelCounters { tcp_segment_count: 1000, tcp_retransmission_count: 5, udp_overflow_count: 2 };
        let usage = NetworkUsage {
            mtu: Some(mtu),
            congestion_control: Some(algorithm.into()),
            counters,
            emulator: None,
        };
        run.add_event(Event::NetworkUsage(Box::new(usage)));
    }
    assert_text(
        &run,
        "MTU 9,000 (measured), TCP congestion control bbr and cubic (measured), loss between regions 0.1% (declared)",
    );
    assert_text(&run, "TCP retransmitted 0.5% of its segments.\n4 UDP datagrams overflowed");
    let emulator = EmulatorSummary {
        cross_region_packet_count: 1000,
        random_drop_count: 3,
        is_bottleneck: true,
        ..Default::default()
    };
    run.add_event(Event::NetworkUsage(Box::new(NetworkUsage {
        emulator: Some(emulator),
        ..Default::default()
    })));
    assert_text(&run, "0.3% (measured)");
    assert_text(&run, "(BOTTLENECK)");
}

#[test]
fn rounds_can_become_normal_after_a_fault_that_left_no_normal_round() {
    let slots = Vec::from_iter((0..10).chain(22..40));
    let mut run = create_disturbed_run(&slots, &[22, 23]);
    run.history.header.scenario.faults[0].duration_s = Some(5.0);
    assert_eq!(evaluate_limits(&run)["max_time_to_normal_s"], (Some(7.0), true));
}

#[test]
fn settled_limits_cover_only_the_rounds_and_transactions_from_their_start() {
    let mut run = create_disturbed_run(&Vec::from_iter(0..40), &[19]);
    let limits = "max_round_ms = 250, min_completed_transaction_fraction = 1";
    for event in &mut run.history.events {
        if let Event::Transaction(100, outcome) = event {
            *outcome = Outcome::Refused;
        }
    }
    for (from_s, expected_ms, is_met) in [(1, 301.0, false), (10, 201.0, true)] {
        run.override_scenario(&[&format!("expect.settled={{ from_s = {from_s}, {limits} }}")]);
        let limits = evaluate_limits(&run);
        assert_eq!(limits["settled.max_round_ms"], (Some(expected_ms), is_met));
        assert_eq!(limits["settled.min_completed_transaction_fraction"].1, is_met);
    }
}

#[test]
fn limits_on_costs_and_the_start_are_missed_without_a_measurement() {
    let mut run = Run::new();
    run.override_scenario(&[
        "expect={ max_first_saved_block_s = 9, max_mean_cpu_ms_per_block = 3, max_busiest_cpu_ms_per_block = 3 }",
    ]);
    assert_eq!(Vec::from_iter(evaluate_limits(&run).into_values()), [(None, false); 3]);
    run.history.header.startup = Some(Startup { first_saved_block_s: 2.0, ready_s: 3.0, unready_count: 0 });
    run.add_event(Event::HostUsage(HostUsage { span_s: 2.0, ..Default::default() }));
    for (cpu_us, combine_cpu_us) in [(16_000, 0), (40_000, 36_000)] {
        let mut usage = ValidatorUsage { running_s: 2.0, cpu_us, ..Default::default() };
        usage.statistics.combine_cpu_us = combine_cpu_us;
        run.add_event(Event::ValidatorUsage(Box::new(usage)));
    }
    let expected = [(Some(4.0), false), (Some(2.0), true), (Some(2.5), true)];
    assert_eq!(Vec::from_iter(evaluate_limits(&run).into_values()), expected);
    assert!(format_summary(&run.summarize()).contains("amplification not measured"));
}

#[test]
fn limits_on_counts_apply_to_the_mean_of_a_validator_and_block() {
    let mut run = Run::new();
    run.override_scenario(&[
        "expect={ max_handshakes_per_block = 1, max_messages_per_block = 20, max_signature_checks_per_block = 6 }",
    ]);
    assert_eq!(Vec::from_iter(evaluate_limits(&run).into_values()), [(None, false); 3]);
    run.add_event(Event::HostUsage(HostUsage { span_s: 2.0, ..Default::default() }));
    for messages_sent in [40, 160] {
        let mut usage = ValidatorUsage { running_s: 2.0, ..Default::default() };
        let statistics = &mut usage.statistics;
        (statistics.handshakes, statistics.messages_sent, statistics.signature_checks) =
            (2, messages_sent, 20);
        run.add_event(Event::ValidatorUsage(Box::new(usage)));
    }
    let expected = [(Some(0.5), true), (Some(25.0), false), (Some(5.0), true)];
    assert_eq!(Vec::from_iter(evaluate_limits(&run).into_values()), expected);
}

#[test]
fn counts_are_divided_by_the_blocks_between_the_readings_of_each_validator() {
    let mut run = Run::new();
    run.override_scenario(&["expect={ max_messages_per_block = 20 }"]);
    run.add_event(Event::HostUsage(HostUsage { span_s: 2.0, ..Default::default() }));
    for (messages_sent, block_count) in [(42, 2), (63, 3)] {
        let mut usage = ValidatorUsage { running_s: 2.0, block_count, ..Default::default() };
        (usage.statistics.messages_sent, usage.statistics.signature_checks) = (messages_sent, 20);
        run.add_event(Event::ValidatorUsage(Box::new(usage)));
    }
    assert_eq!(Vec::from_iter(evaluate_limits(&run).into_values()), [(Some(21.0), false)]);
}

#[test]
fn transaction_that_times_out_ranks_above_every_refusal() {
    let mut run = Run::new();
    run.override_scenario(&["expect.max_refusal_p99_ms=3000"]);
    run.refuse_transactions_from(run.summarize().transactions.scheduled - 1);
    let (ordinal, reasons) = (run.summarize().transactions.scheduled - 1, vec![(0, "overloaded".into())]);
    let refusal =
        Refusal { ordinal, is_duplicate: false, time_us: 2_000_000, expires_us: 9_000_000, reasons };
    run.add_event(Event::Refusal(Box::new(refusal)));
    assert!(evaluate_limits(&run)["max_refusal_p99_ms"].1);
    run.history.events.retain(|event| !matches!(event, Event::Transaction(0, _)));
    assert_eq!(evaluate_limits(&run)["max_refusal_p99_ms"], (None, false));
}

#[test]
fn limits_on_the_backlog_and_on_blame_are_missed_without_a_block_or_statistics() {
    let mut run = Run::new();
    run.override_scenario(&["expect={ max_backlog = 8, max_honest_blamed = 0 }"]);
    run.remove_observations(|_| true);
    assert_eq!(Vec::from_iter(evaluate_limits(&run).into_values()), [(None, false); 2]);
}

#[test]
fn limit_that_is_not_finite_is_refused_and_every_calibrated_width_is_accepted() {
    let parse_scenario = |setting: &str| Scenario::parse("validators = 4", &[setting.into()]);
    for setting in ["expect.max_round_ms=inf", "expect.settled={ from_s = 0, max_round_ms = nan }"] {
        let message = parse_scenario(setting).unwrap_err().to_string();
        assert!(message.contains("max_round_ms`: must be a finite number"), "{message}");
    }
    parse_scenario(&format!("combine.share_width={MAX_SHARE_WIDTH}")).unwrap();
    parse_scenario(&format!("combine.share_width={}", MAX_SHARE_WIDTH + 1)).unwrap_err();
}

#[test]
fn block_that_fast_clocks_finalized_earlier_completes_no_round() {
    let mut run = Run::with_slots(&[0, 60]);
    run.override_scenario(&["expect={ max_timeouts = 0, max_round_ms = 3000 }"]);
    let fault = "{ kind = 'clock_skew', target.count = 0, offset_ms = 30000 }";
    run.inject_fault(fault, &[0, 1, 2, 3], 0, Some(450_000));
    for event in &mut run.history.events {
        if let Event::Observation(observation) = event {
            observation.time_us = observation.time_us.min(400_000);
        }
    }
    let limits = evaluate_limits(&run);
    assert_eq!((limits["max_timeouts"], limits["max_round_ms"]), ((Some(60.0), false), (None, false)));
}

#[test]
fn fault_without_a_target_meets_no_limit_on_its_effect() {
    for targets in [vec![], vec![3]] {
        let (mut run, expected) = (create_disturbed_run(&Vec::from_iter(0..40), &[]), !targets.is_empty());
        run.add_event(Event::FaultStarted { fault: 0, time_us: Some(5_000_000), targets });
        let limits = evaluate_limits(&run);
        assert_eq!([limits["max_time_to_normal_s"].1, limits["max_p99_ratio"].1], [expected; 2]);
    }
}

#[test]
fn run_that_fills_a_quota_below_one_core_is_saturated() {
    for (quota_cores, is_saturated) in [(None, false), (Some(0.6), false), (Some(0.5), true)] {
        let mut run = Run::new();
        run.history.header.hardware.core_count = 1;
        let usage = HostUsage { span_s: 2.0, harness_cpu_cores: 0.48, quota_cores, ..Default::default() };
        run.add_event(Event::HostUsage(usage));
        assert_eq!(run.summarize().resources.host_saturated, is_saturated, "quota_cores {quota_cores:?}");
    }
}

#[test]
fn text_names_a_catch_up_that_was_not_observed() {
    for end_us in [None, Some(1_000_000)] {
        let mut run = Run::new();
        run.inject_fault(
            r#"{ kind = "kill", target.count = 1, at_s = 0.5, duration_s = 0.5 }"#,
            &[3],
            500_000,
            end_us,
        );
        let text = tiercert_bench::format_summary(&run.summarize());
        assert_eq!(text.contains("kill of 1 validators: catch-up not observed"), end_us.is_some(), "{text}");
    }
}

#[test]
fn late_and_unrecorded_rounds_of_subscribers_are_timeouts() {
    for (round_counts, expected_p99_ms, expected_timeout_count) in [
        (&[(200, 396), (900, 4)][..], Some(200.0), 0.0),
        (&[(200, 395), (900, 1), (10_001, 3)], Some(900.0), 4.0),
        (&[(200, 395)], None, 5.0),
        (&[], None, 400.0),
    ] {
        let mut run = Run::new();
        run.override_scenario(&["expect={ max_subscriber_p99_ms = 500, max_subscriber_timeouts = 0 }"]);
        for &entry in round_counts {
            let record = SubscriberRecord { round_counts: Some([entry].into()), ..Default::default() };
            run.add_event(Event::Subscribers(Box::new(record)));
        }
        let (limits, is_met) = (evaluate_limits(&run), expected_timeout_count == 0.0);
        assert_eq!(limits["max_subscriber_p99_ms"], (expected_p99_ms, is_met));
        assert_eq!(limits["max_subscriber_timeouts"], (Some(expected_timeout_count), is_met));
        let expected_text = format!("400 rounds scheduled, {expected_timeout_count} timed out");
        assert!(format_summary(&run.summarize()).contains(&expected_text));
    }
}

#[test]
fn disturbance_needs_rounds_on_both_sides() {
    for (at_s, has_disturbance) in [(0.5, false), (1.0, true), (1.9, false)] {
        let mut run = Run::new();
        run.override_scenario(&[&format!("faults.0.at_s={at_s}")]);
        assert_eq!(run.summarize().disturbance.is_some(), has_disturbance, "{at_s} s");
    }
}

#[test]
fn run_without_a_saved_block_counts_no_disk() {
    let mut run = Run::new();
    run.remove_observations(|_| true);
    assert_eq!(run.summarize().saved_disk_count, 0);
    assert!(format_summary(&run.summarize()).contains("no disk was found to hold a last saved block"));
}
