//! The public entries that operators send to the dealer.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tiercert_types::{PublicKey, Signature, TransportKey};

use crate::{Result, read_toml};

/// The public description of one validator. The concatenation of entry files is a roster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RosterEntry {
    pub region: String,
    pub address: String,
    pub vote_key: PublicKey,
    pub proof_of_possession: Signature,
    pub transport_key: TransportKey,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Roster {
    pub validators: Vec<RosterEntry>,
}

/// Returns the entries of the roster files at `paths`, in order.
pub fn read_roster(paths: &[PathBuf]) -> Result<Vec<RosterEntry>> {
    let rosters = paths.iter().map(|path| read_toml::<Roster>(path)).collect::<Result<Vec<_>>>()?;
    Ok(rosters.into_iter().flat_map(|roster| roster.validators).collect())
}
