//! `keygen`, `genesis`, `init` and `node`, as separate operators run them.

use std::{fs, io, process::Command};

use rustix::process::Signal;
use serde_json::{Value, json};
use tiercert_config::read_genesis;
use tiercert_devnet::PortRange;
use tiercert_types::Level;

use crate::support::{
    ClusterSlot, EXECUTABLE, Workspace, assert_retained, finalize_transaction, wait_for_status,
};

/// Four initialized operators in the directories `0` to `3`. The dealer's shares are deleted.
struct Network {
    workspace: Workspace,
    ports: PortRange,
}

impl Network {
    fn set_up() -> Self {
        let (workspace, ports) = (Workspace::new(), PortRange::reserve(8, None).unwrap());
        let mut roster = String::new();
        for (index, region) in ["east", "east", "west", "west"].into_iter().enumerate() {
            let port = ports.get_port(4 + index);
            workspace.run(&format!("keygen --dir {index} --region {region} --address localhost:{port}"));
            roster += &fs::read_to_string(workspace.get_path(&format!("{index}/roster-entry.toml"))).unwrap();
        }
        fs::write(workspace.get_path("roster.toml"), roster).unwrap();
        workspace.run("genesis --roster roster.toml --out dealer --block-interval-ms 200 --share-width 2");
        for index in 0..4 {
            let output = workspace.run(&format!(
                "init --dir {index} --genesis dealer/genesis.json --share dealer/shares/share-{index}.key \
                 --api-address 127.0.0.1:{} --json",
                ports.get_port(index)
            ));
            assert_eq!(serde_json::from_str::<Value>(&output).unwrap()["index"], index);
        }
        fs::remove_dir_all(workspace.get_path("dealer/shares")).unwrap();
        Self { workspace, ports }
    }

    fn get_api_url(&self, index: usize) -> String {
        format!("http://127.0.0.1:{}", self.ports.get_port(index))
    }
}

#[test]
fn separate_operators_start_a_network_that_proves_a_transaction_and_survives_a_lost_disk() {
    let (_slot, network) = (ClusterSlot::acquire(), Network::set_up());
    let workspace = &network.workspace;
    let spawn_node = |index| workspace.spawn(&format!("node --config {index}/config.toml"));
    let mut nodes = [0, 1, 2, 3].map(spawn_node);
    let genesis = read_genesis(&workspace.get_path("dealer/genesis.json")).unwrap();
    assert!(!genesis.development);
    let mut proof = finalize_transaction(&genesis, &network.get_api_url(2), "first", Level::Saved);
    fs::write(workspace.get_path("proof.json"), json!(proof).to_string()).unwrap();
    workspace.run("verify --genesis dealer/genesis.json --level saved proof.json");

    nodes[0].send_signal(Signal::TERM);
    nodes[0].assert_exit(0, "");
    fs::remove_dir_all(workspace.get_path("0/data")).unwrap();
    workspace
        .spawn("init --dir 0 --genesis 0/genesis.json --share 0/share.key")
        .assert_exit(2, "needs no `init`");
    nodes[0] = spawn_node(0);
    wait_for_status(&network.get_api_url(0), |status| status.voting);
    assert_retained(&network.get_api_url(0), &proof);

    // Without validator 1, every certificate needs the restored validator.
    nodes[1].send_signal(Signal::INT);
    nodes[1].assert_exit(0, "");
    finalize_transaction(&genesis, &network.get_api_url(3), "second", Level::Saved);

    proof.id.0[0] ^= 1;
    fs::write(workspace.get_path("proof.json"), json!(proof).to_string()).unwrap();
    workspace.spawn("verify --genesis dealer/genesis.json proof.json").assert_exit(1, "");
}

#[test]
fn node_refuses_a_data_directory_of_another_chain_validator_or_format() {
    let (network, other) = (Network::set_up(), Network::set_up());
    let workspace = &network.workspace;
    let data_directory = workspace.get_path("0/data");
    for (source, expected) in [
        (other.workspace.get_path("0/data"), "another chain"),
        (workspace.get_path("1/data"), "belongs to validator 1"),
    ] {
        fs::remove_dir_all(&data_directory).unwrap();
        fs::rename(source, &data_directory).unwrap();
        workspace.spawn("node --config 0/config.toml").assert_exit(2, expected);
    }
    // Every format version begins a segment with the magic and its little-endian number.
    let newer_segment = [&b"tiercert"[..], &99_u32.to_le_bytes(), &[0; 500]].concat().repeat(2);
    let [first_path, active_path] =
        ["first", "active"].map(|name| workspace.get_path(&format!("2/data/{name}.log")));
    assert!(first_path.exists());
    for segment_path in [first_path, active_path] {
        fs::write(&segment_path, &newer_segment).unwrap();
        workspace.spawn("node --config 2/config.toml").assert_exit(2, "newer format version 99");
        assert_eq!(fs::read(&segment_path).unwrap(), newer_segment);
        fs::remove_file(segment_path).unwrap();
    }
}

#[test]
fn node_refuses_a_data_directory_that_another_process_holds() {
    let network = Network::set_up();
    let mut first = network.workspace.spawn("node --config 0/config.toml");
    wait_for_status(&network.get_api_url(0), |_| true);
    network.workspace.spawn("node --config 0/config.toml").assert_exit(1, "locked by another process");
    assert_eq!(first.poll_exit(), None);
}

#[test]
fn bad_input_exits_with_status_2_and_names_the_cause() {
    let network = Network::set_up();
    let workspace = &network.workspace;
    let config = fs::read_to_string(workspace.get_path("0/config.toml")).unwrap();
    fs::write(workspace.get_path("0/unknown.toml"), format!("datadir = 'x'\n{config}")).unwrap();
    fs::write(workspace.get_path("0/mismatch.toml"), config.replace("\"vote.key", "\"../1/vote.key"))
        .unwrap();
    for (arguments, expected) in [
        ("keygen --dir 0 --region a --address host:1", "vote.key already exists"),
        ("keygen --dir new --region a --address host", "HOST:PORT"),
        ("genesis --roster 0/roster-entry.toml --out new", "number of validators is 1"),
        ("genesis --roster roster.toml 2/roster-entry.toml --out new", "2 and 4 have the same vote_key"),
        ("genesis --roster roster.toml --out dealer", "genesis.json already exists"),
        ("node --config missing.toml", "cannot read missing.toml"),
        ("node --config 0/unknown.toml", "unknown field `datadir`"),
        ("node --config 0/mismatch.toml", "does not match the vote_key of validator 0"),
        ("devnet --dir new --validators 3", "must be from 4 to 4000"),
        ("devnet --dir new --scenario roster.toml", "key `validators`"),
        ("devnet --dir 0", "not a devnet directory"),
    ] {
        workspace.spawn(arguments).assert_exit(2, expected);
    }
    assert!(!workspace.get_path("new").exists());
}

#[test]
fn a_closed_standard_output_ends_a_command_quietly() {
    let (workspace, (reader, writer)) = (Workspace::new(), io::pipe().unwrap());
    drop(reader);
    let mut command = Command::new(EXECUTABLE);
    command.args(["keygen", "--region", "a", "--address", "host:1", "--dir"]).arg(workspace.get_path(""));
    let output = command.stdout(writer).output().unwrap();
    assert_eq!((output.status.code(), output.stderr), (Some(0), Vec::new()));
}
