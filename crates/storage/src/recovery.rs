//! Recovers the state of a log at every start.

use std::{fs::File, path::Path, sync::Arc};

use parking_lot::Mutex;
use tiercert_types::{DurableState, FinalBlock, Hash, Height, Record, SavedCertificate};

use crate::{
    appender::Appender,
    checkpoint::Checkpoint,
    directory::{ACTIVE_NAME, ARCHIVE_NAME, Directory, INDEX_NAME, NEXT_NAME, get_sealed_name},
    epochs::sync_epoch_files,
    error::{Error, Result, tolerate_corruption},
    file::NamedFile,
    first_log::activate_first_log,
    floor_file::LogPosition,
    format::{Entry, Extent, Identity, SegmentHeader},
    index::{HeightIndex, TipPosition},
    origin::Origin,
    owner::Owner,
    reader::{Catalog, Reader, Shared},
    scan::{Scan, scan_segment},
    scrub::record_suspects,
    sealed::{Segment, find_newest_segment, find_segment, sync_sealed_segments},
    writer::{Limits, Writer},
};

/// Locks `data_directory` and recovers its log. All that the returned state holds is durable.
///
/// If a vote that was sent may be missing, the state has `is_lost` set, and if the log is a copy `is_copy`, until a
/// [`Record::Floor`].
///
/// A read error in a segment that the recovery needs fails it. The error may be transient, whereas a loss that more
/// than f validators record halts the chain.
pub fn open(
    data_directory: &Path,
    chain_id: Hash,
    owner: impl Into<Owner>,
) -> Result<(Writer, Reader, DurableState)> {
    open_with_limits(data_directory, chain_id, owner, Limits::default())
}

/// As [`open`], with other `limits` than the default ones.
pub fn open_with_limits(
    data_directory: &Path,
    chain_id: Hash,
    owner: impl Into<Owner>,
    limits: Limits,
) -> Result<(Writer, Reader, DurableState)> {
    let (directory, identity) =
        (Directory::lock(data_directory)?, Identity { chain_id, owner: owner.into() });
    let (appender, checkpoint, reader) =
        recover_log(&directory, identity).map_err(Error::explain_read_error)?;
    let mut state = checkpoint.state.clone();
    reader.0.catalog.lock().damaged_epochs = sync_epoch_files(&directory, state.epoch)?;
    let mut writer = Writer::new(directory, appender, checkpoint, reader.clone(), limits);
    // Lowering the tip raised the floor to its view. No later block is taken, since it could hide that the log is old.
    while let Some(stored) = reader.find_returned_block()
        && stored.block.header.get_view() <= state.floor
        && stored.block.header.get_epoch() == state.epoch
    {
        let record = Record::Final(stored);
        state.apply(&record);
        writer.append(&[record])?;
    }
    writer.sync()?;
    Ok((writer, reader, state))
}

fn recover_log(directory: &Directory, identity: Identity) -> Result<(Appender, Checkpoint, Reader)> {
    let max_tip_height = sync_sealed_segments(directory, identity)?;
    directory.sync_ancestors()?;
    activate_first_log(directory, identity)?;
    match find_active_segment(directory, identity)? {
        Some((file, header)) => recover_active(directory, identity, file, header, max_tip_height),
        None => recover_sealed(directory, identity),
    }
}

fn create_reader(
    directory: &Directory,
    identity: Identity,
    indexed_height: Height,
    tip: TipPosition,
) -> Result<Reader> {
    let (index, unindexed) = HeightIndex::open(directory, identity, indexed_height, tip)?;
    record_suspects(&directory.path, unindexed)?;
    if indexed_height > Height::ZERO {
        index.sync()?;
    }
    let mut catalog = Catalog::default();
    catalog.raise_pruned_height(tip.pruned_height);
    Ok(Reader(Arc::new(Shared {
        is_archive: directory.contains(ARCHIVE_NAME)?,
        directory: directory.path.clone(),
        identity,
        index,
        catalog: Mutex::new(catalog),
    })))
}

/// Completes or undoes an interrupted change of segment. Returns the active segment, if it is usable.
fn find_active_segment(directory: &Directory, identity: Identity) -> Result<Option<Segment>> {
    if !directory.contains(ACTIVE_NAME)? && find_segment(&directory.path, NEXT_NAME, identity)?.is_some() {
        directory.rename(NEXT_NAME, ACTIVE_NAME)?;
    }
    let Some((file, header)) = find_segment(&directory.path, ACTIVE_NAME, identity)? else { return Ok(None) };
    directory.clear_next_segment()?;
    // A sealed segment with the same number or a higher one shows that the active one is an old copy.
    let is_newest = find_newest_segment(directory, identity, header.number)?.is_none();
    if !is_newest {
        // Its backup may also have replaced sealed segments. The rebuild of the emptied index shows what they lack.
        NamedFile::create(directory.path.join(INDEX_NAME))?;
    }
    Ok(is_newest.then_some((file, header)))
}

fn recover_active(
    directory: &Directory,
    identity: Identity,
    file: NamedFile,
    mut header: SegmentHeader,
    max_tip_height: Height,
) -> Result<(Appender, Checkpoint, Reader)> {
    file.disable_readahead();
    let scan = scan_segment(&file, &header)?;
    let tip_height = scan.entries.iter().fold(header.tip_height, |tip_height, (entry, _)| match *entry {
        Entry::Final { height, .. } => tip_height.max(height),
        _ => tip_height,
    });
    let tip = TipPosition {
        is_indexed: tip_height == header.tip_height,
        lowered_height: (tip_height < max_tip_height).then_some(tip_height),
        pruned_height: header.pruned_height,
    };
    let reader = create_reader(directory, identity, header.tip_height, tip)?;
    let path = file.path.clone();
    let file = Arc::new(file);
    reader.0.catalog.lock().active = Some((header.number, file.clone()));
    let (mut checkpoint, is_intact) = replay_segment(&reader, &header, &scan)?;
    checkpoint.state.is_copy = header.origin.is_copy(&file, &checkpoint.state)?;
    checkpoint.is_restored =
        matches!(header.origin, Origin::Restored | Origin::Outdated { is_restored: true });
    checkpoint.is_outdated = matches!(header.origin, Origin::Outdated { .. });
    let open_segment = || NamedFile::open(path.clone(), File::options().read(true).write(true));
    if checkpoint.state.is_copy {
        // A later start may lack the evidence. A new segment would outdate a repeated copy of the original.
        header.origin =
            Origin::read(&file, &checkpoint.state, checkpoint.is_restored, checkpoint.is_outdated)?;
        header.write_durably(&open_segment()?)?;
    }
    let (is_intact, has_same_owner) =
        (is_intact && !scan.has_lost_frames, header.identity.owner == identity.owner);
    if is_intact && has_same_owner {
        // The previous process may have ended between a rename and its sync.
        directory.sync()?;
        return Ok((Appender::resume(open_segment()?, header, &scan)?, checkpoint, reader));
    }
    if !is_intact {
        tracing::warn!(votes_may_be_lost = scan.has_lost_frames, "{} is damaged", path.display());
    }
    // The log of a follower does not show whether the keys of its new owner have voted.
    if scan.has_lost_frames || !has_same_owner {
        checkpoint.apply(&Record::StateLost);
    }
    // The damaged segment is not cut: its damage must stay visible until the next one records it.
    open_segment()?.sync()?;
    let appender =
        checkpoint.start_segment(directory, &reader, identity, header.number.saturating_add(1), None)?;
    Ok((appender, checkpoint, reader))
}

/// Recovers the final blocks, as far as sealed segments hold them, when the active segment is unusable.
fn recover_sealed(directory: &Directory, identity: Identity) -> Result<(Appender, Checkpoint, Reader)> {
    let newest = find_newest_segment(directory, identity, 0)?;
    let mut number = newest.as_ref().map_or(1, |(_, header)| header.number.saturating_add(1));
    let path = directory.path.display();
    match identity.owner {
        Owner::Follower => {}
        // That is the state at the first start of every joiner.
        Owner::Joiner(_) if newest.is_none() => {
            tracing::info!(
                "{path} has no {ACTIVE_NAME}: the vote log counts as lost until the chain confirms it"
            )
        }
        _ => tracing::warn!("{path} has no usable {ACTIVE_NAME}: the vote log is lost"),
    }
    let (indexed_height, pruned_height) =
        newest.as_ref().map(|(_, header)| (header.tip_height, header.pruned_height)).unwrap_or_default();
    let tip = TipPosition { is_indexed: true, lowered_height: None, pruned_height };
    let reader = create_reader(directory, identity, indexed_height, tip)?;
    let mut checkpoint = match newest {
        Some((file, header)) => {
            let checkpoint = replay_segment(&reader, &header, &scan_segment(&file, &header)?)?.0;
            // The lost segments may have held repairs of lower heights.
            let heights = reader.0.index.forget_segments(directory, header.number, indexed_height)?;
            record_suspects(&directory.path, heights)?;
            checkpoint
        }
        None => Checkpoint::default(),
    };
    checkpoint.apply(&Record::StateLost);
    while number < u32::MAX && directory.contains(&get_sealed_name(number))? {
        number += 1;
    }
    let appender = checkpoint.start_segment(directory, &reader, identity, number, None)?;
    Ok((appender, checkpoint, reader))
}

/// Returns the state after the scanned segment, and whether all payloads that it needs were intact.
///
/// It fills the catalog of `reader`, and reads no block other than the tip and those above it.
fn replay_segment(reader: &Reader, header: &SegmentHeader, scan: &Scan) -> Result<(Checkpoint, bool)> {
    let (mut tip_height, mut tip_view, mut tip_position) = (header.tip_height, header.tip_view, 0);
    let mut catalog = reader.0.catalog.lock();
    for (position, (entry, extent)) in scan.entries.iter().enumerate() {
        let Entry::Final { height, view } = *entry else { continue };
        catalog.recent.insert(height, *extent);
        if height > tip_height {
            (tip_height, tip_view, tip_position) = (height, view, position);
        }
    }
    catalog.tip_height = tip_height;
    drop(catalog);
    if scan.has_lost_frames && tip_height > header.tip_height {
        let heights = std::iter::once(header.tip_height.0 + 1..tip_height.0 + 1);
        record_suspects(&reader.0.directory, heights.collect())?;
    }

    // Views increase with heights, so applying the tip discards all that earlier final blocks did.
    let (before_tip, after_tip) = scan.entries.split_at(tip_position);
    let (mut checkpoint, mut is_intact) = (Checkpoint::default(), true);
    (checkpoint.state.epoch, checkpoint.handover_height) = (header.epoch, header.handover_height);
    checkpoint.has_voted = header.has_voted;
    let last_saved = before_tip.iter().rposition(|(entry, _)| matches!(entry, Entry::Saved { .. }));
    for (position, &(entry, extent)) in before_tip.iter().enumerate() {
        let is_obsolete = match entry {
            Entry::Block { view } | Entry::BlockReference { view } => view <= tip_view,
            Entry::Saved { .. } => Some(position) != last_saved,
            _ => false,
        };
        is_intact &= is_obsolete || replay_entry(&mut checkpoint, reader, entry, extent)?;
    }
    if let Some(tip) = find_readable_tip(reader)? {
        checkpoint.apply(&Record::Final(tip));
    }
    for &(entry, extent) in after_tip {
        is_intact &= replay_entry(&mut checkpoint, reader, entry, extent)?;
    }

    checkpoint.replayed_position = LogPosition::new(header, checkpoint.state.floor);
    let state = &mut checkpoint.state;
    let readable_height = state.get_tip_height();
    if readable_height < tip_height {
        tracing::warn!("the stored blocks above height {readable_height}, up to {tip_height}, are damaged");
        // The votes up to `tip_view` were discarded with the damaged tip, so those views stay closed.
        state.floor = state.floor.max(tip_view);
        state.saved.take_if(|saved| saved.get_height() > readable_height);
        reader.0.catalog.lock().tip_height = readable_height;
        if readable_height < header.handover_height {
            checkpoint.return_to_tip_epoch();
        }
        is_intact = false;
    }
    Ok((checkpoint, is_intact))
}

/// Applies one entry, except for final blocks. Returns false if its payload is damaged.
fn replay_entry(checkpoint: &mut Checkpoint, reader: &Reader, entry: Entry, extent: Extent) -> Result<bool> {
    let record = match entry {
        Entry::Vote(vote) => Some(Record::Vote(vote)),
        Entry::Floor(view) => Some(Record::Floor(view)),
        Entry::StateLost => Some(Record::StateLost),
        Entry::Report(nonce) => Some(Record::Report(nonce)),
        Entry::Endorsement(block) => Some(Record::Endorsement(block)),
        Entry::Approval(approval) => Some(Record::Approval(approval)),
        Entry::Proof => reader.read_value(extent)?.map(Record::Proof),
        Entry::Saved { epoch } => reader.read_value(extent)?.map(|(height, signers, signature)| {
            Record::Saved(SavedCertificate { epoch, height, signers, signature })
        }),
        Entry::Block { view } => {
            let read_block = || tolerate_corruption(reader.read_block(extent));
            // After a single error, a second read spares the validator a restart to get the block back.
            let Some(block) = read_block().transpose().or_else(|| read_block().transpose()).transpose()?
            else {
                checkpoint.unreadable_blocks.push((view, extent));
                return Ok(false);
            };
            block.map(|block| {
                checkpoint.block_extents.insert(block.hash, extent);
                Record::Block(block)
            })
        }
        Entry::BlockReference { view } => {
            let Some(block_extent) = reader.read_value(extent)? else { return Ok(false) };
            let unreadable_count = checkpoint.unreadable_blocks.len();
            let is_intact = replay_entry(checkpoint, reader, Entry::Block { view }, block_extent)?;
            // Its sealed segment may be put back.
            if !is_intact && checkpoint.unreadable_blocks.len() == unreadable_count {
                checkpoint.unreadable_blocks.push((view, block_extent));
            }
            return Ok(is_intact);
        }
        Entry::FinalBody | Entry::Final { .. } | Entry::Fragment => return Ok(true),
    };
    Ok(record.inspect(|record| checkpoint.apply(record)).is_some())
}

/// Returns the highest final block that is not damaged. It tries only heights that may have an extent, so its cost
/// is bounded by the stored data, whatever the tip height is.
fn find_readable_tip(reader: &Reader) -> Result<Option<FinalBlock>> {
    let (mut heights, end) = (reader.0.index.list_written_heights()?, reader.get_tip_height().0 + 1);
    heights.extend(reader.0.catalog.lock().recent.keys().map(|height| height.0..height.0 + 1));
    let heights = heights.iter().flat_map(|range| range.start..range.end.min(end));
    let mut results = heights.rev().map(|height| reader.decode_final(Height(height)));
    let earliest_height = reader.get_earliest_height();
    match results.find(|result| !matches!(result, Err(Error::Damaged { .. }))) {
        None if earliest_height == Height(1) => Ok(None),
        None | Some(Err(Error::Pruned { .. })) => {
            Err(Error::NoRetainedBlock { path: reader.0.directory.clone(), earliest_height })
        }
        Some(result) => result,
    }
}
