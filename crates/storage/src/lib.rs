//! The durable log of a validator: its votes, its blocks and their certificates.
//!
//! [`open`] yields one [`Writer`], a clonable [`Reader`] of final blocks, and the state to restart from.
//! All calls block. `docs/storage.md` describes the files and the fault model.

#![deny(unsafe_code)]

mod active_check;
mod appender;
mod archive;
mod buffer;
mod checkpoint;
mod directory;
mod epochs;
mod error;
mod file;
mod first_log;
mod floor_file;
mod format;
mod fragments;
mod index;
mod origin;
mod owner;
mod pruning;
mod reader;
mod recovery;
mod scan;
mod scrub;
mod sealed;
mod value_file;
mod writer;

pub use archive::mark_archive;
pub use directory::{create_directory, is_directory_locked};
pub use epochs::{read_epoch_file, read_latest_epoch_start};
pub use error::{Error, Result};
pub use first_log::{check_initializable, initialize, initialize_without_sync};
pub use floor_file::read_floor_epoch;
pub use owner::Owner;
pub use pruning::{PrunedSegment, SegmentPruner};
pub use reader::Reader;
pub use recovery::{open, open_with_limits};
pub use scrub::{ProgressFile, SCRUB_INTERVAL, Scrubber};
pub use writer::{Limits, Writer};

pub const FORMAT_VERSION: u32 = 3;
/// The size limit of one record.
const MAX_PAYLOAD_BYTES: usize = 64 << 20;
