//! The secrets of a running node, and their erasure once it has left the validator set.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    os::fd::AsRawFd,
    path::{Path, PathBuf},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tiercert_crypto::{ShareSecret, TransportSecret, VoteSecret, run_and_erase_stack};
use tiercert_types::PublicKey;

use crate::{
    NodeConfig, Result, erase_file,
    file::{list_paths, open_entry},
    keys::{SHARE_KEY_FILE, ShareFile, read_transport_secret, read_vote_secret},
    leftovers::{erase_leftovers, try_all},
    read_genesis, read_json, replace_json,
};

/// The directory entries from which a node has read its keys. They follow a rename, and give no access to the content.
#[derive(Clone, Default)]
pub struct KeyHandles {
    vote_key: Option<Arc<File>>,
    share_key: Option<Arc<File>>,
}

impl KeyHandles {
    fn open(config: &NodeConfig) -> Self {
        let open_entry = |path: &Option<PathBuf>| open_entry(path.as_ref()?).ok().map(Arc::new);
        Self { vote_key: open_entry(&config.vote_key), share_key: open_entry(&config.share_key) }
    }
}

/// The secrets with which a node votes and takes part in a change.
#[derive(Clone)]
pub struct CeremonyKeys {
    pub vote_secret: VoteSecret,
    /// The share of a validator of the genesis, if its file is readable.
    pub dealt_share: Option<ShareSecret>,
    /// The shares from ceremonies that the process has used last, the latest first. Each outlasts damage to its file.
    pub derived_shares: Vec<ShareSecret>,
    pub handles: KeyHandles,
}

pub struct NodeKeys {
    pub vote_key: PublicKey,
    pub transport_secret: TransportSecret,
    /// `None` once they are erased.
    pub secrets: Option<CeremonyKeys>,
}

/// It precedes the erasure, so that a start can tell an erased key from a missing one.
#[derive(PartialEq, Serialize, Deserialize)]
struct ErasureRecord {
    vote_key: PublicKey,
}

fn get_record_path(vote_path: &Path) -> PathBuf {
    vote_path.with_added_extension("erased")
}

/// For a key directory that is read-only or full. The name has the transport key, because operators copy data directories
/// to other nodes.
fn get_fallback_record_path(config: &NodeConfig) -> Result<PathBuf> {
    let transport_path = config.transport_key.as_deref().expect("only a node with keys erases them");
    let transport_key =
        run_and_erase_stack(|| read_transport_secret(transport_path).map(|secret| secret.get_public_key()))?;
    Ok(config.data_dir.join(format!("keys-{transport_key:.16}.erased")))
}

/// Returns the record of the erasure of the vote key of `config`, if one exists.
pub(crate) fn find_erasure_record(config: &NodeConfig) -> Option<PathBuf> {
    let record_paths = [get_record_path(config.vote_key.as_ref()?)].into_iter();
    record_paths.chain(get_fallback_record_path(config)).find(|path| path.exists())
}

/// Whether a process has begun to erase `vote_key`.
pub fn is_erasure_recorded(config: &NodeConfig, vote_key: PublicKey) -> bool {
    find_erasure_record(config).and_then(|path| read_json(&path).ok()) == Some(ErasureRecord { vote_key })
}

impl NodeKeys {
    /// Returns `None` for a follower without keys.
    pub fn read(config: &NodeConfig) -> Result<Option<Self>> {
        run_and_erase_stack(|| Self::read_files(config))
    }

    fn read_files(config: &NodeConfig) -> Result<Option<Self>> {
        let Some((vote_path, transport_path)) = config.vote_key.as_ref().zip(config.transport_key.as_ref())
        else {
            return Ok(None);
        };
        let (vote_key, secrets) = match read_vote_secret(vote_path) {
            Ok(vote_secret) => {
                let share_file = config.share_key.as_deref().and_then(|path| ShareFile::read(path).ok());
                let dealt_share = share_file.map(|file| file.share_secret);
                (
                    vote_secret.get_public_key(),
                    Some(CeremonyKeys {
                        vote_secret,
                        dealt_share,
                        derived_shares: Vec::new(),
                        handles: KeyHandles::open(config),
                    }),
                )
            }
            Err(error) => {
                (read_json::<ErasureRecord>(&find_erasure_record(config).ok_or(error)?)?.vote_key, None)
            }
        };
        Ok(Some(Self { vote_key, transport_secret: read_transport_secret(transport_path)?, secrets }))
    }
}

/// Erases every file with the vote key or a share, also if an earlier one fails. It can be repeated.
///
/// The transport key stays: it signs nothing that a certificate needs, and the node still serves its peers with it.
pub fn erase_keys(config: &NodeConfig, vote_key: PublicKey, handles: &KeyHandles) -> Result<()> {
    let vote_path = config.vote_key.as_deref().expect("only a node with keys erases them");
    let vote_paths = locate_key(vote_path, handles.vote_key.as_deref(), |path| {
        run_and_erase_stack(|| Ok(read_vote_secret(path)?.get_public_key() == vote_key))
    });
    let share_paths = config.share_key.iter().flat_map(|path| {
        locate_key(path, handles.share_key.as_deref(), |path| {
            let is_own =
                |file: ShareFile| (file.chain_id, Some(file.index)) == (config.chain_id, config.index);
            run_and_erase_stack(|| ShareFile::read(path).map(is_own))
        })
    });
    let share_paths = share_paths.chain(find_unlisted_share(config, vote_path, vote_key));
    let record = ErasureRecord { vote_key };
    let recorded = try_all(vote_paths.iter().filter(|path| path.exists()), |path| {
        replace_json(&get_record_path(path), &record)
    })
    .or_else(|_| replace_json(&get_fallback_record_path(config)?, &record));
    // Without a record, the vote key stays for the next start, which repeats the erasure.
    let key_paths = Vec::from_iter(share_paths.chain(vote_paths.into_iter().filter(|_| recorded.is_ok())));
    // A command writes its temporary file beside the target of a link.
    let targets = Vec::from_iter(key_paths.iter().filter_map(|path| path.canonicalize().ok()));
    let directories = key_paths.iter().chain(&targets).filter_map(|path| path.parent());
    let sealed_paths = list_paths(&config.data_dir, |name| name.ends_with(".share"));
    recorded
        .and(try_all(BTreeSet::from_iter(directories), erase_leftovers))
        .and(sealed_paths.and_then(|paths| try_all(paths, |path| erase_file(&path))))
        .and(try_all(&key_paths, |path| erase_file(path)))
}

/// Returns the file beside `vote_path` with the genesis's share of `vote_key`, which `init --without-share` does not list.
fn find_unlisted_share(config: &NodeConfig, vote_path: &Path, vote_key: PublicKey) -> Option<PathBuf> {
    let path = vote_path.with_file_name(SHARE_KEY_FILE);
    let (chain_id, index) =
        run_and_erase_stack(|| ShareFile::read(&path).map(|file| (file.chain_id, file.index))).ok()?;
    let owner_key = read_genesis(&config.genesis).ok()?.validators.get(index as usize)?.vote_key;
    (chain_id == config.chain_id && owner_key == vote_key).then_some(path)
}

/// Returns the present path of `handle`, and `configured_path` unless that may now hold another key. An operator can
/// rename the directory of a running validator, and give its path to the joiner that replaces it.
fn locate_key(
    configured_path: &Path,
    handle: Option<&File>,
    is_own: impl Fn(&Path) -> Result<bool>,
) -> Vec<PathBuf> {
    let read_path = |file: &File| fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).ok();
    let handle_path = handle.and_then(read_path).filter(|path| path.exists() && is_own(path).unwrap_or(true));
    let is_configured_own = is_own(configured_path).unwrap_or(handle_path.is_none());
    handle_path.into_iter().chain(is_configured_own.then(|| configured_path.to_owned())).collect()
}
