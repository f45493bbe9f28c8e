//! A log in a temporary directory, beside the `DurableState` model of what was appended to it.

use std::{fs, path::PathBuf};

use tempfile::TempDir;
use tiercert_storage::{Error, Limits, Reader, Result, Writer, initialize, open_with_limits};
use tiercert_types::{DurableState, Height, Record};

use crate::fixtures::{CHAIN_ID, Chain, VALIDATOR_INDEX};

pub const CHAIN: Chain = Chain { validator_count: 4, transaction_count: 2, payload_bytes: 200 };
pub const ACTIVE: &str = "active.log";
pub const LOCK: &str = "lock";
pub const INDEX: &str = "heights.index";
/// Segments of this many frames hold two heights each.
pub const SMALL_SEGMENT_FRAMES: usize = 12;

pub struct TestLog {
    pub directory: TempDir,
    /// A hard link to each segment of a snapshot, named by its header.
    originals: TempDir,
    pub limits: Limits,
    pub model: DurableState,
}

impl TestLog {
    pub fn create(max_segment_frames: usize) -> Self {
        // The exhaustive tests open a log thousands of times, and none depends on a real disk.
        let [directory, originals] =
            [(); 2].map(|()| tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap());
        initialize(directory.path(), CHAIN_ID, VALIDATOR_INDEX).unwrap();
        open_with_limits(directory.path(), CHAIN_ID, VALIDATOR_INDEX, Limits::default()).unwrap();
        Self {
            directory,
            originals,
            limits: Limits { max_segment_frames, ..Limits::default() },
            model: DurableState::default(),
        }
    }

    /// Creates a log of `height_count` heights and both votes for the next one, with a sync for each batch.
    pub fn create_with_heights(max_segment_frames: usize, height_count: u64) -> Self {
        let mut log = Self::create(max_segment_frames);
        let batches = (1..=height_count + 1).flat_map(|height| CHAIN.build_batches(height));
        batches.take(4 * height_count as usize + 2).for_each(|batch| log.commit(&batch));
        log
    }

    pub fn try_open(&self) -> Result<(Writer, Reader, DurableState)> {
        open_with_limits(self.directory.path(), CHAIN_ID, VALIDATOR_INDEX, self.limits)
    }

    pub fn open(&self) -> (Writer, Reader, DurableState) {
        self.try_open().unwrap()
    }

    /// Opens the log, appends `records`, syncs and closes it.
    pub fn commit(&mut self, records: &[Record]) {
        let (mut writer, ..) = self.open();
        writer.append(records).unwrap();
        writer.sync().unwrap();
        records.iter().for_each(|record| self.model.apply(record));
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn read_file(&self, name: &str) -> Vec<u8> {
        fs::read(self.get_path(name)).unwrap()
    }

    pub fn write_file(&self, name: &str, bytes: &[u8]) {
        fs::write(self.get_path(name), bytes).unwrap();
    }

    pub fn remove_file(&self, name: &str) {
        fs::remove_file(self.get_path(name)).unwrap();
    }

    /// Returns the name and the content of each file but the empty lock file, ordered by name.
    pub fn take_snapshot(&self) -> Vec<(String, Vec<u8>)> {
        let entries = fs::read_dir(self.directory.path()).unwrap();
        let mut names: Vec<_> =
            entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
        names.retain(|name| name != LOCK);
        names.sort();
        for name in names.iter().filter(|name| name.ends_with(".log")) {
            let _ = fs::hard_link(self.get_path(name), self.get_original_path(&self.read_file(name)));
        }
        names.into_iter().map(|name| (name.clone(), self.read_file(&name))).collect()
    }

    fn get_original_path(&self, segment: &[u8]) -> PathBuf {
        self.originals.path().join(crc32fast::hash(&segment[..segment.len().min(500)]).to_string())
    }

    /// Like a crash or a rollback, it leaves an unsealed segment in the file that it was written to.
    pub fn restore_snapshot(&self, snapshot: &[(String, Vec<u8>)]) {
        self.take_snapshot().iter().for_each(|(name, _)| self.remove_file(name));
        for (name, bytes) in snapshot {
            if name == ACTIVE || name == "next.tmp" {
                let _ = fs::hard_link(self.get_original_path(bytes), self.get_path(name));
            }
            self.write_file(name, bytes);
        }
    }

    /// Asserts that the log opens with the state of the model, and that every height is readable.
    pub fn assert_intact(&self) {
        let (_, reader, state) = self.open();
        assert_eq!(state, self.model);
        assert_eq!(reader.get_tip_height(), state.get_tip_height());
        assert_eq!(find_damaged_heights(&reader), []);
    }
}

pub fn get_sealed_name(number: u32) -> String {
    format!("{number:010}.log")
}

/// The length of a segment without the zeros at its end.
pub fn get_data_length(bytes: &[u8]) -> usize {
    bytes.iter().rposition(|byte| *byte != 0).map_or(0, |index| index + 1)
}

/// Reads every retained height, and asserts that each is either the block of [`CHAIN`] or reported as damaged.
pub fn find_damaged_heights(reader: &Reader) -> Vec<Height> {
    let is_damaged = |height: &Height| match reader.read_final(*height) {
        Err(Error::Damaged { height: reported }) if reported == *height => true,
        result => {
            assert_eq!(result.unwrap(), Some(CHAIN.build_final(height.0)));
            false
        }
    };
    let damaged: Vec<_> =
        reader.get_earliest_height().iter_through(reader.get_tip_height()).filter(is_damaged).collect();
    assert_eq!(reader.get_damaged_heights(), damaged);
    damaged
}
