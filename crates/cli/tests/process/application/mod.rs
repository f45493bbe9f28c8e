//! Chains with an application.

mod cluster;
mod confinement;
mod faults;
mod ledger;
mod limits;

use std::{fs, process::Command};

use rustix::process::Signal;

use self::cluster::TEST_APPLICATION;
use crate::support::*;

#[test]
fn commands_that_devnet_prints_prove_only_a_success() {
    let (_slot, workspace) = (ClusterSlot::acquire(), Workspace::new());
    let mut command = Command::new(EXECUTABLE);
    command.args(["devnet", "--validators", "4", "--application-command"]);
    command.arg(format!("'{TEST_APPLICATION}' {{address}} {{directory}}"));
    let mut devnet = workspace.spawn_command(command);
    let output =
        wait_for("the example", || Some(devnet.read_stdout()).filter(|text| text.contains("chain_id")));
    let script = Vec::from_iter(output.lines().filter(|line| line.starts_with("  "))).join("\n");
    for (payload, expected_code) in [("pass", 0), ("fail", 1)] {
        let mut shell = Command::new("sh");
        shell.args(["-c", &script]).env("PAYLOAD", const_hex::encode(payload));
        workspace.spawn_command(shell).assert_exit(expected_code, "");
        let proof = fs::read_to_string(workspace.get_path("proof.json")).unwrap();
        assert_eq!(serde_json::from_str::<serde_json::Value>(&proof).unwrap()["code"], expected_code);
    }
    devnet.send_signal(Signal::TERM);
    devnet.assert_exit(0, "");
}

#[test]
fn init_accepts_only_the_application_genesis_of_the_chain() {
    let workspace = Workspace::new();
    for index in 0..4 {
        workspace.run(&format!("keygen --dir {index} --region a --address 127.0.0.1:{}", 9000 + index));
    }
    for (name, text) in [
        ("app.json", r#"{"chain_id":"a"}"#),
        ("resaved.json", "\u{feff}{\r\n  \"chain_id\": \"a\"\r\n}\r\n"),
        ("other.json", r#"{"chain_id":"b"}"#),
    ] {
        fs::write(workspace.get_path(name), text).unwrap();
    }
    let roster = String::from_iter((0..4).map(|index| format!(" {index}/roster-entry.toml")));
    let genesis = format!("genesis --roster{roster} --out dealer --application-genesis");
    workspace.run(&format!("{genesis} app.json"));

    for role in ["0 --share dealer/shares/share-0.key", "follower --upstream http://127.0.0.1:9004"] {
        let init = format!("init --genesis dealer/genesis.json --dir {role}");
        for (options, message) in [
            ("", "--application-genesis"),
            ("--application-genesis other.json", "application.genesis_hash"),
            ("--application-genesis app.json --application-address 26658", "tcp://HOST:PORT"),
        ] {
            workspace.spawn(&format!("{init} {options}")).assert_exit(2, message);
        }
        workspace.run(&format!("{init} --application-genesis resaved.json --application-command ledger"));
    }
    fs::remove_file(workspace.get_path("resaved.json")).unwrap();
    for directory in ["0", "follower"].map(|name| workspace.get_path(name)) {
        let config = tiercert_config::NodeConfig::read(&directory.join("config.toml")).unwrap();
        let genesis = tiercert_config::read_genesis(&config.genesis).unwrap();
        let options = config.application.unwrap().load_options(&genesis).unwrap();
        assert_eq!(options.address.to_string(), format!("unix://{}/app.sock", directory.display()));
    }
}
