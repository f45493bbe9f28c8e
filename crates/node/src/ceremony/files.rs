//! The ceremony's files in the data directory. Only the approval cannot be derived again from the chain or its archives.

use std::{fs, io, os::fd::AsRawFd, path::PathBuf};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::RwLock;
use tiercert_api::CeremonyStore;
use tiercert_config::{CeremonyKeys, NodeConfig, erase_keys, replace_public_file};
use tiercert_crypto::{ShareSecret, VoteSecret};
use tiercert_dkg::{ApprovedChange, Checkpoint};
use tiercert_types::{CeremonyBlock, Epoch, EpochInfo, Hash, Height, PublicKey};

const APPROVAL_FILE: &str = "ceremony.approval";
/// A file for each block of the ceremony of the present shares, named by its height. Only a node that prunes has it.
const BLOCK_DIRECTORY: &str = "ceremony-blocks";
/// Those of the present and the next epoch.
const CACHED_SHARE_COUNT: usize = 2;

pub struct CeremonyFiles {
    pub config: NodeConfig,
    /// `None` on a follower without keys.
    pub vote_key: Option<PublicKey>,
    /// `None` also once they are erased.
    pub secrets: RwLock<Option<CeremonyKeys>>,
}

fn format_checkpoint_name(epoch: Epoch) -> String {
    format!("ceremony-{epoch}.checkpoint")
}

/// The epochs that keep a share have one file.
fn format_share_name(share_keys: &[PublicKey]) -> String {
    format!("ceremony-{:.16}.share", share_keys[0])
}

impl CeremonyFiles {
    /// Returns `None` unless `info` lists this node's vote key.
    pub fn find_share_keys<'a>(&self, info: &'a EpochInfo) -> Option<&'a [PublicKey]> {
        let vote_key = self.vote_key?;
        Some(&info.members.iter().find(|member| member.vote_key == vote_key)?.share_keys)
    }

    /// Returns this node's share in the epoch `info`, checked against its share keys.
    pub fn read_share(&self, info: &EpochInfo) -> Option<ShareSecret> {
        let CeremonyKeys { vote_secret, dealt_share, derived_shares, .. } = self.secrets.read().clone()?;
        let share_keys = self.find_share_keys(info)?;
        let is_matching = |share: &ShareSecret| share.get_public_keys() == share_keys;
        if let Some(share) = dealt_share.filter(is_matching) {
            return Some(share);
        }
        let sealed = self.read_value::<Vec<_>>(&format_share_name(share_keys));
        let sealed = sealed.inspect_err(|error| tracing::warn!("{error:#}")).ok().flatten();
        let share = sealed.and_then(|sealed| vote_secret.open_share(&sealed, share_keys)).or_else(|| {
            let share = derived_shares.into_iter().find(is_matching)?;
            tracing::warn!("the file of the threshold share is lost or damaged, and is written again");
            self.write_share(&share).unwrap_or_else(|error| tracing::warn!("{error:#}"));
            Some(share)
        })?;
        if let Some(CeremonyKeys { derived_shares, .. }) = &mut *self.secrets.write() {
            derived_shares.retain(|other| !is_matching(other));
            derived_shares.insert(0, share.clone());
            derived_shares.truncate(CACHED_SHARE_COUNT);
        }
        Some(share)
    }

    /// The file is encrypted with the vote key, because operators copy data directories to other nodes.
    pub fn write_share(&self, share: &ShareSecret) -> Result<()> {
        let sealed = self.get_vote_secret().context("the vote key is erased")?.seal_share(share);
        self.write_value(&format_share_name(&share.get_public_keys()), &sealed)
    }

    pub fn get_vote_secret(&self) -> Option<VoteSecret> {
        Some(self.secrets.read().as_ref()?.vote_secret.clone())
    }

    /// Whether an earlier process has erased the vote key. It may have failed to erase another file.
    pub fn is_vote_key_removed(&self) -> bool {
        let is_removed = |path: &PathBuf| path.try_exists().is_ok_and(|exists| !exists);
        self.secrets.read().is_none() && self.config.vote_key.as_ref().is_some_and(is_removed)
    }

    /// Erases the vote key and all shares, in memory and on disk.
    pub fn erase_secrets(&self) -> Result<()> {
        let handles = self.secrets.write().take().map(|secrets| secrets.handles).unwrap_or_default();
        Ok(erase_keys(&self.config, self.vote_key.expect("only a node with keys has secrets"), &handles)?)
    }

    pub fn read_checkpoint(&self, epoch: Epoch) -> Result<Option<Checkpoint>> {
        self.read_value(&format_checkpoint_name(epoch))
    }

    pub fn write_checkpoint(&self, checkpoint: &Checkpoint) -> Result<()> {
        self.write_value(&format_checkpoint_name(checkpoint.epoch), checkpoint)
    }

    pub fn remove_checkpoint(&self, epoch: Epoch) -> Result<()> {
        let path = self.config.data_dir.join(format_checkpoint_name(epoch));
        fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))
    }

    pub fn read_block(&self, height: Height) -> Result<Option<CeremonyBlock>> {
        let name = format!("{BLOCK_DIRECTORY}/{height}");
        // The page cache would hide damage of the disk.
        if let Ok(file) = fs::File::open(self.config.data_dir.join(&name)) {
            // SAFETY: the descriptor is open, and the advice changes no content.
            unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) };
        }
        self.read_value(&name)
    }

    pub fn write_block(&self, block: &CeremonyBlock) -> Result<()> {
        let directory = self.config.data_dir.join(BLOCK_DIRECTORY);
        fs::create_dir_all(&directory)
            .and_then(|()| fs::File::open(&self.config.data_dir)?.sync_all())
            .with_context(|| format!("cannot create {}", directory.display()))?;
        self.write_value(&format!("{BLOCK_DIRECTORY}/{}", block.header.height), block)
    }

    /// [`Self::write_block`] must have run.
    pub fn remove_blocks_below(&self, first_height: Height) -> Result<()> {
        let directory = self.config.data_dir.join(BLOCK_DIRECTORY);
        for entry in
            fs::read_dir(&directory).with_context(|| format!("cannot list {}", directory.display()))?
        {
            let entry = entry?;
            if entry.file_name().to_string_lossy().parse().is_ok_and(|height: Height| height < first_height) {
                fs::remove_file(entry.path())
                    .with_context(|| format!("cannot remove {}", entry.path().display()))?;
            }
        }
        Ok(())
    }

    pub fn read_approval(&self) -> Result<Option<ApprovedChange>> {
        Ok(self.read_value(APPROVAL_FILE)?.map(|(change, approval)| ApprovedChange { change, approval }))
    }

    pub fn write_approval(&self, ApprovedChange { change, approval }: &ApprovedChange) -> Result<()> {
        self.write_value(APPROVAL_FILE, &(change, approval))
    }

    /// Returns `None` if the file is absent, is damaged or belongs to another chain.
    fn read_value<T: BorshDeserialize>(&self, name: &str) -> Result<Option<T>> {
        let path = self.config.data_dir.join(name);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let parts = bytes
            .split_first_chunk()
            .filter(|(checksum, content)| **checksum == self.compute_checksum(name, content).0);
        Ok(parts.and_then(|(_, content)| borsh::from_slice(content).ok()))
    }

    fn write_value(&self, name: &str, value: &impl BorshSerialize) -> Result<()> {
        let content = borsh::to_vec(value)?;
        let bytes = [&self.compute_checksum(name, &content).0, &content[..]].concat();
        Ok(replace_public_file(&self.config.data_dir.join(name), &bytes)?)
    }

    fn compute_checksum(&self, name: &str, content: &[u8]) -> Hash {
        Hash::compute(&[&self.config.chain_id.0, name.as_bytes(), content])
    }
}

impl CeremonyStore for CeremonyFiles {
    fn load_checkpoint(&self, epoch: Epoch) -> Option<Vec<u8>> {
        borsh::to_vec(&self.read_checkpoint(epoch).ok()??).ok()
    }

    fn load_block(&self, height: Height) -> Option<CeremonyBlock> {
        self.read_block(height).ok()?
    }
}
