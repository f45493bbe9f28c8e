//! Crashes, restarts, lost data and divergence.

use std::{fs, thread, time::Duration};

use tiercert_application::{
    ApplicationState, ReadError, RequestError, ResultsError,
    abci::{
        Response,
        messages::{ExecTxResult, RequestQuery, ResponseException, ResponseFinalizeBlock},
    },
    testing::{TestNode, create_transaction, run_future},
};
use tiercert_types::{Execution, Hash};

use crate::mock::{Fault, State, start_node, start_node_with, store_block, wait_for_problem};

/// Long enough for several reconnections.
const QUIET_TIME: Duration = Duration::from_millis(300);

#[test]
fn crash_at_any_call_commits_each_block_once() {
    let run_chain = |fault: Option<(&'static str, Fault)>| {
        let (node, mock) = start_node_with(r#"{"chain_id": "test"}"#, |_, mock| {
            fault.into_iter().for_each(|(call, fault)| mock.inject_fault(call, fault))
        });
        while node.check_transaction(&create_transaction("0")).is_err() {
            node.wait_until_executed();
        }
        store_block(&node, &[]);
        mock.wait_for_call("Recheck 0");
        while run_future(node.application.send_query(Default::default(), RequestQuery::default())).is_err() {
            node.wait_until_executed();
        }
        store_block(&node, &["0", "1"]);
        (node.wait_until_executed().votes, mock.get_state())
    };
    let expected = run_chain(None);
    assert_eq!((expected.0.len(), expected.1.counter), (2, 2));
    for call in
        ["Info", "InitChain", "New 0", "FinalizeBlock 1", "Commit", "Recheck 0", "Query", "FinalizeBlock 2"]
    {
        for fault in [Fault::CrashBefore, Fault::CrashAfter] {
            assert_eq!(run_chain(Some((call, fault))), expected, "after a crash at {call}");
        }
    }
}

#[test]
fn restarted_node_offers_its_uncertified_executions_without_repeating_them() {
    let (node, mock) = start_node();
    store_block(&node, &["0"]);
    node.certify_blocks();
    store_block(&node, &["1"]);
    store_block(&node, &["2"]);
    let expected = node.wait_until_executed().votes;
    let node = node.restart(|_| drop(mock.take_calls()));
    assert_eq!((node.wait_until_executed().votes, mock.take_calls()), (expected, vec!["Info".into()]));
}

#[test]
fn application_ahead_of_a_lost_data_directory_waits_for_its_height() {
    let (node, mock) = start_node();
    (0..3).for_each(|index| store_block(&node, &[&index.to_string()]));
    node.certify_blocks();
    let TestNode { application, chain, options } = node;
    drop(application);
    fs::remove_dir_all(&options.results_directory).unwrap();
    mock.take_calls();

    let node = TestNode::start(options, Default::default());
    wait_for_problem(
        &node,
        "is at app_height 3, whose results this node lacks, and the certified app_height was 0",
    );
    node.chain.blocks.lock().clone_from(&chain.blocks.lock());
    store_block(&node, &["3"]);
    thread::sleep(QUIET_TIME);
    assert_eq!(node.application.get_status().get_state(), ApplicationState::Replaying);
    node.chain.executions.lock().clone_from(&chain.executions.lock());
    node.report_progress();
    assert_eq!(node.wait_until_executed().votes[0].previous_hash, chain.executions.lock()[&3].compute_hash());
    assert_eq!(mock.take_calls(), ["Info", "FinalizeBlock 4", "Commit"]);
    assert!(matches!(node.application.read_results(3), Err(ResultsError::Missing)));
}

/// Rule 2.
#[test]
fn process_that_failed_in_a_block_gets_no_further_call() {
    let finalize = |result_count, app_hash_bytes| {
        let (tx_results, app_hash) =
            (vec![ExecTxResult::default(); result_count], vec![0; app_hash_bytes].into());
        Response::FinalizeBlock(ResponseFinalizeBlock { tx_results, app_hash, ..Default::default() })
    };
    for (response, expected_text) in [
        (finalize(0, 32), "at app_height 1, FinalizeBlock returned 0 results, expected 1"),
        (finalize(1, 129), "app_hash of 129 bytes"),
        (Response::Exception(ResponseException { error: "disk full".into() }), "exception: disk full"),
        (Response::Commit(Default::default()), "does not match its request"),
        (Response::Flush(Default::default()), "does not match its request"),
    ] {
        let (node, mock) = start_node();
        mock.inject_fault("FinalizeBlock 1", Fault::Respond(response.into()));
        store_block(&node, &["0"]);
        assert_eq!(wait_for_problem(&node, expected_text).get_state(), ApplicationState::Disconnected);
        thread::sleep(QUIET_TIME);
        assert_eq!(mock.take_calls(), ["Info", "InitChain", "FinalizeBlock 1"]);
        mock.restart();
        assert_eq!((node.wait_until_executed().votes.len(), mock.get_state().counter), (1, 1));
    }
}

/// Rule 5.
#[test]
fn execution_that_differs_from_the_certified_one_is_not_served() {
    for field in ["app_hash", "results_root"] {
        let (node, mock) = start_node();
        store_block(&node, &["0"]);
        let (own, other_hash) =
            (node.wait_until_executed().votes.remove(0).execution, Hash::compute(&[b"other"]));
        let (own_hash, certified) = match field {
            "app_hash" => {
                (mock.get_state().app_hash, Execution { app_hash: other_hash.0.to_vec().into(), ..own })
            }
            _ => (own.results_root, Execution { results_root: other_hash, ..own }),
        };
        node.chain.executions.lock().insert(1, certified);
        store_block(&node, &["1"]);
        for height in [1, 0] {
            let query = node
                .application
                .send_query(Default::default(), RequestQuery { height, ..Default::default() });
            assert_eq!(run_future(query), Err(RequestError::NotReady));
        }
        let expected_text =
            format!("app_height 1: its {field} is {own_hash}, and the certified one is {other_hash}");
        let status = wait_for_problem(&node, &expected_text);
        assert_eq!(
            (status.get_state(), status.votes.len(), mock.get_state().height),
            (ApplicationState::Diverged, 0, 1)
        );
        assert_eq!(node.application.read_results(1).is_ok(), field == "app_hash");
    }
}

#[test]
fn wrong_state_is_refused_until_it_is_restored() {
    let (node, mock) = start_node();
    store_block(&node, &["0"]);
    node.certify_blocks();
    let backup = mock.get_state();
    store_block(&node, &["1"]);
    node.certify_blocks();
    let expected = mock.get_state();

    mock.restart_from(State { app_hash: Hash::default(), ..backup });
    wait_for_problem(&node, "diverged at app_height 1: its app_hash");
    // The wrong result of a certified block is neither committed nor stored.
    mock.restart_from(State { counter: 7, ..backup });
    wait_for_problem(&node, "diverged at app_height 2: its results_root");
    assert_eq!((mock.get_state().height, node.application.read_results(2).unwrap().results[0].code), (1, 0));
    mock.restart_from(backup);
    assert_eq!((node.wait_until_executed().problem, mock.get_state()), (None, expected));
}

#[test]
fn rollback_replaces_the_uncertified_results() {
    let (node, mock) = start_node();
    store_block(&node, &["0"]);
    store_block(&node, &["1"]);
    let old_votes = node.wait_until_executed().votes;
    let node = node.restart(|options| {
        options.settings.skip_heights = vec![1];
        mock.restart_from(State::default());
    });
    assert_ne!(node.wait_until_executed().votes[1], old_votes[1]);
    node.certify_blocks();
    assert_eq!(node.application.read_results(2).unwrap().results[0].code, 1);
}

#[test]
fn pruned_block_stops_the_replay() {
    let (node, mock) = start_node();
    store_block(&node, &[]);
    node.certify_blocks();
    node.chain.blocks.lock().insert(1, Err(ReadError::Pruned));
    mock.restart_from(State::default());
    wait_for_problem(&node, "app_height 1 is pruned");
    node.wait_until(|status| status.get_state() == ApplicationState::Disconnected);
    assert_eq!(mock.get_state().height, 0);
}
