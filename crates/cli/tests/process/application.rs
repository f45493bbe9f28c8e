//! Clusters whose nodes run the example ledger.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    time::SystemTime,
};

use ed25519_dalek::SigningKey;
use rustix::process::Signal;
use serde_json::{Value, json};
use tiercert_crypto::Verifier;
use tiercert_devnet::{ApplicationSpec, PortRange};
use tiercert_ledger::{ACCOUNT_PATH, AccountKey, AccountProof, GenesisAccount, GenesisState, Transfer};
use tiercert_types::{
    ApplicationState, ByteArray, ExecutionProof, Level, QueryResponse, ResultProof, State, Transaction,
};

use crate::support::*;

const FOLLOWER: u32 = 4;
const INITIAL_HEIGHT: u64 = 50;

fn get_ledger_path() -> PathBuf {
    let path = Path::new(EXECUTABLE).with_file_name("tiercert-ledger");
    assert!(path.exists(), "{} is missing: run `cargo build --workspace`", path.display());
    path
}

fn get_secret_key(account: u8) -> SigningKey {
    SigningKey::from_bytes(&[account; 32])
}

fn get_account_key(account: u8) -> AccountKey {
    ByteArray(get_secret_key(account).verifying_key().to_bytes())
}

/// Four validators and a follower. Account 0 starts with 1000, and pays account 1.
struct LedgerCluster {
    cluster: TestCluster,
    _follower_port: PortRange,
}

impl LedgerCluster {
    fn start() -> Self {
        let (follower_port, file) =
            (PortRange::reserve(1, None).unwrap(), tempfile::NamedTempFile::new().unwrap());
        let state =
            GenesisState { accounts: vec![GenesisAccount { key: get_account_key(0), balance: 1000 }] };
        let genesis =
            json!({"chain_id": "ledger", "initial_height": INITIAL_HEIGHT.to_string(), "app_state": state});
        fs::write(&file, genesis.to_string()).unwrap();
        let script = r#"test ! -e "$2.disabled" && echo $$ > "$2.pid" && exec "$0" serve --address "$1" --directory "$2""#;
        let command = format!("sh -c '{script}' '{}' {{address}} {{directory}}", get_ledger_path().display());
        let cluster = TestCluster::start_with(4, |spec| {
            spec.add_local_followers([follower_port.get_port(0)]);
            spec.application =
                Some(ApplicationSpec { genesis: Some(file.path().into()), command, base_port: None });
        });
        let ledger = Self { cluster, _follower_port: follower_port };
        (0..=FOLLOWER).for_each(|index| ledger.wait_for_state(index, ApplicationState::Ready));
        ledger
    }

    fn get_url(&self, index: u32, path: &str) -> String {
        self.cluster.get_api_url(index) + path
    }

    fn get_path(&self, index: u32, name: &str) -> PathBuf {
        self.cluster.processes.get_layout().get_node(index).config.with_file_name(name)
    }

    #[track_caller]
    fn wait_for_state(&self, index: u32, state: ApplicationState) {
        wait_for_status(&self.cluster.get_api_url(index), |status| {
            let application = status.application.unwrap();
            status.state == State::Ready
                && application.state == state
                && application.app_height >= INITIAL_HEIGHT
        });
    }

    fn signal_application(&self, index: u32, signal: Signal) {
        let pid = fs::read_to_string(self.get_path(index, "application.pid")).unwrap();
        send_signal(pid.trim().parse().unwrap(), signal);
    }

    fn sign_transfer(&self, amount: u64, nonce: u64) -> Transaction {
        let transfer = Transfer { sender: get_account_key(0), recipient: get_account_key(1), amount, nonce };
        Transaction {
            payload: transfer.sign(&self.cluster.get_genesis().chain_id, &get_secret_key(0)).to_vec().into(),
            expires_at_ms: SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 100_000,
        }
    }

    /// Sends the request again after each 429, 503 or 504, as a client does.
    fn send_with_retries(&self, index: u32, path: &str, body: Option<&Value>) -> (u16, Value) {
        let url = self.get_url(index, path);
        wait_for(&url, || {
            Some(send_request(&url, body)).filter(|(status, _)| !matches!(status, 429 | 503 | 504))
        })
    }

    #[track_caller]
    fn verify_execution(&self, proof: &ExecutionProof, level: Level) {
        proof.check_hashes().unwrap();
        Verifier::new(self.cluster.get_genesis()).unwrap().verify_finality(&proof.finality, level).unwrap();
    }

    #[track_caller]
    fn verify_result(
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
    fn execute_transaction(&self, index: u32, transaction: &Transaction, level: Level) -> ResultProof {
        let path = format!("/v1/transactions?wait={level}&result=true");
        self.verify_result(
            self.send_with_retries(index, &path, Some(&json!(transaction))),
            transaction,
            level,
        )
    }

    #[track_caller]
    fn prove_balance(&self, index: u32, account: u8) -> u64 {
        let key = get_account_key(account);
        let query = json!({"path": ACCOUNT_PATH, "data": key, "prove": true});
        let (status, body) = self.send_with_retries(index, "/v1/query", Some(&query));
        assert_eq!(status, 200, "{body}");
        let QueryResponse { execution, proof_ops, .. } = serde_json::from_value(body).unwrap();
        self.verify_execution(execution.as_ref().unwrap(), Level::Full);
        let proof: AccountProof = borsh::from_slice(&proof_ops[0].data).unwrap();
        proof.verify(&key, &execution.unwrap().app_hash).unwrap().balance
    }

    #[track_caller]
    fn assert_balances(&self, expected: [u64; 2]) {
        for index in 0..=FOLLOWER {
            assert_eq!([0, 1].map(|account| self.prove_balance(index, account)), expected, "at node {index}");
        }
    }
}

#[test]
fn every_node_proves_a_transfer_and_refuses_an_overdraft_with_its_reason() {
    let ledger = LedgerCluster::start();
    let transfer = ledger.sign_transfer(600, 0);
    let proof = ledger.execute_transaction(FOLLOWER, &transfer, Level::Saved);
    assert_eq!(proof.result.code, 0);
    let (id, ExecutionProof { app_height, height, .. }) = (proof.result.id, proof.execution.clone());
    for (index, level) in (0..=FOLLOWER).zip(Level::ALL.into_iter().cycle()) {
        assert_eq!(ledger.execute_transaction(index, &transfer, level).result, proof.result);
        for path in [format!("/v1/transactions/{id}/result"), format!("/v1/blocks/{height}/results/{id}")] {
            ledger.verify_result(ledger.send_with_retries(index, &path, None), &transfer, Level::Full);
        }
        let unsigned = Transaction { payload: vec![0; transfer.payload.len()].into(), ..transfer };
        for (refused, code) in
            [(ledger.sign_transfer(600, 1), 4), (ledger.sign_transfer(600, 0), 3), (unsigned, 2)]
        {
            let (status, body) = ledger.send_with_retries(index, "/v1/transactions", Some(&json!(refused)));
            assert_eq!((status, &body["error"]["check"]["code"]), (400, &json!(code)), "{body}");
        }
    }
    ledger.assert_balances([400, 600]);

    let fetch_path = |path: &str| ledger.send_with_retries(0, path, None);
    let results = fetch_path(&format!("/v1/blocks/{height}/results")).1;
    assert_eq!(results["results"], json!([proof.result]));
    assert_eq!(results["execution"], fetch_path(&format!("/v1/executions/{app_height}")).1);
    for name in [INITIAL_HEIGHT.to_string(), "latest".into()] {
        let body = fetch_path(&format!("/v1/executions/{name}?level=saved")).1;
        ledger.verify_execution(&serde_json::from_value(body).unwrap(), Level::Saved);
    }
    for path in [
        format!("/v1/executions/{}", INITIAL_HEIGHT - 1),
        format!("/v1/executions/{}", u64::MAX),
        format!("/v1/blocks/{}/results/{id}", height - 1),
        "/v1/blocks/0/results".into(),
    ] {
        assert_eq!(fetch_path(&path).0, 404, "{path}");
    }
    assert!(fetch_path("/v1/openapi.json").1["components"]["schemas"]["ResultProof"].is_object());
}

#[test]
fn finality_continues_without_a_quorum_of_applications_and_balances_survive_every_kill() {
    let mut ledger = LedgerCluster::start();
    let first_transfer = ledger.sign_transfer(100, 0);
    let first_proof = ledger.execute_transaction(0, &first_transfer, Level::Saved);

    fs::write(ledger.get_path(1, "application.disabled"), "").unwrap();
    ledger.signal_application(1, Signal::KILL);
    ledger.wait_for_state(1, ApplicationState::Disconnected);
    let transfer = ledger.sign_transfer(20, 1);
    assert_eq!(send_request(&ledger.get_url(1, "/health/ready"), None).0, 503);
    assert_eq!(send_request(&ledger.get_url(1, "/v1/transactions"), Some(&json!(transfer))).0, 503);
    assert_eq!(ledger.execute_transaction(2, &transfer, Level::Full).result.code, 0);

    ledger.signal_application(2, Signal::STOP);
    let stalled = wait_for_status(&ledger.cluster.get_api_url(0), |status| {
        status.saved_height + INITIAL_HEIGHT > status.application.unwrap().certified_app_height + 20
    });
    let application = stalled.application.unwrap();
    assert!(application.app_height <= application.certified_app_height + 8, "{stalled:?}");
    let transfer = ledger.sign_transfer(3, 2);
    // The refused first transfer must not hold the nonce of the second.
    for refused in [&ledger.sign_transfer(4, 2), &transfer] {
        wait_for("a 429", || {
            let (status, body) = send_request(&ledger.get_url(0, "/v1/transactions"), Some(&json!(refused)));
            assert_ne!(status, 202, "{body}");
            (status == 429).then_some(())
        });
    }

    fs::remove_dir_all(ledger.get_path(1, "application")).unwrap();
    fs::remove_file(ledger.get_path(1, "application.disabled")).unwrap();
    assert_eq!(ledger.execute_transaction(0, &transfer, Level::Saved).result.code, 0);

    ledger.cluster.processes.kill_all();
    fs::remove_dir_all(ledger.get_path(FOLLOWER, "data")).unwrap();
    ledger.cluster.restart(&[0, 1, 2, 3, FOLLOWER]);
    (0..=FOLLOWER).for_each(|index| ledger.wait_for_state(index, ApplicationState::Ready));
    ledger.assert_balances([877, 123]);
    let path = format!("/v1/blocks/{}/results/{}", first_proof.execution.height, first_proof.result.id);
    ledger.verify_result(ledger.send_with_retries(1, &path, None), &first_transfer, Level::Full);
}

#[test]
fn demo_of_the_readme_proves_a_transfer_and_has_an_overdraft_refused() {
    let (_slot, workspace) = (ClusterSlot::acquire(), Workspace::new());
    let mut command = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../ledger/demo.sh"));
    command.arg(get_ledger_path().with_file_name(""));
    let mut demo = workspace.spawn_command(command);
    demo.assert_exit(0, "code 4");
    assert!(demo.read_stdout().contains("code 0"), "{}", demo.read_stdout());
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
        ("gas.json", r#"{"chain_id":"a","consensus_params":{"block":{"max_gas":"5"}}}"#),
    ] {
        fs::write(workspace.get_path(name), text).unwrap();
    }
    let roster = String::from_iter((0..4).map(|index| format!(" {index}/roster-entry.toml")));
    let genesis = format!("genesis --roster{roster} --out dealer --application-genesis");
    workspace.spawn(&format!("{genesis} gas.json")).assert_exit(2, "max_gas is 5");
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
        let options = config.application.unwrap().load_options(&genesis, &config.data_dir).unwrap();
        assert_eq!(options.address.to_string(), format!("unix://{}/app.sock", directory.display()));
    }
}
