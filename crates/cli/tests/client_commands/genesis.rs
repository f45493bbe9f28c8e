//! The check of a genesis against its chain id, and the compact genesis.

use serde_json::json;
use tiercert_client::{
    Hash, Level,
    testing::{Behavior, build_chain, build_transaction},
};

use crate::{Workspace, format_payload_arguments};

#[test]
fn every_command_refuses_a_genesis_with_an_edited_schedule() {
    let chain = build_chain(5);
    let (workspace, _endpoints) = Workspace::start_cluster(&chain, [Behavior::Honest]);
    let payment = format_payload_arguments(&json!(build_transaction(1, 0)));
    for mut genesis in [json!(chain.keys.genesis), json!(chain.keys.genesis.to_compact())] {
        genesis["block_interval_ms"] = json!(1000);
        workspace.write_file("genesis.json", genesis.to_string());
        for command in [
            &format!("outcome {payment}"),
            &format!("submit {payment}"),
            "watch --count 1",
            "status",
            "compact-genesis",
        ] {
            let output = workspace.run_command(&format!("{command} --genesis genesis.json --cluster ."));
            output.expect_error(2, "chain_id is not the digest");
        }
        let output = workspace.verify_proof(&json!(chain.get_finality(1, Level::Full)), "");
        output.expect_error(2, "chain_id is not the digest");
    }
}

#[test]
fn the_compact_genesis_comes_from_a_file_or_an_endpoint_and_proves_an_absence() {
    let chain = build_chain(5);
    let (workspace, [endpoint]) = Workspace::start_cluster(&chain, [Behavior::Honest]);
    let compact_genesis = workspace.run_command("compact-genesis --genesis genesis.json").parse_lines();
    let download = format!("compact-genesis --endpoint {}", endpoint.url);
    let output = workspace.run_command(&format!("{download} --chain-id {}", chain.keys.genesis.chain_id));
    assert_eq!(output.parse_lines(), compact_genesis);
    workspace.run_command(&download).expect_error(2, "--chain-id");
    workspace
        .run_command(&format!("{download} --chain-id {}", Hash::default()))
        .expect_error(1, "wrong_chain");

    workspace.write_file("genesis.json", compact_genesis[0].to_string());
    let absent = format_payload_arguments(&json!(build_transaction(1, 7)));
    let output = workspace.run_command(&format!("outcome {absent} --cluster . --json"));
    assert_eq!(output.parse_lines(), [json!({ "outcome": "never_included", "height": 4 })]);
    workspace.verify_proof(&json!(chain.get_finality(1, Level::Saved)), "--level saved").expect_code(0);
    workspace
        .run_command("init --dir node --genesis genesis.json --share share.key")
        .expect_error(2, "compact genesis");
}
