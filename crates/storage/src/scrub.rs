//! Reads the whole log in steps, so that damage is found while peers can still repair it.

use std::{collections::BTreeSet, io, ops::Range, path::Path, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use rangemap::RangeSet;
use tiercert_types::{Epoch, Height};

use crate::{
    active_check::ActiveCheck,
    directory::{get_sealed_name, list_sealed_segments, sync_parent},
    epochs::evict_epoch_file,
    error::{IoContext, Result, tolerate_corruption, tolerate_damage},
    file::{NamedFile, find_length},
    format::{Extent, SegmentHeader},
    reader::{MIN_SCRUB_BYTES, Reader, Shared},
    sealed::{MissingSegments, find_missing_segments, find_pending_heights, list_successor_headers},
    value_file::{read_value_file, write_value_file},
};

/// The time from one [`Scrubber::run_step`] to the next.
pub const SCRUB_INTERVAL: Duration = Duration::from_secs(2);
/// From the start of one pass to that of the next.
const PERIOD_STEPS: u64 = 24 * 3600 / SCRUB_INTERVAL.as_secs();
/// A pass aims to take this long, which leaves time for blocks that overshoot a step and for slow reads.
const PASS_STEPS: u64 = PERIOD_STEPS * 5 / 6;
const MIN_STEP_BYTES: u64 = 2 << 20;
/// 32 MiB a second, in reads that follow one another, so that a sync waits behind at most one.
const MAX_STEP_BYTES: u64 = 64 << 20;
const PROGRESS_NAME: &str = "scrub.progress";
const NEXT_PROGRESS_NAME: &str = "scrub.tmp";

/// What outlasts a restart. It is synced only with damage or suspects, since any other loss only repeats work.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Progress {
    /// The height at which an unfinished pass continues, or zero.
    next_height: Height,
    /// Includes the heights whose repair is in the active segment, with which it can be lost.
    damaged: Vec<Range<u64>>,
    suspects: Vec<Range<u64>>,
    /// They stay missing after their repair, and their heights are suspects only once.
    missing: MissingSegments,
    #[borsh(deserialize_with = "read_appended_ranges")]
    damaged_epochs: Vec<Range<u64>>,
}

/// The file of release 0.4.0 ends before this field.
fn read_appended_ranges(reader: &mut impl io::Read) -> io::Result<Vec<Range<u64>>> {
    let mut bytes = Vec::new();
    if reader.read_to_end(&mut bytes)? == 0 { Ok(Vec::new()) } else { borsh::from_slice(&bytes) }
}

struct Pass {
    next_height: Height,
    /// The tip at the start. A pass would never reach that of a chain which grows faster than it reads.
    last_height: Height,
    step_bytes: u64,
}

pub struct Scrubber {
    reader: Reader,
    step: u64,
    pass: Option<Pass>,
    next_pass_step: u64,
    /// The steps from the next whole pass to its successor. The first value is random, so that validators that start
    /// together do not begin every pass together.
    period_steps: u64,
    active_check: ActiveCheck,
    /// The stored starts of the epochs from 1 to this one await their check.
    unchecked_epoch: Epoch,
    /// The heights that are read before the pass, at the highest rate.
    suspects: RangeSet<u64>,
    missing: MissingSegments,
    progress_file: ProgressFile,
}

/// Returns the bytes that each step reads, for a pass over `history_bytes`.
fn compute_step_bytes(history_bytes: u64) -> u64 {
    history_bytes.div_ceil(PASS_STEPS).clamp(MIN_STEP_BYTES, MAX_STEP_BYTES)
}

fn read_progress(directory: &Path) -> Result<Option<Progress>> {
    Ok(tolerate_corruption(read_value_file(directory.join(PROGRESS_NAME)))?.flatten())
}

/// A power cut can destroy a file that is written in place, which only one without damage or suspects may be.
fn write_progress(directory: &Path, progress: &Progress) -> Result<()> {
    let path = directory.join(PROGRESS_NAME);
    // A write into a corrupt page can fail for as long as its file exists.
    if progress.damaged.is_empty()
        && progress.suspects.is_empty()
        && tolerate_corruption(write_value_file(path.clone(), progress))?.is_some()
    {
        return Ok(());
    }
    let file = write_value_file(directory.join(NEXT_PROGRESS_NAME), progress)?;
    file.sync()?;
    std::fs::rename(&file.path, &path).add_context("rename", &file.path)?;
    file.sync().and_then(|()| sync_parent(&path))
}

/// Stores the damaged heights from any thread, however long a step of the scrub takes.
#[derive(Clone)]
pub struct ProgressFile {
    reader: Reader,
    /// The content of the file. Its lock is held during each write.
    stored: Arc<Mutex<Progress>>,
}

impl ProgressFile {
    pub fn store_damage(&self) -> Result<()> {
        self.update_progress(|_| {})
    }

    fn update_progress(&self, edit_progress: impl FnOnce(&mut Progress)) -> Result<()> {
        let mut stored = self.stored.lock();
        let catalog = self.reader.0.catalog.lock();
        let indexed_height = catalog.synced.map_or(Height::ZERO, |(header, _)| header.tip_height);
        let mut heights = catalog.damaged.clone();
        heights.extend(catalog.recent.range(..=indexed_height).map(|(height, _)| height.0..height.0 + 1));
        let damaged_epochs = catalog.damaged_epochs.iter().cloned().collect();
        drop(catalog);
        let mut progress =
            Progress { damaged: heights.into_iter().collect(), damaged_epochs, ..stored.clone() };
        edit_progress(&mut progress);
        if progress != *stored {
            write_progress(&self.reader.0.directory, &progress)?;
            *stored = progress;
        }
        Ok(())
    }
}

/// Has the next [`Scrubber::start`] in `directory` read `heights` first, also in another process.
pub fn record_suspects(directory: &Path, heights: RangeSet<u64>) -> Result<()> {
    if heights.is_empty() {
        return Ok(());
    }
    let mut progress = read_progress(directory)?.unwrap_or_default();
    progress.suspects.extend(heights);
    write_progress(directory, &progress)
}

fn collect_ranges(ranges: &[Range<u64>]) -> RangeSet<u64> {
    ranges.iter().filter(|range| !range.is_empty()).cloned().collect()
}

/// Counts `heights` as damaged, from the first one on that is still unreadable.
fn restore_damage(reader: &Reader, mut heights: RangeSet<u64>) -> Result<()> {
    heights.remove(reader.get_tip_height().0 + 1..u64::MAX);
    heights.remove(0..reader.get_earliest_height().0);
    for height in heights.clone().into_iter().flatten() {
        if tolerate_damage(reader.read_final_encoded(Height(height)))?.is_none() {
            heights.remove(0..height);
            let mut catalog = reader.0.catalog.lock();
            catalog.unreported.extend(heights.iter().cloned());
            catalog.damaged.extend(heights);
            break;
        }
    }
    Ok(())
}

/// Finds the sealed segments that end before an index entry does, or before the length that their successor records.
struct TruncationCheck<'a> {
    directory: &'a Path,
    /// The latest segment that was examined, and its length if it is sealed. Consecutive heights share it.
    segment: (u32, Option<u64>),
    truncated_numbers: BTreeSet<u32>,
}

impl TruncationCheck<'_> {
    fn is_shorter_than(&mut self, number: u32, min_length: u64) -> bool {
        if self.segment.0 != number {
            // After an error the segment counts as empty, so that reads of its blocks decide.
            self.segment =
                (number, find_length(&self.directory.join(get_sealed_name(number))).unwrap_or(Some(0)));
        }
        let is_truncated = self.segment.1.is_some_and(|length| length < min_length);
        self.truncated_numbers.extend(is_truncated.then_some(number));
        is_truncated
    }

    fn is_truncated(&mut self, extent: Extent) -> bool {
        self.is_shorter_than(extent.segment, u64::from(extent.offset) + u64::from(extent.length))
    }

    /// Without a recorded length, only the index entry of its last new block shows where a segment ended.
    fn check_predecessor(&mut self, header: &SegmentHeader, reader: &Reader) {
        self.is_shorter_than(header.number.saturating_sub(1), header.previous_length);
        if header.tip_height > Height::ZERO
            && let Ok(extent) = reader.0.index.read_extent(header.tip_height)
        {
            self.is_truncated(extent);
        }
    }
}

/// Returns the heights whose index entries lead into no present segment up to `active_number`. It reads no block.
fn find_absent_heights(
    reader: &Reader,
    (missing, truncation): (&MissingSegments, &mut TruncationCheck),
    active_number: u32,
) -> Result<RangeSet<u64>> {
    let mut present_numbers = RangeSet::from_iter(std::iter::once(1..active_number.saturating_add(1)));
    missing.numbers.iter().for_each(|gap| present_numbers.remove(gap.clone()));
    let mut located = reader.0.index.filter_heights(|extent| {
        present_numbers.contains(&extent.segment) && !truncation.is_truncated(extent)
    })?;
    located.extend(reader.0.catalog.lock().recent.keys().map(|height| height.0..height.0 + 1));
    Ok(located.gaps(&(1..reader.get_tip_height().0 + 1)).collect())
}

impl Scrubber {
    /// Resumes the scrub. It first finds all heights of missing segments, and reads those that were damaged before the
    /// restart, so that the damage is known before any store vote.
    pub fn start(reader: Reader) -> Result<Self> {
        let progress = read_progress(&reader.0.directory)?;
        let is_index_suspect = progress.as_ref().is_none_or(|progress| !progress.suspects.is_empty());
        let stored_progress = progress.unwrap_or_default();
        restore_damage(&reader, collect_ranges(&stored_progress.damaged))?;
        for epoch in stored_progress
            .damaged_epochs
            .iter()
            .flat_map(|range| range.start..range.end.min(reader.get_epoch().0 + 1))
        {
            tolerate_damage(reader.read_epoch_start(Epoch(epoch)))?;
        }
        let (active, _) =
            reader.0.catalog.lock().synced.expect("the writer publishes its segment at the start");
        let missing = find_missing_segments(&reader.0.directory, &active)?;
        let directory = &reader.0.directory;
        let mut truncation =
            TruncationCheck { directory, segment: (0, None), truncated_numbers: BTreeSet::new() };
        for header in list_successor_headers(directory, &active)? {
            truncation.check_predecessor(&header, &reader);
        }
        let has_truncation = !truncation.truncated_numbers.is_empty();
        // These checks have no limit, which intact or already repaired heights could use up. They include known gaps,
        // whose repairs may have been lost with the active segment.
        if is_index_suspect || has_truncation || !missing.numbers.is_empty() {
            restore_damage(
                &reader,
                find_absent_heights(&reader, (&missing, &mut truncation), active.number)?,
            )?;
        }
        let successors = truncation.truncated_numbers.into_iter().map(|number| number.saturating_add(1));
        for number in missing.numbers.iter().map(|gap| gap.end).chain(successors) {
            // A body stays in its segment when the block becomes final in a later one.
            let heights = tolerate_corruption(find_pending_heights(directory, number, &active))?;
            if let Some(heights) = heights.filter(|heights| !heights.is_empty()) {
                reader.scrub_range(Height(heights.start)..=Height(heights.end - 1), u64::MAX)?;
            }
        }
        // An index from a backup may lead to a present segment that lacks the block.
        let mut suspects = collect_ranges(&missing.heights);
        collect_ranges(&stored_progress.missing.heights).into_iter().for_each(|range| suspects.remove(range));
        suspects.extend(collect_ranges(&stored_progress.suspects));
        let progress_file = ProgressFile { reader: reader.clone(), stored: Arc::new(stored_progress.into()) };
        let mut scrubber = Self {
            reader,
            step: 0,
            pass: None,
            next_pass_step: 0,
            period_steps: rand::random_range(PERIOD_STEPS / 2..=PERIOD_STEPS),
            active_check: ActiveCheck::new(active.number),
            unchecked_epoch: Epoch::ZERO,
            suspects,
            missing,
            progress_file,
        };
        scrubber.check_suspects()?;
        Ok(scrubber)
    }

    /// Adds what it finds to the damaged heights of the reader. After an error, the next step repeats what failed.
    pub fn run_step(&mut self) -> Result<()> {
        self.step += 1;
        self.check_active_segment();
        let index_result = self.reader.0.index.restore_dropped_pages(&self.reader.0.directory);
        let result =
            self.check_suspects().and_then(|()| self.continue_pass()).and_then(|()| self.check_epochs());
        self.store_progress().and(result).and(index_result)
    }

    /// Has the writer leave a segment from which a restart could not recover the votes.
    fn check_active_segment(&mut self) {
        let catalog = self.reader.0.catalog.lock();
        let (Some((number, file)), Some((header, synced_offset))) = (catalog.active.clone(), catalog.synced)
        else {
            return;
        };
        let heights = Vec::from_iter(catalog.recent.keys().map(|height| height.0..height.0 + 1));
        drop(catalog);
        // The numbers differ during a change of segment.
        if number == header.number
            && !self
                .active_check
                .run_step(&file, &header, synced_offset)
                .unwrap_or_else(|error| error.is_resource_shortage())
        {
            file.evict_cache();
            self.reader.0.catalog.lock().damaged_segment = Some(number);
            self.suspects.extend(heights);
        }
    }

    /// Reads the start of one epoch from the disk, the newest first, and retries a damaged one, whose error may have ended.
    fn check_epochs(&mut self) -> Result<()> {
        let unchecked_epoch = Some(self.unchecked_epoch).filter(|&epoch| epoch > Epoch::ZERO);
        for epoch in unchecked_epoch.into_iter().chain(self.reader.find_damaged_epoch()) {
            evict_epoch_file(&self.reader.0.directory, epoch);
            tolerate_damage(self.reader.read_epoch_start(epoch))?;
        }
        self.unchecked_epoch = self.unchecked_epoch.saturating_sub(1);
        Ok(())
    }

    fn check_suspects(&mut self) -> Result<()> {
        self.suspects.remove(self.reader.get_tip_height().0 + 1..u64::MAX);
        let mut remaining_bytes = MAX_STEP_BYTES;
        while let Some(range) = self.suspects.first().cloned().filter(|_| remaining_bytes > 0) {
            let heights = Height(range.start)..=Height(range.end - 1);
            let (next_height, byte_count) = self.reader.scrub_range(heights, remaining_bytes)?;
            self.suspects.remove(range.start..next_height.0.max(range.start + 1));
            remaining_bytes = remaining_bytes.saturating_sub(byte_count);
        }
        Ok(())
    }

    /// A cached page would hide damage on the disk, and each pass fills the cache for the next one.
    fn evict_caches(&self) -> Result<()> {
        let Shared { directory, index, catalog, .. } = &*self.reader.0;
        index.evict_cache();
        // This precedes the listing, so a segment that is sealed meanwhile is not left out.
        let active = catalog.lock().active.clone();
        active.inspect(|(_, file)| file.evict_cache());
        for number in list_sealed_segments(directory)? {
            match NamedFile::find(directory.join(get_sealed_name(number))) {
                Ok(Some(file)) => file.evict_cache(),
                Err(error) if error.is_resource_shortage() => return Err(error),
                // The pass reports the heights of such a segment as damaged.
                Ok(None) | Err(_) => {}
            }
        }
        Ok(())
    }

    /// Returns the position of the previous process, until the first pass begins.
    fn get_resumed_height(&self) -> Height {
        if self.next_pass_step == 0 { self.progress_file.stored.lock().next_height } else { Height::ZERO }
    }

    fn start_pass(&mut self) -> Result<Pass> {
        self.evict_caches()?;
        let (directory, last_height) = (&self.reader.0.directory, self.reader.get_tip_height());
        let files = list_sealed_segments(directory)?
            .into_iter()
            .map(|number| directory.join(get_sealed_name(number)));
        let file_bytes: u64 = files.filter_map(|path| Some(path.metadata().ok()?.len())).sum();
        if self.unchecked_epoch == Epoch::ZERO {
            self.unchecked_epoch = self.reader.get_epoch();
        }
        let height_count = (last_height + 1).distance_from(self.reader.get_earliest_height());
        let step_bytes = compute_step_bytes(file_bytes + height_count * MIN_SCRUB_BYTES);
        // Another pass follows a resumed one at once, since the time at which that began is unknown.
        let next_height = self.get_resumed_height();
        self.next_pass_step = self.step
            + if next_height > Height::ZERO {
                0
            } else {
                std::mem::replace(&mut self.period_steps, PERIOD_STEPS)
            };
        Ok(Pass { next_height, last_height, step_bytes })
    }

    fn continue_pass(&mut self) -> Result<()> {
        if self.pass.is_none() && self.step >= self.next_pass_step {
            self.pass = Some(self.start_pass()?);
        }
        if let Some(pass) = &mut self.pass {
            pass.next_height =
                self.reader.scrub_range(pass.next_height..=pass.last_height, pass.step_bytes)?.0;
        }
        self.pass.take_if(|pass| pass.next_height > pass.last_height);
        Ok(())
    }

    pub fn get_progress_file(&self) -> ProgressFile {
        self.progress_file.clone()
    }

    fn store_progress(&self) -> Result<()> {
        let next_height = self.pass.as_ref().map_or(self.get_resumed_height(), |pass| pass.next_height);
        self.progress_file.update_progress(|progress| {
            (progress.next_height, progress.missing) = (next_height, self.missing.clone());
            progress.suspects = self.suspects.iter().cloned().collect();
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pass_takes_at_most_a_day_up_to_the_highest_rate() {
        for history_bytes in [0, 22 << 30, 30 * (22 << 30), 2 << 40] {
            assert!(history_bytes / compute_step_bytes(history_bytes) <= PASS_STEPS, "{history_bytes}");
        }
        assert_eq!(compute_step_bytes(8 << 40), MAX_STEP_BYTES);
    }
}
