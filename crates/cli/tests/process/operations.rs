//! The procedures of `docs/operations.md` and `docs/recovery.md`, run from the text of those pages, and the systemd unit.

use std::{fs, net::TcpStream, path::Path, process::Command};

use rustix::process::Signal;
use serde_json::Value;
use tiercert_config::{load_validator, read_genesis};
use tiercert_devnet::PortRange;
use tiercert_types::{Genesis, Level, TransactionProof, VoteLogState};

use crate::{
    drain::run_undisturbed_trial,
    support::{
        ClusterSlot, EXECUTABLE, Process, Workspace, assert_retained, finalize_transaction, wait_for_status,
    },
};

const VALIDATOR_COUNT: usize = 4;
/// The page's commands that would change the host are replaced by functions.
const SHELL_PRELUDE: &str = r#"set -e
tiercert() { "$0" "$@"; }
chown() { :; }
runuser() { shift 3; "$@"; }
systemctl() { echo "systemctl $*"; }
"#;

fn read_repository_file(path: &str) -> String {
    fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)).unwrap()
}

/// Returns the first shell block after `marker`.
fn find_commands(marker: &str) -> String {
    let page = read_repository_file("docs/operations.md") + &read_repository_file("docs/recovery.md");
    let (_, section) = page.split_once(marker).unwrap_or_else(|| panic!("the page lacks {marker:?}"));
    section.split_once("```sh\n").unwrap().1.split_once("```").unwrap().0.to_owned()
}

/// Operator i has the directories `etc-i` and `var-i`, the API port i and the peer port 4 + i of `ports`.
struct Operators {
    nodes: Vec<Process>,
    workspace: Workspace,
    ports: PortRange,
    _slot: ClusterSlot,
}

impl Operators {
    /// Returns the operators, with their validators running, and the output of the dealer.
    fn set_up() -> (Self, String) {
        let (slot, ports) =
            (ClusterSlot::acquire(), PortRange::reserve(2 * VALIDATOR_COUNT + 1, None).unwrap());
        let mut operators = Self { nodes: Vec::new(), workspace: Workspace::new(), ports, _slot: slot };
        let workspace = &operators.workspace;
        fs::create_dir(workspace.get_path("entries")).unwrap();
        for index in 0..VALIDATOR_COUNT {
            operators.run_commands(index, &find_commands("**1. Each operator**"));
            let entry = workspace.get_path(&format!("etc-{index}/roster-entry.toml"));
            fs::copy(entry, workspace.get_path(&format!("entries/operator-{index}.toml"))).unwrap();
        }
        let dealer_output = operators.run_commands(0, &find_commands("**2. The dealer**"));
        fs::copy(workspace.get_path("ceremony/genesis.json"), workspace.get_path("genesis.json")).unwrap();
        for index in 0..VALIDATOR_COUNT {
            let commands =
                find_commands("**3. Each operator**").trim_end().to_owned() + " --api-address 127.0.0.1:8600";
            operators.run_commands(index, &commands);
        }
        fs::remove_dir_all(workspace.get_path("ceremony")).unwrap();
        operators.nodes = (0..VALIDATOR_COUNT).map(|index| operators.spawn_node(index)).collect();
        (operators, dealer_output)
    }

    /// Runs `commands` with the paths and addresses of operator `index` in place of the page's examples.
    fn run_commands(&self, index: usize, commands: &str) -> String {
        let commands = commands
            .replace("/etc/tiercert", &format!("etc-{index}"))
            .replace("/var/lib/tiercert", &format!("var-{index}"))
            .replace("share-7.key", &format!("ceremony/shares/share-{index}.key"))
            .replace("--index 7", "--index 3")
            .replace("127.0.0.1:8600", &self.get_address(index))
            .replace("validator.example.com:9600", &self.get_address(VALIDATOR_COUNT + index))
            .replace("moved.example.com:9601", &self.get_address(2 * VALIDATOR_COUNT));
        let mut process = run_undisturbed_trial(|| {
            let mut shell = Command::new("sh");
            shell.args(["-c", &format!("{SHELL_PRELUDE}{commands}"), EXECUTABLE]);
            self.workspace.spawn_command(shell)
        });
        process.assert_exit(0, "");
        process.read_stdout()
    }

    /// Runs the commands under `heading`, which must end with `systemctl_verb`, and then restarts the validator.
    fn run_procedure(&mut self, index: usize, heading: &str, systemctl_verb: &str) {
        let output = self.run_commands(index, &find_commands(heading));
        assert!(output.ends_with(&format!("systemctl {systemctl_verb} tiercert\n")), "{output}");
        self.stop_node(index);
        self.nodes[index] = self.spawn_node(index);
        wait_for_status(&self.get_api_url(index), |status| status.voting);
    }

    fn spawn_node(&self, index: usize) -> Process {
        self.workspace.spawn(&format!("node --config etc-{index}/config.toml"))
    }

    fn stop_node(&mut self, index: usize) {
        self.nodes[index].send_signal(Signal::TERM);
        self.nodes[index].assert_exit(0, "");
    }

    fn get_address(&self, port_index: usize) -> String {
        format!("127.0.0.1:{}", self.ports.get_port(port_index))
    }

    fn get_api_url(&self, index: usize) -> String {
        format!("http://{}", self.get_address(index))
    }

    /// The genesis that clients got at the setup.
    fn read_first_genesis(&self) -> Genesis {
        read_genesis(&self.workspace.get_path("genesis.json")).unwrap()
    }

    fn save_transaction(&self, index: usize, payload: &str) -> TransactionProof {
        finalize_transaction(&self.read_first_genesis(), &self.get_api_url(index), payload, Level::Saved)
    }
}

#[test]
fn the_setup_and_the_procedure_for_a_lost_configuration_work_as_written() {
    let (mut operators, dealer_output) = Operators::set_up();
    for index in 0..VALIDATOR_COUNT {
        let address = operators.get_address(VALIDATOR_COUNT + index);
        let expected = format!(
            "ceremony/shares/share-{index}.key: validator {index} at {address} in europe, from entries/operator-{index}.toml"
        );
        assert!(dealer_output.contains(&expected), "{dealer_output}");
    }
    let proof = operators.save_transaction(3, "before");
    let config_path = operators.workspace.get_path("etc-3/config.toml");
    let original = fs::read_to_string(&config_path).unwrap();
    fs::remove_file(&config_path).unwrap();
    operators.run_procedure(3, "## Replace a lost configuration", "start");
    assert_eq!(fs::read_to_string(&config_path).unwrap(), original);
    assert!(!operators.nodes[3].read_stderr().contains("vote log"));
    assert_retained(&operators.get_api_url(3), &proof);
    operators.stop_node(0);
    operators.save_transaction(3, "after");
}

#[test]
fn the_procedure_for_a_changed_address_works_as_written() {
    let (mut operators, _) = Operators::set_up();
    operators.save_transaction(3, "before");
    for index in [3, 0, 1, 2] {
        operators.run_procedure(index, "## Change a validator's address", "restart");
    }
    let new_address = operators.get_address(2 * VALIDATOR_COUNT);
    for index in 0..VALIDATOR_COUNT {
        let setup =
            load_validator(&operators.workspace.get_path(&format!("etc-{index}/config.toml"))).unwrap();
        assert_eq!(setup.genesis.validators[3].address, new_address);
    }
    TcpStream::connect(new_address).expect("validator 3 listens at its new address");
    operators.stop_node(0);
    operators.save_transaction(3, "after");
}

#[test]
fn a_backup_of_the_keys_from_before_a_move_is_restored_as_written() {
    let (mut operators, _) = Operators::set_up();
    let proof = operators.save_transaction(3, "before");
    operators.run_commands(3, "cp -a /etc/tiercert backup");
    // All validators restart together here, so the drain that follows this command does not apply.
    let commands = find_commands("## Change a validator's address");
    for index in [3, 0, 1, 2] {
        let output = operators.run_commands(index, commands.lines().next().unwrap());
        assert!(
            output.contains("back up its genesis.json.addresses, genesis and configuration again"),
            "{output}"
        );
    }
    (0..VALIDATOR_COUNT).for_each(|index| operators.stop_node(index));
    operators.nodes = (0..VALIDATOR_COUNT).map(|index| operators.spawn_node(index)).collect();
    operators.save_transaction(3, "after the move");

    operators.stop_node(3);
    operators.run_commands(3, "rm -r /etc/tiercert /var/lib/tiercert && mv backup /etc/tiercert");
    let page = read_repository_file("docs/recovery.md").replace('\n', " ");
    assert!(page.contains(
        "copy another operator's `genesis.json` and any `genesis.json.addresses`, and check `listen_address`"
    ));
    operators.run_commands(3, "cp etc-0/genesis.json etc-0/genesis.json.addresses /etc/tiercert");
    operators.run_commands(
        3,
        "sed -i s/validator.example.com:9600/moved.example.com:9601/ /etc/tiercert/config.toml",
    );
    operators.nodes[3] = operators.spawn_node(3);
    wait_for_status(&operators.get_api_url(3), |status| status.vote_log == Some(VoteLogState::Confirmed));
    assert_retained(&operators.get_api_url(3), &proof);
    TcpStream::connect(operators.get_address(2 * VALIDATOR_COUNT))
        .expect("validator 3 listens at its new address");
    let read_own_genesis =
        |index| read_genesis(&operators.workspace.get_path(&format!("etc-{index}/genesis.json")));
    assert_eq!(read_own_genesis(3).unwrap(), read_own_genesis(0).unwrap());
}

#[test]
fn the_procedures_for_a_restore_and_for_a_halted_chain_work_as_written() {
    let (mut operators, _) = Operators::set_up();
    let proof = operators.save_transaction(3, "before");
    (1..VALIDATOR_COUNT).for_each(|index| operators.stop_node(index));
    operators.run_commands(
        2,
        "cp -a /var/lib/tiercert copy && rm -r /var/lib/tiercert && mv copy /var/lib/tiercert",
    );
    for (index, heading) in [(3, "## Backup and restore"), (2, "### Resume a halted chain")] {
        operators.run_commands(index, &find_commands(heading));
    }
    for index in 1..VALIDATOR_COUNT {
        operators.nodes[index] = operators.spawn_node(index);
    }
    wait_for_status(&operators.get_api_url(3), |status| status.vote_log == Some(VoteLogState::Confirmed));
    let is_copy = |index: usize| operators.nodes[index].read_stderr().contains("the vote log is a copy");
    assert_eq!([is_copy(2), is_copy(3)], [false, true]);
    assert_retained(&operators.get_api_url(3), &proof);
}

#[test]
fn a_validator_survives_sighup() {
    let (mut operators, _) = Operators::set_up();
    for index in 0..VALIDATOR_COUNT {
        wait_for_status(&operators.get_api_url(index), |_| true);
        operators.nodes[index].send_signal(Signal::HUP);
    }
    operators.save_transaction(0, "after");
    (0..VALIDATOR_COUNT).for_each(|index| operators.stop_node(index));
}

#[test]
fn the_unit_restarts_after_everything_but_status_2() {
    let unit = read_repository_file("deploy/tiercert.service");
    let settings: Vec<_> =
        unit.lines().filter(|line| line.starts_with("Restart") && !line.contains("Sec=")).collect();
    assert_eq!(settings, ["Restart=always", "RestartPreventExitStatus=2"]);
}

#[test]
fn the_unit_lets_a_leaver_erase_its_keys() {
    let unit = read_repository_file("deploy/tiercert.service");
    let list_paths = |key: &str| {
        let values = unit.lines().filter_map(|line| line.strip_prefix(key));
        Vec::from_iter(values.flat_map(str::split_whitespace).map(|path| path.trim_start_matches('-')))
    };
    assert!(list_paths("ReadWritePaths=").contains(&"/etc/tiercert"));
    for path in ["/etc/tiercert/vote.key", "/etc/tiercert/share.key"] {
        assert!(!list_paths("ReadOnlyPaths=").iter().any(|mount| path.starts_with(mount)), "{path}");
    }
}

#[test]
fn genesis_names_the_roster_file_of_each_share_in_json() {
    let workspace = Workspace::new();
    let entries = [0, 1, 2, 3].map(|index| {
        workspace.run(&format!("keygen --dir {index} --region a --address host-{index}:1"));
        fs::read_to_string(workspace.get_path(&format!("{index}/roster-entry.toml"))).unwrap()
    });
    fs::write(workspace.get_path("three.toml"), entries[..3].concat()).unwrap();
    let output = workspace.run("genesis --roster 3/roster-entry.toml three.toml --out dealer --json");
    let output: Value = serde_json::from_str(&output).unwrap();
    for (index, roster, address) in [(0, "3/roster-entry.toml", "host-3:1"), (3, "three.toml", "host-2:1")] {
        let operator = &output["operators"][index];
        assert_eq!([&operator["roster"], &operator["address"]], [roster, address]);
        let share = fs::read(workspace.get_path(operator["share"].as_str().unwrap())).unwrap();
        assert_eq!(serde_json::from_slice::<Value>(&share).unwrap()["index"], index);
    }
}

#[test]
fn a_file_that_is_costly_to_parse_exits_with_status_2_under_an_address_space_limit() {
    let workspace = Workspace::new();
    let create_lines = |line_count, suffix: &str| {
        String::from_iter((0..line_count).map(|index| format!("k{index}{suffix}=1\n")))
    };
    let (dotted_suffix, path) = (".a".repeat(70), workspace.get_path("input"));
    for (arguments, max_bytes, max_token_count, max_line_count) in [
        ("node --config input", 4 << 20, 250_000, 1700),
        ("genesis --roster input --out dealer", 8 << 20, 300_000, 2060),
    ] {
        for (line_count, expected) in [
            (400_000, &*format!("exceeds the limit of {max_bytes} bytes")),
            (27_000, &format!("exceeds the limit of {max_token_count} TOML tokens")),
            (max_line_count, "unknown field"),
        ] {
            fs::write(&path, create_lines(line_count, &dotted_suffix)).unwrap();
            let mut shell = Command::new("sh");
            shell.args(["-c", &format!("ulimit -v 1000000 && exec \"$0\" {arguments}"), EXECUTABLE]);
            workspace.spawn_command(shell).assert_exit(2, expected);
        }
    }
}
