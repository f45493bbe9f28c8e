//! A log knows that it is a copy, however it was copied, and its first log cannot replace a later one.

use std::{fs, path::Path};

use tiercert_storage::{Error, initialize, open};
use tiercert_types::{DurableState, Record, ValidatorIndex, View};

use crate::{
    fixtures::{CHAIN_ID, VALIDATOR_INDEX},
    test_log::{ACTIVE, CHAIN, TestLog},
};

/// Like `cp -r`, it writes into the files that `destination` already has.
fn copy_files(source: &Path, destination: &Path) {
    fs::create_dir_all(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), destination.join(entry.file_name())).unwrap();
    }
}

fn read_state(path: &Path) -> DurableState {
    open(path, CHAIN_ID, VALIDATOR_INDEX).unwrap().2
}

#[test]
fn copy_stays_one_across_starts_and_segments_until_a_floor() {
    let (log, parent) = (TestLog::create_with_heights(usize::MAX, 2), tempfile::tempdir().unwrap());
    copy_files(log.directory.path(), parent.path());
    for _ in 0..2 {
        let (mut writer, _, state) = open(parent.path(), CHAIN_ID, VALIDATOR_INDEX).unwrap();
        assert_eq!(state, DurableState { is_copy: true, ..log.model.clone() });
        writer.start_segment().unwrap();
    }
    let (mut writer, ..) = open(parent.path(), CHAIN_ID, VALIDATOR_INDEX).unwrap();
    writer.append(&[Record::Floor(View(9))]).unwrap();
    drop(writer);
    assert_eq!(read_state(parent.path()), DurableState { floor: View(9), ..log.model.clone() });
    log.assert_intact();
}

#[test]
fn renamed_directory_is_no_copy_and_a_mark_is_durable() {
    let parent = tempfile::tempdir().unwrap();
    let [original, moved] = ["original", "moved"].map(|name| parent.path().join(name));
    initialize(&original, CHAIN_ID, VALIDATOR_INDEX).unwrap();
    fs::rename(original, &moved).unwrap();
    assert_eq!(read_state(&moved), DurableState::default());
    for is_copy in [true, false] {
        open(&moved, CHAIN_ID, VALIDATOR_INDEX).unwrap().0.set_restored(is_copy).unwrap();
        assert_eq!(read_state(&moved).is_copy, is_copy);
    }
}

#[test]
fn backup_from_before_a_new_segment_is_detected_if_it_is_written_in_place() {
    for deletes_other_files in [false, true] {
        let (log, backup) = (TestLog::create_with_heights(usize::MAX, 2), tempfile::tempdir().unwrap());
        copy_files(log.directory.path(), backup.path());
        log.open().0.start_segment().unwrap();
        for (name, _) in log.take_snapshot() {
            if deletes_other_files && !backup.path().join(&name).exists() {
                log.remove_file(&name);
            }
        }
        copy_files(backup.path(), log.directory.path());
        let state = log.open().2;
        assert_eq!((state.is_copy, state.is_lost), (deletes_other_files, !deletes_other_files));
    }
}

#[test]
fn backup_of_the_first_log_is_a_copy_and_overwrites_no_vote() {
    let parent = tempfile::tempdir().unwrap();
    let [live, backup] = ["live", "backup"].map(|name| parent.path().join(name));
    initialize(&live, CHAIN_ID, VALIDATOR_INDEX).unwrap();
    copy_files(&live, &backup);
    open(&live, CHAIN_ID, VALIDATOR_INDEX).unwrap().0.append(&CHAIN.build_batches(1)[0]).unwrap();
    let expected = read_state(&live);
    assert_eq!((expected.votes.len(), expected.is_copy), (1, false));

    copy_files(&backup, &live);
    assert_eq!(read_state(&live), expected);
    fs::remove_file(live.join(ACTIVE)).unwrap();
    assert!(read_state(&live).is_lost);
    assert!(read_state(&backup).is_copy);
}

#[test]
fn first_log_of_an_earlier_release_counts_as_a_copy() {
    let log = TestLog::create(usize::MAX);
    // Such a header has zeros in place of the origin, which follows the tip's view.
    let mut bytes = log.read_file(ACTIVE);
    for header in bytes[..1024].chunks_mut(512) {
        header[76..506].fill(0);
        let checksum = crc32fast::hash(&header[..506]);
        header[506..510].copy_from_slice(&checksum.to_le_bytes());
    }
    log.write_file(ACTIVE, &bytes);
    assert_eq!(log.open().2, DurableState { is_copy: true, ..DurableState::default() });
}

#[test]
fn initialize_completes_an_interrupted_call_for_the_same_validator() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("first.tmp"), "tier").unwrap();
    for _ in 0..2 {
        initialize(directory.path(), CHAIN_ID, VALIDATOR_INDEX).unwrap();
    }
    let result = initialize(directory.path(), CHAIN_ID, ValidatorIndex(0));
    assert!(matches!(result, Err(Error::AlreadyInitialized { .. })));
    assert_eq!(read_state(directory.path()), DurableState::default());
}
