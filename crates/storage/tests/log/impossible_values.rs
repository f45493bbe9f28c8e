//! Headers and payloads whose checksum is right, but whose values no writer produces. The fuzzer found each of these.

use tiercert_storage::Error;
use tiercert_types::{Header, Height};

use crate::test_log::*;

const SEGMENT_HEADER_BYTES: usize = 512;
const NUMBER_OFFSET: usize = 48;
const SALT_OFFSET: usize = 52;
const TIP_HEIGHT_OFFSET: usize = 60;
const FRAME_HEADER_BYTES: usize = 64;
const PAYLOAD_LENGTH_OFFSET: usize = 4;
const PAYLOAD_CHECKSUM_OFFSET: usize = 8;
const EXTENT_BYTES: usize = 16;
const ENTRY_OFFSET: usize = 16;
const FINAL_TAG: u8 = 8;
const FAR_HEIGHT: u64 = 1 << 38;

/// Overwrites `header` with `value` at `offset`, and repairs its checksum.
fn edit_header(header: &mut [u8], checksum_seed: u32, offset: usize, value: &[u8]) {
    header[offset..][..value.len()].copy_from_slice(value);
    let (content, trailer) = header.split_at_mut(header.len() - 6);
    let mut hasher = crc32fast::Hasher::new_with_initial(checksum_seed);
    hasher.update(content);
    trailer[..4].copy_from_slice(&hasher.finalize().to_le_bytes());
}

fn edit_segment_header(log: &TestLog, offset: usize, value: &[u8]) {
    let mut bytes = log.read_file(ACTIVE);
    bytes.chunks_mut(SEGMENT_HEADER_BYTES).take(2).for_each(|copy| edit_header(copy, 0, offset, value));
    log.write_file(ACTIVE, &bytes);
}

fn find_last_final_frame(segment: &[u8]) -> usize {
    let is_final = |header: &[u8]| header.ends_with(&[0xa5; 2]) && header[ENTRY_OFFSET] == FINAL_TAG;
    segment.chunks(FRAME_HEADER_BYTES).rposition(is_final).unwrap() * FRAME_HEADER_BYTES
}

fn read_u32(bytes: &[u8], offset: usize) -> u32 {
    u32::from_le_bytes(*bytes[offset..].first_chunk().unwrap())
}

fn edit_frame_header(segment: &mut [u8], frame_offset: usize, offset: usize, value: &[u8]) {
    let checksum_seed = read_u32(segment, SALT_OFFSET) ^ frame_offset as u32;
    edit_header(&mut segment[frame_offset..][..FRAME_HEADER_BYTES], checksum_seed, offset, value);
}

/// Sets the height in the header of the last `Final` frame of the active segment.
fn edit_final_height(log: &TestLog, height: u64) {
    let mut bytes = log.read_file(ACTIVE);
    let frame_offset = find_last_final_frame(&bytes);
    edit_frame_header(&mut bytes, frame_offset, ENTRY_OFFSET + 1, &height.to_le_bytes());
    log.write_file(ACTIVE, &bytes);
}

#[test]
fn a_final_frame_that_refers_to_another_block_is_damaged() {
    let log = TestLog::create_with_heights(1000, 3);
    let mut bytes = log.read_file(ACTIVE);
    let frame_offset = find_last_final_frame(&bytes[..find_last_final_frame(&bytes)]);
    let extent_offset = FRAME_HEADER_BYTES + borsh::object_length(&Header::default()).unwrap();
    let source = find_last_final_frame(&bytes[..frame_offset]) + extent_offset;
    bytes.copy_within(source..source + EXTENT_BYTES, frame_offset + extent_offset);
    let payload_length = read_u32(&bytes, frame_offset + PAYLOAD_LENGTH_OFFSET) as usize;
    let checksum = crc32fast::hash(&bytes[frame_offset + FRAME_HEADER_BYTES..][..payload_length]);
    edit_frame_header(&mut bytes, frame_offset, PAYLOAD_CHECKSUM_OFFSET, &checksum.to_le_bytes());
    log.write_file(ACTIVE, &bytes);
    let (_, reader, _) = log.open();
    assert!(matches!(reader.read_final(Height(2)), Err(Error::Damaged { height: Height(2) })));
    assert_eq!(reader.get_damaged_heights(), [Height(2)]);
}

#[test]
fn an_impossible_height_in_a_frame_costs_only_that_block() {
    for (height, is_lost) in [(0, true), (FAR_HEIGHT, false), (u64::MAX, true)] {
        let log = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 3);
        edit_final_height(&log, height);
        for _ in 0..2 {
            let (_, reader, state) = log.open();
            assert_eq!((state.get_tip_height(), state.is_lost), (Height(2), is_lost), "height {height}");
            assert!(find_damaged_heights(&reader).is_empty());
        }
    }
}

#[test]
fn an_impossible_tip_height_in_a_segment_header_neither_panics_nor_hangs() {
    for (height, expected_height, is_lost) in [(FAR_HEIGHT, 3, false), (u64::MAX, 2, true)] {
        let log = TestLog::create_with_heights(SMALL_SEGMENT_FRAMES, 3);
        edit_segment_header(&log, TIP_HEIGHT_OFFSET, &height.to_le_bytes());
        let (.., state) = log.open();
        assert_eq!((state.get_tip_height().0, state.is_lost), (expected_height, is_lost), "height {height}");
    }
}

#[test]
fn the_highest_segment_number_does_not_overflow() {
    let mut log = TestLog::create(SMALL_SEGMENT_FRAMES);
    edit_segment_header(&log, NUMBER_OFFSET, &u32::MAX.to_le_bytes());
    log.commit(&Vec::from_iter((1..=3).flat_map(|height| CHAIN.build_batches(height).concat())));
    assert!(log.open().2.is_lost);
}
