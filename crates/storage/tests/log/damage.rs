//! Damage to synced data never yields a wrong record, and never drops a vote silently.

use proptest::prelude::*;
use tiercert_storage::{Error, Reader, open};
use tiercert_types::{DurableState, Height, Record, View};

use crate::{
    fixtures::{CHAIN_ID, VALIDATOR_INDEX},
    test_log::*,
};

/// Asserts that `state` holds only what was appended, and forbids every vote that conflicts with `model`.
pub fn assert_safe(log: &TestLog, reader: &Reader, state: &DurableState) {
    let (model, tip_height) = (&log.model, state.get_tip_height());
    let appended: Vec<_> =
        (1..=model.get_tip_height().0 + 1).flat_map(|height| CHAIN.build_batches(height).concat()).collect();
    let recovered = (state.votes.iter().copied().map(Record::Vote))
        .chain(state.blocks.values().cloned().map(Record::Block))
        .chain(state.proofs.values().cloned().map(Record::Proof))
        .chain(state.saved.clone().map(Record::Saved))
        .chain(state.tip.clone().map(Record::Final));
    recovered.for_each(|record| assert!(appended.contains(&record), "{record:?} was not appended"));
    let closed_view = state.floor.max(View(2 * tip_height.0));
    for record in &appended {
        if let Record::Vote(vote) = record {
            assert!(
                state.is_lost || vote.view <= closed_view || state.votes.contains(vote),
                "{vote:?} is missing"
            );
        }
    }
    assert_eq!(reader.get_tip_height(), tip_height);
}

#[test]
fn bit_flip_at_any_offset_costs_at_most_one_height_and_no_vote() {
    let log = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 3);
    let snapshot = log.take_snapshot();
    let (mut lost_count, mut damaged_count) = (0, 0);
    for (name, bytes) in &snapshot {
        for offset in 0..bytes.len().min(get_data_length(bytes) + 200) {
            // Where a byte has a single bit set, flipping that bit imitates an unwritten byte.
            let mut flipped = bytes.clone();
            flipped[offset] ^=
                if bytes[offset].is_power_of_two() { bytes[offset] } else { 1 << (offset % 8) };
            log.restore_snapshot(&snapshot);
            log.write_file(name, &flipped);
            let (_, reader, state) = log.open();
            assert_safe(&log, &reader, &state);
            let missing_count = find_damaged_heights(&reader).len() as u64 + 3 - state.get_tip_height().0;
            assert!(missing_count <= 1 && (name == ACTIVE || !state.is_lost), "{name} at {offset}");
            assert_eq!(log.open().2, state, "{name} at {offset}");
            lost_count += u64::from(state.is_lost);
            damaged_count += missing_count;
        }
    }
    assert!(lost_count > 0 && damaged_count > 0);
}

#[test]
fn every_bit_flip_in_the_last_vote_keeps_it_or_sets_is_lost() {
    let log = TestLog::create_with_heights(usize::MAX, 0);
    let snapshot = log.take_snapshot();
    let bytes = log.read_file(ACTIVE);
    let end = get_data_length(&bytes);
    for bit in (end - 64) * 8..end * 8 {
        let mut flipped = bytes.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        log.restore_snapshot(&snapshot);
        log.write_file(ACTIVE, &flipped);
        let (.., state) = log.open();
        assert_ne!(state.is_lost, state.votes == log.model.votes, "bit {bit}");
    }
}

#[test]
fn zeroed_sector_before_a_later_sync_sets_is_lost() {
    let log = TestLog::create_with_heights(usize::MAX, 3);
    let mut bytes = log.read_file(ACTIVE);
    bytes[1024..1536].fill(0);
    log.write_file(ACTIVE, &bytes);
    let (_, reader, state) = log.open();
    assert_eq!(state, DurableState { is_lost: true, ..log.model });
    assert_eq!(find_damaged_heights(&reader), [Height(1)]);
}

#[test]
fn missing_directory_is_lost_until_a_floor() {
    let parent = tempfile::tempdir().unwrap();
    let open_log = || open(&parent.path().join("missing/data"), CHAIN_ID, VALIDATOR_INDEX).unwrap();
    assert_eq!(open_log().2, DurableState { is_lost: true, ..DurableState::default() });
    let (mut writer, _, state) = open_log();
    assert!(state.is_lost);
    writer.append(&[Record::Floor(View(7))]).unwrap();
    writer.sync().unwrap();
    drop(writer);
    assert_eq!(open_log().2, DurableState { floor: View(7), ..DurableState::default() });
}

#[test]
fn missing_empty_or_old_active_segment_is_lost_and_keeps_the_sealed_heights() {
    let log = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 5);
    let snapshot = log.take_snapshot();
    for replacement in [None, Some(Vec::new()), Some(log.read_file(&get_sealed_name(1)))] {
        log.restore_snapshot(&snapshot);
        log.remove_file(ACTIVE);
        replacement.inspect(|bytes| log.write_file(ACTIVE, bytes));
        for _ in 0..2 {
            let (_, reader, state) = log.open();
            assert_eq!(
                (state.is_lost, state.get_tip_height(), find_damaged_heights(&reader)),
                (true, Height(4), vec![])
            );
        }
    }
}

#[test]
fn missing_sealed_segment_is_found_by_scrub_and_repaired() {
    let mut log = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 7);
    log.remove_file(&get_sealed_name(2));
    let (mut writer, reader, state) = log.open();
    assert_eq!((state, reader.scrub(Height(1), u64::MAX).unwrap()), (log.model.clone(), Height(8)));
    assert_eq!(reader.get_damaged_heights(), [Height(3), Height(4)]);
    writer.append(&[3, 4].map(|height| Record::Final(CHAIN.build_final(height)))).unwrap();
    assert_eq!(find_damaged_heights(&reader), []);
    drop(writer);

    // The repair outlasts a change of segment and a rebuild of the index.
    (8..12).for_each(|height| log.commit(&CHAIN.build_batches(height).concat()));
    log.assert_intact();
    log.remove_file(INDEX);
    log.assert_intact();
    log.write_file(INDEX, &log.read_file(INDEX)[..20]);
    log.assert_intact();
}

#[test]
fn damaged_tip_lowers_the_tip_and_keeps_its_view_closed() {
    let mut log = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 4);
    log.remove_file(&get_sealed_name(2));
    let (.., state) = log.open();
    assert_eq!((state.get_tip_height(), state.floor, state.is_lost), (Height(2), View(8), false));
    assert_eq!((state.saved, &state.votes), (None, &log.model.votes));
    (3..=4).for_each(|height| log.commit(&CHAIN.build_batches(height)[2..].concat()));
    log.model.floor = View(8);
    log.assert_intact();
}

#[test]
fn a_long_run_of_damaged_heights_hides_no_later_one() {
    const TIP_HEIGHT: u64 = 18_300;
    let log = TestLog::create(4096);
    let (mut writer, ..) = log.open();
    (1..=TIP_HEIGHT).for_each(|height| writer.append(&[Record::Final(CHAIN.build_final(height))]).unwrap());
    drop(writer);
    let index_length = log.read_file(INDEX).len();
    log.write_file(INDEX, &vec![0; index_length]);
    let (_, reader, state) = log.open();
    let expected: Vec<_> = (1..=index_length as u64 / 16).map(Height).collect();
    assert!(expected.len() > 16_500 && state.get_tip_height() == Height(TIP_HEIGHT));
    assert!(find_damaged_heights(&reader) == expected);
    assert_eq!(reader.get_damaged_count(), expected.len() as u64);
    assert_eq!(reader.get_damaged_ranges(), [Height(1)..=expected[expected.len() - 1]]);
}

proptest! {
    #[test]
    fn random_bytes_in_any_file_are_safe(
        overwrites in prop::collection::vec(
            (any::<prop::sample::Index>(), any::<prop::sample::Index>(), prop::collection::vec(any::<u8>(), 1..2000)),
            1..4,
        ),
    ) {
        let log = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 3);
        let mut snapshot = log.take_snapshot();
        for (file, offset, garbage) in overwrites {
            let (_, bytes) = file.get_mut(&mut snapshot);
            let offset = offset.index(get_data_length(bytes));
            // Zeros in the last sync are what a crash leaves, so no reader can tell them from one.
            bytes[offset..].iter_mut().zip(garbage).for_each(|(byte, garbage)| *byte = garbage.max(1));
        }
        log.restore_snapshot(&snapshot);
        match log.try_open() {
            Ok((_, reader, state)) => {
                assert_safe(&log, &reader, &state);
                find_damaged_heights(&reader);
            }
            // Garbage from the version field on, through both copies of the header.
            Err(error) => prop_assert!(matches!(error, Error::NewerFormat { .. }), "{error}"),
        }
    }
}

#[test]
fn an_outdated_active_segment_is_detected_when_its_sealed_copy_is_missing() {
    let mut log = TestLog::create(SMALL_SEGMENT_FRAMES);
    let outdated_segment = log.read_file(ACTIVE);
    log.commit(&Vec::from_iter((1..=9).flat_map(|height| CHAIN.build_batches(height).concat())));
    assert!(log.get_path(&get_sealed_name(2)).exists());
    log.write_file(ACTIVE, &outdated_segment);
    log.remove_file(&get_sealed_name(1));
    let (.., state) = log.open();
    assert!(state.is_lost && state.get_tip_height() > Height::ZERO, "{state:?}");
}

/// Returns a log whose tip, and the block after it, are in its last sealed segment, which is number 3.
fn create_log_with_sealed_tip() -> TestLog {
    let log = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 5);
    log.open().0.start_segment().unwrap();
    log
}

#[test]
fn zeroed_index_does_not_lower_a_sealed_tip() {
    let log = create_log_with_sealed_tip();
    log.write_file(INDEX, &vec![0; log.read_file(INDEX).len()]);
    log.assert_intact();
}

#[test]
fn blocks_of_segments_that_were_absent_at_a_start_return_with_them() {
    let log = create_log_with_sealed_tip();
    let segments = [2, 3].map(get_sealed_name).map(|name| (log.read_file(&name), name));
    segments.iter().for_each(|(_, name)| log.remove_file(name));
    (0..2).for_each(|_| assert_eq!(log.open().2.get_tip_height(), Height(2)));
    segments.iter().for_each(|(bytes, name)| log.write_file(name, bytes));
    for _ in 0..2 {
        let (_, reader, state) = log.open();
        assert_eq!((&state.tip, &state.blocks), (&log.model.tip, &log.model.blocks));
        assert_eq!((&state.votes, &state.proofs), (&log.model.votes, &log.model.proofs));
        assert_eq!(find_damaged_heights(&reader), []);
    }
}

#[test]
fn blocks_of_segments_that_were_absent_at_an_index_rebuild_return_with_them() {
    for first_number in [1, 2] {
        let log = create_log_with_sealed_tip();
        let names = (first_number..=3).map(get_sealed_name);
        let segments = Vec::from_iter(names.map(|name| (log.read_file(&name), name)));
        segments.iter().for_each(|(_, name)| log.remove_file(name));
        log.remove_file(INDEX);
        for (number, (bytes, name)) in (u64::from(first_number)..).zip(&segments) {
            (0..2).for_each(|_| assert_eq!(log.open().2.get_tip_height(), Height(2 * (number - 1))));
            log.write_file(name, bytes);
        }
        for _ in 0..2 {
            let (_, reader, state) = log.open();
            assert_eq!((&state.tip, &state.blocks), (&log.model.tip, &log.model.blocks));
            assert_eq!((&state.votes, &state.proofs), (&log.model.votes, &log.model.proofs));
            assert_eq!(find_damaged_heights(&reader), []);
        }
    }
}

#[test]
fn blocks_of_an_old_segment_that_was_absent_at_an_index_rebuild_return_with_it() {
    let log = create_log_with_sealed_tip();
    let name = get_sealed_name(1);
    let segment = log.read_file(&name);
    log.remove_file(&name);
    log.remove_file(INDEX);
    assert_eq!(find_damaged_heights(&log.open().1), [1, 2].map(Height));
    log.write_file(&name, &segment);
    log.assert_intact();
    assert!(!log.get_path("heights.incomplete").exists());
}
