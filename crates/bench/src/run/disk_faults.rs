//! What faults do to the data directory of a validator.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use memchr::memmem;
use tiercert_devnet::LocalNode;
use tiercert_storage::Owner;
use tiercert_types::{Hash, Height};

use crate::audit::record_injected_damage;

/// The number of blocks below the tip that `damage_disk` damages.
const DAMAGED_BLOCK_COUNT: u64 = 100;

fn get_backup_path(local: &LocalNode, fault: usize) -> PathBuf {
    local.data_dir.with_extension(format!("backup-{fault}"))
}

pub(super) fn empty_directory(path: &Path) -> io::Result<()> {
    fs::remove_dir_all(path).and_then(|()| fs::create_dir(path))
}

/// Copies the files of a running validator, as a backup tool would. One that is renamed meanwhile is left out.
pub(super) fn create_backup(local: &LocalNode, fault: usize) -> io::Result<()> {
    copy_directory(&local.data_dir, &get_backup_path(local, fault))
}

fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    fs::create_dir_all(destination)?;
    fs::read_dir(source)?.try_for_each(|entry| {
        let entry = entry?;
        let (source, destination) = (entry.path(), destination.join(entry.file_name()));
        let result = entry.file_type().and_then(|file_type| match file_type.is_dir() {
            true => copy_directory(&source, &destination),
            false => fs::copy(source, destination).map(drop),
        });
        result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
    })
}

/// Does nothing if this host joined the run too late to create the backup.
pub(super) fn restore_backup(local: &LocalNode, fault: usize) -> io::Result<()> {
    let backup_path = get_backup_path(local, fault);
    if !backup_path.exists() {
        return Ok(());
    }
    fs::remove_dir_all(&local.data_dir).and_then(|()| fs::rename(backup_path, &local.data_dir))
}

/// Flips one bit in every stored copy of each recent block below the tip, whose damage would pass for a torn
/// write. It finds the blocks by their content, so it does not depend on the log's format.
pub(super) fn damage_recent_blocks(directory: &Path, chain_id: Hash, owner: Owner) -> anyhow::Result<()> {
    let (writer, reader, _) = tiercert_storage::open(directory, chain_id, owner)?;
    let tip_height = reader.get_tip_height();
    let heights = tip_height
        .saturating_sub(DAMAGED_BLOCK_COUNT)
        .max(Height(1))
        .iter_through(tip_height.saturating_sub(1));
    let heights = Vec::from_iter(heights);
    record_injected_damage(directory, &heights)?;
    // A payload is unique through its prefix. An empty block is damaged in its full certificate.
    let patterns = heights.into_iter().filter_map(|height| reader.read_final(height).ok()?).map(|stored| {
        let first_payload = stored.block.iter_entries().next().map(|(payload, _)| payload.to_vec());
        first_payload.unwrap_or_else(|| stored.full.signature.0.to_vec())
    });
    let mut patterns = Vec::from_iter(patterns);
    drop((writer, reader));

    let mut paths: Vec<PathBuf> =
        fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "log"));
    paths.sort();
    // The newest segment sorts last.
    while let Some(path) = paths.pop().filter(|_| !patterns.is_empty()) {
        let (bytes, file) = (fs::read(&path)?, File::options().write(true).open(&path)?);
        let mut offsets = Vec::new();
        patterns.retain(|pattern| {
            let earlier_count = offsets.len();
            offsets.extend(memmem::find_iter(&bytes, pattern).map(|offset| offset + pattern.len() / 2));
            offsets.len() == earlier_count
        });
        offsets.into_iter().try_for_each(|offset| file.write_all_at(&[bytes[offset] ^ 1], offset as u64))?;
        file.sync_data()?;
    }
    anyhow::ensure!(patterns.is_empty(), "{} recent blocks are in no log segment", patterns.len());
    Ok(())
}

#[cfg(test)]
mod tests {
    use tiercert_crypto::testing::TestChain;
    use tiercert_types::{FinalBlock, Record, Transaction};

    use super::*;

    #[test]
    fn backup_copies_subdirectories() {
        let directory = tempfile::tempdir().unwrap();
        let [source, destination] = ["data", "backup"].map(|name| directory.path().join(name));
        fs::create_dir_all(source.join("ceremony")).unwrap();
        fs::write(source.join("ceremony/block"), "content").unwrap();
        copy_directory(&source, &destination).unwrap();
        assert_eq!(fs::read_to_string(destination.join("ceremony/block")).unwrap(), "content");
    }

    #[test]
    fn every_recent_block_below_the_tip_is_damaged_whether_or_not_it_is_empty() {
        let (chain, directory) = (TestChain::new(4, 1), tempfile::tempdir().unwrap());
        let (path, chain_id) = (&directory.path().join("data"), chain.genesis.chain_id);
        let (mut writer, ..) = tiercert_storage::open(path, chain_id, Owner::Follower).unwrap();
        let mut parent: Option<FinalBlock> = None;
        for slot in 1..=5 {
            let transaction =
                Transaction { payload: rand::random::<[u8; 16]>().to_vec().into(), expires_at_ms: 0 };
            let block = chain.build_final_block(parent.as_ref(), slot, &[transaction][..slot as usize % 2]);
            writer.append(&[Record::Final(parent.insert(block).clone())]).unwrap();
        }
        writer.sync().unwrap();
        drop(writer);
        damage_recent_blocks(path, chain_id, Owner::Follower).unwrap();
        let (_, reader, _) = tiercert_storage::open(path, chain_id, Owner::Follower).unwrap();
        reader.scrub(Height(1), u64::MAX).unwrap();
        assert_eq!(
            (reader.get_damaged_heights(), reader.get_tip_height()),
            ((1..5).map(Height).collect(), Height(5))
        );
    }
}
