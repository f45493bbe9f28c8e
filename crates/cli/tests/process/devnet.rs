//! The `devnet` command.

use std::{fs, process::Command};

use rustix::process::Signal;
use tiercert_config::{read_genesis, read_json};
use tiercert_devnet::{Manifest, PortRange};
use tiercert_types::{Genesis, Level};

use crate::support::{
    ClusterSlot, EXECUTABLE, Process, Workspace, assert_retained, finalize_transaction, send_signal, wait_for,
};

struct Devnet {
    process: Process,
    manifest: Manifest,
    genesis: Genesis,
}

impl Devnet {
    /// Returns once the command has announced the cluster. `light.toml` is a scenario with share width 1.
    fn start(workspace: &Workspace, arguments: &str) -> Self {
        Self::start_with_signals(workspace, "--default-signal=HUP", arguments)
    }

    /// As [`Self::start`], with a `signal_option` of `env`.
    fn start_with_signals(workspace: &Workspace, signal_option: &str, arguments: &str) -> Self {
        fs::write(workspace.get_path("light.toml"), "validators = 4\ncombine.share_width = 1\n").unwrap();
        let mut command = Command::new("env");
        command.args([signal_option, EXECUTABLE, "devnet"]).args(arguments.split_whitespace());
        let mut process = workspace.spawn_command(command);
        wait_for("the announcement", || {
            assert_eq!(process.poll_exit(), None);
            process.read_stdout().ends_with('\n').then_some(())
        });
        let manifest = read_json(&workspace.get_path("devnet/cluster.json")).unwrap();
        Self { process, manifest, genesis: read_genesis(&workspace.get_path("devnet/genesis.json")).unwrap() }
    }

    fn get_api_url(&self, index: usize) -> &str {
        &self.manifest.validators[index].api_url
    }

    /// An orphan stays a zombie if the init process of a container does not reap it.
    fn count_live_validators(&self) -> usize {
        let read_stat = |pid| fs::read_to_string(format!("/proc/{pid}/stat")).ok();
        let stats = self.manifest.validators.iter().filter_map(|validator| read_stat(validator.pid?));
        stats.filter(|stat| stat.contains("(tiercert) ") && !stat.contains(") Z ")).count()
    }

    #[track_caller]
    fn stop(&mut self, signal: Signal) {
        self.process.send_signal(signal);
        self.process.assert_exit(0, "");
        assert!(!self.process.read_stderr().contains("were killed"));
        assert_eq!(self.count_live_validators(), 0);
    }
}

#[test]
fn the_printed_commands_verify_a_transaction_on_the_default_devnet() {
    let (_slot, workspace) = (ClusterSlot::acquire(), Workspace::new());
    let mut devnet = Devnet::start(&workspace, "");
    let regions: String =
        devnet.manifest.validators.iter().map(|validator| validator.region.as_str()).collect();
    assert_eq!(regions, "aaaabbbccc");
    assert!(devnet.manifest.validators.iter().all(|entry| entry.config.is_file() && entry.data_dir.is_dir()));
    let stdout = devnet.process.read_stdout();
    let script = Vec::from_iter(stdout.lines().filter(|line| line.starts_with("  "))).join("\n");
    // `curl` makes one request, which a stall of the machine can turn into a 503 or 504.
    let mut shell = wait_for("an answer of a ready validator", || {
        let mut command = Command::new("sh");
        command.args(["-ec", &script]).env("no_proxy", "127.0.0.1");
        let mut shell = workspace.spawn_command(command);
        wait_for("the end of the commands", || shell.poll_exit());
        let answer = fs::read_to_string(workspace.get_path("proof.json")).unwrap();
        let has_code = |code| answer.contains(&format!(r#""code":"{code}""#));
        (!["syncing", "no_quorum", "timeout"].into_iter().any(has_code)).then_some(shell)
    });
    shell.assert_exit(0, "");
    assert!(shell.read_stdout().contains("full"), "{script}");
    wait_for("a progress line", || devnet.process.read_stderr().contains(" ms, saved ").then_some(()));
    devnet.stop(Signal::INT);
}

#[test]
fn thirty_one_validators_save_a_transaction() {
    let (_slot, workspace) = (ClusterSlot::acquire(), Workspace::new());
    let mut devnet = Devnet::start(&workspace, "--scenario light.toml --validators 31 --json");
    assert_eq!(serde_json::from_str::<Manifest>(&devnet.process.read_stdout()).unwrap().validators.len(), 31);
    assert_eq!((devnet.count_live_validators(), devnet.genesis.threshold), (31, 21));
    let proof = finalize_transaction(&devnet.genesis, devnet.get_api_url(30), "payload", Level::Saved);
    (0..31).for_each(|index| assert_retained(devnet.get_api_url(index), &proof));
    devnet.stop(Signal::TERM);
}

#[test]
fn the_same_directory_resumes_the_chain_after_sigkill_and_refuses_conflicting_flags() {
    let (_slot, workspace, ports) =
        (ClusterSlot::acquire(), Workspace::new(), PortRange::reserve(8, None).unwrap());
    let arguments = format!("--scenario light.toml --base-port {}", ports.get_port(0));
    let first = Devnet::start(&workspace, &arguments);
    assert_eq!(first.get_api_url(1), format!("http://127.0.0.1:{}", ports.get_port(1)));
    workspace.spawn("devnet").assert_exit(1, "another devnet is running");
    workspace.spawn(&format!("devnet --dir other {arguments}")).assert_exit(1, "cannot be bound");
    let proof = finalize_transaction(&first.genesis, first.get_api_url(0), "payload", Level::Saved);
    first.process.send_signal(Signal::KILL);
    wait_for("the validators to die with their parent", || {
        (first.count_live_validators() == 0).then_some(())
    });

    fs::write(workspace.get_path("slow.toml"), "validators = 4\nblock_interval_ms = 900\n").unwrap();
    workspace.spawn("devnet --validators 5").assert_exit(2, "has 4 validators, not 5");
    workspace.spawn("devnet --base-port 1234").assert_exit(2, "not 1234");
    workspace.spawn("devnet --scenario slow.toml").assert_exit(2, "than the scenario");
    for arguments in ["", &arguments] {
        let mut resumed = Devnet::start(&workspace, arguments);
        assert_eq!(resumed.genesis, first.genesis);
        assert_retained(resumed.get_api_url(3), &proof);
        resumed.stop(Signal::INT);
        assert!(!workspace.get_path("devnet/cluster.json").exists());
    }
}

#[test]
fn sighup_stops_the_devnet_and_removes_its_manifest_except_under_nohup() {
    let (_slot, workspace) = (ClusterSlot::acquire(), Workspace::new());
    Devnet::start(&workspace, "--scenario light.toml").stop(Signal::HUP);
    assert!(!workspace.get_path("devnet/cluster.json").exists());

    let mut devnet = Devnet::start_with_signals(&workspace, "--ignore-signal=HUP", "");
    devnet.process.send_signal(Signal::HUP);
    finalize_transaction(&devnet.genesis, devnet.get_api_url(0), "payload", Level::Saved);
    assert_eq!(devnet.count_live_validators(), 4);
    devnet.stop(Signal::TERM);
}

#[test]
fn a_dead_validator_is_reported_and_not_restarted_and_a_paused_one_is_stopped() {
    let (_slot, workspace) = (ClusterSlot::acquire(), Workspace::new());
    let mut devnet = Devnet::start(&workspace, "--scenario light.toml");
    send_signal(devnet.manifest.validators[0].pid.unwrap(), Signal::KILL);
    wait_for("the report", || devnet.process.read_stderr().contains("validator 0 exited").then_some(()));
    finalize_transaction(&devnet.genesis, devnet.get_api_url(1), "payload", Level::Saved);
    assert_eq!(tiercert_devnet::fetch_status(devnet.get_api_url(0)), None);
    send_signal(devnet.manifest.validators[1].pid.unwrap(), Signal::STOP);
    devnet.stop(Signal::TERM);
}

#[test]
fn a_low_descriptor_limit_is_refused_with_the_remedy() {
    let mut command = Command::new("sh");
    command.args(["-c", "ulimit -n 100 && exec \"$0\" devnet", EXECUTABLE]);
    Workspace::new().spawn_command(command).assert_exit(1, "100 are available: raise the hard limit");
}

#[test]
fn a_copied_devnet_names_the_command_that_resumes_it() {
    let (_slot, workspace) = (ClusterSlot::acquire(), Workspace::new());
    Devnet::start(&workspace, "--scenario light.toml").stop(Signal::INT);
    let mut command = Command::new("cp");
    command.args(["-a", "devnet", "copy"]);
    workspace.spawn_command(command).assert_exit(0, "");
    let mut process = workspace.spawn("devnet --dir copy");
    wait_for("the warning", || process.read_stderr().contains("tiercert mark-current").then_some(()));
    process.send_signal(Signal::INT);
    process.assert_exit(0, "");
}
