//! Turns records into frames, and starts a new segment when the active one is full.

use std::{path::PathBuf, sync::Arc};

use bytes::Bytes;
use tiercert_types::{EpochStart, FinalBlock, Height, Record};

use crate::{
    FORMAT_VERSION,
    appender::Appender,
    checkpoint::Checkpoint,
    directory::Directory,
    epochs::write_epoch_file,
    error::{Error, Result, tolerate_corruption},
    floor_file::{FloorFile, LogPosition},
    format::{Entry, Extent, FinalPayload, SegmentHeader},
    fragments::{PendingFragments, shares_memory},
    origin::Origin,
    owner::Owner,
    reader::Reader,
    scrub::record_suspects,
};

/// The batches that no block has used take at most this fraction of `max_segment_bytes`, whatever their sources send.
const UNUSED_BATCH_DIVISOR: usize = 4;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The size at which a segment is full. Values above 256 MiB count as 256 MiB.
    pub max_segment_bytes: u32,
    /// The number of frames at which a segment is full. It bounds the work of a restart.
    pub max_segment_frames: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { max_segment_bytes: 64 << 20, max_segment_frames: 4096 }
    }
}

/// The only writer of a log. It holds the lock on the data directory.
///
/// After any error it refuses all further work, because what reached the disk is unknown.
pub struct Writer {
    appender: Appender,
    checkpoint: Checkpoint,
    fragments: PendingFragments,
    reader: Reader,
    limits: Limits,
    bytes_written: u64,
    failure: Option<String>,
    floor_file: Option<FloorFile>,
    is_segment_requested: bool,
    directory: Directory,
}

impl Writer {
    pub(crate) fn new(
        directory: Directory,
        appender: Appender,
        checkpoint: Checkpoint,
        reader: Reader,
        mut limits: Limits,
    ) -> Self {
        // Validators store the same blocks. Different limits keep them from changing segment at one height.
        let reduction = match appender.header.identity.owner {
            Owner::GenesisValidator(index) => index.0 % 64,
            Owner::Joiner(_) | Owner::Follower => appender.header.salt % 64,
        };
        limits.max_segment_bytes = limits.max_segment_bytes.min(256 << 20);
        limits.max_segment_bytes -= limits.max_segment_bytes / 256 * reduction;
        limits.max_segment_frames -= limits.max_segment_frames / 256 * reduction as usize;
        let writer = Self {
            appender,
            checkpoint,
            fragments: PendingFragments::default(),
            reader,
            limits,
            bytes_written: 0,
            failure: None,
            floor_file: None,
            is_segment_requested: false,
            directory,
        };
        writer.publish_synced_offset();
        writer
    }

    /// Has each [`Self::sync`] keep the log's position in the file at `path`, outside the data directory. Returns whether
    /// that file shows that the validator has used a later log. This one is then durably marked as a copy.
    /// Unless it is lost, it also takes over the file's mark of a restore: see [`Self::is_restored`].
    pub fn attach_floor_file(&mut self, path: PathBuf) -> Result<bool> {
        let floor_file = self.floor_file.insert(FloorFile::read(path, self.appender.header.identity)?);
        let Checkpoint { state, is_outdated: was_outdated, replayed_position, .. } = &mut self.checkpoint;
        let position = if *was_outdated { Default::default() } else { *replayed_position };
        // The nonce would make a lost log current in an epoch in which the validator has used another.
        let has_outdated_report = state.get_report_nonce().is_some() && floor_file.get_epoch() > state.epoch;
        let is_outdated = has_outdated_report || (!state.is_lost && floor_file.exceeds_position(position));
        let is_restored = !state.is_lost && floor_file.is_restored();
        if is_outdated && !*was_outdated {
            (state.is_copy, *was_outdated) = (true, true);
            self.start_segment()?;
        }
        if is_restored && !self.is_restored() {
            self.set_restored(true)?;
        }
        Ok(is_outdated)
    }

    /// Fails if this log replaces another, and the floor file is not writable. Call it before any vote is sent.
    pub fn check_floor_file(&mut self) -> Result<()> {
        self.begin_replacement()?;
        if self.floor_file.as_ref().is_some_and(FloorFile::is_replacing) { self.sync() } else { Ok(()) }
    }

    /// Does nothing unless the log is lost or a copy.
    fn begin_replacement(&mut self) -> Result<()> {
        let state = &self.checkpoint.state;
        self.floor_file
            .as_mut()
            .filter(|_| state.is_lost || state.is_copy)
            .map_or(Ok(()), FloorFile::begin_replacement)
    }

    /// Appends `records`. Final blocks are readable on return, but nothing is durable before [`Self::sync`].
    pub fn append(&mut self, records: &[Record]) -> Result<()> {
        self.run_or_poison(|writer| records.iter().try_for_each(|record| writer.append_record(record)))
    }

    /// Writes `batch` now, so that a later block whose body shares its memory need not. It changes no state and promises
    /// nothing. Returns `false` if it has skipped the write, because no block would probably use it.
    pub fn write_batch_ahead(&mut self, batch: Bytes) -> Result<bool> {
        let (state, max_bytes) = (&self.checkpoint.state, self.limits.max_segment_bytes as usize);
        let blocks = state.blocks.values().chain(state.tip.as_ref().map(|tip| &tip.block));
        // A block uses only the batches of its own segment, which must therefore not be full before that block.
        let next_block_bytes = blocks.clone().map(|block| block.body.len()).max().unwrap_or(0);
        let is_useful = self.appender.header.version == FORMAT_VERSION
            && self.appender.get_end() as usize + batch.len() + next_block_bytes <= max_bytes
            && !self.exceeds_limits(1)
            && self.fragments.get_unused_bytes() + batch.len() <= max_bytes / UNUSED_BATCH_DIVISOR
            && !blocks.clone().any(|block| shares_memory(block, &batch));
        if is_useful {
            self.run_or_poison(|writer| {
                let start = writer.appender.get_end();
                writer.fragments.push_batch(&mut writer.appender, batch)?;
                writer.bytes_written += u64::from(writer.appender.get_end() - start);
                writer.appender.flush()
            })?;
        }
        Ok(is_useful)
    }

    /// Makes every appended record durable, with one `fdatasync`. If the active segment was deleted or replaced, or the
    /// scrub found it damaged, the log continues in a new one.
    pub fn sync(&mut self) -> Result<()> {
        self.run_or_poison(|writer| {
            writer.appender.sync()?;
            writer.fragments.release_dropped_batches();
            let damaged_segment = writer.reader.0.catalog.lock().damaged_segment.take();
            if damaged_segment == Some(writer.appender.header.number) || writer.appender.file.is_detached()? {
                writer.replace_damaged_segment()?;
            }
            // A lost or copied log permits no vote that could conflict, so it outdates no other log.
            let state = &writer.checkpoint.state;
            if let Some(floor_file) = writer.floor_file.as_mut().filter(|_| !state.is_lost && !state.is_copy)
            {
                floor_file.store_position(LogPosition::new(&writer.appender.header, state.floor))?;
            }
            Ok(())
        })
    }

    /// Syncs the log, and continues it in a new file. An earlier copy that is written over that file then differs from
    /// it in its origin.
    pub fn start_segment(&mut self) -> Result<()> {
        self.run_or_poison(Self::change_segment)
    }

    /// As [`Self::start_segment`], but only before the next vote or floor. Until then, an earlier copy is current.
    pub fn request_segment(&mut self) {
        self.is_segment_requested = true;
    }

    /// Durably marks the log as restored, which makes it a copy, or as neither restored nor a copy.
    /// The floor file repeats the mark, unless the log is lost or that file is not writable.
    pub fn set_restored(&mut self, is_restored: bool) -> Result<()> {
        if !is_restored {
            self.begin_replacement()?;
        }
        if let Some(floor_file) = self.floor_file.as_mut().filter(|_| !self.checkpoint.state.is_lost) {
            match floor_file.set_restored(is_restored) {
                Err(error) if is_restored => tracing::warn!("only this data directory is marked: {error}"),
                result => result?,
            }
        }
        (self.checkpoint.state.is_copy, self.checkpoint.is_restored) = (is_restored, is_restored);
        // A new segment would put this log ahead of its original, as only a vote may.
        self.run_or_poison(|writer| {
            let Checkpoint { state, is_outdated, .. } = &writer.checkpoint;
            writer.appender.header.origin =
                Origin::read(&writer.appender.file, state, is_restored, *is_outdated)?;
            writer.appender.rewrite_header()
        })
    }

    /// Whether the log is marked as restored, with no floor recorded since.
    pub fn is_restored(&self) -> bool {
        self.checkpoint.state.is_copy && self.checkpoint.is_restored
    }

    /// Whether the log has held a vote or a floor above 0, in any epoch.
    pub fn has_voted(&self) -> bool {
        self.checkpoint.has_voted
    }

    /// The number of bytes by which records have extended the log since it was opened.
    pub fn get_bytes_written(&self) -> u64 {
        self.bytes_written
    }

    fn run_or_poison(&mut self, operation: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        if let Some(cause) = &self.failure {
            return Err(Error::Poisoned { cause: cause.clone() });
        }
        operation(self).inspect_err(|error| self.failure = Some(error.to_string()))?;
        self.publish_synced_offset();
        Ok(())
    }

    fn publish_synced_offset(&self) {
        self.reader.0.catalog.lock().synced = Some((self.appender.header, self.appender.get_synced_offset()));
    }

    /// Writes the votes and the blocks that are not final from memory, so that a restart needs nothing of the old file.
    fn replace_damaged_segment(&mut self) -> Result<()> {
        tolerate_corruption(self.appender.rewrite_header())?;
        self.change_segment()?;
        for (hash, block) in &self.checkpoint.state.blocks {
            let extent = self.appender.push(Entry::Block { view: block.header.get_view() }, block)?;
            self.checkpoint.block_extents.insert(*hash, extent);
            self.appender.flush_if_full()?;
        }
        self.appender.sync()?;
        tracing::warn!(
            "{} is damaged, deleted or replaced: the log is continued in a new file",
            self.appender.file.path.display()
        );
        Ok(())
    }

    fn append_record(&mut self, record: &Record) -> Result<()> {
        // An earlier release can open the directory until the first record, and refuses it from then on.
        if self.appender.header.version < FORMAT_VERSION
            || (self.is_segment_requested && matches!(record, Record::Vote(_) | Record::Floor(_)))
        {
            self.change_segment()?;
        }
        if matches!(record, Record::Floor(_)) {
            self.begin_replacement()?;
        }
        let (appender, block_extents) = (&mut self.appender, &mut self.checkpoint.block_extents);
        let start = appender.get_end();
        match record {
            Record::Vote(vote) => drop(appender.push(Entry::Vote(*vote), &())?),
            Record::Floor(view) => drop(appender.push(Entry::Floor(*view), &())?),
            Record::StateLost => drop(appender.push(Entry::StateLost, &())?),
            Record::Report(nonce) => drop(appender.push(Entry::Report(*nonce), &())?),
            Record::Endorsement(block) => drop(appender.push(Entry::Endorsement(*block), &())?),
            Record::Approval(approval) => drop(appender.push(Entry::Approval(*approval), &())?),
            Record::Proof(proof) => drop(appender.push(Entry::Proof, proof)?),
            Record::EpochStart(start) => {
                self.store_epoch_start(start, self.checkpoint.state.get_tip_height())?;
                // Only a segment header records the entry, so it is atomic, and no segment has votes of two epochs.
                return if self.checkpoint.state.epoch > self.appender.header.epoch {
                    self.change_segment()
                } else {
                    Ok(())
                };
            }
            Record::Saved(saved) => appender.push_saved(saved)?,
            Record::Block(block) if block_extents.contains_key(&block.hash) => {}
            Record::Block(block) => {
                let entry = Entry::Block { view: block.header.get_view() };
                block_extents.insert(block.hash, self.fragments.push_block(appender, entry, block)?);
            }
            Record::Final(final_block) => self.append_final(final_block)?,
        }
        self.bytes_written += u64::from(self.appender.get_end() - start);
        let was_copy = self.checkpoint.state.is_copy;
        self.checkpoint.apply(record);
        self.appender.flush_if_full()?;
        // A new segment costs several syncs, so it starts after a final block, when no vote is waiting.
        let is_full = self.exceeds_limits(if matches!(record, Record::Final(_)) { 1 } else { 2 });
        // Only a segment header records that the log has stopped being a copy. After a report, the segment's number in the
        // floor file outdates every log that would still vote.
        if is_full || was_copy != self.checkpoint.state.is_copy || matches!(record, Record::Report(_)) {
            self.change_segment()?;
        }
        Ok(())
    }

    fn change_segment(&mut self) -> Result<()> {
        (self.is_segment_requested, self.fragments) = (false, PendingFragments::default());
        self.appender.seal()?;
        let SegmentHeader { identity, number, .. } = self.appender.header;
        self.appender = self.checkpoint.start_segment(
            &self.directory,
            &self.reader,
            identity,
            number.saturating_add(1),
            Some(&mut self.appender),
        )?;
        Ok(())
    }

    fn exceeds_limits(&self, factor: u32) -> bool {
        let byte_count = self.appender.get_end() - self.appender.header.checkpoint_end;
        byte_count / factor >= self.limits.max_segment_bytes
            || self.appender.frame_count / factor as usize >= self.limits.max_segment_frames
    }

    fn append_final(&mut self, final_block: &FinalBlock) -> Result<()> {
        let block = &final_block.block;
        let (height, tip_height) = (block.header.get_height(), self.checkpoint.state.get_tip_height());
        if height == Height::ZERO || height > tip_height + 1 {
            return Err(Error::HeightGap { height, tip_height });
        }
        // A repair always writes the body, since the earlier copy may be the damaged one.
        let logged_extent =
            self.checkpoint.block_extents.get(&block.hash).copied().filter(|_| height > tip_height);
        let block_extent = match logged_extent {
            Some(extent) => extent,
            None if height > tip_height => {
                self.fragments.push_block(&mut self.appender, Entry::FinalBody, block)?
            }
            None => self.appender.push(Entry::FinalBody, block)?,
        };
        self.push_certificates(
            Entry::Final { height, view: block.header.get_view() },
            final_block,
            block_extent,
        )
    }

    /// Makes `final_block` readable, whose body is at `block_extent`.
    fn push_certificates(
        &mut self,
        entry: Entry,
        final_block: &FinalBlock,
        block_extent: Extent,
    ) -> Result<()> {
        let FinalBlock { block, preliminary, full } = final_block.clone();
        let payload = FinalPayload { header: block.header.clone(), block: block_extent, preliminary, full };
        let (height, extent) = (block.header.get_height(), self.appender.push(entry, &payload)?);
        self.appender.flush()?;
        let mut catalog = self.reader.0.catalog.lock();
        catalog.recent.insert(height, extent);
        catalog.damaged.remove(height.0..height.0 + 1);
        catalog.tip_height = catalog.tip_height.max(height);
        Ok(())
    }

    /// Stores `start`, and enters its epoch in the checkpoint if that is the next one. `tip_height` must reach its last block.
    fn store_epoch_start(&mut self, start: &Arc<EpochStart>, tip_height: Height) -> Result<()> {
        let (epoch, log_epoch) = (start.info.epoch, self.checkpoint.state.epoch);
        if epoch > log_epoch + 1 || start.last_header.get_height() > tip_height {
            return Err(Error::EpochGap { epoch, height: start.get_first_height(), log_epoch, tip_height });
        }
        write_epoch_file(&self.directory, self.appender.header.identity.chain_id, start)?;
        self.reader.0.catalog.lock().damaged_epochs.remove(epoch.0..epoch.0 + 1);
        self.checkpoint.apply(&Record::EpochStart(start.clone()));
        Ok(())
    }

    /// Continues the log at `tip`, in one durable and atomic step, as a state sync does. No [`crate::Scrubber`] may run.
    ///
    /// `epoch_starts` must lead, in order, from the log's epoch to that of `tip`. The next [`crate::Scrubber::start`] reports
    /// the heights from `earliest_height` on that the log lacks as damaged. If it also lacks lower ones, all lower ones are
    /// pruned.
    pub fn skip_to_block(
        &mut self,
        tip: &FinalBlock,
        earliest_height: Height,
        epoch_starts: impl IntoIterator<Item = Arc<EpochStart>>,
    ) -> Result<()> {
        let (height, tip_height) = (tip.block.header.get_height(), self.checkpoint.state.get_tip_height());
        if height <= tip_height {
            return Err(Error::HeightGap { height, tip_height });
        }
        let first_missing_height = earliest_height.clamp(tip_height + 1, height);
        let leaves_gap = first_missing_height > tip_height + 1;
        if leaves_gap && self.reader.is_archive() {
            return Err(Error::Archive { path: self.directory.path.clone() });
        }
        self.run_or_poison(|writer| {
            epoch_starts.into_iter().try_for_each(|start| writer.store_epoch_start(&start, height))?;
            let (epoch, log_epoch) = (tip.block.header.get_epoch(), writer.checkpoint.state.epoch);
            if epoch > log_epoch {
                return Err(Error::EpochGap { epoch, height, log_epoch, tip_height });
            }
            record_suspects(
                &writer.directory.path,
                std::iter::once(first_missing_height.0..height.0 + 1).collect(),
            )?;
            // A replay ignores these two frames, so the block becomes the tip only with the header of the next segment.
            let block_extent = writer.appender.push(Entry::FinalBody, &tip.block)?;
            writer.push_certificates(Entry::FinalBody, tip, block_extent)?;
            let record = Record::Final(tip.clone());
            writer.checkpoint.apply(&record);
            if leaves_gap {
                writer.reader.0.catalog.lock().raise_pruned_height(first_missing_height - 1);
            }
            writer.change_segment()?;
            // A rebuild of the index needs a `Final` frame.
            writer.append_record(&record)
        })?;
        self.sync()
    }

    /// Durably makes the pruned heights from `earliest_height` on readable again. The caller has appended their blocks.
    /// No [`crate::Scrubber`] may run.
    pub fn lower_earliest_height(&mut self, earliest_height: Height) -> Result<()> {
        // Only a segment header records it, and the blocks are durable before that.
        self.sync()?;
        let mut catalog = self.reader.0.catalog.lock();
        catalog.pruned_height = catalog.pruned_height.min(earliest_height.saturating_sub(1));
        drop(catalog);
        self.start_segment()
    }
}

impl Drop for Writer {
    /// Writes what is buffered. An error is ignored, since only a sync promises anything.
    fn drop(&mut self) {
        let _ = self.run_or_poison(|writer| writer.appender.flush());
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;

    use tiercert_types::{Hash, ValidatorIndex, View};

    use super::*;

    /// Redirects the active segment to `device`, and returns the message of the resulting error.
    fn get_failure_message(device: &str) -> String {
        let directory = tempfile::tempdir().unwrap();
        crate::initialize(directory.path(), Hash::default(), ValidatorIndex(0)).unwrap();
        let (mut writer, ..) = crate::open(directory.path(), Hash::default(), ValidatorIndex(0)).unwrap();
        let device = File::options().write(true).open(device).unwrap();
        let segment = std::mem::replace(&mut writer.appender.file.file, device);
        writer.append(&[Record::Floor(View(9))]).unwrap();
        let message = writer.sync().unwrap_err().to_string();

        writer.appender.file.file = segment;
        for result in [writer.sync(), writer.append(&[Record::Floor(View(10))])] {
            assert!(matches!(result, Err(Error::Poisoned { cause }) if cause == message));
        }
        drop(writer);
        let (.., state) = crate::open(directory.path(), Hash::default(), ValidatorIndex(0)).unwrap();
        assert_eq!((state.floor, state.is_lost), (View::ZERO, false));
        message
    }

    #[test]
    fn full_disk_names_the_file_and_poisons_the_writer() {
        let message = get_failure_message("/dev/full");
        assert!(message.starts_with("cannot write") && message.contains("active.log: No space"), "{message}");
    }

    /// `/dev/null` accepts writes and fails `fdatasync`.
    #[test]
    fn failed_sync_names_the_file_and_poisons_the_writer() {
        let message = get_failure_message("/dev/null");
        assert!(message.starts_with("cannot sync") && message.contains("active.log"), "{message}");
    }
}
