//! Decides when glibc returns freed memory to the kernel. See `journal/slow-clients.md`.

use std::time::Duration;

use anyhow::Result;

use crate::ticker::Ticker;

/// Freed buffers up to this size stay in the heap. Otherwise every block pays for page faults and for zeroing.
const RETAINED_BUFFER_BYTES: i32 = 16 << 20;
/// The resident memory beyond the live allocations that is kept for reuse: these bytes, and this fraction of the allocations.
/// Under load the free memory is that of the last blocks and batches, and the next ones would fault it in again.
const MAX_FREE_RESIDENT_BYTES: usize = 24 << 20;
const FREE_RESIDENT_DIVISOR: usize = 4;
const CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// Sets the allocator's thresholds, and starts the `allocator` thread, which runs until the process exits.
pub fn configure_allocator() -> Result<()> {
    // SAFETY: `mallopt` only sets thresholds.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, RETAINED_BUFFER_BYTES);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 4 * RETAINED_BUFFER_BYTES);
    }
    let release_periodically = || {
        let mut ticker = Ticker::new(CHECK_INTERVAL);
        loop {
            ticker.wait_for_tick();
            release_free_memory();
        }
    };
    crate::threads::spawn_thread("allocator", release_periodically).map(drop)
}

/// By itself glibc shrinks a heap only from its end, so one live allocation keeps all free pages below it.
fn release_free_memory() {
    let resident_bytes = read_anonymous_resident_bytes().unwrap_or(0);
    // The first comparison spares a small process the walk over the free lists, which locks each arena.
    if resident_bytes > MAX_FREE_RESIDENT_BYTES
        && let allocated_bytes = get_allocated_bytes()
        && resident_bytes
            > MAX_FREE_RESIDENT_BYTES + allocated_bytes + allocated_bytes / FREE_RESIDENT_DIVISOR
    {
        // SAFETY: `malloc_trim` is thread-safe, and releases only pages of free chunks.
        unsafe { libc::malloc_trim(0) };
    }
}

/// The counters wrap at 4 GiB, which can only cause a needless trim. `mallinfo2` would require glibc 2.33.
fn get_allocated_bytes() -> usize {
    // SAFETY: `mallinfo` is thread-safe, and only reads the allocator's state.
    let statistics = unsafe { libc::mallinfo() };
    statistics.uordblks.wrapping_add(statistics.hblkhd).cast_unsigned() as usize
}

fn read_anonymous_resident_bytes() -> Option<usize> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let value = status.lines().find_map(|line| line.strip_prefix("RssAnon:"))?;
    Some(value.trim().strip_suffix(" kB")?.parse::<usize>().ok()? << 10)
}
