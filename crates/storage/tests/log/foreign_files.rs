//! Files that the writer did not produce are neither trusted nor destroyed.

use std::fs;

use tiercert_storage::{Error, initialize, open_with_limits};
use tiercert_types::{ByteArray, Height, ValidatorIndex};

use crate::{
    fixtures::{CHAIN_ID, VALIDATOR_INDEX},
    test_log::*,
};

fn assert_content_kept(log: &TestLog, bytes: &[u8]) {
    assert!(log.take_snapshot().iter().any(|(_, content)| content == bytes), "no file has the content");
}

#[test]
fn file_with_a_numeric_name_neither_outranks_the_active_segment_nor_is_overwritten() {
    for name in ["20270108.log", "+7.log", "1799431821.log", &get_sealed_name(2), &get_sealed_name(3)] {
        for content_index in 0..3 {
            let mut log = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 3);
            let contents = [Vec::new(), b"validator started\n".to_vec(), log.read_file(&get_sealed_name(1))];
            log.write_file(name, &contents[content_index]);
            log.assert_intact();
            (4..10).for_each(|height| log.commit(&CHAIN.build_batches(height).concat()));
            log.remove_file(INDEX);
            log.assert_intact();
            assert_content_kept(&log, &contents[content_index]);
        }
    }
}

#[test]
fn unusable_active_and_next_segments_are_kept() {
    let log = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 5);
    let (mut headerless, outdated) = (log.read_file(ACTIVE), log.read_file(&get_sealed_name(1)));
    headerless[..1024].fill(0x5A);
    let (outdated, next) = ([outdated, vec![0; 64]].concat(), [&headerless[..], b"next"].concat());
    for bytes in [&headerless, &outdated] {
        log.write_file(ACTIVE, bytes);
        log.write_file("next.tmp", &next);
        assert!(log.open().2.is_lost);
    }
    [headerless, outdated, next].iter().for_each(|bytes| assert_content_kept(&log, bytes));
}

#[test]
fn directory_with_a_quarantined_log_gets_no_first_log() {
    let log = TestLog::create(usize::MAX);
    log.write_file(ACTIVE, b"damaged");
    drop(log.open());
    log.remove_file(ACTIVE);
    let result = initialize(log.directory.path(), CHAIN_ID, VALIDATOR_INDEX);
    assert!(matches!(result, Err(Error::AlreadyInitialized { .. })));
}

/// The other log has the same records at the same offsets, so only the segment header tells them apart.
#[test]
fn sealed_segment_of_another_chain_or_validator_is_never_served() {
    for (chain_id, index) in [(ByteArray([8; 32]), VALIDATOR_INDEX), (CHAIN_ID, ValidatorIndex(4))] {
        let (log, other_directory) =
            (TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 5), tempfile::tempdir().unwrap());
        initialize(other_directory.path(), chain_id, index).unwrap();
        let (mut writer, ..) = open_with_limits(other_directory.path(), chain_id, index, log.limits).unwrap();
        (1..=3).for_each(|height| writer.append(&CHAIN.build_batches(height).concat()).unwrap());

        let (_, reader, _) = log.open();
        fs::copy(other_directory.path().join(get_sealed_name(1)), log.get_path(&get_sealed_name(1))).unwrap();
        assert_eq!(find_damaged_heights(&reader), [Height(1), Height(2)]);
        assert!(matches!(log.try_open(), Err(Error::WrongChain { .. } | Error::WrongValidator { .. })));
    }
}

/// A directory in its place fails for every user, as a missing permission does for all but root.
#[test]
fn segment_that_cannot_be_opened_is_damage_and_the_scrub_continues_behind_it() {
    let log = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 9);
    let (_, reader, _) = log.open();
    [1, 3].iter().for_each(|&number| log.remove_file(&get_sealed_name(number)));
    fs::create_dir(log.get_path(&get_sealed_name(1))).unwrap();
    assert_eq!(reader.scrub(Height(1), u64::MAX).unwrap(), Height(10));
    assert_eq!(reader.get_damaged_heights(), [1, 2, 5, 6].map(Height));
    assert!(matches!(log.try_open(), Err(Error::Io { .. })));
}
