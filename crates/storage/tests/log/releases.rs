//! The files of validator 2 of a devnet of each release, after two runs with one payment each. Never regenerate them.

use std::{fs, path::Path};

use tempfile::TempDir;
use tiercert_storage::{Error, FORMAT_VERSION, Reader, SegmentPruner, Writer, open};
use tiercert_types::{DurableState, Hash, Height, Record, ValidatorIndex, View};

use crate::test_log::{ACTIVE, CHAIN, INDEX};

const CHAIN_ID: &str = "ad7de21569001b703855d83dfbb2c01d8a887759d1ea4ce014b2b44a40287380";
const FLOOR: &str = "vote.key.floor";

fn copy_fixture() -> TempDir {
    copy_release_fixture("0.4.0")
}

fn copy_release_fixture(release: &str) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/release-{release}"));
    for entry in fs::read_dir(fixture).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), directory.path().join(entry.file_name())).unwrap();
    }
    directory
}

fn open_log(directory: &TempDir) -> (Writer, Reader, DurableState) {
    open(directory.path(), CHAIN_ID.parse().unwrap(), ValidatorIndex(2)).unwrap()
}

fn read_version(directory: &TempDir) -> u32 {
    u32::from_le_bytes(*fs::read(directory.path().join(ACTIVE)).unwrap()[8..].first_chunk().unwrap())
}

fn assert_history_is_whole(reader: &Reader) {
    let heights = Height(1).iter_through(reader.get_tip_height());
    let blocks = Vec::from_iter(heights.map(|height| reader.read_final(height).unwrap().unwrap().block));
    assert!(blocks.windows(2).all(|pair| pair[1].header.parent_hash == pair[0].hash));
    for (height, payload) in [(3, b"payment 1"), (12, b"payment 2")] {
        assert!(blocks[height - 1].body.to_bytes().windows(payload.len()).any(|window| window == payload));
    }
}

#[test]
fn log_opens_whole_and_gets_the_new_format_with_its_first_record() {
    let directory = copy_fixture();
    let (mut writer, reader, mut expected) = open_log(&directory);
    let saved = expected.saved.clone().unwrap();
    assert_eq!(
        (expected.is_lost, expected.floor, expected.get_tip_height(), saved.get_height()),
        (false, View(10), Height(16), Height(16))
    );
    assert_history_is_whole(&reader);
    assert!(!writer.attach_floor_file(directory.path().join(FLOOR)).unwrap());
    writer.sync().unwrap();
    assert_eq!(read_version(&directory), 1);

    writer.append(&[Record::Saved(saved)]).unwrap();
    assert_eq!(read_version(&directory), FORMAT_VERSION);
    writer.append(&[Record::Floor(View(30))]).and_then(|()| writer.sync()).unwrap();
    expected.apply(&Record::Floor(View(30)));
    drop(writer);
    fs::remove_file(directory.path().join(INDEX)).unwrap();
    let (mut writer, reader, state) = open_log(&directory);
    assert_eq!(state, expected);
    assert_history_is_whole(&reader);
    assert!(!writer.attach_floor_file(directory.path().join(FLOOR)).unwrap());
    assert!(open_log(&copy_fixture()).0.attach_floor_file(directory.path().join(FLOOR)).unwrap());
}

#[test]
fn log_of_version_2_gets_no_fragment_before_its_first_record() {
    let directory = copy_release_fixture("0.5.0");
    let chain_id: Hash = "b4545c00c5cdaad5b7e4a80725c2de37c266e80c7513e14b95210a265423b97a".parse().unwrap();
    let open_log = || open(directory.path(), chain_id, ValidatorIndex(2)).unwrap();
    let (mut writer, _, expected) = open_log();
    assert!(!expected.is_lost && !writer.attach_floor_file(directory.path().join(FLOOR)).unwrap());
    assert!(!writer.write_batch_ahead(vec![1; 100].into()).unwrap());
    assert_eq!(read_version(&directory), 2);

    writer.append(&[Record::Saved(expected.saved.clone().unwrap())]).unwrap();
    assert!(writer.write_batch_ahead(vec![1; 100].into()).unwrap());
    assert_eq!(read_version(&directory), FORMAT_VERSION);
    drop(writer);
    let (_, reader, state) = open_log();
    assert_eq!(state, expected);
    let heights = Height(1).iter_through(state.get_tip_height());
    let blocks = heights.map(|height| reader.read_final(height).unwrap().unwrap().block);
    let transactions = blocks.flat_map(|block| block.get_transactions());
    assert_eq!(
        Vec::from_iter(transactions.map(|transaction| transaction.payload)),
        ["payment 1", "payment 2"]
    );
}

#[test]
fn floor_file_still_shows_a_rollback_and_its_owner() {
    let directory = copy_fixture();
    fs::rename(directory.path().join("0000000002.log"), directory.path().join(ACTIVE)).unwrap();
    assert!(open_log(&directory).0.attach_floor_file(directory.path().join(FLOOR)).unwrap());

    let chain_id: Hash = CHAIN_ID.parse().unwrap();
    let (mut writer, ..) = open(&directory.path().join("other"), chain_id, ValidatorIndex(1)).unwrap();
    let result = writer.attach_floor_file(directory.path().join(FLOOR));
    assert!(matches!(result, Err(Error::WrongFloorFileOwner { .. })));
}

#[test]
fn segments_can_be_pruned() {
    let directory = copy_fixture();
    let (mut writer, reader, _) = open_log(&directory);
    let mut pruner = SegmentPruner::new(reader.clone());
    writer.append(&[Record::Final(CHAIN.build_final(17))]).unwrap();
    reader.prune_below(Height(17)).unwrap();
    (0..2).for_each(|_| writer.start_segment().unwrap());
    (0..2).for_each(|_| crate::pruning::delete_one_segment(&mut pruner).unwrap());
    drop(writer);
    assert!(!directory.path().join("0000000002.log").exists());
    let (_, reader, _) = open_log(&directory);
    assert_eq!(reader.scrub(Height(1), u64::MAX).unwrap(), Height(18));
    assert_eq!((reader.get_earliest_height(), reader.get_damaged_count()), (Height(17), 0));
}
