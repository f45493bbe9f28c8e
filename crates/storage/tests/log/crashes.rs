//! A crash loses at most a suffix of the unsynced records, and never sets `is_lost`.

use proptest::prelude::*;
use tiercert_types::{DurableState, Record, Statement, View, Vote, VoteKind};

use crate::test_log::*;

pub const SECTOR_BYTES: usize = 512;

/// Returns `state` after each prefix of `records`, the empty one first.
pub fn compute_prefix_states(state: &DurableState, records: &[Record]) -> Vec<DurableState> {
    let mut states = vec![state.clone()];
    for record in records {
        states.push(states.last().unwrap().clone());
        states.last_mut().unwrap().apply(record);
    }
    states
}

/// Returns `new`, with the content of `old` (or zeros) in each sector that `is_persisted` rejects.
pub fn mix_sectors(old: &[u8], new: &[u8], is_persisted: impl Fn(usize) -> bool) -> Vec<u8> {
    let get_byte = |index: usize| {
        if is_persisted(index / SECTOR_BYTES) { new[index] } else { *old.get(index).unwrap_or(&0) }
    };
    (0..new.len()).map(get_byte).collect()
}

/// An unsynced append that spans three heights.
struct UnsyncedAppend {
    log: TestLog,
    old: Vec<u8>,
    new: Vec<u8>,
    states: Vec<DurableState>,
}

impl UnsyncedAppend {
    fn create() -> Self {
        let log = TestLog::create_with_heights(usize::MAX, 1);
        let records = [&CHAIN.build_batches(2)[2..], &CHAIN.build_batches(3), &CHAIN.build_batches(4)[..3]]
            .concat()
            .concat();
        let old = log.read_file(ACTIVE);
        log.open().0.append(&records).unwrap();
        Self { old, new: log.read_file(ACTIVE), states: compute_prefix_states(&log.model, &records), log }
    }

    /// Recovers from `bytes`, and returns the number of records that survived.
    fn recover(&mut self, bytes: &[u8]) -> usize {
        self.log.write_file(ACTIVE, bytes);
        self.log.model = self.log.open().2;
        let record_count = self.states.iter().position(|state| *state == self.log.model).expect("a prefix");
        // Nothing that was cut off may reappear behind a later record.
        self.log.commit(&[Record::Floor(View(1))]);
        self.log.assert_intact();
        record_count
    }
}

#[test]
fn tail_torn_at_any_offset_yields_a_prefix() {
    let mut append = UnsyncedAppend::create();
    let mut previous_count = 0;
    for offset in get_data_length(&append.old)..=get_data_length(&append.new) {
        let mut bytes = append.new[..offset].to_vec();
        let record_count = append.recover(&bytes);
        bytes.resize(append.new.len(), 0);
        assert_eq!(append.recover(&bytes), record_count, "offset {offset}");
        assert!(record_count >= previous_count, "offset {offset}");
        previous_count = record_count;
    }
    assert_eq!(previous_count, append.states.len() - 1);
}

#[test]
fn any_subset_of_unsynced_sectors_yields_a_prefix() {
    let mut append = UnsyncedAppend::create();
    let first_sector = get_data_length(&append.old) / SECTOR_BYTES;
    let sector_count = get_data_length(&append.new).div_ceil(SECTOR_BYTES) - first_sector;
    assert!(sector_count >= 8);
    for subset in 0..1_u64 << sector_count {
        let is_persisted =
            |sector: usize| sector.checked_sub(first_sector).is_none_or(|bit| subset >> bit & 1 == 1);
        append.recover(&mix_sectors(&append.old, &append.new, is_persisted));
    }
}

#[test]
fn frames_far_behind_a_missing_sector_are_removed() {
    let log = TestLog::create(usize::MAX);
    let old = log.read_file(ACTIVE);
    log.open().0.append(&(1..1000).map(View).map(Record::Floor).collect::<Vec<_>>()).unwrap();
    let first_sector = get_data_length(&old) / SECTOR_BYTES;
    log.write_file(ACTIVE, &mix_sectors(&old, &log.read_file(ACTIVE), |sector| sector != first_sector));
    log.assert_intact();
    assert_eq!(get_data_length(&log.read_file(ACTIVE)), get_data_length(&old));
}

#[test]
fn garbage_after_the_end_of_the_log_is_cut_off() {
    let log = TestLog::create_with_heights(usize::MAX, 1);
    log.write_file(ACTIVE, &[log.read_file(ACTIVE), vec![0x5A; 1000]].concat());
    log.assert_intact();
}

#[test]
fn crash_at_any_step_of_a_segment_change_loses_nothing() {
    let mut log = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 1);
    log.commit(&[Record::Block(CHAIN.build_block(3, 6)), Record::Final(CHAIN.build_final(2))]);
    let [sealed, next, index] = [&get_sealed_name(1), ACTIVE, INDEX].map(|name| log.read_file(name));
    let steps = [(ACTIVE, 0), (ACTIVE, 1100), (ACTIVE, next.len()), (&get_sealed_name(1), next.len())];
    for (old_name, next_length) in steps {
        let files = [(old_name, &sealed[..]), ("next.tmp", &next[..next_length]), (INDEX, &index)];
        log.restore_snapshot(&files.map(|(name, bytes)| (name.to_owned(), bytes.to_vec())));
        log.assert_intact();
        assert!(!log.get_path("next.tmp").exists());
    }
}

/// Builds a record of the given `kind` for a view near the tip of `state`, old views included.
fn build_record(state: &DurableState, kind: u8, distance: u64) -> Record {
    let tip_height = state.get_tip_height().0;
    let view = 2 * tip_height + distance;
    let block = CHAIN.build_block(view.div_ceil(2), view);
    match kind {
        0 | 1 => Record::Block(block),
        2 => Record::Vote(Vote { view: View(view), kind: VoteKind::Prepare(block.hash) }),
        3 => Record::Vote(Vote { view: View(view), kind: VoteKind::Skip }),
        4 => CHAIN.build_proof(Statement::Prepare { view: View(view), block_hash: block.hash }),
        5 => {
            CHAIN.build_proof(Statement::Commit { height: block.header.get_height(), block_hash: block.hash })
        }
        6 => Record::Floor(View(view)),
        7 => Record::StateLost,
        8 => CHAIN.build_saved(tip_height),
        9 => Record::Final(CHAIN.build_final(1 + distance.min(tip_height))),
        _ => Record::Final(CHAIN.build_final(tip_height + 1)),
    }
}

proptest! {
    /// Each run syncs some records, appends more, and then crashes with a random subset of their sectors.
    #[test]
    fn log_matches_the_model_across_crashes(
        max_segment_frames in 4..60_usize,
        runs in prop::collection::vec(
            (prop::collection::vec((0..12_u8, 0..6_u64), 0..16), 0..16_usize, any::<[u64; 2]>()),
            1..10,
        ),
    ) {
        let mut log = TestLog::create(max_segment_frames);
        for (choices, synced_count, masks) in runs {
            let (mut writer, ..) = log.open();
            let (mut snapshot, mut states) = (log.take_snapshot(), vec![log.model.clone()]);
            for (position, (kind, distance)) in choices.into_iter().enumerate() {
                let record = build_record(&log.model, kind, distance);
                log.model.apply(&record);
                writer.append(&[record]).unwrap();
                if position < synced_count && (distance < 3 || position + 1 == synced_count) {
                    writer.sync().unwrap();
                    (snapshot, states) = (log.take_snapshot(), Vec::new());
                }
                // A change of segment is a sync too.
                if log.take_snapshot().len() > snapshot.len() {
                    (snapshot, states) = (log.take_snapshot(), Vec::new());
                }
                states.push(log.model.clone());
            }
            drop(writer);
            let (_, old) = snapshot.iter().find(|(name, _)| name == ACTIVE).unwrap();
            let is_persisted = |sector| (masks[0] | masks[1]) >> (sector % 64) & 1 == 1;
            log.write_file(ACTIVE, &mix_sectors(old, &log.read_file(ACTIVE), is_persisted));
            log.model = log.open().2;
            prop_assert!(states.contains(&log.model), "{:?} is no prefix", log.model);
            log.assert_intact();
        }
    }
}
