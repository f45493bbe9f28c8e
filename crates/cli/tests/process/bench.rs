//! `bench`: every round and transaction is accounted for, whatever happens to the cluster or the harness.

use std::{
    fs,
    path::PathBuf,
    process::Command,
    thread,
    time::{Duration, SystemTime},
};

use rustix::process::Signal;
use tiercert_bench::history::{Event, History, Request};
use tiercert_devnet::{Manifest, PortRange};
use tiercert_report::{RunSet, results::Summary};
use tiercert_types::Level;

use crate::support::{ClusterSlot, EXECUTABLE, Process, Workspace, send_signal, wait_for};

/// The deadline is long, so that a slow machine causes no timeout.
const BASE_SCENARIO: &str = r#"
    validators = 4
    duration_s = 3
    warmup_s = 0.5
    block_interval_ms = 250
    deadline_ms = 60000
    regions = [{ name = "a" }]
    combine.share_width = 1
    load = { transactions_per_second = 20, duplicate_fraction = 0.2, subscribers = 5, expiry_s = 90 }
"#;

struct Bench {
    workspace: Workspace,
    _slot: ClusterSlot,
}

impl Bench {
    fn new(faults: &str) -> Self {
        let workspace = Workspace::new();
        fs::write(workspace.get_path("scenario.toml"), format!("{BASE_SCENARIO}faults = [{faults}]"))
            .unwrap();
        Self { workspace, _slot: ClusterSlot::acquire() }
    }

    fn start(&self, arguments: &str) -> Process {
        self.workspace.spawn(&format!("bench run scenario.toml --out out {arguments}"))
    }

    fn read_events(&self, name: &str) -> Vec<Event> {
        History::read(&self.workspace.get_path("out").join(name)).map_or(Vec::new(), |history| history.events)
    }

    /// Waits until an observer has recorded something from after the warm-up.
    fn wait_until_measuring(&self, name: &str) {
        let is_measured = |event: &Event| matches!(event, Event::Observation(other) if other.time_us > 0);
        wait_for("an observation", || self.read_events(name).into_iter().find(is_measured));
    }

    /// Returns the summary, after checking that its counts add up and match `rounds.csv`.
    fn read_results(&self) -> Summary {
        let read_output = |name| fs::read_to_string(self.workspace.get_path("out").join(name)).unwrap();
        let summary = tiercert_report::read_run(&self.workspace.get_path("out")).unwrap();
        let (rounds, transactions, csv) = (&summary.rounds, &summary.transactions, read_output("rounds.csv"));
        assert_eq!(csv.lines().count() as u64, 1 + rounds.scheduled);
        let timeout_count =
            csv.lines().filter(|line| line.split(',').nth(4) == Some("timeout")).count() as u64;
        assert_eq!((rounds.timed_out, rounds.completed), (timeout_count, rounds.scheduled - timeout_count));
        assert_eq!(
            transactions.scheduled,
            transactions.completed + transactions.refused + transactions.timed_out
        );
        summary
    }

    fn read_summary(&self) -> Summary {
        let summary = self.read_results();
        assert_eq!(summary.violations, []);
        summary
    }

    fn run(&self, arguments: &str) -> Summary {
        self.start(arguments).assert_exit(0, "");
        self.read_summary()
    }

    fn find_cluster_directory(&self) -> Option<PathBuf> {
        let entries = self.workspace.get_path("out").read_dir().unwrap();
        let mut entries = entries.map(Result::unwrap);
        Some(entries.find(|entry| entry.file_name().to_string_lossy().starts_with("cluster-"))?.path())
    }
}

#[test]
fn run_completes_every_round_and_deletes_its_data() {
    let bench = Bench::new(r#"{ kind = "forge_shares", target.count = 1, at_s = 0 }"#);
    let summary = bench.run("--set validators=7");
    assert_eq!((summary.rounds.scheduled, summary.rounds.completed), (12, 12));
    assert!(summary.transactions.completed > 0 && summary.resources.cpu_cores > 0.0, "{summary:?}");
    assert!(summary.combine.bad_shares_sent > 0 && summary.combine.honest_blamed.is_empty(), "{summary:?}");
    assert!(summary.saved_disk_count >= 3 && bench.find_cluster_directory().is_none());
    assert!(bench.workspace.run("bench check out").contains("no violation"));
}

#[test]
fn stall_past_the_end_yields_timeouts_and_misses_the_limit() {
    let bench = Bench::new(r#"{ kind = "kill", target.count = "f+1", at_s = 0.5 }"#);
    let mut process = bench.start("--set deadline_ms=2000 --set duration_s=5 --set expect.max_timeouts=0");
    process.assert_exit(1, "[expect] limit is missed");
    let summary = bench.read_summary();
    assert_eq!((summary.rounds.scheduled, summary.latency_ms.full.p99), (20, None));
    assert!(summary.rounds.timed_out >= 10 && summary.transactions.refused > 0, "{summary:?}");
    assert_eq!((summary.outages.len(), summary.outages[0].recovery_s), (1, None));
    assert!(summary.transactions.refusal_reasons.keys().all(|reason| reason != "unrecorded"), "{summary:?}");
    let events = bench.read_events("history-0-0.jsonl.gz");
    assert_eq!(events.iter().filter(|event| matches!(event, Event::DiskAtKill { .. })).count(), 2);
    for request in [Request::Latest(Level::Saved), Request::Submission, Request::Stream] {
        let is_refusal = |event: &Event| matches!(event, Event::Probe(probe) if probe.request == request && probe.reason.is_some());
        assert!(events.iter().any(is_refusal), "no probe of {request:?} was refused");
    }
}

#[test]
fn observer_fails_over_when_its_validator_dies() {
    let bench = Bench::new(r#"{ kind = "kill", target.role = "observer", at_s = 1 }"#);
    let summary = bench.run("");
    assert_eq!((summary.rounds.completed, summary.faults[0].target_count), (12, 1));
    assert_eq!(summary.resources.per_validator.validator_count, 4);
}

#[test]
fn chain_continues_after_all_validators_restart_and_a_disk_is_wiped() {
    let bench = Bench::new(
        r#"{ kind = "kill", target.fraction = 1.0, at_s = 0.5, duration_s = 0.5 },
           { kind = "wipe_disk", target.count = 1, at_s = 6, duration_s = 0 }"#,
    );
    let summary = bench.run("--set duration_s=7");
    assert_eq!(summary.rounds.timed_out, 0);
    assert!(summary.outages[0].recovery_s.is_some(), "{summary:?}");
    assert!(summary.faults.iter().all(|fault| fault.catch_up_s.is_some()), "{summary:?}");
}

#[test]
fn stopped_validators_exit_in_order_and_are_restarted_on_the_given_ports() {
    let bench = Bench::new(
        r#"{ kind = "stop", target.count = 1, at_s = 0, duration_s = 7, repeat = { count = 2, interval_s = 0.5 } }"#,
    );
    let ports = PortRange::reserve(14, None).unwrap();
    let summary = bench.run(&format!("--set validators=7 --keep-data --base-port {}", ports.get_port(0)));
    assert!(summary.faults.len() == 2 && summary.faults.iter().all(|fault| fault.catch_up_s.is_some()));
    let events = bench.read_events("history-0-0.jsonl.gz");
    assert_eq!(events.iter().filter(|event| matches!(event, Event::Shutdown { .. })).count(), 2);
    let manifest_path = bench.find_cluster_directory().unwrap().join("cluster.json");
    let manifest: Manifest = tiercert_config::read_json(&manifest_path).unwrap();
    assert_eq!(manifest.validators[0].api_url, format!("http://127.0.0.1:{}", ports.get_port(0)));
}

#[test]
fn validator_that_is_stopped_as_it_starts_is_no_unexpected_exit() {
    let bench = Bench::new(
        r#"{ kind = "stop", target.fraction = 1.0, at_s = 0, duration_s = 0.25, repeat = { count = 8, interval_s = 0.250002 } }"#,
    );
    let unexpected_exits = bench.run("").unexpected_exits;
    assert!(unexpected_exits.is_empty(), "{unexpected_exits:?}");
}

#[test]
fn stages_leave_out_the_traces_of_a_validator_with_a_wrong_clock() {
    let bench = Bench::new(
        r#"{ kind = "clock_skew", target.role = "observer", offset_ms = 10_800_000, at_s = 0.5 }"#,
    );
    let saved = bench.run("--set load.transactions_per_second=0").stages.pop().unwrap();
    assert!(saved.since_slot_ms.max.is_some_and(|time_ms| time_ms < 60_000.0), "{saved:?}");
}

#[test]
fn pause_of_the_harness_counts_against_the_latency() {
    let bench = Bench::new("");
    let mut process = bench.start("--set duration_s=10 --set deadline_ms=1500");
    bench.wait_until_measuring("history-0-0.jsonl.gz");
    process.send_signal(Signal::STOP);
    thread::sleep(Duration::from_secs(3));
    process.send_signal(Signal::CONT);
    process.assert_exit(0, "");
    let summary = bench.read_summary();
    assert_eq!(summary.rounds.scheduled, 40);
    assert!(summary.rounds.timed_out >= 4 && summary.transactions.timed_out > 0, "{summary:?}");
    let is_pause = |event: &Event| matches!(event, Event::HarnessPause { start_us, end_us } if end_us - start_us > 2_000_000);
    assert!(bench.read_events("history-0-0.jsonl.gz").iter().any(is_pause));
}

/// Adds `STEP_S` to the wall clock while the file `stepped` exists.
const CLOCK_STEP_SOURCE: &str = r#"
    #include <sys/syscall.h>
    #include <time.h>
    #include <unistd.h>
    int clock_gettime(clockid_t clock, struct timespec *time) {
        int result = syscall(SYS_clock_gettime, clock, time);
        if (clock == CLOCK_REALTIME && access("stepped", F_OK) == 0) time->tv_sec += STEP_S;
        return result;
    }
"#;

#[test]
fn step_of_the_clock_fails_the_run_and_breaks_no_promise() {
    for step_s in [-5, 100] {
        let bench = Bench::new("");
        fs::write(bench.workspace.get_path("step.c"), CLOCK_STEP_SOURCE).unwrap();
        let script = format!(
            "cc -shared -fPIC -DSTEP_S={step_s} -o step.so step.c && export LD_PRELOAD=$PWD/step.so && \
             exec \"$0\" bench run scenario.toml --out out --set duration_s=30"
        );
        let mut command = Command::new("sh");
        command.args(["-c", &script, EXECUTABLE]);
        let mut process = bench.workspace.spawn_command(command);
        bench.wait_until_measuring("history-0-0.jsonl.gz");
        fs::write(bench.workspace.get_path("stepped"), "").unwrap();
        process.assert_exit(1, "the clock of this host was stepped by");
        bench.workspace.spawn("bench check out").assert_exit(1, "a promise is unverified");
    }
}

#[test]
fn validator_that_is_killed_from_outside_is_a_violation_and_is_reported_with_its_log() {
    let bench = Bench::new("");
    let mut process = bench.start("--set duration_s=6");
    bench.wait_until_measuring("history-0-0.jsonl.gz");
    let manifest_path = bench.find_cluster_directory().unwrap().join("cluster.json");
    let manifest: Manifest = tiercert_config::read_json(&manifest_path).unwrap();
    send_signal(manifest.validators[2].pid.unwrap(), Signal::KILL);
    process.assert_exit(1, "validator 2 exited");
    let Summary { unexpected_exits, rounds, violations, .. } = bench.read_results();
    assert_eq!(Vec::from_iter(violations.iter().map(|entry| &entry.promise)), ["availability"]);
    assert_eq!((unexpected_exits.len(), unexpected_exits[0].validator, rounds.timed_out), (1, 2, 0));
    assert!(!unexpected_exits[0].log_tail.is_empty());
}

#[test]
fn interrupt_deletes_the_data_and_leaves_a_valid_history() {
    let bench = Bench::new("");
    let mut process = bench.start("--set duration_s=100");
    bench.wait_until_measuring("history-0-0.jsonl.gz");
    process.send_signal(Signal::INT);
    process.assert_exit(1, "interrupted");
    assert!(bench.find_cluster_directory().is_none());
    bench.workspace.spawn("bench merge out --out out").assert_exit(1, "a promise is unverified");
    let summary = bench.read_summary();
    assert_eq!((summary.rounds.scheduled, summary.incomplete_hosts), (400, vec![0]));
    bench.workspace.spawn("bench check out").assert_exit(1, "a promise is unverified");
}

#[test]
fn disks_hold_the_saved_blocks_after_the_harness_is_killed() {
    let bench = Bench::new("");
    let process = bench.start("--set duration_s=100");
    bench.wait_until_measuring("history-0-0.jsonl.gz");
    let is_saved =
        |event: &Event| matches!(event, Event::Observation(other) if other.finality.saved.is_some());
    wait_for("a saved block", || bench.read_events("history-0-0.jsonl.gz").into_iter().find(is_saved));
    drop(process);
    // The audit fails while a dying validator still holds its lock.
    wait_for("the audit", || {
        let mut audit = bench.workspace.spawn("bench audit out");
        wait_for("an exit", || audit.poll_exit()).success().then_some(())
    });
    bench.workspace.run("bench merge out --out out");
    assert!(bench.read_summary().saved_disk_count >= 2);
}

/// Runs three hosts for `duration_s`, which they also get to start, and kills and restarts host 1. `--start-at` fixes
/// that schedule in real time, so this returns `None` if the machine starts a process too late for it.
fn run_hosts_with_restart(duration_s: u64) -> Option<Bench> {
    let (bench, ports) = (Bench::new(""), PortRange::reserve(3 * 8, None).unwrap());
    let describe_host = |host: usize| {
        let (port, clients) = (ports.get_port(8 * host), host != 1);
        format!(
            "[[hosts]]\naddress = \"127.0.0.1\"\nregion = \"a\"\nbase_port = {port}\nclients = {clients}\n"
        )
    };
    fs::write(bench.workspace.get_path("hosts.toml"), [0, 1, 2].map(describe_host).concat()).unwrap();
    let get_unix_time_s = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let start_time = get_unix_time_s() + duration_s;
    let start_host = |host| {
        let settings = format!("--set duration_s={duration_s} --set deadline_ms={}", duration_s * 625);
        bench.start(&format!("{settings} --hosts hosts.toml --host {host} --start-at {start_time}"))
    };
    // An exit before `end_time` is on schedule, so that its status is checked.
    let is_started_before = |process: &mut Process, end_time| {
        wait_for("the start of a host", || {
            let has_started = process.read_stderr().contains("starting ") || process.poll_exit().is_some();
            let is_late = get_unix_time_s() >= end_time;
            (has_started || is_late).then_some(!is_late)
        })
    };
    let mut processes = [0, 1, 2].map(start_host);
    if !processes.iter_mut().all(|process| is_started_before(process, start_time - duration_s / 4)) {
        return None;
    }
    bench.wait_until_measuring("history-0-0.jsonl.gz");
    processes[1].send_signal(Signal::KILL);
    wait_for("an exit", || processes[1].poll_exit());
    processes[1] = start_host(1);
    if !is_started_before(&mut processes[1], start_time + duration_s) {
        return None;
    }
    processes.iter_mut().for_each(|process| process.assert_exit(0, ""));
    assert!(processes[1].read_stderr().contains("resuming"));
    Some(bench)
}

#[test]
fn hosts_run_one_cluster_and_a_killed_host_rejoins() {
    let (bench, duration_s) = [8, 16, 32, 64]
        .into_iter()
        .find_map(|duration_s| Some((run_hosts_with_restart(duration_s)?, duration_s)))
        .expect("the hosts did not start within 48 s");
    bench.workspace.run("bench merge out --out out");
    let summary = bench.read_summary();
    assert!(summary.rounds.completed > 0 && summary.transactions.completed > 0, "{summary:?}");
    assert_eq!((summary.hosts.len(), &summary.incomplete_hosts[..]), (3, &[1][..]));
    assert!(summary.hosts[2].clock_round_trip_ms.is_some());
    let network = summary.network.unwrap();
    assert!(network.mtu.unwrap().is_measured && network.congestion_control.unwrap().is_measured);
    assert!(network.tcp_retransmission_percent.is_some());
    let partial_merge = "bench merge out/history-0-0.jsonl.gz --out out";
    bench.workspace.spawn(partial_merge).assert_exit(2, "no history of hosts [1, 2]");
    bench.workspace.run(&format!("{partial_merge} --allow-missing-hosts"));
    assert_eq!(bench.read_summary().rounds.timed_out, 4 * duration_s);
}

#[test]
fn bad_input_is_refused_before_anything_starts() {
    let bench = Bench::new("");
    fs::write(
        bench.workspace.get_path("hosts.toml"),
        "hosts = [{ address = \"127.0.0.1\", region = \"z\" }]",
    )
    .unwrap();
    bench.start("--set load.rate=1").assert_exit(2, "key `load.rate`");
    bench.start("--hosts hosts.toml --host 1 --start-at 0").assert_exit(2, "lists 1 hosts");
    bench.start("--hosts hosts.toml --host 0 --start-at 0").assert_exit(2, "no region is named \"z\"");
    let endless_burst = "load.bursts=[{at_s=0,duration_s=86400,transactions_per_second=1e6}]";
    bench.start(&format!("--set duration_s=86400 --set {endless_burst}")).assert_exit(1, "MB of disk space");
    bench.workspace.spawn("bench check scenario.toml").assert_exit(2, "it has no header");
    assert!(!bench.workspace.get_path("out").exists());
}

#[test]
fn oversized_files_are_refused_under_a_memory_limit() {
    let bench = Bench::new("");
    let create_file = |name: &str| {
        let path = bench.workspace.get_path(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::File::create(path).unwrap().set_len(3 << 30).unwrap();
    };
    ["large.toml", "summary/summary.json", "rounds/rounds.csv", "sweep/sweep.json"]
        .into_iter()
        .for_each(create_file);
    let summary = serde_json::to_string(&Summary::default()).unwrap();
    fs::write(bench.workspace.get_path("rounds/summary.json"), summary).unwrap();
    // 3 GiB of zeros, as concatenated gzip members.
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::default());
    std::io::Write::write_all(&mut encoder, &vec![0; 1 << 20]).unwrap();
    fs::write(bench.workspace.get_path("history.gz"), encoder.finish().unwrap().repeat(3 << 10)).unwrap();
    for arguments in [
        "run large.toml --out out",
        "run scenario.toml --out out --hosts large.toml --host 0 --start-at 0",
        "sweep large.toml --out out",
        "sweep scenario.toml --sizes 4 --out sweep",
        "report summary --out out",
        "report rounds --out out",
        "check history.gz",
        "merge history.gz --out out",
        "audit history.gz",
    ] {
        let mut command = Command::new("sh");
        command.args(["-c", &format!("ulimit -v 2000000 && exec \"$0\" bench {arguments}"), EXECUTABLE]);
        bench.workspace.spawn_command(command).assert_exit(2, "exceeds the limit");
    }
}

#[test]
fn keys_of_a_run_over_hosts_follow_only_from_its_secret() {
    let (bench, ports) = (Bench::new(""), PortRange::reserve(9, None).unwrap());
    let hosts =
        format!("hosts = [{{ address = \"127.0.0.1\", region = \"a\", base_port = {} }}]", ports.get_port(0));
    fs::write(bench.workspace.get_path("hosts.toml"), hosts).unwrap();
    let start_time = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 1000;
    let start_host = |secret: Option<&str>| {
        let arguments =
            format!("bench run scenario.toml --out out --hosts hosts.toml --host 0 --start-at {start_time}");
        let mut command = Command::new(EXECUTABLE);
        command.args(arguments.split(' ')).envs(secret.map(|secret| ("TIERCERT_RUN_SECRET", secret)));
        bench.workspace.spawn_command(command)
    };
    let read_group_key = |secret: Option<&str>| {
        let mut process = start_host(secret);
        wait_for("the setup", || process.read_stderr().contains("the validators start in").then_some(()));
        let path = bench.find_cluster_directory().unwrap().join("genesis.json");
        let group_key = tiercert_config::read_genesis(&path).unwrap().group_key;
        process.send_signal(Signal::INT);
        process.assert_exit(1, "interrupted");
        group_key
    };
    assert_ne!(read_group_key(None), read_group_key(None));
    let [first, second] = ["1", "2"].map(|digit| digit.repeat(32));
    let group_key = read_group_key(Some(&first));
    assert_eq!(group_key, read_group_key(Some(&first)));
    assert_ne!(group_key, read_group_key(Some(&second)));
    start_host(Some("short")).assert_exit(2, "at least 32 bytes");
}

#[test]
fn output_directory_has_one_writer_and_keeps_earlier_results() {
    let bench = Bench::new("");
    let read_file = |name: &str| fs::read(bench.workspace.get_path("out").join(name)).unwrap();
    let mut first = bench.start("--set duration_s=1000");
    bench.wait_until_measuring("history-0-0.jsonl.gz");
    for arguments in ["run scenario.toml", "sweep scenario.toml --sizes 4", "merge out", "report out"] {
        bench.workspace.spawn(&format!("bench {arguments} --out out")).assert_exit(2, "is writing to out");
    }
    for directory in ["out", "."] {
        bench.workspace.spawn(&format!("bench audit {directory}")).assert_exit(2, "is writing to");
    }
    first.send_signal(Signal::INT);
    first.assert_exit(1, "interrupted");
    bench.workspace.spawn("bench merge out --out out").assert_exit(1, "a promise is unverified");
    let names = ["history-0-0.jsonl.gz", "summary.json", "rounds.csv", "report.html"];
    let expected_contents = names.map(read_file);
    for arguments in ["sweep scenario.toml --sizes 4", "report out"] {
        bench.workspace.spawn(&format!("bench {arguments} --out out")).assert_exit(2, "out holds a run");
    }
    assert_eq!(bench.run("--set duration_s=0.5").rounds.scheduled, 2);
    assert!(names.map(|name| read_file(&format!("replaced-run-2/{name}"))) == expected_contents);
    assert!(bench.workspace.run("bench check out").contains("no violation"));
}

#[test]
fn run_that_fails_or_is_killed_before_its_history_begins_is_in_the_report() {
    let bench = Bench::new("");
    let read_failures = || RunSet::read(&[bench.workspace.get_path("out")]).map(|run_set| run_set.failures);
    // The first block needs 30 s.
    let slow_start = r#"--set faults=[{kind="slow",target.fraction=1.0,delay_ms=10000}]"#;
    bench.start(&format!("{slow_start} --startup-timeout-s 1")).assert_exit(1, "did not start");
    assert!(read_failures().unwrap()[0].message.contains("did not start"));
    let process = bench.start(slow_start);
    wait_for("the launch", || process.read_stderr().contains("starting 4 validators").then_some(()));
    drop(process);
    assert_eq!(read_failures().unwrap()[0].message, "it has not finished");
}

#[test]
fn audit_that_finds_a_loss_fails_the_check_and_outdates_the_summary() {
    let bench = Bench::new("");
    bench.run("--set duration_s=1 --keep-data");
    let header = History::read(&bench.workspace.get_path("out/history-0-0.jsonl.gz")).unwrap().header;
    for directory in header.data_directories.values().map(|path| bench.workspace.get_path("").join(path)) {
        fs::remove_dir_all(&directory).and_then(|()| fs::create_dir(&directory)).unwrap();
    }
    bench.workspace.run("bench audit out");
    bench.workspace.spawn("bench check out").assert_exit(1, "a promise is broken");
    bench
        .workspace
        .spawn("bench report out --out report")
        .assert_exit(2, "no summary covers out/history-0-1");
    bench.workspace.spawn("bench merge out --out out").assert_exit(1, "a promise is broken");
    bench.workspace.spawn("bench report out --out report").assert_exit(1, "a promise is broken");
}

#[test]
fn target_that_dies_during_a_fault_has_no_catch_up() {
    let bench = Bench::new(
        r#"{ kind = "partition", target.validator = 1, at_s = 0, duration_s = 1 },
           { kind = "kill", target.validator = 1, at_s = 0.5 }"#,
    );
    let mut process = bench.start("--set duration_s=2 --set deadline_ms=2000 --set expect.max_catch_up_s=60");
    process.assert_exit(1, "[expect] limit is missed");
    assert_eq!(bench.read_summary().faults[0].catch_up_s, None);
}

#[test]
fn kill_of_a_named_target_outlasts_the_pause_in_which_it_starts() {
    let bench = Bench::new(
        r#"{ kind = "pause", target.validator = 1, at_s = 0, duration_s = 1 },
           { kind = "kill", target.region = "a", at_s = 0.5 }"#,
    );
    let mut process = bench.start("--set deadline_ms=2000 --set expect.max_timeouts=0");
    process.assert_exit(1, "[expect] limit is missed");
    assert_eq!(bench.read_summary().faults[1].target_count, 4);
}

#[test]
fn required_disk_space_covers_reservations_and_backups() {
    let bench = Bench::new("");
    // The chain grows by 4,000 MB a second, and so exceeds every disk.
    let read_required_mb = |setting: &str| {
        let load =
            "--set load={transactions_per_second=1e6,transaction_bytes=[3988,3988]} --set duration_s=86400";
        let mut process = bench.start(&format!("{load} {setting}"));
        process.assert_exit(1, "MB of disk space");
        let stderr = process.read_stderr();
        stderr.split(" MB of disk space").next().unwrap().rsplit(' ').next().unwrap().parse::<f64>().unwrap()
    };
    let chain_mb = (86_400.0 + 0.5 + 60.0) * (4000.0 + 4.0 * 0.008_192);
    let required_mb = read_required_mb("");
    assert!(required_mb - 4.0 * chain_mb >= 4.0 * 16.8, "{required_mb}");
    let rollback = r#"--set faults=[{kind="rollback_disk",target.count=1,at_s=9,duration_s=1}]"#;
    assert!(read_required_mb(rollback) - required_mb >= chain_mb - 1.0);
}

#[test]
fn history_of_a_run_without_a_summary_is_a_failed_run() {
    let bench = Bench::new("");
    bench.run("--set duration_s=0.5");
    let history_path =
        concat!(env!("CARGO_MANIFEST_DIR"), "/../bench/tests/histories/history-v0.1.0.jsonl.gz");
    let read_failures =
        || tiercert_bench::read_run_set(&[bench.workspace.get_path("")], 256).unwrap().failures;
    assert_eq!(read_failures(), []);
    fs::copy(history_path, bench.workspace.get_path("history-0-0.jsonl.gz")).unwrap();
    assert!(read_failures()[0].message.contains("no summary covers"));
}

#[test]
fn audit_reads_the_disks_of_every_run_in_its_directory() {
    let bench = Bench::new("");
    for name in ["a", "b"] {
        bench
            .workspace
            .run(&format!("bench run scenario.toml --out out/{name} --set duration_s=1 --keep-data"));
    }
    let header = History::read(&bench.workspace.get_path("out/b/history-0-0.jsonl.gz")).unwrap().header;
    for directory in header.data_directories.values().map(|path| bench.workspace.get_path("").join(path)) {
        fs::remove_dir_all(&directory).and_then(|()| fs::create_dir(&directory)).unwrap();
    }
    bench.workspace.run("bench audit out");
    bench.workspace.run("bench check out/a");
    bench.workspace.spawn("bench check out/b").assert_exit(1, "a promise is broken");
}

#[test]
fn crash_is_reported_although_a_fault_then_kills_its_validator() {
    let bench = Bench::new(r#"{ kind = "kill", target.validator = 2, at_s = 15 }"#);
    let mut process = bench.start("--set duration_s=16");
    bench.wait_until_measuring("history-0-0.jsonl.gz");
    let manifest_path = bench.find_cluster_directory().unwrap().join("cluster.json");
    let manifest: Manifest = tiercert_config::read_json(&manifest_path).unwrap();
    // The harness applies the overdue fault before it next polls for exits.
    process.send_signal(Signal::STOP);
    send_signal(manifest.validators[2].pid.unwrap(), Signal::KILL);
    thread::sleep(Duration::from_secs(15));
    process.send_signal(Signal::CONT);
    process.assert_exit(1, "validator 2 exited");
}

#[test]
fn catch_up_is_observed_on_links_with_a_long_delay() {
    let bench = Bench::new(r#"{ kind = "pause", target.validator = 3, at_s = 0, duration_s = 1 }"#);
    let regions = "regions=[{name='a'},{name='b'}] --set network.links=[{between=['a','b'],delay_ms=900}]";
    assert!(bench.run(&format!("--set {regions}")).faults[0].catch_up_s.is_some());
}

#[test]
fn failed_repeats_count_separately_in_a_report() {
    let bench = Bench::new("");
    for seed in [1, 2] {
        let arguments = format!("--out out/{seed} --set seed={seed} --set duration_s=60");
        let process = bench.workspace.spawn(&format!("bench run scenario.toml {arguments}"));
        // Dropping the process kills it, so both failures have the same message.
        wait_for("the launch", || process.read_stderr().contains("starting 4 validators").then_some(()));
    }
    let run_set = RunSet::read(&[bench.workspace.get_path("out")]).unwrap();
    assert_eq!(run_set.failures.len(), 2);
}

#[test]
fn subscribers_of_a_lost_region_fail_over_to_another() {
    let bench = Bench::new(r#"{ kind = "kill", target.region = "b", at_s = 0.5 }"#);
    let scenario_path = bench.workspace.get_path("scenario.toml");
    let regions = r#"[{ name = "a", weight = 3 }, { name = "b", weight = 1 }]
        network.links = [{ between = ["a", "b"], delay_ms = 1 }]"#;
    let scenario = fs::read_to_string(&scenario_path).unwrap().replace(r#"[{ name = "a" }]"#, regions);
    fs::write(scenario_path, scenario).unwrap();
    let summary = bench.run("--set load.subscribers=20 --set load.transactions_per_second=0");
    let rounds = summary.subscribers.rounds.unwrap();
    assert_eq!((rounds.scheduled, rounds.timed_out), (20 * 12, 0));
    assert!(summary.subscribers.reconnections > 0 && rounds.latency_ms.max.is_some(), "{summary:?}");
}

#[test]
fn clients_use_followers_and_probes_cover_them() {
    let bench = Bench::new(r#"{ kind = "pause", target.count = 2, at_s = 1, duration_s = 6 }"#);
    let summary = bench.run("--set followers=2 --set duration_s=10");
    assert!(summary.transactions.completed > 0 && summary.subscribers.events > 0, "{summary:?}");
    let (mut refusing_nodes, mut has_refused_probe) = (std::collections::BTreeSet::new(), false);
    for event in bench.read_events("history-0-0.jsonl.gz") {
        match event {
            Event::Refusal(refusal) => refusing_nodes.extend(refusal.reasons.iter().map(|&(node, _)| node)),
            Event::Probe(probe) => {
                has_refused_probe |= probe.validator == 5 && probe.reason.as_deref() == Some("no_quorum")
            }
            _ => {}
        }
    }
    assert_eq!((refusing_nodes, has_refused_probe), ([4, 5].into(), true));
}

#[test]
fn every_transaction_of_a_batch_is_completed_refused_or_timed_out() {
    let bench = Bench::new(r#"{ kind = "kill", target.validator = 3 }"#);
    let batches = "--set load.batches={transactions_per_second=2000,length=100,entries=[0,1,2,3]}";
    let summary = bench.run(&format!("--set deadline_ms=8000 {batches}")).batches.unwrap();
    assert_eq!(summary.scheduled, 6000);
    assert_eq!(summary.scheduled, summary.completed + summary.refused + summary.timed_out);
    // A quarter goes to the validator that is down, without a failover.
    assert_eq!(summary.refusal_reasons["unreachable"], 1500, "{summary:?}");
    assert!((1..=4500).contains(&summary.completed) && summary.latency_ms.p99.is_none(), "{summary:?}");
}
