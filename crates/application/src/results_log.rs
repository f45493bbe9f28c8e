//! The results of executed blocks, by `app_height`.
//!
//! A segment file covers [`SEGMENT_HEIGHT_COUNT`] heights. It starts with an [`IndexEntry`] for each, and the records
//! follow in the order of their writes. So heights may be missing or replaced, and a start scans nothing. A torn or
//! damaged record fails its checksum and counts as missing: a replay recomputes it, and other nodes have it.

use std::{
    fs::{self, File},
    io::{self, BufWriter, ErrorKind, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tiercert_types::{ApplicationEvent, ExecutionVote, Hash, TransactionResult};

use crate::abci::MAX_FRAME_BYTES;

/// About an hour of blocks, with an index of 160 KiB.
const SEGMENT_HEIGHT_COUNT: u64 = 8192;
const INDEX_ENTRY_BYTES: u64 = 20;
/// Bounds the allocation for a damaged index entry. No response yields more: an empty attribute grows most, from 2 bytes to 9.
const MAX_RECORD_BYTES: u64 = 5 * MAX_FRAME_BYTES as u64;
const WRITE_BUFFER_BYTES: usize = 1 << 20;
/// It names the version of the format.
const SEGMENT_EXTENSION: &str = "results1";

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Record {
    pub vote: ExecutionVote,
    pub results: Vec<TransactionResult>,
    pub block_events: Vec<ApplicationEvent>,
}

/// It is all zeros for a height without a record.
#[derive(BorshSerialize, BorshDeserialize)]
struct IndexEntry {
    offset: u64,
    length: u64,
    checksum: u32,
}

/// Appends the bytes of a record, so that a large one is never encoded in memory.
struct RecordWriter<'a> {
    file: &'a File,
    end_offset: u64,
    hasher: crc32fast::Hasher,
}

impl Write for RecordWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write_all_at(bytes, self.end_offset)?;
        self.end_offset += bytes.len() as u64;
        self.hasher.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub struct ResultsLog {
    directory: PathBuf,
    chain_id: Hash,
    /// The last segment whose directory entry this process has synced.
    synced_path: Mutex<PathBuf>,
}

impl ResultsLog {
    pub fn open(directory: PathBuf, chain_id: Hash) -> io::Result<Self> {
        create_directory(&directory)?;
        Ok(Self { directory, chain_id, synced_path: Mutex::default() })
    }

    /// Makes `record` durable, in place of any other record of its height.
    pub fn write_record(&self, record: &Record) -> io::Result<()> {
        let app_height = record.vote.execution.app_height;
        let (path, mut synced_path) = (self.get_segment_path(app_height), self.synced_path.lock());
        // An operator may delete the results while the node runs.
        if !path.try_exists()? {
            create_directory(&self.directory)?;
            synced_path.clear();
        }
        let file = File::options().write(true).create(true).truncate(false).open(&path)?;
        // An application without durable state replays the chain at every start, which must not grow the log.
        if !matches!(self.read_record(app_height), Ok(Some(stored)) if stored.vote == record.vote) {
            let offset = file.metadata()?.len().max(SEGMENT_HEIGHT_COUNT * INDEX_ENTRY_BYTES);
            let writer =
                RecordWriter { file: &file, end_offset: offset, hasher: self.start_checksum(app_height) };
            let mut writer = BufWriter::with_capacity(WRITE_BUFFER_BYTES, writer);
            record.serialize(&mut writer)?;
            let RecordWriter { end_offset, hasher, .. } = writer.into_inner()?;
            let entry = IndexEntry { offset, length: end_offset - offset, checksum: hasher.finalize() };
            file.write_all_at(&borsh::to_vec(&entry)?, get_entry_offset(app_height))?;
        }
        file.sync_data()?;
        if *synced_path != path {
            File::open(&self.directory)?.sync_all()?;
            *synced_path = path;
        }
        Ok(())
    }

    /// Returns `None` unless the index entry of `app_height` refers to bytes of its segment.
    fn read_entry(&self, app_height: u64) -> io::Result<Option<(File, IndexEntry)>> {
        let mut entry_bytes = [0; INDEX_ENTRY_BYTES as usize];
        let read_bytes =
            |file: File| file.read_exact_at(&mut entry_bytes, get_entry_offset(app_height)).map(|()| file);
        let file = match File::open(self.get_segment_path(app_height)).and_then(read_bytes) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => {
                return Ok(None);
            }
            result => result?,
        };
        let entry @ IndexEntry { offset, length, .. } = borsh::from_slice(&entry_bytes)?;
        let is_valid = (1..=MAX_RECORD_BYTES).contains(&length)
            && offset.saturating_add(length) <= file.metadata()?.len();
        Ok(is_valid.then_some((file, entry)))
    }

    /// It reads only the index, so the record may still be damaged.
    pub fn has_record(&self, app_height: u64) -> io::Result<bool> {
        Ok(self.read_entry(app_height)?.is_some())
    }

    pub fn read_record(&self, app_height: u64) -> io::Result<Option<Record>> {
        let Some((file, IndexEntry { offset, length, checksum })) = self.read_entry(app_height)? else {
            return Ok(None);
        };
        let mut bytes = vec![0; length as usize];
        file.read_exact_at(&mut bytes, offset)?;
        let mut hasher = self.start_checksum(app_height);
        hasher.update(&bytes);
        if checksum != hasher.finalize() {
            tracing::debug!(
                "the results of app_height {app_height} in {} are damaged",
                self.directory.display()
            );
            return Ok(None);
        }
        borsh::from_slice(&bytes).map(Some)
    }

    pub fn delete_segments_below(&self, app_height: u64) -> io::Result<()> {
        // The names have equal lengths, so they sort by height.
        let first_retained_path = self.get_segment_path(app_height);
        for entry in fs::read_dir(&self.directory)? {
            let path = entry?.path();
            if path.extension() == first_retained_path.extension() && path < first_retained_path {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    fn get_segment_path(&self, app_height: u64) -> PathBuf {
        let first_height = app_height - app_height % SEGMENT_HEIGHT_COUNT;
        self.directory.join(format!("{first_height:020}.{SEGMENT_EXTENSION}"))
    }

    fn start_checksum(&self, app_height: u64) -> crc32fast::Hasher {
        let mut hasher = crc32fast::Hasher::new_with_initial(crc32fast::hash(&self.chain_id.0));
        hasher.update(&app_height.to_le_bytes());
        hasher
    }
}

fn create_directory(directory: &Path) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    File::open(directory.join(".."))?.sync_all()
}

fn get_entry_offset(app_height: u64) -> u64 {
    app_height % SEGMENT_HEIGHT_COUNT * INDEX_ENTRY_BYTES
}
