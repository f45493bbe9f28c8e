//! The difference between a change and the current epoch, which an operator reads before approving it.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use serde::Serialize;
use serde_json::{Value, json};
use tiercert_types::{Epoch, EpochInfo, Hash, Member, PublicKey, get_fault_bound, get_threshold};

use crate::change::{Change, KeyAction};

/// Its `Display` form is the text for a terminal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ChangeSummary {
    pub change_id: Hash,
    pub epoch: Epoch,
    pub sequence: u64,
    pub old_validator_count: usize,
    pub validator_count: usize,
    pub key_action: KeyAction,
    pub min_attestations: usize,
    pub joiners: Vec<MemberSummary>,
    /// With their indices in the current epoch.
    pub leavers: Vec<MemberSummary>,
    /// How many of the remaining validators get another index.
    pub renumbered_count: usize,
    /// Of the settings, and of the remaining validators.
    pub differences: Vec<Difference>,
    pub regions: Vec<RegionMargin>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct MemberSummary {
    pub index: usize,
    pub name: String,
    pub region: String,
    pub address: String,
    pub vote_key: PublicKey,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Difference {
    pub key: String,
    pub old: Value,
    pub new: Value,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RegionMargin {
    pub region: String,
    pub validator_count: usize,
    /// The validators outside the region, minus t. If it is negative, the loss of the region halts the chain.
    pub margin: isize,
}

impl RegionMargin {
    /// `regions` has the region of each validator.
    pub fn compute_all<'a>(regions: impl ExactSizeIterator<Item = &'a str>) -> Vec<Self> {
        let (fault_bound, mut counts) = (get_fault_bound(regions.len()), BTreeMap::new());
        regions.for_each(|region| *counts.entry(region).or_insert(0) += 1);
        let compute_margin = |(region, validator_count): (&str, usize)| Self {
            region: region.into(),
            validator_count,
            margin: fault_bound as isize - validator_count as isize,
        };
        counts.into_iter().map(compute_margin).collect()
    }

    /// Returns a warning if the region holds more than f validators.
    pub fn format_warning(&self) -> Option<String> {
        let Self { region, validator_count, margin } = self;
        let fault_bound = validator_count.saturating_add_signed(*margin);
        (*margin < 0).then(|| {
            format!("region {region:?} holds {validator_count} validators, more than f = {fault_bound}: its loss halts the chain")
        })
    }
}

fn summarize_member((index, member): (usize, &Member)) -> MemberSummary {
    let Member { name, region, address, vote_key, .. } = member.clone();
    MemberSummary { index, name, region, address, vote_key }
}

/// Compares the fields of two JSON objects.
fn list_differences(key_prefix: &str, [old, new]: [Value; 2]) -> Vec<Difference> {
    let keys = BTreeSet::from_iter(
        [&old, &new].into_iter().filter_map(Value::as_object).flat_map(|fields| fields.keys()),
    );
    let changed_keys = keys.into_iter().filter(|&key| old[key] != new[key]);
    changed_keys
        .map(|key| Difference {
            key: format!("{key_prefix}{key}"),
            old: old[key].clone(),
            new: new[key].clone(),
        })
        .collect()
}

impl ChangeSummary {
    /// `change` must be valid.
    pub fn new(change: &Change, current: &EpochInfo) -> Self {
        let (next, old_indices) = (change.draft_next_epoch(current), change.list_old_indices(current));
        let get_settings = |info: &EpochInfo| {
            json!({
                "protocol_version": info.protocol_version,
                "share_width": info.share_width,
                "retain_blocks": info.retain_blocks,
            })
        };
        let get_fields = |Member { name, region, address, transport_key, encryption_key, .. }: &Member| {
            json!({
                "name": name,
                "region": region,
                "address": address,
                "transport_key": transport_key,
                "encryption_key": encryption_key,
            })
        };
        let mut differences = list_differences("", [current, &next].map(get_settings));
        differences.extend(list_differences("", [current, &next].map(|info| json!(info.parameters))));
        let (mut joiners, mut leavers) =
            (Vec::new(), BTreeMap::from_iter(current.members.iter().enumerate()));
        let mut renumbered_count = 0;
        for (index, member) in next.members.iter().enumerate() {
            let Some((old_index, old_member)) =
                old_indices[index].and_then(|index| leavers.remove_entry(&index.as_usize()))
            else {
                joiners.push(summarize_member((index, member)));
                continue;
            };
            renumbered_count += usize::from(old_index != index);
            differences.extend(list_differences(
                &format!("validators[{index}]."),
                [old_member, member].map(get_fields),
            ));
        }
        Self {
            change_id: change.compute_id(),
            epoch: change.epoch,
            sequence: change.sequence,
            old_validator_count: current.members.len(),
            validator_count: next.members.len(),
            key_action: change.get_key_action(current),
            min_attestations: change.get_min_attestations(current),
            joiners,
            leavers: leavers.into_iter().map(summarize_member).collect(),
            renumbered_count,
            differences,
            regions: RegionMargin::compute_all(next.members.iter().map(|member| member.region.as_str())),
        }
    }

    /// Returns the ways in which fewer than f+1 faults, or the loss of one region, can halt the next epoch.
    pub fn list_warnings(&self) -> Vec<String> {
        let Self { min_attestations, validator_count, .. } = *self;
        let has_risk = self.key_action != KeyAction::KeepShares && min_attestations < validator_count;
        let absence_warning = has_risk.then(|| {
            format!(
                "min_attestations is {min_attestations} of {validator_count}: a validator that does not attest may get no \
                 share, so full certificates are certain to survive only {} faults, not f = {}",
                min_attestations - get_threshold(validator_count),
                get_fault_bound(validator_count)
            )
        });
        self.regions.iter().filter_map(RegionMargin::format_warning).chain(absence_warning).collect()
    }
}

impl fmt::Display for MemberSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { index, name, region, address, vote_key } = self;
        let name = if name.is_empty() { String::new() } else { format!(" {name:?}") };
        write!(formatter, "validator {index}{name} at {address} in {region:?}, vote key {vote_key:.32}")
    }
}

impl fmt::Display for ChangeSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            change_id, epoch, sequence, old_validator_count, validator_count, min_attestations, ..
        } = *self;
        let [old_threshold, threshold] = [old_validator_count, validator_count].map(get_threshold);
        let keys = match self.key_action {
            KeyAction::KeepShares => "the group key and the shares stay",
            KeyAction::Reshare => "new shares of the same group key",
            KeyAction::NewGroupKey => {
                "a new group key, which every verifier with only the group key must install"
            }
        };
        writeln!(formatter, "Change {change_id} ends epoch {epoch} (sequence {sequence}).")?;
        writeln!(
            formatter,
            "Validators: {old_validator_count} -> {validator_count}, threshold {old_threshold} -> {threshold}"
        )?;
        write!(formatter, "Keys: {keys}\nAttestations: at least {min_attestations} of {validator_count}")?;
        self.joiners.iter().try_for_each(|member| write!(formatter, "\nJoins: {member}"))?;
        self.leavers.iter().try_for_each(|member| write!(formatter, "\nLeaves: {member}"))?;
        if self.renumbered_count > 0 {
            write!(formatter, "\nValidators with a new index: {}", self.renumbered_count)?;
        }
        // A genesis has no encryption keys, so the first change lists one for each validator.
        let (first_keys, differences): (Vec<_>, Vec<_>) = self
            .differences
            .iter()
            .partition(|own| own.key.ends_with(".encryption_key") && own.old.is_null());
        if !first_keys.is_empty() {
            write!(formatter, "\nValidators with their first encryption key: {}", first_keys.len())?;
        }
        for Difference { key, old, new } in differences {
            write!(formatter, "\n{key}: {old} -> {new}")?;
        }
        self.regions.iter().try_for_each(|RegionMargin { region, margin, .. }| {
            write!(formatter, "\nMargin after the loss of {region:?}: {margin}")
        })
    }
}
