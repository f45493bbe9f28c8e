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
use tiercert_devnet::PortRange;
use tiercert_ledger::{ACCOUNT_PATH, AccountKey, AccountProof, GenesisAccount, GenesisState, Transfer};
use tiercert_types::{
    ApplicationState, ByteArray, ExecutionProof, GenesisValidator, Level, QueryResponse, ResultProof, State,
    Transaction,
};

use super::cluster::{ApplicationCluster, FOLLOWER};
use crate::support::*;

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

/// Account 0 starts with 1000, and pays account 1.
impl ApplicationCluster {
    fn start_ledger() -> Self {
        Self::start_ledger_with(-1)
    }

    /// A transfer takes 1 of `max_gas`.
    fn start_ledger_with(max_gas: i64) -> Self {
        let state =
            GenesisState { accounts: vec![GenesisAccount { key: get_account_key(0), balance: 1000 }] };
        let genesis = json!({"chain_id": "ledger", "initial_height": INITIAL_HEIGHT.to_string(), "app_state": state,
            "consensus_params": {"block": {"max_gas": max_gas.to_string()}}});
        Self::start(&get_ledger_path(), r#"serve --address "$1" --directory "$2""#, &genesis)
    }

    fn sign_transfer(&self, amount: u64, nonce: u64) -> Transaction {
        let transfer = Transfer { sender: get_account_key(0), recipient: get_account_key(1), amount, nonce };
        Transaction {
            payload: transfer.sign(&self.cluster.get_genesis().chain_id, &get_secret_key(0)).to_vec().into(),
            expires_at_ms: SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 100_000,
        }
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
    let ledger = ApplicationCluster::start_ledger();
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
    let mut ledger = ApplicationCluster::start_ledger();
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
    ledger.wait_until_ready();
    ledger.assert_balances([877, 123]);
    let path = format!("/v1/blocks/{}/results/{}", first_proof.execution.height, first_proof.result.id);
    ledger.verify_result(ledger.send_with_retries(1, &path, None), &first_transfer, Level::Full);
}

#[test]
fn joiner_attests_results_and_balances_agree_across_a_change_of_the_set() {
    let (mut ledger, ports) = (ApplicationCluster::start_ledger(), PortRange::reserve(2, None).unwrap());
    ledger.execute_transaction(FOLLOWER, &ledger.sign_transfer(100, 0), Level::Full);
    let (workspace, joiner_url) =
        (&ledger.cluster.workspace, format!("http://127.0.0.1:{}", ports.get_port(0)));
    workspace.run(&format!("keygen --dir joiner --region 0 --address 127.0.0.1:{}", ports.get_port(1)));
    let mut init = Command::new(EXECUTABLE);
    init.args("init --dir joiner --genesis genesis.json --application-genesis app.json".split(' '))
        .args(["--api-address", &joiner_url["http://".len()..], "--upstream", &ledger.cluster.get_api_url(1)])
        .arg(format!(
            "--application-command='{}' serve --address {{address}} --directory {{directory}}",
            get_ledger_path().display()
        ));
    workspace.spawn_command(init).assert_exit(0, "");
    let _joiner = workspace.spawn("node --config joiner/config.toml");

    // The joiner replaces validator 3.
    let format_entry =
        |GenesisValidator { region, address, vote_key, transport_key, .. }: &GenesisValidator| {
            let keys = format!("vote_key = '{vote_key}'\ntransport_key = '{}'", transport_key.unwrap());
            format!("[[validators]]\nregion = '{region}'\naddress = '{address}'\n{keys}\n")
        };
    let remaining = String::from_iter(ledger.cluster.get_genesis().validators[..3].iter().map(format_entry));
    fs::write(workspace.get_path("remaining.toml"), remaining).unwrap();
    let connection = format!("--genesis genesis.json --endpoint {}", ledger.cluster.get_api_url(FOLLOWER));
    // Validator 2 does not attest once its application has stalled.
    let options = "--roster remaining.toml joiner/roster-entry.toml --set min_attestations=3";
    workspace.run(&format!("epoch propose {options} --out change.json {connection}"));

    // Two stopped applications leave results pending, which only the new set can certify.
    [2, 3].into_iter().for_each(|index| ledger.signal_application(index, Signal::STOP));
    wait_for_status(&ledger.cluster.get_api_url(0), |status| {
        status.application.is_some_and(|own| own.app_height == own.certified_app_height + 8)
    });
    ledger.wait_for_state(2, ApplicationState::Replaying);
    for index in 0..3 {
        workspace.run(&format!(
            "epoch approve change.json --config {}",
            ledger.get_path(index, "config.toml").display()
        ));
    }
    let execute_through_follower =
        |workspace: &Workspace, Transaction { payload, expires_at_ms }: Transaction| {
            let transaction =
                format!("--payload {} --expires-at-ms {expires_at_ms}", const_hex::encode(payload));
            let output = workspace
                .run(&format!("submit {transaction} --result --json --timeout-ms 100000 {connection}"));
            serde_json::from_str::<ResultProof>(&output).unwrap().execution.finality.header.epoch
        };
    wait_for_status(&joiner_url, |status| status.voting);
    assert_eq!(execute_through_follower(workspace, ledger.sign_transfer(20, 1)), 1);

    ledger.signal_application(2, Signal::CONT);
    ledger.cluster.processes.kill(&[1, 3]);
    assert_eq!(execute_through_follower(&ledger.cluster.workspace, ledger.sign_transfer(3, 2)), 1);
    ledger.cluster.restart(&[1]);
    for index in [0, 1, 2, FOLLOWER] {
        ledger.wait_for_state(index, ApplicationState::Ready);
        let arguments = format!("--endpoint {} --genesis genesis.json", ledger.cluster.get_api_url(index));
        let query =
            format!("query --path {ACCOUNT_PATH} --data {} --prove --json {arguments}", get_account_key(1));
        wait_for("the balance", || {
            let QueryResponse { execution, proof_ops, .. } =
                serde_json::from_str(&ledger.cluster.workspace.run(&query)).unwrap();
            let proof: AccountProof = borsh::from_slice(&proof_ops[0].data).unwrap();
            (proof.verify(&get_account_key(1), &execution?.app_hash)?.balance == 123).then_some(())
        });
    }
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
fn a_batch_passes_the_checks_in_the_order_of_its_nonces() {
    let ledger = ApplicationCluster::start_ledger();
    for (index, first_nonce) in [(1, 0), (FOLLOWER, 200)] {
        let mut transfers =
            Vec::from_iter((first_nonce..first_nonce + 200).map(|nonce| ledger.sign_transfer(1, nonce)));
        transfers.insert(100, ledger.sign_transfer(5000, first_nonce + 100));
        let (status, mut body) =
            ledger.send_with_retries(index, "/v1/transactions/batch", Some(&json!(transfers)));
        assert_eq!(status, 200, "{body}");
        let (overdraft, _) = (body.as_array_mut().unwrap().remove(100), transfers.remove(100));
        assert_eq!(overdraft["error"]["check"]["code"], 4, "{overdraft}");
        assert_eq!(
            body,
            transfers.iter().map(|transfer| json!({"id": transfer.compute_id()})).collect::<Value>()
        );
        assert_eq!(ledger.execute_transaction(index, &transfers[199], Level::Full).result.code, 0);
        ledger.assert_balances([800 - first_nonce, 200 + first_nonce]);
    }
}

#[test]
fn refusal_of_a_batch_with_copies_evicts_no_accepted_transfer() {
    let ledger = ApplicationCluster::start_ledger_with(5);
    let transfers = Vec::from_iter((0..1000).map(|nonce| ledger.sign_transfer(1, nonce)));
    let (mut accepted_count, mut refused_batch_count) = (0, 0);
    wait_for("three batches with a refusal before their copies", || {
        // The blocks take 25 transfers a second. So most new ones get 429, while the latest accepted ones are pending.
        let (accepted, new) = transfers.split_at(accepted_count);
        let batch = json!([new, accepted].concat());
        let (_, body) = send_request(&ledger.get_url(0, "/v1/transactions/batch"), Some(&batch));
        let answers = &body.as_array()?[..new.len()];
        accepted_count += answers.iter().take_while(|answer| answer["error"].is_null()).count();
        let has_refusal = answers.iter().any(|answer| answer["error"]["code"] == "overloaded");
        refused_batch_count += usize::from(has_refusal && !accepted.is_empty());
        (refused_batch_count == 3).then_some(())
    });
    // Nothing is resent. This transfer succeeds only after all earlier ones.
    let last = &transfers[accepted_count - 1];
    let path = format!("/v1/transactions/{}/result", last.compute_id());
    let response = wait_for("the last accepted transfer", || {
        Some(send_request(&ledger.get_url(0, &path), None)).filter(|(status, _)| *status == 200)
    });
    assert_eq!(ledger.verify_result(response, last, Level::Full).result.code, 0);
    assert_eq!(ledger.execute_transaction(0, &transfers[accepted_count], Level::Full).result.code, 0);
}

#[test]
fn transfer_at_a_follower_without_upstreams_holds_its_nonce_only_if_it_executes() {
    let ledger = ApplicationCluster::start_ledger();
    let (validators, api_url) = ([0, 1, 2, 3], ledger.cluster.get_api_url(FOLLOWER));
    // The first transfer is usually on its way when the follower notices the outage. The later ones wait for that.
    for nonce in 0.. {
        ledger.wait_until_ready();
        ledger.cluster.processes.pause(&validators);
        if nonce > 0 {
            wait_for_status(&api_url, |status| status.state != State::Ready);
        }
        let transfer = ledger.sign_transfer(10, nonce);
        let (status, _) = send_request(&ledger.get_url(FOLLOWER, "/v1/transactions"), Some(&json!(transfer)));
        ledger.cluster.processes.resume(&validators);
        let is_refused = matches!(status, 429 | 503);
        // After a 504, the upstreams may still refuse the first transfer. The replacement expires with it.
        let replacement =
            Transaction { expires_at_ms: transfer.expires_at_ms, ..ledger.sign_transfer(20, nonce) };
        let has_succeeded = |transaction: &Transaction| {
            let path = format!("/v1/transactions/{}/result", transaction.compute_id());
            let response = send_request(&ledger.get_url(FOLLOWER, &path), None);
            response.0 == 200 && ledger.verify_result(response, transaction, Level::Full).result.code == 0
        };
        wait_for("a transfer with that nonce", || {
            send_request(&ledger.get_url(FOLLOWER, "/v1/transactions"), Some(&json!(replacement)));
            (has_succeeded(&replacement) || (!is_refused && has_succeeded(&transfer))).then_some(())
        });
        if is_refused && nonce > 0 {
            return;
        }
    }
}
