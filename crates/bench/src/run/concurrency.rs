//! Blocking requests to many validators at once.

use std::{
    sync::atomic::{AtomicUsize, Ordering},
    thread,
    time::{Duration, Instant},
};

const MAX_THREAD_COUNT: usize = 64;

/// Calls `compute` for all `items` concurrently, starting the calls `spacing` apart. The results are unordered.
pub(super) fn map_concurrently<T: Sync, R: Send>(
    items: &[T],
    spacing: Duration,
    compute: impl Fn(&T) -> R + Sync,
) -> Vec<R> {
    let (start_time, next_index) = (Instant::now(), AtomicUsize::new(0));
    let compute_next = || {
        let index = next_index.fetch_add(1, Ordering::Relaxed);
        let item = items.get(index)?;
        thread::sleep((spacing * index as u32).saturating_sub(start_time.elapsed()));
        Some(compute(item))
    };
    thread::scope(|scope| {
        let spawn_worker = |_| scope.spawn(|| std::iter::from_fn(compute_next).collect::<Vec<R>>());
        let workers: Vec<_> = (0..items.len().min(MAX_THREAD_COUNT)).map(spawn_worker).collect();
        workers.into_iter().flat_map(|worker| worker.join().expect("a worker does not panic")).collect()
    })
}
