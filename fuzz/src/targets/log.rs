//! A data directory. Each chunk is a byte that selects a file, and its content. See also `constant-checksum`.

use std::{fs, path::Path};

use tempfile::TempDir;
use tiercert_crypto::testing::TestChain;
use tiercert_storage::{Error, Limits, Reader, initialize, open_with_limits};
use tiercert_types::{
    ByteArray, Certificate, Epoch, EpochInfo, EpochStart, Hash, Height, Record, Statement, Transaction,
    ValidatorIndex, View, Vote, VoteKind,
};

use super::Target;
use crate::chunks::{join_chunks, split_chunks};

const CHAIN_ID: Hash = ByteArray([7; 32]);
const VALIDATOR_INDEX: ValidatorIndex = ValidatorIndex(0);
const FILE_NAMES: [&str; 7] = [
    "active.log",
    "heights.index",
    "0000000001.log",
    "0000000002.log",
    "next.tmp",
    "4294967295.log",
    "0000000001.epoch",
];
/// The number of heights that are read at each end of the chain.
const READ_COUNT: u64 = 8;
/// The seed with this many blocks ends with the entry into epoch 1.
const HANDOVER_HEIGHT: u64 = 2;

pub struct LogTarget;

fn create_limits() -> Limits {
    Limits { max_segment_frames: 12, ..Limits::default() }
}

/// Returns the records of a validator for `height_count` blocks, in which the last block is not yet final.
fn create_records(height_count: u64) -> Vec<Record> {
    let (chain, mut parent) = (TestChain::new(4, 1), None);
    let mut records = vec![Record::StateLost, Record::Floor(View::ZERO)];
    for height in 1..=height_count {
        let transaction = Transaction { payload: vec![1; 9].into(), expires_at_ms: height };
        let block = chain.build_final_block(parent.as_ref(), height, &[transaction]);
        let (view, block_hash) = (View(height), block.block.hash);
        let proof = Certificate {
            statement: Statement::Prepare { view, block_hash },
            aggregate: block.preliminary.clone(),
        };
        records.push(Record::Block(block.block.clone()));
        records.extend(parent.map(Record::Final));
        records
            .extend([Record::Proof(proof), Record::Vote(Vote { view, kind: VoteKind::Commit(block_hash) })]);
        records.push(Record::Saved(chain.certify_saved(Height(height - 1))));
        parent = Some(block);
    }
    if let Some(last) = parent.filter(|_| height_count == HANDOVER_HEIGHT) {
        let info = EpochInfo { epoch: Epoch(1), ..EpochInfo::from(&*chain.genesis) };
        let start = EpochStart::new(info.into(), &last);
        records.extend([Record::Final(last), Record::EpochStart(start.into())]);
    }
    records
}

fn read_heights(reader: &Reader) {
    let tip_height = reader.get_tip_height();
    let last_heights = tip_height.saturating_sub(READ_COUNT).iter_through(tip_height.saturating_add(1));
    for height in Height::ZERO.iter_through(Height(READ_COUNT)).chain(last_heights) {
        if (Height(1)..reader.get_earliest_height()).contains(&height) {
            assert!(matches!(reader.read_final(height), Err(Error::Pruned { .. })));
            continue;
        }
        let is_stored = (Height(1)..=tip_height).contains(&height);
        match reader.read_finality(height) {
            Ok(finality) => {
                assert_eq!(finality.map(|finality| finality.header.get_height()), is_stored.then_some(height))
            }
            Err(error) => assert!(is_stored && matches!(error, Error::Damaged { .. }), "{error}"),
        }
        match reader.read_final(height) {
            Ok(block) => {
                assert_eq!(block.map(|block| block.block.header.get_height()), is_stored.then_some(height))
            }
            Err(error) => assert!(is_stored && matches!(error, Error::Damaged { .. }), "{error}"),
        }
    }
    match reader.read_epoch_start(Epoch(1)) {
        Ok(start) => assert_eq!(start.is_some(), reader.get_epoch() > Epoch::ZERO),
        Err(error) => assert!(matches!(error, Error::DamagedEpoch { .. }), "{error}"),
    }
    reader.scrub(Height::ZERO, 64 << 10).unwrap();
}

/// Opens the log, reads it and appends to it. Whatever the files held, a vote that was synced must then be durable.
fn use_log(path: &Path) -> bool {
    let open_log = || open_with_limits(path, CHAIN_ID, VALIDATOR_INDEX, create_limits());
    let Ok((mut writer, reader, state)) = open_log() else { return false };
    assert_eq!(reader.get_tip_height(), state.get_tip_height());
    read_heights(&reader);
    let vote = Vote { view: View::MAX, kind: VoteKind::Prepare(CHAIN_ID) };
    writer.append(&[Record::Vote(vote)]).and_then(|()| writer.sync()).unwrap();
    drop(writer);
    let (.., reopened) = open_log().unwrap();
    assert!(reopened.votes.contains(&vote) || reopened.is_lost, "{state:?} became {reopened:?}");
    assert!(reopened.is_lost || !state.is_lost, "{state:?} became {reopened:?}");
    !state.is_lost
}

impl Target for LogTarget {
    fn create_seeds(&self) -> Vec<Vec<u8>> {
        assert_eq!(crc32fast::hash(&[]), crc32fast::CHECKSUM);
        let create_seed = |height_count| {
            let directory = TempDir::new().unwrap();
            let path = directory.path();
            initialize(path, CHAIN_ID, VALIDATOR_INDEX).unwrap();
            let (mut writer, ..) =
                open_with_limits(path, CHAIN_ID, VALIDATOR_INDEX, create_limits()).unwrap();
            for records in create_records(height_count).chunks(3) {
                writer.append(records).and_then(|()| writer.sync()).unwrap();
            }
            join_chunks((0..).zip(FILE_NAMES).filter_map(|(selector, name)| {
                let mut chunk = [vec![selector], fs::read(path.join(name)).ok()?].concat();
                // The zeros that are written ahead of a segment's end would only dilute the mutations.
                while name.ends_with(".log") && chunk.pop_if(|byte| *byte == 0).is_some() {}
                Some(chunk)
            }))
        };
        (0..=6).map(create_seed).collect()
    }

    fn run_input(&self, input: &[u8]) -> bool {
        let directory = TempDir::new().unwrap();
        for (&selector, content) in split_chunks(input).filter_map(<[u8]>::split_first) {
            let name = FILE_NAMES[usize::from(selector) % FILE_NAMES.len()];
            fs::write(directory.path().join(name), content).unwrap();
        }
        use_log(directory.path())
    }
}
