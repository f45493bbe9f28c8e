//! Data parallelism for the one-time work on a genesis.

use std::{num::NonZero, ops::Range, thread};

use crate::erasure::{call_and_erase, join_thread, spawn_erasing};

/// Splits `0..count` into one range per core, and returns the results of `compute` in order. Each worker
/// thread erases its stack. The calling thread computes each range whose thread cannot start.
pub fn map_ranges<T: Send>(count: usize, compute: impl Fn(Range<usize>) -> T + Sync) -> Vec<T> {
    const MIN_RANGE_LENGTH: usize = 16;
    let thread_count = thread::available_parallelism().map_or(1, NonZero::get);
    let length = count.div_ceil(thread_count).max(MIN_RANGE_LENGTH);
    thread::scope(|scope| {
        let compute = &compute;
        let handles: Vec<_> = (0..count)
            .step_by(length)
            .map(|start| {
                let compute_range = move || compute(start..count.min(start + length));
                spawn_erasing(scope, compute_range).map_err(|_| compute_range)
            })
            .collect();
        handles.into_iter().map(|handle| handle.map_or_else(call_and_erase, join_thread)).collect()
    })
}
