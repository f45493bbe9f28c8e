//! Reads final blocks by height, concurrently with the writer. No lock is held during I/O.

use std::{
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use rangemap::RangeSet;
use tiercert_types::{Block, Epoch, EpochStart, FinalBlock, Finality, Height};

use crate::{
    epochs::read_epoch_file,
    error::{Error, Result, tolerate_damage},
    file::NamedFile,
    format::{Extent, FinalPayload, Identity, SegmentHeader},
    fragments::{FragmentMap, read_encoded_block},
    index::HeightIndex,
    sealed::find_sealed_segment,
};

/// The least that a scrub counts for one height, so that `max_bytes` bounds its number of reads.
pub const MIN_SCRUB_BYTES: u64 = 4096;
/// The nodes that prune ask about the same heights, which [`Reader::find_intact_height`] reads once in this time.
const INTACT_PERIOD: Duration = Duration::from_secs(10);

/// What the writer publishes to the readers.
#[derive(Default)]
pub struct Catalog {
    pub tip_height: Height,
    /// The heights up to this one are pruned. It is 0, or below the tip.
    pub pruned_height: Height,
    /// The epochs whose stored start is damaged or missing.
    pub damaged_epochs: RangeSet<u64>,
    /// The number and the file of the active segment, which stays readable across its rename.
    pub active: Option<(u32, Arc<NamedFile>)>,
    /// The `Final` payloads in the active segment. They take precedence over the index file.
    pub recent: BTreeMap<Height, Extent>,
    /// The damaged heights. Damage comes in runs, such as a missing segment, so ranges need no size limit.
    pub damaged: RangeSet<u64>,
    /// The damaged heights that [`Reader::take_new_damage`] has not yet returned.
    pub unreported: RangeSet<u64>,
    /// The header of the active segment, and the offset up to which that is synced.
    pub synced: Option<(SegmentHeader, u32)>,
    /// The number of an active segment in which the scrub found a damaged header.
    pub damaged_segment: Option<u32>,
    /// A time, and the heights that [`Reader::find_intact_height`] has read since.
    pub intact: Option<(Instant, RangeSet<u64>)>,
}

impl Catalog {
    pub fn raise_pruned_height(&mut self, height: Height) {
        self.pruned_height = self.pruned_height.max(height);
        self.damaged.remove(0..self.pruned_height.0 + 1);
        self.unreported.remove(0..self.pruned_height.0 + 1);
    }
}

pub struct Shared {
    pub is_archive: bool,
    pub directory: PathBuf,
    pub identity: Identity,
    pub index: HeightIndex,
    pub catalog: Mutex<Catalog>,
}

fn ensure_retained(catalog: &Catalog, height: Height) -> Result<()> {
    if height <= catalog.pruned_height {
        return Err(Error::Pruned { height, earliest_height: catalog.pruned_height + 1 });
    }
    Ok(())
}

/// Each read returns `None` for height 0 and above the tip, [`Error::Pruned`] below the earliest height, and
/// [`Error::Damaged`] for damaged or unreadable data.
#[derive(Clone)]
pub struct Reader(pub(crate) Arc<Shared>);

impl Reader {
    /// The height of the last appended final block, which may not be synced yet.
    pub fn get_tip_height(&self) -> Height {
        self.0.catalog.lock().tip_height
    }

    /// The lowest height that is not pruned. It is 1 for an empty log.
    pub fn get_earliest_height(&self) -> Height {
        self.0.catalog.lock().pruned_height + 1
    }

    /// Whether the directory had the mark of [`crate::mark_archive`] at the start.
    pub fn is_archive(&self) -> bool {
        self.0.is_archive
    }

    /// Prunes the heights below `height`, except for the tip, and returns the earliest height.
    ///
    /// It does no I/O. The next change of segment makes the result durable, and a [`crate::SegmentPruner`] can delete
    /// segments after one more. A restart before that can bring heights back.
    pub fn prune_below(&self, height: Height) -> Result<Height> {
        if self.0.is_archive {
            return Err(Error::Archive { path: self.0.directory.clone() });
        }
        let mut catalog = self.0.catalog.lock();
        let earliest_height = height.min(catalog.tip_height);
        catalog.raise_pruned_height(earliest_height.saturating_sub(1));
        Ok(catalog.pruned_height + 1)
    }

    /// The latest epoch that the log has durably entered.
    pub fn get_epoch(&self) -> Epoch {
        self.0.catalog.lock().synced.map_or(Epoch::ZERO, |(header, _)| header.epoch)
    }

    /// Returns `None` for epoch 0 and above [`Self::get_epoch`], and [`Error::DamagedEpoch`] for a damaged or missing file.
    pub fn read_epoch_start(&self, epoch: Epoch) -> Result<Option<EpochStart>> {
        if epoch == Epoch::ZERO || epoch > self.get_epoch() {
            return Ok(None);
        }
        let start = read_epoch_file(&self.0.directory, self.0.identity.chain_id, epoch)?;
        let damaged_epochs = &mut self.0.catalog.lock().damaged_epochs;
        if start.is_none() {
            damaged_epochs.insert(epoch.0..epoch.0 + 1);
            return Err(Error::DamagedEpoch { epoch });
        }
        damaged_epochs.remove(epoch.0..epoch.0 + 1);
        Ok(start)
    }

    /// Returns the lowest epoch whose start is known to be damaged or missing. Appending that start repairs it.
    pub fn find_damaged_epoch(&self) -> Option<Epoch> {
        self.0.catalog.lock().damaged_epochs.first().map(|range| Epoch(range.start))
    }

    /// The heights that reads and scrubs since the start found damaged, ascending, until their repair.
    /// None is left out. A damaged tip is not among them: the start lowers the tip instead.
    pub fn get_damaged_heights(&self) -> Vec<Height> {
        self.get_damaged_ranges().iter().flat_map(|range| range.start().iter_through(*range.end())).collect()
    }

    /// The heights of [`Self::get_damaged_heights`], as maximal ranges.
    pub fn get_damaged_ranges(&self) -> Vec<RangeInclusive<Height>> {
        self.0
            .catalog
            .lock()
            .damaged
            .iter()
            .map(|range| Height(range.start)..=Height(range.end - 1))
            .collect()
    }

    /// The heights that were found damaged since the last call. It does no I/O.
    pub fn take_new_damage(&self) -> Vec<Height> {
        let ranges = std::mem::take(&mut self.0.catalog.lock().unreported);
        ranges.into_iter().flatten().map(Height).collect()
    }

    pub fn get_damaged_count(&self) -> u64 {
        self.0.catalog.lock().damaged.iter().map(|range| range.end - range.start).sum()
    }

    /// Reads a block and checks its body against its header.
    pub fn read_final(&self, height: Height) -> Result<Option<FinalBlock>> {
        self.record_damage(height, self.decode_final(height))
    }

    /// Reads the borsh encoding of a `FinalBlock`, verifying its checksums without hashing it.
    pub fn read_final_encoded(&self, height: Height) -> Result<Option<Vec<u8>>> {
        self.record_damage(height, self.assemble_final(height))
    }

    /// Reads the header and both certificates, without the body.
    pub fn read_finality(&self, height: Height) -> Result<Option<Finality>> {
        let payload = self.record_damage(height, self.read_final_payload(height))?;
        Ok(payload.map(|FinalPayload { header, preliminary, full, .. }| Finality {
            block_hash: header.compute_hash(),
            header,
            preliminary,
            full: Some(full),
            saved: None,
        }))
    }

    /// Reads `range` of a block's body of `body_length` bytes. The caller must verify it: the checksum covers the whole.
    pub fn read_unverified_body(
        &self,
        height: Height,
        body_length: usize,
        range: Range<usize>,
    ) -> Option<Vec<u8>> {
        let block = self.read_final_payload(height).ok()??.block;
        let file = self.find_segment(block.segment).ok()??;
        if let Some(body_offset) = (block.length as usize).checked_sub(body_length) {
            return file
                .read_at(u64::from(block.offset) + (body_offset + range.start) as u64, range.len())
                .ok();
        }
        let map = FragmentMap::decode(&block.read(&file).ok()??)?;
        let body_offset = map.get_block_length().checked_sub(body_length)?;
        map.read_unverified_range(&file, body_offset + range.start..body_offset + range.end)
    }

    /// Starts to read the `length` bytes that follow `height` in its segment, which hold the next blocks.
    pub fn prefetch_after(&self, height: Height, length: u64) {
        if let Ok(Some(extent)) = self.find_extent(height)
            && let Ok(Some(file)) = self.find_segment(extent.segment)
        {
            file.prefetch_range(extent.offset.into(), length);
        }
    }

    /// Verifies about `max_bytes` from `from_height` on, and adds what fails to the damaged heights.
    ///
    /// Returns the height to continue from, which is above the tip once the pass is complete.
    pub fn scrub(&self, from_height: Height, max_bytes: u64) -> Result<Height> {
        Ok(self.scrub_range(from_height..=Height::MAX, max_bytes)?.0)
    }

    /// Reads about `max_bytes` of `heights` from the disk, and returns the height up to which they are intact.
    /// It reads on after a damaged block, so that a lost segment is repaired as a whole.
    pub fn find_intact_height(&self, heights: RangeInclusive<Height>, max_bytes: u64) -> Height {
        let previous = self.0.catalog.lock().intact.take().filter(|(time, _)| time.elapsed() < INTACT_PERIOD);
        let (start_time, mut intact) = previous.unwrap_or_else(|| (Instant::now(), RangeSet::new()));
        let first_height = heights.start().0;
        let mut height = Height(intact.get(&first_height).map_or(first_height, |range| range.end));
        let (mut byte_count, mut evicted_segments) = (0, Vec::new());
        while byte_count < max_bytes && height <= *heights.end() {
            // A cached page would hide damage on the disk.
            let (extent, payload) = (self.find_extent(height), self.read_final_payload(height));
            for extent in [extent.ok().flatten(), payload.ok().flatten().map(|payload| payload.block)]
                .into_iter()
                .flatten()
            {
                if !evicted_segments.contains(&extent.segment) {
                    evicted_segments.push(extent.segment);
                    self.find_segment(extent.segment)
                        .into_iter()
                        .flatten()
                        .for_each(|file| file.evict_cache());
                }
            }
            let length = match self.read_final_encoded(height) {
                Ok(Some(bytes)) => {
                    intact.insert(height.0..height.0 + 1);
                    bytes.len()
                }
                Err(Error::Damaged { .. }) => 0,
                _ => break,
            };
            byte_count += MIN_SCRUB_BYTES.max(length as u64);
            height += 1;
        }
        let end_height = Height(intact.get(&first_height).map_or(first_height, |range| range.end));
        self.0.catalog.lock().intact = Some((start_time, intact));
        end_height.saturating_sub(1).min(*heights.end())
    }

    /// As [`Self::scrub`], within `heights`. It also returns the number of bytes that it counted.
    pub(crate) fn scrub_range(
        &self,
        heights: RangeInclusive<Height>,
        max_bytes: u64,
    ) -> Result<(Height, u64)> {
        let (mut height, mut byte_count) = (self.get_earliest_height().max(*heights.start()), 0);
        while byte_count < max_bytes && height <= *heights.end() {
            let length = match self.read_final_encoded(height) {
                Ok(Some(bytes)) => bytes.len() as u64,
                Ok(None) => break,
                Err(Error::Damaged { .. } | Error::Pruned { .. }) => 0,
                Err(error) => return Err(error),
            };
            byte_count += length.max(MIN_SCRUB_BYTES);
            height += 1;
        }
        Ok((height, byte_count))
    }

    /// Adds `height` to the damaged heights if its read failed, whatever is wrong with the file.
    fn record_damage<T>(&self, height: Height, result: Result<T>) -> Result<T> {
        if let Some(value) = tolerate_damage(result)? {
            return Ok(value);
        }
        let mut catalog = self.0.catalog.lock();
        // The height may have been pruned during the read.
        ensure_retained(&catalog, height)?;
        if !catalog.damaged.contains(&height.0) {
            catalog.damaged.insert(height.0..height.0 + 1);
            catalog.unreported.insert(height.0..height.0 + 1);
        }
        Err(Error::Damaged { height })
    }

    /// As [`Self::read_final`], but it records nothing, and returns an I/O error as such.
    pub(crate) fn decode_final(&self, height: Height) -> Result<Option<FinalBlock>> {
        let Some(FinalPayload { header, block, preliminary, full }) = self.read_final_payload(height)? else {
            return Ok(None);
        };
        let block = self.read_block(block)?.filter(|block| block.header == header);
        Ok(Some(FinalBlock { block: block.ok_or(Error::Damaged { height })?, preliminary, full }))
    }

    fn assemble_final(&self, height: Height) -> Result<Option<Vec<u8>>> {
        self.read_final_payload(height)?.map(|payload| self.assemble_payload(payload)).transpose()
    }

    /// Returns the block after the tip, if an earlier start lowered the tip for damage that has ended since.
    pub(crate) fn find_returned_block(&self) -> Option<FinalBlock> {
        let height = self.get_tip_height() + 1;
        let payload: FinalPayload = self.read_value(self.0.index.read_extent(height).ok()?).ok()??;
        let block: FinalBlock = borsh::from_slice(&self.assemble_payload(payload).ok()?).ok()?;
        (block.block.header.get_height() == height).then_some(block)
    }

    /// Whether the disk still has an intact copy of the pruned block at `height`. It reads that block.
    pub fn has_pruned_block(&self, height: Height) -> bool {
        self.read_pruned_block(height).is_some()
    }

    /// As [`Self::read_final_encoded`], for a pruned height whose segments still exist.
    pub(crate) fn read_pruned_block(&self, height: Height) -> Option<Vec<u8>> {
        let recent = self.0.catalog.lock().recent.get(&height).copied();
        let payload: FinalPayload =
            self.read_value(recent.or_else(|| self.0.index.read_extent(height).ok())?).ok()??;
        (payload.header.get_height() == height).then(|| self.assemble_payload(payload).ok())?
    }

    fn assemble_payload(&self, payload: FinalPayload) -> Result<Vec<u8>> {
        let height = payload.header.get_height();
        let header = borsh::to_vec(&payload.header).expect("a Vec accepts any write");
        let bytes = self.read_encoded_block(payload.block)?.filter(|bytes| bytes.starts_with(&header));
        let mut bytes = bytes.ok_or(Error::Damaged { height })?;
        (payload.preliminary, payload.full).serialize(&mut bytes).expect("a Vec accepts any write");
        Ok(bytes)
    }

    /// Returns that of the `Final` payload.
    fn find_extent(&self, height: Height) -> Result<Option<Extent>> {
        let recent = match self.0.catalog.lock() {
            catalog if height == Height::ZERO || height > catalog.tip_height => return Ok(None),
            catalog => ensure_retained(&catalog, height).map(|()| catalog.recent.get(&height).copied())?,
        };
        recent.map_or_else(|| self.0.index.read_extent(height), Ok).map(Some)
    }

    fn read_final_payload(&self, height: Height) -> Result<Option<FinalPayload>> {
        let Some(extent) = self.find_extent(height)? else { return Ok(None) };
        let payload =
            self.read_value::<FinalPayload>(extent)?.filter(|payload| payload.header.get_height() == height);
        payload.map(Some).ok_or(Error::Damaged { height })
    }

    /// Returns `None` if the payload is damaged, or its segment is missing or has no valid header.
    fn read_payload(&self, extent: Extent) -> Result<Option<Vec<u8>>> {
        self.find_segment(extent.segment)?.map_or(Ok(None), |file| extent.read(&file))
    }

    /// Likewise for a payload that is a block or its [`FragmentMap`].
    fn read_encoded_block(&self, extent: Extent) -> Result<Option<Vec<u8>>> {
        self.find_segment(extent.segment)?.map_or(Ok(None), |file| read_encoded_block(extent, &file))
    }

    pub(crate) fn read_block(&self, extent: Extent) -> Result<Option<Arc<Block>>> {
        Ok(self
            .read_encoded_block(extent)?
            .and_then(|bytes| Block::decode_shared(&bytes.into()))
            .map(Arc::new))
    }

    fn find_segment(&self, segment: u32) -> Result<Option<Arc<NamedFile>>> {
        let active = self.0.catalog.lock().active.clone();
        Ok(match active {
            Some((number, file)) if number == segment => Some(file),
            _ => find_sealed_segment(&self.0.directory, segment, self.0.identity)?
                .map(|(file, _)| Arc::new(file)),
        })
    }

    pub(crate) fn read_value<T: BorshDeserialize>(&self, extent: Extent) -> Result<Option<T>> {
        Ok(self.read_payload(extent)?.and_then(|payload| borsh::from_slice(&payload).ok()))
    }
}
