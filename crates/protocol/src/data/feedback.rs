//! The block size follows the duration of the views alone.
//!
//! A view ends once a quorum has received and synced its block, so that one signal covers links, processors and disks.

/// One view changes the limit by at most these factors.
const MAX_GROWTH: u64 = 2;
const MAX_REDUCTION: u64 = 8;

/// Returns the size at which a block of `body_bytes` would have taken `target_us` instead of `duration_us`. The delay
/// of the paths counts as transfer time, so repeated steps approach that size without passing it.
pub fn scale_block(body_bytes: u64, duration_us: u64, target_us: u64) -> u64 {
    (body_bytes * target_us / duration_us.max(1)).clamp(body_bytes / MAX_REDUCTION, body_bytes * MAX_GROWTH)
}

/// Returns the limit that follows `limit_bytes`. A late block far below the limit says nothing about full ones.
pub fn compute_next_limit(limit_bytes: u64, body_bytes: u64, scaled_bytes: u64) -> u64 {
    if scaled_bytes >= body_bytes {
        limit_bytes.max(scaled_bytes)
    } else if 4 * body_bytes >= limit_bytes {
        limit_bytes.min(scaled_bytes)
    } else {
        limit_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_approaches_the_size_that_takes_the_target_time_from_both_sides() {
        for start_bytes in [10_000, 8_000_000] {
            let limit_bytes = (0..20).fold(start_bytes, |bytes, _| {
                compute_next_limit(bytes, bytes, scale_block(bytes, 200_000 + bytes, 475_000))
            });
            assert!(limit_bytes.abs_diff(275_000) < 1000, "{limit_bytes}");
        }
    }

    #[test]
    fn late_small_block_leaves_the_limit() {
        assert_eq!(compute_next_limit(1_000_000, 33_000, scale_block(33_000, 900_000, 475_000)), 1_000_000);
    }
}
