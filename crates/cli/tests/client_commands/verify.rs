use serde_json::{Value, json};

use crate::{Workspace, format_payload_arguments};

fn load_vectors() -> (Value, Workspace) {
    let vectors: Value =
        serde_json::from_str(include_str!("../../../crypto/tests/proof-vectors.json")).unwrap();
    let workspace = Workspace::new(&vectors["genesis"]);
    (vectors, workspace)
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
fn the_genesis_requires_the_preliminary_certificate_at_every_level() {
    let chain = tiercert_client::testing::build_chain(1);
    let workspace = Workspace::new(&serde_json::json!(chain.keys.genesis));
    for level in [tiercert_client::Level::Full, tiercert_client::Level::Saved] {
        let mut proof = serde_json::json!(chain.get_finality(1, level));
        workspace.verify_proof(&proof, "").expect_code(0);
        proof.as_object_mut().unwrap().remove("preliminary");
        workspace.verify_proof(&proof, "").expect_error(1, "preliminary");
    }
}
