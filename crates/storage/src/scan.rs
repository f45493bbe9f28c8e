//! Finds the frames of a segment, and tells a torn tail from damage.
//!
//! After a crash, any part of the unsynced suffix may be missing, and what is missing reads as zeros. The
//! log is cut at a frame only if it is not known to be synced and shows zeros that no bit flip can cause.
//! Its sync then never returned, so no vote at or after it was sent. Every other defect is damage.
//! A read error says nothing about the bytes, so it never counts as zeros. In a page of headers it fails the scan.

use crate::{
    error::{Result, tolerate_corruption},
    file::NamedFile,
    format::{
        Entry, Extent, FIRST_FRAME_OFFSET, FRAME_HEADER_BYTES, FrameHeader, SegmentHeader, count_zero_words,
        is_unwritten,
    },
};

const READ_BYTES: u32 = 4096;
/// Larger than any segment, and small enough that no offset overflows.
const MAX_SCAN_BYTES: u64 = 1 << 31;

pub struct Scan {
    /// The frames before `end`, with their payloads, which may be damaged.
    pub entries: Vec<(Entry, Extent)>,
    /// The offset at which the torn tail, if any, begins.
    pub end: u32,
    /// The segment is known to be durable up to this offset.
    pub synced_offset: u32,
    /// Whether a frame header before `end` is damaged. It may have held a vote.
    pub has_lost_frames: bool,
}

/// The offset and the header of a frame.
type Frame = (u32, FrameHeader);

/// A run of bytes, from a frame boundary on, that holds no valid frame header.
struct Gap {
    offset: u32,
    is_unwritten: bool,
}

struct Headers {
    /// Every frame with a valid header.
    frames: Vec<Frame>,
    /// The last gap is the end of the data.
    gaps: Vec<Gap>,
}

/// Reads frame headers with one system call for each page.
pub struct HeaderReader<'a> {
    file: &'a NamedFile,
    page_offset: Option<u32>,
    page: Vec<u8>,
}

impl<'a> HeaderReader<'a> {
    pub fn new(file: &'a NamedFile) -> Self {
        Self { file, page_offset: None, page: Vec::new() }
    }

    /// Returns the bytes of the frame header at `offset`.
    pub fn read_bytes(&mut self, offset: u32) -> Result<&[u8]> {
        let page_offset = offset - offset % READ_BYTES;
        if self.page_offset != Some(page_offset) {
            self.page = self.file.read_at(page_offset.into(), READ_BYTES as usize)?;
            self.page_offset = Some(page_offset);
        }
        Ok(&self.page[(offset - page_offset) as usize..][..FRAME_HEADER_BYTES])
    }
}

fn read_headers(file: &NamedFile, segment: &SegmentHeader) -> Result<Headers> {
    let file_length = file.get_length()?.min(MAX_SCAN_BYTES) as u32;
    let (mut frames, mut gaps) = (Vec::new(), Vec::new());
    let mut headers = HeaderReader::new(file);
    let (mut offset, mut is_in_gap) = (FIRST_FRAME_OFFSET, false);
    while offset < file_length || !is_in_gap {
        let bytes = headers.read_bytes(offset)?;
        let header = FrameHeader::decode(bytes, segment, offset);
        match header {
            Some(header) => frames.push((offset, header)),
            None if !is_in_gap => gaps.push(Gap { offset, is_unwritten: is_unwritten(bytes) }),
            None => {}
        }
        is_in_gap = header.is_none();
        offset += header.map_or(FRAME_HEADER_BYTES as u32, |header| header.get_frame_length());
    }
    Ok(Headers { frames, gaps })
}

pub fn scan_segment(file: &NamedFile, segment: &SegmentHeader) -> Result<Scan> {
    let Headers { frames, gaps } = read_headers(file, segment)?;
    let synced_offset =
        frames.iter().map(|(_, header)| header.synced_offset).fold(segment.checkpoint_end, u32::max);
    let data_end = gaps.last().map_or(FIRST_FRAME_OFFSET, |gap| gap.offset);
    let is_torn_gap = |gap: &Gap| gap.is_unwritten && gap.offset >= synced_offset;
    let torn_gap_offset = gaps.iter().find(|gap| is_torn_gap(gap)).map(|gap| gap.offset);
    let mut end = torn_gap_offset.unwrap_or(data_end);
    for (offset, header) in frames.iter().filter(|(offset, _)| (synced_offset..end).contains(offset)) {
        let extent = header.get_payload_extent(segment, *offset);
        let Some(payload) = tolerate_corruption(file.read_at(extent.offset.into(), extent.length as usize))?
        else {
            continue;
        };
        // A bit flip zeroes at most one word. Cutting the last frame drops no vote, whatever its defect.
        let is_last = Some(offset + header.get_frame_length()) == torn_gap_offset;
        let has_unwritten_words = count_zero_words(&payload).saturating_sub(header.zero_word_count) > 1;
        if crc32fast::hash(&payload) != extent.checksum && (has_unwritten_words || is_last) {
            end = *offset;
            break;
        }
    }
    let has_lost_frames = gaps.iter().any(|gap| gap.offset <= end && !is_torn_gap(gap));
    let entries = frames
        .iter()
        .take_while(|(offset, _)| *offset < end)
        .map(|(offset, header)| (header.entry, header.get_payload_extent(segment, *offset)))
        .collect();
    Ok(Scan { entries, end, synced_offset: synced_offset.min(end), has_lost_frames })
}
