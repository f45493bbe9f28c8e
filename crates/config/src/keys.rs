//! Secret key files. They are JSON, have mode 0600, and no error quotes their content.
//!
//! Generating or reading a key disables core dumps for the process.

use std::{os::unix::fs::PermissionsExt, path::Path};

use rustix::process::{DumpableBehavior, set_dumpable_behavior};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tiercert_crypto::{MAX_SHARE_WIDTH, ShareSecret, TransportSecret, VoteSecret, run_and_erase_stack};
use tiercert_types::Hash;
use zeroize::Zeroizing;

use crate::{
    Error, Result, RosterEntry,
    file::{MAX_SECRET_BYTES, PUBLIC_MODE, SECRET_MODE, check_absent, create_file, read_text, replace_file},
    roster::Roster,
    spelling::check_new_address,
};

pub(crate) const VOTE_KEY_FILE: &str = "vote.key";
pub(crate) const TRANSPORT_KEY_FILE: &str = "transport.key";
pub(crate) const SHARE_KEY_FILE: &str = "share.key";
pub const ROSTER_ENTRY_FILE: &str = "roster-entry.toml";
/// A point of a share takes 72 bytes.
const MAX_ENCODED_BYTES: usize = 80 * MAX_SHARE_WIDTH + 512;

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

/// Also keeps other processes of the same user from reading this one's memory. Unlike `RLIMIT_CORE`, it binds a
/// `core_pattern` that pipes to a program.
pub(crate) fn disable_core_dumps() {
    if let Err(error) = set_dumpable_behavior(DumpableBehavior::NotDumpable) {
        tracing::warn!(
            "cannot disable core dumps, which would hold secret keys: PR_SET_DUMPABLE failed: {error}"
        );
    }
}

/// The fields of a roster entry that its operator chooses.
#[derive(Clone, Copy, Debug)]
pub struct EntryLabels<'a> {
    /// It may be empty.
    pub name: &'a str,
    pub region: &'a str,
    pub address: &'a str,
}

impl EntryLabels<'_> {
    fn to_entry(self) -> Result<RosterEntry> {
        let [name, region, address] = [self.name, self.region, self.address].map(String::from);
        let entry = RosterEntry { name, region, address, ..RosterEntry::default() };
        entry.check_labels().and_then(|()| check_new_address(self.address)).map_err(Error::Invalid)?;
        Ok(entry)
    }
}

/// Writes new keys and their signed roster entry to `directory`. Fails if any of the files exists.
pub fn generate_keys(directory: &Path, labels: EntryLabels<'_>) -> Result<RosterEntry> {
    let entry = labels.to_entry()?;
    for name in [VOTE_KEY_FILE, TRANSPORT_KEY_FILE, ROSTER_ENTRY_FILE] {
        check_absent(&directory.join(name))?;
    }
    let entry = run_and_erase_stack(|| {
        let keys = Keys::generate();
        keys.write(directory).map(|()| keys.sign_entry(entry))
    })?;
    create_file(&directory.join(ROSTER_ENTRY_FILE), &encode_entry(&entry), PUBLIC_MODE)?;
    Ok(entry)
}

/// Replaces the roster entry in `directory` by a signed one for the keys there.
pub fn rewrite_roster_entry(directory: &Path, labels: EntryLabels<'_>) -> Result<RosterEntry> {
    let entry = labels.to_entry()?;
    let [vote_path, transport_path] = [VOTE_KEY_FILE, TRANSPORT_KEY_FILE].map(|name| directory.join(name));
    let entry =
        run_and_erase_stack(|| Keys::read(&vote_path, &transport_path).map(|keys| keys.sign_entry(entry)))?;
    replace_file(&directory.join(ROSTER_ENTRY_FILE), &encode_entry(&entry), PUBLIC_MODE)?;
    Ok(entry)
}

pub(crate) fn encode_entry(entry: &RosterEntry) -> String {
    toml::to_string(&Roster { validators: vec![entry.clone()] }).expect("an entry holds only strings")
}

impl Keys {
    pub fn generate() -> Self {
        disable_core_dumps();
        Self { vote_secret: VoteSecret::generate(), transport_secret: TransportSecret::generate() }
    }

    /// Derives the keys from `seed`, for development networks. Each validator needs its own seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self { vote_secret: VoteSecret::from_seed(seed), transport_secret: TransportSecret::from_seed(seed) }
    }

    /// Returns an unsigned entry, which suffices for a genesis.
    pub fn create_roster_entry(&self, region: &str, address: &str) -> RosterEntry {
        RosterEntry {
            region: region.to_owned(),
            address: address.to_owned(),
            vote_key: self.vote_secret.get_public_key(),
            proof_of_possession: Some(self.vote_secret.prove_possession()),
            transport_key: self.transport_secret.get_public_key(),
            ..RosterEntry::default()
        }
    }

    /// Completes `entry` with these keys, their proofs and the signature.
    pub fn sign_entry(&self, entry: RosterEntry) -> RosterEntry {
        RosterEntry { transport_key: self.transport_secret.get_public_key(), ..entry }
            .sign_with(&self.vote_secret)
    }

    /// Creates the two key files in `directory`.
    fn write(&self, directory: &Path) -> Result<()> {
        self.encode_files()
            .iter()
            .try_for_each(|(name, text)| create_file(&directory.join(name), text, SECRET_MODE))
    }

    pub(crate) fn encode_files(&self) -> [(&'static str, Zeroizing<String>); 2] {
        let (vote_secret, transport_secret) = (self.vote_secret.clone(), self.transport_secret.clone());
        [
            (VOTE_KEY_FILE, encode_secret(&VoteFile { vote_secret })),
            (TRANSPORT_KEY_FILE, encode_secret(&TransportFile { transport_secret })),
        ]
    }

    pub(crate) fn read(vote_path: &Path, transport_path: &Path) -> Result<Self> {
        Ok(Self {
            vote_secret: read_vote_secret(vote_path)?,
            transport_secret: read_transport_secret(transport_path)?,
        })
    }
}

pub(crate) fn read_vote_secret(path: &Path) -> Result<VoteSecret> {
    read_secret(path, "vote key").map(|VoteFile { vote_secret }| vote_secret)
}

pub(crate) fn read_transport_secret(path: &Path) -> Result<TransportSecret> {
    read_secret(path, "transport key").map(|TransportFile { transport_secret }| transport_secret)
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
            return replace_file(path, &encode_secret(self), SECRET_MODE);
        }
        create_secret(path, self)
    }
}

/// Encodes into a buffer that never grows, because a reallocation would leave a copy in the freed block.
pub(crate) fn encode_secret(content: &impl Serialize) -> Zeroizing<String> {
    let mut bytes = Vec::with_capacity(MAX_ENCODED_BYTES);
    serde_json::to_writer_pretty(&mut bytes, content).expect("a key file has only string keys");
    bytes.push(b'\n');
    assert!(
        bytes.len() <= MAX_ENCODED_BYTES,
        "a key file of {} bytes exceeds MAX_ENCODED_BYTES",
        bytes.len()
    );
    Zeroizing::new(String::from_utf8(bytes).expect("JSON is UTF-8"))
}

fn create_secret(path: &Path, content: &impl Serialize) -> Result<()> {
    create_file(path, &encode_secret(content), SECRET_MODE)
}

fn read_secret<T: DeserializeOwned>(path: &Path, kind: &str) -> Result<T> {
    disable_core_dumps();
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
