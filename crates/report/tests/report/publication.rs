//! What docs/results must contain. `scenarios/publish` makes those runs.

use std::{fs, path::Path};

use tiercert_report::{MIN_ROUND_COUNT, RunSet, get_mode_name, results::Summary, write_report};
use tiercert_types::development::CombineMode::{Batch, Individual, Serial};

use crate::{
    CRITERIA, Report, create_bad_share_runs, distribute_run, rename_run,
    support::create_run,
    transitions::{create_doubling_run, create_load_run, create_region_loss_run},
};

const CURVE_SIZES: [usize; 5] = [10, 100, 500, 1000, 1500];
const LOADS: [&str; 4] = ["1,000", "3,000", "10,000", "25,000"];
const PEAK_TRANSACTIONS_PER_SECOND: f64 = 25_000.0;
const SECTIONS: [&str; 8] =
    ["finality", "backlog", "bad-shares", "timeouts", "changes", "peak", "region-loss", "runs"];

fn get_shipped_directory() -> &'static Path {
    Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/results"))
}

/// Returns what `page` and its `runs` lack. The curve is that of the scenario named `zaredo`, with 500 ms blocks.
fn list_gaps(page: &str, runs: &[Summary]) -> Vec<String> {
    let mut gaps = Vec::new();
    let mut require = |is_present: bool, name: &str| gaps.extend((!is_present).then(|| name.to_owned()));
    let get_section =
        |id: &str| page.split("<section id=\"").find(|text| text.starts_with(&format!("{id}\"")));
    for id in SECTIONS {
        require(get_section(id).is_some_and(|text| !text.contains("class=\"missing\"")), id);
    }
    let commit = runs[0].build.as_ref().and_then(|build| build.commit.as_ref());
    let is_clean = commit.is_some_and(|commit| !commit.ends_with("-modified"));
    require(is_clean && runs.iter().all(|run| run.build == runs[0].build), "one build of one commit");
    require(runs.iter().all(|run| run.hosts.len() > 1), "several machines");
    require(runs.iter().all(|run| run.share_width == runs[0].share_width), "one share width");
    for mode in [Batch, Individual] {
        let list_round_counts = |size: usize| {
            let curve = runs.iter().filter(|run| run.name == "zaredo" && run.layout.block_interval_ms == 500);
            curve
                .filter(move |run| (run.mode, run.validators) == (mode, size))
                .map(|run| run.rounds.scheduled)
        };
        let name = get_mode_name(mode);
        for size in CURVE_SIZES {
            require(
                list_round_counts(size).sum::<u64>() >= MIN_ROUND_COUNT as u64,
                &format!("{name} at {size}"),
            );
        }
    }
    let loads = get_section("transactions").unwrap_or_default();
    for rate in LOADS {
        let cell = format!("data-label=\"Transactions a second\">{rate}</th>");
        require(loads.contains(&cell), &format!("the latency at {rate} a second"));
    }
    let changes = get_section("changes").unwrap_or_default();
    let phases = ["epoch 0, 500 validators", "change to epoch 1", "epoch 1, 1,000 validators"];
    require(phases.iter().all(|phase| changes.contains(phase)), "the three phases of the doubling");
    let is_peak_loss = |run: &Summary| {
        let mut faults = run.scenario["faults"].as_array().into_iter().flatten();
        run.layout.regions.len() == 5
            && run.scenario["load"]["transactions_per_second"].as_f64() >= Some(PEAK_TRANSACTIONS_PER_SECOND)
            && faults.any(|fault| fault["target"]["region"].is_string())
    };
    require(runs.iter().any(is_peak_loss), "the loss of one of five regions at the peak load");
    gaps
}

/// Returns the synthetic counterparts of the runs of `scenarios/publish`.
fn create_publication() -> Vec<Summary> {
    let mut runs = vec![create_doubling_run(), create_region_loss_run()];
    for size in CURVE_SIZES {
        let create_curve_run = |mode| create_run(size, mode, 1, MIN_ROUND_COUNT as u64, |_| 400.0);
        runs.extend([Batch, Individual].map(|mode| rename_run(create_curve_run(mode), "zaredo")));
    }
    runs.extend([3000, 10_000, 25_000].map(create_load_run));
    let get_serial_ms = |index| 1700.0 + 1200.0 * index as f64;
    runs.extend([100, 500].map(|size| rename_run(create_run(size, Serial, 1, 60, get_serial_ms), "zaredo")));
    runs.extend(create_bad_share_runs());
    runs.into_iter().map(|run| distribute_run(run, 3)).collect()
}

#[test]
fn publication_check_names_each_gap() {
    let find_gaps = |change_runs: fn(&mut Vec<Summary>)| {
        let mut runs = create_publication();
        change_runs(&mut runs);
        list_gaps(&Report::build(&runs).read_file("report.html"), &runs)
    };
    assert_eq!(find_gaps(|_| {}), [""; 0]);
    assert_eq!(
        find_gaps(|runs| runs.retain(|run| run.name == "zaredo" && run.mode != Serial)),
        [
            &SECTIONS[..7],
            &LOADS.map(|rate| format!("the latency at {rate} a second")).each_ref().map(String::as_str),
            &["the three phases of the doubling", "the loss of one of five regions at the peak load"]
        ]
        .concat()
    );
    assert_eq!(
        find_gaps(|runs| {
            runs.retain(|run| {
                run.validators != 1500 && run.scenario["load"]["transactions_per_second"] != 10_000
            });
            let is_decisive = |run: &&mut Summary| (run.mode, run.validators) == (Individual, 1000);
            let short_run = create_run(1000, Individual, 1, MIN_ROUND_COUNT as u64 - 1, |_| 400.0);
            *runs.iter_mut().find(is_decisive).unwrap() = distribute_run(rename_run(short_run, "zaredo"), 3);
            runs[0].build.as_mut().unwrap().commit = Some("another".into());
            runs[0].share_width = 1;
            runs[1].hosts.truncate(1);
        }),
        [
            "one build of one commit",
            "several machines",
            "one share width",
            "batch at 1500",
            "individual at 1000",
            "individual at 1500",
            "the latency at 10,000 a second"
        ]
    );
}

#[test]
fn the_shipped_report_has_every_required_run() {
    let directory = get_shipped_directory();
    let runs = RunSet::read(&[directory.join("runs")]).unwrap().runs;
    assert_eq!(list_gaps(&fs::read_to_string(directory.join("report.html")).unwrap(), &runs), [""; 0]);
}

#[test]
fn the_shipped_report_is_what_the_shipped_runs_yield() {
    let (shipped, output) = (get_shipped_directory(), tempfile::tempdir().unwrap());
    write_report(output.path(), &RunSet::read(&[shipped.join("runs")]).unwrap(), CRITERIA).unwrap();
    for name in ["report.html", "finality.svg"] {
        let [expected, actual] =
            [output.path(), shipped].map(|directory| fs::read(directory.join(name)).unwrap());
        assert!(
            expected == actual,
            "docs/results/{name} differs from the output of `bench report docs/results/runs`"
        );
    }
}

#[test]
fn a_run_that_was_published_with_0_3_0_still_yields_its_figures() {
    let runs = RunSet::read(&[Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/run-0.3.0")]).unwrap().runs;
    Report::build(&runs).assert_page_contains("batch</th><td>10</td><td>190 ms</td><td>271 ms");
}
