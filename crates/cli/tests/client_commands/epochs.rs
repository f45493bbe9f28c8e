//! The commands on a chain with several epochs, and on pruned endpoints.

use std::sync::Arc;

use serde_json::json;
use tiercert_client::{
    Level,
    testing::{
        Behavior, build_chain, build_epoch_chain, build_long_epoch_chain, build_transaction, forge_handover,
    },
};

use crate::{Workspace, format_payload_arguments};

#[test]
fn the_output_of_each_command_verifies_offline_against_the_genesis() {
    let (workspace, _endpoints) = Workspace::start_cluster(&build_epoch_chain(), [Behavior::Honest]);
    let payment = format_payload_arguments(&json!(build_transaction(11, 0)));
    for command in
        [&format!("submit {payment}"), &format!("outcome {payment}"), "watch --count 1 --transactions"]
    {
        let mut proof = workspace
            .run_command(&format!("{command} --cluster . --level saved --json"))
            .parse_lines()
            .remove(0);
        workspace.verify_proof(&proof, "--level saved").expect_code(0);
        proof["epochs"][0]["vote_keys"].as_array_mut().unwrap().reverse();
        workspace.verify_proof(&proof, "").expect_error(1, "does not commit");
    }
}

#[test]
fn watch_follows_every_handover() {
    let (workspace, _endpoints) = Workspace::start_cluster(&build_epoch_chain(), [Behavior::Honest]);
    let command = "watch --cluster . --from-height 1 --count 12";
    let lines = workspace.run_command(&format!("{command} --json")).parse_lines();
    let epoch_counts = Vec::from_iter(lines.iter().map(|line| line["epochs"].as_array().map_or(0, Vec::len)));
    assert_eq!(epoch_counts, [0, 0, 0, 1, 0, 0, 2, 0, 0, 3, 0, 0]);
    let text = workspace.run_command(&format!("{command} --all-levels")).expect_code(0).stdout;
    assert_eq!(text.matches("signers 5/7").count(), 18, "{text}");
}

#[test]
fn watch_prints_the_handovers_for_each_epoch_below_a_later_saved_certificate() {
    let chain = build_epoch_chain();
    let saved = json!(chain.get_finality(12, Level::Saved))["saved"].take();
    let behavior = Behavior::Tampering(Arc::new(move |_, value| {
        if value.get("saved").is_some() {
            value["saved"] = saved.clone();
            value["saved"]["epoch"] = 3.into();
        }
    }));
    let (workspace, _endpoints) = Workspace::start_cluster(&chain, [behavior]);
    let lines = workspace
        .run_command("watch --cluster . --from-height 1 --count 12 --level saved --json")
        .parse_lines();
    let epoch_counts = Vec::from_iter(lines.iter().map(|line| line["epochs"].as_array().map_or(0, Vec::len)));
    assert_eq!(epoch_counts, [3, 0, 0, 3, 0, 0, 3, 0, 0, 3, 0, 0]);
}

#[test]
fn verify_takes_missing_epochs_from_files_or_from_an_endpoint() {
    let chain = build_epoch_chain();
    let (workspace, [endpoint]) = Workspace::start_cluster(&chain, [Behavior::Honest]);
    let proof = json!(chain.get_finality(7, Level::Full));
    workspace.verify_proof(&proof, "").expect_error(1, "--epochs FILE or --endpoint URL");
    workspace.verify_proof(&proof, &format!("--endpoint {}", endpoint.url)).expect_code(0);
    let [first, second] = [0, 1].map(|index| json!(chain.epochs[index].proof));
    workspace.write_file("epochs.json", format!("\u{feff}{second:#}\r\n{first}"));
    workspace.verify_proof(&proof, "--epochs epochs.json").expect_code(0);
    // The clients' `get_epoch_proofs` and `getEpochProofs` return an array.
    workspace.write_file("array.json", format!("\n{:#}", json!([first, second])));
    workspace.verify_proof(&proof, "--epochs array.json").expect_code(0);
    workspace.verify_proof(&proof, "--epochs genesis.json").expect_error(2, "genesis.json");
    let genesis = &chain.keys.genesis;
    workspace
        .run_command(&format!("verify - --group-key {} --chain-id {}", genesis.group_key, genesis.chain_id))
        .expect_code(0);
}

#[test]
fn a_command_that_needs_a_pruned_block_fails_with_the_earliest_height() {
    let (workspace, _endpoints) = Workspace::start_cluster(&build_chain(9), [Behavior::Pruned(3)]);
    let payment = format_payload_arguments(&json!(build_transaction(2, 0)));
    for command in [
        &format!("submit {payment}"),
        &format!("outcome {payment}"),
        "watch --from-height 1 --timeout-ms 30000",
    ] {
        workspace
            .run_command(&format!("{command} --cluster ."))
            .expect_error(1, "error: pruned: no endpoint has the blocks below height 3");
    }
}

#[test]
fn commands_that_require_every_handover_skip_none() {
    let chain = build_long_epoch_chain(20, &[]);
    let (workspace, endpoints) = Workspace::start_cluster(&chain, [Behavior::Honest]);
    let [skipping, mut complete] =
        [("", 9), ("--require-every-handover", 20)].map(|(option, epoch_count)| {
            let command = format!("watch --cluster . --from-height 21 --count 1 --json {option}");
            let proof = workspace.run_command(&command).parse_lines().remove(0);
            assert_eq!(proof["epochs"].as_array().unwrap().len(), epoch_count);
            proof
        });
    workspace.verify_proof(&skipping, "").expect_code(0);
    workspace.verify_proof(&skipping, "--require-every-handover").expect_error(1, "epoch 20");
    workspace.verify_proof(&skipping, "--require-every-handover --cluster .").expect_code(0);
    workspace.verify_proof(&complete, "--require-every-handover").expect_code(0);

    workspace.write_file("compact.json", json!(chain.keys.genesis.to_compact()).to_string());
    workspace.write_file("complete.json", complete.to_string());
    let command = "verify complete.json --genesis compact.json --require-every-handover";
    workspace.run_command(command).expect_error(1, "compact genesis");
    workspace.run_command(&format!("{command} --endpoint {}", endpoints[0].url)).expect_code(0);

    complete["epochs"][19] = json!(forge_handover(&chain, 20));
    let mut forged = json!(forge_handover(&chain, 21).finality);
    forged["epochs"] = complete["epochs"].take();
    workspace.verify_proof(&forged, "--require-every-handover").expect_error(1, "epoch 20");
}

#[test]
fn verify_gives_no_verdict_without_the_handovers() {
    let chain = build_epoch_chain();
    let (workspace, _endpoints) =
        Workspace::start_cluster(&chain, [Behavior::Tampering(Arc::new(|_, value| *value = json!({})))]);
    for options in ["--cluster . --json", "--json"] {
        let mut proof = json!(chain.get_finality(7, Level::Full));
        let output = workspace.verify_proof(&proof, options);
        assert!(output.stdout.contains(r#""valid":null"#), "{}", output.stdout);
        output.expect_error(1, "cannot verify the proof");
        proof["header"]["epoch"] = json!(99);
        workspace.verify_proof(&proof, options).expect_error(1, "invalid proof");
    }
}
