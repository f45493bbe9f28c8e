//! Identifies sealed segments by their headers, since any program can create a file with such a name.

use std::{ops::Range, path::Path};

use crate::{
    directory::{Directory, get_sealed_name, list_sealed_segments},
    error::{Result, tolerate_corruption},
    file::NamedFile,
    format::{Identity, SegmentHeader},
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
/// newest is not for `identity`, or if the process may not read it.
pub fn sync_sealed_segments(directory: &Directory, identity: Identity) -> Result<()> {
    let numbers = directory.list_sealed_segments()?;
    if numbers.len() > CHECKED_SEGMENT_COUNT {
        directory.sync_file_system()?;
    }
    for &number in numbers.iter().rev().take(CHECKED_SEGMENT_COUNT) {
        let Some(file) =
            tolerate_corruption(NamedFile::find(directory.path.join(get_sealed_name(number))))?.flatten()
        else {
            continue;
        };
        // A header with a read error gives damaged heights, which peers repair.
        tolerate_corruption(SegmentHeader::read(&file, identity))?;
        file.sync()?;
    }
    Ok(())
}

/// Returns the heights that were stored in missing segments before the one of `active`, whether or not they have been
/// repaired since. Among the newest segments, one without a usable header counts as missing.
pub fn find_missing_heights(directory: &Path, active: &SegmentHeader) -> Result<Vec<Range<u64>>> {
    let get_tip_height = |number: u32| match number {
        0 => Some(0),
        _ if number == active.number => Some(active.tip_height.0),
        _ => Some(find_sealed_segment(directory, number, active.identity).ok()??.1.tip_height.0),
    };
    let mut numbers = [vec![0], list_sealed_segments(directory)?].concat();
    numbers.retain(|&number| {
        number < active.number
            && ((active.number - number) as usize > CHECKED_SEGMENT_COUNT || get_tip_height(number).is_some())
    });
    numbers.push(active.number);
    let gaps = numbers.windows(2).filter(|pair| pair[0] + 1 < pair[1]);
    let ranges = gaps.filter_map(|pair| Some(get_tip_height(pair[0])? + 1..get_tip_height(pair[1])? + 1));
    Ok(ranges.filter(|range| !range.is_empty()).collect())
}
