//! Reads the disks of stopped validators, and records what they hold.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fs, io,
    path::Path,
};

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use rayon::prelude::*;
use tiercert_storage::{Error, Owner, Reader};
use tiercert_types::{Hash, Height, IdHasher};

use crate::{
    batches::count_batch_transactions,
    error::InputError,
    history::{Acceptance, Event, Header, Recorder, find_histories, read_header},
    membership::Membership,
    output_directory::OutputDirectory,
};

/// Of the file beside a data directory that lists the heights that `damage_disk` has damaged.
const INJECTED_DAMAGE_EXTENSION: &str = "injected-damage";
const MAX_RECORDED_REPEATS: usize = 20;
/// Beyond this many ids, which take about 300 MB, those that no later block may hold are forgotten.
const MAX_SEEN_ID_COUNT: usize = 4_000_000;

/// Audits the data that the runs with histories in and below `directory` left on this machine, reading every byte. It
/// adds the findings beside each host's history, as another one. Returns the number of audited disks.
pub fn audit_run(directory: &Path) -> anyhow::Result<usize> {
    let paths = find_histories(directory)?;
    ensure!(!paths.is_empty(), InputError(format!("{} has no history", directory.display())));
    let mut hosts = Vec::<(&Path, Header)>::new();
    for path in &paths {
        let header = read_header(path)
            .map_err(|error| InputError(format!("cannot read {}: {error:#}", path.display())))?;
        let is_new = hosts.iter().all(|(_, other)| other.data_directories != header.data_directories);
        if is_new && header.data_directories.values().any(|path| path.exists()) {
            hosts.push((path.parent().unwrap_or(directory), header));
        }
    }
    ensure!(
        !hosts.is_empty(),
        InputError("the run's data is not on this machine: run it with --keep-data".into())
    );
    // A run holds the lock of the directory with its history, which may be below `directory`.
    let directories = BTreeSet::from_iter(hosts.iter().map(|(parent, _)| *parent).chain([directory]));
    let _locks = directories.into_iter().map(OutputDirectory::lock).collect::<anyhow::Result<Vec<_>>>()?;
    for (parent, header) in &hosts {
        let (recorder, writer) = Recorder::start(parent, header)?;
        let result = audit_disks(header, &recorder, true);
        drop(recorder);
        writer.join().expect("the writer does not panic")?;
        result?;
    }
    Ok(hosts.iter().map(|(_, header)| header.data_directories.len()).sum())
}

/// Records each disk's intact prefix, and the blocks and repeated transactions of the longest one. Only with
/// `reads_all` does it look for damage in the older parts of the other disks. Returns the greatest height.
pub(crate) fn audit_disks(header: &Header, recorder: &Recorder, reads_all: bool) -> anyhow::Result<u64> {
    let membership = Membership::new(&header.genesis, &header.joiner_keys);
    let open_disk = |validator: u32| {
        let path = &header.data_directories[&validator];
        tiercert_storage::open(path, header.genesis.chain_id, membership.get_owner(validator))
            .map(|(_, reader, _)| reader)
    };
    let earliest_heights = Mutex::new(BTreeMap::new());
    let audit_disk = |validator: u32, reads_all: bool| {
        let (reader, injected_heights) =
            (open_disk(validator)?, read_injected_damage(&header.data_directories[&validator]));
        let (height, block_hash) = find_intact_tip(&reader, reads_all, &injected_heights)?;
        recorder.record(Event::Disk { validator, height, block_hash });
        let intact_height = reader.get_damaged_heights().first().map_or(height, |first| first.0 - 1);
        if intact_height < height {
            recorder.record(Event::InjectedDamage { validator, intact_height });
        }
        let earliest_height = reader.get_earliest_height().0;
        if earliest_height > 1 {
            recorder.record(Event::PrunedDisk { validator, earliest_height });
        }
        earliest_heights.lock().insert(validator, earliest_height);
        Ok((intact_height, validator))
    };
    let tips = header.data_directories.par_iter().map(|(validator, _)| audit_disk(*validator, reads_all));
    let tips: Vec<_> = tips.collect::<Result<_, Error>>().context("cannot audit a disk")?;
    let scrub_disk = |validator| Ok(audit_disk(validator, true)?.0);
    let find_longest = |tips: Vec<_>| match reads_all {
        true => Ok(tips.into_iter().max()),
        false => find_longest_prefix(tips, scrub_disk),
    };
    let Some((tip_height, validator)) = find_longest(tips.clone())? else { return Ok(0) };
    let reader = open_disk(validator)?;
    let earliest_height = reader.get_earliest_height().0;
    let unpruned_tips =
        tips.into_iter().filter(|(_, node)| earliest_height > 1 && earliest_heights.lock()[node] == 1);
    let (archived_height, archive) = find_longest(unpruned_tips.collect())?.unzip();
    let archive = archive.map(open_disk).transpose()?;
    let archived_heights = 1..earliest_height.min(archived_height.unwrap_or(0) + 1);
    let archived =
        archive.iter().flat_map(|archive| archived_heights.clone().map(move |height| (archive, height)));

    // By the second of their expiry, the heights of the ids.
    let (mut seen, mut repeat_count) = (BTreeMap::<u64, HashMap<Hash, u64, IdHasher>>::new(), 0);
    for (reader, height) in archived.chain((earliest_height..=tip_height).map(|height| (&reader, height))) {
        let block = reader.read_final(Height(height))?.context("a block below the tip is missing")?.block;
        recorder.record(Event::StoredBlock(height, block.hash));
        let tokens =
            Vec::from_iter(block.iter_entries().filter_map(|(payload, _)| Acceptance::parse_token(payload)));
        if !tokens.is_empty() {
            recorder.record(Event::StoredTokens(tokens));
        }
        let counts = count_batch_transactions(&block);
        if !counts.is_empty() {
            recorder.record(Event::StoredBatches(block.header.slot, counts));
        }
        for (id, expires_at_ms) in block.iter_expiries() {
            if let Some(first_height) = seen.entry(expires_at_ms / 1000).or_default().insert(*id, height)
                && repeat_count < MAX_RECORDED_REPEATS
            {
                repeat_count += 1;
                recorder.record(Event::RepeatedTransaction(*id, [first_height, height]));
            }
        }
        let slot_time_ms = header.genesis.get_slot_time_ms(block.header.slot);
        while seen.values().map(HashMap::len).sum::<usize>() > MAX_SEEN_ID_COUNT
            && let Some(oldest) = seen.first_entry().filter(|entry| *entry.key() < slot_time_ms / 1000)
        {
            oldest.remove();
        }
    }
    Ok(tip_height)
}

/// Returns the height and the validator of the longest intact prefix. `tips` are upper bounds, since older blocks can
/// have undetected damage. `scrub_disk` reads a whole disk and returns its intact height.
fn find_longest_prefix(
    mut tips: Vec<(u64, u32)>,
    scrub_disk: impl Fn(u32) -> Result<u64, Error>,
) -> Result<Option<(u64, u32)>, Error> {
    tips.sort_unstable();
    let mut longest: Option<(u64, u32)> = None;
    while let Some((_, validator)) = tips.pop_if(|tip| longest.is_none_or(|(height, _)| height < tip.0)) {
        longest = longest.max(Some((scrub_disk(validator)?, validator)));
    }
    Ok(longest)
}

/// Returns the event for the disk at `path`, whose validator a fault killed at `time_us`.
pub(crate) fn audit_killed_disk(
    path: &Path,
    chain_id: Hash,
    owner: Owner,
    validator: u32,
    time_us: i64,
) -> anyhow::Result<Event> {
    let tip = tiercert_storage::open(path, chain_id, owner)
        .and_then(|(_, reader, _)| find_intact_tip(&reader, false, &BTreeSet::new()));
    let (height, block_hash) = tip.with_context(|| format!("cannot audit {}", path.display()))?;
    Ok(Event::DiskAtKill { validator, time_us, height, block_hash })
}

fn read_injected_damage(directory: &Path) -> BTreeSet<u64> {
    let bytes = fs::read(directory.with_extension(INJECTED_DAMAGE_EXTENSION)).unwrap_or_default();
    serde_json::from_slice(&bytes).unwrap_or_default()
}

pub(crate) fn record_injected_damage(directory: &Path, heights: &[Height]) -> io::Result<()> {
    let mut all_heights = read_injected_damage(directory);
    all_heights.extend(heights.iter().map(|height| height.0));
    fs::write(directory.with_extension(INJECTED_DAMAGE_EXTENSION), serde_json::to_vec(&all_heights)?)
}

/// Damage at `injected_heights` counts only if the validator knew of it: it may sign until its own scrub gets there.
fn find_intact_tip(
    reader: &Reader,
    reads_all: bool,
    injected_heights: &BTreeSet<u64>,
) -> Result<(u64, Hash), Error> {
    let first_known_height = reader.get_damaged_heights().first().copied();
    let mut scrub_height = Height(1);
    while reads_all && scrub_height <= reader.get_tip_height() {
        scrub_height = reader.scrub(scrub_height, 64 << 20)?;
    }
    let damaged_heights = reader.get_damaged_heights();
    let is_counted =
        |height: &Height| Some(*height) == first_known_height || !injected_heights.contains(&height.0);
    let mut ranges = damaged_heights.chunk_by(|&left, &right| left + 1 == right);
    let height = ranges
        .find(|range| range.iter().any(is_counted))
        .map_or(reader.get_tip_height(), |range| range[0] - 1);
    if height < reader.get_earliest_height() {
        return Ok(Default::default());
    }
    Ok((height.0, reader.read_finality(height)?.map(|finality| finality.block_hash).unwrap_or_default()))
}

#[cfg(test)]
mod tests {
    use tiercert_crypto::testing::TestChain;
    use tiercert_types::{Genesis, Record, Transaction, ValidatorIndex};

    use super::*;
    use crate::history::History;

    /// Returns the last audit of a disk with five blocks, of which the third is damaged.
    fn audit_damaged_disk(injected_heights: &[Height], reads_all: bool) -> Option<Event> {
        let (chain, directory) = (TestChain::new(4, 1), tempfile::tempdir().unwrap());
        let path = directory.path().join("data");
        let (mut writer, ..) =
            tiercert_storage::open(&path, chain.genesis.chain_id, ValidatorIndex(0)).unwrap();
        let mut parent = None;
        for slot in 1..=5 {
            let transaction = Transaction { payload: vec![slot as u8; 64].into(), expires_at_ms: 0 };
            let block = chain.build_final_block(parent.as_ref(), slot, &[transaction]);
            writer.append(&[Record::Final(parent.insert(block).clone())]).unwrap();
        }
        writer.start_segment().unwrap();
        drop(writer);
        let segment_path = path.join("0000000001.log");
        let mut bytes = fs::read(&segment_path).unwrap();
        let offset = memchr::memmem::find(&bytes, &[3; 64]).unwrap();
        bytes[offset + 32] ^= 1;
        fs::write(segment_path, bytes).unwrap();
        record_injected_damage(&path, injected_heights).unwrap();

        let history_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/histories/history-v0.1.0.jsonl.gz");
        let mut header = read_header(history_path.as_ref()).unwrap();
        (header.genesis, header.data_directories) = (Genesis::clone(&chain.genesis), [(0, path)].into());
        let (recorder, writer) = Recorder::start(directory.path(), &header).unwrap();
        audit_disks(&header, &recorder, reads_all).unwrap();
        drop(recorder);
        let events = History::read(&writer.join().unwrap().unwrap()).unwrap().events;
        let is_excused = events.contains(&Event::InjectedDamage { validator: 0, intact_height: 2 });
        assert_eq!(is_excused, injected_heights.contains(&Height(3)));
        events.into_iter().rfind(|event| matches!(event, Event::Disk { .. }))
    }

    #[test]
    fn audit_excuses_only_injected_damage() {
        for (injected_height, expected_height) in [(3, 5), (4, 2)] {
            let audit = audit_damaged_disk(&[Height(injected_height)], true);
            assert!(
                matches!(audit, Some(Event::Disk { height, .. }) if height == expected_height),
                "{audit:?}"
            );
        }
    }

    #[test]
    fn damage_that_the_search_for_the_longest_disk_finds_is_recorded() {
        let last_audit = audit_damaged_disk(&[], false);
        assert!(matches!(last_audit, Some(Event::Disk { height: 2, .. })), "{last_audit:?}");
    }

    #[test]
    fn longest_prefix_skips_a_disk_with_undetected_damage() {
        let scrub_disk = |validator| match validator {
            0 => Ok(11),
            2 => Ok(99),
            _ => panic!("disk {validator} is too short to matter"),
        };
        let longest = find_longest_prefix(vec![(100, 0), (98, 1), (99, 2)], scrub_disk).unwrap();
        assert_eq!(longest, Some((99, 2)));
    }
}
