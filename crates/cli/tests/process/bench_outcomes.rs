//! `bench` has an outcome for the applications, leavers and handovers of a scenario, and applies its delays to followers.

use std::{fs, time::SystemTime};

use tiercert_bench::history::{Event, History};
use tiercert_devnet::PortRange;
use tiercert_report::results::Summary;

use crate::support::{ClusterSlot, Process, Workspace, wait_for};

const TEST_APPLICATION: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../application/tests/test_application.py");
/// The deadline is long, so that a slow machine causes no timeout.
const SCENARIO: &str = r#"
    validators = 4
    duration_s = 2
    warmup_s = 0.5
    block_interval_ms = 250
    deadline_ms = 60000
    regions = [{ name = "a" }]
    combine.share_width = 1
    load = { transactions_per_second = 20, subscribers = 2, expiry_s = 90 }
"#;

fn write_scenario(keys: &str) -> (Workspace, ClusterSlot) {
    let workspace = Workspace::new();
    fs::write(workspace.get_path("scenario.toml"), format!("{SCENARIO}{keys}")).unwrap();
    (workspace, ClusterSlot::acquire())
}

/// Returns the key for an application that first runs `script`, in which `$2` is its directory.
fn build_application_key(script: &str) -> String {
    let command =
        format!(r#"sh -c '{script}; exec "$0" "$1" "$2"' '{TEST_APPLICATION}' {{address}} {{directory}}"#);
    format!("application.command = {command:?}\n")
}

#[track_caller]
fn run_scenario(workspace: &Workspace, options: &str, expected_code: i32) -> Summary {
    let mut process = workspace.spawn(&format!("bench run scenario.toml --out out {options}"));
    let status = wait_for("the end of the run", || process.poll_exit());
    assert_eq!(status.code(), Some(expected_code), "{}{}", process.read_stdout(), process.read_stderr());
    tiercert_report::read_run(&workspace.get_path("out")).unwrap()
}

#[track_caller]
fn wait_for_log(process: &mut Process, text: &str) {
    wait_for(text, || {
        assert_eq!(process.poll_exit(), None, "{}", process.read_stderr());
        process.read_stderr().contains(text).then_some(())
    });
}

#[test]
fn run_of_few_blocks_fails_if_its_applications_disagree() {
    let (workspace, _slot) = write_scenario(&build_application_key(
        r#"case "$2" in */validators/[01]/*) touch "$2/diverge";; esac"#,
    ));
    let options = "--set block_interval_ms=2000 --set deadline_ms=2000 --set load.transactions_per_second=0";
    let unverified = run_scenario(&workspace, options, 1).unverified;
    assert!(unverified[0].message.contains("applications of nodes [0, 1, 2, 3]"), "{unverified:?}");
}

#[test]
fn divergence_fails_the_run_although_a_restart_repairs_it() {
    let script = r#"case "$2" in */validators/0/*) rm "$2/diverge" "$2/blocks" || touch "$2/diverge";; esac"#;
    let faults = "faults = [{ kind = 'stop', target.validator = 0, at_s = 5, duration_s = 0.5 }]";
    let (workspace, _slot) = write_scenario(&(build_application_key(script) + faults));
    let summary = run_scenario(&workspace, "--set duration_s=5 --set load.transactions_per_second=0", 1);
    assert!(summary.violations[0].message.contains("application of node 0 differs"), "{summary:?}");
}

#[test]
fn catch_up_of_a_leaver_is_measured_and_probes_add_ten_transactions_a_second() {
    let (workspace, _slot) = write_scenario(
        "changes = [{ at_s = 0, validators = 4, replace = 1 }]
         faults = [{ kind = 'kill', target.validator = 0, at_s = 8, duration_s = 0.5 }]",
    );
    let summary = run_scenario(&workspace, "--set duration_s=8 --set load.transactions_per_second=0", 0);
    assert!(summary.faults[0].catch_up_s > Some(0.001), "{summary:?}");
    // Each of the 5 nodes may add one whenever its probes start.
    assert!((1..=8 * 10 + 2 * 5).contains(&summary.probe_transaction_count), "{summary:?}");
    assert!(summary.probe_request_count > Some(0));
}

#[test]
fn handover_is_recorded_although_the_new_set_never_has_a_quorum() {
    let (workspace, _slot) = write_scenario(
        "changes = [{ at_s = 0, validators = 4, replace = 4 }]
         # Two joiners that reach each other would sign a saved certificate, for which an observer fetches the epoch.
         faults = [
             { kind = 'partition', target.validator = 4 },
             { kind = 'partition', target.validator = 5 },
             { kind = 'partition', target.validator = 6 },
         ]",
    );
    let _process = workspace.spawn("bench run scenario.toml --out out --set duration_s=200");
    wait_for("the proof of epoch 1", || {
        let history = History::read(&workspace.get_path("out/history-0-0.jsonl.gz")).ok()?;
        history.events.iter().any(|event| matches!(event, Event::Epoch(_))).then_some(())
    });
}

#[test]
fn follower_of_another_region_has_the_delay_of_the_link() {
    let (workspace, _slot) =
        write_scenario("followers = 2\nfaults = [{ kind = 'kill', target.region = 'b' }]");
    let options = "--set regions=[{name='a',weight=3},{name='b'}] \
                   --set network.links=[{between=['a','b'],delay_ms=400}] --set load.transactions_per_second=0 \
                   --set warmup_s=4";
    run_scenario(&workspace, options, 0);
    let history = History::read(&workspace.get_path("out/history-0-0.jsonl.gz")).unwrap();
    // Node 5 is the follower of region b. Only the link can bring it a block.
    let probes = history.events.iter().filter_map(|event| match event {
        Event::Probe(probe) if probe.validator == 5 => Some((probe.block?.0, probe.ended_us)),
        _ => None,
    });
    let ages_us = Vec::from_iter(probes.filter_map(|(height, ended_us)| {
        let slot = history.events.iter().find_map(|event| match event {
            Event::Observation(own) if own.finality.header.height == height => Some(own.finality.header.slot),
            _ => None,
        })?;
        Some(ended_us - (slot as i64 - history.header.first_slot as i64) * 250_000)
    }));
    assert!(ages_us.iter().min() >= Some(&375_000), "{ages_us:?}");
}

#[test]
fn host_rejoins_after_its_leaver_has_erased_its_keys() {
    let (workspace, _slot) = write_scenario("changes = [{ at_s = 0, validators = 4, replace = 1 }]");
    let ports = PortRange::reserve(11, None).unwrap();
    let hosts =
        format!("hosts = [{{ address = '127.0.0.1', region = 'a', base_port = {} }}]", ports.get_port(0));
    fs::write(workspace.get_path("hosts.toml"), hosts).unwrap();
    // The command refuses a start time that has passed while it was starting.
    let (mut process, arguments) = ([3, 12, 48].into_iter())
        .find_map(|lead_s| {
            let start_time = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + lead_s;
            let arguments = format!(
                "bench run scenario.toml --out out --set duration_s=600 --hosts hosts.toml --host 0 --start-at {start_time}"
            );
            let process = workspace.spawn(&arguments);
            let is_late = wait_for("the start", || {
                let log = process.read_stderr();
                (log.contains("has passed") || log.contains("starting ")).then(|| log.contains("has passed"))
            });
            (!is_late).then_some((process, arguments))
        })
        .unwrap();
    wait_for_log(&mut process, "epoch 1 has begun");
    let header = History::read(&workspace.get_path("out/history-0-0.jsonl.gz")).unwrap().header;
    wait_for("the erasure", || {
        (!header.data_directories[&0].with_file_name("vote.key").exists()).then_some(())
    });
    drop(process);
    // The audit fails while a dying validator still holds its lock.
    workspace.run_until_success("bench audit out");
    wait_for_log(&mut workspace.spawn(&arguments), "epoch 1 has begun");
}

#[test]
fn serial_run_whose_combiner_is_offline_has_timeouts_instead_of_failing_to_start() {
    let (workspace, _slot) =
        write_scenario("combine.mode = 'serial'\nfaults = [{ kind = 'kill', target.validator = 0 }]");
    let summary = run_scenario(&workspace, "--set deadline_ms=2000 --startup-timeout-s 20", 0);
    assert_eq!((summary.startup, summary.rounds.timed_out), (None, 8));
}

#[test]
fn dkg_refuses_limits_and_faults_that_it_would_ignore() {
    let (workspace, _slot) = write_scenario("");
    for (setting, message) in [
        ("expect.max_round_ms=1", "key `expect`"),
        ("faults=[{kind='withhold',target.count=1}]", "key `faults[0]`"),
        ("faults=[{kind='kill',target.count=1,at_s=1}]", "key `faults[0]`"),
        ("faults=[{kind='kill',target.count=1,duration_s=1}]", "key `faults[0]`"),
        ("archives=1", "archives"),
    ] {
        workspace
            .spawn(&format!("bench dkg scenario.toml --out out --set {setting}"))
            .assert_exit(2, message);
    }
}
