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
        genesis_target_count: None,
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
fn costs_are_compared_only_between_runs_of_similar_length() {
    let mut runs = [(500, 600), (1000, 100), (1000, 600)]
        .map(|(size, round_count)| create_run(size, Batch, 1, round_count, |_| 400.0));
    runs.iter_mut().zip([10.0, 99.0, 21.0]).for_each(|(run, cores)| run.resources.cpu_cores = cores);
    Report::build(&runs).assert_page_contains("the whole cluster needs 2.10× the CPU");
    Report::build(&runs[..2]).assert_page_contains("No mode has runs of similar length at 500 and 1,000");
}

#[test]
fn backlog_is_shown_only_beside_a_cure_from_the_same_machines() {
    let [failure, cure] =
        [(Serial, 5000.0), (Batch, 400.0)].map(|(mode, full_ms)| create_steady_run(mode, full_ms));
    Report::build(&[failure.clone(), cure.clone()])
        .assert_page_contains("wait up to 5,000 ms for finality, against 400 ms");
    let report = Report::build(&[failure, distribute_run(cure, 3)]);
    report.assert_page_contains("backlog</h2><p class=\"missing\">");
    assert!(!report.read_file("report.html").contains("failure: serial"));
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
            genesis_target_count: None,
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
            genesis_target_count: None,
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

#[test]
fn costs_name_the_busiest_validator_and_each_mode_that_they_omit() {
    let mut runs = [(Batch, 500, 300), (Batch, 1000, 334), (Individual, 500, 300), (Individual, 1000, 600)]
        .map(|(mode, size, round_count)| create_run(size, mode, 1, round_count, |_| 400.0));
    runs[1].resources.per_validator.sent_mbit_s.max *= 2.0;
    let report = Report::build(&runs);
    report.assert_page_contains("The busiest needs 1.00× the CPU and 2.00× the bandwidth");
    report.assert_page_contains("300 to 334 rounds in batch mode");
    report.assert_page_contains("The table omits individual mode");
}

#[test]
fn contended_runs_are_marked_and_stay_in_the_figures() {
    let mut runs =
        [(10, 333.0), (100, 444.0), (500, 555.0)].map(|(size, ms)| create_run(size, Batch, 1, 300, |_| ms));
    runs[0].hosts[0].steal_fraction = Some(0.1);
    runs[1].hosts[0].steal_fraction = Some(0.43);
    runs[2].resources.host_saturated = true;
    let report = Report::build(&runs);
    for expected_text in [
        "<td>444 ms ‡</td>",
        "<td>555 ms ‡</td>",
        "<td>43% steal time</td>",
        "<td>saturated</td>",
        "hypervisor: 2.",
    ] {
        report.assert_page_contains(expected_text);
    }
    assert!(!report.read_file("report.html").contains("333 ms ‡"));
    assert_eq!(report.read_file("finality.svg").matches("h10v10").count(), 2);
}

#[test]
fn timelines_have_each_round_of_the_slowest_repeat_on_equal_axes() {
    let runs = [(500, 1, 300, 400.0), (1000, 1, 600, 900.0), (1000, 2, 400, 2000.0)]
        .map(|(size, seed, round_count, ms)| create_run(size, Batch, seed, round_count, |_| ms));
    let page = Report::build(&runs).read_file("report.html");
    let section = page.split("<section id=\"time\">").nth(1).unwrap().split("</section>").next().unwrap();
    let section = format!("<section>{section}</section>");
    let document = roxmltree::Document::parse(&section).unwrap();
    let charts = document.descendants().filter(|node| node.attribute("class") == Some("plot for-wide"));
    let (labels, point_counts): (Vec<_>, Vec<_>) = charts
        .map(|chart| {
            let line = chart.descendants().find(|node| node.has_attribute("stroke-linejoin")).unwrap();
            let labels = chart.descendants().filter(|node| node.has_tag_name("text")).map(|node| node.text());
            (Vec::from_iter(labels), line.attribute("d").unwrap().split('L').count())
        })
        .unzip();
    assert_eq!((&labels[0], point_counts), (&labels[1], vec![300, 400]));
}

#[test]
fn page_states_its_date_the_marks_of_payments_and_what_is_unverified() {
    let mut run = create_run(1000, Batch, 1, 100, |_| 400.0);
    (run.history_ids, run.hosts[0].steal_fraction) = (vec![1_799_600_000_000_000], Some(0.4));
    run.unverified =
        serde_json::from_value(json!([{"promise": "availability", "message": "no catch-up"}])).unwrap();
    let report = Report::build(&[run]);
    for expected_text in [", on 2027-01-10.", "<strong>800 ms ‡ †", "availability is unverified: no catch-up"]
    {
        report.assert_page_contains(expected_text);
    }
}

#[test]
fn longest_wait_is_a_lower_bound_if_rounds_never_became_final() {
    let serial = create_run(1000, Serial, 1, 300, |index| if index < 100 { 5000.0 } else { 1e6 });
    let page = Report::build(&[create_steady_run(Batch, 400.0), serial]).read_file("report.html");
    assert!(
        page.contains("blocks wait at least 5,000 ms") && page.contains("200 of 300 rounds were not final")
    );
}

#[test]
fn doubling_at_another_share_width_says_so_on_the_first_screen() {
    let mut doubling = crate::transitions::create_doubling_run();
    let mut runs = [Batch, Individual].map(|mode| create_steady_run(mode, 400.0)).to_vec();
    doubling.share_width = runs[0].share_width + 1;
    runs.push(doubling);
    let page = Report::build(&runs).read_file("report.html");
    let (first_screen, sections) = page.split_once("<main>").unwrap();
    assert!([first_screen, sections].iter().all(|text| text.contains("The answer is for share width")));
}

#[test]
fn stage_bar_ends_at_its_label() {
    let mut run = create_steady_run(Batch, 400.0);
    run.stages.iter_mut().find(|stage| stage.name == "full").unwrap().since_slot_ms.p50 = Some(13_000.0);
    let page = Report::build(&[run]).read_file("report.html");
    assert!(page.contains("title=\"Shares combined: 0 ms\""));
}
