//! The public entries that operators send to the dealer, or to the proposer of a change.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tiercert_dkg::RosterEntry;

use crate::{
    Error, Result,
    file::{TomlLimits, list_paths, read_toml_within},
};

/// The largest valid roster has about 5.5 MB and 260,000 tokens.
const ROSTER_LIMITS: TomlLimits = TomlLimits { max_bytes: 8 << 20, max_token_count: 300_000 };

/// The concatenation of entry files is a roster.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Roster {
    pub validators: Vec<RosterEntry>,
}

pub fn write_roster(path: &Path, validators: Vec<RosterEntry>) -> Result<()> {
    let text = toml::to_string(&Roster { validators }).expect("an entry holds only strings");
    crate::replace_public_file(path, text.as_bytes())
}

/// Replaces each directory among `paths` with its TOML files, in byte order. A shell's order depends on its locale.
pub fn list_roster_files(paths: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for path in paths {
        let is_roster_name = |name: &str| name.ends_with(".toml") && !name.starts_with('.');
        let mut listed = if path.is_dir() { list_paths(path, is_roster_name)? } else { vec![path.clone()] };
        if listed.is_empty() {
            return Err(Error::reject_file(path, "the directory has no .toml file"));
        }
        listed.sort();
        files.extend(listed);
    }
    Ok(files)
}

/// Returns the entries of the roster files or directories at `paths`, in order.
pub fn read_roster(paths: &[PathBuf]) -> Result<Vec<RosterEntry>> {
    let rosters = list_roster_files(paths)?
        .iter()
        .map(|path| read_toml_within::<Roster>(path, ROSTER_LIMITS))
        .collect::<Result<Vec<_>>>()?;
    Ok(rosters.into_iter().flat_map(|roster| roster.validators).collect())
}
