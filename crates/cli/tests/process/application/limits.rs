//! The limits on a block's gas and execution time, and the drain of a validator that the results need.

use std::{fs, thread, time::Duration};

use rustix::process::Signal;
use serde_json::json;
use tiercert_types::{ApplicationState, Level, Transaction};

use super::cluster::{ApplicationCluster, build_transaction};
use crate::support::*;

impl ApplicationCluster {
    /// Returns the status of the submission at validator 0.
    fn submit_transaction(&self, transaction: &Transaction) -> u16 {
        send_request(&self.get_url(0, "/v1/transactions"), Some(&json!(transaction))).0
    }

    /// Submits payloads of 20 bytes until `accepted_count` are accepted. Checks that some get 429, and that the accepted
    /// ones succeed in their order. Returns the transaction counts of their blocks.
    fn apply_overload(&self, prefix: &str, accepted_count: usize) -> Vec<u32> {
        let (mut refusal_count, mut accepted) = (0, Vec::new());
        for number in 0..accepted_count {
            let transaction = build_transaction(&format!("{prefix:10}{number:10}"));
            wait_for("an acceptance", || {
                let status = self.submit_transaction(&transaction);
                refusal_count += usize::from(status == 429);
                (status == 202).then_some(())
            });
            accepted.push(transaction);
            thread::sleep(Duration::from_millis(1));
        }
        assert!(refusal_count > 0);
        self.execute_transaction(0, accepted.last().unwrap(), Level::Full);
        let proofs = Vec::from_iter(accepted.iter().map(|own| self.execute_transaction(0, own, Level::Full)));
        assert!(proofs.is_sorted_by_key(|proof| (proof.execution.height, proof.index)));
        let blocks = proofs.chunk_by(|first, second| first.execution.height == second.execution.height);
        blocks.map(|proofs| proofs[0].execution.transaction_count).collect()
    }
}

#[test]
fn blocks_keep_to_max_block_gas_and_the_excess_is_refused() {
    let nodes = ApplicationCluster::start_test_application(110);
    assert_eq!(nodes.submit_transaction(&build_transaction(&"a".repeat(111))), 413);
    assert_eq!(
        nodes.execute_transaction(0, &build_transaction(&"a".repeat(110)), Level::Full).result.code,
        0
    );
    let counts = nodes.apply_overload("gas", 80);
    assert_eq!(counts.iter().max(), Some(&5), "{counts:?}");
}

#[test]
fn blocks_keep_to_what_the_application_executes_in_a_slot_and_the_excess_is_refused() {
    let nodes = ApplicationCluster::start_test_application(-1);
    // The limit follows two blocks that take longer than 160 ms.
    for round in 0..2 {
        let transactions =
            Vec::from_iter((0..60).map(|number| build_transaction(&format!("slow {round} {number}"))));
        for transaction in &transactions {
            wait_for("an acceptance", || (nodes.submit_transaction(transaction) == 202).then_some(()));
        }
        nodes.execute_transaction(0, &transactions[59], Level::Full);
    }
    let counts = nodes.apply_overload("slow", 300);
    assert!(counts[counts.len() / 2..].iter().all(|&count| count < 32), "{counts:?}");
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
    nodes.cluster.workspace.spawn(&drain).assert_exit(1, "awaited their certified results");
    assert_eq!(nodes.execute_transaction(0, &build_transaction("later"), Level::Saved).result.code, 0);
}
