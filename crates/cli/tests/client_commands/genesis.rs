//! The check of a genesis against its chain id, and the compact genesis.

use serde_json::json;
use tiercert_client::{
    Hash, Level,
    testing::{Behavior, build_chain, build_transaction},
};

use crate::{Workspace, format_payload_arguments};

#[test]
fn every_command_refuses_a_genesis_that_is_edited_or_cannot_be_checked() {
    let chain = build_chain(5);
    let (workspace, _endpoints) = Workspace::start_cluster(&chain, [Behavior::Honest]);
    let payment = format_payload_arguments(&json!(build_transaction(1, 0)));
    let mut unchecked = json!(chain.keys.genesis);
    unchecked["validators"][3]["share_keys"] = json!([]);
    for (mut genesis, cause) in [
        (json!(chain.keys.genesis), "chain_id is not the digest"),
        (json!(chain.keys.genesis.to_compact()), "chain_id is not the digest"),
        (unchecked, "chain_id cannot be checked"),
    ] {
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
            output.expect_error(2, cause);
        }
        let output = workspace.verify_proof(&json!(chain.get_finality(1, Level::Full)), "");
        output.expect_error(2, cause);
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
    let saved = json!(chain.get_finality(1, Level::Saved));
    workspace.verify_proof(&saved, "").expect_code(0);
    workspace.verify_proof(&saved, "--level saved").expect_error(1, "in a compact genesis");
    workspace.verify_proof(&saved, &format!("--level saved --endpoint {}", endpoint.url)).expect_code(0);
    workspace
        .run_command("init --dir node --genesis genesis.json --share share.key")
        .expect_error(2, "compact genesis");
}

#[test]
fn only_an_option_sets_the_max_delay_of_a_downloaded_genesis() {
    let chain = build_chain(1).edit_genesis(|genesis| genesis.parameters.max_delay_ms = 10_000);
    let (workspace, [endpoint]) = Workspace::start_cluster(&chain, [Behavior::Honest]);
    let download =
        format!("compact-genesis --endpoint {} --chain-id {}", endpoint.url, chain.keys.genesis.chain_id);
    for (option, expected) in [("", 150), ("--max-delay-ms 400", 400)] {
        let lines = workspace.run_command(&format!("{download} {option}")).parse_lines();
        assert_eq!(lines[0]["parameters"]["max_delay_ms"], expected);
    }
    workspace.run_command(&format!("{download} --max-delay-ms 10001")).expect_error(2, "max_delay_ms");
}
