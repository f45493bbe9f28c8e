//! Reports built from synthetic runs, through the files that `bench report` reads.

mod publication;
mod sections;
mod support;
mod transitions;

use std::{fs, os::unix::fs::symlink, path::Path};

use serde_json::{Value, json};
use support::{create_run, create_sweep};
use tempfile::{TempDir, tempdir};
use tiercert_report::{
    Answer, Criteria, Failure, RunSet, Verdict, compute_rounds_digest, read_run,
    results::{
        EmulatorSummary, FaultOutcome, HostSummary, NetworkKind, NetworkSummary, Sourced, Summary,
        UnexpectedExit, Violation,
    },
    write_report, write_run,
};
use tiercert_types::{
    Hash,
    development::CombineMode::{self, Batch, Individual, NaiveRetry, Serial},
};
use transitions::{create_doubling_run, create_region_loss_run};

const CRITERIA: Criteria = Criteria { current_validators: 500, target_p99_ms: 1000.0 };
const MARKUP_NAME: &str = "=1+1,\"<script>alert(1)</script>\u{1}&";

struct Report {
    directory: TempDir,
    verdict: Verdict,
}

impl Report {
    fn build(runs: &[Summary]) -> Self {
        let directory = tempdir().unwrap();
        write_runs(directory.path(), runs);
        let verdict = build_report(directory.path());
        Self { directory, verdict }
    }

    fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.directory.path().join(name)).unwrap()
    }

    fn read_setups(&self) -> Vec<Value> {
        serde_json::from_str::<Value>(&self.read_file("report.json")).unwrap()["setups"]
            .as_array()
            .unwrap()
            .clone()
    }

    #[track_caller]
    fn assert_verdict(&self, expected_answer: Answer, expected_text: &str) {
        assert_eq!(self.verdict.answer, expected_answer, "{}", self.verdict);
        assert!(self.verdict.to_string().contains(expected_text), "{}", self.verdict);
        self.assert_page_contains(&format!("<p class=\"answer\">{}</p>", expected_answer.as_str()));
    }

    #[track_caller]
    fn assert_page_contains(&self, expected_text: &str) {
        let page = self.read_file("report.html");
        let mut parts = page.split(" data-label=\"");
        let unlabeled = parts.next().into_iter().chain(parts.map(|part| part.split_once('"').unwrap().1));
        assert!(String::from_iter(unlabeled).contains(expected_text), "the page lacks {expected_text:?}");
    }
}

fn write_runs(directory: &Path, runs: &[Summary]) {
    for (index, run) in runs.iter().enumerate() {
        write_run(&directory.join(format!("run{index}")), run).unwrap();
    }
}

fn build_report(directory: &Path) -> Verdict {
    write_report(directory, &RunSet::read(&[directory.into()]).unwrap(), CRITERIA).unwrap()
}

fn create_steady_run(mode: CombineMode, full_ms: f64) -> Summary {
    create_run(1000, mode, 1, 300, |_| full_ms)
}

/// Builds the report for a passing `batch` run, and an `individual` run that `change_run` has changed.
fn build_pair(individual_ms: f64, change_run: impl FnOnce(&mut Summary)) -> Report {
    let mut individual = create_steady_run(Individual, individual_ms);
    change_run(&mut individual);
    Report::build(&[create_steady_run(Batch, 400.0), individual])
}

fn distribute_run(mut run: Summary, host_count: usize) -> Summary {
    let host = HostSummary {
        validator_count: run.validators / host_count,
        clock_round_trip_ms: Some(1.0),
        ..run.hosts[0].clone()
    };
    run.hosts = (0..host_count).map(|index| HostSummary { index, ..host.clone() }).collect();
    run
}

fn rename_run(mut run: Summary, name: &str) -> Summary {
    (run.name, run.scenario["name"]) = (name.into(), name.into());
    run
}

fn create_bad_share_runs() -> Vec<Summary> {
    let mut runs = Vec::new();
    for (mode, cost_ms, slope) in [(Batch, 300.0, 5.0), (Serial, 1700.0, 1.4), (NaiveRetry, 300.0, 160.0)] {
        for (target_count, probability) in
            [(0, 1.0), (10, 1.0), (50, 1.0), (150, 1.0), (500, 0.02), (500, 0.1), (500, 0.3)]
        {
            let mut run = rename_run(create_run(500, mode, 1, 60, |_| 400.0), "bad-shares");
            let (kind, fraction) = ("forge_shares", target_count as f64 / 500.0);
            run.scenario["faults"] =
                json!([{ "kind": kind, "target": { "fraction": fraction }, "probability": probability }]);
            run.scenario["load"]["transactions_per_second"] = 100.into();
            run.faults = vec![FaultOutcome {
                genesis_target_count: None,
                kind: kind.into(),
                target_count,
                start_s: None,
                end_s: None,
                catch_up_s: None,
                expects_catch_up: false,
            }];
            run.combine.cpu_ms_per_block = cost_ms * (1.0 + slope * fraction * probability);
            runs.push(run);
        }
    }
    runs
}

#[test]
fn the_answer_is_yes_if_both_modes_meet_the_target() {
    build_pair(1000.0, |_| {}).assert_verdict(Answer::Yes, "1,000 ms, within the target");
}

#[test]
fn the_answer_is_no_if_either_mode_misses_the_target() {
    build_pair(1001.0, |_| {}).assert_verdict(Answer::No, "1,001 ms, above the target");
    Report::build(&[create_steady_run(Batch, 20_000.0)])
        .assert_verdict(Answer::No, "a timeout, above the target");
}

#[test]
fn the_answer_is_no_if_a_promise_is_broken() {
    let report = build_pair(500.0, |run| {
        run.violations.push(Violation { promise: "P1".into(), message: "two blocks".into() })
    });
    report.assert_verdict(Answer::No, "broke promise P1");
    report.assert_page_contains("P1 is broken: two blocks");
}

#[test]
fn the_answer_is_inconclusive_without_individual_mode_at_the_doubled_size() {
    let runs = [create_steady_run(Batch, 400.0), create_run(750, Individual, 1, 300, |_| 500.0)];
    Report::build(&runs).assert_verdict(Answer::Inconclusive, "no run in individual mode with 1,000");
}

#[test]
fn disqualified_result_is_inconclusive_whether_it_meets_the_target_or_not() {
    for full_ms in [500.0, 5000.0] {
        let assert_inconclusive = |change_run: &dyn Fn(&mut Summary), expected_text| {
            build_pair(full_ms, change_run).assert_verdict(Answer::Inconclusive, expected_text);
        };
        assert_inconclusive(
            &|run| *run = create_run(1000, Individual, 1, 299, |_| full_ms),
            "299 rounds are too few",
        );
        assert_inconclusive(&|run| run.resources.host_saturated = true, "saturated");
        let mut runs = [Batch, Individual].map(|mode| create_steady_run(mode, full_ms));
        runs.iter_mut().for_each(|run| set_emulated_network(run, 1500, true));
        Report::build(&runs).assert_verdict(Answer::Inconclusive, "emulator could not keep up");
        assert_inconclusive(&|run| run.incomplete_hosts = vec![0], "incomplete");
        assert_inconclusive(&|run| run.serial_share_cost_ms = 1.3, "a share cost 1.3 ms");
    }
    build_pair(20_000.0, |run| run.layout.deadline_ms = 500)
        .assert_verdict(Answer::Inconclusive, "before they reach");
}

#[test]
fn result_with_an_unsynchronized_or_stepped_clock_does_not_count() {
    for (full_ms, expected_answer) in [(500.0, Answer::Yes), (5000.0, Answer::No)] {
        let build_with = |change_host: fn(&mut HostSummary)| {
            let mut runs =
                [Batch, Individual].map(|mode| distribute_run(create_steady_run(mode, full_ms), 3));
            runs.iter_mut().for_each(|run| run.hosts[0].clock_round_trip_ms = None);
            runs.iter_mut().for_each(|run| change_host(&mut run.hosts[2]));
            Report::build(&runs)
        };
        build_with(|_| {}).assert_verdict(expected_answer, "the target");
        build_with(|host| host.clock_round_trip_ms = None)
            .assert_verdict(Answer::Inconclusive, "never had the time of host 0");
        build_with(|host| host.has_clock_step = true)
            .assert_verdict(Answer::Inconclusive, "clock was stepped");
    }
}

#[test]
fn report_deletes_the_curves_of_setups_that_it_no_longer_has() {
    let runs = ["first", "second"]
        .map(|name| [10, 50].map(|size| rename_run(create_run(size, Batch, 1, 9, |_| 400.0), name)));
    let report = Report::build(runs.as_flattened());
    let directory = report.directory.path();
    fs::copy(directory.join("finality-2.svg"), directory.join("finality-2027.svg")).unwrap();
    ["run2", "run3"].into_iter().for_each(|name| fs::remove_dir_all(directory.join(name)).unwrap());
    build_report(directory);
    let names = ["finality.svg", "finality-2.svg", "finality-2027.svg"];
    assert_eq!(names.map(|name| directory.join(name).exists()), [true, false, true]);
}

#[test]
fn a_crash_or_a_failed_run_prevents_a_yes() {
    let exit =
        UnexpectedExit { validator: 3, time_s: 1.0, status: "signal 6".into(), log_tail: String::new() };
    build_pair(500.0, |run| run.unexpected_exits.push(exit)).assert_verdict(Answer::Inconclusive, "exited");

    let mut report = build_pair(500.0, |_| {});
    let failure = Failure {
        seed: None,
        name: "synthetic".into(),
        validators: 1000,
        mode: Batch,
        message: "no quorum".into(),
        violations: Vec::new(),
    };
    failure.write(&report.directory.path().join("failed")).unwrap();
    report.verdict = build_report(report.directory.path());
    report.assert_verdict(Answer::Inconclusive, "failed");
    report.assert_page_contains("the run failed: no quorum");
    let violation = Violation { promise: "P4".into(), message: "lost".into() };
    for (failure, expected_answer, expected_text) in [
        (Failure { mode: Serial, ..failure.clone() }, Answer::Inconclusive, "another size or mode failed"),
        (Failure { validators: 10, ..failure.clone() }, Answer::Inconclusive, "another size or mode failed"),
        (Failure { validators: 10, violations: vec![violation], ..failure }, Answer::No, "broke promise P4"),
    ] {
        failure.write(&report.directory.path().join("failed")).unwrap();
        report.verdict = build_report(report.directory.path());
        report.assert_verdict(expected_answer, expected_text);
    }
    report.assert_page_contains("P4 is broken: lost");
}

#[test]
fn unverified_promise_at_any_size_prevents_a_yes() {
    let mut run = create_run(10, Batch, 1, 9, |_| 400.0);
    run.unverified.push(Violation { promise: "P4".into(), message: "no audit".into() });
    Report::build(&[create_steady_run(Batch, 400.0), create_steady_run(Individual, 400.0), run])
        .assert_verdict(Answer::Inconclusive, "left promise P4 unverified");
}

#[test]
fn run_behind_a_symbolic_link_counts_and_a_dangling_link_is_refused() {
    let (mut report, archive) = (build_pair(500.0, |_| {}), tempdir().unwrap());
    let mut run = create_run(10, Batch, 1, 9, |_| 400.0);
    run.violations.push(Violation { promise: "P1".into(), message: "two blocks".into() });
    write_run(archive.path(), &run).unwrap();
    let directory = report.directory.path().to_owned();
    symlink(archive.path(), directory.join("linked")).unwrap();
    symlink(&directory, directory.join("loop")).unwrap();
    report.verdict = build_report(&directory);
    report.assert_verdict(Answer::No, "broke promise P1");
    drop(archive);
    assert!(format!("{:#}", RunSet::read(&[directory]).err().unwrap()).contains("linked"));
}

#[test]
fn percentiles_are_pooled_over_the_repeats_with_timeouts_last() {
    for (timeout_count, expected_answer, expected_p99) in
        [(4, Answer::Yes, json!(500.0)), (5, Answer::No, Value::Null)]
    {
        let mut run =
            create_run(1000, Individual, 2, 200, |index| if index < timeout_count { 1e6 } else { 450.0 });
        run.transactions.completed = run.transactions.scheduled;
        let report = Report::build(&[
            create_steady_run(Batch, 400.0),
            create_run(1000, Individual, 1, 200, |_| 500.0),
            run,
        ]);
        assert_eq!(report.verdict.answer, expected_answer);
        let latency = &report.read_setups()[0]["points"][1]["latency_ms"]["full"];
        assert_eq!((&latency["p99"], &latency["p99_range"]), (&expected_p99, &json!([500.0, null])));
        assert_eq!(
            (&latency["p99_without_timeouts"], &latency["timeout_count"]),
            (&json!(500.0), &json!(timeout_count))
        );
    }
}

#[test]
fn unlike_runs_never_share_a_curve() {
    let changes: [fn(&mut Summary); 6] = [
        |run| run.build.as_mut().unwrap().executable_sha256.0[31] ^= 1,
        |run| run.share_width = 5,
        |run| run.hosts[0].hardware.core_count = 8,
        |run| run.scenario["network"] = json!({ "links": [44, 73, 118] }),
        |run| run.scenario["load"]["subscribers"] = 0.into(),
        |run| *run = distribute_run(run.clone(), 3),
    ];
    for change_run in changes {
        let report = build_pair(500.0, change_run);
        assert_eq!((report.read_setups().len(), report.verdict.answer), (2, Answer::Inconclusive));
    }
}

#[test]
fn runs_on_fewer_hosts_stay_off_the_curve_of_more_hosts() {
    let runs = [(10, 3), (50, 24), (1000, 24)]
        .map(|(size, hosts)| distribute_run(create_run(size, Batch, 1, 9, |_| 400.0), hosts));
    let setups = Report::build(&runs).read_setups();
    assert_eq!(Vec::from_iter(setups.iter().map(|setup| setup["points"].as_array().unwrap().len())), [2, 1]);
}

#[test]
fn the_best_evidence_decides_even_if_it_is_slower() {
    let create_runs = |is_saturated| {
        let local = [Batch, Individual].map(|mode| create_steady_run(mode, 400.0));
        let mut distributed =
            [Batch, Individual].map(|mode| distribute_run(create_steady_run(mode, 1200.0), 24));
        distributed[0].resources.host_saturated = is_saturated;
        [local, distributed].concat()
    };
    Report::build(&create_runs(false)).assert_verdict(Answer::No, "rests on: synthetic on 24 machines");
    let report = Report::build(&create_runs(true));
    report.assert_verdict(Answer::Yes, "rests on: synthetic on one machine");
    report.assert_verdict(
        Answer::Yes,
        "Setup 2 (synthetic on 24 machines, injected delay 20/80/150 ms) misses",
    );
}

#[test]
fn a_copy_of_a_run_adds_no_rounds() {
    let run = create_run(1000, Individual, 1, 200, |_| 500.0);
    Report::build(&[run.clone(), run]).assert_verdict(Answer::Inconclusive, "200 rounds are too few");
}

#[test]
fn two_summaries_of_one_run_count_once_or_are_refused_if_they_disagree() {
    let [first_id, second_id] = [b"1", b"2"].map(|name| Some(Hash::compute(&[name])));
    let mut runs = [1.0, 1.0 + 1e-15].map(|cpu_cores| {
        let mut run = create_run(1000, Individual, 1, 200, |_| 500.0);
        run.resources.cpu_cores = cpu_cores;
        run
    });
    for (chain_ids, expected_count) in
        [([None, None], 200), ([None, first_id], 200), ([first_id, second_id], 400), ([first_id; 2], 200)]
    {
        [runs[0].chain_id, runs[1].chain_id] = chain_ids;
        assert_eq!(Report::build(&runs).read_setups()[0]["points"][0]["rounds"], expected_count);
    }
    runs[1].violations.push(Violation { promise: "P4".into(), message: "a lost block".into() });
    let directory = tempdir().unwrap();
    write_runs(directory.path(), &runs);
    let error = RunSet::read(&[directory.path().into()]).err().unwrap();
    assert!(error.to_string().contains("different results of one run"), "{error}");
}

#[test]
fn rounds_that_keep_the_percentiles_must_match_the_digest_and_need_a_summary() {
    let (directory, mut run) =
        (tempdir().unwrap(), create_run(10, Batch, 1, 9, |index| 400.25 + index as f64));
    run.rounds_sha256 = Some(compute_rounds_digest(&run.round_rows));
    write_run(directory.path(), &run).unwrap();
    let read_runs =
        || RunSet::read(&[directory.path().into()]).map(drop).map_err(|error| format!("{error:#}"));
    read_runs().unwrap();
    run.round_rows[0].latency_ms.full = Some(100.0);
    write_run(directory.path(), &run).unwrap();
    assert!(read_runs().unwrap_err().contains("its digest differs"));
    fs::remove_file(directory.path().join("summary.json")).unwrap();
    assert!(read_runs().unwrap_err().contains("has no summary.json"));
}

#[test]
fn latencies_that_early_clocks_may_have_shortened_do_not_count() {
    build_pair(-157.0, |_| {}).assert_verdict(Answer::Inconclusive, "wrong clocks");
    for (target_count, expected_answer) in [(666, Answer::Yes), (667, Answer::Inconclusive)] {
        let fault = FaultOutcome {
            genesis_target_count: None,
            kind: "clock_skew".into(),
            target_count,
            start_s: None,
            end_s: None,
            catch_up_s: None,
            expects_catch_up: false,
        };
        build_pair(500.0, |run| run.faults.push(fault)).assert_verdict(expected_answer, "500 ms");
    }
}

#[test]
fn rounds_are_read_back_and_must_match_the_summary() {
    let (directory, run) =
        (tempdir().unwrap(), create_run(10, Serial, 1, 3, |index| [400.0, 20_000.0, 1e6][index as usize]));
    write_run(directory.path(), &run).unwrap();
    let path = directory.path().join("rounds.csv");
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    assert_eq!(read_run(directory.path()).unwrap(), run);
    for (changed_text, expected_message) in [
        (text.replace("22,3,432.0,timeout,timeout,\n", ""), "it has 2 rounds with 1 timeouts"),
        (text.replace("timeout", "5"), "it has 3 rounds with 0 timeouts"),
        (text.replace("400.0", "NaN"), "line 2"),
        (text.replace("360.0", "450.0"), "percentiles at level preliminary differ"),
        (text.replace("21,2,", "20,2,"), "does not follow"),
        (text.replace("slot", "round"), "columns"),
    ] {
        fs::write(&path, changed_text).unwrap();
        let message = format!("{:#}", read_run(directory.path()).unwrap_err());
        assert!(message.contains(expected_message) && message.contains("rounds.csv"), "{message}");
    }
}

#[test]
fn names_stay_text_in_every_file() {
    let report = Report::build(&[rename_run(create_steady_run(Batch, 400.0), MARKUP_NAME)]);
    for name in ["report.html", "run0/report.html"] {
        assert!(!report.read_file(name).contains("<script") && report.read_file(name).contains("&lt;script"));
    }
    let curve = report.read_file("finality.svg");
    let document = roxmltree::Document::parse(&curve).unwrap();
    assert!(document.descendants().any(|node| node.text().is_some_and(|text| text.contains("<script>"))));
    for name in ["report.csv", "runs.csv"] {
        let record =
            csv::Reader::from_reader(report.read_file(name).as_bytes()).records().next().unwrap().unwrap();
        assert_eq!(record[1], format!("'{MARKUP_NAME}"));
    }
}

#[test]
fn a_sweep_shows_the_lag_the_misleading_p99_the_queueing_and_the_quorum_margin() {
    let report = Report::build(&create_sweep(2, 240));
    report.assert_verdict(Answer::Yes, "1,000 validators");
    for expected_text in [
        "one combiner made blocks wait at least 89.",
        "failure: serial",
        "cure: batch",
        "Failure: p99 without timeouts",
        "<td>+79.2 ms</td><td>+0.0 ms</td><td>+24.8 ms</td><td>+19.8 ms</td><td>about 56%",
        "Losing region “a” halts finality",
        "4 regions of at most 250 would survive</strong>, with 83 validators to spare",
        "<td>666</td><td>667</td><td class=\"alert\">halts, 1 short",
        "<td>667</td><td>667</td><td>continues, 0 to spare",
    ] {
        report.assert_page_contains(expected_text);
    }
    report.assert_page_contains("bad shares</h2><p class=\"missing\">");
}

#[test]
fn four_equal_regions_survive_the_loss_of_one() {
    let mut run = create_steady_run(Batch, 400.0);
    run.layout.regions = ["a", "b", "c", "d"].map(|name| (name.into(), 250)).into();
    let report = Report::build(&[run]);
    report.assert_page_contains("Finality survives");
    assert!(!report.read_file("report.html").contains("halts"));
}

#[test]
fn bad_share_costs_are_compared_with_a_clean_run() {
    let report = Report::build(&create_bad_share_runs());
    for source in ["fixed", "changing"] {
        report.assert_page_contains(&format!("From {source} validators"));
        report.assert_page_contains(&format!("batch</th><td>2%</td><td>{source}</td><td>330</td><td>1.10×"));
    }
    report.assert_page_contains(
        "With 2% bad shares from changing validators, the CPU time for a block went from 300 to 1,260 ms, or \
 4.20×, with retries, and from 300 to 330 ms, or 1.10×, with the cure.",
    );
    report.assert_page_contains("</svg>failure: naive_retry");
}

#[test]
#[ignore = "writes the pages for the browser test, which .ci/report runs"]
fn a_report_with_every_section_is_written_for_the_browser_test() {
    let directory = std::env::var("TIERCERT_REPORT_DIRECTORY").expect("TIERCERT_REPORT_DIRECTORY is set");
    let mut distributed =
        [500, 1000].map(|size| distribute_run(create_run(size, Batch, 1, 3000, |_| 380.0), 24));
    distributed[1].hosts[3].steal_fraction = Some(0.432);
    distributed[1].resources.host_saturated = true;
    let renamed = rename_run(create_steady_run(Serial, 20_000.0), MARKUP_NAME);
    let mut peak = rename_run(create_run(1000, Batch, 1, 80, |_| 520.0), "peak");
    peak.scenario["load"]["transactions_per_second"] = 25_000.into();
    write_runs(
        directory.as_ref(),
        &[
            vec![
                renamed,
                peak,
                create_run(25, Batch, 1, 16, |_| 340.0),
                create_doubling_run(),
                create_region_loss_run(),
            ],
            create_sweep(3, 240),
            create_bad_share_runs(),
            distributed.into(),
        ]
        .concat(),
    );
    assert_eq!(build_report(directory.as_ref()).answer, Answer::Yes);
}

fn set_emulated_network(run: &mut Summary, mtu: u32, is_bottleneck: bool) {
    run.network = Some(NetworkSummary {
        kind: NetworkKind::Emulated,
        mtu: Some(Sourced { value: mtu, is_measured: true }),
        congestion_control: None,
        loss_percent: None,
        tcp_retransmission_percent: None,
        udp_overflow_count: 0,
        emulator: Some(EmulatorSummary { is_bottleneck, ..Default::default() }),
    });
}

#[test]
fn runs_with_different_measured_mtus_are_different_setups() {
    let mut runs = [Batch, Individual].map(|mode| create_steady_run(mode, 400.0));
    runs.iter_mut().zip([1500, 60_000]).for_each(|(run, mtu)| set_emulated_network(run, mtu, false));
    assert_eq!(Report::build(&runs).read_setups().len(), 2);
}

#[test]
fn a_yes_names_its_network_in_the_text_on_the_page_and_in_the_chart() {
    let changes: [(fn(&mut Summary), _); 4] = [
        (|_| {}, "Network: Delays injected above TCP"),
        (|run| run.layout.is_delay_injected = false, "Network: Unknown MTU"),
        (|run| run.scenario["network"] = json!({ "description": "MTU 9,000." }), "Network: MTU 9,000."),
        (|run| set_emulated_network(run, 1500, false), "Network: Emulated packets: MTU 1,500 (measured)"),
    ];
    for (change_run, expected_text) in changes {
        let mut runs = [Batch, Individual].map(|mode| create_steady_run(mode, 400.0));
        runs.iter_mut().for_each(change_run);
        let report = Report::build(&runs);
        report.assert_verdict(Answer::Yes, &format!("yes, on this network only\n- {expected_text}"));
        report.assert_page_contains("on this network only");
        report.assert_page_contains(expected_text);
        assert!(report.read_file("finality.svg").contains(expected_text));
    }
}

#[test]
fn stages_that_end_after_the_clients_verified_every_block_are_left_out() {
    let mut run = create_steady_run(Batch, 400.0);
    run.latency_ms.saved.max = Some(460.0);
    Report::build(&[run.clone()]).assert_page_contains("Store quorum");
    run.stages.last_mut().unwrap().since_slot_ms.p50 = Some(3928.0);
    let page = Report::build(&[run]).read_file("report.html");
    assert!(!page.contains("Store quorum") && !page.contains("3,928"));
}

#[test]
fn real_network_counts_only_if_it_can_have_had_the_stated_delays() {
    for (latency_ms, host_count, expected_answer, text) in [
        (500.0, 2, Answer::Yes, "500 ms"),
        (500.0, 1, Answer::Inconclusive, "lacked the delays"),
        (60.0, 2, Answer::Inconclusive, "lacked the delays"),
    ] {
        let runs = [Batch, Individual].map(|mode| {
            let mut run = distribute_run(create_steady_run(mode, latency_ms), host_count);
            set_emulated_network(&mut run, 1500, false);
            run.network = run.network.map(|network| NetworkSummary {
                kind: NetworkKind::Real,
                emulator: None,
                ..network
            });
            run
        });
        Report::build(&runs).assert_verdict(expected_answer, text);
    }
}
