//! Deletes the sealed segments that hold only pruned heights.
//!
//! [`Reader::prune_below`] only raises the earliest height in memory, and each new segment header records that. A segment
//! is deleted once the newest *sealed* header covers it. So neither a crash at any step, nor the loss of the active
//! segment, turns a deleted height into a damaged one. See `journal/pruning-storage.md`.

use std::{collections::VecDeque, fs};

use tiercert_types::Height;

use crate::{
    directory::list_sealed_segments,
    error::{IoContext, Result, tolerate_corruption},
    format::{Entry, Extent},
    reader::{Reader, Shared},
    scan::scan_segment,
    sealed::{Segment, find_usable_segment},
};

#[derive(Default)]
pub struct Pruner {
    /// The number of the active segment when `queue` was filled.
    planned_number: u32,
    /// The highest height whose pruning was durable at that time.
    pruned_height: Height,
    /// The numbers of the segments to delete, oldest first.
    queue: VecDeque<u32>,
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

impl Pruner {
    /// Deletes at most one segment, so that a backlog cannot delay the syncs of votes.
    pub fn run_step(&mut self, reader: &Reader) -> Result<()> {
        let log = &*reader.0;
        let catalog = log.catalog.lock();
        let active = catalog.active.clone().filter(|_| catalog.is_pruning_requested);
        drop(catalog);
        let Some((active_number, active_file)) = active else { return Ok(()) };
        // The path may have come to name another directory.
        if active_file.is_detached()? {
            return Ok(());
        }
        if self.planned_number != active_number {
            let newest = find_usable_segment(&log.directory, active_number.saturating_sub(1), log.identity)?;
            let pruned_height = newest
                .map_or(Height::ZERO, |(_, header)| header.pruned_height)
                .min(reader.get_earliest_height() - 1);
            self.queue = list_pruned_segments(log, active_number, pruned_height)?;
            (self.planned_number, self.pruned_height) = (active_number, pruned_height);
            log.index.release_entries(pruned_height);
        }
        self.queue.pop_front().map_or(Ok(()), |number| self.delete_segment(log, number))
    }

    /// Keeps a file that is no segment of this log, or that has a retained block, as one from another backup can.
    fn delete_segment(&self, log: &Shared, number: u32) -> Result<()> {
        let Some((file, header)) = find_usable_segment(&log.directory, number, log.identity)? else {
            return Ok(());
        };
        file.disable_readahead();
        let is_retained = |(entry, _): &(Entry, Extent)| matches!(*entry, Entry::Final { height, .. } if height > self.pruned_height);
        if tolerate_corruption(scan_segment(&file, &header))?
            .is_some_and(|scan| scan.entries.iter().any(is_retained))
        {
            return Ok(());
        }
        fs::remove_file(&file.path).add_context("remove", &file.path)
    }
}
