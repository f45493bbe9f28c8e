//! `submit`, `watch`, `outcome`, `status` and `verify`, against the test vectors, mock endpoints and a devnet.

mod epochs;
mod genesis;
mod input;
mod live;
mod mock;
mod results;
mod streams;
mod verify;

use std::{
    fs::{self, File},
    process::Command,
    sync::Arc,
};

use serde_json::{Value, json};
use tempfile::TempDir;
use tiercert_client::testing::{Behavior, MockChain, MockEndpoint};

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

    fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tiercert"));
        command.args(arguments.split_whitespace()).current_dir(&self.0);
        command
    }

    fn run_with_environment(&self, arguments: &str, variables: &[(&str, &str)]) -> Output {
        let output = self
            .build_command(arguments)
            .envs(variables.iter().copied())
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

fn format_payload_arguments(transaction: &Value) -> String {
    format!(
        "--payload {} --expires-at-ms {}",
        transaction["payload"].as_str().unwrap(),
        transaction["expires_at_ms"]
    )
}
