//! `bench run` and `bench sweep` on the packet emulator.

use std::{fs, io::Write, process::Command};

use tiercert_report::results::{NetworkKind, Sourced};

use crate::support::{ClusterSlot, EXECUTABLE, Workspace};

/// Two validators are in each region, so every quorum spans both.
const SCENARIO: &str = r#"
    validators = 4
    duration_s = 2
    warmup_s = 0.5
    block_interval_ms = 250
    deadline_ms = 60000
    regions = [{ name = "a" }, { name = "b" }]
    combine.share_width = 1
    load = { transactions_per_second = 20, subscribers = 0, expiry_s = 90 }
    [network]
    emulate_packets = true
    mtu = 1400
    loss_percent = 0.5
    validator_mbit_s = 100
    links = [{ between = ["a", "b"], delay_ms = 40 }]
"#;

/// Returns `None` if this machine does not let a process create a network namespace with a TUN device.
fn create_workspace() -> Option<Workspace> {
    let can_unshare = |arguments: &[&str]| {
        Command::new("unshare")
            .args(arguments)
            .arg("true")
            .output()
            .is_ok_and(|output| output.status.success())
    };
    let has_namespaces = can_unshare(&["--net"]) || can_unshare(&["--net", "--map-root-user"]);
    if !has_namespaces || fs::File::options().write(true).open("/dev/net/tun").is_err() {
        // The test runner would hide the output of `eprintln!`.
        std::io::stderr()
            .write_all(b"skipped: `unshare --net` fails, or /dev/net/tun is not writable\n")
            .unwrap();
        return None;
    }
    let workspace = Workspace::new();
    fs::write(workspace.get_path("scenario.toml"), SCENARIO).unwrap();
    Some(workspace)
}

#[test]
fn emulated_run_pays_the_delay_survives_a_restart_and_records_its_network() {
    let (Some(workspace), _slot) = (create_workspace(), ClusterSlot::acquire()) else { return };
    let fault = r#"faults=[{kind="kill",target.count=1,at_s=0.5,duration_s=0.5}]"#;
    let sender = r#"load.named_senders=[{name="light",entry=0,transactions_per_second=10}]"#;
    let text = workspace.run(&format!("bench run scenario.toml --out out --set {fault} --set {sender}"));
    assert!(
        text.contains("Emulated packets: MTU 1,400 (measured), TCP congestion control cubic (measured)"),
        "{text}"
    );
    let summary = tiercert_report::read_run(&workspace.get_path("out")).unwrap();
    assert!(summary.rounds.timed_out == 0 && summary.faults[0].catch_up_s.is_some(), "{text}");
    assert!(summary.round_rows.iter().all(|round| round.latency_ms.full >= Some(summary.floor_ms)), "{text}");
    assert!(summary.floor_ms >= 80.0 && summary.named_senders["light"].completed > 0, "{text}");
    assert!(summary.get_emulator().unwrap().cross_region_packet_count > 0, "{text}");
}

#[test]
fn sweep_emulates_each_of_its_runs() {
    let (Some(workspace), _slot) = (create_workspace(), ClusterSlot::acquire()) else { return };
    let options =
        "--sizes 4 --modes batch --repeats 2 --set duration_s=0.5 --set network.congestion_control=reno";
    let text = workspace.run(&format!("bench sweep scenario.toml --out out {options}"));
    assert!(text.contains("Network: Emulated packets: MTU 1,400 (measured)"), "{text}");
    let network =
        tiercert_report::read_run(&workspace.get_path("out/runs/batch-0004-seed2")).unwrap().network.unwrap();
    let expected = Some(Sourced { value: "reno".into(), is_measured: true });
    assert_eq!((network.kind, network.congestion_control), (NetworkKind::Emulated, expected));
}

#[test]
fn emulation_that_cannot_work_names_the_cause() {
    let Some(workspace) = create_workspace() else { return };
    let run = "bench run scenario.toml --out out";
    workspace
        .spawn(&format!("{run} --set network.congestion_control=missing"))
        .assert_exit(1, "tcp_available");
    fs::write(workspace.get_path("hosts.toml"), r#"hosts = [{ address = "127.0.0.1", region = "a" }]"#)
        .unwrap();
    workspace
        .spawn(&format!("{run} --hosts hosts.toml --host 0 --start-at 0"))
        .assert_exit(2, "on one machine only");
    // A process whose user has no mapping in its user namespace may create no further namespace.
    let mut command = Command::new("unshare");
    command.args(["--user", EXECUTABLE]).args(run.split(' '));
    if Command::new("unshare").args(["--user", "true"]).status().unwrap().success() {
        workspace.spawn_command(command).assert_exit(1, "allow unprivileged user namespaces");
    }
    assert!(!workspace.get_path("out").exists());
}
