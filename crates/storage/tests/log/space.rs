//! A block is written once, and only the active segment reserves space.

use std::{fs, os::unix::fs::MetadataExt};

use crate::{fixtures::Chain, test_log::*};

const MAX_SLACK_BYTES: u64 = 16 << 10;

fn get_reserved_bytes(log: &TestLog, name: &str) -> u64 {
    let metadata = fs::metadata(log.get_path(name)).unwrap();
    (metadata.blocks() * 512).saturating_sub(metadata.len())
}

#[test]
fn reserved_space_is_not_written_and_is_released_when_a_segment_is_sealed() {
    let mut log = TestLog::create(SMALL_SEGMENT_FRAMES);
    let (mut writer, ..) = log.open();
    let mut max_reserved_bytes = 0;
    for batch in (1..=5).flat_map(|height| Chain { transaction_count: 500, ..CHAIN }.build_batches(height)) {
        writer.append(&batch).unwrap();
        writer.sync().unwrap();
        batch.iter().for_each(|record| log.model.apply(record));
        max_reserved_bytes = max_reserved_bytes.max(get_reserved_bytes(&log, ACTIVE));
        let bytes = log.read_file(ACTIVE);
        assert!((bytes.len() - get_data_length(&bytes)) as u64 <= MAX_SLACK_BYTES);
    }
    assert!(max_reserved_bytes > 4 * MAX_SLACK_BYTES);
    assert!(get_reserved_bytes(&log, "0000000001.log") <= MAX_SLACK_BYTES);
    drop(writer);
    assert_eq!(log.open().2, log.model);
}
