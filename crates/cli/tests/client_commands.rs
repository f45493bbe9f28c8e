//! `submit`, `watch`, `outcome`, `status` and `verify`, against the test vectors and mock endpoints.

use std::{
    fs::{self, File},
    process::Command,
    sync::Arc,
};

use serde_json::{Value, json};
use tempfile::TempDir;
use tiercert_client::testing::{Behavior, MockChain, MockEndpoint, build_chain, build_transaction};

struct Output {
    code: i32,
    stdout: String,
    stderr: String,
}

impl Output {
    #[track_caller]
    fn expect_code(self, code: i32) -> Self {
        assert_eq!(self.code, code, "stdout: {}\nstderr: {}", self.stdout, self.stderr);
        self
    }

    #[track_caller]
    fn expect_error(self, code: i32, text: &str) {
        assert!(self.stderr.contains(text), "expected {text:?} in: {}", self.stderr);
        self.expect_code(code);
    }

    #[track_caller]
    fn parse_lines(self) -> Vec<Value> {
        self.expect_code(0).stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }
}

/// A working directory with `genesis.json`, and `proof.json`, which is also standard input.
struct Workspace(TempDir);

impl Workspace {
    fn new(genesis: &Value) -> Self {
        let workspace = Self(TempDir::new().unwrap());
        workspace.write_file("genesis.json", genesis.to_string());
        workspace.write_file("proof.json", "");
        workspace
    }

    /// Starts mock endpoints, and lists them in `cluster.json`.
    fn start_cluster<const N: usize>(
        chain: &Arc<MockChain>,
        behaviors: [Behavior; N],
    ) -> (Self, [MockEndpoint; N]) {
        let workspace = Self::new(&json!(chain.keys.genesis));
        let endpoints = behaviors.map(|behavior| MockEndpoint::start(chain, behavior));
        let validators: Vec<_> =
            endpoints.iter().map(|endpoint| json!({ "api_url": endpoint.url })).collect();
        workspace.write_file("cluster.json", json!({ "validators": validators }).to_string());
        (workspace, endpoints)
    }

    fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        fs::write(self.0.path().join(name), content).unwrap();
    }

    fn run_with_environment(&self, arguments: &str, variables: &[(&str, &str)]) -> Output {
        let output = Command::new(env!("CARGO_BIN_EXE_tiercert"))
            .args(arguments.split_whitespace())
            .envs(variables.iter().copied())
            .current_dir(&self.0)
            .stdin(File::open(self.0.path().join("proof.json")).unwrap())
            .output()
            .unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        Output { code: output.status.code().unwrap(), stdout, stderr }
    }

    fn run_command(&self, arguments: &str) -> Output {
        self.run_with_environment(arguments, &[])
    }

    fn verify_proof(&self, proof: &Value, arguments: &str) -> Output {
        self.write_file("proof.json", proof.to_string());
        self.run_command(&format!("verify --genesis genesis.json proof.json {arguments}"))
    }
}

fn load_vectors() -> (Value, Workspace) {
    let vectors: Value = serde_json::from_str(include_str!("../../crypto/tests/vectors.json")).unwrap();
    let workspace = Workspace::new(&vectors["genesis"]);
    (vectors, workspace)
}

fn format_payload_arguments(transaction: &Value) -> String {
    format!(
        "--payload {} --expires-at-ms {}",
        transaction["payload"].as_str().unwrap(),
        transaction["expires_at_ms"]
    )
}

fn forge_signature() -> Behavior {
    Behavior::Tampering(Arc::new(|_, value| {
        value["full"]["signature"] = value["preliminary"]["signature"].clone()
    }))
}

#[test]
fn verify_agrees_with_every_vector() {
    let (vectors, workspace) = load_vectors();
    let levels = ["preliminary", "full", "saved"];
    for (name, level_index) in [("preliminary", 0), ("full", 1), ("saved", 2), ("transaction", 2)] {
        let proof = &vectors["valid"][name];
        for (index, least) in levels.iter().enumerate() {
            workspace
                .verify_proof(proof, &format!("--level {least}"))
                .expect_code(i32::from(index > level_index));
        }
        workspace.verify_proof(proof, "").expect_code(i32::from(level_index == 0));
        let verdict = workspace.verify_proof(proof, "--level preliminary --json").parse_lines();
        assert_eq!(verdict[0]["level"], levels[level_index]);
    }
    let invalid_cases = vectors["invalid"].as_object().unwrap();
    assert_eq!(invalid_cases.len(), 11);
    for (name, proof) in invalid_cases {
        let output = workspace.verify_proof(proof, "--level preliminary --json").expect_code(1);
        assert!(output.stdout.contains(r#""valid":false"#), "{name}");
    }
}

#[test]
fn verify_ties_a_proof_to_one_transaction() {
    let (vectors, workspace) = load_vectors();
    let [included, other] = [2, 3].map(|index| format_payload_arguments(&vectors["transactions"][index]));
    let proof = &vectors["valid"]["transaction"];
    workspace.verify_proof(proof, &included).expect_code(0);
    workspace.verify_proof(proof, &other).expect_error(1, "it is for transaction");
    workspace.verify_proof(&vectors["valid"]["full"], &included).expect_error(1, "proves no transaction");
    workspace.verify_proof(proof, "--payload 00").expect_error(2, "--expires-at-ms");
    workspace.verify_proof(proof, "--expires-at-ms 1").expect_error(2, "--payload");
}

#[test]
fn verify_checks_only_the_threshold_signature_against_a_group_key() {
    let (vectors, workspace) = load_vectors();
    let [group_key, chain_id] =
        ["group_key", "chain_id"].map(|key| vectors["genesis"][key].as_str().unwrap());
    let command = format!("verify - --group-key 0x{} --chain-id {chain_id}", group_key.to_uppercase());
    for (pointer, code) in [
        ("/valid/transaction", 0),
        ("/valid/preliminary", 1),
        ("/invalid/too_few_signers", 0),
        ("/invalid/wrong_group_key", 1),
        ("/invalid/transaction_wrong_index", 1),
    ] {
        workspace.write_file("proof.json", vectors.pointer(pointer).unwrap().to_string());
        workspace.run_command(&command).expect_code(code);
    }
    workspace.run_command(&format!("{command} --level saved")).expect_error(2, "--genesis");
}

#[test]
fn verify_reads_windows_files_and_names_bad_input() {
    let (vectors, workspace) = load_vectors();
    let convert = |value: &Value| format!("\u{feff}{value:#}\n").replace('\n', "\r\n");
    workspace.write_file("genesis.json", convert(&vectors["genesis"]));
    let text = convert(&vectors["valid"]["transaction"]);
    for bytes in [text.encode_utf16().flat_map(u16::to_le_bytes).collect(), text.into_bytes()] {
        workspace.write_file("proof.json", bytes);
        workspace.run_command("verify --genesis genesis.json -").expect_code(0);
    }
    workspace.verify_proof(&json!([]), "").expect_error(2, "expected a finality object");
    workspace.write_file("proof.json", "{");
    workspace.run_command("verify --genesis genesis.json proof.json").expect_error(2, "invalid JSON");
    workspace.run_command("verify --genesis genesis.json missing.json").expect_error(2, "missing.json");
}

#[test]
fn submit_fails_over_and_prints_a_proof_that_verify_accepts() {
    let (workspace, endpoints) =
        Workspace::start_cluster(&build_chain(1), [Behavior::NoQuorum, Behavior::Honest]);
    let payload = format_payload_arguments(&json!(build_transaction(1, 2)));
    let command = format!(
        "submit --genesis genesis.json --endpoint {} --endpoint {}",
        endpoints[0].url, endpoints[1].url
    );
    let proof = &workspace.run_command(&format!("{command} {payload} --level saved --json")).parse_lines()[0];
    assert_eq!(proof["endpoint"], endpoints[1].url);
    workspace.verify_proof(proof, &format!("{payload} --level saved")).expect_code(0);
}

#[test]
fn submit_prints_the_id_and_expiry_even_if_it_fails() {
    let (workspace, _endpoints) =
        Workspace::start_cluster(&build_chain(1), [Behavior::Refusing(400, "expired")]);
    let output = workspace.run_command("submit --cluster . --text late --expires-at-ms 7");
    assert_eq!(
        output.stdout,
        format!("id {}\nexpires_at_ms 7\n", tiercert_types::compute_transaction_id(b"late", 7))
    );
    output.expect_error(1, "expired");
}

#[test]
fn wrong_usage_has_exit_status_2_and_sends_nothing() {
    let (workspace, [endpoint]) = Workspace::start_cluster(&build_chain(1), [Behavior::Honest]);
    workspace.write_file("large", [0; 65_537]);
    for (arguments, text) in [
        ("submit --cluster .", "--payload"),
        ("submit --cluster . --payload hello!", "--text"),
        ("submit --cluster . --payload 00 --text a", "cannot be used with"),
        ("submit --cluster . --payload-file large", "65536"),
        ("submit --cluster . --text a --expires-in-ms 120001", "120000"),
        ("outcome --cluster . --expires-at-ms 1", "--id"),
        (&format!("watch --endpoint {}", endpoint.url), "--genesis"),
        ("watch --genesis genesis.json", "--endpoint"),
        ("watch --cluster . --level final", "preliminary, full or saved"),
        ("status --endpoint ftp://127.0.0.1", "http or https"),
        ("status --cluster missing.json", "missing.json"),
    ] {
        workspace.run_command(arguments).expect_error(2, text);
    }
    assert!(endpoint.state.requests.lock().is_empty());
}

#[test]
fn watch_prints_each_block_at_each_level_in_order() {
    let (workspace, _endpoints) =
        Workspace::start_cluster(&build_chain(6), [forge_signature(), Behavior::Honest]);
    let lines = workspace
        .run_command("watch --cluster . --all-levels --from-height 2 --count 3 --json")
        .parse_lines();
    assert_eq!(lines.len(), 9);
    let [preliminary, full, saved] = ["preliminary", "full", "saved"].map(|level| {
        [2, 3, 4].map(|height| {
            lines
                .iter()
                .position(|line| line["level"] == level && line["header"]["height"] == height)
                .unwrap()
        })
    });
    assert!([preliminary, full, saved].iter().all(|indices| indices.is_sorted()));
    assert!((0..3).all(|index| preliminary[index] < full[index] && full[index] < saved[index]));
    workspace.verify_proof(&lines[8], "--level saved").expect_code(0);
}

#[test]
fn watch_prints_only_transactions_that_match_the_header() {
    let tampering = Behavior::Tampering(Arc::new(|path, value| {
        if path.starts_with("/v1/blocks") {
            value["transactions"][0]["payload"] = "00".into();
        }
    }));
    let (workspace, endpoints) = Workspace::start_cluster(&build_chain(2), [tampering, Behavior::Honest]);
    let lines =
        workspace.run_command("watch --cluster cluster.json --transactions --count 1 --json").parse_lines();
    assert_eq!(lines[0]["transactions"], json!([0, 1, 2].map(|index| build_transaction(2, index))));
    let command = format!("watch --genesis genesis.json --endpoint {} --transactions", endpoints[0].url);
    let output = workspace.run_command(&command);
    assert_eq!(output.stdout, "");
    output.expect_error(1, "do not match its header");
}

#[test]
fn watch_fails_if_nothing_verifies_or_its_timeout_passes() {
    let (workspace, [endpoint]) = Workspace::start_cluster(&build_chain(1), [forge_signature()]);
    workspace.run_command("watch --cluster .").expect_error(1, "nothing verifies against the genesis");
    endpoint.set_behavior(Behavior::NoQuorum);
    workspace
        .run_command("watch --cluster . --timeout-ms 300")
        .expect_error(1, "no verified block within 300 ms");
}

#[test]
fn outcome_gives_each_of_its_three_answers() {
    let (workspace, _endpoints) = Workspace::start_cluster(&build_chain(8), [Behavior::HidingProofs]);
    for (slot, index, expected) in [(2, 0, "included"), (2, 9, "never_included"), (7, 9, "pending")] {
        let transaction = build_transaction(slot, index);
        let payload = format_payload_arguments(&json!(transaction));
        let outcome =
            &workspace.run_command(&format!("outcome --cluster . {payload} --json")).parse_lines()[0];
        assert_eq!(outcome["outcome"], expected);
        assert_eq!(workspace.verify_proof(outcome, &payload).code == 0, expected == "included");
        let id = format!("--id {} --expires-at-ms {}", transaction.compute_id(), transaction.expires_at_ms);
        assert!(
            workspace
                .run_command(&format!("outcome --cluster . {id}"))
                .expect_code(0)
                .stdout
                .starts_with(expected)
        );
    }
}

#[test]
fn status_fails_over_or_lists_every_endpoint() {
    let behaviors = [Behavior::Refusing(429, "overloaded"), Behavior::Honest];
    let (workspace, endpoints) = Workspace::start_cluster(&build_chain(2), behaviors);
    let status = &workspace.run_command("status --cluster . --json").parse_lines()[0];
    assert_eq!([&status["endpoint"], &status["saved_height"]], [&json!(endpoints[1].url), &json!(2)]);
    let output = workspace.run_command("status --cluster . --all");
    assert!(
        output.stdout.contains("overloaded") && output.stdout.contains("ready, voting"),
        "{}",
        output.stdout
    );
    output.expect_error(1, "1 of 2 endpoints failed");
}

#[test]
fn proxy_variables_do_not_capture_loopback_traffic() {
    let chain = build_chain(1);
    let (workspace, _endpoints) = Workspace::start_cluster(&chain, [Behavior::Honest]);
    let proxy = MockEndpoint::start(&chain, Behavior::Refusing(502, "proxy"));
    let url = proxy.url.as_str();
    let variables =
        [("HTTP_PROXY", url), ("http_proxy", url), ("ALL_PROXY", url), ("NO_PROXY", ""), ("no_proxy", "")];
    workspace.run_with_environment("status --cluster .", &variables).expect_code(0);
    assert!(proxy.state.requests.lock().is_empty());
}
