//! Data parallelism for the one-time work on a genesis.

use std::{num::NonZero, ops::Range, thread};

use crate::erasure::{join_thread, spawn_erasing};

/// Splits `0..count` into one range per core, and returns the results of `compute` in order. Each worker
/// thread erases its stack.
pub fn map_ranges<T: Send>(count: usize, compute: impl Fn(Range<usize>) -> T + Sync) -> Vec<T> {
    const MIN_RANGE_LENGTH: usize = 16;
    let thread_count = thread::available_parallelism().map_or(1, NonZero::get);
    let length = count.div_ceil(thread_count).max(MIN_RANGE_LENGTH);
    thread::scope(|scope| {
        let compute = &compute;
        let handles: Vec<_> = (0..count)
            .step_by(length)
            .map(|start| spawn_erasing(scope, move || compute(start..count.min(start + length))))
            .collect();
        handles.into_iter().map(join_thread).collect()
    })
}
