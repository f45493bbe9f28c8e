//! The restoration of a snapshot of three chunks.

use std::time::Duration;

use tiercert_application::{
    ApplicationCommand, RestoreError, Restorer,
    abci::{
        Response,
        messages::{ResponseApplySnapshotChunk, response_apply_snapshot_chunk::Result as ChunkResult},
    },
    testing::create_options,
};
use tiercert_types::SnapshotInfo;
use tokio::time::timeout;

use crate::mock::{Fault, Fixture, SNAPSHOT_HEIGHT, start_mock};

const CERTIFIED_HASH: [u8; 32] = [7; 32];

async fn connect_restorer() -> (Restorer, Fixture) {
    let (options, mock) = start_mock(r#"{"chain_id": "test"}"#);
    (Restorer::connect(&options).await.unwrap(), mock)
}

/// Without `app_hash`, the download of the last chunk fails.
async fn restore_snapshot(restorer: &mut Restorer, app_hash: Option<[u8; 32]>) -> Result<(), RestoreError> {
    let app_height = SNAPSHOT_HEIGHT as u64;
    let snapshot =
        SnapshotInfo { app_height, format: 1, chunk_count: 3, hash: Vec::new(), metadata: Vec::new() };
    let fetch_chunk =
        async |index| if index < 2 { Ok(vec![0]) } else { app_hash.map(Vec::from).ok_or("timeout".into()) };
    restorer.restore_snapshot(&snapshot, &CERTIFIED_HASH, "source", fetch_chunk).await
}

fn answer_second_chunk(mock: &Fixture, result: ChunkResult, refetch_chunks: &[u32]) {
    let response = ResponseApplySnapshotChunk {
        result: result as i32,
        refetch_chunks: refetch_chunks.into(),
        ..Default::default()
    };
    mock.inject_fault("Chunk 1", Fault::Respond(Box::new(Response::ApplySnapshotChunk(response))));
}

#[tokio::test]
async fn false_snapshot_that_the_application_accepts_is_refused() {
    let (mut restorer, _mock) = connect_restorer().await;
    let result = restore_snapshot(&mut restorer, Some([8; 32])).await;
    assert!(
        matches!(&result, Err(RestoreError::Failed(cause)) if cause.contains("is not the certified one")),
        "{result:?}"
    );
}

#[tokio::test]
async fn failed_download_is_followed_by_a_new_offer() {
    let (mut restorer, mock) = connect_restorer().await;
    assert!(matches!(restore_snapshot(&mut restorer, None).await, Err(RestoreError::Unavailable(_))));
    mock.take_calls();
    restore_snapshot(&mut restorer, Some(CERTIFIED_HASH)).await.unwrap();
    assert_eq!(mock.take_calls(), ["OfferSnapshot", "Chunk 0", "Chunk 1", "Chunk 2", "Info"]);
}

#[tokio::test]
async fn every_answer_to_a_chunk_is_obeyed() {
    for (result, refetch_chunks, expected) in [
        (ChunkResult::Retry, &[][..], "Chunk 1, Chunk 2, Info: Ok"),
        (ChunkResult::Accept, &[0], "Chunk 0, Chunk 2, Info: Ok"),
        (ChunkResult::RetrySnapshot, &[], "OfferSnapshot, Chunk 0, Chunk 1, Chunk 2, Info: Ok"),
        (ChunkResult::RejectSnapshot, &[], ": Err(Rejected"),
        (ChunkResult::Abort, &[], ": Err(Failed"),
    ] {
        let (mut restorer, mock) = connect_restorer().await;
        answer_second_chunk(&mock, result, refetch_chunks);
        let result = restore_snapshot(&mut restorer, Some(CERTIFIED_HASH)).await;
        let actual = format!("{}: {result:?}", mock.take_calls()[3..].join(", "));
        assert!(actual.starts_with(expected), "{actual}");
    }
}

#[tokio::test]
async fn endless_retries_end_with_a_rejection() {
    let (mut restorer, mock) = connect_restorer().await;
    (0..9).for_each(|_| answer_second_chunk(&mock, ChunkResult::Retry, &[]));
    assert!(matches!(
        restore_snapshot(&mut restorer, Some(CERTIFIED_HASH)).await,
        Err(RestoreError::Rejected(_))
    ));
}

#[tokio::test]
async fn child_may_take_long_before_it_listens() {
    let directory = tempfile::tempdir().unwrap();
    let mut options = create_options(directory.path(), r#"{"chain_id": "test"}"#);
    options.command =
        Some(ApplicationCommand::parse("sleep 1000", &options.address, directory.path()).unwrap());
    tokio::time::pause();
    assert!(timeout(Duration::from_secs(60), Restorer::connect(&options)).await.is_err());
}
