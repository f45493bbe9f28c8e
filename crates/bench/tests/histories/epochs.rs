//! Histories in which the validator index of a node changes.

use std::sync::Arc;

use tiercert_bench::{Recording, history::Event};
use tiercert_crypto::testing::TestChain;
use tiercert_types::{Genesis, Level};

use crate::support::{Run, SLOT_US};

/// By validator index. Validators 0 and 1 sign every saved certificate.
const NEXT_NODES: [usize; 4] = [6, 5, 4, 3];

/// Returns a run of 7 nodes. Epoch 1 has `NEXT_NODES`, and the heights 3 to 6.
fn create_run() -> Run {
    let chain = TestChain::new(7, 1);
    let mut next = chain.create_successor(NEXT_NODES.len());
    let mut genesis = Genesis::clone(&next.genesis);
    for (index, node) in NEXT_NODES.into_iter().enumerate() {
        genesis.validators[index].vote_key = chain.genesis.validators[node].vote_key;
        next.vote_secrets[index] = chain.vote_secrets[node].clone();
    }
    next.genesis = Arc::new(genesis);
    Run::with_epochs(&[(chain, &[0, 1]), (next, &[2, 3, 4, 5])])
}

#[test]
fn certificates_of_a_later_epoch_need_its_valid_proof() {
    let mut run = create_run();
    run.assert_no_violation();
    for event in &mut run.history.events {
        if let Event::Epoch(proof) = event {
            proof.vote_keys.swap(2, 3);
        }
    }
    run.assert_violation("P2", "the proof of epoch 1 does not verify");
    run.history.events.retain(|event| !matches!(event, Event::Epoch(_)));
    run.assert_violation("P3", "height 3 at level preliminary");
}

#[test]
fn store_votes_and_holders_are_those_of_the_epoch_of_the_certificate() {
    let mut run = create_run();
    (0..5).for_each(|node| run.shorten_disk(node, 2));
    run.assert_no_violation();
    run.shorten_disk(0, 6);
    run.shorten_disk(5, 5);
    run.assert_violation("P4", "validator 5 signed height 6 as saved");
    run.assert_violation("P4", "found on 1 disks, not on 2");
    run.shorten_disk(1, 1);
    run.assert_violation("P4", "validator 1 signed height 2 as saved");
}

#[test]
fn a_quorum_consists_of_the_members_of_the_present_epoch() {
    let kill_nodes = |targets: &[u32]| {
        let mut run = create_run();
        run.inject_fault(r#"{ kind = "kill", target.count = 0 }"#, targets, 2 * SLOT_US, None);
        run
    };
    kill_nodes(&[0, 1, 2, 3]).assert_no_violation();
    kill_nodes(&[3, 4]).assert_violation("P5", "became final without a quorum");
}

#[test]
fn an_outage_starts_when_the_last_block_installs_a_set_without_a_quorum() {
    let mut run = create_run();
    run.inject_fault(r#"{ kind = "kill", target.count = 0 }"#, &[3, 4], 0, None);
    assert_eq!(run.get_observation(Level::Full, 2).time_us, 700_000);
    run.assert_violation("P5", "without a quorum since 0.700 s");
}

#[test]
fn an_epoch_with_the_key_of_no_node_is_refused() {
    let mut run = create_run();
    for event in &mut run.history.events {
        if let Event::Epoch(proof) = event {
            proof.vote_keys[0] = Default::default();
        }
    }
    let error = Recording::new(vec![run.history]).err().expect("the recording is invalid");
    assert!(error.to_string().contains("which no node of this run has"), "{error}");
}
