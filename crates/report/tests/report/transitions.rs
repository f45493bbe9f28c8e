//! The sections on a change of the validator set and on the loss of a region.

use serde_json::json;
use tiercert_report::{
    Answer,
    results::{
        Batches, Disturbance, EpochSummary, Executions, Expectation, FaultOutcome, Percentiles, Summary,
    },
};
use tiercert_types::development::CombineMode::Batch;

use crate::{Report, build_pair, create_steady_run, rename_run, support::create_run};

/// Returns a run in which 500 validators become 1,000 between 10 and 30 s.
pub fn create_doubling_run() -> Summary {
    let get_full_ms = |index| match index {
        ..20 => 400.0,
        20..=60 => 500.0 + index as f64,
        _ => 450.0,
    };
    let mut run = rename_run(create_run(500, Batch, 1, 100, get_full_ms), "doubling");
    run.epochs = vec![
        EpochSummary {
            epoch: 0,
            validators: 500,
            first_height: 1,
            activation_s: Some(0.0),
            approval_time_s: None,
        },
        EpochSummary {
            epoch: 1,
            validators: 1000,
            first_height: 61,
            activation_s: Some(20.5),
            approval_time_s: Some(10.0),
        },
    ];
    run
}

/// Returns a run at the peak load in which one of five regions freezes after 15 s.
pub fn create_region_loss_run() -> Summary {
    let get_full_ms = |index| match index {
        ..29 => 400.0,
        29..50 => 1400.0 - 10.0 * index as f64,
        _ => 510.0,
    };
    let mut run = rename_run(create_run(1000, Batch, 1, 90, get_full_ms), "region-loss");
    run.layout.regions = ["a", "b", "c", "d", "e"].map(|name| (name.into(), 200)).into();
    run.scenario["load"]["transactions_per_second"] = 25_000.into();
    run.scenario["faults"] =
        json!([{ "kind": "pause", "target": { "region": "a", "count": null }, "at_s": 15.0 }]);
    let (kind, start_s) = ("pause".into(), Some(15.01));
    run.faults.push(FaultOutcome {
        genesis_target_count: None,
        kind,
        target_count: 200,
        start_s,
        end_s: None,
        catch_up_s: None,
        expects_catch_up: false,
    });
    run
}

/// Returns a run of 60 s with 1,000 validators at `rate` transactions a second.
pub fn create_load_run(rate: u32) -> Summary {
    let mut run = rename_run(create_run(1000, Batch, 1, 120, |_| 400.0 + f64::from(rate / 100)), "load");
    run.scenario["load"]["transactions_per_second"] = rate.into();
    run
}

#[test]
fn latency_is_listed_for_each_load_of_comparable_runs() {
    let mut runs = [25_000, 1000, 3000, 4000, 5000, 6000].map(create_load_run);
    runs[1] = create_steady_run(Batch, 400.0);
    runs[0].transactions.completed -= 30;
    runs[0].transactions.latency_ms = Percentiles { p50: Some(910.0), p99: None, max: None };
    runs[3].layout.block_interval_ms = 250;
    runs[4].layout.links.pop();
    runs[5].disturbance = Some(Disturbance {
        start_s: 10.0,
        full_p99_before_ms: None,
        full_p99_after_ms: None,
        time_to_normal_s: None,
    });
    let report = Report::build(&runs);
    report.assert_page_contains(
        "25,000</th><td>910 ms</td><td class=\"alert\">timeout †</td><td>30 of 120</td><td>650 ms</td><td>650 ms †</td>",
    );
    let page = report.read_file("report.html");
    let cells = page.split("<th scope=\"row\" data-label=\"Transactions a second\">").skip(1);
    assert_eq!(
        Vec::from_iter(cells.map(|cell| cell.split('<').next().unwrap())),
        ["1,000", "3,000", "25,000"]
    );
    assert!(!Report::build(&runs[1..2]).read_file("report.html").contains("At each load"));
}

#[test]
fn doubling_shows_its_three_phases_and_reaches_the_first_screen() {
    let mut runs = [create_steady_run(Batch, 400.0), create_doubling_run()];
    let report = Report::build(&runs);
    for expected_text in [
        "#changes\">500 validators became 1,000 on the running chain, in 20.5 s. Slowest round: 560 ms",
        "0 of 100 rounds. Share width: 4.</a> 0 of 100 transactions failed at 1,000 a second.",
        "epoch 0, 500 validators</th><td>20</td><td>0</td><td>0</td><td>400 ms",
        "change to epoch 1</th><td>41</td><td>0</td><td>0</td><td>540 ms",
        "epoch 1, 1,000 validators</th><td>39</td><td>0</td><td>0</td><td>450 ms",
    ] {
        report.assert_page_contains(expected_text);
    }
    Report::build(&runs[..1]).assert_page_contains("doubling it takes a new chain");
    runs[1].epochs.pop();
    runs[0].epochs = runs[1].epochs.clone();
    Report::build(&runs[..1]).assert_page_contains("No run measured that change");
    runs[1].pending_change_time_s = Some(10.0);
    Report::build(&runs).assert_page_contains("#changes\">A change of 500 validators had not finished");
}

#[test]
fn loss_of_a_whole_region_is_divided_into_phases() {
    let mut run = create_region_loss_run();
    run.scenario["faults"][0]["duration_s"] = 20.0.into();
    let report = Report::build(&[run.clone()]);
    for expected_text in [
        "Region “a”, one of 5, was lost with its 200 of 1,000 validators. Slowest round: 1,110 ms",
        "before the loss</th><td>29</td>",
        "its first 10 s</th><td>21</td>",
        "the rest of the loss</th><td>20</td>",
        "return</th><td>20</td>",
        "Of 90 transactions, at 25,000 a second, 0 were refused",
    ] {
        report.assert_page_contains(expected_text);
    }
    run.scenario["faults"][0]["target"]["count"] = 3.into();
    Report::build(&[run]).assert_page_contains("No run lost a region");
}

#[test]
fn first_screen_names_its_load_and_the_runs_that_missed_a_limit() {
    let mut runs = [create_steady_run(Batch, 400.0), create_region_loss_run()];
    runs[0].scenario["load"]["transactions_per_second"] = 1000.into();
    runs[1].transactions.completed -= 30;
    runs[1].expectations = vec![Expectation {
        key: "max_round_ms".into(),
        limit: 1000.0,
        measured: Some(1110.0),
        is_met: false,
    }];
    let report = Report::build(&runs);
    report.assert_page_contains(
        "The runs offered 1,000 transactions a second. In batch mode, 0 of 300 failed.",
    );
    report.assert_page_contains(
        "#region-loss\">region-loss</a> missed its limits on the slowest round: 1,110 ms, allowed at most 1,000 ms. \
         30 of 90 transactions failed at 25,000 a second.</div></dd>",
    );
    runs[1].expectations[0].is_met = true;
    assert!(!Report::build(&runs).read_file("report.html").contains("Missed limits"));
}

#[test]
fn yes_needs_the_whole_load_to_succeed() {
    let refuse_singles: fn(&mut Summary) = |run| run.transactions.completed -= 1;
    let refuse_batches =
        |run: &mut Summary| run.batches = Some(Batches { scheduled: 5, ..Batches::default() });
    let fail_results = |run: &mut Summary| {
        run.executions = Some(Executions { succeeded: 0, failed: 300, latency_ms: Default::default() })
    };
    for (change_run, expected_text) in [
        (refuse_singles, "1 of 300 transactions failed"),
        (refuse_batches, "5 of 305 transactions failed"),
        (fail_results, "300 of 300 transactions failed"),
    ] {
        build_pair(400.0, change_run).assert_verdict(Answer::Inconclusive, expected_text);
        build_pair(1100.0, change_run).assert_verdict(Answer::No, "above the target");
    }
    build_pair(400.0, |_| {}).assert_verdict(Answer::Yes, "A transaction's p99: ");
}

#[test]
fn rounds_of_another_set_size_are_no_evidence() {
    let shrink_set = |run: &mut Summary| {
        run.epochs = create_doubling_run().epochs;
        [run.epochs[0].validators, run.epochs[1].validators] = [1000, 4];
    };
    build_pair(400.0, shrink_set).assert_verdict(Answer::Inconclusive, "another number of validators");
}

#[test]
fn handover_without_a_block_of_the_new_set_is_no_success() {
    let mut runs = [create_steady_run(Batch, 400.0), create_doubling_run()];
    (runs[1].epochs[1].activation_s, runs[1].epochs[1].first_height) = (None, 200);
    let report = Report::build(&runs);
    report.assert_page_contains("500 validators handed over to 1,000, of which no block was observed.");
    report.assert_page_contains("Those rounds cover only a part of the change.");
}

#[test]
fn offline_followers_do_not_count_against_a_quorum() {
    let mut run = create_region_loss_run();
    (run.faults[0].start_s, run.faults[0].genesis_target_count) = (None, Some(0));
    Report::build(&[run])
        .assert_page_contains("survives the loss of any one region, with all other validators online");
}

#[test]
fn peak_load_has_a_section_with_its_limits() {
    let mut run = create_steady_run(Batch, 400.0);
    run.scenario["load"]["batches"] = json!({ "transactions_per_second": 24_000 });
    let key = "min_completed_transaction_fraction".into();
    run.expectations = vec![Expectation { key, limit: 1.0, measured: Some(0.99999), is_met: false }];
    let report = Report::build(&[run]);
    report.assert_page_contains("#peak\">synthetic</a> missed its limits");
    report.assert_page_contains("<td>at least 100%</td><td>99.999%</td><td class=\"alert\">missed");
}
