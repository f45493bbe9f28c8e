//! The state that begins each segment, so that a restart replays the active segment alone.

use std::{collections::BTreeMap, fs::File, sync::Arc};

use tiercert_types::{DurableState, Epoch, Hash, Height, Record, View};

use crate::{
    FORMAT_VERSION,
    appender::Appender,
    directory::{ACTIVE_NAME, Directory, NEXT_NAME, get_sealed_name},
    error::Result,
    file::{NamedFile, find_length},
    floor_file::LogPosition,
    format::{Entry, Extent, Identity, SegmentHeader},
    origin::Origin,
    reader::Reader,
};

#[derive(Default)]
pub struct Checkpoint {
    pub state: DurableState,
    /// Whether the operator has marked the log as restored. It matters only while `state.is_copy` holds.
    pub is_restored: bool,
    /// Likewise, whether the log has been found behind the floor file.
    pub is_outdated: bool,
    /// The floor and the segment number on the disk, both of which the recovery from damage can raise.
    pub replayed_position: LogPosition,
    /// The last height of the epoch before that of `state`, or 0.
    pub handover_height: Height,
    /// Whether the log has ever held a vote or a floor above 0, which `state` forgets.
    pub has_voted: bool,
    /// Where each block of `state.blocks` is stored.
    pub block_extents: BTreeMap<Hash, Extent>,
    /// The blocks that are not final, and gave a read error or lack their sealed copy. They stay referenced, since that may pass.
    pub unreadable_blocks: Vec<(View, Extent)>,
}

impl Checkpoint {
    pub fn apply(&mut self, record: &Record) {
        let previous_epoch = self.state.epoch;
        self.state.apply(record);
        match record {
            Record::Final(stored) => {
                self.unreadable_blocks.retain(|(view, _)| *view > stored.block.header.get_view());
                self.block_extents.retain(|hash, _| self.state.blocks.contains_key(hash));
            }
            Record::EpochStart(start) if self.state.epoch > previous_epoch => {
                self.handover_height = start.last_header.get_height();
                (self.unreadable_blocks, self.block_extents) = Default::default();
            }
            Record::Vote(_) | Record::Floor(View(1..)) => self.has_voted = true,
            _ => {}
        }
    }

    /// Returns to the epoch of a tip that damage has lowered below `handover_height`. The entry discarded the votes of
    /// that epoch, so the log is lost.
    pub fn return_to_tip_epoch(&mut self) {
        let DurableState { is_copy, floor, tip, saved, .. } = std::mem::take(&mut self.state);
        let epoch = tip.as_ref().map_or(Epoch::ZERO, |tip| tip.block.header.get_epoch());
        self.state = DurableState { is_lost: true, is_copy, epoch, floor, tip, saved, ..Default::default() };
        (self.unreadable_blocks, self.block_extents) = Default::default();
        // The true value is at most this one, and a higher one errs towards a lost log.
        self.handover_height = self.state.get_tip_height();
    }

    /// Writes segment `number`, which begins with this checkpoint, to `file` without a sync.
    pub fn write_segment(
        &self,
        file: NamedFile,
        identity: Identity,
        number: u32,
        previous_length: u64,
        pruned_height: Height,
        previous_appender: Option<&mut Appender>,
    ) -> Result<Appender> {
        let state = &self.state;
        let header = SegmentHeader {
            version: FORMAT_VERSION,
            identity,
            number,
            salt: rand::random(),
            checkpoint_end: 0,
            tip_height: state.get_tip_height(),
            tip_view: state.tip.as_ref().map_or(View::ZERO, |tip| tip.block.header.get_view()),
            origin: Origin::read(&file, state, self.is_restored, self.is_outdated)?,
            previous_length,
            epoch: state.epoch,
            handover_height: self.handover_height,
            pruned_height,
            has_voted: self.has_voted,
        };
        let mut appender = Appender::create(file, header, previous_appender)?;
        appender.push(Entry::Floor(state.floor), &())?;
        if state.is_lost {
            appender.push(Entry::StateLost, &())?;
        }
        if let Some(report) = &state.report {
            appender.push(Entry::Report(report.nonce), &())?;
            report.endorsement.map(|block| appender.push(Entry::Endorsement(block), &())).transpose()?;
            report.approval.map(|approval| appender.push(Entry::Approval(approval), &())).transpose()?;
        }
        for vote in &state.votes {
            appender.push(Entry::Vote(*vote), &())?;
        }
        for proof in state.proofs.values() {
            appender.push(Entry::Proof, proof)?;
        }
        for (hash, block) in &state.blocks {
            appender
                .push(Entry::BlockReference { view: block.header.get_view() }, &self.block_extents[hash])?;
        }
        for (view, extent) in &self.unreadable_blocks {
            appender.push(Entry::BlockReference { view: *view }, extent)?;
        }
        if let Some(saved) = &state.saved {
            appender.push_saved(saved)?;
        }
        appender.finish_checkpoint();
        appender.flush()?;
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
        previous_appender: Option<&mut Appender>,
    ) -> Result<Appender> {
        directory.ensure_attached()?;
        let (recent, previous, pruned_height) = {
            let catalog = reader.0.catalog.lock();
            (catalog.recent.clone(), catalog.active.clone(), catalog.pruned_height)
        };
        if !recent.is_empty() {
            reader.0.index.store_extents(directory, &recent)?;
        }
        directory.clear_next_segment()?;
        let previous_length = match &previous {
            Some((_, previous_file)) => previous_file.get_length()?,
            None => {
                find_length(&directory.path.join(get_sealed_name(number.saturating_sub(1))))?.unwrap_or(0)
            }
        };
        let next_file = NamedFile::create(directory.path.join(NEXT_NAME))?;
        let mut appender = self.write_segment(
            next_file,
            identity,
            number,
            previous_length,
            pruned_height,
            previous_appender,
        )?;
        appender.sync()?;
        if let Some((previous_number, previous_file)) = previous {
            let sealed_name = get_sealed_name(previous_number);
            directory.sync()?;
            if previous_file.is_detached()? {
                directory.quarantine_file(&sealed_name)?;
                previous_file.copy_to(&NamedFile::create(directory.path.join(sealed_name))?)?;
            } else {
                directory.rename(ACTIVE_NAME, &sealed_name)?;
            }
        }
        directory.rename(NEXT_NAME, ACTIVE_NAME)?;
        appender.file.path.set_file_name(ACTIVE_NAME);
        let file = NamedFile::open(appender.file.path.clone(), File::options().read(true))?;
        file.disable_readahead();
        let mut catalog = reader.0.catalog.lock();
        catalog.active = Some((number, Arc::new(file)));
        catalog.recent.clear();
        Ok(appender)
    }
}
