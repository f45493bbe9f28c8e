//! The index file: for each height, the extent of its `Final` payload in a sealed segment.
//!
//! It is derived data. A wrong entry fails the payload checksum, and a missing file is rebuilt. A write into a
//! corrupt page can fail for as long as its file exists, so such a file is replaced. The error may also be transient,
//! so the scrub retries the pages that the replacement lacks, and a start rebuilds it.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    fs::{self, File},
    ops::Range,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use parking_lot::Mutex;
use rangemap::RangeSet;
use rustix::fs::{FallocateFlags, fallocate};
use tiercert_types::Height;

use crate::{
    directory::{Directory, INCOMPLETE_INDEX_NAME, INDEX_NAME, REBUILT_INDEX_NAME},
    error::{Error, IoContext, Result, tolerate_corruption},
    file::NamedFile,
    format::{Entry, Extent, FinalPayload, Identity},
    fragments::read_encoded_block,
    scan::scan_segment,
    sealed::find_sealed_segment,
};

const ENTRY_BYTES: u64 = 16;
const PAGE_BYTES: usize = 4096;
/// The end of the file that each start reads. It covers the heights whose transactions can be unexpired.
const CHECKED_BYTES: u64 = 512 << 10;

pub struct HeightIndex {
    file: Mutex<Arc<NamedFile>>,
    has_read_error: AtomicBool,
    /// Whether the rebuild at the start left heights without an entry, which the next start must look for.
    has_unindexed_heights: bool,
    /// At most one for each page of a replaced file. Its lock is held during every write and sync of `file`.
    dropped_pages: Mutex<VecDeque<DroppedPage>>,
}

/// A page of a replaced file that could not be copied.
#[derive(Clone)]
struct DroppedPage {
    source: Arc<NamedFile>,
    range: Range<u64>,
}

/// The position of the tip, as the frame headers and segment headers show it.
#[derive(Clone, Copy)]
pub struct TipPosition {
    /// Whether the tip is the last height of the index, and so in a sealed segment.
    pub is_indexed: bool,
    /// The height of the tip, if a sealed segment shows that it was once higher.
    pub lowered_height: Option<Height>,
    /// The tip is above this height, and no height up to it needs an entry.
    pub pruned_height: Height,
}

fn remove_incomplete_marker(directory: &Path) -> Result<()> {
    let path = directory.join(INCOMPLETE_INDEX_NAME);
    fs::remove_file(&path).add_context("remove", &path)
}

fn is_empty_entry(entry: &[u8]) -> bool {
    entry.iter().all(|&byte| byte == 0)
}

fn get_entry_offset(height: Height) -> u64 {
    (height.0 - 1) * ENTRY_BYTES
}

/// Whether the tip was lowered, and `file` has no readable entry for the next height.
fn lacks_successor_entry(file: &NamedFile, tip: TipPosition) -> bool {
    tip.lowered_height.is_some_and(|height| {
        let entry = file.read_at(get_entry_offset(height + 1), ENTRY_BYTES as usize);
        entry.ok().is_none_or(|entry| is_empty_entry(&entry))
    })
}

fn decode_extent(entry: &[u8]) -> Extent {
    borsh::from_slice(entry).expect("any 16 bytes are an extent")
}

fn write_extent(file: &NamedFile, height: Height, extent: Extent) -> Result<()> {
    file.write_at(get_entry_offset(height), &borsh::to_vec(&extent).expect("a Vec accepts any write"))
}

fn open_index_file(directory: &Directory) -> Result<NamedFile> {
    NamedFile::open(directory.path.join(INDEX_NAME), File::options().read(true).write(true).create(true))
}

/// Replaces the index file durably with one of `length` bytes, whose content `fill_file` writes.
fn replace_index_file(
    directory: &Directory,
    length: u64,
    fill_file: impl FnOnce(&NamedFile) -> Result<()>,
) -> Result<NamedFile> {
    let file = NamedFile::create(directory.path.join(REBUILT_INDEX_NAME))?;
    file.set_length(length)?;
    fill_file(&file)?;
    file.sync()?;
    directory.replace(REBUILT_INDEX_NAME, INDEX_NAME)?;
    open_index_file(directory)
}

/// Whether the `Final` payload at `extent` of `file` refers to a body that is missing or has a wrong checksum.
fn lacks_body(directory: &Directory, identity: Identity, file: &NamedFile, extent: Extent) -> Result<bool> {
    let payload = extent.read(file)?.and_then(|bytes| borsh::from_slice::<FinalPayload>(&bytes).ok());
    let Some(FinalPayload { block, .. }) = payload else { return Ok(false) };
    let Some((body_file, _)) = find_sealed_segment(&directory.path, block.segment, identity)? else {
        return Ok(true);
    };
    Ok(read_encoded_block(block, &body_file)?.is_none())
}

/// Except for `kept_heights`, removes each height that it finds from `unindexed`, and adds each whose body an earlier
/// segment lacks. Returns the read error of a segment that it had to omit.
fn index_sealed_segments(
    directory: &Directory,
    identity: Identity,
    index_file: &NamedFile,
    kept_heights: &RangeSet<u64>,
    unindexed: &mut RangeSet<u64>,
) -> Result<Option<Error>> {
    let mut read_error = None;
    for number in directory.list_sealed_segments()? {
        let scanned = find_sealed_segment(&directory.path, number, identity).and_then(|segment| {
            segment.map(|(file, header)| Ok((scan_segment(&file, &header)?, file))).transpose()
        });
        let (scan, file) = match scanned {
            Ok(Some(scanned)) => scanned,
            Ok(None) => continue,
            Err(error) if error.is_corruption() => {
                read_error.get_or_insert(error);
                continue;
            }
            Err(error) => return Err(error),
        };
        let mut referenced_views = BTreeSet::new();
        for (entry, extent) in scan.entries {
            match entry {
                Entry::Final { height, .. } if kept_heights.contains(&height.0) => {}
                Entry::BlockReference { view } => drop(referenced_views.insert(view)),
                // A backup may have replaced the segment that held the body.
                Entry::Final { height, view }
                    if referenced_views.contains(&view)
                        && tolerate_corruption(lacks_body(directory, identity, &file, extent))?
                            == Some(true) =>
                {
                    unindexed.insert(height.0..height.0 + 1);
                }
                Entry::Final { height, .. } => {
                    write_extent(index_file, height, extent)?;
                    unindexed.remove(height.0..height.0 + 1);
                }
                _ => {}
            }
        }
    }
    Ok(read_error)
}

/// Calls `visit_page` with the offset and the bytes of each page of `source` that is neither a hole nor corrupt.
/// Returns the byte range of each corrupt page.
fn visit_readable_pages(
    source: &NamedFile,
    mut visit_page: impl FnMut(u64, &[u8]) -> Result<()>,
) -> Result<Vec<Range<u64>>> {
    let (length, mut offset, mut corrupt_ranges) = (source.get_length()?, 0, Vec::new());
    while offset < length
        && let Some(data) = source.find_data(offset..length)
    {
        offset = data.start - data.start % PAGE_BYTES as u64;
        while offset < data.end {
            let end = length.min(offset + PAGE_BYTES as u64);
            match tolerate_corruption(source.read_at(offset, (end - offset) as usize))? {
                Some(page) => visit_page(offset, &page)?,
                None => corrupt_ranges.push(offset..end),
            }
            offset += PAGE_BYTES as u64;
        }
    }
    Ok(corrupt_ranges)
}

/// Replaces the index with one that keeps the entries of `old_file`. Also returns the heights that it lacks.
fn rebuild_index(
    directory: &Directory,
    identity: Identity,
    indexed_height: Height,
    tip: TipPosition,
    old_file: Option<NamedFile>,
) -> Result<(NamedFile, RangeSet<u64>)> {
    let path = directory.path.join(INDEX_NAME);
    tracing::warn!("{} is missing, truncated or corrupt: rebuilding it from the log", path.display());
    let mut unindexed = RangeSet::from_iter(
        (indexed_height > Height::ZERO).then_some(tip.pruned_height.0 + 1..indexed_height.0 + 1),
    );
    let mut is_incomplete = false;
    let file = replace_index_file(directory, indexed_height.0 * ENTRY_BYTES, |file| {
        let mut kept_heights = RangeSet::new();
        if let Some(old_file) = &old_file {
            visit_readable_pages(old_file, |offset, page| file.write_at(offset, page))?;
            kept_heights = filter_heights(file, |extent| extent.segment != 0)?;
            kept_heights.iter().for_each(|range| unindexed.remove(range.clone()));
            if unindexed.is_empty() && !lacks_successor_entry(file, tip) {
                return Ok(());
            }
        }
        kept_heights.insert(0..tip.pruned_height.0 + 1);
        match index_sealed_segments(directory, identity, file, &kept_heights, &mut unindexed)? {
            // The error may be transient, and must not lower the tip.
            Some(error) if tip.is_indexed && unindexed.contains(&indexed_height.0) => Err(error),
            // A read error may end, and an absent segment may be put back.
            _ if !unindexed.is_empty() => {
                is_incomplete = true;
                directory.create_marker(INCOMPLETE_INDEX_NAME)
            }
            _ => Ok(()),
        }
    })?;
    if !is_incomplete && directory.contains(INCOMPLETE_INDEX_NAME)? {
        remove_incomplete_marker(&directory.path)?;
    }
    Ok((file, unindexed))
}

fn filter_heights(file: &NamedFile, mut is_match: impl FnMut(Extent) -> bool) -> Result<RangeSet<u64>> {
    let mut heights = RangeSet::new();
    visit_readable_pages(file, |offset, page| {
        let entries = page.chunks_exact(ENTRY_BYTES as usize);
        let matches = Vec::from_iter(entries.map(|entry| is_match(decode_extent(entry))));
        let mut height = offset / ENTRY_BYTES + 1;
        for run in matches.chunk_by(bool::eq) {
            let end = height + run.len() as u64;
            heights.extend(run[0].then_some(height..end));
            height = end;
        }
        Ok(())
    })?;
    Ok(heights)
}

impl HeightIndex {
    /// Opens the index, after rebuilding it if it does not reach `indexed_height` or its end is corrupt. If it is marked
    /// as incomplete or lacks the entry of the tip or that after a lowered tip, only the missing entries are rebuilt.
    /// Also returns the heights that such a rebuild found in no segment.
    pub fn open(
        directory: &Directory,
        identity: Identity,
        indexed_height: Height,
        tip: TipPosition,
    ) -> Result<(Self, RangeSet<u64>)> {
        let length = indexed_height.0 * ENTRY_BYTES;
        let checked_length = length.min(CHECKED_BYTES);
        let usable = match tolerate_corruption(open_index_file(directory))? {
            Some(file) if file.get_length()? >= length => tolerate_corruption(
                file.read_at(length - checked_length, checked_length as usize),
            )?
            .map(|end| {
                (file, tip.is_indexed && end.rchunks(ENTRY_BYTES as usize).next().is_some_and(is_empty_entry))
            }),
            _ => None,
        };
        let (file, unindexed) = match usable {
            Some((file, false))
                if !directory.contains(INCOMPLETE_INDEX_NAME)? && !lacks_successor_entry(&file, tip) =>
            {
                (file, RangeSet::new())
            }
            _ => rebuild_index(directory, identity, indexed_height, tip, usable.map(|(file, _)| file))?,
        };
        let (has_read_error, dropped_pages) = Default::default();
        Ok((
            Self {
                file: Mutex::new(Arc::new(file)),
                has_read_error,
                has_unindexed_heights: !unindexed.is_empty(),
                dropped_pages,
            },
            unindexed,
        ))
    }

    pub fn read_extent(&self, height: Height) -> Result<Extent> {
        let file = self.file.lock().clone();
        let bytes = file.read_at(get_entry_offset(height), ENTRY_BYTES as usize);
        self.has_read_error.fetch_or(bytes.as_ref().is_err_and(Error::is_corruption), Ordering::Relaxed);
        Ok(decode_extent(&bytes?))
    }

    /// Makes the file durable, whichever program wrote it.
    pub fn sync(&self) -> Result<()> {
        let file = self.file.lock().clone();
        file.sync()
    }

    pub fn evict_cache(&self) {
        let file = self.file.lock().clone();
        file.evict_cache();
    }

    /// Frees the whole pages of entries up to `pruned_height`. A file system without holes keeps them, which is harmless.
    pub fn release_entries(&self, pruned_height: Height) {
        let (file, end) = (self.file.lock().clone(), get_entry_offset(pruned_height + 1));
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let _ = fallocate(&file.file, flags, 0, end - end % PAGE_BYTES as u64);
    }

    /// Returns the heights whose entries are not in a hole of the file.
    pub fn list_written_heights(&self) -> Result<RangeSet<u64>> {
        let (file, mut heights) = (self.file.lock().clone(), RangeSet::new());
        let (length, mut offset) = (file.get_length()?, 0);
        while let Some(range) = file.find_data(offset..length) {
            heights.insert(range.start / ENTRY_BYTES + 1..range.end.div_ceil(ENTRY_BYTES) + 1);
            offset = range.end;
        }
        Ok(heights)
    }

    /// Returns the heights whose entries point into `segments`.
    fn find_heights(&self, segments: &RangeSet<u32>) -> Result<RangeSet<u64>> {
        self.filter_heights(|extent| segments.contains(&extent.segment))
    }

    /// Reads the whole file, except for corrupt pages.
    pub fn filter_heights(&self, is_match: impl FnMut(Extent) -> bool) -> Result<RangeSet<u64>> {
        let file = self.file.lock().clone();
        filter_heights(&file, is_match)
    }

    /// Durably clears the entries up to `max_height` that point into a segment above `last_number`, since new segments
    /// reuse those numbers. Returns the heights up to `max_height` that are then in no segment.
    pub fn forget_segments(
        &self,
        directory: &Directory,
        last_number: u32,
        max_height: Height,
    ) -> Result<RangeSet<u64>> {
        let collect_numbers =
            |numbers: Range<u32>| RangeSet::from_iter(Some(numbers).filter(|range| !range.is_empty()));
        let (first_lost, all_heights) = (last_number.saturating_add(1), 1..max_height.0 + 1);
        let lost_heights = self.find_heights(&collect_numbers(first_lost..u32::MAX))?.into_iter().flatten();
        let lost_heights = lost_heights.take_while(|height| all_heights.contains(height));
        self.store_extents(
            directory,
            &lost_heights.map(|height| (Height(height), Extent::default())).collect(),
        )?;
        Ok(self.find_heights(&collect_numbers(1..first_lost))?.gaps(&all_heights).collect())
    }

    /// Writes `extents` durably. Only one thread may call it.
    pub fn store_extents(&self, directory: &Directory, extents: &BTreeMap<Height, Extent>) -> Result<()> {
        let write_extents = |file: &NamedFile| {
            extents.iter().try_for_each(|(&height, &extent)| write_extent(file, height, extent))
        };
        let mut dropped_pages = self.dropped_pages.lock();
        let old_file = self.file.lock().clone();
        if !self.has_read_error.swap(false, Ordering::Relaxed)
            && tolerate_corruption(write_extents(&old_file))?.is_some()
        {
            return old_file.sync();
        }
        tracing::warn!(
            "{} is corrupt: replacing it with a copy of its readable pages",
            old_file.path.display()
        );
        let new_file = replace_index_file(directory, old_file.get_length()?, |file| {
            // The heights of the other pages then read as damaged.
            let ranges = visit_readable_pages(&old_file, |offset, page| file.write_at(offset, page))?;
            if !ranges.is_empty() {
                directory.create_marker(INCOMPLETE_INDEX_NAME)?;
            }
            dropped_pages
                .extend(ranges.into_iter().map(|range| DroppedPage { source: old_file.clone(), range }));
            write_extents(file)
        })?;
        *self.file.lock() = Arc::new(new_file);
        Ok(())
    }

    /// Copies the dropped pages that have become readable. A failing read can be slow, so the first one ends the call,
    /// and the next call begins after it. Only one thread may call it.
    pub fn restore_dropped_pages(&self, directory: &Path) -> Result<()> {
        loop {
            let Some(page) = self.dropped_pages.lock().front().cloned() else { return Ok(()) };
            let is_restored = tolerate_corruption(self.restore_page(&page))?.is_some();
            let mut dropped_pages = self.dropped_pages.lock();
            if !is_restored {
                dropped_pages.rotate_left(1);
                return Ok(());
            }
            dropped_pages.pop_front();
            if dropped_pages.is_empty() && !self.has_unindexed_heights {
                self.sync()?;
                return remove_incomplete_marker(directory);
            }
        }
    }

    /// Fills only the empty entries, since any other is newer. If repairs have left none, it does not read the source.
    fn restore_page(&self, DroppedPage { source, range }: &DroppedPage) -> Result<()> {
        let read_page = |file: &NamedFile| file.read_at(range.start, (range.end - range.start) as usize);
        let get_file = || self.file.lock().clone();
        if !read_page(&get_file())?.chunks(ENTRY_BYTES as usize).any(is_empty_entry) {
            return Ok(());
        }
        let old_bytes = read_page(source)?;
        let _write_guard = self.dropped_pages.lock();
        let file = get_file();
        let mut bytes = read_page(&file)?;
        let entries = bytes.chunks_mut(ENTRY_BYTES as usize).zip(old_bytes.chunks(ENTRY_BYTES as usize));
        for (entry, old_entry) in entries.filter(|(entry, _)| is_empty_entry(entry)) {
            entry.copy_from_slice(old_entry);
        }
        file.write_at(range.start, &bytes)
    }
}
