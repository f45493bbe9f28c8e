//! A setting that an operator has written is applied or refused, and never dropped.

use std::{fs, process::Command};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::*;

/// Returns the `genesis` command of four validators, whose directories are their indices.
fn generate_keys(workspace: &Workspace) -> &'static str {
    for index in 0..4 {
        workspace.run(&format!("keygen --dir {index} --region a --address 127.0.0.1:{}", 9000 + index));
    }
    "genesis --roster 0/roster-entry.toml 1/roster-entry.toml 2/roster-entry.toml 3/roster-entry.toml --out dealer"
}

fn read_json(workspace: &Workspace, name: &str) -> Value {
    serde_json::from_slice(&fs::read(workspace.get_path(name)).unwrap()).unwrap()
}

#[test]
fn blocks_of_a_new_chain_stay_within_the_max_bytes_of_its_application() {
    let workspace = Workspace::new();
    let command = format!("{} --application-genesis app.json", generate_keys(&workspace));
    let write_limit = |max_bytes: &str| {
        let genesis = json!({"chain_id": "a", "consensus_params": {"block": {"max_bytes": max_bytes}}});
        fs::write(workspace.get_path("app.json"), genesis.to_string()).unwrap();
    };
    write_limit("20000");
    workspace.spawn(&command).assert_exit(2, "block.max_bytes is 20000");
    write_limit("200000");
    workspace.run(&command);
    assert_eq!(read_json(&workspace, "dealer/genesis.json")["parameters"]["max_block_bytes"], 200_000);
}

#[test]
fn node_refuses_an_unknown_key_at_any_depth_of_its_genesis() {
    let workspace = Workspace::new();
    fs::write(workspace.get_path("app.json"), r#"{"chain_id": "a"}"#).unwrap();
    workspace.run(&format!("{} --application-genesis app.json", generate_keys(&workspace)));
    workspace.run("init --dir 0 --genesis dealer/genesis.json --share dealer/shares/share-0.key --application-genesis app.json");
    for (pointer, key, expected_name) in [
        ("", "skip_heights", "skip_heights"),
        ("/application", "max_gas", "application.max_gas"),
        ("/validators/0", "adress", "validators.0.adress"),
    ] {
        let mut genesis = read_json(&workspace, "dealer/genesis.json");
        genesis.pointer_mut(pointer).unwrap()[key] = json!(1);
        fs::write(workspace.get_path("0/genesis.json"), genesis.to_string()).unwrap();
        workspace
            .spawn("node --config 0/config.toml")
            .assert_exit(2, &format!("unknown key {expected_name}"));
    }
}

#[test]
fn invalid_url_in_the_configuration_is_bad_input() {
    let cluster = TestCluster::start_with(4, |spec| spec.retain_blocks = Some(1000));
    let (workspace, url) = (&cluster.workspace, cluster.get_api_url(0));
    workspace.run(&format!(
        "init --dir follower --genesis genesis.json --api-address 127.0.0.1:0 --upstream {url}"
    ));
    let path = workspace.get_path("follower/config.toml");
    let (valid_text, urls) = (fs::read_to_string(&path).unwrap(), format!("{url},{url}"));
    for (key, text) in [
        ("upstreams", valid_text.replace(&url, &urls)),
        ("archives", format!("archives = [\"{urls}\"]\n{valid_text}")),
    ] {
        fs::write(&path, text).unwrap();
        workspace.spawn("node --config follower/config.toml").assert_exit(2, &format!("{key} is invalid"));
    }
}

#[test]
fn proposal_from_an_outdated_genesis_reverts_no_parameter() {
    let cluster = TestCluster::start(4);
    let (workspace, mut genesis) = (&cluster.workspace, cluster.get_genesis().clone());
    genesis.parameters.max_delay_ms += 1;
    fs::write(workspace.get_path("outdated.json"), serde_json::to_vec(&genesis).unwrap()).unwrap();
    let command = format!(
        "epoch propose --out change.json --genesis outdated.json --endpoint {}",
        cluster.get_api_url(0)
    );
    workspace
        .spawn(&command)
        .assert_exit(2, &format!("max_delay_ms is {} in --genesis", genesis.parameters.max_delay_ms));
    workspace.run(&format!(
        "{command} --set max_delay_ms=200 --set extended_parameters.max_transactions_per_second=1000"
    ));
}

#[test]
fn devnet_runs_the_ledger_without_a_genesis_in_a_deep_directory() {
    check_devnet_is_ready(&"d".repeat(120), "");
}

#[test]
fn devnet_runs_an_application_that_changes_its_directory() {
    check_devnet_is_ready("d", "env -C /");
}

/// Runs `devnet` in the new directory `name`, and the ledger through `wrapper`.
fn check_devnet_is_ready(name: &str, wrapper: &str) {
    let (_slot, workspace) = (ClusterSlot::acquire(), Workspace::new());
    let ledger = std::path::Path::new(EXECUTABLE).with_file_name("tiercert-ledger");
    let mut command = Command::new("sh");
    command.args([
        "-c",
        r#"mkdir "$1" && cd "$1" && exec "$0" devnet --validators 4 --application-command "$2""#,
    ]);
    command.args([EXECUTABLE, name]);
    command.arg(format!(
        "{wrapper} '{}' serve --address {{address}} --directory {{directory}}",
        ledger.display()
    ));
    let mut devnet = workspace.spawn_command(command);
    wait_for("the example", || {
        assert_eq!(devnet.poll_exit(), None, "{}", devnet.read_stderr());
        devnet.read_stdout().contains("chain_id").then_some(())
    });
    let layout = read_json(&workspace, &format!("{name}/devnet/cluster.json"));
    wait_for_status(layout["validators"][0]["api_url"].as_str().unwrap(), |status| {
        status.not_ready_reason.is_none()
    });
    devnet.send_signal(Signal::TERM);
    devnet.assert_exit(0, "");
}
