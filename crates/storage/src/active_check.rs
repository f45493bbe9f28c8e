//! Checks the headers of the active segment, from which a restart recovers the votes.
//!
//! Appends bypass the page cache, so each new page of headers costs a read from the disk, as does each evicted one. A step
//! therefore takes only the frames that are new, and the regions whose turn it is. See `journal/paced-periodic-work.md`.

use std::collections::BTreeMap;

use crate::{
    error::Result,
    file::NamedFile,
    format::{FIRST_FRAME_OFFSET, FrameHeader, SegmentHeader},
    scan::HeaderReader,
};

/// The unit of eviction. The kernel evicts only whole folios, which are aligned and have up to this size.
const REGION_BYTES: u32 = 2 << 20;
/// Each region is checked once in this many steps.
const CHECK_STEPS: u64 = 5;
/// Each region is read from the disk once in this many steps.
const UNCACHED_CHECK_STEPS: u64 = 12 * CHECK_STEPS;

pub struct ActiveCheck {
    /// It starts at a random value, so that validators on one disk do not read their regions in the same step.
    step: u64,
    segment_number: u32,
    /// The offset of the first frame in each region, up to `checked_offset`.
    first_offsets: BTreeMap<u32, u32>,
    /// Every frame before this offset has been checked at least once.
    checked_offset: u32,
}

impl ActiveCheck {
    pub fn new(segment_number: u32) -> Self {
        Self {
            step: rand::random_range(0..UNCACHED_CHECK_STEPS),
            segment_number,
            first_offsets: BTreeMap::new(),
            checked_offset: FIRST_FRAME_OFFSET,
        }
    }

    /// Returns whether the segment header and the frame headers of this step are intact. The writer may append meanwhile.
    pub fn run_step(
        &mut self,
        file: &NamedFile,
        segment: &SegmentHeader,
        synced_offset: u32,
    ) -> Result<bool> {
        if segment.number != self.segment_number {
            *self = Self::new(segment.number);
        }
        self.step += 1;
        Ok(self.check_due_regions(file, segment)?
            && self.check_new_frames(file, segment, synced_offset)?
            && file.read_at(0, FIRST_FRAME_OFFSET as usize)? == segment.encode())
    }

    fn check_due_regions(&self, file: &NamedFile, segment: &SegmentHeader) -> Result<bool> {
        for (&region, &first_offset) in &self.first_offsets {
            let (turn, start) = (self.step + u64::from(region), region * REGION_BYTES);
            if !turn.is_multiple_of(CHECK_STEPS) {
                continue;
            }
            if turn.is_multiple_of(UNCACHED_CHECK_STEPS) {
                file.evict_range(start.into(), REGION_BYTES.into());
            }
            let (mut headers, mut offset) = (HeaderReader::new(file), first_offset);
            while offset < self.checked_offset.min(start + REGION_BYTES) {
                let Some(header) = FrameHeader::decode(headers.read_bytes(offset)?, segment, offset) else {
                    return Ok(false);
                };
                offset += header.get_frame_length();
            }
        }
        Ok(true)
    }

    fn check_new_frames(
        &mut self,
        file: &NamedFile,
        segment: &SegmentHeader,
        synced_offset: u32,
    ) -> Result<bool> {
        let mut headers = HeaderReader::new(file);
        while self.checked_offset < synced_offset {
            let offset = self.checked_offset;
            let Some(header) = FrameHeader::decode(headers.read_bytes(offset)?, segment, offset) else {
                return Ok(false);
            };
            self.first_offsets.entry(offset / REGION_BYTES).or_insert(offset);
            self.checked_offset += header.get_frame_length();
        }
        Ok(true)
    }
}
