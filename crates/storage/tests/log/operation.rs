//! Normal operation, refusals and the pinned format.

use std::{fs, path::Path, thread};

use tiercert_storage::{Error, Limits, Owner, initialize, open, open_with_limits};
use tiercert_types::{
    ByteArray, DurableState, Height, MAX_BLOCK_BYTES, MAX_PAYLOAD_BYTES, Record, ValidatorIndex, View,
};

use crate::{
    fixtures::{CHAIN_ID, Chain, VALIDATOR_INDEX},
    test_log::*,
};

#[test]
fn each_kind_of_read_returns_the_appended_block() {
    let log = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 7);
    let (_writer, reader, _) = log.open();
    for height in 1..=7 {
        let expected = CHAIN.build_final(height);
        assert_eq!(
            reader.read_final_encoded(Height(height)).unwrap(),
            Some(borsh::to_vec(&expected).unwrap())
        );
        let finality = reader.read_finality(Height(height)).unwrap().unwrap();
        assert_eq!((&finality.header, finality.block_hash), (&expected.block.header, expected.block.hash));
        assert_eq!((finality.preliminary, finality.full), (expected.preliminary, Some(expected.full)));
    }
    for height in [Height::ZERO, Height(8), Height::MAX] {
        assert_eq!(reader.read_final(height).unwrap(), None);
    }
    assert_eq!(
        (reader.scrub(Height::ZERO, 1).unwrap(), reader.scrub(Height(2), u64::MAX).unwrap()),
        (Height(2), Height(8))
    );
}

#[test]
fn block_body_is_written_once() {
    let chain = Chain { transaction_count: 500, ..CHAIN };
    let log = TestLog::create(usize::MAX);
    let (mut writer, ..) = log.open();
    let batches = chain.build_batches(1);
    writer.append(&batches[0]).unwrap();
    writer.append(&batches.concat()).unwrap();
    let body_length = chain.build_final(1).block.body.len() as u64;
    assert!((body_length..body_length + 4096).contains(&writer.get_bytes_written()));
}

#[test]
fn blocks_of_the_largest_size_survive_restarts_and_segment_changes() {
    let payload_bytes = MAX_PAYLOAD_BYTES - 12;
    let chain = Chain { transaction_count: MAX_BLOCK_BYTES / MAX_PAYLOAD_BYTES, payload_bytes, ..CHAIN };
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    initialize(directory.path(), CHAIN_ID, VALIDATOR_INDEX).unwrap();
    let open_log = || open(directory.path(), CHAIN_ID, VALIDATOR_INDEX).unwrap();
    // One record at a time as in consensus, and then final blocks alone as in catch-up.
    let (mut model, final_blocks) =
        (DurableState::default(), [1, 2, 3, 4, 5].map(|height| chain.build_final(height)));
    let caught_up = final_blocks[1..].iter().cloned().map(Record::Final).collect();
    for batch in chain.build_batches(1).into_iter().chain([caught_up]) {
        let (mut writer, _, state) = open_log();
        assert!(state == model);
        writer.append(&batch).unwrap();
        writer.sync().unwrap();
        batch.iter().for_each(|record| model.apply(record));
    }
    let (_, reader, state) = open_log();
    assert!(state == model && directory.path().join(get_sealed_name(1)).exists());
    for (height, expected) in (1..).map(Height).zip(final_blocks) {
        assert_eq!(expected.block.body.len(), MAX_BLOCK_BYTES);
        assert!(reader.read_final(height).unwrap() == Some(expected));
    }
}

#[test]
fn concurrent_reads_see_every_appended_height_across_segments() {
    // A real file system, where writes bypass the page cache that reads use.
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let limits = Limits { max_segment_bytes: 64 << 10, ..Limits::default() };
    initialize(directory.path(), CHAIN_ID, VALIDATOR_INDEX).unwrap();
    let (mut writer, reader, _) =
        open_with_limits(directory.path(), CHAIN_ID, VALIDATOR_INDEX, limits).unwrap();
    let appending = thread::spawn(move || {
        (1..=200).for_each(|height| writer.append(&CHAIN.build_batches(height).concat()).unwrap());
    });
    while !appending.is_finished() {
        let height = reader.get_tip_height();
        assert_eq!(
            reader.read_final(height).unwrap(),
            (height > Height::ZERO).then(|| CHAIN.build_final(height.0))
        );
    }
    appending.join().unwrap();
    assert_eq!((reader.get_tip_height(), find_damaged_heights(&reader)), (Height(200), vec![]));
    assert!(directory.path().join(get_sealed_name(3)).exists());
}

#[test]
fn segment_stays_bounded_without_final_blocks() {
    let mut log = TestLog::create(SMALL_SEGMENT_FRAMES);
    log.commit(&(1..1000).map(View).map(Record::Floor).collect::<Vec<_>>());
    assert!(get_data_length(&log.read_file(ACTIVE)) < 4096);
    log.assert_intact();
}

#[test]
fn final_block_that_skips_a_height_is_refused() {
    let log = TestLog::create(usize::MAX);
    let result = log.open().0.append(&[Record::Final(CHAIN.build_final(2))]);
    assert!(matches!(result, Err(Error::HeightGap { height: Height(2), tip_height: Height::ZERO })));
    log.assert_intact();
}

#[test]
fn directory_is_locked_until_the_writer_is_dropped() {
    let log = TestLog::create(usize::MAX);
    let (writer, _reader, _) = log.open();
    assert!(matches!(log.try_open(), Err(Error::Locked { .. })));
    drop(writer);
    log.assert_intact();
}

/// Another host of a network file system sees only the lock of the regular file.
#[test]
fn lock_file_excludes_a_second_writer_in_both_directions() {
    let log = TestLog::create(usize::MAX);
    let (writer, ..) = log.open();
    let lock_file = fs::File::options().write(true).open(log.get_path(LOCK)).unwrap();
    assert!(matches!(lock_file.try_lock(), Err(fs::TryLockError::WouldBlock)));
    drop(writer);
    lock_file.try_lock().unwrap();
    assert!(matches!(log.try_open(), Err(Error::Locked { .. })));
}

#[test]
fn another_chain_or_validator_is_refused_and_changes_nothing() {
    let log = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 3);
    let path = log.directory.path();
    for has_active_segment in [true, false] {
        if !has_active_segment {
            log.remove_file(ACTIVE);
        }
        let snapshot = log.take_snapshot();
        assert!(matches!(open(path, ByteArray([8; 32]), VALIDATOR_INDEX), Err(Error::WrongChain { .. })));
        assert!(matches!(
            open(path, CHAIN_ID, ValidatorIndex(4)),
            Err(Error::WrongValidator {
                found: Owner::GenesisValidator(ValidatorIndex(3)),
                expected: Owner::GenesisValidator(ValidatorIndex(4)),
                ..
            })
        ));
        assert!(matches!(initialize(path, CHAIN_ID, VALIDATOR_INDEX), Err(Error::AlreadyInitialized { .. })));
        assert!(log.take_snapshot() == snapshot);
    }
}

#[test]
fn newer_format_is_refused() {
    let log = TestLog::create(usize::MAX);
    log.write_file(ACTIVE, b"tiercert\x04\0\0\0 followed by an unknown layout");
    assert!(matches!(log.try_open(), Err(Error::NewerFormat { found: 4, .. })));
}

/// The fixture is the directory of `expected` as format version 1 wrote it. It must never be regenerated.
#[test]
fn format_version_1_opens() {
    let mut expected = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 1);
    expected.commit(&[Record::Floor(View(3)), Record::StateLost, Record::Block(CHAIN.build_block(3, 6))]);
    expected.commit(&[Record::Final(CHAIN.build_final(2)), Record::Final(CHAIN.build_final(1))]);
    expected.commit(&CHAIN.build_batches(3)[..2].concat());
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/format-v1");
    let names = [get_sealed_name(1), ACTIVE.to_owned(), INDEX.to_owned()];
    expected.restore_snapshot(&names.map(|name| (name.clone(), fs::read(fixture.join(name)).unwrap())));
    expected.assert_intact();

    let (writer, reader, _) = expected.open();
    crate::pruning::run_pruning_node(writer, &reader, 20).unwrap();
    assert!(
        !expected.get_path(&get_sealed_name(1)).exists() && !expected.get_path(&get_sealed_name(2)).exists()
    );
    assert!(crate::pruning::assert_no_damage(&expected).get_earliest_height().0 > 10);
}
