//! The secrets of a running node, and their erasure once it has left the validator set.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use tiercert_crypto::{ShareSecret, TransportSecret, VoteSecret, run_and_erase_stack};
use tiercert_types::PublicKey;

use crate::{
    NodeConfig, Result, erase_file,
    file::list_paths,
    keys::{ShareFile, read_transport_secret, read_vote_secret},
    leftovers::{erase_leftovers, try_all},
    read_json, replace_json,
};

/// The secrets with which a node votes and takes part in a change.
#[derive(Clone)]
pub struct CeremonyKeys {
    pub vote_secret: VoteSecret,
    /// The share of a validator of the genesis, if its file is readable.
    pub dealt_share: Option<ShareSecret>,
    /// The shares from ceremonies that the process has used last, the latest first. Each outlasts damage to its file.
    pub derived_shares: Vec<ShareSecret>,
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
        let record_path = get_record_path(vote_path);
        let (vote_key, secrets) = match read_vote_secret(vote_path) {
            Ok(vote_secret) => {
                let share_file = config.share_key.as_deref().and_then(|path| ShareFile::read(path).ok());
                let dealt_share = share_file.map(|file| file.share_secret);
                (
                    vote_secret.get_public_key(),
                    Some(CeremonyKeys { vote_secret, dealt_share, derived_shares: Vec::new() }),
                )
            }
            Err(_) if record_path.exists() => (read_json::<ErasureRecord>(&record_path)?.vote_key, None),
            Err(error) => return Err(error),
        };
        Ok(Some(Self { vote_key, transport_secret: read_transport_secret(transport_path)?, secrets }))
    }
}

/// Erases every file with the vote key or a share, also if an earlier one fails. It can be repeated.
///
/// The transport key stays: it signs nothing that a certificate needs, and the node still serves its peers with it.
pub fn erase_keys(config: &NodeConfig, vote_key: PublicKey) -> Result<()> {
    let vote_path = config.vote_key.as_deref().expect("only a node with keys erases them");
    let record_path = get_record_path(vote_path);
    if read_json(&record_path).ok() != Some(ErasureRecord { vote_key }) {
        replace_json(&record_path, &ErasureRecord { vote_key })?;
    }
    let key_paths = config.share_key.as_deref().into_iter().chain([vote_path]);
    // A command writes its temporary file beside the target of a link.
    let targets = Vec::from_iter(key_paths.clone().filter_map(|path| path.canonicalize().ok()));
    let directories = key_paths.clone().chain(targets.iter().map(PathBuf::as_path)).filter_map(Path::parent);
    let sealed_paths = list_paths(&config.data_dir, |name| name.ends_with(".share"));
    try_all(BTreeSet::from_iter(directories), erase_leftovers)
        .and(sealed_paths.and_then(|paths| try_all(paths, |path| erase_file(&path))))
        .and(try_all(key_paths, erase_file))
}
