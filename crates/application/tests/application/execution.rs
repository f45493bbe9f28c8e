//! Blocks, results, proofs and queries with a correct application.

use std::{fs, os::unix::fs::FileExt, pin::pin, time::Duration};

use serde_json::json;
use tiercert_application::{
    ApplicationState, ReadError, RequestError, ResultsError,
    abci::{Request, Response, messages::RequestQuery},
    testing::{GENESIS_TIME_MS, create_transaction, run_future, run_with_timeout},
};
use tiercert_types::{
    Aggregate, Bitmap, Commitments, Epoch, ExecutionProof, Finality, Hash, Header, ResultProof, SKIPPED_CODE,
};

use crate::mock::{Fault, State, start_node, start_node_with, store_block};

#[test]
fn requests_follow_from_the_genesis_and_the_block() {
    let (node, mock) = start_node_with(r#"{"chain_id": "test", "initial_height": "100"}"#, |_, _| {});
    store_block(&node, &["0", "1"]);
    store_block(&node, &[]);
    let status = node.wait_until_executed();
    assert_eq!(
        mock.take_calls(),
        ["Info", "InitChain", "FinalizeBlock 100", "Commit", "FinalizeBlock 101", "Commit"]
    );
    let requests = mock.process.lock().requests.clone();
    let [_, Request::InitChain(init), Request::FinalizeBlock(request), ..] = &requests[..] else {
        panic!("{requests:?}")
    };
    assert_eq!((init.time.unwrap().seconds as u64 * 1000, init.initial_height), (GENESIS_TIME_MS, 100));
    assert_eq!(request.txs, ["0", "1"]);
    assert_eq!(request.hash[..], node.chain.blocks.lock()[&100].as_ref().unwrap().block.hash.0);
    assert_eq!(
        (request.time.unwrap().seconds, request.time.unwrap().nanos),
        (init.time.unwrap().seconds, 500_000_000)
    );
    assert_eq!(request.next_validators_hash[..], node.options.chain_id.0);
    assert_eq!(request.proposer_address[..], Hash::compute(&[&[9; 32]]).0[..20]);
    assert_eq!(request.decided_last_commit, Some(Default::default()));

    let [first, second] = &status.votes[..] else { panic!("{status:?}") };
    assert_eq!(
        (first.previous_hash, second.previous_hash),
        (node.options.chain_id, first.execution.compute_hash())
    );
    assert_eq!((second.execution.app_height, second.execution.height.0, status.retain_height), (101, 2, 100));
}

#[test]
fn result_proof_covers_every_verified_field() {
    let (node, _mock) = start_node();
    store_block(&node, &["0", "5", "1"]);
    node.wait_until_executed();
    assert!(matches!(node.application.read_results(1), Err(ResultsError::Uncertified)));
    store_block(&node, &[]);
    node.certify_blocks();
    let executions = node.chain.executions.lock().values().cloned().collect();
    let metadata = Commitments { executions, ..Commitments::default() }.encode_metadata(&());
    let header = Header {
        metadata_hash: Commitments::decode_metadata(&metadata, Epoch(0)).unwrap().1,
        ..Header::default()
    };
    let preliminary = Aggregate { signers: Bitmap::new(4), signature: Default::default() };
    let finality =
        Finality { block_hash: header.compute_hash(), header, preliminary, full: None, saved: None };
    assert_eq!(ExecutionProof::build(&metadata, finality.clone(), 3), None);
    let execution = ExecutionProof::build(&metadata, finality, 1).unwrap();
    let proof = node.application.read_results(1).unwrap().build_proof(1, execution).unwrap();
    let id = create_transaction("5").compute_id();
    let gas = [i64::MAX.to_be_bytes(), 2_i64.to_be_bytes()].concat();
    let expected_hash =
        Hash::compute(&[b"tiercert/v1/result", &id.0, &[0, 0, 0, 1], &gas, &Hash::compute(&[b"5"]).0]);
    assert_eq!(proof.result.compute_hash(), expected_hash);
    assert!(proof.check_hashes(&create_transaction("0").compute_id()).is_err());

    let is_valid_with = |pointer, value| {
        let mut object = json!(proof);
        *object.pointer_mut(pointer).unwrap() = value;
        serde_json::from_str::<ResultProof>(&object.to_string()).unwrap().check_hashes(&id).is_ok()
    };
    assert!(
        is_valid_with("/unverified/log", json!("other"))
            && is_valid_with("/gas_wanted", json!("9223372036854775807"))
    );
    for pointer in
        ["/code", "/index", "/execution/app_height", "/execution/height", "/execution/transaction_count"]
    {
        assert!(!is_valid_with(pointer, json!(0)) && !is_valid_with(pointer, json!(4)), "{pointer}");
    }
    for pointer in ["/gas_wanted", "/gas_used", "/data", "/execution/app_hash"] {
        assert!(!is_valid_with(pointer, json!("10")), "{pointer}");
    }
    for pointer in [
        "/id",
        "/path/0",
        "/execution/results_root",
        "/execution/protocol_hash",
        "/execution/next_epoch_hash",
        "/execution/execution_hashes/0",
        "/execution/execution_hashes/1",
        "/execution/finality/header/metadata_hash",
    ] {
        assert!(!is_valid_with(pointer, json!("11".repeat(32))), "{pointer}");
    }
}

#[test]
fn skipped_height_executes_without_its_transactions() {
    let (node, mock) =
        start_node_with(r#"{"chain_id": "test"}"#, |options, _| options.settings.skip_heights = vec![1]);
    store_block(&node, &["0", "1"]);
    node.certify_blocks();
    assert_eq!((mock.get_state().height, mock.get_state().counter), (1, 0));
    let results = node.application.read_results(1).unwrap().results;
    let fields =
        results.iter().map(|result| (result.code, result.gas_wanted, result.gas_used, result.data.len()));
    assert_eq!(Vec::from_iter(fields), [(SKIPPED_CODE, 0, 0, 0); 2]);
}

/// Rule 3.
#[test]
fn results_are_stored_before_commit_and_offered_after_it() {
    let (node, mock) = start_node();
    mock.inject_fault("Commit", Fault::Block);
    store_block(&node, &["0"]);
    mock.wait_for_call("Commit");
    assert_eq!(node.application.get_status().votes, []);
    assert_eq!(fs::read_dir(&node.options.results_directory).unwrap().count(), 1);
    mock.resume();
    assert_eq!(node.wait_until_executed().votes.len(), 1);
}

#[test]
fn blocked_application_delays_no_caller_and_is_unready_after_eight_blocks() {
    let (node, mock) = start_node();
    mock.inject_fault("FinalizeBlock 1", Fault::Block);
    (0..8).for_each(|_| store_block(&node, &[]));
    mock.wait_for_call("FinalizeBlock 1");
    assert_eq!(node.check_transaction(&create_transaction("0")), Ok(1));
    store_block(&node, &[]);
    assert_eq!(node.application.get_status().get_state(), ApplicationState::Replaying);
    assert_eq!(node.check_transaction(&create_transaction("1")), Err(RequestError::NotReady.into()));
    assert_eq!(
        run_future(node.application.send_query(Default::default(), RequestQuery::default())),
        Err(RequestError::NotReady)
    );
    mock.resume();
    assert_eq!(node.wait_until_executed().failure_count, 0);
}

#[test]
fn query_waits_for_the_stored_blocks_and_a_proof_for_their_certification() {
    let (node, mock) = start_node();
    let short_timeout = Duration::from_millis(100);
    mock.inject_fault("FinalizeBlock 1", Fault::Block);
    store_block(&node, &["0"]);
    mock.wait_for_call("FinalizeBlock 1");
    let mut query = pin!(node.application.send_query(Default::default(), RequestQuery::default()));
    assert_eq!(run_with_timeout(short_timeout, &mut query), None);
    mock.resume();
    assert_eq!(run_future(query).unwrap().value, "1");

    let request = RequestQuery { prove: true, ..Default::default() };
    let mut query = pin!(node.application.send_query(Default::default(), request.clone()));
    assert_eq!(run_with_timeout(short_timeout, &mut query), None);
    assert_eq!(run_future(node.application.list_snapshots(Default::default())), Ok(Vec::new()));
    node.certify_blocks();
    assert_eq!(run_future(query).unwrap().height, 1);
    assert_eq!(run_future(node.application.list_snapshots(Default::default())).unwrap().len(), 1);

    mock.inject_fault("Query", Fault::Respond(Response::Query(Default::default()).into()));
    assert_eq!(
        run_future(node.application.send_query(Default::default(), request)),
        Err(RequestError::UnprovableHeight(0))
    );
}

#[test]
fn damaged_block_is_executed_after_its_repair() {
    let (node, mock) = start_node();
    store_block(&node, &["0"]);
    node.certify_blocks();
    let block =
        node.chain.blocks.lock().insert(1, Err(ReadError::Unavailable("bad checksum".into()))).unwrap();
    mock.restart_from(State::default());
    crate::mock::wait_for_problem(&node, "app_height 1: the block cannot be read: bad checksum");
    node.chain.blocks.lock().insert(1, block);
    assert_eq!((node.wait_until_executed().problem, mock.get_state().counter), (None, 1));
}

#[test]
fn replay_repairs_damaged_results_and_does_not_grow_the_log() {
    let (mut node, mock) = start_node();
    store_block(&node, &["0"]);
    store_block(&node, &["1"]);
    node.certify_blocks();
    let path = fs::read_dir(&node.options.results_directory).unwrap().next().unwrap().unwrap().path();
    let (intact_bytes, expected) =
        (fs::read(&path).unwrap(), node.application.read_results(2).unwrap().results);
    node = node.restart(|_| mock.restart_from(State::default()));
    node.wait_until_executed();
    assert!(fs::read(&path).unwrap() == intact_bytes);

    // The offset, the length and the checksum in the index entry of height 2, and the `log` of its result.
    for offset in [40, 47, 48, 55, 56, intact_bytes.len() - 18] {
        fs::write(&path, &intact_bytes).unwrap();
        let file = fs::File::options().write(true).open(&path).unwrap();
        file.write_all_at(&[!intact_bytes[offset]], offset as u64).unwrap();
        assert!(matches!(node.application.read_results(2), Err(ResultsError::Missing)), "offset {offset}");
        assert!(node.application.read_results(1).is_ok());
        node = node.restart(|_| mock.restart_from(State::default()));
        node.wait_until_executed();
        assert_eq!(node.application.read_results(2).unwrap().results, expected);
    }
}

#[test]
fn only_certified_results_of_another_node_are_stored_and_a_replay_restores_their_logs() {
    let (mut node, mock) = start_node();
    store_block(&node, &["0"]);
    store_block(&node, &["1", "2"]);
    node.certify_blocks();
    let [other_results, expected] =
        [1, 2].map(|height| node.application.read_results(height).unwrap().results);
    node = node.restart(|options| fs::remove_dir_all(&options.results_directory).unwrap());
    node.wait_until_executed();

    let (mut forged, mut reordered) = (expected.clone(), expected.clone());
    forged[0].code += 1;
    reordered.reverse();
    for results in [forged, reordered, other_results, expected[..1].into(), Vec::new()] {
        assert!(matches!(node.application.restore_results(2, results), Err(ResultsError::Mismatch)));
    }
    assert!(matches!(node.application.restore_results(3, expected.clone()), Err(ResultsError::Uncertified)));
    assert!(!node.application.has_results(2).unwrap());

    let mut fetched = expected.clone();
    fetched[0].unverified.log = "forged".into();
    node.application.restore_results(2, fetched).unwrap();
    let stored = node.application.read_results(2).unwrap().results;
    assert_eq!((stored[0].compute_hash(), &*stored[0].unverified.log), (expected[0].compute_hash(), ""));
    node = node.restart(|_| mock.restart_from(State::default()));
    node.wait_until_executed();
    assert_eq!(node.application.read_results(2).unwrap().results, expected);
}
