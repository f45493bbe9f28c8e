//! The write buffer: page-aligned, as direct I/O requires, and physically contiguous where possible.

use std::io;

use memmap2::{Advice, MmapMut};

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// A larger buffer is released after [`MAX_SMALL_WRITE_COUNT`] writes in a row that used under a third of it.
const RETAINED_BYTES: usize = 2 * HUGE_PAGE_BYTES;
/// The writes of several views, so that a series of large blocks maps and zeroes the buffer once.
const MAX_SMALL_WRITE_COUNT: usize = 32;

/// Maps whole huge pages. A write from one is a single scatter-gather segment instead of one for each
/// 4 KiB, so the device queue holds more writes at once. See `journal/storage-layout.md`.
fn map_memory(length: usize) -> io::Result<MmapMut> {
    let memory = MmapMut::map_anon(length.max(1).next_multiple_of(HUGE_PAGE_BYTES))?;
    // Without transparent huge pages the buffer is slower, but correct.
    let _ = memory.advise(Advice::HugePage);
    Ok(memory)
}

pub struct WriteBuffer {
    memory: MmapMut,
    length: usize,
    small_write_count: usize,
}

impl WriteBuffer {
    pub fn new(bytes: &[u8]) -> io::Result<Self> {
        let mut memory = map_memory(bytes.len())?;
        memory[..bytes.len()].copy_from_slice(bytes);
        Ok(Self { memory, length: bytes.len(), small_write_count: 0 })
    }

    /// Moves the content to memory of its own size, and returns the present memory as an empty buffer.
    pub fn take_memory(&mut self) -> io::Result<Self> {
        let mut memory = MmapMut::map_anon(self.length.max(1))?;
        memory[..self.length].copy_from_slice(self.get_bytes());
        Ok(Self { memory: std::mem::replace(&mut self.memory, memory), length: 0, ..*self })
    }

    pub fn get_length(&self) -> usize {
        self.length
    }

    pub fn get_bytes(&mut self) -> &mut [u8] {
        &mut self.memory[..self.length]
    }

    /// Extends the content with zeros to `length`.
    pub fn extend_to(&mut self, length: usize) -> io::Result<()> {
        self.extend_unwritten(length).map(|added| added.fill(0))
    }

    /// Extends the content to `length`, and returns the added bytes. They are stale, so the caller must write them all.
    pub fn extend_unwritten(&mut self, length: usize) -> io::Result<&mut [u8]> {
        if length > self.memory.len() {
            let mut memory = map_memory(length)?;
            memory[..self.length].copy_from_slice(self.get_bytes());
            self.memory = memory;
        }
        Ok(&mut self.memory[std::mem::replace(&mut self.length, length)..length])
    }

    /// Keeps only `range`, and releases the memory that an unusually large write needed.
    pub fn retain_range(&mut self, range: std::ops::Range<usize>) -> io::Result<()> {
        self.small_write_count =
            if 3 * self.length >= self.memory.len() { 0 } else { self.small_write_count + 1 };
        self.length = range.len();
        self.memory.copy_within(range, 0);
        if self.memory.len() > RETAINED_BYTES && self.small_write_count > MAX_SMALL_WRITE_COUNT {
            *self = Self::new(self.get_bytes())?;
        }
        Ok(())
    }
}
