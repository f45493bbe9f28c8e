//! The index file: for each height, the extent of its `Final` payload in a sealed segment.
//!
//! It is derived data. A wrong entry fails the payload checksum, and a missing file is rebuilt.

use std::fs::File;

use tiercert_types::Height;

use crate::{
    directory::{Directory, INDEX_NAME, REBUILT_INDEX_NAME, get_sealed_name},
    error::Result,
    file::NamedFile,
    format::{Entry, Extent, Identity, SegmentHeader},
    scan::scan_segment,
};

const ENTRY_BYTES: u64 = 16;

pub struct HeightIndex(NamedFile);

impl HeightIndex {
    /// Opens the index, after rebuilding it if it does not reach `indexed_height`.
    pub fn open(directory: &Directory, identity: Identity, indexed_height: Height) -> Result<Self> {
        let path = directory.path.join(INDEX_NAME);
        let length = NamedFile::find(path.clone())?.map_or(Ok(0), |file| file.get_length())?;
        if length / ENTRY_BYTES < indexed_height.0 {
            tracing::warn!("{} is missing or truncated: rebuilding it from the log", path.display());
            Self::rebuild(directory, identity, indexed_height)?;
        }
        NamedFile::open(path, File::options().read(true).write(true).create(true)).map(Self)
    }

    fn rebuild(directory: &Directory, identity: Identity, indexed_height: Height) -> Result<()> {
        let index = Self(NamedFile::create(directory.path.join(REBUILT_INDEX_NAME))?);
        index.0.set_length(indexed_height.0 * ENTRY_BYTES)?;
        for number in directory.list_sealed_segments()? {
            let Some(file) = NamedFile::find(directory.path.join(get_sealed_name(number)))? else { continue };
            let Some(header) = SegmentHeader::read(&file, identity)? else { continue };
            for (entry, extent) in scan_segment(&file, &header)?.entries {
                if let Entry::Final { height, .. } = entry {
                    index.write_extent(height, extent)?;
                }
            }
        }
        index.sync()?;
        directory.rename(REBUILT_INDEX_NAME, INDEX_NAME)
    }

    pub fn read_extent(&self, height: Height) -> Result<Extent> {
        let bytes = self.0.read_at((height.0 - 1) * ENTRY_BYTES, ENTRY_BYTES as usize)?;
        Ok(borsh::from_slice(&bytes).expect("any 16 bytes are an extent"))
    }

    pub fn write_extent(&self, height: Height, extent: Extent) -> Result<()> {
        self.0
            .write_at((height.0 - 1) * ENTRY_BYTES, &borsh::to_vec(&extent).expect("a Vec accepts any write"))
    }

    pub fn sync(&self) -> Result<()> {
        self.0.sync()
    }
}
