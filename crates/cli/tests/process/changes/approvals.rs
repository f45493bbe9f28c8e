//! What the exit status of `epoch approve` and `drain` promises around a change.

use rustix::process::Signal;
use tiercert_types::{Role, ValidatorIndex};

use super::chain::Chain;
use crate::{
    drain::run_undisturbed_trial,
    support::{EXECUTABLE, wait_for},
};

#[test]
fn replacing_approval_succeeds_only_once_it_is_final() {
    let mut chain = Chain::start();
    chain.kill_nodes(&[2, 3]);
    let propose_change = |chain: &Chain, node: usize, delay_ms: u64| {
        let connection = chain.format_connection(node);
        chain
            .workspace
            .run(&format!("epoch propose --out {delay_ms}.json --set max_delay_ms={delay_ms} {connection}"));
    };
    let format_approval =
        |delay_ms: u64| format!("epoch approve {delay_ms}.json --config node-0/config.toml");
    propose_change(&chain, 0, 160);
    chain.workspace.run(&format_approval(160));
    // No block has the first approval, so another node proposes its sequence number again.
    propose_change(&chain, 1, 170);
    chain.workspace.spawn(&format_approval(170)).assert_exit(1, "which may still count");
    chain.wait_for_change(0, |status| status.next_sequence == 2);
    propose_change(&chain, 0, 180);
    chain
        .workspace
        .spawn(&format_approval(180))
        .assert_exit(1, "earlier approval of this validator may still count");

    chain.kill_nodes(&[0]);
    chain.spawn_nodes(&[0, 2, 3]);
    chain.wait_for_members();
    chain.workspace.run_until_success(&format_approval(180));
    let proposals = chain.wait_for_change(0, |status| !status.proposals.is_empty()).proposals;
    let proposals =
        Vec::from_iter(proposals.into_iter().map(|proposal| (proposal.sequence, proposal.approvers)));
    assert_eq!(proposals, [(2, vec![ValidatorIndex(0)])]);

    // With an empty disk and no peer, the validator cannot know that this change has a used sequence number.
    chain.kill_nodes(&[0, 1, 2, 3]);
    chain.run_program("rm -r node-0/data");
    chain.spawn_nodes(&[0]);
    chain.wait_for_change(0, |_| true);
    chain.workspace.spawn(&format_approval(170)).assert_exit(1, "may still count");
}

#[test]
fn joiner_drains_only_before_its_attestation_and_then_does_not_attest() {
    let mut chain = Chain::start();
    chain.start_joiners(&[4, 5]);
    chain.wait_until_ready(5, Role::Follower);
    chain.workspace.run_until_success("drain --config node-5/config.toml");
    chain.approve_change(&[0, 1, 2, 3, 4, 5], "");
    let status = chain.wait_for_missing_attestations(1);
    chain.wait_for_change(5, |later| later.height > status.height + 15);
    chain.wait_for_missing_attestations(1);
    chain.workspace.spawn("drain --config node-4/config.toml").assert_exit(1, "this follower's attestation");
    run_undisturbed_trial(|| chain.workspace.spawn("drain --config node-5/config.toml")).assert_exit(0, "");

    // A restarted joiner whose replay fails cannot know of its attestation.
    chain.kill_nodes(&[4]);
    chain.run_program("mkdir node-4/data/ceremony.approval");
    chain.spawn_nodes(&[4]);
    chain.wait_until_ready(4, Role::Follower);
    chain
        .workspace
        .spawn("drain --config node-4/config.toml")
        .assert_exit(1, "has evaluated no recent block");
    chain.run_program("rmdir node-4/data/ceremony.approval");
    chain.workspace.run("drain --config node-5/config.toml --undo");
    chain.wait_for_next_epoch(&[0, 1, 2, 3, 4, 5]);
}

#[test]
fn drain_counts_a_frozen_joiner_as_absent() {
    let mut chain = Chain::start();
    chain.start_joiners(&[4, 5, 6]);
    chain.wait_until_ready(6, Role::Follower);
    run_undisturbed_trial(|| chain.workspace.spawn("drain --config node-6/config.toml")).assert_exit(0, "");
    chain.approve_change(&[0, 4, 5, 6], "");
    chain.wait_for_missing_attestations(1);
    chain.send_signal(4, Signal::STOP);
    assert_next_set_fails_drain(&chain);
}

fn assert_next_set_fails_drain(chain: &Chain) {
    // On a busy machine, a trial can also fail for its rate.
    wait_for("the refusal for the next set", || {
        let mut command = chain.workspace.spawn("drain --config node-0/config.toml");
        command.assert_exit(1, "");
        command.read_stderr().contains("with 2 running validators, where finality needs 3").then_some(())
    });
}

/// Starts four validators and `joiner_count` joiners with the ledger, and also returns its command.
fn start_ledger_chain(joiner_count: usize) -> (Chain, String) {
    let mut chain = Chain::new();
    let application_genesis = r#"{"chain_id": "ledger", "app_state": {"accounts": []}}"#;
    std::fs::write(chain.workspace.get_path("app.json"), application_genesis).unwrap();
    chain.create_genesis("--block-interval-ms 200 --application-genesis app.json");
    (4..4 + joiner_count).for_each(|node| chain.generate_keys(node, ""));
    let command = format!("{EXECUTABLE}-ledger serve --address {{address}} --directory {{directory}}");
    for node in 0..4 + joiner_count {
        let options = match node {
            0..4 => format!("--share shares/share-{node}.key"),
            _ => format!("--upstream {}", chain.get_url(1)),
        };
        chain.initialize_node(node, &format!("--application-genesis app.json {options}"));
        chain.set_application_command(node, &command);
        chain.spawn_nodes(&[node]);
    }
    chain.wait_for_members();
    (chain, command)
}

#[test]
fn change_waits_for_the_application_of_a_present_member() {
    let (mut chain, command) = start_ledger_chain(1);
    chain.kill_nodes(&[3]);
    chain.edit_file(3, "config.toml", |text| text.replace(&command, "sleep 600"));
    chain.spawn_nodes(&[3]);
    chain.wait_until_ready(4, Role::Follower);
    chain.approve_change(&[0, 1, 3, 4], "");
    let status = chain.wait_for_missing_attestations(1);
    chain.wait_for_change(3, |later| later.height > status.height + 15);
    chain.wait_for_missing_attestations(1);

    chain.kill_nodes(&[3]);
    chain.edit_file(3, "config.toml", |text| text.replace("sleep 600", &command));
    chain.spawn_nodes(&[3]);
    chain.wait_for_next_epoch(&[0, 1, 3, 4]);
}

#[test]
fn drain_counts_a_joiner_without_application_as_absent() {
    let (mut chain, command) = start_ledger_chain(3);
    chain.wait_until_ready(6, Role::Follower);
    chain.workspace.run_until_success("drain --config node-6/config.toml");
    chain.approve_change(&[0, 4, 5, 6], "");
    chain.wait_for_missing_attestations(1);
    chain.kill_nodes(&[4]);
    chain.edit_file(4, "config.toml", |text| text.replace(&command, "sleep 600"));
    chain.spawn_nodes(&[4]);
    chain.wait_for_change(4, |status| status.change.is_some());
    assert_next_set_fails_drain(&chain);

    chain.kill_nodes(&[4]);
    chain.edit_file(4, "config.toml", |text| text.replace("sleep 600", &command));
    chain.spawn_nodes(&[4]);
    chain.workspace.run_until_success("drain --config node-0/config.toml");
}

#[test]
fn validator_with_an_empty_disk_attests_for_its_new_transport_key() {
    let mut chain = Chain::start();
    chain.kill_nodes(&[3]);
    chain.generate_keys(4, "");
    chain.run_program("mv node-4/transport.key node-3/transport.key");
    chain.run_program("rm -r node-3/data");
    chain.generate_keys(3, "--keep-keys");
    chain.edit_file(3, "config.toml", |text| format!("upstreams = ['{}']\n{text}", chain.get_url(1)));
    chain.spawn_nodes(&[3]);
    chain.wait_until_ready(3, Role::Follower);
    chain.members.pop();
    chain.change_members(&[0, 1, 2, 3], "");
    chain.assert_share_is_used(3);
}

#[test]
fn timeout_of_drain_follows_the_delay_of_the_present_epoch() {
    let mut chain = Chain::start();
    let read_timeout_s = |chain: &Chain| {
        let command = chain.workspace.spawn("drain --config node-0/config.toml");
        let timeout_s = wait_for("the timeout", || {
            command.read_stderr().split_once("timeout_s=")?.1.split_once('\n')?.0.parse::<u64>().ok()
        });
        drop(command);
        chain.workspace.run("drain --config node-0/config.toml --undo");
        timeout_s
    };
    let first_timeout_s = read_timeout_s(&chain);
    chain.change_members(&[0, 1, 2, 3], "--set max_delay_ms=250");
    // 32 views of 5 delays.
    assert_eq!(read_timeout_s(&chain), first_timeout_s + 16);
}
