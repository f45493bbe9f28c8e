//! Appends frames to one segment.

use borsh::BorshSerialize;

use crate::{
    error::{Error, Result},
    file::NamedFile,
    format::{
        Entry, Extent, FIRST_FRAME_OFFSET, FRAME_HEADER_BYTES, FrameHeader, MAX_PAYLOAD_BYTES, SegmentHeader,
    },
    scan::Scan,
};

pub struct Appender {
    pub file: NamedFile,
    pub header: SegmentHeader,
    /// The number of frames after the checkpoint.
    pub frame_count: usize,
    /// The bytes from `buffer_offset` on that are not yet written.
    buffer: Vec<u8>,
    buffer_offset: u32,
    synced_offset: u32,
}

impl Appender {
    /// Begins a segment in the empty `file`. The first frames are its checkpoint.
    pub fn create(file: NamedFile, header: SegmentHeader) -> Self {
        let buffer = vec![0; FIRST_FRAME_OFFSET as usize];
        Self { file, header, frame_count: 0, buffer, buffer_offset: 0, synced_offset: 0 }
    }

    /// Ends the checkpoint, before which nothing may be flushed.
    pub fn finish_checkpoint(&mut self) {
        (self.header.checkpoint_end, self.frame_count) = (self.get_end(), 0);
        self.buffer[..FIRST_FRAME_OFFSET as usize].copy_from_slice(&self.header.encode());
    }

    /// Cuts the torn tail off an existing segment, and makes the rest durable.
    pub fn resume(file: NamedFile, header: SegmentHeader, scan: &Scan) -> Result<Self> {
        // After a failed sync the page cache can hold data that is marked clean but is not on the disk.
        // Writing the suffix again makes the sync below cover it.
        let (buffer_offset, synced_offset) = (scan.synced_offset, 0);
        let buffer = file.read_at(buffer_offset.into(), (scan.end - buffer_offset) as usize)?;
        file.set_length(scan.end.into())?;
        let frame_count =
            scan.entries.iter().filter(|(_, extent)| extent.offset > header.checkpoint_end).count();
        let mut appender = Self { file, header, frame_count, buffer, buffer_offset, synced_offset };
        appender.sync()?;
        Ok(appender)
    }

    /// The offset of the next frame.
    pub fn get_end(&self) -> u32 {
        self.buffer_offset + self.buffer.len() as u32
    }

    /// Buffers a frame, and returns the extent of its payload.
    pub fn push(&mut self, entry: Entry, payload: &impl BorshSerialize) -> Result<Extent> {
        let (offset, start) = (self.get_end(), self.buffer.len());
        let length = borsh::object_length(payload).unwrap_or(usize::MAX);
        if length > MAX_PAYLOAD_BYTES {
            return Err(Error::RecordTooLarge { length });
        }
        self.buffer.resize(start + FRAME_HEADER_BYTES, 0);
        payload.serialize(&mut self.buffer).expect("a Vec accepts any write");
        let (header_bytes, payload) = self.buffer[start..].split_at_mut(FRAME_HEADER_BYTES);
        let header = FrameHeader::new(entry, payload, self.synced_offset);
        header_bytes.copy_from_slice(&header.encode(&self.header, offset));
        self.buffer.resize(start + header.get_frame_length() as usize, 0);
        self.frame_count += 1;
        Ok(header.get_payload_extent(&self.header, offset))
    }

    /// Writes the buffered frames, which makes them readable.
    pub fn flush(&mut self) -> Result<()> {
        self.file.write_at(self.buffer_offset.into(), &self.buffer)?;
        self.buffer_offset = self.get_end();
        self.buffer.clear();
        Ok(())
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
