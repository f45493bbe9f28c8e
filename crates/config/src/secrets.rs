//! The secrets of a running node, and their erasure once it has left the validator set.

use std::{
    fs::{self, File},
    io::{self, Read},
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use tiercert_crypto::{ShareSecret, TransportSecret, VoteSecret};
use tiercert_types::PublicKey;

use crate::{
    Error, NodeConfig, Result,
    keys::{ShareFile, read_transport_secret, read_vote_secret},
    read_json, replace_json,
};

/// The secrets with which a node votes and takes part in a change.
#[derive(Clone)]
pub struct CeremonyKeys {
    pub vote_secret: VoteSecret,
    /// The share of a validator of the genesis, if its file is readable.
    pub dealt_share: Option<ShareSecret>,
}

pub struct NodeKeys {
    pub vote_key: PublicKey,
    pub transport_secret: TransportSecret,
    /// `None` once they are erased.
    pub secrets: Option<CeremonyKeys>,
}

/// It precedes the erasure, so that a start can tell an erased key from a missing one.
#[derive(Serialize, Deserialize)]
struct ErasureRecord {
    vote_key: PublicKey,
}

fn get_record_path(vote_path: &Path) -> PathBuf {
    vote_path.with_added_extension("erased")
}

impl NodeKeys {
    /// Returns `None` for a follower without keys.
    pub fn read(config: &NodeConfig) -> Result<Option<Self>> {
        let Some((vote_path, transport_path)) = config.vote_key.as_ref().zip(config.transport_key.as_ref())
        else {
            return Ok(None);
        };
        let record_path = get_record_path(vote_path);
        let (vote_key, secrets) = match read_vote_secret(vote_path) {
            Ok(vote_secret) => {
                let share_file = config.share_key.as_deref().and_then(|path| ShareFile::read(path).ok());
                let dealt_share = share_file.map(|file| file.share_secret);
                (vote_secret.get_public_key(), Some(CeremonyKeys { vote_secret, dealt_share }))
            }
            Err(_) if record_path.exists() => (read_json::<ErasureRecord>(&record_path)?.vote_key, None),
            Err(error) => return Err(error),
        };
        Ok(Some(Self { vote_key, transport_secret: read_transport_secret(transport_path)?, secrets }))
    }
}

/// Erases the dealt share and then the vote key, so that a node which crashes in between repeats this.
///
/// The transport key stays: it signs nothing that a certificate needs, and the node still serves its peers with it.
pub fn erase_keys(config: &NodeConfig, vote_key: PublicKey) -> Result<()> {
    let vote_path = config.vote_key.as_deref().expect("only a node with keys erases them");
    replace_json(&get_record_path(vote_path), &ErasureRecord { vote_key })?;
    config.share_key.as_deref().into_iter().chain([vote_path]).try_for_each(erase_file)
}

/// Overwrites the content of `path`, also behind a symbolic link, and removes `path`. An absent file is no error.
pub fn erase_file(path: &Path) -> Result<()> {
    let overwrite_content = || {
        let mut file = File::options().write(true).open(path)?;
        io::copy(&mut io::repeat(0).take(file.metadata()?.len()), &mut file)?;
        file.sync_data()
    };
    // An operator may have made the file read-only. Its removal then has to suffice.
    let overwritten = overwrite_content().or_else(|cause| match cause.kind() {
        io::ErrorKind::PermissionDenied if !path.is_symlink() => Ok(()),
        _ => Err(cause),
    });
    match overwritten.and_then(|()| fs::remove_file(path)) {
        Err(cause) if cause.kind() != io::ErrorKind::NotFound => {
            Err(Error::Write { path: path.to_owned(), cause })
        }
        _ => Ok(()),
    }
}
