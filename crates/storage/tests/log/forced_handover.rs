//! The records of a forced handover, and which logs its last block makes current.

use std::{path::Path, sync::Arc};

use tiercert_storage::{Writer, open};
use tiercert_types::{
    Block, BlockKind, ByteArray, Commitments, DurableState, Epoch, FinalBlock, ForceApproval, ForceData,
    ForceReport, Hash, Height, LoggedReport, Record,
};

use crate::{
    copies::copy_files,
    epochs::build_epoch_start,
    fixtures::{CHAIN_ID, VALIDATOR_INDEX},
    test_log::*,
};

const NONCE: Hash = ByteArray([9; 32]);

/// A last block at height 4 that lists `nonce`, and the entry after it.
fn build_handover(nonce: Hash) -> [Record; 2] {
    let (start, stored) = (build_epoch_start(1, 4), CHAIN.build_final(4));
    let report = ForceReport { nonce, ..ForceReport::default() };
    let data = ForceData::new(&[report], &start.info).encode();
    let metadata = Commitments::new(BlockKind::Regular, &data).encode_metadata(&());
    let block = Arc::new(Block::seal_runs(stored.block.header.clone(), metadata, &[], &data));
    [Record::Final(FinalBlock { block, ..stored }), Record::EpochStart(start)]
}

fn commit_records(mut writer: Writer, records: &[Record]) {
    writer.append(records).and_then(|()| writer.sync()).unwrap();
}

/// Returns whether the log in `path` may take the second path after the handover.
fn can_resume_after_handover(path: &Path, floor_path: Option<&Path>, listed_nonce: Hash) -> bool {
    let (mut writer, ..) = open(path, CHAIN_ID, VALIDATOR_INDEX).unwrap();
    floor_path.inspect(|path| _ = writer.attach_floor_file(path.into()).unwrap());
    commit_records(writer, &build_handover(listed_nonce));
    let DurableState { epoch, report, is_lost, is_copy, .. } =
        open(path, CHAIN_ID, VALIDATOR_INDEX).unwrap().2;
    assert_eq!((epoch, report), (Epoch(1), None));
    !is_lost && !is_copy
}

fn create_reported_log() -> TestLog {
    let mut log = TestLog::create_with_heights(usize::MAX, 3);
    log.commit(&[Record::StateLost, Record::Report(Some(NONCE))]);
    log
}

#[test]
fn report_and_approval_outlast_segments() {
    let (mut log, approval) = (create_reported_log(), ForceApproval { height: Height(4), block_hash: NONCE });
    log.commit(&[Record::Endorsement(approval), Record::Approval(approval)]);
    for _ in 0..2 {
        assert_eq!(
            log.open().2.report,
            Some(LoggedReport { nonce: Some(NONCE), endorsement: Some(approval), approval: Some(approval) })
        );
        log.open().0.start_segment().unwrap();
    }
    log.assert_intact();
}

#[test]
fn only_the_listed_nonce_makes_a_lost_log_current() {
    let can_resume = |nonce| can_resume_after_handover(create_reported_log().directory.path(), None, nonce);
    assert_eq!([NONCE, Hash::default()].map(can_resume), [true, false]);
}

#[test]
fn copy_that_has_reported_becomes_current_and_a_copy_of_it_does_not() {
    let log = TestLog::create_with_heights(usize::MAX, 3);
    let [first, second, third] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    copy_files(log.directory.path(), first.path());
    commit_records(open(first.path(), CHAIN_ID, VALIDATOR_INDEX).unwrap().0, &[Record::Report(Some(NONCE))]);
    [&second, &third].into_iter().for_each(|copy| copy_files(first.path(), copy.path()));
    // A new segment restates the report, which must not make the copy an original.
    open(third.path(), CHAIN_ID, VALIDATOR_INDEX).unwrap().0.start_segment().unwrap();
    let results = [first, second, third].map(|copy| can_resume_after_handover(copy.path(), None, NONCE));
    assert_eq!(results, [true, false, false]);
}

/// The lost segment was that of the next epoch, and may have held votes.
#[test]
fn loss_of_the_active_segment_voids_the_nonce() {
    let mut log = create_reported_log();
    log.commit(&build_handover(NONCE));
    log.remove_file(ACTIVE);
    assert_eq!(log.open().2.epoch, Epoch::ZERO);
    assert!(!can_resume_after_handover(log.directory.path(), None, NONCE));
}

#[test]
fn floor_file_voids_the_nonce_after_a_rollback_from_the_next_epoch() {
    let (log, parent) = (create_reported_log(), tempfile::tempdir().unwrap());
    let (snapshot, floor_path) = (log.take_snapshot(), parent.path().join("floor"));
    for expected in [true, false] {
        assert_eq!(can_resume_after_handover(log.directory.path(), Some(&floor_path), NONCE), expected);
        log.restore_snapshot(&snapshot);
    }
}

#[test]
fn floor_file_shows_a_rollback_to_before_the_report() {
    let (log, parent) = (TestLog::create_with_heights(usize::MAX, 3), tempfile::tempdir().unwrap());
    let run_validator = |records: &[Record]| {
        let (mut writer, ..) = log.open();
        let is_outdated = writer.attach_floor_file(parent.path().join("floor")).unwrap();
        commit_records(writer, records);
        is_outdated
    };
    let snapshot = log.take_snapshot();
    assert!(!run_validator(&[Record::Report(Some(NONCE))]));
    log.restore_snapshot(&snapshot);
    assert!(run_validator(&[]));
}
