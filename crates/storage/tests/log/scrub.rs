//! The scrub, and what the writer does about damage to the active segment.

use std::{fs, os::unix::fs::FileExt};

use rustix::fs::{Advice, fadvise};
use tiercert_storage::{Error, Reader, Scrubber, Writer};
use tiercert_types::{Height, Record};

use crate::{fixtures::Chain, test_log::*};

const DAY_STEPS: u64 = 24 * 3600 / 2;
/// A step reads 512 of these small blocks.
const LONG_HEIGHT_COUNT: u64 = 1500;

/// Returns a log whose index covers `LONG_HEIGHT_COUNT` heights.
fn create_long_log() -> TestLog {
    let mut log = TestLog::create(500);
    log.commit(&Vec::from_iter(
        (1..=LONG_HEIGHT_COUNT + 500).map(|height| Record::Final(CHAIN.build_final(height))),
    ));
    log
}

fn build_finals(heights: Vec<Height>) -> Vec<Record> {
    Vec::from_iter(heights.iter().map(|height| Record::Final(CHAIN.build_final(height.0))))
}

fn flip_bit(log: &TestLog, name: &str, offset: u64) {
    let file = fs::File::options().write(true).open(log.get_path(name)).unwrap();
    file.write_all_at(&[log.read_file(name)[offset as usize] ^ 1], offset).unwrap();
}

fn damage_height(log: &TestLog, height: u64) {
    flip_bit(log, INDEX, height * 16 - 1);
}

/// Starts the log, and returns the damage that is known after `step_count` steps.
fn run_steps(log: &TestLog, step_count: usize) -> Vec<Height> {
    let (_writer, reader, _) = log.open();
    let mut scrubber = Scrubber::start(reader.clone()).unwrap();
    (0..step_count).for_each(|_| scrubber.run_step().unwrap());
    let heights = reader.take_new_damage();
    assert_eq!((&heights, reader.take_new_damage()), (&reader.get_damaged_heights(), vec![]));
    heights
}

#[test]
fn pass_resumes_after_a_restart_and_known_damage_outlasts_one() {
    let log = create_long_log();
    damage_height(&log, LONG_HEIGHT_COUNT);
    assert_eq!(
        [1, 1, 1].map(|count| run_steps(&log, count)),
        [vec![], vec![], vec![Height(LONG_HEIGHT_COUNT)]]
    );
    assert_eq!(run_steps(&log, 0), [Height(LONG_HEIGHT_COUNT)]);
    damage_height(&log, LONG_HEIGHT_COUNT);
    assert_eq!(run_steps(&log, 0), []);
}

#[test]
fn exit_before_the_first_step_keeps_the_position_of_the_pass() {
    let log = create_long_log();
    damage_height(&log, LONG_HEIGHT_COUNT);
    assert_eq!(run_steps(&log, 2), []);
    Scrubber::start(log.open().1).unwrap().get_progress_file().store_damage().unwrap();
    assert_eq!(run_steps(&log, 1), [Height(LONG_HEIGHT_COUNT)]);
}

#[test]
fn resumed_pass_is_followed_by_a_whole_one_and_that_by_one_every_day() {
    let log = create_long_log();
    run_steps(&log, 3);
    damage_height(&log, 1);
    let (_writer, reader, _) = log.open();
    let mut scrubber = Scrubber::start(reader.clone()).unwrap();
    (0..2).for_each(|_| scrubber.run_step().unwrap());
    assert_eq!(reader.take_new_damage(), [Height(1)]);
    let step_counts = [2, 3].map(|height| {
        damage_height(&log, height);
        count_steps_until_damage(&mut scrubber, &reader)
    });
    assert!((DAY_STEPS / 2..=DAY_STEPS).contains(&step_counts[0]), "{step_counts:?}");
    assert_eq!(step_counts[1], DAY_STEPS);
}

#[test]
fn validators_that_start_together_begin_their_second_pass_in_different_steps() {
    let step_counts = [(); 3].map(|()| {
        let log = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 3);
        let (_writer, reader, _) = log.open();
        let mut scrubber = Scrubber::start(reader.clone()).unwrap();
        scrubber.run_step().unwrap();
        damage_height(&log, 1);
        count_steps_until_damage(&mut scrubber, &reader)
    });
    assert_ne!(step_counts, [step_counts[0]; 3]);
}

fn count_steps_until_damage(scrubber: &mut Scrubber, reader: &Reader) -> u64 {
    let step_count = (1..=DAY_STEPS).find(|_| {
        scrubber.run_step().unwrap();
        !reader.take_new_damage().is_empty()
    });
    step_count.expect("a pass begins within a day")
}

/// Returns the bytes that this thread reads from block devices during `operation`, or 0 if the kernel counts none.
fn count_device_bytes(operation: impl FnOnce()) -> usize {
    let read_counter = || {
        let text = fs::read_to_string("/proc/thread-self/io").unwrap_or_default();
        text.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse().ok()).unwrap_or(0)
    };
    let initial_count: usize = read_counter();
    operation();
    read_counter() - initial_count
}

#[test]
fn pass_reads_cached_blocks_from_the_device() {
    let mut log = TestLog::create(400);
    log.commit(&build_finals((1..=400).map(Height).collect()));
    log.commit(&build_finals((401..=500).map(Height).collect()));
    let snapshot = log.take_snapshot();
    log.directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    snapshot.iter().for_each(|(name, bytes)| log.write_file(name, bytes));
    let min_bytes = snapshot.iter().map(|(_, bytes)| get_data_length(bytes)).sum::<usize>() / 2;
    let (_writer, reader, _) = log.open();
    let mut scrubber = Scrubber::start(reader).unwrap();
    let uncached_bytes = count_device_bytes(|| {
        for (name, _) in &snapshot {
            fadvise(fs::File::open(log.get_path(name)).unwrap(), 0, None, Advice::DontNeed).unwrap();
            log.read_file(name);
        }
    });
    if uncached_bytes < min_bytes {
        return eprintln!("SKIPPED: the kernel counts no device reads for the target directory");
    }
    let actual_bytes = count_device_bytes(|| scrubber.run_step().unwrap());
    assert!(actual_bytes >= min_bytes, "the pass read {actual_bytes} of {uncached_bytes} bytes");
}

/// The repaired heights count for more than a start reads of its suspects.
#[test]
fn long_repaired_gap_hides_neither_known_damage_nor_a_new_gap_from_a_start() {
    const GAP_SEGMENT_COUNT: u32 = 9;
    let mut log = TestLog::create(4096);
    log.commit(&build_finals((1..=28_000).map(Height).collect()));
    (1..=GAP_SEGMENT_COUNT).for_each(|number| log.remove_file(&get_sealed_name(number)));
    let gap_heights = run_steps(&log, 1);
    assert!(gap_heights.len() > 17_000);
    log.commit(&build_finals(gap_heights));

    damage_height(&log, 20_000);
    let (writer, reader, _) = log.open();
    let mut scrubber = Scrubber::start(reader.clone()).unwrap();
    assert!(reader.read_final(Height(20_000)).is_err());
    (0..2).for_each(|_| scrubber.run_step().unwrap());
    drop(writer);
    assert_eq!(run_steps(&log, 0), [Height(20_000)]);
    log.remove_file(&get_sealed_name(GAP_SEGMENT_COUNT + 3));
    assert!(run_steps(&log, 0).len() > 2000);
}

#[test]
fn missing_or_empty_segment_is_known_at_the_start() {
    let log = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 11);
    log.remove_file(&get_sealed_name(1));
    log.write_file(&get_sealed_name(4), &[]);
    assert_eq!(run_steps(&log, 0), [1, 2, 7, 8].map(Height));
}

#[test]
fn missing_segment_with_only_repaired_blocks_is_known_at_the_start() {
    let log = TestLog::create_with_heights(usize::MAX, 5);
    let (mut writer, ..) = log.open();
    (0..2).for_each(|_| writer.start_segment().unwrap());
    writer.append(&[1, 3].map(|height| Record::Final(CHAIN.build_final(height)))).unwrap();
    writer.start_segment().unwrap();
    drop(writer);
    assert_eq!(run_steps(&log, 1), []);
    log.remove_file(&get_sealed_name(3));
    assert_eq!(run_steps(&log, 0), [1, 3].map(Height));
}

#[test]
fn missing_body_of_a_block_that_became_final_in_a_later_segment_is_known_at_the_start() {
    for change_count in [1, 3] {
        let log = TestLog::create_with_heights(usize::MAX, 2);
        let (mut writer, ..) = log.open();
        writer.append(&[Record::Block(CHAIN.build_final(4).block)]).unwrap();
        (0..change_count).for_each(|_| writer.start_segment().unwrap());
        writer.append(&[3, 4, 5].map(|height| Record::Final(CHAIN.build_final(height)))).unwrap();
        drop(writer);
        log.remove_file(&get_sealed_name(1));
        assert_eq!(run_steps(&log, 0), [1, 2, 3, 4].map(Height));
    }
}

#[test]
fn gap_behind_a_backup_without_an_index_is_known_at_the_start() {
    let backup = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 3);
    let log = TestLog::create_with_heights(2 * SMALL_SEGMENT_FRAMES, 11);
    for name in [ACTIVE, &get_sealed_name(1)] {
        log.write_file(name, &backup.read_file(name));
    }
    let known_heights = run_steps(&log, 0);
    assert!(!known_heights.is_empty());
    assert_eq!(known_heights, find_damaged_heights(&log.open().1));
}

/// The first segment of the backup ends at a lower height. A command opens the log before the validator does.
#[test]
fn gap_behind_a_segment_that_a_backup_has_replaced_is_known_at_the_start() {
    let [backup, log] = [1, 2].map(|factor| TestLog::create_with_heights(factor * SMALL_SEGMENT_FRAMES, 11));
    log.write_file(&get_sealed_name(1), &backup.read_file(&get_sealed_name(1)));
    log.remove_file(INDEX);
    let expected = find_damaged_heights(&log.open().1);
    assert!(!expected.is_empty());
    assert_eq!(run_steps(&log, 0), expected);
}

/// Returns a log with two final blocks and one that has votes, all in the active segment.
fn open_running_log() -> (TestLog, Writer, Scrubber) {
    let log = TestLog::create_with_heights(usize::MAX, 2);
    let (writer, reader, _) = log.open();
    (log, writer, Scrubber::start(reader).unwrap())
}

#[test]
fn damaged_header_in_the_active_segment_is_found_before_it_costs_the_votes() {
    for offsets in [&[1024 + 64 + 20][..], &[20, 512 + 20]] {
        let (log, mut writer, mut scrubber) = open_running_log();
        offsets.iter().for_each(|&offset| flip_bit(&log, ACTIVE, offset));
        scrubber.run_step().unwrap();
        writer.sync().unwrap();
        drop(writer);
        log.assert_intact();
    }
}

/// The blocks of two minutes at 1,000 transactions a second. The first pass has ended on return.
fn open_busy_log(log: &TestLog) -> (Writer, Scrubber) {
    let chain = Chain { transaction_count: 2, payload_bytes: 60_000, ..CHAIN };
    let (mut writer, reader, _) = log.open();
    let mut scrubber = Scrubber::start(reader).unwrap();
    scrubber.run_step().unwrap();
    (1..=240).for_each(|height| writer.append(&chain.build_batches(height).concat()).unwrap());
    writer.sync().unwrap();
    (writer, scrubber)
}

#[test]
fn uncached_check_of_the_active_segment_is_spread_over_two_minutes() {
    let mut log = TestLog::create(usize::MAX);
    log.directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (_writer, mut scrubber) = open_busy_log(&log);
    let mut measure_step = |_| count_device_bytes(|| scrubber.run_step().unwrap());
    let header_bytes: usize = (0..5).map(&mut measure_step).sum();
    if header_bytes < 240 * 4096 {
        return eprintln!("SKIPPED: the kernel counts no device reads for the target directory");
    }
    let step_bytes = Vec::from_iter((0..60).map(measure_step));
    assert!(step_bytes.iter().sum::<usize>() >= 240 * 4096, "{step_bytes:?}");
    assert!(step_bytes.iter().all(|&bytes| bytes <= header_bytes / 3), "{step_bytes:?} of {header_bytes}");
}

#[test]
fn header_that_is_damaged_after_its_first_check_is_found_within_ten_seconds() {
    for frame_index in [0, 700, 1300] {
        let log = TestLog::create(usize::MAX);
        let (mut writer, mut scrubber) = open_busy_log(&log);
        (0..5).for_each(|_| scrubber.run_step().unwrap());
        let bytes = log.read_file(ACTIVE);
        let is_frame =
            |&offset: &usize| bytes[offset + 62..offset + 64] == [0xa5; 2] && bytes[offset + 7] == 0;
        let offset = (1024..bytes.len()).step_by(64).filter(is_frame).nth(frame_index).unwrap();
        flip_bit(&log, ACTIVE, offset as u64 + 20);
        (0..5).for_each(|_| scrubber.run_step().unwrap());
        writer.sync().unwrap();
        assert!(log.get_path(&get_sealed_name(1)).exists(), "frame {frame_index}");
    }
}

#[test]
fn intact_active_segment_is_not_replaced() {
    let (log, mut writer, mut scrubber) = open_running_log();
    for batch in (3..9).flat_map(|height| CHAIN.build_batches(height)) {
        writer.append(&batch).unwrap();
        scrubber.run_step().unwrap();
        writer.sync().unwrap();
    }
    assert!(!log.get_path(&get_sealed_name(1)).exists());
}

#[test]
fn deleted_or_replaced_active_segment_is_restored_by_the_next_sync() {
    for replacement in [None, Some(b"a backup")] {
        let (mut log, mut writer, _) = open_running_log();
        log.remove_file(ACTIVE);
        replacement.inspect(|bytes| log.write_file(ACTIVE, *bytes));
        let records = CHAIN.build_batches(3)[2..].concat();
        writer.append(&records).and_then(|()| writer.sync()).unwrap();
        records.iter().for_each(|record| log.model.apply(record));
        drop(writer);
        log.assert_intact();
        assert_eq!(log.get_path("active.log.quarantine-1").exists(), replacement.is_some());
    }
}

#[test]
fn replaced_directory_fails_the_next_sync_and_is_not_written() {
    let (log, mut writer, _) = open_running_log();
    fs::remove_dir_all(log.directory.path()).and_then(|()| fs::create_dir(log.directory.path())).unwrap();
    assert!(matches!(writer.sync(), Err(Error::DirectoryReplaced { .. })));
    assert!(log.take_snapshot().is_empty());
}

/// A copy of the directory may lack `scrub.progress`, and a power cut may damage it.
#[test]
fn long_repaired_gap_hides_no_later_gap_from_a_start_without_progress() {
    let mut log = TestLog::create(4096);
    log.commit(&build_finals((1..=28_000).map(Height).collect()));
    (1..=9).for_each(|number| log.remove_file(&get_sealed_name(number)));
    log.commit(&build_finals(run_steps(&log, 1)));
    log.remove_file(&get_sealed_name(12));
    log.write_file("scrub.progress", b"another layout");
    let expected = find_damaged_heights(&log.open().1);
    let known_heights = run_steps(&log, 0);
    assert!(expected.len() > 2000 && known_heights == expected, "{} are known", known_heights.len());
}

/// The repair of a known part could otherwise end, and store votes resume, before the scrub finds the rest.
#[test]
fn whole_of_a_long_gap_is_known_at_the_start() {
    let mut log = TestLog::create(4096);
    log.commit(&build_finals((1..=28_000).map(Height).collect()));
    (1..=9).for_each(|number| log.remove_file(&get_sealed_name(number)));
    assert_eq!(run_steps(&log, 0).len(), find_damaged_heights(&log.open().1).len());
}

#[test]
fn gap_whose_repair_is_lost_with_the_active_segment_is_known_again_at_the_start() {
    let log = TestLog::create_with_heights(usize::MAX, 3);
    let (mut writer, ..) = log.open();
    (0..2).for_each(|_| writer.start_segment().unwrap());
    writer.append(&build_finals(vec![Height(4), Height(5)])).and_then(|()| writer.start_segment()).unwrap();
    drop(writer);
    log.remove_file(&get_sealed_name(1));
    let gap_heights = run_steps(&log, 1);
    log.open().0.append(&build_finals(gap_heights.clone())).unwrap();
    assert_eq!(run_steps(&log, 1), []);
    log.remove_file(ACTIVE);
    assert_eq!((gap_heights.len(), run_steps(&log, 0)), (4, gap_heights));
}

/// The next segment takes the number of the lost one, so no gap shows.
#[test]
fn repairs_in_a_sealed_segment_that_is_lost_with_the_active_one_are_known_at_the_start() {
    let log = TestLog::create_with_heights(usize::MAX, 5);
    let (mut writer, ..) = log.open();
    (0..2).for_each(|_| writer.start_segment().unwrap());
    writer.append(&build_finals(vec![Height(1), Height(3)])).and_then(|()| writer.start_segment()).unwrap();
    drop(writer);
    assert_eq!(run_steps(&log, 1), []);
    [ACTIVE, &get_sealed_name(3)].into_iter().for_each(|name| log.remove_file(name));
    assert_eq!(run_steps(&log, 0), [1, 3].map(Height));
    log.remove_file("scrub.progress");
    assert_eq!(run_steps(&log, 0), [1, 3].map(Height));
}

/// The second pass has the final block in the newest sealed segment, which the recovery of a lost log replays.
#[test]
fn body_in_a_segment_that_a_backup_has_replaced_is_known_at_the_start() {
    for change_count in [2, 1] {
        let [backup, log] = [2, 3].map(|height| TestLog::create_with_heights(usize::MAX, height));
        let (mut writer, ..) = log.open();
        writer.start_segment().unwrap();
        writer.append(&build_finals(vec![Height(4), Height(5)])).unwrap();
        (0..change_count).for_each(|_| writer.start_segment().unwrap());
        drop(writer);
        log.write_file(&get_sealed_name(1), &backup.read_file(ACTIVE));
        log.write_file(ACTIVE, &backup.read_file(ACTIVE));
        assert_eq!(run_steps(&log, 0), [3, 4].map(Height));
    }
}

#[test]
fn final_block_whose_frame_header_is_damaged_is_known_at_the_start() {
    const FRAME_HEADER_BYTES: usize = 64;
    const FINAL_TAG: u8 = 8;
    let log = TestLog::create_with_heights(usize::MAX, 5);
    // Without `scrub.progress`, a start checks the whole index anyway.
    let empty_progress = [0; 24];
    log.write_file(
        "scrub.progress",
        &[&crc32fast::hash(&empty_progress).to_le_bytes()[..], &empty_progress].concat(),
    );
    let entry = [&[FINAL_TAG][..], &2u64.to_le_bytes()].concat();
    let is_frame = |header: &[u8]| header[16..].starts_with(&entry) && header.ends_with(&[0xa5; 2]);
    let index = log.read_file(ACTIVE).chunks_exact(FRAME_HEADER_BYTES).position(is_frame).unwrap();
    flip_bit(&log, ACTIVE, (index * FRAME_HEADER_BYTES + 20) as u64);
    assert_eq!(run_steps(&log, 0), [Height(2)]);
}

#[test]
fn blocks_of_a_truncated_segment_are_known_at_the_start() {
    let log = TestLog::create_with_heights(100, 100);
    let empty_progress = [0; 24];
    log.write_file(
        "scrub.progress",
        &[&crc32fast::hash(&empty_progress).to_le_bytes()[..], &empty_progress].concat(),
    );
    let bytes = log.read_file(&get_sealed_name(2));
    log.write_file(&get_sealed_name(2), &bytes[..get_data_length(&bytes) / 2]);
    let (known_heights, expected) = (run_steps(&log, 0), find_damaged_heights(&log.open().1));
    assert!(!expected.is_empty() && known_heights == expected, "{known_heights:?} of {expected:?}");
}

/// Seals `tail` after the last new final block of segment 1, and cuts that file at every multiple of 64 bytes in `tail`.
fn assert_truncated_tail_is_known(tail: &[Record], lost_height: Height) {
    let log = TestLog::create(usize::MAX);
    let (mut writer, ..) = log.open();
    writer.append(&build_finals(vec![Height(1), Height(2)])).unwrap();
    let tail_offset = get_data_length(&log.read_file(ACTIVE)).next_multiple_of(64);
    writer.append(tail).and_then(|()| writer.start_segment()).unwrap();
    writer.append(&build_finals((3..=600).map(Height).collect())).unwrap();
    writer.start_segment().unwrap();
    drop(writer);
    assert_eq!(run_steps(&log, 1), []);
    let bytes = log.read_file(&get_sealed_name(1));
    for length in (tail_offset..get_data_length(&bytes)).step_by(64) {
        log.write_file(&get_sealed_name(1), &bytes[..length]);
        assert_eq!(find_damaged_heights(&log.open().1), [lost_height], "length {length}");
        assert_eq!(run_steps(&log, 0), [lost_height], "length {length}");
    }
}

#[test]
fn body_in_the_truncated_tail_of_a_segment_is_known_at_the_start() {
    assert_truncated_tail_is_known(&[Record::Block(CHAIN.build_final(3).block)], Height(3));
}

#[test]
fn repair_in_the_truncated_tail_of_a_segment_is_known_at_the_start() {
    assert_truncated_tail_is_known(&build_finals(vec![Height(1)]), Height(1));
}

#[test]
fn block_whose_repair_is_lost_with_the_active_segment_is_known_again_at_the_start() {
    let log = create_long_log();
    damage_height(&log, 3);
    assert_eq!(run_steps(&log, 1), [Height(3)]);
    log.open().0.append(&build_finals(vec![Height(3)])).unwrap();
    assert_eq!(run_steps(&log, 1), []);
    log.remove_file(ACTIVE);
    assert_eq!(run_steps(&log, 0), [Height(3)]);
}
