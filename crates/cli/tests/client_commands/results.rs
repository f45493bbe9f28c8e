//! The commands on a chain with an application.

use serde_json::{Value, json};
use tiercert_client::testing::{Behavior, build_application_chain, build_chain, build_transaction};

use crate::{Workspace, format_payload_arguments};

#[test]
fn submit_and_verify_exit_with_0_only_for_code_0() {
    let (workspace, _endpoints) = Workspace::start_cluster(&build_application_chain(), [Behavior::Honest]);
    let payments = [0, 1].map(|index| format_payload_arguments(&json!(build_transaction(1, index))));
    for (code, payment) in (0..).zip(&payments) {
        let command = format!("submit --result --cluster . --level saved {payment}");
        assert!(workspace.run_command(&command).expect_code(code).stdout.contains(&format!("code {code}")));
        let output = workspace.run_command(&format!("{command} --json")).expect_code(code);
        let mut proof: Value = serde_json::from_str(&output.stdout).unwrap();
        let output = workspace.verify_proof(&proof, &format!("{payment} --result --json")).expect_code(code);
        let verdict: Value = serde_json::from_str(&output.stdout).unwrap();
        assert_eq!((&verdict["valid"], &verdict["code"]), (&json!(code == 0), &json!(code)));
        workspace.verify_proof(&proof, &payments[1 - code as usize]).expect_error(1, "the result is that of");
        proof["code"] = json!(1 - code);
        workspace.verify_proof(&proof, "").expect_error(1, "invalid proof");
    }
}

#[test]
fn query_prints_an_execution_proof_that_verify_accepts() {
    let (workspace, _endpoints) = Workspace::start_cluster(&build_application_chain(), [Behavior::Honest]);
    let command = "query --cluster . --data 0102 --path";
    let text = workspace.run_command(&format!("{command} /store")).expect_code(0).stdout;
    assert!(text.contains("key 0102") && text.contains("the response is unverified"), "{text}");
    workspace.run_command(&format!("{command} /unknown")).expect_error(1, "failed with code 1");
    let response = workspace.run_command(&format!("{command} /store --prove --json")).parse_lines().remove(0);
    workspace.verify_proof(&response, "").expect_error(2, "proof_ops");
    let mut execution = response["execution"].clone();
    workspace.verify_proof(&execution, "--cluster .").expect_code(0);
    workspace
        .verify_proof(&execution, "--cluster . --text a --expires-at-ms 1")
        .expect_error(1, "proves no transaction");
    workspace.verify_proof(&execution, "--cluster . --result").expect_error(1, "requires a result proof");
    execution["app_hash"] = json!("00");
    workspace.verify_proof(&execution, "--cluster .").expect_error(1, "invalid proof");
}

#[test]
fn a_chain_without_an_application_is_named() {
    let (workspace, _endpoints) = Workspace::start_cluster(&build_chain(1), [Behavior::Honest]);
    for command in ["submit --result --text a", "query"] {
        workspace.run_command(&format!("{command} --cluster .")).expect_error(1, "no application");
    }
}
