//! The latest epoch and floor of a validator and its segment number at that time, kept outside its data directory.
//!
//! A validator that runs on another directory, such as the empty mount point of its disk, leaves no trace in the first
//! one. But before it votes, a lost or copied log records a higher floor, and any other begins a segment. So a log whose
//! position is below that of this file is old.
//!
//! The file follows the log's sync. So an old, invalid or missing one only detects less, and never outdates a current log.
//!
//! A log that replaces another must not vote before the file shows that. Any other log may, since the keys can be read-only.
//!
//! The file also repeats the mark of a restore until some log becomes current, since a mount can replace the marked log.

use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use tiercert_types::{Epoch, Hash, View};

use crate::{
    directory::sync_parent,
    error::{Error, Result},
    file::find_length,
    format::{Identity, SegmentHeader},
    owner::Owner,
    value_file::{read_value_file, write_value_file},
};

const CONTENT_BYTES: usize = 48;
/// It is the same in every release, so that no write changes the length, which a power cut could separate from the bytes.
const FILE_BYTES: u64 = 53;
/// A lost or copied log may have become current without having stored its position.
const REPLACING_FLAG: u8 = 1;
/// The operator has marked a log as restored, and none has become current since.
const RESTORED_FLAG: u8 = 2;
/// The content has the layout of [`Content`], and not that of release 0.4.0.
const EPOCH_LAYOUT_FLAG: u8 = 4;

/// Positions are ordered by their fields in turn: each field is comparable only if the previous ones are equal.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd, BorshSerialize, BorshDeserialize)]
pub struct LogPosition {
    epoch: Epoch,
    floor: View,
    segment_number: u32,
}

impl LogPosition {
    pub fn new(active: &SegmentHeader, floor: View) -> Self {
        Self { epoch: active.epoch, floor, segment_number: active.number }
    }
}

/// The file after its checksum: [`Content`], padded with zeros, and the flags.
type StoredContent = ([u8; CONTENT_BYTES], u8);

#[derive(BorshSerialize, BorshDeserialize)]
struct Content {
    chain_id_prefix: [u8; 8],
    owner: Owner,
    position: LogPosition,
}

impl Content {
    fn new(Identity { chain_id, owner }: Identity, position: LogPosition) -> Self {
        Self {
            chain_id_prefix: *chain_id.0.first_chunk().expect("a hash exceeds its prefix"),
            owner,
            position,
        }
    }

    fn decode((bytes, flags): &StoredContent) -> Option<Self> {
        if flags & EPOCH_LAYOUT_FLAG != 0 {
            return Self::deserialize(&mut &bytes[..]).ok();
        }
        let (identity, floor, segment_number) = borsh::from_slice(bytes).ok()?;
        Some(Self::new(identity, LogPosition { epoch: Epoch::ZERO, floor, segment_number }))
    }

    fn encode(&self, flags: u8) -> StoredContent {
        let mut bytes = [0; CONTENT_BYTES];
        self.serialize(&mut &mut bytes[..]).expect("the content fits with every owner");
        (bytes, flags | EPOCH_LAYOUT_FLAG)
    }
}

/// Returns the epoch that the validator has reached by the file at `path`, if that is readable and of the chain `chain_id`.
pub fn read_floor_epoch(path: PathBuf, chain_id: Hash) -> Option<Epoch> {
    find_length(&path).ok()?.filter(|&length| length <= FILE_BYTES)?;
    let content = Content::decode(&read_value_file(path).ok()??)?;
    chain_id.0.starts_with(&content.chain_id_prefix).then_some(content.position.epoch)
}

pub struct FloorFile {
    path: PathBuf,
    identity: Identity,
    /// The position in the file.
    position: LogPosition,
    flags: u8,
    is_parent_synced: bool,
    /// The last position whose write has failed, which is not attempted again.
    failed_position: Option<LogPosition>,
}

impl FloorFile {
    /// Refuses the file of another validator, and a larger file, since a write would destroy either. It replaces that of
    /// another chain, which keys that move to a new chain leave behind.
    pub fn read(path: PathBuf, identity: Identity) -> Result<Self> {
        let to_unreadable_error = |cause: Error| Error::UnreadableFloorFile { cause: cause.to_string() };
        if find_length(&path).map_err(to_unreadable_error)? > Some(FILE_BYTES) {
            return Err(Error::ForeignFloorFile { path });
        }
        let stored = read_value_file::<StoredContent>(path.clone()).map_err(to_unreadable_error)?;
        let (position, flags) = match stored.and_then(|stored| Some((Content::decode(&stored)?, stored.1))) {
            None => Default::default(),
            Some((content, _)) if !identity.chain_id.0.starts_with(&content.chain_id_prefix) => {
                tracing::warn!(
                    "{} is the floor file of another chain: it will be overwritten",
                    path.display()
                );
                Default::default()
            }
            Some((Content { owner: found, .. }, _)) if found != identity.owner => {
                return Err(Error::WrongFloorFileOwner { path, found, expected: identity.owner });
            }
            Some((content, flags)) => (content.position, flags),
        };
        Ok(Self { path, identity, position, flags, is_parent_synced: false, failed_position: None })
    }

    pub fn exceeds_position(&self, position: LogPosition) -> bool {
        self.position > position
    }

    pub fn get_epoch(&self) -> Epoch {
        self.position.epoch
    }

    pub fn is_replacing(&self) -> bool {
        self.flags & REPLACING_FLAG != 0
    }

    pub fn is_restored(&self) -> bool {
        self.flags & RESTORED_FLAG != 0
    }

    /// Durably sets or clears the mark of a restore. The end of a replacement clears it too.
    pub fn set_restored(&mut self, is_restored: bool) -> Result<()> {
        if is_restored == self.is_restored() {
            return Ok(());
        }
        self.write_content(self.position, self.flags ^ RESTORED_FLAG).map_err(to_unwritable_error)
    }

    /// Must succeed before a lost or copied log becomes current. From then on, also in a later process, a failure of
    /// [`Self::store_position`] is an error, until it has succeeded once.
    pub fn begin_replacement(&mut self) -> Result<()> {
        self.write_content(self.position, self.flags | REPLACING_FLAG).map_err(to_unwritable_error)
    }

    /// Makes the file hold `position`, which must be durable in the log. Every sync calls it, and so precedes every vote.
    pub fn store_position(&mut self, position: LogPosition) -> Result<()> {
        if self.is_replacing() {
            return self.write_content(position, 0).map_err(to_unwritable_error);
        }
        if position != self.position
            && Some(position) != self.failed_position
            && let Err(error) = self.write_content(position, 0)
            && self.failed_position.replace(position).is_none()
        {
            tracing::warn!(
                "{error}. This validator will not start on an empty, damaged or copied data directory: set `floor_file` \
                 to a writable path outside the data disk"
            );
        }
        Ok(())
    }

    fn write_content(&mut self, position: LogPosition, flags: u8) -> Result<()> {
        write_value_file(self.path.clone(), &Content::new(self.identity, position).encode(flags))?.sync()?;
        if !self.is_parent_synced {
            sync_parent(&self.path)?;
        }
        (self.position, self.flags, self.is_parent_synced) = (position, flags, true);
        Ok(())
    }
}

fn to_unwritable_error(cause: Error) -> Error {
    Error::UnwritableFloorFile { cause: cause.to_string() }
}
