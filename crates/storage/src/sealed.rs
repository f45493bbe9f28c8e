//! Identifies sealed segments by their headers, since any program can create a file with such a name.

use std::{ops::Range, path::Path};

use borsh::{BorshDeserialize, BorshSerialize};
use tiercert_types::Height;

use crate::{
    directory::{ACTIVE_NAME, Directory, get_sealed_name, list_sealed_segments},
    error::{Result, tolerate_corruption, tolerate_damage},
    file::NamedFile,
    format::{Entry, Identity, SegmentHeader},
    scan::scan_segment,
};

/// A start checks and syncs this many of the newest segments one by one, which bounds its duration.
const CHECKED_SEGMENT_COUNT: usize = 256;

pub type Segment = (NamedFile, SegmentHeader);

/// Returns `None` if the file is missing or has no valid header, and an error if it is not for `identity`.
pub fn find_segment(directory: &Path, name: &str, identity: Identity) -> Result<Option<Segment>> {
    let Some(file) = NamedFile::find(directory.join(name))? else { return Ok(None) };
    Ok(SegmentHeader::read(&file, identity)?.map(|header| (file, header)))
}

/// As [`find_segment`], and also returns `None` if the header has another `number`.
pub fn find_sealed_segment(directory: &Path, number: u32, identity: Identity) -> Result<Option<Segment>> {
    let segment = find_segment(directory, &get_sealed_name(number), identity)?;
    Ok(segment.filter(|(_, header)| header.number == number))
}

/// As [`find_sealed_segment`], and also returns `None` if the file is unreadable or not for `identity`.
pub fn find_usable_segment(directory: &Path, number: u32, identity: Identity) -> Result<Option<Segment>> {
    Ok(tolerate_damage(find_sealed_segment(directory, number, identity))?.flatten())
}

/// Returns the sealed segment with the highest number, if that is at least `min_number`.
pub fn find_newest_segment(
    directory: &Directory,
    identity: Identity,
    min_number: u32,
) -> Result<Option<Segment>> {
    let numbers =
        directory.list_sealed_segments()?.into_iter().rev().take_while(|&number| number >= min_number);
    numbers
        .map(|number| find_sealed_segment(&directory.path, number, identity))
        .find_map(Result::transpose)
        .transpose()
}

/// Makes the sealed segments durable, since a restored copy may exist only in the page cache. Fails if one of the
/// newest is not for `identity`, or if the process may not read it. Returns the highest tip height in their headers.
pub fn sync_sealed_segments(directory: &Directory, identity: Identity) -> Result<Height> {
    let numbers = directory.list_sealed_segments()?;
    if numbers.len() > CHECKED_SEGMENT_COUNT {
        directory.sync_file_system()?;
    }
    let mut max_tip_height = Height::ZERO;
    for &number in numbers.iter().rev().take(CHECKED_SEGMENT_COUNT) {
        let Some(file) =
            tolerate_corruption(NamedFile::find(directory.path.join(get_sealed_name(number))))?.flatten()
        else {
            continue;
        };
        // A header with a read error gives damaged heights, which peers repair.
        if let Some(header) = tolerate_corruption(SegmentHeader::read(&file, identity))?.flatten() {
            max_tip_height = max_tip_height.max(header.tip_height);
        }
        file.sync()?;
    }
    Ok(max_tip_height)
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct MissingSegments {
    pub numbers: Vec<Range<u32>>,
    /// The heights that were first stored in them, whether or not they have been repaired since.
    pub heights: Vec<Range<u64>>,
}

/// Returns the missing segments before that of `active`. Among the newest, one without a usable header counts as missing.
pub fn find_missing_segments(directory: &Path, active: &SegmentHeader) -> Result<MissingSegments> {
    let find_tip_height = |number: u32| match number {
        0 => Ok(Some(0)),
        _ if number == active.number => Ok(Some(active.tip_height.0)),
        _ => find_usable_segment(directory, number, active.identity)
            .map(|segment| Some(segment?.1.tip_height.0)),
    };
    let sealed_numbers =
        list_sealed_segments(directory)?.into_iter().filter(|&number| number < active.number);
    let (mut missing, mut previous_number) = (MissingSegments::default(), 0);
    for number in sealed_numbers.chain([active.number]) {
        if (active.number - number) as usize <= CHECKED_SEGMENT_COUNT && find_tip_height(number)?.is_none() {
            continue;
        }
        if previous_number + 1 < number {
            missing.numbers.push(previous_number + 1..number);
            let tip_heights = find_tip_height(previous_number)?.zip(find_tip_height(number)?);
            let heights = tip_heights.map(|(previous, next)| previous + 1..next + 1);
            missing.heights.extend(heights.filter(|range| !range.is_empty()));
        }
        previous_number = number;
    }
    Ok(missing)
}

/// Returns the header that follows each of the newest sealed segments, and so describes its end.
pub fn list_successor_headers(directory: &Path, active: &SegmentHeader) -> Result<Vec<SegmentHeader>> {
    let mut headers = vec![*active];
    for number in (2..active.number).rev().take(CHECKED_SEGMENT_COUNT) {
        headers.extend(find_usable_segment(directory, number, active.identity)?.map(|(_, header)| header));
    }
    Ok(headers)
}

/// Returns a range with the height of each block that was stored, and not yet final, when segment `number` began.
pub fn find_pending_heights(directory: &Path, number: u32, active: &SegmentHeader) -> Result<Range<u64>> {
    let name = if number == active.number { ACTIVE_NAME.to_owned() } else { get_sealed_name(number) };
    let Some((file, header)) = find_segment(directory, &name, active.identity)? else { return Ok(0..0) };
    let views = scan_segment(&file, &header)?.entries.into_iter().filter_map(|(entry, _)| match entry {
        Entry::BlockReference { view } => Some(view.0),
        _ => None,
    });
    // Each height takes at least one view.
    let height_count = views.max().unwrap_or(0).saturating_sub(header.tip_view.0);
    let first_height = header.tip_height.0 + 1;
    Ok(first_height..first_height.saturating_add(height_count))
}
