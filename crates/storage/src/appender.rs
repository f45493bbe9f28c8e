//! Appends frames to one segment.
//!
//! Writes are whole pages and bypass the page cache. The last, partial page is written again with the same
//! bytes and the new ones. Disk space is reserved ahead of the end, so that the sync of a vote allocates no disk
//! block. `journal/storage-layout.md` has the measurements.

use std::io::ErrorKind;

use borsh::BorshSerialize;
use rustix::fs::{FallocateFlags, OFlags, fallocate, fcntl_setfl};
use tiercert_types::SavedCertificate;

use crate::{
    MAX_PAYLOAD_BYTES,
    buffer::WriteBuffer,
    error::{Error, IoContext, Result},
    file::NamedFile,
    format::{Entry, Extent, FIRST_FRAME_OFFSET, FRAME_HEADER_BYTES, FrameHeader, SegmentHeader},
    scan::Scan,
};

const ALLOCATION: &str = "allocate the write buffer of";
const PAGE_BYTES: usize = 4096;
/// The zeros after a write that extends the file. The small records of one height fit in them.
const SLACK_BYTES: usize = 2 * PAGE_BYTES;
/// One reservation is for up to this many writes of the size of the one that needs it.
const RESERVED_WRITE_COUNT: usize = 128;
const MAX_RESERVED_BYTES: usize = 16 << 20;
/// The most that stays buffered after an append.
const MAX_BUFFER_BYTES: usize = 3 << 19;

pub struct Appender {
    pub file: NamedFile,
    pub header: SegmentHeader,
    /// The number of frames after the checkpoint.
    pub frame_count: usize,
    /// The segment from `buffer_offset`, which is page-aligned, to its end.
    buffer: WriteBuffer,
    buffer_offset: usize,
    written_offset: u32,
    synced_offset: u32,
    file_length: usize,
    /// The end of the reserved space, which is not part of `file_length`.
    reserved_offset: usize,
}

fn end_direct_io(file: &NamedFile) -> Result<()> {
    fcntl_setfl(&file.file, OFlags::empty()).map_err(Into::into).add_context("end direct I/O on", &file.path)
}

impl Appender {
    fn new(file: NamedFile, header: SegmentHeader, buffer_offset: usize, buffer: WriteBuffer) -> Self {
        if let Err(cause) = fcntl_setfl(&file.file, OFlags::DIRECT) {
            tracing::debug!("{} does not support direct I/O: {cause}", file.path.display());
        }
        Self {
            file,
            header,
            frame_count: 0,
            buffer,
            buffer_offset,
            written_offset: 0,
            synced_offset: 0,
            file_length: 0,
            reserved_offset: 0,
        }
    }

    /// Begins a segment in the empty `file`. The first frames are its checkpoint.
    ///
    /// It takes over the memory of a `previous` appender, since the kernel would have to zero new pages.
    pub fn create(file: NamedFile, header: SegmentHeader, previous: Option<&mut Self>) -> Result<Self> {
        let buffer = previous.map_or_else(|| WriteBuffer::new(&[]), |previous| previous.buffer.take_memory());
        let mut buffer = buffer.add_context(ALLOCATION, &file.path)?;
        buffer.extend_to(FIRST_FRAME_OFFSET as usize).add_context(ALLOCATION, &file.path)?;
        Ok(Self::new(file, header, 0, buffer))
    }

    /// Ends the checkpoint, before which nothing may be flushed.
    pub fn finish_checkpoint(&mut self) {
        (self.header.checkpoint_end, self.frame_count) = (self.get_end(), 0);
        self.buffer.get_bytes()[..FIRST_FRAME_OFFSET as usize].copy_from_slice(&self.header.encode());
    }

    /// Cuts the torn tail off an existing segment, and makes the rest durable.
    pub fn resume(file: NamedFile, header: SegmentHeader, scan: &Scan) -> Result<Self> {
        // After a failed sync, a cache can hold data that is marked clean but is not on the disk.
        // Writing the suffix again makes the sync below cover it.
        let offset = scan.synced_offset as usize / PAGE_BYTES * PAGE_BYTES;
        let suffix = file.read_at(offset as u64, scan.end as usize - offset)?;
        file.set_length(scan.end.into())?;
        let buffer = WriteBuffer::new(&suffix).add_context(ALLOCATION, &file.path)?;
        let mut appender = Self::new(file, header, offset, buffer);
        appender.frame_count =
            scan.entries.iter().filter(|(_, extent)| extent.offset > header.checkpoint_end).count();
        appender.sync()?;
        Ok(appender)
    }

    /// The offset of the next frame.
    pub fn get_end(&self) -> u32 {
        (self.buffer_offset + self.buffer.get_length()) as u32
    }

    pub fn get_synced_offset(&self) -> u32 {
        self.synced_offset
    }

    /// Buffers a frame, and returns the extent of its payload.
    pub fn push(&mut self, entry: Entry, payload: &impl BorshSerialize) -> Result<Extent> {
        let (offset, start) = (self.get_end(), self.buffer.get_length());
        let length = borsh::object_length(payload).unwrap_or(usize::MAX);
        if length > MAX_PAYLOAD_BYTES {
            return Err(Error::RecordTooLarge { length });
        }
        let frame = self
            .buffer
            .extend_unwritten(start + FRAME_HEADER_BYTES + length.next_multiple_of(FRAME_HEADER_BYTES))
            .add_context(ALLOCATION, &self.file.path)?;
        let (header_bytes, payload_bytes) = frame.split_at_mut(FRAME_HEADER_BYTES);
        let header = FrameHeader::write_payload(entry, payload, payload_bytes, self.synced_offset);
        header_bytes.copy_from_slice(&header.encode(&self.header, offset));
        self.frame_count += 1;
        Ok(header.get_payload_extent(&self.header, offset))
    }

    pub fn push_saved(
        &mut self,
        SavedCertificate { epoch, height, signers, signature }: &SavedCertificate,
    ) -> Result<()> {
        self.push(Entry::Saved { epoch: *epoch }, &(height, signers, signature)).map(drop)
    }

    pub fn flush_if_full(&mut self) -> Result<()> {
        if self.buffer.get_length() > MAX_BUFFER_BYTES { self.flush() } else { Ok(()) }
    }

    /// Ensures space for the buffer. It is only an optimization: if the disk is full, the write reports that.
    fn reserve_space(&mut self) {
        let (offset, length) = (self.buffer_offset, self.buffer.get_length());
        if offset + length > self.reserved_offset {
            let max_bytes = MAX_RESERVED_BYTES.min(RESERVED_WRITE_COUNT * length);
            // Validators store the same blocks. A random size keeps them from reserving at the same height.
            let byte_count = length + rand::random_range(max_bytes / 4..=max_bytes);
            let _ = fallocate(&self.file.file, FallocateFlags::KEEP_SIZE, offset as u64, byte_count as u64);
            self.reserved_offset = offset + byte_count;
        }
    }

    /// Writes the header of a damaged segment again, since a sealed segment without one is not read.
    pub fn rewrite_header(&mut self) -> Result<()> {
        if self.buffer_offset == 0 {
            self.buffer.get_bytes()[..FIRST_FRAME_OFFSET as usize].copy_from_slice(&self.header.encode());
        }
        end_direct_io(&self.file)?;
        self.header.write_durably(&self.file)
    }

    /// Syncs a segment that gets no further frame, and releases its reserved space.
    pub fn seal(&mut self) -> Result<()> {
        self.sync()?;
        self.file.set_length(self.file_length as u64)
    }

    /// Writes the buffered frames, which makes them readable.
    pub fn flush(&mut self) -> Result<()> {
        let (end, length) = (self.get_end(), self.buffer.get_length());
        if self.written_offset == end {
            return Ok(());
        }
        let padding = if end as usize > self.file_length { SLACK_BYTES } else { 0 };
        self.buffer
            .extend_to((length + padding).next_multiple_of(PAGE_BYTES))
            .add_context(ALLOCATION, &self.file.path)?;
        self.file_length = self.file_length.max(self.buffer_offset + self.buffer.get_length());
        self.reserve_space();
        self.write_buffer()?;
        let partial_length = length % PAGE_BYTES;
        self.buffer.retain_range(length - partial_length..length).add_context(ALLOCATION, &self.file.path)?;
        (self.buffer_offset, self.written_offset) = (end as usize - partial_length, end);
        Ok(())
    }

    /// A device whose sectors exceed [`PAGE_BYTES`] refuses the direct write, and gets buffered ones from then on.
    fn write_buffer(&mut self) -> Result<()> {
        let (offset, bytes) = (self.buffer_offset as u64, self.buffer.get_bytes());
        match self.file.write_at(offset, bytes) {
            Err(Error::Io { cause, .. }) if cause.kind() == ErrorKind::InvalidInput => {
                end_direct_io(&self.file)?;
                self.file.write_at(offset, bytes)
            }
            result => result,
        }
    }

    pub fn sync(&mut self) -> Result<()> {
        if self.synced_offset < self.get_end() {
            self.flush()?;
            self.file.sync()?;
            self.synced_offset = self.get_end();
        }
        Ok(())
    }
}
