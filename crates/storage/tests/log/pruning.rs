//! Pruning, the mark of an archive, and a history that begins above height 1.

use std::{os::unix::fs::MetadataExt, thread};

use tiercert_storage::{Error, Reader, Result, Scrubber, SegmentPruner, Writer, mark_archive};
use tiercert_types::{Epoch, Height, Record, View, Vote, VoteKind};

use crate::{
    epochs::build_epoch_start,
    fixtures::{CHAIN_ID, VALIDATOR_INDEX},
    power_cuts::Disk,
    syncs::{interrupt_at_sync, list_synced_paths},
    test_log::*,
};

const RETAINED_COUNT: u64 = 6;

fn count_segments(log: &TestLog) -> usize {
    let entries = std::fs::read_dir(log.directory.path()).unwrap();
    entries.filter(|entry| entry.as_ref().unwrap().path().extension() == Some("log".as_ref())).count()
}

/// Appends `height` after the body of a later block, so that every change of segment separates a body from its certificates.
fn append_height(writer: &mut Writer, height: u64) -> Result<()> {
    writer.append(&CHAIN.build_batches(height + 2)[..2].concat())?;
    writer.append(&[Record::Final(CHAIN.build_final(height))])?;
    writer.sync()
}

pub fn delete_one_segment(pruner: &mut SegmentPruner) -> Result<()> {
    pruner.find_pruned_segment()?.map_or(Ok(()), |segment| pruner.delete_segment(segment))
}

/// Runs a node that keeps [`RETAINED_COUNT`] blocks below its tip, up to `last_height`.
pub fn run_pruning_node(mut writer: Writer, reader: &Reader, last_height: u64) -> Result<()> {
    let (mut scrubber, mut pruner) = (Scrubber::start(reader.clone())?, SegmentPruner::new(reader.clone()));
    for height in reader.get_tip_height().0 + 1..=last_height {
        append_height(&mut writer, height)?;
        reader.prune_below(Height(height).saturating_sub(RETAINED_COUNT))?;
        delete_one_segment(&mut pruner)?;
        scrubber.run_step()?;
    }
    Ok(())
}

fn create_pruned_log(last_height: u64) -> TestLog {
    let log = TestLog::create(SMALL_SEGMENT_FRAMES);
    let (writer, reader, _) = log.open();
    run_pruning_node(writer, &reader, last_height).unwrap();
    log
}

/// Starts the log, and asserts that each height is pruned or intact, and that the scrub agrees.
#[track_caller]
pub fn assert_no_damage(log: &TestLog) -> Reader {
    let (_writer, reader, _) = log.open();
    Scrubber::start(reader.clone()).unwrap().run_step().unwrap();
    let expected = reader.get_earliest_height();
    for height in Height(1).iter_through(expected - 1) {
        for result in [reader.read_final(height).map(drop), reader.read_finality(height).map(drop)] {
            assert!(
                matches!(result, Err(Error::Pruned { earliest_height, .. }) if earliest_height == expected)
            );
        }
    }
    assert_eq!((find_damaged_heights(&reader), reader.take_new_damage()), (vec![], vec![]));
    assert!(!log.get_path("heights.incomplete").exists());
    reader
}

#[test]
fn size_of_a_pruned_log_does_not_grow_with_its_height() {
    let log = create_pruned_log(1500);
    assert!(count_segments(&log) <= 8, "{} segments", count_segments(&log));
    assert!(log.get_path(INDEX).metadata().unwrap().blocks() * 512 <= 8192);
    assert!((1490..=1494).contains(&assert_no_damage(&log).get_earliest_height().0));
}

/// A power cut also undoes unsynced deletions, so the second pass puts every other deleted segment back.
#[test]
fn crash_at_any_sync_loses_no_retained_block_and_shows_no_damage() {
    let unpruned = TestLog::create(SMALL_SEGMENT_FRAMES);
    let (mut writer, ..) = unpruned.open();
    (1..=24).for_each(|height| append_height(&mut writer, height).unwrap());
    for undoes_deletions in [false, true] {
        for sync_count in 0.. {
            let log = TestLog::create(SMALL_SEGMENT_FRAMES);
            let (writer, reader, _) = log.open();
            if !interrupt_at_sync(sync_count, || run_pruning_node(writer, &reader, 24)) {
                assert!(!log.get_path(&get_sealed_name(3)).exists());
                break;
            }
            let deleted_names = (1..=3).map(get_sealed_name).filter(|name| !log.get_path(name).exists());
            if undoes_deletions && log.get_path(&get_sealed_name(6)).exists() {
                deleted_names.step_by(2).for_each(|name| log.write_file(&name, &unpruned.read_file(&name)));
            }
            let reader = assert_no_damage(&log);
            let max_height = reader.get_tip_height().saturating_sub(RETAINED_COUNT).max(Height(1));
            assert!(reader.get_earliest_height() <= max_height, "sync {sync_count}");
            let (writer, reader, state) = log.open();
            assert!(!state.is_lost && !state.is_copy, "sync {sync_count}");
            run_pruning_node(writer, &reader, 40).unwrap();
            assert!(count_segments(&log) <= 8, "sync {sync_count}");
        }
    }
}

/// The heights include the first that frees a page of the index. A SIGKILL leaves the state in which all is persisted.
#[test]
fn power_cut_at_any_step_of_a_deletion_loses_no_retained_block_and_shows_no_damage() {
    let (log, heights) = (create_pruned_log(258), 259..=272);
    let (mut writer, reader, _) = log.open();
    let (mut scrubber, mut pruner) =
        (Scrubber::start(reader.clone()).unwrap(), SegmentPruner::new(reader.clone()));
    let (disk, mut state_count) = (Disk::observe(log.directory.path()), 0);
    let oldest_name = log.take_snapshot().remove(0).0;
    let is_first_page_free = || log.read_file(INDEX)[..4096] == [0; 4096];
    assert!(!is_first_page_free());
    for height in heights {
        append_height(&mut writer, height).unwrap();
        let mut states =
            Vec::from_iter(disk.take_crash_states().into_iter().map(|files| (height - 1, files)));
        reader.prune_below(Height(height - RETAINED_COUNT)).unwrap();
        delete_one_segment(&mut pruner).unwrap();
        scrubber.run_step().unwrap();
        states.extend(disk.take_crash_states().into_iter().map(|files| (height, files)));
        for (synced_height, files) in states {
            let crashed = TestLog::create(SMALL_SEGMENT_FRAMES);
            crashed.restore_snapshot(&files);
            assert!(!crashed.open().2.is_lost, "height {height}");
            let reader = assert_no_damage(&crashed);
            assert!(reader.get_tip_height().0 >= synced_height, "height {height}");
            assert!(reader.get_earliest_height().0 <= synced_height - RETAINED_COUNT, "height {height}");
            state_count += 1;
        }
    }
    assert!(is_first_page_free() && !log.get_path(&oldest_name).exists());
    assert!(state_count > 200, "{state_count} states");
}

#[test]
fn loss_of_the_active_segment_the_index_or_the_progress_shows_no_pruned_height_as_damaged() {
    for last_height in [30, 31] {
        for names in [&[ACTIVE][..], &[INDEX], &["scrub.progress"], &[ACTIVE, INDEX, "scrub.progress"]] {
            let log = create_pruned_log(last_height);
            assert_no_damage(&log);
            names.iter().for_each(|name| log.remove_file(name));
            assert!(assert_no_damage(&log).get_earliest_height() > Height(15), "{names:?}");
        }
    }
}

#[test]
fn missing_segment_of_a_pruned_log_is_still_damage() {
    let log = create_pruned_log(31);
    let (snapshot, mut damaged_count) = (log.take_snapshot(), 0);
    for (name, _) in snapshot.iter().filter(|(name, _)| name.starts_with('0')) {
        log.restore_snapshot(&snapshot);
        log.remove_file(name);
        let (_writer, reader, _) = log.open();
        Scrubber::start(reader.clone()).unwrap();
        let known_heights = reader.get_damaged_heights();
        assert_eq!(known_heights, find_damaged_heights(&reader), "{name}");
        damaged_count += known_heights.len();
        reader.prune_below(Height::MAX).unwrap();
        assert_eq!((reader.get_damaged_count(), reader.take_new_damage()), (0, vec![]));
    }
    assert!(damaged_count >= RETAINED_COUNT as usize);
}

#[test]
fn pruned_log_without_its_segments_refuses_to_start_until_they_are_back() {
    let log = create_pruned_log(30);
    log.open().0.start_segment().unwrap();
    let (expected, mut segments) = (log.open().2, log.take_snapshot());
    segments.retain(|(name, _)| name.starts_with('0'));
    segments.iter().for_each(|(name, _)| log.remove_file(name));
    assert!(matches!(log.try_open(), Err(Error::NoRetainedBlock { .. })));
    segments.iter().for_each(|(name, bytes)| log.write_file(name, bytes));
    assert_eq!(log.open().2, expected);
}

#[test]
fn backlog_is_deleted_one_segment_at_a_time_and_only_on_request() {
    let mut log = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 2);
    log.commit(&[Record::EpochStart(build_epoch_start(1, 2))]);
    let (mut writer, reader, _) = log.open();
    (3..=40).for_each(|height| append_height(&mut writer, height).unwrap());
    assert!(list_synced_paths(|| assert_eq!(reader.prune_below(Height(30)).unwrap(), Height(30))).is_empty());
    (0..2).for_each(|_| writer.start_segment().unwrap());
    drop(writer);
    assert_no_damage(&log);
    assert!(log.get_path(&get_sealed_name(1)).exists());
    // Each deletion is followed by a restart.
    for _ in 0..10 {
        let ((writer, reader, _), segment_count) = (log.open(), count_segments(&log));
        reader.prune_below(Height(30)).unwrap();
        delete_one_segment(&mut SegmentPruner::new(reader)).unwrap();
        drop(writer);
        assert_eq!(count_segments(&log), segment_count - 1);
        assert!(assert_no_damage(&log).read_epoch_start(Epoch(1)).unwrap().is_some());
    }
}

#[test]
fn pruning_keeps_foreign_files_and_the_tip() {
    let log = create_pruned_log(20);
    log.write_file(&get_sealed_name(1), b"validator started\n");
    let (writer, reader, _) = log.open();
    run_pruning_node(writer, &reader, 50).unwrap();
    assert_no_damage(&log);
    assert!(log.get_path(&get_sealed_name(1)).exists());
    assert_eq!(reader.prune_below(Height::MAX).unwrap(), Height(50));
}

#[test]
fn read_during_pruning_returns_the_block_or_pruned() {
    let log = create_pruned_log(1);
    let (writer, reader, _) = log.open();
    thread::scope(|scope| {
        let node = scope.spawn(|| run_pruning_node(writer, &reader, 500).unwrap());
        while !node.is_finished() {
            let height = reader.get_earliest_height();
            match reader.read_final(height) {
                Err(Error::Pruned { .. }) => {}
                result => assert_eq!(result.unwrap(), Some(CHAIN.build_final(height.0))),
            }
        }
    });
    assert_eq!(reader.get_damaged_count(), 0);
}

#[test]
fn archive_never_prunes_and_a_pruned_log_never_becomes_one() {
    let log = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 5);
    mark_archive(log.directory.path(), CHAIN_ID, VALIDATOR_INDEX).unwrap();
    let (mut writer, reader, _) = log.open();
    assert!(reader.is_archive());
    assert!(matches!(reader.prune_below(Height(3)), Err(Error::Archive { .. })));
    assert!(matches!(
        writer.skip_to_block(&CHAIN.build_final(20), Height(7), []),
        Err(Error::Archive { .. })
    ));
    drop(writer);
    log.assert_intact();

    let log = create_pruned_log(20);
    let result = mark_archive(log.directory.path(), CHAIN_ID, VALIDATOR_INDEX);
    assert!(matches!(result, Err(Error::Pruned { .. })) && !log.open().1.is_archive());
}

#[test]
fn skip_keeps_the_votes_and_leaves_the_retained_heights_to_the_repair() {
    for (stored_count, earliest_height, expected_height) in [(0, 995, 995), (3, 995, 995), (3, 2, 1)] {
        let mut log = TestLog::create_with_heights(100, stored_count);
        log.commit(&[Record::Floor(View(9)), Record::Vote(Vote { view: View(5000), kind: VoteKind::Skip })]);
        log.open().0.skip_to_block(&CHAIN.build_final(1000), Height(earliest_height), []).unwrap();
        log.model.apply(&Record::Final(CHAIN.build_final(1000)));
        let (_, reader, state) = log.open();
        assert_eq!((&state, reader.get_earliest_height()), (&log.model, Height(expected_height)));
        Scrubber::start(reader.clone()).unwrap();
        let missing_heights = earliest_height.max(stored_count + 1)..1000;
        assert_eq!(reader.take_new_damage(), Vec::from_iter(missing_heights.clone().map(Height)));
        log.commit(&Vec::from_iter(missing_heights.map(|height| Record::Final(CHAIN.build_final(height)))));
        log.open().0.start_segment().unwrap();
        log.remove_file(INDEX);
        log.assert_intact();
        let (writer, reader, _) = log.open();
        run_pruning_node(writer, &reader, 1150).unwrap();
        assert!(count_segments(&log) <= 8);
        assert_no_damage(&log);
    }
}

#[test]
fn skip_over_epochs_that_is_interrupted_at_any_sync_happens_wholly_or_not_at_all() {
    const HEIGHT: u64 = 300_000_000;
    let (tip, starts) = (CHAIN.build_final(HEIGHT), [build_epoch_start(1, 50), build_epoch_start(2, 900)]);
    for sync_count in 0.. {
        let mut log = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 3);
        let (mut writer, ..) = log.open();
        let is_interrupted =
            interrupt_at_sync(sync_count, || writer.skip_to_block(&tip, Height(HEIGHT), starts.clone()));
        drop(writer);
        let reader = log.open().1;
        if !is_interrupted || reader.get_earliest_height() > Height(1) {
            starts.iter().for_each(|start| log.model.apply(&Record::EpochStart(start.clone())));
            log.model.apply(&Record::Final(tip.clone()));
        }
        Scrubber::start(reader.clone()).unwrap();
        assert_eq!((reader.get_damaged_count(), reader.find_damaged_epoch()), (0, None), "sync {sync_count}");
        log.assert_intact();
        if !is_interrupted {
            break;
        }
    }
}

#[test]
fn pruned_heights_return_only_once_all_their_blocks_are_durable() {
    let log = create_pruned_log(40);
    let append_blocks = |writer: &mut Writer, reader: &Reader| {
        for height in 3..reader.get_earliest_height().0 {
            writer.append(&[Record::Final(CHAIN.build_final(height))]).unwrap();
        }
    };
    let (mut writer, reader, _) = log.open();
    append_blocks(&mut writer, &reader);
    drop((writer, reader));
    assert!(assert_no_damage(&log).get_earliest_height() > Height(20));

    let (mut writer, reader, _) = log.open();
    append_blocks(&mut writer, &reader);
    writer.lower_earliest_height(Height(3)).unwrap();
    drop((writer, reader));
    let reader = assert_no_damage(&log);
    assert_eq!((reader.get_earliest_height(), reader.get_tip_height()), (Height(3), Height(40)));
    drop(reader);

    let (writer, reader, _) = log.open();
    run_pruning_node(writer, &reader, 80).unwrap();
    drop(reader);
    assert!(assert_no_damage(&log).get_earliest_height() > Height(60));
}

#[test]
fn restored_heights_are_not_deleted_until_their_pruning_is_durable_again() {
    let log = create_pruned_log(20);
    let (mut writer, reader, _) = log.open();
    (21..=60).for_each(|height| append_height(&mut writer, height).unwrap());
    reader.prune_below(Height(55)).unwrap();
    (0..2).for_each(|_| writer.start_segment().unwrap());
    let mut pruner = SegmentPruner::new(reader.clone());
    assert!(pruner.find_pruned_segment().unwrap().is_some());
    pruner.restore_heights(Height(50), u64::MAX);
    assert_eq!(reader.get_earliest_height(), Height(50));
    pruner.restore_heights(Height(1), u64::MAX);
    let earliest_height = reader.get_earliest_height();
    assert!((2..=14).contains(&earliest_height.0), "{earliest_height}");

    (0..3).for_each(|_| delete_one_segment(&mut pruner).unwrap());
    writer.start_segment().unwrap();
    reader.prune_below(Height(55)).unwrap();
    (0..3).for_each(|_| delete_one_segment(&mut pruner).unwrap());
    drop((writer, reader, pruner));
    assert_eq!(assert_no_damage(&log).get_earliest_height(), earliest_height);
}
