//! Deletes the sealed segments that hold only pruned heights, or makes their heights readable again.
//!
//! [`Reader::prune_below`] only raises the earliest height in memory, and each new segment header records that. A segment
//! is deleted once the newest *sealed* header covers it. So neither a crash at any step, nor the loss of the active
//! segment, turns a deleted height into a damaged one. See `journal/pruning-storage.md`.

use std::{collections::VecDeque, fs, ops::RangeInclusive};

use tiercert_types::Height;

use crate::{
    directory::{get_sealed_name, list_sealed_segments},
    error::{IoContext, Result, tolerate_corruption},
    format::{Entry, Extent},
    reader::{MIN_SCRUB_BYTES, Reader, Shared},
    scan::scan_segment,
    sealed::{Segment, find_usable_segment},
};

/// A log has at most one, so no deletion runs while heights are restored.
pub struct SegmentPruner {
    reader: Reader,
    /// The number of the active segment when `queue` was filled.
    planned_number: u32,
    /// The highest height whose pruning was durable at that time.
    pruned_height: Height,
    /// The numbers of the segments to delete, oldest first.
    queue: VecDeque<u32>,
}

/// A sealed segment that holds only pruned heights.
pub struct PrunedSegment {
    number: u32,
    /// They cover its readable final blocks, and are empty without any.
    pub heights: RangeInclusive<Height>,
}

/// Returns the number of the oldest segment with any part of a block above the tip in the header of `segment`. Returns
/// `None` if its checkpoint is damaged.
fn find_oldest_needed_number((file, header): &Segment) -> Result<Option<u32>> {
    file.disable_readahead();
    let scan = scan_segment(file, header)?;
    if scan.has_lost_frames {
        return Ok(None);
    }
    let mut number = header.number;
    // A body stays in its segment when the block becomes final in a later one.
    for (_, extent) in scan.entries.iter().filter(|(entry, _)| matches!(entry, Entry::BlockReference { .. }))
    {
        let Some(body) = extent.read(file)?.and_then(|bytes| borsh::from_slice::<Extent>(&bytes).ok()) else {
            return Ok(None);
        };
        number = number.min(body.segment);
    }
    Ok(Some(number))
}

fn list_pruned_segments(log: &Shared, active_number: u32, pruned_height: Height) -> Result<VecDeque<u32>> {
    let find_segment = |number| find_usable_segment(&log.directory, number, log.identity);
    let mut numbers = list_sealed_segments(&log.directory)?;
    numbers.retain(|&number| number < active_number);
    // A lowered tip or an unusable header can mislead this search, so it only gives the first candidate.
    let candidate_count = numbers.partition_point(
        |&number| !matches!(find_segment(number), Ok(Some((_, header))) if header.tip_height > pruned_height),
    );
    for &number in numbers[..candidate_count].iter().rev() {
        if let Some(segment) = find_segment(number)?.filter(|(_, header)| header.tip_height <= pruned_height)
            && let Some(needed_number) = tolerate_corruption(find_oldest_needed_number(&segment))?.flatten()
        {
            return Ok(numbers.iter().copied().take_while(|&number| number < needed_number).collect());
        }
    }
    Ok(VecDeque::new())
}

impl SegmentPruner {
    pub fn new(reader: Reader) -> Self {
        Self { reader, planned_number: 0, pruned_height: Height::ZERO, queue: VecDeque::new() }
    }

    /// Returns the oldest segment that may be deleted.
    pub fn find_pruned_segment(&mut self) -> Result<Option<PrunedSegment>> {
        let log = &*self.reader.0;
        let catalog = log.catalog.lock();
        let (active, synced) = (catalog.active.clone(), catalog.synced);
        drop(catalog);
        let Some(((_, active_file), (active_header, _))) = active.zip(synced) else { return Ok(None) };
        // The path may have come to name another directory.
        if active_file.is_detached()? {
            return Ok(None);
        }
        let (active_number, max_height) = (active_header.number, self.reader.get_earliest_height() - 1);
        if self.planned_number != active_number || self.pruned_height > max_height {
            let newest = find_usable_segment(&log.directory, active_number.saturating_sub(1), log.identity)?;
            // After a restoration, the active header has the lower height.
            let pruned_height = newest
                .map_or(Height::ZERO, |(_, header)| header.pruned_height)
                .min(active_header.pruned_height)
                .min(max_height);
            self.queue = list_pruned_segments(log, active_number, pruned_height)?;
            (self.planned_number, self.pruned_height) = (active_number, pruned_height);
        }
        // A file stays if it is no segment of this log, or has a retained block, as one from another backup can.
        while let Some(&number) = self.queue.front() {
            match list_final_heights(log, number).inspect_err(|_| _ = self.queue.pop_front())? {
                Some(heights) if *heights.end() <= self.pruned_height => {
                    return Ok(Some(PrunedSegment { number, heights }));
                }
                _ => _ = self.queue.pop_front(),
            }
        }
        Ok(None)
    }

    /// `segment` is the last result of [`Self::find_pruned_segment`]. A pause between two calls keeps a backlog from
    /// delaying the syncs of votes.
    pub fn delete_segment(&mut self, segment: PrunedSegment) -> Result<()> {
        assert_eq!(self.queue.pop_front(), Some(segment.number), "the segment must be the oldest pruned one");
        assert!(
            self.pruned_height < self.reader.get_earliest_height(),
            "its heights must not have been restored"
        );
        let log = &*self.reader.0;
        let path = log.directory.join(get_sealed_name(segment.number));
        fs::remove_file(&path).add_context("remove", &path)?;
        log.index.release_entries(*segment.heights.end());
        Ok(())
    }

    /// Lowers the earliest height towards `first_height`, by about `max_bytes`, as far as the blocks are still intact.
    pub fn restore_heights(&mut self, first_height: Height, max_bytes: u64) {
        let mut byte_count = 0;
        for height in first_height.max(Height(1)).iter_through(self.reader.get_earliest_height() - 1).rev() {
            let Some(block) = self.reader.read_pruned_block(height).filter(|_| byte_count < max_bytes) else {
                return;
            };
            byte_count += MIN_SCRUB_BYTES.max(block.len() as u64);
            self.reader.0.catalog.lock().pruned_height = height - 1;
        }
    }
}

/// Returns `None` if the file is no segment of this log.
fn list_final_heights(log: &Shared, number: u32) -> Result<Option<RangeInclusive<Height>>> {
    let Some((file, header)) = find_usable_segment(&log.directory, number, log.identity)? else {
        return Ok(None);
    };
    file.disable_readahead();
    let (mut first_height, mut last_height) = (Height::MAX, Height::ZERO);
    for (entry, _) in
        tolerate_corruption(scan_segment(&file, &header))?.into_iter().flat_map(|scan| scan.entries)
    {
        if let Entry::Final { height, .. } = entry {
            (first_height, last_height) = (first_height.min(height), last_height.max(height));
        }
    }
    Ok(Some(first_height..=last_height))
}
