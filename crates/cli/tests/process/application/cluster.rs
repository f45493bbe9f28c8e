//! Four validators and a follower that run an application as their child.

use std::{
    fs,
    path::{Path, PathBuf},
};

use rustix::process::Signal;
use serde_json::{Value, json};
use tiercert_crypto::Verifier;
use tiercert_devnet::{ApplicationSpec, ClusterSpec, PortRange};
use tiercert_types::{ApplicationState, ExecutionProof, Level, ResultProof, State, Transaction};

use crate::support::*;

pub const FOLLOWER: u32 = 4;
pub const TEST_APPLICATION: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../application/tests/test_application.py");

pub fn build_transaction(payload: &str) -> Transaction {
    serde_json::from_value(create_transaction(payload)).unwrap()
}

pub struct ApplicationCluster {
    pub cluster: TestCluster,
    _follower_port: PortRange,
}

impl ApplicationCluster {
    /// In `arguments`, `$1` is the address and `$2` the directory. No node starts `program` while its directory has the
    /// file `application.disabled`.
    pub fn start(program: &Path, arguments: &str, genesis: &Value) -> Self {
        Self::start_with(program, arguments, genesis, |_| {})
    }

    fn start_with(program: &Path, arguments: &str, genesis: &Value, edit_spec: fn(&mut ClusterSpec)) -> Self {
        let (follower_port, file) =
            (PortRange::reserve(1, None).unwrap(), tempfile::NamedTempFile::new().unwrap());
        fs::write(&file, genesis.to_string()).unwrap();
        let script = format!(r#"test ! -e "$2.disabled" && echo $$ > "$2/pid" && exec "$0" {arguments}"#);
        let command = format!("sh -c '{script}' '{}' {{address}} {{directory}}", program.display());
        let cluster = TestCluster::start_with(4, |spec| {
            edit_spec(spec);
            spec.add_local_followers([follower_port.get_port(0)]);
            spec.application = Some(ApplicationSpec {
                genesis: Some(file.path().into()),
                command,
                base_port: None,
                is_unconfined: false,
            });
        });
        let nodes = Self { cluster, _follower_port: follower_port };
        nodes.wait_until_ready();
        nodes
    }

    /// Runs `test_application.py`, with `max_gas` as in a CometBFT genesis.
    pub fn start_test_application(max_gas: i64) -> Self {
        Self::start_test_application_with(max_gas, |_| {})
    }

    pub fn start_test_application_with(max_gas: i64, edit_spec: fn(&mut ClusterSpec)) -> Self {
        let parameters = json!({"block": {"max_gas": max_gas.to_string()}});
        let genesis = json!({"chain_id": "test", "consensus_params": parameters});
        Self::start_with(TEST_APPLICATION.as_ref(), r#""$1" "$2""#, &genesis, edit_spec)
    }

    #[track_caller]
    pub fn wait_until_ready(&self) {
        (0..=FOLLOWER).for_each(|index| self.wait_for_state(index, ApplicationState::Ready));
    }

    fn get_initial_height(&self) -> u64 {
        self.cluster.get_genesis().application.as_ref().unwrap().initial_height
    }

    pub fn read_log(&self, index: u32) -> String {
        fs::read_to_string(self.get_path(index, "node.log")).unwrap()
    }

    pub fn get_url(&self, index: u32, path: &str) -> String {
        self.cluster.get_api_url(index) + path
    }

    pub fn get_path(&self, index: u32, name: &str) -> PathBuf {
        self.cluster.processes.get_layout().get_node(index).config.with_file_name(name)
    }

    #[track_caller]
    pub fn wait_for_state(&self, index: u32, state: ApplicationState) {
        wait_for_status(&self.cluster.get_api_url(index), |status| {
            let application = status.application.unwrap();
            status.state == State::Ready
                && application.state == state
                && application.app_height >= self.get_initial_height()
        });
    }

    pub fn signal_application(&self, index: u32, signal: Signal) {
        let pid = fs::read_to_string(self.get_path(index, "application/pid")).unwrap();
        send_signal(pid.trim().parse().unwrap(), signal);
    }

    /// Sends the request again after each 429, 503 or 504, as a client does.
    pub fn send_with_retries(&self, index: u32, path: &str, body: Option<&Value>) -> (u16, Value) {
        let url = self.get_url(index, path);
        wait_for(&url, || {
            Some(send_request(&url, body)).filter(|(status, _)| !matches!(status, 429 | 503 | 504))
        })
    }

    #[track_caller]
    pub fn verify_execution(&self, proof: &ExecutionProof, level: Level) {
        proof.check_hashes().unwrap();
        Verifier::new(self.cluster.get_genesis()).unwrap().verify_finality(&proof.finality, level).unwrap();
    }

    #[track_caller]
    pub fn verify_result(
        &self,
        (status, body): (u16, Value),
        transaction: &Transaction,
        level: Level,
    ) -> ResultProof {
        assert_eq!(status, 200, "{body}");
        let proof: ResultProof = serde_json::from_value(body).unwrap();
        proof.check_hashes(&transaction.compute_id()).unwrap();
        self.verify_execution(&proof.execution, level);
        proof
    }

    #[track_caller]
    pub fn execute_transaction(&self, index: u32, transaction: &Transaction, level: Level) -> ResultProof {
        let path = format!("/v1/transactions?wait={level}&result=true");
        self.verify_result(
            self.send_with_retries(index, &path, Some(&json!(transaction))),
            transaction,
            level,
        )
    }
}
