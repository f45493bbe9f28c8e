//! A change, as operators exchange and sign it, and its validation.

use std::collections::HashMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tiercert_crypto::{
    ceremony::{EVALUATION_BYTES, Layout, Sharing},
    verify_possession,
};
use tiercert_types::{
    Epoch, EpochInfo, FIRST_PROTOCOL_VERSION, Genesis, Hash, Member, Parameters, ValidatorIndex,
    get_fault_bound, get_threshold,
    rules::{
        Check, check_parameters, check_range, check_region_count, check_retention, check_set_size,
        check_unique,
    },
};

use crate::{
    fragments::{FRAGMENT_BYTES, Fragments, encode_value, hash_value},
    roster::RosterEntry,
};

/// The hashes of a dealing's fragments must fit in one chunk.
const MAX_DEALING_BYTES: usize = 1024 * FRAGMENT_BYTES;
/// Every node stores the f+1 dealings. This admits 4,000 validators at share width 1, and 2,000 at width 6.
const MAX_CEREMONY_BYTES: usize = 4 << 30;
/// One fragment and the hashes of all must fit in one chunk. The largest roster has about 3 MB.
const MAX_CONTENT_BYTES: usize = 200 * FRAGMENT_BYTES;

/// Why a change or an approval is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ChangeError(pub(crate) String);

/// What a change does to the threshold key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyAction {
    KeepShares,
    /// New shares of the same group key.
    Reshare,
    NewGroupKey,
}

/// The complete description of the next epoch, without its threshold keys. Its file is its JSON form.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Change {
    pub chain_id: Hash,
    /// The epoch that the change ends, whose validators approve it.
    pub epoch: Epoch,
    /// A change replaces those of its epoch with a lower sequence number.
    pub sequence: u64,
    pub protocol_version: u32,
    pub share_width: usize,
    pub new_group_key: bool,
    /// Deals new shares even if the vote keys, their order and `share_width` stay.
    pub refresh_shares: bool,
    /// How many validators of the new set must attest. See [`Change::get_min_attestations`].
    pub min_attestations: Option<usize>,
    pub parameters: Parameters,
    /// The number of recent blocks that every validator keeps. If absent, validators keep all blocks.
    pub retain_blocks: Option<u64>,
    /// By validator index in the next epoch.
    pub roster: Vec<RosterEntry>,
}

pub(crate) fn compute_change_id(fragment_hashes: &[Hash]) -> Hash {
    hash_value("content", &fragment_hashes)
}

impl Change {
    /// Returns the change that repeats `current`.
    pub fn new(chain_id: Hash, current: &EpochInfo, sequence: u64) -> Self {
        Self {
            chain_id,
            epoch: current.epoch,
            sequence,
            protocol_version: current.protocol_version,
            share_width: current.share_width,
            new_group_key: false,
            refresh_shares: false,
            min_attestations: None,
            parameters: current.parameters.clone(),
            retain_blocks: current.retain_blocks,
            roster: current.members.iter().map(RosterEntry::from).collect(),
        }
    }

    /// Returns the digest of all fields, which approvals sign.
    pub fn compute_id(&self) -> Hash {
        compute_change_id(&self.to_fragments().hashes)
    }

    /// A faulty dealer can deny its share to each member that does not attest, and f' faulty attesters can withhold
    /// theirs. So with new shares, only the default of n' leaves t' usable ones. Otherwise the default is n' - f'/4.
    pub fn get_min_attestations(&self, current: &EpochInfo) -> usize {
        let keeps_shares = self.get_key_action(current) == KeyAction::KeepShares;
        let absent_count = if keeps_shares { get_fault_bound(self.roster.len()) / 4 } else { 0 };
        self.min_attestations.unwrap_or(self.roster.len() - absent_count)
    }

    pub fn get_key_action(&self, current: &EpochInfo) -> KeyAction {
        let vote_keys = self.roster.iter().map(|entry| &entry.vote_key);
        let has_same_keys = vote_keys.eq(current.members.iter().map(|member| &member.vote_key));
        if self.new_group_key {
            KeyAction::NewGroupKey
        } else if has_same_keys && self.share_width == current.share_width && !self.refresh_shares {
            KeyAction::KeepShares
        } else {
            KeyAction::Reshare
        }
    }

    /// Returns the index in `current` of each entry of the roster, or `None` for a joiner.
    pub fn list_old_indices(&self, current: &EpochInfo) -> Vec<Option<ValidatorIndex>> {
        let indices: HashMap<_, _> = current.members.iter().map(|member| &member.vote_key).zip(0..).collect();
        self.roster.iter().map(|entry| indices.get(&entry.vote_key).copied().map(ValidatorIndex)).collect()
    }

    /// Checks every field, and verifies every proof and signature. A joiner takes about 2 ms of CPU time.
    pub fn validate(&self, genesis: &Genesis, current: &EpochInfo) -> Result<(), ChangeError> {
        self.check_fields(&genesis.chain_id, genesis.development, current)
            .and_then(|()| {
                check_retention(self.retain_blocks, genesis.block_interval_ms, genesis.development)
            })
            .and_then(|()| self.verify_roster())
            .map_err(ChangeError)
    }

    /// The checks without curve arithmetic. All nodes must get the same result, so it reads no address or parameter
    /// of `current`: an operator may edit those in the genesis.
    pub(crate) fn check_fields(&self, chain_id: &Hash, is_development: bool, current: &EpochInfo) -> Check {
        if self.chain_id != *chain_id {
            return Err(format!("chain_id is {}, but this is chain {chain_id}", self.chain_id));
        }
        if self.epoch != current.epoch {
            return Err(format!("epoch is {}, but the chain is in epoch {}", self.epoch, current.epoch));
        }
        let validator_count = self.roster.len();
        check_range("sequence", self.sequence, 1..=u64::MAX)?;
        check_range("protocol_version", self.protocol_version, FIRST_PROTOCOL_VERSION..=u32::MAX)?;
        check_set_size(validator_count, self.share_width)?;
        check_range(
            "min_attestations",
            self.get_min_attestations(current),
            get_threshold(validator_count)..=validator_count,
        )?;
        check_parameters(&self.parameters, is_development)?;
        self.check_roster(current)?;
        if let Some(layout) = self.get_layout(current) {
            let dealing_bytes = layout.count_evaluations() * EVALUATION_BYTES;
            let max_bytes = MAX_DEALING_BYTES.min(MAX_CEREMONY_BYTES / (current.get_fault_bound() + 1));
            if dealing_bytes > max_bytes {
                return Err(format!(
                    "each dealing would have {dealing_bytes} bytes, but the limit is {max_bytes}: lower share_width, \
                     or set new_group_key"
                ));
            }
        }
        check_range("the encoded size of the change", encode_value(self).len(), 1..=MAX_CONTENT_BYTES)
    }

    fn check_roster(&self, current: &EpochInfo) -> Check {
        for (index, (entry, old_index)) in self.roster.iter().zip(self.list_old_indices(current)).enumerate()
        {
            entry.check_labels().map_err(|cause| format!("validator {index}: {cause}"))?;
            if old_index.is_none() && (entry.signature.is_none() || entry.proof_of_possession.is_none()) {
                return Err(format!(
                    "validator {index} is no present member, so it needs a proof_of_possession and a signature"
                ));
            }
        }
        let entries = self.roster.iter();
        check_unique("vote_key", entries.clone().map(|entry| Some(entry.vote_key)))?;
        check_unique("transport_key", entries.clone().map(|entry| Some(entry.transport_key)))?;
        check_unique("address", entries.clone().map(|entry| Some(entry.address.to_ascii_lowercase())))?;
        check_region_count(entries.map(|entry| entry.region.as_str()))
    }

    fn verify_roster(&self) -> Check {
        let get_claim = |entry: &RosterEntry| Some((entry.vote_key, entry.proof_of_possession?));
        let are_all_possessed =
            verify_possession(&Vec::from_iter(self.roster.iter().filter_map(get_claim))).is_ok();
        for (index, entry) in self.roster.iter().enumerate() {
            if !are_all_possessed && verify_possession(get_claim(entry).as_slice()).is_err() {
                return Err(tiercert_crypto::Error::InvalidPossession(index).to_string());
            }
            entry.verify_signature().map_err(|cause| format!("validator {index}: {cause}"))?;
        }
        Ok(())
    }

    /// Returns `None` if the change keeps the shares.
    pub(crate) fn get_layout(&self, current: &EpochInfo) -> Option<Layout> {
        let old = Sharing { validator_count: current.members.len(), share_width: current.share_width };
        let new = Sharing { validator_count: self.roster.len(), share_width: self.share_width };
        match self.get_key_action(current) {
            KeyAction::KeepShares => None,
            KeyAction::Reshare => Some(Layout { old: Some(old), new }),
            KeyAction::NewGroupKey => Some(Layout { old: None, new }),
        }
    }

    /// Returns the next epoch with the threshold keys of `current`. A present member keeps the name and the
    /// encryption key that its entry omits.
    pub(crate) fn draft_next_epoch(&self, current: &EpochInfo) -> EpochInfo {
        let create_member = |(entry, old_index): (&RosterEntry, Option<ValidatorIndex>)| {
            let old_member = old_index.map(|index| current.members[index].clone()).unwrap_or_default();
            Member {
                name: if entry.name.is_empty() { old_member.name } else { entry.name.clone() },
                region: entry.region.clone(),
                address: entry.address.clone(),
                host: entry.address.rsplit_once(':').map_or("", |(host, _)| host).into(),
                vote_key: entry.vote_key,
                transport_key: entry.transport_key,
                encryption_key: entry.encryption_key.or(old_member.encryption_key),
                share_keys: old_member.share_keys,
            }
        };
        EpochInfo {
            protocol_version: self.protocol_version,
            epoch: self.epoch + 1,
            share_width: self.share_width,
            group_key: current.group_key,
            parameters: self.parameters.clone(),
            retain_blocks: self.retain_blocks,
            members: self.roster.iter().zip(self.list_old_indices(current)).map(create_member).collect(),
        }
    }

    pub(crate) fn to_fragments(&self) -> Fragments {
        Fragments::new(encode_value(self))
    }
}
