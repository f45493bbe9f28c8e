//! Turns records into frames, and starts a new segment when the active one is full.
//!
//! Each segment begins with a checkpoint, so a restart replays the active segment alone.

use std::{collections::BTreeMap, fs::File, sync::Arc};

use tiercert_types::{DurableState, FinalBlock, Hash, Record};

use crate::{
    appender::Appender,
    directory::{ACTIVE_NAME, Directory, NEXT_NAME, get_sealed_name},
    error::{Error, Result},
    file::NamedFile,
    format::{Entry, Extent, FinalPayload, Identity, SegmentHeader},
    reader::Reader,
};

/// The size at which a segment is full. It bounds the work of a restart.
#[derive(Clone, Copy, Debug)]
pub struct SegmentLimits {
    /// Values above 256 MiB count as 256 MiB.
    pub max_bytes: u32,
    pub max_frames: usize,
}

impl Default for SegmentLimits {
    fn default() -> Self {
        Self { max_bytes: 64 << 20, max_frames: 4096 }
    }
}

/// The content of a checkpoint.
#[derive(Default)]
pub struct Checkpoint {
    pub state: DurableState,
    /// Where each block of `state.blocks` is stored.
    pub block_extents: BTreeMap<Hash, Extent>,
}

impl Checkpoint {
    pub fn apply(&mut self, record: &Record) {
        self.state.apply(record);
        if let Record::Final(_) = record {
            self.block_extents.retain(|hash, _| self.state.blocks.contains_key(hash));
        }
    }

    /// Writes segment `number`, which begins with this checkpoint, durably under its temporary name.
    fn write_segment(&self, directory: &Directory, identity: Identity, number: u32) -> Result<Appender> {
        let state = &self.state;
        let header = SegmentHeader {
            identity,
            number,
            salt: rand::random(),
            checkpoint_end: 0,
            tip_height: state.get_tip_height(),
            tip_view: state.tip.as_ref().map_or(0, |tip| tip.block.header.view),
        };
        let mut appender = Appender::create(NamedFile::create(directory.path.join(NEXT_NAME))?, header);
        appender.push(Entry::Floor(state.floor), &())?;
        if state.is_lost {
            appender.push(Entry::StateLost, &())?;
        }
        for vote in &state.votes {
            appender.push(Entry::Vote(*vote), &())?;
        }
        for proof in state.proofs.values() {
            appender.push(Entry::Proof, proof)?;
        }
        for (hash, block) in &state.blocks {
            appender.push(Entry::BlockReference { view: block.header.view }, &self.block_extents[hash])?;
        }
        if let Some(saved) = &state.saved {
            appender.push(Entry::Saved, saved)?;
        }
        appender.finish_checkpoint();
        appender.sync()?;
        Ok(appender)
    }

    /// Makes segment `number` the active one. The previous active segment, if any, must be synced.
    ///
    /// A crash at any step leaves either the previous active segment, or none and a complete next one.
    pub fn start_segment(
        &self,
        directory: &Directory,
        reader: &Reader,
        identity: Identity,
        number: u32,
    ) -> Result<Appender> {
        let (recent, previous) = {
            let catalog = reader.0.catalog.lock();
            (catalog.recent.clone(), catalog.active.clone())
        };
        if !recent.is_empty() {
            recent
                .into_iter()
                .try_for_each(|(height, extent)| reader.0.index.write_extent(height, extent))?;
            reader.0.index.sync()?;
        }
        let mut appender = self.write_segment(directory, identity, number)?;
        if let Some((previous_number, _)) = previous {
            directory.sync()?;
            directory.rename(ACTIVE_NAME, &get_sealed_name(previous_number))?;
        }
        directory.rename(NEXT_NAME, ACTIVE_NAME)?;
        appender.file.path.set_file_name(ACTIVE_NAME);
        let file = NamedFile::open(appender.file.path.clone(), File::options().read(true))?;
        let mut catalog = reader.0.catalog.lock();
        catalog.active = Some((number, Arc::new(file)));
        catalog.recent.clear();
        Ok(appender)
    }
}

/// The only writer of a log. It holds the lock on the data directory.
///
/// After any error it refuses all further work, because what reached the disk is unknown.
pub struct Writer {
    appender: Appender,
    checkpoint: Checkpoint,
    reader: Reader,
    limits: SegmentLimits,
    bytes_written: u64,
    failure: Option<String>,
    directory: Directory,
}

impl Writer {
    pub(crate) fn new(
        directory: Directory,
        appender: Appender,
        checkpoint: Checkpoint,
        reader: Reader,
        mut limits: SegmentLimits,
    ) -> Self {
        limits.max_bytes = limits.max_bytes.min(256 << 20);
        Self { appender, checkpoint, reader, limits, bytes_written: 0, failure: None, directory }
    }

    /// Appends `records`. Final blocks are readable on return, but nothing is durable before [`Self::sync`].
    pub fn append(&mut self, records: &[Record]) -> Result<()> {
        self.run_or_poison(|writer| {
            records.iter().try_for_each(|record| writer.append_record(record))?;
            writer.appender.flush()
        })
    }

    /// Makes every appended record durable, with one `fdatasync`.
    pub fn sync(&mut self) -> Result<()> {
        self.run_or_poison(|writer| writer.appender.sync())
    }

    /// The number of bytes by which records have extended the log since it was opened.
    pub fn get_bytes_written(&self) -> u64 {
        self.bytes_written
    }

    fn run_or_poison(&mut self, operation: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        if let Some(cause) = &self.failure {
            return Err(Error::Poisoned { cause: cause.clone() });
        }
        operation(self).inspect_err(|error| self.failure = Some(error.to_string()))
    }

    fn append_record(&mut self, record: &Record) -> Result<()> {
        let (appender, block_extents) = (&mut self.appender, &mut self.checkpoint.block_extents);
        let start = appender.get_end();
        match record {
            Record::Vote(vote) => drop(appender.push(Entry::Vote(*vote), &())?),
            Record::Floor(view) => drop(appender.push(Entry::Floor(*view), &())?),
            Record::StateLost => drop(appender.push(Entry::StateLost, &())?),
            Record::Proof(proof) => drop(appender.push(Entry::Proof, proof)?),
            Record::Saved(saved) => drop(appender.push(Entry::Saved, saved)?),
            Record::Block(block) if block_extents.contains_key(&block.hash) => {}
            Record::Block(block) => {
                let extent = appender.push(Entry::Block { view: block.header.view }, block)?;
                block_extents.insert(block.hash, extent);
            }
            Record::Final(final_block) => self.append_final(final_block)?,
        }
        self.bytes_written += u64::from(self.appender.get_end() - start);
        self.checkpoint.apply(record);
        // A new segment costs several syncs, so it starts after a final block, when no vote is waiting.
        if self.exceeds_limits(if matches!(record, Record::Final(_)) { 1 } else { 2 }) {
            self.appender.sync()?;
            let SegmentHeader { identity, number, .. } = self.appender.header;
            self.appender =
                self.checkpoint.start_segment(&self.directory, &self.reader, identity, number + 1)?;
        }
        Ok(())
    }

    fn exceeds_limits(&self, factor: u32) -> bool {
        let byte_count = self.appender.get_end() - self.appender.header.checkpoint_end;
        byte_count / factor >= self.limits.max_bytes
            || self.appender.frame_count / factor as usize >= self.limits.max_frames
    }

    fn append_final(&mut self, FinalBlock { block, preliminary, full }: &FinalBlock) -> Result<()> {
        let (height, tip_height) = (block.header.height, self.checkpoint.state.get_tip_height());
        if height == 0 || height > tip_height + 1 {
            return Err(Error::HeightGap { height, tip_height });
        }
        // A repair always writes the body, since the earlier copy may be the damaged one.
        let block_extent = match self.checkpoint.block_extents.get(&block.hash) {
            Some(extent) if height > tip_height => *extent,
            _ => self.appender.push(Entry::FinalBody, block)?,
        };
        let payload = FinalPayload {
            header: block.header.clone(),
            block: block_extent,
            preliminary: preliminary.clone(),
            full: full.clone(),
        };
        let extent = self.appender.push(Entry::Final { height, view: block.header.view }, &payload)?;
        self.appender.flush()?;
        let mut catalog = self.reader.0.catalog.lock();
        catalog.recent.insert(height, extent);
        catalog.damaged.remove(&height);
        catalog.tip_height = tip_height.max(height);
        Ok(())
    }
}
