//! The public entries that operators send to the dealer, or to the proposer of a change.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tiercert_dkg::RosterEntry;

use crate::{
    Result,
    file::{TomlLimits, read_toml_within},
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

/// Returns the entries of the roster files at `paths`, in order.
pub fn read_roster(paths: &[PathBuf]) -> Result<Vec<RosterEntry>> {
    let rosters = paths
        .iter()
        .map(|path| read_toml_within::<Roster>(path, ROSTER_LIMITS))
        .collect::<Result<Vec<_>>>()?;
    Ok(rosters.into_iter().flat_map(|roster| roster.validators).collect())
}
