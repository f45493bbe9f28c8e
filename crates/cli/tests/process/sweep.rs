//! `bench sweep` and `bench report`.

use std::{fs, process::Command};

use rustix::process::Signal;
use serde_json::{Value, json};
use tiercert_bench::history::{Event, History};
use tiercert_devnet::Manifest;

use crate::support::{ClusterSlot, EXECUTABLE, Workspace, send_signal, wait_for};

const SCENARIO: &str = r#"
    validators = 4
    duration_s = 1
    warmup_s = 0.25
    block_interval_ms = 250
    deadline_ms = 60000
    regions = [{ name = "a" }]
    combine.share_cost_ms = 0.1
    load = { transactions_per_second = 0, subscribers = 0 }
"#;
const SWEEP: &str = "bench sweep scenario.toml --out out --sizes 4 --modes batch --repeats 2";

fn create_workspace() -> Workspace {
    let workspace = Workspace::new();
    fs::write(workspace.get_path("scenario.toml"), SCENARIO).unwrap();
    workspace
}

#[test]
fn an_interrupted_sweep_resumes_and_its_report_can_be_rebuilt() {
    let (workspace, _slot) = (create_workspace(), ClusterSlot::acquire());
    let read_file = |name: &str| fs::read_to_string(workspace.get_path(name)).unwrap();
    let mut sweep = workspace.spawn(SWEEP);
    wait_for("the second run", || sweep.read_stderr().contains("run 2 of 2").then_some(()));
    sweep.send_signal(Signal::INT);
    sweep.assert_exit(1, "the same command resumes");
    let first_summary = read_file("out/runs/batch-0004-seed1/summary.json");

    workspace.spawn(&format!("{SWEEP} --set duration_s=2")).assert_exit(2, "differs in `duration_s`");
    // An earlier release stored the cost on the machine that started the sweep.
    let mut state: Value = serde_json::from_str(&read_file("out/sweep.json")).unwrap();
    state["point_cost_ms"] = json!(1e6);
    fs::write(workspace.get_path("out/sweep.json"), state.to_string()).unwrap();
    workspace.spawn(SWEEP).assert_exit(0, "1 of 2 runs are already finished");
    let summary = tiercert_report::read_run(&workspace.get_path("out/runs/batch-0004-seed2")).unwrap();
    assert!(summary.serial_share_cost_ms < 1e6, "the resumed sweep did not measure the share cost");
    assert_eq!(read_file("out/runs/batch-0004-seed1/summary.json"), first_summary);
    assert!(read_file("out/runs/batch-0004-seed2/report.html").contains("4 validators, batch mode"));
    let report: Value = serde_json::from_str(&read_file("out/report.json")).unwrap();
    assert_eq!(report["setups"][0]["points"][0]["rounds"], 8);

    assert!(workspace.run("bench report out --out copy --json").contains(r#""answer":"inconclusive""#));
    assert_eq!(read_file("copy/report.html"), read_file("out/report.html"));
}

#[test]
fn a_failed_run_is_recorded_and_fails_the_sweep() {
    let workspace = create_workspace();
    workspace.spawn(&format!("{SWEEP} --data-dir scenario.toml")).assert_exit(1, "2 runs failed");
    assert!(workspace.get_path("out/runs/batch-0004-seed2/failure.json").exists());
}

#[test]
fn bad_input_is_refused_before_any_run() {
    let workspace = create_workspace();
    for (arguments, expected_message) in [
        ("sweep --out out --set validators=5", "use --sizes"),
        ("sweep --out out --set duration=5", "duration"),
        ("sweep --out out --modes fast", "individual"),
        ("sweep --out out --repeats 0", "--repeats"),
        ("sweep absent.toml --out out", "absent.toml"),
        ("report . --out out", "found no summary.json"),
        ("report . --out out --target-p99-ms NaN", "milliseconds"),
    ] {
        workspace.spawn(&format!("bench {arguments}")).assert_exit(2, expected_message);
    }
    assert!(!workspace.get_path("out").exists());
}

#[test]
fn resumed_sweep_reports_the_runs_that_it_does_not_list_and_deletes_no_file() {
    let (workspace, _slot) = (create_workspace(), ClusterSlot::acquire());
    let get_run_path =
        |seed: u64, name: &str| workspace.get_path(&format!("out/runs/batch-0004-seed{seed}/{name}"));
    workspace.spawn(&format!("{SWEEP} --data-dir scenario.toml")).assert_exit(1, "2 runs failed");
    fs::write(get_run_path(1, "notes.txt"), "").unwrap();
    let shorter_sweep = SWEEP.replace("--repeats 2", "--repeats 1");
    workspace.spawn(&shorter_sweep).assert_exit(1, "1 runs failed");
    assert!(get_run_path(1, "notes.txt").exists() && get_run_path(1, "replaced-run-1/failure.json").exists());

    workspace.run(SWEEP);
    let mut summary: Value =
        serde_json::from_slice(&fs::read(get_run_path(2, "summary.json")).unwrap()).unwrap();
    summary["violations"] = json!([{ "promise": "P1", "message": "two blocks" }]);
    fs::write(get_run_path(2, "summary.json"), summary.to_string()).unwrap();
    workspace.spawn(&shorter_sweep).assert_exit(1, "a promise is broken");
    fs::write(get_run_path(2, "rounds.csv"), "damaged").unwrap();
    workspace.spawn(SWEEP).assert_exit(2, "rounds.csv");
}

#[test]
fn interrupted_run_that_broke_a_promise_is_not_retried() {
    let (workspace, _slot) = (create_workspace(), ClusterSlot::acquire());
    let command =
        format!("{SWEEP} --data-dir data --set duration_s=1000").replace("--repeats 2", "--repeats 1");
    let path = workspace.get_path("out/runs/batch-0004-seed1/history-0-0.jsonl.gz");
    let wait_for_event = |is_expected: fn(&Event) -> bool| {
        wait_for("an event", || History::read(&path).ok()?.events.into_iter().find(is_expected))
    };
    let mut sweep = workspace.spawn(&command);
    wait_for_event(|event| matches!(event, Event::Observation(_)));
    let cluster_directory = workspace.get_path("data").read_dir().unwrap().next().unwrap().unwrap().path();
    let manifest: Manifest = tiercert_config::read_json(&cluster_directory.join("cluster.json")).unwrap();
    send_signal(manifest.validators[1].pid.unwrap(), Signal::KILL);
    wait_for_event(|event| matches!(event, Event::Exit(_)));
    sweep.send_signal(Signal::INT);
    sweep.assert_exit(1, "the same command resumes");
    let expected_history = fs::read(&path).unwrap();
    workspace.spawn(&command).assert_exit(1, "a promise is broken in a failed run: availability");
    assert!(fs::read(&path).unwrap() == expected_history);
}

#[test]
fn run_whose_validator_crashed_at_the_start_is_not_retried() {
    let (workspace, _slot) = (create_workspace(), ClusterSlot::acquire());
    // The start lasts until a second block is saved, and so at least one interval.
    let command = format!("{SWEEP} --data-dir data --set block_interval_ms=10000 --set duration_s=10")
        .replace("--repeats 2", "--repeats 1");
    let mut sweep = workspace.spawn(&command);
    let pid = wait_for("a validator", || {
        let cluster_directory = workspace.get_path("data").read_dir().ok()?.next()?.ok()?.path();
        let manifest: Manifest = tiercert_config::read_json(&cluster_directory.join("cluster.json")).ok()?;
        manifest.validators[1].pid
    });
    send_signal(pid, Signal::KILL);
    sweep.assert_exit(1, "the cluster did not start");
    workspace.spawn(&command).assert_exit(1, "a promise is broken in a failed run: availability");
}

#[test]
fn sweep_keeps_its_executable_when_the_file_is_replaced() {
    let (workspace, _slot) = (create_workspace(), ClusterSlot::acquire());
    // A hard link needs the executable's file system.
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let executable = directory.path().join("tiercert");
    fs::hard_link(EXECUTABLE, &executable).unwrap();
    let mut command = Command::new(&executable);
    command.args(SWEEP.split(' '));
    let mut sweep = workspace.spawn_command(command);
    wait_for("the first run", || sweep.read_stderr().contains("run 1 of 2").then_some(()));
    fs::remove_file(&executable).unwrap();
    fs::write(&executable, "another build").unwrap();
    sweep.assert_exit(0, "run 2 of 2");
}
