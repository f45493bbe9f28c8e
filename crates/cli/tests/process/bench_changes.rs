//! `bench run` through changes of the validator set, and with an application.

use std::{fs, path::Path, process::Command};

use tiercert_devnet::PortRange;
use tiercert_report::results::Summary;

use crate::support::{ClusterSlot, EXECUTABLE, Workspace};

const PORTS_PER_HOST: usize = 16;
/// The run lasts until its last epoch has begun. The deadline is long, so that a slow machine causes no timeout.
const SCENARIO: &str = r#"
    validators = 4
    duration_s = 2
    warmup_s = 0.5
    block_interval_ms = 250
    deadline_ms = 60000
    regions = [{ name = "a" }]
    combine.share_width = 1
    load = { transactions_per_second = 20, duplicate_fraction = 0.2, subscribers = 2, expiry_s = 90 }
"#;

fn read_summary(workspace: &Workspace, name: &str) -> Summary {
    let summary = tiercert_report::read_run(&workspace.get_path(name)).unwrap();
    assert_eq!((&summary.violations[..], &summary.unverified[..]), (&[][..], &[][..]));
    summary
}

fn list_set_sizes(summary: &Summary) -> Vec<usize> {
    summary.epochs.iter().map(|epoch| epoch.validators).collect()
}

#[test]
fn three_hosts_approve_one_change_although_one_has_no_clients() {
    let (_slot, workspace) = (ClusterSlot::acquire(), Workspace::new());
    let ports = PortRange::reserve(3 * PORTS_PER_HOST, None).unwrap();
    let entries = (0..3).map(|host| {
        let (port, has_clients) = (ports.get_port(host * PORTS_PER_HOST), host < 2);
        format!(
            "[[hosts]]\naddress = 'localhost'\nregion = 'a'\nbase_port = {port}\nclients = {has_clients}\n"
        )
    });
    fs::write(workspace.get_path("hosts.toml"), String::from_iter(entries)).unwrap();
    // The second change needs approvals from every host, also from joiners.
    let changes = "changes = [{ at_s = 0, validators = 6, replace = 1 }, { at_s = 0, validators = 4 }]";
    fs::write(workspace.get_path("scenario.toml"), format!("{SCENARIO}{changes}")).unwrap();
    let processes = [0, 1, 2].map(|host| {
        workspace.spawn(&format!("bench run scenario.toml --hosts hosts.toml --host {host} --out out{host}"))
    });
    processes.into_iter().for_each(|mut process| process.assert_exit(0, ""));
    let summary = read_summary(&workspace, "out0");
    assert_eq!(list_set_sizes(&summary), [4, 6, 4]);
    assert_eq!(Vec::from_iter(summary.hosts.iter().map(|host| host.validator_count)), [3, 2, 2]);
    assert!(summary.epochs[2].approval_time_s > summary.epochs[1].approval_time_s);
    assert!(workspace.run("bench check out0").contains("no violation"));
}

#[test]
fn every_ledger_transfer_gets_a_proof_of_success_through_a_follower() {
    let (_slot, workspace) = (ClusterSlot::acquire(), Workspace::new());
    let ledger = Path::new(EXECUTABLE).with_file_name("tiercert-ledger");
    let command = format!("'{}' serve --address {{address}} --directory {{directory}}", ledger.display());
    fs::write(workspace.get_path("scenario.toml"), format!("{SCENARIO}application.command = {command:?}"))
        .unwrap();
    workspace.run("bench run scenario.toml --out out --set load.kind=ledger_transfers --set followers=1");
    let summary = read_summary(&workspace, "out");
    let (transactions, executions) = (&summary.transactions, summary.executions.unwrap());
    assert!(transactions.scheduled > 20);
    assert_eq!((executions.succeeded, executions.failed), (transactions.scheduled, 0));
    assert!(executions.latency_ms.p50 > transactions.latency_ms.p50);

    fs::write(workspace.get_path("app.json"), r#"{"chain_id": "x", "app_state": {"accounts": []}}"#).unwrap();
    let arguments = "--set application.genesis=app.json --set expect.max_success_p99_ms=60000";
    workspace
        .spawn(&format!("bench run scenario.toml --out random {arguments}"))
        .assert_exit(1, "limit is missed");
    assert_eq!(read_summary(&workspace, "random").executions.unwrap().succeeded, 0);
}

#[test]
fn demo_of_the_readme_doubles_a_cluster_while_a_wallet_gets_proofs() {
    let (_slot, workspace) = (ClusterSlot::acquire(), Workspace::new());
    let mut command = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../devnet/double.sh"));
    command.arg(EXECUTABLE);
    let mut demo = workspace.spawn_command(command);
    demo.assert_exit(0, "");
    let output = demo.read_stdout();
    let payments = output.lines().filter_map(|line| line.strip_prefix("wallet: payment "));
    let payments = Vec::from_iter(payments.map(|line| Vec::from_iter(line.split(' '))));
    assert!(
        payments.iter().map(|words| words[0].parse::<usize>().unwrap()).eq(1..=payments.len()),
        "{output}"
    );
    let epochs = Vec::from_iter(payments.iter().map(|words| *words.last().unwrap()));
    assert!(epochs.is_sorted() && epochs.first() == Some(&"0") && epochs.last() == Some(&"1"), "{output}");
    assert!(
        output.contains("Validators: 4 -> 8") && output.contains("the first proof still verifies"),
        "{output}"
    );
}
