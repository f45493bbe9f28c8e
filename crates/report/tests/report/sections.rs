//! What the first screen and the sections on costs and failures conclude.

use serde_json::json;
use tiercert_report::results::FaultOutcome;
use tiercert_types::development::CombineMode::{Batch, Individual, Serial};

use crate::{Report, create_steady_run, distribute_run, support::create_run};

#[test]
fn first_screen_states_the_confidence_the_build_and_the_payment_time() {
    let individual = create_run(1000, Individual, 1, 1000, |index| if index == 0 { 1e6 } else { 500.0 });
    let report = Report::build(&[create_run(1000, Batch, 1, 3000, |_| 400.0), individual]);
    for expected_text in [
        "0 of 3,000 rounds in batch mode (one run) and 1 of 1,000 rounds in individual mode",
        "at most 0.5% miss it",
        "tiercert 9.9.9 (commit 1234abc, executable 000000000000)",
        "Payment p99 at 1,000, batch</span><strong>800 ms",
    ] {
        report.assert_page_contains(expected_text);
    }
}

#[test]
fn offline_validators_make_every_region_critical() {
    let mut run = create_steady_run(Batch, 400.0);
    run.faults.push(FaultOutcome {
        kind: "kill".into(),
        target_count: 20,
        start_s: None,
        end_s: None,
        catch_up_s: None,
        expects_catch_up: false,
    });
    let report = Report::build(&[run]);
    report.assert_page_contains(
        "#quorum\">Losing any one region halts finality, with 2% of the validators offline",
    );
    report
        .assert_page_contains("4 regions of at most 250 would survive</strong>, with 68 validators to spare");
}

#[test]
fn p99_of_few_rounds_is_marked_and_left_off_the_line() {
    let report = Report::build(&[create_run(10, Batch, 1, 299, |_| 333.0), create_steady_run(Batch, 400.0)]);
    report.assert_page_contains("<td>333 ms †</td>");
    assert!(!report.read_file("report.html").contains("400 ms †"));
    let curve = report.read_file("finality.svg");
    let document = roxmltree::Document::parse(&curve).unwrap();
    let markers = document.descendants().filter(|node| node.has_tag_name("circle"));
    assert_eq!(Vec::from_iter(markers.map(|node| node.attribute("fill") == Some("none"))), [true, false]);
    let line = document.descendants().find(|node| node.attribute("stroke-width") == Some("2")).unwrap();
    assert!(!line.attribute("d").unwrap().contains('L'));
}

#[test]
fn costs_are_compared_only_between_runs_of_equal_length() {
    let mut runs = [(500, 600), (1000, 100), (1000, 600)]
        .map(|(size, round_count)| create_run(size, Batch, 1, round_count, |_| 400.0));
    runs.iter_mut().zip([10.0, 99.0, 21.0]).for_each(|(run, cores)| run.resources.cpu_cores = cores);
    Report::build(&runs).assert_page_contains("the whole cluster needs 2.10× the CPU");
    Report::build(&runs[..2]).assert_page_contains("No mode has runs of equal length at 500 and 1,000");
}

#[test]
fn backlog_is_shown_only_beside_a_cure_from_the_same_machines() {
    let [failure, cure] =
        [(Serial, 5000.0), (Batch, 400.0)].map(|(mode, full_ms)| create_steady_run(mode, full_ms));
    Report::build(&[failure.clone(), cure.clone()])
        .assert_page_contains("wait up to 5,000 ms for finality, against 400 ms");
    assert!(
        !Report::build(&[failure, distribute_run(cure, 3)]).read_file("report.html").contains("id=\"backlog")
    );
}

#[test]
fn dropped_timeouts_example_is_the_one_that_hides_the_most() {
    let create_halting_run =
        |mode, full_ms| create_run(500, mode, 1, 40, move |index| if index < 30 { full_ms } else { 1e6 });
    Report::build(&[create_halting_run(Batch, 9000.0), create_halting_run(Individual, 400.0)])
        .assert_page_contains("would report a p99 of 400 ms for runs in which 10 of 40 rounds timed out");
}

#[test]
fn every_fault_that_keeps_a_process_down_for_the_whole_window_counts_as_offline() {
    for (kind, start_s, end_s, is_offline) in [
        ("stop", None, None, true),
        ("wipe_disk", Some(-1.0), None, true),
        ("stop", None, Some(1.0), false),
        ("slow", None, None, false),
    ] {
        let mut run = create_steady_run(Batch, 400.0);
        run.faults.push(FaultOutcome {
            kind: kind.into(),
            target_count: 20,
            start_s,
            end_s,
            catch_up_s: None,
            expects_catch_up: false,
        });
        let page = Report::build(&[run]).read_file("report.html");
        assert_eq!(page.contains("2% of the validators offline"), is_offline, "{kind}");
    }
}

#[test]
fn fault_counts_as_offline_by_its_planned_start() {
    for (faults, start_s, is_offline) in [
        (json!([{ "kind": "kill", "at_s": 0.0 }]), 0.0067, true),
        (json!([{ "kind": "kill", "at_s": 0.0 }, { "kind": "kill", "at_s": 5.0 }]), 0.0067, true),
        (json!([{ "kind": "kill", "at_s": 0.0 }, { "kind": "kill", "at_s": 5.0 }]), 5.0067, false),
        (json!([{ "kind": "kill", "at_s": 0.0, "repeat": { "interval_s": 5.0 } }]), 5.0067, false),
        (json!([{ "kind": "kill", "at_s": 0.0, "jitter_s": 5.0 }]), 2.0, false),
    ] {
        let mut run = create_steady_run(Batch, 400.0);
        run.scenario["faults"] = faults.clone();
        let (kind, start_s) = ("kill".into(), Some(start_s));
        run.faults.push(FaultOutcome {
            kind,
            target_count: 20,
            start_s,
            end_s: None,
            catch_up_s: None,
            expects_catch_up: false,
        });
        let page = Report::build(&[run]).read_file("report.html");
        assert_eq!(page.contains("2% of the validators offline"), is_offline, "{faults} at {start_s:?}");
    }
}
