//! What the check does not demand. Each test also shows a violation that the exemption leaves visible.

use tiercert_bench::history::{Answer, Event, NetworkUsage, Request};
use tiercert_report::results::EmulatorSummary;
use tiercert_report::results::Summary;
use tiercert_types::{Epoch, Level};

use crate::support::{Run, SLOT_US, summarize_histories};

const TWO_REGIONS: [&str; 2] =
    [r#"regions=[{ name = "a", weight = 3 }, { name = "b" }]"#, "network.emulate_packets=true"];

/// Returns a run without a block from 0 s to 30 s, and without load.
fn create_halted_run(overrides: &[&str]) -> Run {
    let mut run = Run::with_slots(&[0, 60]);
    run.override_scenario(&[overrides, &["load.transactions_per_second=0"]].concat());
    run
}

#[test]
fn refusal_is_due_after_the_bound_of_the_genesis() {
    for (setting, limit_us) in
        [("block_interval_ms=4000", 6_500_000), ("parameters.max_delay_ms=400", 5_000_000)]
    {
        let mut run = Run::new();
        run.history.header.scenario.duration_s = 4.0;
        run.override_scenario(&[setting, "load.transactions_per_second=0"]);
        run.lose_quorum(2_000_000);
        run.add_probe(2_000_000 + limit_us, Answer::Served);
        run.assert_no_violation();
        run.add_probe(2_000_001 + limit_us, Answer::Served);
        run.assert_violation("P5", "served a request");
    }
}

#[test]
fn gap_within_the_bound_of_a_distant_network_is_no_halt() {
    create_halted_run(&["parameters.max_delay_ms=3600"]).assert_no_violation();
    create_halted_run(&["parameters.max_delay_ms=3500"]).assert_violation("availability", "halted");
}

#[test]
fn only_serial_mode_is_exempt_and_only_above_level_preliminary() {
    for mode in ["serial", "naive_retry"] {
        for level in Level::ALL {
            let mut run = Run::new();
            run.override_scenario(&[&format!("combine.mode={mode}")]);
            let block = Some((1, run.get_observation(level, 1).finality.block_hash));
            run.add_request(9_000_000, Request::Latest(level), Answer::Served).block = block;
            run.add_request(9_000_000, Request::Finality(level, 2), Answer::Refused).reason =
                Some("not_found".into());
            run.remove_observations(|other| other.level == level && other.finality.header.height > 2);
            if mode == "serial" && level > Level::Preliminary {
                run.assert_no_violation();
            } else {
                run.assert_violation("answers", "as the latest");
                run.assert_violation("answers", "`not_found`");
                run.assert_violation("availability", "halted");
            }
        }
    }
}

#[test]
fn serial_mode_may_halt_only_while_a_change_awaits_a_full_certificate() {
    for (mode, is_approved, is_full, is_excused) in [
        ("serial", true, false, true),
        ("serial", true, true, false),
        ("serial", false, false, false),
        ("batch", true, false, false),
    ] {
        let mut run = create_halted_run(&[&format!("combine.mode={mode}")]);
        run.history.events.extend(is_approved.then_some(Event::Approvals { epoch: Epoch(1), time_us: -1 }));
        run.remove_observations(|other| other.level > Level::Preliminary && !is_full);
        assert_eq!(run.summarize().violations.is_empty(), is_excused, "{mode} {is_approved} {is_full}");
    }
}

#[test]
fn pause_of_the_harness_excuses_only_its_own_time_and_only_with_the_emulator() {
    let create_run = |is_emulated: bool, end_us| {
        let mut run = create_halted_run(&[&format!("network.emulate_packets={is_emulated}")]);
        run.add_event(Event::HarnessPause { start_us: 400_000, end_us });
        let usage = NetworkUsage { emulator: Some(EmulatorSummary::default()), ..Default::default() };
        run.add_event(Event::NetworkUsage(Box::new(usage)));
        run
    };
    create_run(true, 29_000_000).assert_no_violation();
    assert!(create_run(true, 29_000_000).summarize().get_emulator().unwrap().is_bottleneck);
    create_run(true, 14_000_000).assert_violation("availability", "from 14.000 s to 30.000 s");
    create_run(false, 29_000_000).assert_violation("availability", "from 0.000 s to 30.000 s");
}

#[test]
fn emulated_outage_excuses_a_halt_only_while_it_leaves_no_quorum() {
    let equal_regions = r#"regions=[{ name = "a" }, { name = "b" }]"#;
    let create_run = |regions, changes: &str| {
        create_halted_run(&[regions, TWO_REGIONS[1], &format!("network.changes=[{{ at_s = 0, {changes} }}]")])
    };
    for change in ["loss_percent = 100", "extra_delay_ms = 5000, region = 'b'"] {
        create_run(equal_regions, change).assert_no_violation();
        create_run(TWO_REGIONS[0], change).assert_violation("availability", "from 0.000 s to 30.000 s");
        create_run(equal_regions, &format!("{change}, duration_s = 14"))
            .assert_violation("availability", "from 14.000 s to 30.000 s");
    }
    for changes in ["loss_percent = 10", "extra_delay_ms = 1000", "loss_percent = 100 }, { loss_percent = 0"]
    {
        create_run(equal_regions, changes).assert_violation("availability", "from 0.000 s to 30.000 s");
    }
}

#[test]
fn fault_lasts_until_the_host_that_applies_it_has_ended_it() {
    // Validators 2 and 3 are on host 1.
    for (kind, late_host, end_us, is_excused) in [
        ("kill", 1, 29_000_000, true),
        ("kill", 1, 14_000_000, false),
        ("kill", 0, 29_000_000, false),
        ("partition", 1, 29_000_000, true),
        ("partition", 1, 14_000_000, false),
    ] {
        let mut run = create_halted_run(&[]);
        run.inject_fault(
            &format!("{{ kind = '{kind}', target.count = 0, duration_s = 4 }}"),
            &[2, 3],
            400_000,
            None,
        );
        let mut histories = run.split_history();
        for (host, history) in histories.iter_mut().enumerate() {
            let time_us = if host == late_host { end_us } else { 4_000_000 };
            history.events.push(Event::FaultEnded { fault: 0, time_us });
            history.events.push(Event::CaughtUp { fault: 0, time_us: 30_500_000 });
        }
        let summary = summarize_histories(histories);
        assert_eq!(
            summary.violations.is_empty(),
            is_excused,
            "{kind} on {late_host}: {:?}",
            summary.violations
        );
        if kind == "kill" && is_excused {
            assert_eq!((summary.faults[0].catch_up_s, summary.outages[0].end_s), (Some(1.5), Some(29.0)));
        }
    }
}

#[test]
fn block_may_precede_its_slot_by_the_clock_error_of_a_quorum() {
    let create_run = |targets: &[u32], at_s: f64, lead_us: i64| {
        let mut run = Run::new();
        let fault = format!("{{ kind = 'clock_skew', target.count = 0, offset_ms = 400, at_s = {at_s} }}");
        run.inject_fault(&fault, targets, (at_s * 1e6) as i64, None);
        run.get_observation(Level::Preliminary, 4).time_us = 3 * SLOT_US - lead_us;
        run
    };
    for (targets, at_s, max_lead_us) in
        [(&[0, 1, 2][..], 0.0, 425_000), (&[0, 1], 0.0, 25_000), (&[0, 1, 2], 2.0, 25_000)]
    {
        create_run(targets, at_s, max_lead_us).assert_no_violation();
        create_run(targets, at_s, max_lead_us + 1).assert_violation("P3", "before its slot");
    }
    let mut run = Run::with_slots(&[0, 20]);
    run.inject_fault(
        "{ kind = 'clock_skew', target.count = 0, offset_ms = 400 }",
        &[0, 1, 2],
        0,
        Some(1_000_000),
    );
    run.get_observation(Level::Preliminary, 2).time_us = 20 * SLOT_US - 100_000;
    run.assert_violation("P3", "before its slot");
}

#[test]
fn early_clocks_move_the_last_slot_that_may_become_final_in_an_outage() {
    let create_run = |outage_start_us| {
        let mut run = Run::new();
        run.override_scenario(&["faults.1={ kind = 'clock_skew', target.fraction = 1.0, offset_ms = 400 }"]);
        run.add_event(Event::FaultStarted { fault: 1, time_us: None, targets: vec![0, 1, 2, 3] });
        run.lose_quorum(outage_start_us);
        run
    };
    create_run(3 * SLOT_US - 650_000).assert_no_violation();
    create_run(3 * SLOT_US - 650_001).assert_violation("P5", "became final without a quorum");
}

#[test]
fn unfinished_history_is_judged_for_as_long_as_its_harness_ran() {
    let create_run = |slots: &[u64], last_probe_us| {
        let mut run = Run::with_slots(slots);
        (run.history.header.id, run.history.header.scenario.duration_s) = (Some(1), 100.0);
        run.history.events.retain(|event| *event != Event::Finished);
        run.add_probe(last_probe_us, Answer::Refused);
        run
    };
    create_run(&[0, 60], 0).assert_violation("availability", "from 0.000 s to 30.000 s");
    create_run(&[0, 1], 10_000_000).assert_no_violation();
    let mut run = create_run(&[0, 1], 20_000_000);
    run.assert_violation("availability", "from 0.600 s to 20.001 s");
    run.add_event(Event::HarnessPause { start_us: 700_000, end_us: 20_000_000 });
    run.assert_no_violation();
    for (start_us, end_us, expected_text) in [
        (17_000_000, 18_500_000, "from 0.600 s to 17.000 s"),
        (2_000_000, 3_500_000, "from 3.500 s to 20.001 s"),
    ] {
        let mut run = create_run(&[0, 1], 20_000_000);
        run.add_event(Event::HarnessPause { start_us, end_us });
        run.assert_violation("availability", expected_text);
    }
}

#[test]
fn step_of_the_clocks_is_no_outage_unless_the_blocks_stop() {
    // The slots are 30 s apart. Each case has the times of the two blocks, and of a probe that is served.
    for (offset_ms, block_times_s, probe_s, is_violation) in [
        (25_000, [0, 5], 15, false),
        (10_000, [0, 20], 12, true),
        (-25_000, [25, 30], 15, false),
        (-5_000, [5, 30], 20, true),
    ] {
        let mut run = create_halted_run(&[]);
        let fault = format!("{{ kind = 'clock_skew', target.count = 0, offset_ms = {offset_ms} }}");
        run.inject_fault(&fault, &[0, 1, 2, 3], 0, None);
        for event in &mut run.history.events {
            if let Event::Observation(observation) = event {
                observation.time_us =
                    block_times_s[observation.finality.header.height as usize - 1] * 1_000_000;
            }
        }
        run.add_probe(probe_s * 1_000_000, Answer::Served);
        match is_violation {
            true => run.assert_violation("P5", "without a new block"),
            false => run.assert_no_violation(),
        }
    }
}

#[test]
fn step_of_the_clocks_is_no_halt_after_the_fault_unless_the_blocks_stop() {
    // The slots are 30 s apart, and the clocks are 25 s ahead from 1 s to 6 s.
    for (block_time_s, is_violation) in [(5, false), (22, true)] {
        let mut run = create_halted_run(&[]);
        let fault = "{ kind = 'clock_skew', target.count = 0, offset_ms = 25000 }";
        run.inject_fault(fault, &[0, 1, 2, 3], 1_000_000, Some(6_000_000));
        for level in Level::ALL {
            run.get_observation(level, 2).time_us = block_time_s * 1_000_000;
        }
        match is_violation {
            true => run.assert_violation("availability", "from 6.000 s to 22.000 s"),
            false => run.assert_no_violation(),
        }
    }
}

#[test]
fn partition_demands_a_refusal_only_if_the_hosts_agree_on_its_targets() {
    for (first_host_target, is_violation) in [(3, false), (2, true)] {
        let mut run = Run::new();
        run.override_scenario(&["load.transactions_per_second=0"]);
        run.inject_fault("{ kind = 'partition', target.role = 'leader', at_s = 1 }", &[2], 1_000_000, None);
        run.add_probe(4_500_000, Answer::Served);
        let mut histories = run.split_history();
        for event in &mut histories[0].events {
            if let Event::FaultStarted { targets, .. } = event {
                *targets = vec![first_host_target];
            }
        }
        let Summary { violations, unverified, .. } = summarize_histories(histories);
        assert_eq!(violations.iter().any(|entry| entry.promise == "P5"), is_violation, "{violations:?}");
        assert_eq!(unverified.iter().any(|entry| entry.promise == "P5"), !is_violation, "{unverified:?}");
    }
}

#[test]
fn forward_step_of_the_clock_excuses_only_a_later_halt() {
    let mut run = create_halted_run(&[]);
    run.add_event(Event::ClockStep { time_us: 30_400_000, step_us: 29_000_000 });
    run.assert_violation("availability", "halted");
    run.add_event(Event::ClockStep { time_us: 400_000, step_us: 29_000_000 });
    run.assert_no_violation();
    assert!(run.summarize().unverified[0].message.contains("host 0 was stepped by 29.000 s"));
}

#[test]
fn backward_step_of_the_clock_excuses_only_times_that_may_follow_it() {
    let mut run = Run::new();
    run.get_observation(Level::Full, 4).time_us = 1_000_000;
    run.assert_violation("P3", "before its slot");
    run.add_event(Event::ClockStep { time_us: 1_650_000, step_us: -700_000 });
    run.assert_no_violation();
    run.get_observation(Level::Full, 3).time_us = 949_999;
    run.assert_violation("P3", "before its slot");
    run.get_observation(Level::Full, 4).finality.preliminary.signature = Default::default();
    run.assert_violation("P3", "does not verify");
    (0..4).for_each(|index| run.shorten_disk(index, 3));
    run.assert_violation("P4", "found on 0 disks");
}

#[test]
fn no_limit_is_met_after_a_step_of_the_clock() {
    let mut run = Run::new();
    run.history.header.scenario.expect.max_round_ms = Some(1000.0);
    assert!(run.summarize().expectations[0].is_met);
    run.add_event(Event::ClockStep { time_us: 0, step_us: -20_000 });
    let summary = run.summarize();
    assert!(!summary.expectations[0].is_met && summary.hosts[0].has_clock_step);
}

#[test]
fn premature_block_is_unverified_only_on_a_host_without_the_time_of_host_0() {
    let mut run = Run::new();
    run.override_scenario(&["load.transactions_per_second=0"]);
    let (mut histories, mut observation) = (run.split_history(), run.get_observation(Level::Full, 1).clone());
    observation.time_us = -100_000;
    histories[1].events.push(Event::Observation(Box::new(observation)));
    let summary = summarize_histories(histories.clone());
    assert!(tiercert_bench::format_summary(&summary).contains("host 1 is UNSYNCHRONIZED"));
    assert_eq!((summary.violations.len(), &*summary.unverified[0].promise), (0, "P3"));
    histories[1].events.push(Event::Clock { offset_us: 0, round_trip_us: 1000 });
    let summary = summarize_histories(histories);
    assert_eq!((&*summary.violations[0].promise, summary.unverified.len()), ("P3", 0));
}
