//! A segment of an application's results log. See also `constant-checksum`.
//!
//! The input is the start of the segment's index, and then its records. The rest of the index is zeros. It is also
//! decoded as a page of results from another node.

use std::{fs, os::unix::fs::FileExt};

use tempfile::TempDir;
use tiercert_application::testing::{Record, ResultsLog};
use tiercert_types::{
    ApplicationEvent, ByteArray, Execution, ExecutionVote, Hash, Height, TransactionResult,
    build_results_tree, replication::ResultsPage,
};

use super::Target;

const CHAIN_ID: Hash = ByteArray([7; 32]);
const SEGMENT_FILE: &str = "00000000000000000000.results1";
const HEIGHT_COUNT: u64 = 4;
const INDEX_ENTRY_BYTES: usize = 20;
const FUZZED_INDEX_BYTES: usize = HEIGHT_COUNT as usize * INDEX_ENTRY_BYTES;
const INDEX_BYTES: usize = 8192 * INDEX_ENTRY_BYTES;

pub struct ResultsTarget;

fn create_record(app_height: u64, previous_hash: Hash) -> Record {
    let results = vec![TransactionResult { data: vec![1; 3], ..Default::default() }; app_height as usize];
    let execution = Execution {
        app_height,
        height: Height(app_height),
        transaction_count: app_height as u32,
        results_root: build_results_tree(&results).get_root(),
        app_hash: vec![2; 32].into(),
    };
    let block_events = vec![ApplicationEvent { kind: "a".into(), attributes: Vec::new() }];
    Record { vote: ExecutionVote { previous_hash, execution }, results, block_events }
}

impl Target for ResultsTarget {
    fn create_seeds(&self) -> Vec<Vec<u8>> {
        let directory = TempDir::new().unwrap();
        let log = ResultsLog::open(directory.path().into(), CHAIN_ID).unwrap();
        let append_record = |app_height| {
            log.write_record(&create_record(app_height, CHAIN_ID)).unwrap();
            let segment = fs::read(directory.path().join(SEGMENT_FILE)).unwrap();
            [&segment[..FUZZED_INDEX_BYTES], &segment[INDEX_BYTES..]].concat()
        };
        let page: ResultsPage = vec![(2, create_record(2, CHAIN_ID).results)];
        (0..HEIGHT_COUNT).map(append_record).chain([borsh::to_vec(&page).unwrap()]).collect()
    }

    /// Whatever the segment held, a record that is written must then be read.
    fn run_input(&self, input: &[u8]) -> bool {
        if let Ok(page) = borsh::from_slice::<ResultsPage>(input) {
            page.iter().for_each(|(_, results)| drop(build_results_tree(results)));
            assert_eq!(borsh::to_vec(&page).unwrap(), input);
            return true;
        }
        let directory = TempDir::new().unwrap();
        let (index, records) = input.split_at(input.len().min(FUZZED_INDEX_BYTES));
        let file = fs::File::create(directory.path().join(SEGMENT_FILE)).unwrap();
        file.write_all_at(index, 0).and_then(|()| file.write_all_at(records, INDEX_BYTES as u64)).unwrap();
        let log = ResultsLog::open(directory.path().into(), CHAIN_ID).unwrap();
        let stored = (0..HEIGHT_COUNT).filter_map(|app_height| log.read_record(app_height).ok().flatten());
        let roots = Vec::from_iter(stored.map(|record| build_results_tree(&record.results).get_root()));
        // No input holds its own hash, so the record replaces the stored one.
        let expected = create_record(1, Hash::compute(&[input]));
        log.write_record(&expected).unwrap();
        let actual = log.read_record(1).unwrap().unwrap();
        assert_eq!((actual.vote, actual.results), (expected.vote, expected.results));
        !roots.is_empty()
    }
}
