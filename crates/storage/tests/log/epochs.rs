//! The entry into an epoch, and the stored start of each.

use std::{fs, sync::Arc};

use tiercert_storage::{Error, Scrubber};
use tiercert_types::{
    ByteArray, Epoch, EpochInfo, EpochStart, FinalBlock, HandoverEvidence, Height, Member, Record,
    SavedCertificate, View,
};

use crate::{
    syncs::{interrupt_at_sync, list_synced_paths},
    test_log::*,
};

const FIRST_EPOCH_NAME: &str = "0000000001.epoch";

/// Returns the start of an epoch of 1,000 validators, which has about 730 KB.
pub fn build_epoch_start(epoch: u64, last_height: u64) -> Arc<EpochStart> {
    let FinalBlock { block, preliminary, full } = CHAIN.build_final(last_height);
    let info = EpochInfo {
        protocol_version: 5,
        epoch: Epoch(epoch),
        share_width: 6,
        group_key: ByteArray([1; 96]),
        parameters: Default::default(),
        retain_blocks: None,
        members: vec![Member { share_keys: vec![ByteArray([2; 96]); 6], ..Member::default() }; 1000],
    };
    let handover = HandoverEvidence::for_last_block(&block);
    Arc::new(EpochStart { info: info.into(), last_header: block.header.clone(), preliminary, full, handover })
}

fn build_entry(epoch: u64, last_height: u64) -> Record {
    Record::EpochStart(build_epoch_start(epoch, last_height))
}

/// Returns a log in epoch 0 with three final blocks, a floor, and votes for a fourth block.
fn create_log_before_entry() -> TestLog {
    let mut log = TestLog::create_with_heights(usize::MAX, 3);
    log.commit(&[Record::Floor(View(5))]);
    log
}

#[test]
fn entry_drops_the_votes_and_the_floor_and_keeps_the_marks() {
    for is_marked in [false, true] {
        let mut log = create_log_before_entry();
        if is_marked {
            log.open().0.set_restored(true).unwrap();
            log.commit(&[Record::StateLost]);
        }
        log.commit(&[build_entry(1, 3)]);
        let state = log.open().2;
        assert_eq!(
            (state.epoch, state.floor, state.is_lost, state.is_copy),
            (Epoch(1), View::ZERO, is_marked, is_marked)
        );
        assert!(state.votes.is_empty() && state.proofs.is_empty() && state.blocks.is_empty());
        assert!(log.open().0.has_voted());
        assert_eq!((state.tip, state.saved), (log.model.tip, log.model.saved));
    }
}

#[test]
fn votes_and_saved_certificate_of_a_later_epoch_outlast_restarts_and_segments() {
    let mut log = create_log_before_entry();
    let Record::Saved(saved) = CHAIN.build_saved(3) else { unreachable!() };
    log.commit(&[build_entry(1, 3), Record::Saved(SavedCertificate { epoch: Epoch(1), ..saved })]);
    log.commit(&CHAIN.build_batches(4)[..2].concat());
    log.assert_intact();
    log.open().0.start_segment().unwrap();
    log.assert_intact();
    log.remove_file(ACTIVE);
    assert_eq!(log.open().2.epoch, Epoch(1));
}

#[test]
fn entry_that_is_interrupted_at_any_sync_happens_wholly_or_not_at_all() {
    let mut epochs = Vec::new();
    for sync_count in 0.. {
        let mut log = create_log_before_entry();
        let (mut writer, ..) = log.open();
        if !interrupt_at_sync(sync_count, move || writer.append(&[build_entry(1, 3)])) {
            break;
        }
        let (_, reader, state) = log.open();
        let expected = (state.epoch == Epoch(1)).then(|| build_epoch_start(1, 3));
        assert!(reader.read_epoch_start(Epoch(1)).unwrap().map(Arc::new) == expected, "sync {sync_count}");
        expected.into_iter().for_each(|start| log.model.apply(&Record::EpochStart(start)));
        assert_eq!(state, log.model, "sync {sync_count}");
        epochs.push(state.epoch);
        log.commit(&[build_entry(1, 3)]);
        log.assert_intact();
    }
    epochs.dedup();
    assert_eq!(epochs, [Epoch(0), Epoch(1)]);
}

#[test]
fn start_of_an_epoch_is_durable_before_its_segment_and_after_a_restore() {
    let log = create_log_before_entry();
    let ((mut writer, ..), directory) = (log.open(), log.directory.path().canonicalize().unwrap());
    let paths = list_synced_paths(move || writer.append(&[build_entry(1, 3)]).unwrap());
    assert_eq!(paths[..2], [directory.join("epoch.tmp"), directory.clone()]);
    assert!(list_synced_paths(|| drop(log.open())).contains(&directory.join(FIRST_EPOCH_NAME)));
}

#[test]
fn entry_that_skips_an_epoch_or_the_last_block_is_refused() {
    let log = create_log_before_entry();
    for record in [build_entry(2, 3), build_entry(1, 4)] {
        assert!(matches!(log.open().0.append(&[record]), Err(Error::EpochGap { .. })));
    }
    log.assert_intact();
}

#[test]
fn damaged_or_missing_start_is_known_across_restarts_until_its_repair() {
    for is_missing in [false, true] {
        let mut log = create_log_before_entry();
        log.commit(&[build_entry(1, 3), Record::Final(CHAIN.build_final(4)), build_entry(2, 4)]);
        log.commit(&CHAIN.build_batches(5)[0]);
        if is_missing {
            log.remove_file(FIRST_EPOCH_NAME);
        } else {
            let mut bytes = log.read_file(FIRST_EPOCH_NAME);
            bytes[5000] ^= 1;
            log.write_file(FIRST_EPOCH_NAME, &bytes);
            let mut scrubber = Scrubber::start(log.open().1).unwrap();
            (0..2).for_each(|_| scrubber.run_step().unwrap());
        }
        let (mut writer, reader, _) = log.open();
        Scrubber::start(reader.clone()).unwrap();
        assert_eq!(reader.find_damaged_epoch(), Some(Epoch(1)));
        assert!(matches!(reader.read_epoch_start(Epoch(1)), Err(Error::DamagedEpoch { epoch: Epoch(1) })));
        writer.append(&[build_entry(1, 3), build_entry(2, 4)]).unwrap();
        assert_eq!(reader.find_damaged_epoch(), None);
        let starts = [0, 1, 2, 3].map(|epoch| reader.read_epoch_start(Epoch(epoch)).unwrap().map(Arc::new));
        assert!(starts == [None, Some(build_epoch_start(1, 3)), Some(build_epoch_start(2, 4)), None]);
        drop(writer);
        log.assert_intact();
    }
}

#[test]
fn damaged_last_block_returns_the_log_to_the_previous_epoch_as_lost() {
    let mut log = create_log_before_entry();
    log.commit(&[&[build_entry(1, 3)][..], &CHAIN.build_batches(4)[0]].concat());
    let mut index = log.read_file(INDEX);
    index[3 * 16 - 1] ^= 1;
    log.write_file(INDEX, &index);
    for _ in 0..2 {
        let (_, reader, state) = log.open();
        assert_eq!(
            (state.epoch, reader.get_epoch(), state.get_tip_height()),
            (Epoch(0), Epoch(0), Height(2))
        );
        assert!(
            state.is_lost && state.votes.is_empty() && state.proofs.is_empty() && state.blocks.is_empty()
        );
    }
    log.commit(&[Record::Final(CHAIN.build_final(3)), build_entry(1, 3)]);
    let state = log.open().2;
    assert_eq!((state.epoch, state.is_lost), (Epoch(1), true));
}

/// The entry resets the floor, so the earlier log has the higher one.
#[test]
fn floor_file_shows_a_rollback_to_the_previous_epoch() {
    let (log, parent) = (create_log_before_entry(), tempfile::tempdir().unwrap());
    let run_validator = |records: &[Record]| {
        let (mut writer, ..) = log.open();
        let is_outdated = writer.attach_floor_file(parent.path().join("floor")).unwrap();
        writer.append(records).and_then(|()| writer.sync()).unwrap();
        is_outdated
    };
    let snapshot = log.take_snapshot();
    assert_eq!([&[][..], &[build_entry(1, 3)], &[]].map(run_validator), [false; 3]);
    log.restore_snapshot(&snapshot);
    assert!(!log.open().2.is_copy);
    assert_eq!([&[build_entry(1, 3)][..], &[]].map(run_validator), [true; 2]);
    fs::remove_file(parent.path().join("floor")).unwrap();
    assert!(log.open().2.is_copy);
}
