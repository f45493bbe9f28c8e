//! A log knows that it is a copy, however it was copied, and its first log cannot replace a later one.

use std::{fs, path::Path};

use tiercert_storage::{Error, initialize, open};
use tiercert_types::{ByteArray, DurableState, Record, ValidatorIndex, View};

use crate::{
    fixtures::{CHAIN_ID, VALIDATOR_INDEX},
    test_log::{ACTIVE, CHAIN, TestLog},
};

/// Like `cp -r`, it writes into the files that `destination` already has.
pub fn copy_files(source: &Path, destination: &Path) {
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
    let (mut writer, _, state) = log.open();
    assert_eq!(state, DurableState { is_copy: true, ..DurableState::default() });
    writer.append(&[Record::Final(CHAIN.build_final(1))]).and_then(|()| writer.sync()).unwrap();
    drop(writer);
    assert!(log.open().2.is_copy, "a catch-up has made the log pass for current");
    assert!(!log.get_path("0000000001.log").exists(), "a new segment would outdate a repeated copy");
}

#[test]
fn detected_copy_stays_one_if_it_is_written_back_into_the_original_file() {
    let (log, copy) = (TestLog::create_with_heights(usize::MAX, 2), tempfile::tempdir().unwrap());
    copy_files(log.directory.path(), copy.path());
    assert!(read_state(copy.path()).is_copy);
    copy_files(copy.path(), log.directory.path());
    assert!(log.open().2.is_copy);
}

#[test]
fn outdated_log_stays_a_copy_without_the_floor_file() {
    let parent = tempfile::tempdir().unwrap();
    run_with_floor_file(parent.path(), "disk", &[Record::Floor(View(3))]);
    run_with_floor_file(parent.path(), "mount-point", &[Record::Floor(View(9))]);
    assert!(run_with_floor_file(parent.path(), "disk", &[]));
    assert!(read_state(&parent.path().join("disk")).is_copy);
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

/// Opens the log `name` in `parent` with the floor file there, and syncs `records`. Returns whether it was outdated.
fn run_with_floor_file(parent: &Path, name: &str, records: &[Record]) -> bool {
    let (mut writer, ..) = open(&parent.join(name), CHAIN_ID, VALIDATOR_INDEX).unwrap();
    let is_outdated = writer.attach_floor_file(parent.join("floor")).unwrap();
    writer.append(records).and_then(|()| writer.sync()).unwrap();
    is_outdated
}

#[test]
fn log_is_outdated_from_the_floor_of_another_log_until_its_own() {
    let parent = tempfile::tempdir().unwrap();
    let run_log = |name, records: &[Record]| run_with_floor_file(parent.path(), name, records);
    assert!(!run_log("disk", &[Record::Floor(View(3))]));
    assert!(!run_log("mount-point", &[]));
    assert!(!run_log("disk", &[]));
    assert!(!run_log("mount-point", &[Record::Floor(View(9))]));
    assert!(run_log("disk", &CHAIN.build_batches(1).concat()));
    assert!(run_log("disk", &[Record::Floor(View(12))]));
    assert_eq!([run_log("disk", &[]), run_log("mount-point", &[])], [false, true]);
}

#[test]
fn floor_file_follows_only_a_synced_floor_and_makes_up_for_a_crash() {
    let parent = tempfile::tempdir().unwrap();
    let run_log = |name, records: &[Record]| run_with_floor_file(parent.path(), name, records);
    run_log("disk", &[Record::Floor(View(3))]);
    let (mut writer, ..) = open(&parent.path().join("mount-point"), CHAIN_ID, VALIDATOR_INDEX).unwrap();
    writer.attach_floor_file(parent.path().join("floor")).unwrap();
    writer.append(&[Record::Floor(View(9))]).unwrap();
    drop(writer);
    assert_eq!(["disk", "mount-point", "disk"].map(|name| run_log(name, &[])), [false, false, true]);
}

#[test]
fn lost_log_records_no_floor_without_a_writable_floor_file() {
    let parent = tempfile::tempdir().unwrap();
    run_with_floor_file(parent.path(), "disk", &[Record::Floor(View(3))]);
    let (mut writer, ..) = open(&parent.path().join("disk"), CHAIN_ID, VALIDATOR_INDEX).unwrap();
    writer.attach_floor_file(parent.path().join("missing/floor")).unwrap();
    for record in [Record::Floor(View(6)), Record::StateLost] {
        writer.append(&[record]).and_then(|()| writer.sync()).unwrap();
    }
    let error = writer.append(&[Record::Floor(View(9))]).unwrap_err();
    assert!(error.to_string().contains("set `floor_file`"), "{error}");
    drop(writer);
    assert!(read_state(&parent.path().join("disk")).is_lost);
}

/// The validator stops between the log's floor and the floor file, which then becomes read-only.
#[test]
fn replacement_of_a_log_completes_no_sync_until_the_floor_file_shows_it() {
    use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
    use std::os::fd::AsRawFd;

    let parent = tempfile::tempdir().unwrap();
    let open_log = |floor_path| {
        let (mut writer, ..) = open(&parent.path().join("mount-point"), CHAIN_ID, VALIDATOR_INDEX).unwrap();
        writer.attach_floor_file(floor_path).unwrap();
        writer
    };
    // Unlike a file mode, a seal also binds root.
    let sync_with_read_only_floor_file = || {
        let file = memfd_create("floor", MemfdFlags::ALLOW_SEALING).unwrap();
        let path = format!("/proc/self/fd/{}", file.as_raw_fd());
        fs::write(&path, fs::read(parent.path().join("floor")).unwrap()).unwrap();
        fcntl_add_seals(&file, SealFlags::WRITE).unwrap();
        open_log(path.into()).sync()
    };
    run_with_floor_file(parent.path(), "disk", &[Record::Floor(View(3))]);
    open_log(parent.path().join("floor")).append(&[Record::Floor(View(9))]).unwrap();
    assert!(sync_with_read_only_floor_file().is_err());
    run_with_floor_file(parent.path(), "mount-point", &[]);
    sync_with_read_only_floor_file().unwrap();
    assert!(run_with_floor_file(parent.path(), "disk", &[]));
}

#[test]
fn invalid_floor_file_or_that_of_another_chain_outdates_no_log() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("floor");
    run_with_floor_file(parent.path(), "disk", &[Record::Floor(View(3))]);
    let mut damaged = fs::read(&path).unwrap();
    *damaged.last_mut().unwrap() ^= 1;
    let (mut writer, ..) = open(&parent.path().join("other"), ByteArray([8; 32]), VALIDATOR_INDEX).unwrap();
    writer.attach_floor_file(path.clone()).unwrap();
    writer.append(&[Record::Floor(View(9))]).and_then(|()| writer.sync()).unwrap();
    for bytes in [fs::read(&path).unwrap(), damaged, Vec::new()] {
        fs::write(&path, bytes).unwrap();
        assert!(!run_with_floor_file(parent.path(), "disk", &[]));
    }
}

/// A start that resumes its log votes before it records a floor.
#[test]
fn rollback_to_before_a_start_without_a_new_floor_is_outdated() {
    let log = TestLog::create_with_heights(usize::MAX, 2);
    let parent = tempfile::tempdir_in(log.directory.path().parent().unwrap()).unwrap();
    let start_validator = || {
        let (mut writer, ..) = log.open();
        let is_outdated = writer.attach_floor_file(parent.path().join("floor")).unwrap();
        writer.start_segment().and_then(|()| writer.sync()).unwrap();
        is_outdated
    };
    assert!(!start_validator());
    // A hard link keeps the file's identity, as a snapshot does.
    fs::hard_link(log.get_path(ACTIVE), parent.path().join(ACTIVE)).unwrap();
    assert!(!start_validator());
    log.remove_file("0000000002.log");
    fs::rename(parent.path().join(ACTIVE), log.get_path(ACTIVE)).unwrap();
    assert!(!log.open().2.is_copy);
    assert!(start_validator());
    assert!(log.open().2.is_copy);
}

#[test]
fn outdated_log_stays_outdated_after_further_segments() {
    let parent = tempfile::tempdir().unwrap();
    run_with_floor_file(parent.path(), "disk", &[Record::Floor(View(3))]);
    fs::create_dir(parent.path().join("image")).unwrap();
    copy_files(&parent.path().join("disk"), &parent.path().join("image"));
    let add_segment =
        |name| open(&parent.path().join(name), CHAIN_ID, VALIDATOR_INDEX).unwrap().0.start_segment();
    add_segment("disk").unwrap();
    run_with_floor_file(parent.path(), "disk", &[]);
    for _ in 0..3 {
        assert!(run_with_floor_file(parent.path(), "image", &[]));
        add_segment("image").unwrap();
    }
    run_with_floor_file(parent.path(), "image", &[Record::Floor(View(9))]);
    assert!(!run_with_floor_file(parent.path(), "image", &[]));
}

#[test]
fn copy_is_outdated_by_the_first_vote_of_a_start_and_not_by_an_idle_sync() {
    let parent = tempfile::tempdir().unwrap();
    run_with_floor_file(parent.path(), "disk", &[Record::Floor(View(3))]);
    fs::create_dir(parent.path().join("copy")).unwrap();
    copy_files(&parent.path().join("disk"), &parent.path().join("copy"));
    let (mut writer, ..) = open(&parent.path().join("disk"), CHAIN_ID, VALIDATOR_INDEX).unwrap();
    writer.attach_floor_file(parent.path().join("floor")).unwrap();
    writer.request_segment();
    writer.sync().unwrap();
    assert!(!run_with_floor_file(parent.path(), "copy", &[]));
    let vote = tiercert_types::Vote { view: View(4), kind: tiercert_types::VoteKind::Skip };
    writer.append(&[Record::Vote(vote)]).and_then(|()| writer.sync()).unwrap();
    assert!(run_with_floor_file(parent.path(), "copy", &[]));
}

/// The start on the empty mount point makes the next one write the floor file before its new segment.
#[test]
fn floor_file_holds_the_position_of_the_log_after_each_sync() {
    let parent = tempfile::tempdir().unwrap();
    let start_validator = |name| {
        let (mut writer, ..) = open(&parent.path().join(name), CHAIN_ID, VALIDATOR_INDEX).unwrap();
        writer.attach_floor_file(parent.path().join("floor")).unwrap();
        writer.check_floor_file().unwrap();
        writer
    };
    run_with_floor_file(parent.path(), "disk", &[Record::Floor(View(3))]);
    drop(start_validator("mount-point"));
    let mut writer = start_validator("disk");
    for snapshot in ["first", "second"] {
        fs::create_dir(parent.path().join(snapshot)).unwrap();
        copy_files(&parent.path().join("disk"), &parent.path().join(snapshot));
        writer.start_segment().and_then(|()| writer.sync()).unwrap();
        assert!(
            run_with_floor_file(parent.path(), snapshot, &[]),
            "the {snapshot} snapshot passes for current"
        );
    }
}

#[test]
fn marked_copy_and_its_original_are_both_current_until_one_votes() {
    for (voting_name, idle_name) in [("disk", "copy"), ("copy", "disk")] {
        let parent = tempfile::tempdir().unwrap();
        let open_log = |name| {
            let (mut writer, ..) = open(&parent.path().join(name), CHAIN_ID, VALIDATOR_INDEX).unwrap();
            assert!(!writer.attach_floor_file(parent.path().join("floor")).unwrap(), "{name} is outdated");
            writer
        };
        run_with_floor_file(parent.path(), "disk", &[Record::Floor(View(3))]);
        fs::create_dir(parent.path().join("copy")).unwrap();
        copy_files(&parent.path().join("disk"), &parent.path().join("copy"));
        open_log("copy").set_restored(false).unwrap();
        open_log("copy").check_floor_file().unwrap();
        let mut writer = open_log(voting_name);
        writer.start_segment().and_then(|()| writer.sync()).unwrap();
        assert!(run_with_floor_file(parent.path(), idle_name, &[]), "{idle_name} passes for current");
    }
}

#[test]
fn damaged_tip_does_not_hide_that_a_log_is_outdated() {
    let parent = tempfile::tempdir().unwrap();
    let tip = CHAIN.build_final(1);
    run_with_floor_file(parent.path(), "disk", &[Record::Floor(View::ZERO), Record::Final(tip.clone())]);
    let image = parent.path().join("image");
    fs::create_dir(&image).unwrap();
    copy_files(&parent.path().join("disk"), &image);
    open(&parent.path().join("disk"), CHAIN_ID, VALIDATOR_INDEX).unwrap().0.start_segment().unwrap();
    run_with_floor_file(parent.path(), "disk", &[]);
    let (mut bytes, header) =
        (fs::read(image.join(ACTIVE)).unwrap(), borsh::to_vec(&tip.block.header).unwrap());
    let offset = bytes.windows(header.len()).position(|window| window == header).unwrap();
    bytes[offset] ^= 1;
    fs::write(image.join(ACTIVE), bytes).unwrap();
    assert_eq!([(); 2].map(|()| run_with_floor_file(parent.path(), "image", &[])), [true; 2]);
}

/// The operator marks and starts the copy in the mount point, and only then mounts the disk, which is rolled back.
#[test]
fn start_on_a_marked_copy_does_not_hide_the_rollback_of_the_disk() {
    let (log, parent) = (TestLog::create_with_heights(usize::MAX, 2), tempfile::tempdir().unwrap());
    let start_validator = |path: &Path| {
        let (mut writer, ..) = open(path, CHAIN_ID, VALIDATOR_INDEX).unwrap();
        assert!(!writer.attach_floor_file(parent.path().join("floor")).unwrap());
        writer.check_floor_file().and_then(|()| writer.sync()).unwrap();
        writer
    };
    let (snapshot, mount_point) = (log.take_snapshot(), parent.path().join("mount-point"));
    copy_files(log.directory.path(), &mount_point);
    let mut writer = start_validator(log.directory.path());
    writer.append(&CHAIN.build_batches(4)[0]).and_then(|()| writer.sync()).unwrap();
    drop(writer);
    log.restore_snapshot(&snapshot);
    start_validator(&mount_point).set_restored(true).unwrap();
    drop(start_validator(&mount_point));
    assert!(
        start_validator(log.directory.path()).is_restored(),
        "a log without its last vote passes for current"
    );
}
