//! A file whose errors name its path.

use std::{
    fs::{File, Metadata, OpenOptions},
    io::ErrorKind,
    num::NonZeroU64,
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use rustix::{
    fs::{Advice, SeekFrom, fadvise, seek},
    io::Errno,
};

use crate::error::{Error, IoContext, Result};

const COPY_BYTES: usize = 1 << 20;

/// Returns `None` only if `path` leads to no file.
fn find_metadata(path: &Path) -> Result<Option<Metadata>> {
    match path.metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some).add_context("inspect", path),
    }
}

/// Returns `None` only if `path` leads to no file.
pub fn find_length(path: &Path) -> Result<Option<u64>> {
    Ok(find_metadata(path)?.map(|metadata| metadata.len()))
}

/// Whether `path` leads to no file, or to another one than `file`.
pub fn is_detached(file: &File, path: &Path) -> Result<bool> {
    let Some(named) = find_metadata(path)? else { return Ok(true) };
    let opened = file.metadata().add_context("inspect", path)?;
    Ok((opened.dev(), opened.ino()) != (named.dev(), named.ino()))
}

pub const NO_FOLLOW: i32 = rustix::fs::OFlags::NOFOLLOW.bits().cast_signed();

pub struct NamedFile {
    pub file: File,
    pub path: PathBuf,
}

impl NamedFile {
    pub fn open(path: PathBuf, options: &OpenOptions) -> Result<Self> {
        Ok(Self { file: options.open(&path).add_context("open", &path)?, path })
    }

    /// Creates an empty file, replacing any content. It refuses a symbolic link, because root may write to a directory of
    /// the service's user.
    pub fn create(path: PathBuf) -> Result<Self> {
        Self::open(
            path,
            File::options().read(true).write(true).create(true).truncate(true).custom_flags(NO_FOLLOW),
        )
    }

    /// Opens `path` for reading, or returns `None` if it does not exist.
    pub fn find(path: PathBuf) -> Result<Option<Self>> {
        match Self::open(path, File::options().read(true)) {
            Err(Error::Io { cause, .. }) if cause.kind() == ErrorKind::NotFound => Ok(None),
            result => result.map(Some),
        }
    }

    /// Keeps reads of frame headers from fetching the block bodies between them. It is only a hint.
    pub fn disable_readahead(&self) {
        let _ = fadvise(&self.file, 0, None, Advice::Random);
    }

    /// Starts to read `length` bytes from `offset` into the page cache. It is only a hint.
    pub fn prefetch_range(&self, offset: u64, length: u64) {
        // The kernel shortens a hint to the device's limit on a read, which is at least this.
        const HINT_BYTES: u64 = 128 << 10;
        for offset in (offset..offset + length).step_by(HINT_BYTES as usize) {
            let _ = fadvise(&self.file, offset, NonZeroU64::new(HINT_BYTES), Advice::WillNeed);
        }
    }

    /// Makes the next reads come from the disk. It is only a hint.
    pub fn evict_cache(&self) {
        let _ = fadvise(&self.file, 0, None, Advice::DontNeed);
    }

    /// As [`Self::evict_cache`], for the folios that lie wholly within `length` bytes from `offset`.
    pub fn evict_range(&self, offset: u64, length: u64) {
        let _ = fadvise(&self.file, offset, NonZeroU64::new(length), Advice::DontNeed);
    }

    /// Whether the file was deleted or renamed, or another one has taken its path.
    pub fn is_detached(&self) -> Result<bool> {
        is_detached(&self.file, &self.path)
    }

    /// Writes the content to `target` durably.
    pub fn copy_to(&self, target: &Self) -> Result<()> {
        let length = self.get_length()?;
        for offset in (0..length).step_by(COPY_BYTES) {
            target.write_at(offset, &self.read_at(offset, COPY_BYTES.min((length - offset) as usize))?)?;
        }
        target.sync()
    }

    /// Reads `length` bytes. Bytes past the end of the file are zero, like those that were never written.
    pub fn read_at(&self, offset: u64, length: usize) -> Result<Vec<u8>> {
        let (mut bytes, mut filled) = (vec![0; length], 0);
        while filled < length {
            match self.file.read_at(&mut bytes[filled..], offset + filled as u64) {
                Ok(0) => break,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                result => filled += result.add_context("read", &self.path)?,
            }
        }
        Ok(bytes)
    }

    /// Returns the first part of `range` that is not a hole. If the file system cannot tell, that is all of `range`.
    pub fn find_data(&self, range: Range<u64>) -> Option<Range<u64>> {
        let start = match seek(&self.file, SeekFrom::Data(range.start)) {
            Err(Errno::NXIO) => return None,
            result => result.unwrap_or(range.start),
        };
        let end = seek(&self.file, SeekFrom::Hole(start)).map_or(range.end, |end| end.min(range.end));
        (start < end).then_some(start..end)
    }

    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.file.write_all_at(bytes, offset).add_context("write", &self.path)
    }

    pub fn sync(&self) -> Result<()> {
        self.file.sync_data().add_context("sync", &self.path)
    }

    pub fn get_length(&self) -> Result<u64> {
        Ok(self.file.metadata().add_context("inspect", &self.path)?.len())
    }

    pub fn set_length(&self, length: u64) -> Result<()> {
        self.file.set_len(length).add_context("resize", &self.path)
    }
}
