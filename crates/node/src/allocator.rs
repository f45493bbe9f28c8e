//! Decides when glibc returns freed memory to the kernel. An allowance stays in the heap for reuse, and a thread
//! periodically releases the excess. `journal/slow-clients.md` has the measurements.

use std::time::Duration;

use anyhow::Result;

use crate::ticker::Ticker;

/// Freed buffers up to this size stay in the heap. Otherwise every block pays for page faults and for zeroing.
const RETAINED_BUFFER_BYTES: i32 = 16 << 20;
/// The resident memory beyond the live allocations that is always kept for reuse.
const MIN_ALLOWANCE_BYTES: usize = 24 << 20;
/// A larger allowance loses this fraction in each check, and so half in 90 s.
const DECAY_DIVISOR: usize = 64;
const CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// Sets the allocator's thresholds, and starts the `allocator` thread, which runs until the process exits.
pub fn configure_allocator() -> Result<()> {
    // SAFETY: `mallopt` only sets thresholds.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, RETAINED_BUFFER_BYTES);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 4 * RETAINED_BUFFER_BYTES);
    }
    let release_periodically = || {
        let (mut ticker, mut allowance) = (Ticker::new(CHECK_INTERVAL), Allowance::default());
        loop {
            ticker.wait_for_tick();
            release_free_memory(&mut allowance);
        }
    };
    crate::threads::spawn_thread("allocator", release_periodically).map(drop)
}

/// How much free memory stays resident. By itself glibc shrinks a heap only from its end, so one live allocation keeps all
/// free pages below it. But under load those are the buffers of the next blocks, which would fault them in again.
#[derive(Default)]
struct Allowance {
    byte_count: usize,
    /// The resident bytes after the last check, if that released memory.
    released_to_bytes: Option<usize>,
}

impl Allowance {
    fn is_exceeded(&mut self, resident_bytes: usize, free_bytes: usize) -> bool {
        // What was faulted in at once, and is free again, is in regular use.
        let grown_bytes =
            self.released_to_bytes.take().map_or(0, |bytes| resident_bytes.saturating_sub(bytes));
        self.byte_count = (self.byte_count - self.byte_count / DECAY_DIVISOR)
            .max(2 * grown_bytes.min(free_bytes))
            .max(MIN_ALLOWANCE_BYTES);
        free_bytes > self.byte_count
    }
}

fn release_free_memory(allowance: &mut Allowance) {
    let resident_bytes = read_anonymous_resident_bytes().unwrap_or(0);
    // A small process is spared the walk over the free lists, which locks each arena.
    let free_bytes = match resident_bytes {
        ..=MIN_ALLOWANCE_BYTES => 0,
        _ => resident_bytes.saturating_sub(get_allocated_bytes()),
    };
    if allowance.is_exceeded(resident_bytes, free_bytes) {
        // SAFETY: `malloc_trim` is thread-safe, and releases only pages of free chunks.
        unsafe { libc::malloc_trim(0) };
        allowance.released_to_bytes = read_anonymous_resident_bytes();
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_memory_that_is_faulted_in_after_a_release_is_kept_for_a_while() {
        let create_allowance = || Allowance { byte_count: 0, released_to_bytes: Some(100 << 20) };
        assert!(create_allowance().is_exceeded(100 << 20, 60 << 20), "the rest of a flood has been freed");
        let mut allowance = create_allowance();
        let kept_count = (0..100).take_while(|_| !allowance.is_exceeded(160 << 20, 60 << 20)).count();
        assert_eq!(kept_count, 45);
    }
}
