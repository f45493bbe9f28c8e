//! What clients can and cannot cause through queries and snapshots, and an application that stops answering.

use std::{net::IpAddr, pin::pin, time::Duration};

use tiercert_application::{
    ApplicationState, RequestError,
    abci::{
        Response,
        messages::{
            RequestLoadSnapshotChunk, RequestQuery, ResponseException, ResponseListSnapshots,
            ResponseLoadSnapshotChunk, Snapshot,
        },
    },
    testing::{run_future, run_with_timeout},
};
use tiercert_types::ClientId;

use crate::mock::{Fault, start_node, start_node_with_block_interval, store_block, wait_for_problem};

#[test]
fn failed_query_or_snapshot_call_restarts_nothing() {
    let (node, mock) = start_node();
    let client = ClientId::default();
    let exception = || Fault::Respond(Response::Exception(ResponseException { error: "bad".into() }).into());
    for fault in [exception(), Fault::Respond(Response::Commit(Default::default()).into())] {
        mock.inject_fault("Query", fault);
        assert_eq!(
            run_future(node.application.send_query(client, RequestQuery::default())),
            Err(RequestError::NotReady)
        );
        assert!(run_future(node.application.send_query(client, RequestQuery::default())).is_ok());
    }
    mock.inject_fault("ListSnapshots", exception());
    assert_eq!(run_future(node.application.list_snapshots(client)), Err(RequestError::NotReady));
    assert_eq!(run_future(node.application.list_snapshots(client)), Ok(Vec::new()));
    assert_eq!(node.application.get_status().failure_count, 0);
    // Only the response of another type has cost a connection.
    assert_eq!(mock.process.lock().sockets.len(), 5);
}

#[test]
fn only_a_chunk_of_a_listed_snapshot_is_loaded() {
    let (node, mock) = start_node();
    store_block(&node, &[]);
    node.certify_blocks();
    node.wait_until(|status| status.has_verified(1));
    let load_chunk = |height, format, chunk| {
        let snapshots = vec![Snapshot { height: 1, format: 2, chunks: 3, ..Default::default() }];
        mock.inject_fault(
            "ListSnapshots",
            Fault::Respond(Response::ListSnapshots(ResponseListSnapshots { snapshots }).into()),
        );
        let request = RequestLoadSnapshotChunk { height, format, chunk };
        run_future(node.application.load_snapshot_chunk(ClientId::default(), request)).unwrap()
    };
    let response = Response::LoadSnapshotChunk(ResponseLoadSnapshotChunk { chunk: "chunk".into() });
    mock.inject_fault("LoadSnapshotChunk", Fault::Respond(response.into()));
    for (height, format, chunk) in [(1 << 63, 2, 0), (0, 2, 0), (1, 1, 0), (1, 2, 3)] {
        assert_eq!(load_chunk(height, format, chunk), "");
    }
    assert_eq!(load_chunk(1, 2, 2), "chunk");
}

#[test]
fn heavy_client_neither_displaces_nor_precedes_a_light_one() {
    let (node, mock) = start_node();
    let [heavy, light] = [1, 2].map(|host| ClientId::from(IpAddr::from([10, 0, 0, host])));
    let build_query = |path: &str| RequestQuery { path: path.into(), height: 1, ..Default::default() };
    mock.inject_fault("Query", Fault::Block);
    let mut queries =
        Vec::from_iter((0..400).map(|_| Box::pin(node.application.send_query(heavy, build_query("heavy")))));
    let refusal_count =
        queries.iter_mut().filter_map(|query| run_with_timeout(Duration::from_millis(1), query)).count();
    assert!(refusal_count > 0);
    mock.wait_for_call("Query");
    let mut query = pin!(node.application.send_query(light, build_query("light")));
    assert_eq!(run_with_timeout(Duration::from_millis(300), &mut query), None);
    mock.process.lock().requests.clear();
    mock.resume();
    assert!(run_future(query).is_ok());
    let is_light = |request: &_| format!("{request:?}").contains("light");
    assert!(mock.process.lock().requests.iter().take(2).any(is_light));
}

#[test]
fn application_that_does_not_finish_a_block_is_not_ready() {
    let (node, mock) = start_node_with_block_interval();
    mock.inject_fault("FinalizeBlock 1", Fault::Block);
    store_block(&node, &[]);
    assert_eq!(
        wait_for_problem(&node, "has not committed app_height 1").get_state(),
        ApplicationState::Replaying
    );
    mock.resume();
    assert_eq!(node.wait_until_executed().problem, None);
}

#[test]
fn execution_continues_after_the_results_directory_is_deleted() {
    let (node, _mock) = start_node();
    store_block(&node, &["0"]);
    node.wait_until_executed();
    std::fs::remove_dir_all(&node.options.results_directory).unwrap();
    store_block(&node, &["1"]);
    assert_eq!(node.wait_until_executed().failure_count, 0);
    assert_eq!([1, 2].map(|app_height| node.application.has_results(app_height).unwrap()), [false, true]);
}
