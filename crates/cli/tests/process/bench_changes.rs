//! `bench run` through changes of the validator set, and with an application.

use std::{fs, path::Path, process::Command};

use tiercert_bench::history::{Event, History};
use tiercert_devnet::PortRange;
use tiercert_report::results::Summary;
use tiercert_types::ApplicationState;

use crate::support::{ClusterSlot, EXECUTABLE, Workspace, wait_for};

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

fn write_ledger_scenario(workspace: &Workspace) {
    let ledger = Path::new(EXECUTABLE).with_file_name("tiercert-ledger");
    let command = format!("'{}' serve --address {{address}} --directory {{directory}}", ledger.display());
    fs::write(workspace.get_path("scenario.toml"), format!("{SCENARIO}application.command = {command:?}"))
        .unwrap();
}

#[test]
fn set_grows_is_replaced_and_shrinks_under_load_and_faults() {
    let (_slot, workspace) = (ClusterSlot::acquire(), Workspace::new());
    let scenario = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/changes/under-faults.toml");
    fs::copy(scenario, workspace.get_path("scenario.toml")).unwrap();
    let mut process = workspace.spawn("bench run scenario.toml --out out");
    let status = wait_for("the end of the run", || process.poll_exit());
    assert!(status.success(), "{}{}", process.read_stdout(), process.read_stderr());
    let summary = read_summary(&workspace, "out");
    assert_eq!(list_set_sizes(&summary), [4, 7, 7, 5]);
    assert!(summary.epochs.is_sorted_by(|earlier, later| earlier.first_height < later.first_height));
    assert!(fs::read_to_string(workspace.get_path("out/report.html")).unwrap().contains("change to epoch 3"));
    let events = History::read(&workspace.get_path("out/history-0-0.jsonl.gz")).unwrap().events;
    // 14 nodes have keys, and 3 are followers.
    for node in 0..17 {
        assert!(
            events.iter().any(|event| matches!(event, Event::Accepted(own) if own.validator == node)),
            "{node}"
        );
        assert!(
            events.iter().any(|event| matches!(event, Event::Disk { validator, .. } if *validator == node))
        );
    }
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
    write_ledger_scenario(&workspace);
    workspace.run("bench run scenario.toml --out out --set load.kind=ledger_transfers --set followers=1");
    let summary = read_summary(&workspace, "out");
    let (transactions, executions) = (&summary.transactions, summary.executions.unwrap());
    assert!(transactions.scheduled > 20);
    assert_eq!((executions.succeeded, executions.failed), (transactions.scheduled, 0), "{transactions:?}");
    assert!(executions.latency_ms.p50 > transactions.latency_ms.p50);

    fs::write(workspace.get_path("app.json"), r#"{"chain_id": "x", "app_state": {"accounts": []}}"#).unwrap();
    let arguments = "--set application.genesis=app.json --set expect.max_success_p99_ms=60000";
    workspace
        .spawn(&format!("bench run scenario.toml --out random {arguments}"))
        .assert_exit(1, "limit is missed");
    assert_eq!(read_summary(&workspace, "random").executions.unwrap().succeeded, 0);
}

#[test]
fn every_ledger_has_the_certified_balances_after_faults_under_load() {
    let (_slot, workspace) = (ClusterSlot::acquire(), Workspace::new());
    write_ledger_scenario(&workspace);
    let faults = "[{kind='wipe_disk',target.count=1,at_s=1,duration_s=1},{kind='kill',target.count=4,at_s=6,duration_s=1}]";
    // The kill loses accepted transfers, whose senders wait until the deadline.
    let options =
        "--set load.kind=ledger_transfers --set followers=1 --set duration_s=10 --set deadline_ms=10000";
    workspace.run(&format!("bench run scenario.toml --out out {options} --set faults={faults}"));
    let executions = read_summary(&workspace, "out").executions.unwrap();
    assert!(executions.succeeded > 0 && executions.failed == 0, "{executions:?}");
    let events = History::read(&workspace.get_path("out/history-0-0.jsonl.gz")).unwrap().events;
    let states = events.iter().filter_map(|event| match event {
        Event::Application { status, .. } => Some(status.state),
        _ => None,
    });
    assert_eq!(Vec::from_iter(states), [ApplicationState::Ready; 5]);
}

#[test]
fn accounts_send_again_after_a_halt_has_refused_a_transfer_of_each() {
    let (_slot, workspace) = (ClusterSlot::acquire(), Workspace::new());
    write_ledger_scenario(&workspace);
    let kill = "{kind='kill',target.count=4,at_s=0,duration_s=11}";
    // The halt refuses 4,400 transfers.
    let load = "{kind='ledger_transfers',accounts=4000,transactions_per_second=20,expiry_s=5,subscribers=0,\
                bursts=[{at_s=0,duration_s=11,transactions_per_second=400}]}";
    workspace.run(&format!(
        "bench run scenario.toml --out out --set duration_s=26 --set deadline_ms=4000 --set faults=[{kill}] --set load={load}"
    ));
    let summary = read_summary(&workspace, "out");
    assert!(summary.transactions.refusal_reasons["no_idle_account"] > 0, "{:?}", summary.transactions);
    let executions = summary.executions.unwrap();
    assert!(executions.succeeded > 50 && executions.failed == 0, "{executions:?}");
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
