//! `bench run` and `bench sweep` over several hosts, which are processes on loopback here.

use std::{fs, process::Command, time::SystemTime};

use rustix::process::Signal;
use tiercert_devnet::PortRange;
use tiercert_types::Hash;

use crate::support::{ClusterSlot, EXECUTABLE, Process, Workspace, wait_for};

const PORTS_PER_HOST: usize = 8;
/// The deadline is long, so that a slow machine causes no timeout, and a host that waits for it fails the test.
const SCENARIO: &str = r#"
    validators = 4
    duration_s = 1
    warmup_s = 0.25
    block_interval_ms = 250
    deadline_ms = 600000
    regions = [{ name = "a" }]
    combine.share_cost_ms = 0.1
    load = { transactions_per_second = 20, subscribers = 2, expiry_s = 90 }
"#;

struct Hosts {
    workspace: Workspace,
    host_count: usize,
    _ports: PortRange,
}

impl Hosts {
    fn new(host_count: usize) -> Self {
        let (workspace, ports) =
            (Workspace::new(), PortRange::reserve(host_count * PORTS_PER_HOST, None).unwrap());
        let entries = (0..host_count).map(|host| {
            let port = ports.get_port(host * PORTS_PER_HOST);
            format!("[[hosts]]\naddress = \"localhost\"\nregion = \"a\"\nbase_port = {port}\n")
        });
        fs::write(workspace.get_path("hosts.toml"), String::from_iter(entries)).unwrap();
        fs::write(workspace.get_path("scenario.toml"), SCENARIO).unwrap();
        Self { workspace, host_count, _ports: ports }
    }

    fn build_command(&self, host: usize, arguments: &str) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command
            .args(format!("bench {arguments} --hosts hosts.toml --host {host} --out out{host}").split(' '));
        command
    }

    fn start_host(&self, host: usize, arguments: &str) -> Process {
        self.workspace.spawn_command(self.build_command(host, arguments))
    }

    fn start_all(&self, arguments: &str) -> Vec<Process> {
        (0..self.host_count).map(|host| self.start_host(host, arguments)).collect()
    }
}

#[test]
fn first_host_judges_a_run_with_fewer_validators_than_hosts() {
    let (hosts, _slot) = (Hosts::new(5), ClusterSlot::acquire());
    let mut processes = hosts.start_all("run scenario.toml --set expect.max_round_ms=0");
    processes[0].assert_exit(1, "[expect] limit is missed");
    processes[1..].iter_mut().for_each(|process| process.assert_exit(0, "host 0 has this history"));
    let summary = tiercert_report::read_run(&hosts.workspace.get_path("out0")).unwrap();
    assert_eq!(Vec::from_iter(summary.hosts.iter().map(|host| host.validator_count)), [1, 1, 1, 1, 0]);
    assert_eq!((summary.rounds.completed, summary.violations, summary.incomplete_hosts), (4, vec![], vec![]));
    assert!(summary.transactions.completed > 0 && summary.transactions.timed_out == 0);
    let startup = summary.startup.unwrap();
    assert!(0.0 < startup.first_saved_block_s && startup.first_saved_block_s <= startup.ready_s);
    assert_eq!(summary.build.unwrap().executable_sha256, Hash::compute(&[&fs::read(EXECUTABLE).unwrap()]));
}

#[test]
fn sweep_stays_in_step_after_failures_on_one_host_and_resumes() {
    let (hosts, _slot) = (Hosts::new(3), ClusterSlot::acquire());
    let sweep = "sweep scenario.toml --modes batch --repeats 1 --sizes";
    hosts.start_all(&format!("{sweep} 5")).iter_mut().for_each(|process| process.assert_exit(0, ""));

    let mut processes = [(0, ""), (1, ""), (2, " --data-dir scenario.toml")]
        .map(|(host, option)| hosts.start_host(host, &format!("{sweep} 4,5,6{option}")));
    processes.iter_mut().for_each(|process| process.assert_exit(1, "2 runs failed"));
    assert!(processes[1].read_stderr().contains("host 2 failed: cannot prepare"));

    for mut process in hosts.start_all(&format!("{sweep} 4,5,6")) {
        process.assert_exit(0, "1 of 3 runs are already finished");
    }
    let report = fs::read_to_string(hosts.workspace.get_path("out0/runs.csv")).unwrap();
    assert_eq!(report.lines().count(), 4);
    assert!(hosts.workspace.run("bench check out0/runs/batch-0006-seed1").contains("no violation"));
}

#[test]
fn every_host_names_what_differs_before_anything_starts() {
    let hosts = Hosts::new(3);
    let other_build = "cp \"$0\" other && echo >> other && exec ./other \"$@\"";
    let mut command = Command::new("sh");
    command
        .args(["-c", other_build, EXECUTABLE])
        .args(hosts.build_command(2, "run scenario.toml").get_args());
    for mut process in [
        hosts.start_host(0, "run scenario.toml"),
        hosts.start_host(1, "run scenario.toml --set load.subscribers=3"),
        hosts.workspace.spawn_command(command),
    ] {
        process.assert_exit(2, "hosts [1]: `scenario.load.subscribers` is 3, not 2");
        assert!(process.read_stderr().contains("hosts [2]: `build.executable_sha256` is"));
    }
    assert!(!hosts.workspace.get_path("out0").exists());
}

#[test]
fn host_without_the_secret_is_refused() {
    let hosts = Hosts::new(2);
    let start_host = |host, digit: Option<&str>| {
        let mut command = hosts.build_command(host, "run scenario.toml");
        command.envs(digit.map(|digit| ("TIERCERT_RUN_SECRET", digit.repeat(32))));
        hosts.workspace.spawn_command(command)
    };
    let mut first_host = start_host(0, Some("1"));
    for digit in [None, Some("2")] {
        start_host(1, digit).assert_exit(2, "TIERCERT_RUN_SECRET differs");
    }
    assert_eq!(first_host.poll_exit(), None);
}

#[test]
fn lost_host_fails_the_run_and_the_others_deliver_their_histories() {
    let (hosts, _slot) = (Hosts::new(3), ClusterSlot::acquire());
    let mut processes = hosts.start_all("run scenario.toml --set deadline_ms=1000 --set duration_s=3");
    wait_for("a history", || hosts.workspace.get_path("out2/history-2-0.jsonl.gz").exists().then_some(()));
    processes[2].send_signal(Signal::KILL);
    processes[..2].iter_mut().for_each(|process| process.assert_exit(1, "lost the connection to hosts [2]"));
    hosts.workspace.spawn("bench merge out0 --out out0").assert_exit(2, "no history of hosts [2]");
}

#[test]
fn hosts_that_all_begin_after_the_start_time_fail() {
    let hosts = Hosts::new(2);
    let start_time = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() - 1;
    let settings = "--set combine.share_width=1 --set duration_s=300";
    for mut process in hosts.start_all(&format!("run scenario.toml {settings} --start-at {start_time}")) {
        process.assert_exit(2, "no other host runs its cluster");
    }
}

#[test]
fn joining_host_refuses_a_directory_with_the_results_of_another_sweep() {
    let (hosts, _slot) = (Hosts::new(2), ClusterSlot::acquire());
    let sweep = "sweep scenario.toml --modes batch --repeats 1 --sizes 4";
    hosts.workspace.run(&format!("bench {sweep} --out out1"));
    let read_results = || tiercert_report::read_run(&hosts.workspace.get_path("out1/runs/batch-0004-seed1"));
    let expected = read_results().unwrap();
    for (option, expected_message) in [(" --set name=other", "differs in `name`"), ("", "that host 0 lacks")]
    {
        let mut processes = hosts.start_all(&format!("{sweep}{option}"));
        processes[1].assert_exit(2, expected_message);
        processes[0].assert_exit(1, expected_message);
        assert_eq!(read_results().unwrap(), expected);
    }
}

#[test]
fn hosts_run_dkg_without_an_absent_validator_and_start_its_chain() {
    let (hosts, _slot) = (Hosts::new(2), ClusterSlot::acquire());
    let scenario = format!("{SCENARIO}faults = [{{ kind = 'kill', target.count = 1 }}]");
    fs::write(hosts.workspace.get_path("scenario.toml"), scenario).unwrap();
    let mut processes = hosts.start_all("dkg scenario.toml");
    processes.iter_mut().for_each(|process| process.assert_exit(0, "on the slowest"));
    assert_eq!(processes[0].read_stdout(), processes[1].read_stdout());
    let result: serde_json::Value = serde_json::from_str(&processes[0].read_stdout()).unwrap();
    assert_eq!((&result["validators"], &result["absent_count"]), (&4.into(), &1.into()));
    let log = fs::read_to_string(hosts.workspace.get_path("out1/dkg-1.log")).unwrap();
    assert!(log.contains("min_attestations is 3 of 4"), "{log}");
}
