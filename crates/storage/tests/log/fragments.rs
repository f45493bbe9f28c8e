//! A block whose batches were written ahead is as durable as a whole one, and its sync writes little.

use std::sync::Arc;

use bytes::Bytes;
use tiercert_storage::{Error, Limits, SegmentPruner, Writer};
use tiercert_types::{Block, EntryList, FinalBlock, Height, Record, Transaction, View, Vote, VoteKind};

use crate::{
    crashes::{SECTOR_BYTES, compute_prefix_states, mix_sectors},
    fixtures::Chain,
    power_cuts::Disk,
    test_log::*,
};

const LARGE_CHAIN: Chain = Chain { transaction_count: 300, ..CHAIN };

/// A block of a [`Chain`], built from three batches. The first also has a transaction that the block skips.
struct Cut {
    batches: [Bytes; 3],
    stored: FinalBlock,
}

impl Cut {
    fn build(chain: Chain, height: u64) -> Self {
        let mut stored = chain.build_final(height);
        let transactions = stored.block.get_transactions();
        let (first, rest) = transactions.split_at(transactions.len().div_ceil(3));
        let (second, third) = rest.split_at(rest.len() / 2);
        let mut first = first.to_vec();
        first.insert(1, Transaction { payload: Bytes::new(), expires_at_ms: 1 });
        let batches = [&first, second, third].map(Block::encode_transactions);
        let lists = batches.clone().map(EntryList::decode);
        let [start, end] = [0..1, 2..first.len()].map(|indices| lists[0].get_run(indices).unwrap());
        let runs = [start, end, lists[1].as_run(), lists[2].as_run()];
        let block = Block::seal_runs(stored.block.header.clone(), stored.block.metadata.clone(), &runs, &[]);
        assert_eq!(block, *stored.block);
        stored.block = Arc::new(block);
        Self { batches, stored }
    }

    /// Writes the batches in another order than the block has, and only those whose bit is set in `mask`.
    fn write_batches(&self, writer: &mut Writer, mask: u8) -> usize {
        let indices = (0..3).rev().filter(|index| mask >> index & 1 == 1);
        indices.filter(|&index| writer.write_batch_ahead(self.batches[index].clone()).unwrap()).count()
    }

    fn build_prepare_records(&self) -> [Record; 2] {
        let block = &self.stored.block;
        let vote = Vote { view: block.header.get_view(), kind: VoteKind::Prepare(block.hash) };
        [Record::Block(block.clone()), Record::Vote(vote)]
    }
}

/// Returns the bytes that it has added to the log.
fn commit_records(log: &mut TestLog, writer: &mut Writer, records: &[Record]) -> usize {
    let previous_bytes = writer.get_bytes_written();
    writer.append(records).and_then(|()| writer.sync()).unwrap();
    records.iter().for_each(|record| log.model.apply(record));
    (writer.get_bytes_written() - previous_bytes) as usize
}

#[test]
fn vote_writes_only_the_batches_that_were_not_written_ahead() {
    for (mask, is_prepared) in (0..8).flat_map(|mask| [(mask, true), (mask, false)]) {
        let (mut log, cut) = (TestLog::create(usize::MAX), Cut::build(LARGE_CHAIN, 1));
        let (mut writer, ..) = log.open();
        assert_eq!(cut.write_batches(&mut writer, mask), mask.count_ones() as usize);
        let final_record = [Record::Final(cut.stored.clone())];
        let records = if is_prepared { &cut.build_prepare_records()[..] } else { &final_record };
        let expected_bytes = (3 - mask.count_ones() as usize) * cut.batches[1].len();
        let byte_count = commit_records(&mut log, &mut writer, records);
        assert!((expected_bytes..expected_bytes + 1500).contains(&byte_count), "{mask}: {byte_count}");
        assert_eq!(cut.write_batches(&mut writer, 0b111), 0, "the block is already stored");
        drop(writer);

        let (mut writer, reader, state) = log.open();
        assert_eq!(state, log.model);
        writer.append(&final_record).unwrap();
        assert_eq!(reader.read_final(Height(1)).unwrap().as_ref(), Some(&cut.stored));
        let (body, length) = (&cut.stored.block.body, cut.stored.block.body.len());
        for range in [0..length, 0..0, 100..300, 211..length / 2, length - 1..length] {
            assert_eq!(
                reader.read_unverified_body(Height(1), length, range.clone()).unwrap(),
                body.slice(range)
            );
        }
    }
}

#[test]
fn any_subset_of_unsynced_sectors_yields_a_prefix() {
    let (mut log, cut) =
        (TestLog::create(usize::MAX), Cut::build(Chain { transaction_count: 6, ..CHAIN }, 1));
    let (old, records) = (log.read_file(ACTIVE), cut.build_prepare_records());
    let (mut writer, ..) = log.open();
    assert_eq!(cut.write_batches(&mut writer, 0b101), 2);
    writer.append(&records).unwrap();
    drop(writer);
    let (new, states) = (log.read_file(ACTIVE), compute_prefix_states(&log.model, &records));
    let first_sector = get_data_length(&old) / SECTOR_BYTES;
    let sector_count = get_data_length(&new).div_ceil(SECTOR_BYTES) - first_sector;
    for subset in 0..1_u64 << sector_count {
        let is_persisted =
            |sector: usize| sector.checked_sub(first_sector).is_none_or(|bit| subset >> bit & 1 == 1);
        log.write_file(ACTIVE, &mix_sectors(&old, &new, is_persisted));
        log.model = log.open().2;
        assert!(states.contains(&log.model), "{subset:b}");
        log.assert_intact();
    }
    assert_eq!(Some(&log.model), states.last());
}

#[test]
fn power_cut_keeps_the_block_of_each_synced_vote_across_segments() {
    let mut log = TestLog::create(SMALL_SEGMENT_FRAMES);
    let (mut writer, ..) = log.open();
    let (disk, mut crashes) = (Disk::observe(log.directory.path()), Vec::new());
    let cuts = Vec::from_iter((1..=5).map(|height| Cut::build(CHAIN, height)));
    for (cut, next) in cuts.iter().zip(&cuts[1..]) {
        for records in [&cut.build_prepare_records()[..], &[Record::Final(cut.stored.clone())]] {
            let states = compute_prefix_states(&log.model, records);
            next.write_batches(&mut writer, if records.len() == 1 { 0b100 } else { 0b001 });
            commit_records(&mut log, &mut writer, records);
            crashes.push((disk.take_crash_states(), states));
            crashes.push((disk.take_crash_states(), vec![log.model.clone()]));
        }
    }
    drop((disk, writer));
    assert!(log.get_path(&get_sealed_name(1)).exists());
    for (snapshots, states) in crashes {
        for snapshot in snapshots {
            log.restore_snapshot(&snapshot);
            let (_, reader, state) = log.open();
            // The snapshot may be in another file than its original.
            assert!(states.contains(&tiercert_types::DurableState { is_copy: false, ..state }));
            assert_eq!(find_damaged_heights(&reader), []);
        }
    }
}

#[test]
fn flipped_bit_in_a_batch_is_damage_that_a_repair_ends() {
    let (mut log, cut) = (TestLog::create(usize::MAX), Cut::build(LARGE_CHAIN, 1));
    let (mut writer, reader, _) = log.open();
    cut.write_batches(&mut writer, 0b111);
    let records = [cut.stored.clone(), LARGE_CHAIN.build_final(2)].map(Record::Final);
    commit_records(&mut log, &mut writer, &records);
    let intact = log.read_file(ACTIVE);
    for batch in &cut.batches {
        let mut bytes = intact.clone();
        bytes[intact.windows(batch.len()).position(|window| window == batch).unwrap() + 50] ^= 1;
        log.write_file(ACTIVE, &bytes);
        assert!(matches!(reader.read_final_encoded(Height(1)), Err(Error::Damaged { .. })));
    }
    commit_records(&mut log, &mut writer, &records[..1]);
    assert_eq!((reader.read_final(Height(1)).unwrap(), reader.get_damaged_count()), (Some(cut.stored), 0));
}

#[test]
fn block_uses_no_batch_of_an_earlier_segment_which_may_be_pruned() {
    let (mut log, cut) = (TestLog::create(usize::MAX), Cut::build(CHAIN, 2));
    let (mut writer, reader, _) = log.open();
    commit_records(&mut log, &mut writer, &[Record::Final(CHAIN.build_final(1))]);
    assert_eq!(cut.write_batches(&mut writer, 0b101), 2);
    writer.start_segment().unwrap();
    commit_records(&mut log, &mut writer, &[Record::Final(cut.stored)]);
    reader.prune_below(Height(2)).unwrap();
    (0..2).for_each(|_| writer.start_segment().unwrap());
    crate::pruning::delete_one_segment(&mut SegmentPruner::new(reader)).unwrap();
    drop(writer);
    assert!(!log.get_path(&get_sealed_name(1)).exists());
    log.assert_intact();
}

#[test]
fn batches_that_no_block_uses_take_a_quarter_of_a_segment() {
    let mut log = TestLog::create(usize::MAX);
    log.limits = Limits { max_segment_bytes: 1 << 20, ..log.limits };
    let (mut writer, ..) = log.open();
    (0..100).for_each(|_| _ = writer.write_batch_ahead(vec![1; 10_000].into()).unwrap());
    assert!((240_000..1 << 18).contains(&writer.get_bytes_written()));
    commit_records(&mut log, &mut writer, &[Record::Floor(View(1))]);
    drop(writer);
    log.assert_intact();
}
