//! Secret key files. They are JSON, have mode 0600, and no error quotes their content.

use std::{os::unix::fs::PermissionsExt, path::Path};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tiercert_crypto::{ShareSecret, TransportSecret, VoteSecret};
use tiercert_types::Hash;
use zeroize::Zeroizing;

use crate::{
    Error, Result, RosterEntry,
    ceremony::Roster,
    file::{
        MAX_SECRET_BYTES, PUBLIC_MODE, SECRET_MODE, check_absent, create_file, encode_json, read_text,
        replace_file,
    },
    genesis::check_location,
};

pub(crate) const VOTE_KEY_FILE: &str = "vote.key";
pub(crate) const TRANSPORT_KEY_FILE: &str = "transport.key";
pub(crate) const SHARE_KEY_FILE: &str = "share.key";
pub const ROSTER_ENTRY_FILE: &str = "roster-entry.toml";

/// The secrets that an operator generates.
pub struct Keys {
    pub vote_secret: VoteSecret,
    pub transport_secret: TransportSecret,
}

#[derive(Serialize, Deserialize)]
struct VoteFile {
    vote_secret: VoteSecret,
}

#[derive(Serialize, Deserialize)]
struct TransportFile {
    transport_secret: TransportSecret,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ShareFile {
    pub chain_id: Hash,
    pub index: u32,
    /// Set in the copy that `init` installs. Any backup from which a validator can run holds that copy, so
    /// the flag outlives the data directory, and prevents a second first vote log.
    pub is_initialized: bool,
    pub share_secret: ShareSecret,
}

/// Writes new keys and their public roster entry to `directory`. Fails if any of the files exists.
pub fn generate_keys(directory: &Path, region: &str, address: &str) -> Result<RosterEntry> {
    check_location(region, address).map_err(Error::Invalid)?;
    for name in [VOTE_KEY_FILE, TRANSPORT_KEY_FILE, ROSTER_ENTRY_FILE] {
        check_absent(&directory.join(name))?;
    }
    let keys = Keys::generate();
    keys.write(directory)?;
    let entry = keys.create_roster_entry(region, address);
    let text =
        toml::to_string(&Roster { validators: vec![entry.clone()] }).expect("an entry holds only strings");
    create_file(&directory.join(ROSTER_ENTRY_FILE), &text, PUBLIC_MODE)?;
    Ok(entry)
}

impl Keys {
    pub fn generate() -> Self {
        Self { vote_secret: VoteSecret::generate(), transport_secret: TransportSecret::generate() }
    }

    /// Derives the keys from `seed`, for development networks. Each validator needs its own seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self { vote_secret: VoteSecret::from_seed(seed), transport_secret: TransportSecret::from_seed(seed) }
    }

    pub fn create_roster_entry(&self, region: &str, address: &str) -> RosterEntry {
        RosterEntry {
            region: region.to_owned(),
            address: address.to_owned(),
            vote_key: self.vote_secret.get_public_key(),
            proof_of_possession: self.vote_secret.prove_possession(),
            transport_key: self.transport_secret.get_public_key(),
        }
    }

    /// Creates the two key files in `directory`.
    pub fn write(&self, directory: &Path) -> Result<()> {
        let Self { vote_secret, transport_secret } = self;
        create_secret(&directory.join(VOTE_KEY_FILE), &VoteFile { vote_secret: vote_secret.clone() })?;
        let transport_file = TransportFile { transport_secret: transport_secret.clone() };
        create_secret(&directory.join(TRANSPORT_KEY_FILE), &transport_file)
    }

    pub(crate) fn read(vote_path: &Path, transport_path: &Path) -> Result<Self> {
        let VoteFile { vote_secret } = read_secret(vote_path, "vote key")?;
        let TransportFile { transport_secret } = read_secret(transport_path, "transport key")?;
        Ok(Self { vote_secret, transport_secret })
    }
}

impl ShareFile {
    pub fn read(path: &Path) -> Result<Self> {
        read_secret(path, "threshold share")
    }

    /// Creates `path`. If it holds this very share already, only `is_initialized` changes.
    pub fn write(&self, path: &Path) -> Result<()> {
        if path.exists()
            && Self::read(path)?.share_secret.get_public_keys() == self.share_secret.get_public_keys()
        {
            return replace_file(path, &Zeroizing::new(encode_json(self)), SECRET_MODE);
        }
        create_secret(path, self)
    }
}

fn create_secret(path: &Path, content: &impl Serialize) -> Result<()> {
    create_file(path, &Zeroizing::new(encode_json(content)), SECRET_MODE)
}

fn read_secret<T: DeserializeOwned>(path: &Path, kind: &str) -> Result<T> {
    let text = Zeroizing::new(read_text(path, MAX_SECRET_BYTES)?);
    if path.metadata().is_ok_and(|metadata| metadata.permissions().mode() & 0o077 != 0) {
        tracing::warn!("other users can access the secret {}: set its mode to 0600", path.display());
    }
    serde_json::from_str(&text).map_err(|error| {
        Error::reject_file(
            path,
            format!("not a valid {kind} file (line {}, column {})", error.line(), error.column()),
        )
    })
}
