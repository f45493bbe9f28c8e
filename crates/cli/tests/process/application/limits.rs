//! The limits on a block's gas and execution time, and the drain of a validator that the results need.

use std::fs;

use rustix::process::Signal;
use serde_json::json;
use tiercert_types::{ApplicationState, Level, Transaction};

use super::cluster::{ApplicationCluster, FOLLOWER, build_transaction};
use crate::{drain::run_undisturbed_trial, support::*};

/// What one answer may accept: the five blocks of the pool, and those of the slots of 200 ms that the 2 s of the admission touch.
const MAX_ACCEPTED_BLOCK_COUNT: usize = 5 + 11;

impl ApplicationCluster {
    /// Submits `transactions` in order until validator 0 has accepted all. Returns the number of refusals for overload, and
    /// the most that one answer has accepted.
    fn submit_in_batches(&self, transactions: &[Transaction]) -> (usize, usize) {
        let (mut refusal_count, mut max_accepted_count, mut pending) = (0, 0, transactions);
        while !pending.is_empty() {
            let batch = json!(pending);
            let accepted_count = wait_for("an acceptance", || {
                let (status, body) = send_request(&self.get_url(0, "/v1/transactions/batch"), Some(&batch));
                assert_eq!(status == 429, body["error"]["code"] == "overloaded", "{body}");
                let answers = body.as_array().map_or(std::slice::from_ref(&body), Vec::as_slice);
                refusal_count += answers.iter().filter(|own| own["error"]["code"] == "overloaded").count();
                Some(answers.iter().take_while(|own| own["error"].is_null()).count())
                    .filter(|&count| count > 0)
            });
            (pending, max_accepted_count) =
                (&pending[accepted_count..], max_accepted_count.max(accepted_count));
        }
        (refusal_count, max_accepted_count)
    }

    /// Submits payloads of 20 bytes until `accepted_count` are accepted. Checks that some are refused, and that the
    /// accepted ones succeed in their order. Returns the transaction counts of their blocks.
    fn apply_overload(&self, prefix: &str, accepted_count: usize) -> Vec<u32> {
        let accepted = Vec::from_iter(
            (0..accepted_count).map(|number| build_transaction(&format!("{prefix:10}{number:10}"))),
        );
        // A batch that the chain takes within the 2 s of the admission only waits.
        let (refusal_count, max_accepted_count) = self.submit_in_batches(&accepted);
        self.execute_transaction(0, accepted.last().unwrap(), Level::Full);
        let proofs = Vec::from_iter(accepted.iter().map(|own| self.execute_transaction(0, own, Level::Full)));
        assert!(proofs.is_sorted_by_key(|proof| (proof.execution.height, proof.index)));
        let blocks = proofs.chunk_by(|first, second| first.execution.height == second.execution.height);
        let counts = Vec::from_iter(blocks.map(|proofs| proofs[0].execution.transaction_count));
        assert!(refusal_count > 0, "no submission was refused, with blocks of {counts:?}");
        assert!(
            max_accepted_count <= MAX_ACCEPTED_BLOCK_COUNT * *counts.iter().max().unwrap() as usize,
            "one answer accepted {max_accepted_count}, with blocks of {counts:?}"
        );
        counts
    }
}

#[test]
fn blocks_keep_to_max_block_gas_and_the_excess_is_refused() {
    let nodes = ApplicationCluster::start_test_application(110);
    let oversized = json!(build_transaction(&"a".repeat(111)));
    assert_eq!(nodes.send_with_retries(0, "/v1/transactions", Some(&oversized)).0, 413);
    assert_eq!(
        nodes.execute_transaction(0, &build_transaction(&"a".repeat(110)), Level::Full).result.code,
        0
    );
    let counts = nodes.apply_overload("gas", 160);
    assert_eq!(counts.iter().max(), Some(&5), "{counts:?}");
}

#[test]
fn blocks_keep_to_what_the_application_executes_in_a_slot_and_the_excess_is_refused() {
    let nodes = ApplicationCluster::start_test_application(-1);
    // The limit follows two blocks that take longer than 160 ms.
    for round in 0..2 {
        let transactions =
            Vec::from_iter((0..60).map(|number| build_transaction(&format!("slow {round} {number}"))));
        nodes.submit_in_batches(&transactions);
        // Each proposer has its own limit.
        (0..FOLLOWER)
            .for_each(|index| drop(nodes.execute_transaction(index, &transactions[59], Level::Full)));
    }
    let counts = nodes.apply_overload("slow", 500);
    let mut total_count = 0;
    let mut later_counts = counts.iter().skip_while(|&&count| {
        total_count += count;
        total_count <= 150
    });
    assert!(later_counts.all(|&count| count < 32), "{counts:?}");
}

#[test]
fn drain_fails_and_the_margin_is_0_while_another_application_is_down() {
    let nodes = ApplicationCluster::start_test_application(-1);
    let api_url = nodes.cluster.get_api_url(0);
    wait_for_status(&api_url, |status| status.quorum_margin == Some(1));
    fs::write(nodes.get_path(1, "application.disabled"), "").unwrap();
    nodes.signal_application(1, Signal::KILL);
    nodes.wait_for_state(1, ApplicationState::Disconnected);
    wait_for_status(&api_url, |status| status.quorum_margin == Some(0) && status.down_validators.len() == 1);
    let drain = format!("drain --config {}", nodes.get_path(2, "config.toml").display());
    run_undisturbed_trial(|| nodes.cluster.workspace.spawn(&drain))
        .assert_exit(1, "awaited their certified results");
    assert_eq!(nodes.execute_transaction(0, &build_transaction("later"), Level::Saved).result.code, 0);
}
