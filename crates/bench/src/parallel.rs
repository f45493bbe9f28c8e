//! Data parallelism for the analysis, which must also work under a limit on address space.

use std::thread::available_parallelism;

use rayon::{ThreadPoolBuilder, prelude::*};

/// The allocator reserves 64 MiB of address space for each thread, which a memory limit may count.
const MAX_THREAD_COUNT: usize = 8;

/// Returns the results of `compute` in the order of `items`.
pub(crate) fn map_in_parallel<T: Sync, R: Send>(items: &[T], compute: impl Fn(&T) -> R + Sync) -> Vec<R> {
    let thread_count =
        available_parallelism().map_or(1, usize::from).min(items.len()).clamp(1, MAX_THREAD_COUNT);
    match ThreadPoolBuilder::new().num_threads(thread_count).build() {
        Ok(pool) => pool.install(|| items.par_iter().map(&compute).collect()),
        Err(_) => items.iter().map(compute).collect(),
    }
}
