//! Moves the code and the start of the main thread's heap to huge pages. See `journal/cpu-roofline.md`.
//!
//! A validator wakes with a cold TLB, and in a virtual machine a miss walks two page tables. `MADV_COLLAPSE` does the
//! work on the calling thread, whereas with `MADV_HUGEPAGE` a fault would clear 2 MiB on the critical path of all
//! validators at once. Without support from the kernel or the file system, the pages stay small.

use std::ops::Range;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Beyond this, a heap holds mostly buffers and indexes of a peak, which are returned to the kernel later.
const MAX_HEAP_BYTES: usize = 64 << 20;
/// The code of an executable that was just written fails until it is on the disk.
const MAX_CODE_ATTEMPTS: u32 = 20;

pub struct HugePages {
    code: Range<usize>,
    code_attempt_count: u32,
    /// The part of the heap that has not been collapsed. No part is collapsed twice, which would undo a trim.
    heap: Range<usize>,
}

fn get_heap_end() -> usize {
    // SAFETY: an increment of 0 only reads the program break.
    unsafe { libc::sbrk(0) }.addr()
}

fn align_inwards(range: Range<usize>) -> Range<usize> {
    range.start.next_multiple_of(HUGE_PAGE_BYTES)..range.end / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES
}

/// Returns the mapping that holds `address`.
fn find_mapping(address: usize) -> Option<Range<usize>> {
    let parse_range = |line: &str| {
        let (start, end) = line.split_once(' ')?.0.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    let mappings = std::fs::read_to_string("/proc/self/maps").ok()?;
    mappings.lines().filter_map(parse_range).find(|range| range.contains(&address))
}

fn collapse_pages(range: &Range<usize>) -> bool {
    // SAFETY: `MADV_COLLAPSE` changes no content, and fails for an address that is not mapped.
    unsafe { libc::madvise(range.start as *mut _, range.len(), libc::MADV_COLLAPSE) == 0 }
}

impl HugePages {
    /// Returns `None` if the administrator has disabled transparent huge pages, which `MADV_COLLAPSE` would ignore.
    pub fn detect() -> Option<Self> {
        let setting = std::fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled").ok()?;
        let code = align_inwards(find_mapping((get_heap_end as fn() -> usize) as usize)?);
        let heap_start = find_mapping(get_heap_end() - 1)?.start;
        let heap = align_inwards(heap_start..heap_start + MAX_HEAP_BYTES);
        (!setting.contains("[never]")).then_some(Self { code, code_attempt_count: 0, heap })
    }

    /// Collapses the code, and what the heap has gained since the last call.
    pub fn collapse_new_pages(&mut self) {
        if self.code_attempt_count < MAX_CODE_ATTEMPTS {
            self.code_attempt_count =
                if collapse_pages(&self.code) { MAX_CODE_ATTEMPTS } else { self.code_attempt_count + 1 };
        }
        let grown = align_inwards(self.heap.start..self.heap.end.min(get_heap_end()));
        if !grown.is_empty() {
            collapse_pages(&grown);
            self.heap.start = grown.end;
        }
    }
}
