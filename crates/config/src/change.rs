//! From roster files and settings to the file of a change.

use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use tiercert_dkg::{Change, RosterEntry};
use tiercert_types::{EpochInfo, Genesis, rules::Check};

use crate::{
    Error, Result,
    file::{PUBLIC_MODE, create_file, encode_json},
    genesis::check_transport_key,
    read_json, read_roster,
    spelling::{check_address_spellings, check_new_address, check_region_spellings},
};

/// What the proposer of a change chooses. The default changes nothing.
#[derive(Clone, Debug, Default)]
pub struct ChangeRequest {
    /// The complete new roster. Without any file, the present one stays.
    pub roster_paths: Vec<PathBuf>,
    /// `KEY=VALUE` for a parameter, `share_width`, `min_attestations` or `retain_blocks`.
    pub settings: Vec<String>,
    pub new_group_key: bool,
    pub refresh_shares: bool,
    pub protocol_version: Option<u32>,
}

/// Returns the valid change of `current` that `request` describes.
pub fn create_change(
    genesis: &Genesis,
    current: &EpochInfo,
    sequence: u64,
    request: &ChangeRequest,
) -> Result<Change> {
    let mut change = Change {
        new_group_key: request.new_group_key,
        refresh_shares: request.refresh_shares,
        protocol_version: request.protocol_version.unwrap_or(current.protocol_version),
        ..Change::new(genesis.chain_id, current, sequence)
    };
    for setting in &request.settings {
        apply_setting(&mut change, setting)
            .map_err(|cause| Error::Invalid(format!("--set {setting}: {cause}")))?;
    }
    if !request.roster_paths.is_empty() {
        change.roster = read_roster(&request.roster_paths)?;
    }
    check_change(&change, genesis, current).map_err(Error::Invalid)?;
    Ok(change)
}

/// Fails if `path` exists: until a change starts, its file may be the only copy.
pub fn write_change(path: &Path, change: &Change) -> Result<()> {
    create_file(path, &encode_json(change), PUBLIC_MODE)
}

/// Reads a change of `current`, and validates it.
pub fn read_change(path: &Path, genesis: &Genesis, current: &EpochInfo) -> Result<Change> {
    let change = read_json(path)?;
    check_change(&change, genesis, current).map_err(|cause| Error::reject_file(path, cause))?;
    Ok(change)
}

/// A typing error that `current` has already is not refused.
fn check_change(change: &Change, genesis: &Genesis, current: &EpochInfo) -> Check {
    change.validate(genesis, current).map_err(|error| error.to_string())?;
    for (index, (entry, old_index)) in change.roster.iter().zip(change.list_old_indices(current)).enumerate()
    {
        let RosterEntry { address, transport_key, .. } = entry;
        check_transport_key(index, Some(transport_key))?;
        if old_index.is_none_or(|index| current.members[index].address != *address) {
            check_new_address(address).map_err(|cause| format!("validator {index}: {cause}"))?;
        }
    }
    let (members, entries) = (current.members.iter(), change.roster.iter());
    if check_address_spellings(members.clone().map(|member| member.address.as_str())).is_ok() {
        check_address_spellings(entries.clone().map(|entry| entry.address.as_str()))?;
    }
    if check_region_spellings(members.map(|member| member.region.as_str())).is_ok() {
        check_region_spellings(entries.map(|entry| entry.region.as_str()))?;
    }
    Ok(())
}

fn apply_setting(change: &mut Change, setting: &str) -> Check {
    let (key, text) = setting.split_once('=').ok_or("expected KEY=VALUE")?;
    let (key, text) = (key.trim(), text.trim());
    let parse_count = || text.parse::<usize>().map_err(|error| error.to_string());
    match key.strip_prefix("parameters.").or(key.strip_prefix("extended_parameters.")).unwrap_or(key) {
        "share_width" => change.share_width = parse_count()?,
        "min_attestations" => change.min_attestations = Some(parse_count()?),
        "retain_blocks" if text == "all" => change.retain_blocks = None,
        "retain_blocks" => change.retain_blocks = Some(parse_count()? as u64),
        "block_interval_ms" | "genesis_time_ms" => {
            return Err("the schedule of slots cannot change, because proofs of absence depend on it".into());
        }
        key => {
            let mut parameters = json!(change.parameters);
            let fields = parameters.as_object_mut().expect("Parameters is a struct");
            if !fields.contains_key(key) {
                let keys = Vec::from_iter(fields.keys().map(String::as_str)).join(", ");
                return Err(format!(
                    "unknown key, expected one of share_width, min_attestations, retain_blocks, {keys}"
                ));
            }
            fields[key] = serde_json::from_str(text).unwrap_or_else(|_| Value::from(text));
            change.parameters = serde_json::from_value(parameters).map_err(|error| error.to_string())?;
        }
    }
    Ok(())
}
