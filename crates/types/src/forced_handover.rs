//! What operators exchange to end an epoch that more than f lost vote logs have halted.
//!
//! Their statement determines the epoch's last block. To every other node and to clients, that is a regular handover.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Aggregate, Block, Epoch, EpochInfo, Hash, Header, Height, Parameters, Signature, Statement,
    ValidatorIndex, View,
};

/// An approval is a close vote in this view, which has no block.
pub const APPROVAL_VIEW: View = View::ZERO;
/// Starts the system data of a forced last block.
const SYSTEM_DATA_TAG: &[u8] = b"tiercert/v1/force";

/// What a log holds once its validator has reported. It casts no further vote of rules 2 to 4 in that epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LoggedReport {
    /// `None` once the log may have lost records since the report.
    pub nonce: Option<Hash>,
    /// The operator's latest choice. It binds nobody, and ends with `nonce`.
    pub endorsement: Option<ForceApproval>,
    /// The validator's only vote for a last block in this epoch.
    pub approval: Option<ForceApproval>,
}

impl LoggedReport {
    /// A log that may be old can hold an endorsement that the operator has since replaced.
    pub fn set_nonce(&mut self, nonce: Option<Hash>) {
        if std::mem::replace(&mut self.nonce, nonce) != nonce {
            self.endorsement = None;
        }
    }
}

/// The last block of a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ForceApproval {
    pub height: Height,
    pub block_hash: Hash,
}

impl ForceApproval {
    pub fn to_statement(self) -> Statement {
        Statement::Close { view: APPROVAL_VIEW, height: self.height, block_hash: self.block_hash }
    }
}

/// The certified block of the highest view that a validator holds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReportedBranch {
    /// That block, or if it is a closing block, the last block from which it descends.
    pub header: Header,
    #[serde(with = "const_hex::serde::no_prefix")]
    pub metadata: Vec<u8>,
    /// The closing blocks, by ascending height.
    pub closing_headers: Vec<Header>,
    /// The prepare proof of the highest block, or if `is_final` its preliminary certificate.
    pub certificate: Aggregate,
    pub is_final: bool,
}

impl ReportedBranch {
    pub fn get_highest_header(&self) -> &Header {
        self.closing_headers.last().unwrap_or(&self.header)
    }

    /// The statement of `certificate`.
    pub fn compute_statement(&self) -> Statement {
        let header = self.get_highest_header();
        match self.is_final {
            true => Statement::Commit { height: header.get_height(), block_hash: header.compute_hash() },
            false => Statement::Prepare { view: header.get_view(), block_hash: header.compute_hash() },
        }
    }
}

/// One validator's part of a statement.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ForceReport {
    pub chain_id: Hash,
    pub epoch: Epoch,
    pub validator: ValidatorIndex,
    pub nonce: Hash,
    /// Whether the log is neither lost nor a copy, and no commit vote that it may have cast lies above `branch`.
    pub has_current_log: bool,
    /// The hash of the next epoch, as this validator derives it from the present one.
    pub next_epoch_hash: Hash,
    /// `None` if it holds no certified block of this epoch.
    pub branch: Option<ReportedBranch>,
    pub signature: Signature,
}

impl ForceReport {
    /// Covers every field but `signature`.
    pub fn compute_digest(&self) -> Hash {
        let unsigned = Self { signature: Signature::default(), ..self.clone() };
        Hash::compute(&[
            b"tiercert/v1/report",
            &borsh::to_vec(&unsigned).expect("a vector accepts any write"),
        ])
    }
}

/// What t operators approve.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ForceStatement {
    pub reports: Vec<ForceReport>,
}

/// What a valid statement means.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForceSummary {
    /// The epoch that ends, and its last block.
    pub epoch: Epoch,
    pub height: Height,
    pub block_hash: Hash,
    /// Whether that is the last block of a regular change, whose validators then take over.
    pub completes_change: bool,
    pub fault_bound: usize,
    pub threshold: usize,
    /// The reporters with current logs, the other reporters, and the validators without a report.
    pub current: Vec<ValidatorIndex>,
    pub not_current: Vec<ValidatorIndex>,
    pub absent: Vec<ValidatorIndex>,
}

/// The system data of a forced last block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ForceData {
    reports_hash: Hash,
    /// Those of the reporters without current logs.
    nonces: Vec<Hash>,
    /// What an operator can edit in a genesis. A node whose genesis differs must derive the same next epoch.
    parameters: Parameters,
    locations: Vec<Location>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Location {
    address: String,
    host: String,
}

impl ForceData {
    pub fn new(reports: &[ForceReport], current: &EpochInfo) -> Self {
        let digests = Vec::from_iter(reports.iter().map(|report| report.compute_digest().0));
        let members = current.members.iter();
        Self {
            reports_hash: Hash::compute(&[digests.as_flattened()]),
            nonces: reports
                .iter()
                .filter(|report| !report.has_current_log)
                .map(|report| report.nonce)
                .collect(),
            parameters: current.parameters.clone(),
            locations: members
                .map(|member| Location { address: member.address.clone(), host: member.host.clone() })
                .collect(),
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        [SYSTEM_DATA_TAG, &borsh::to_vec(self).expect("a vector accepts any write")].concat()
    }

    /// A faulty proposer can put such data into any block. So it shows only that its nonces are older than `block`.
    pub fn decode(block: &Block) -> Option<Self> {
        borsh::from_slice(block.get_system_data().strip_prefix(SYSTEM_DATA_TAG)?).ok()
    }

    pub fn has_nonce(&self, nonce: &Hash) -> bool {
        self.nonces.contains(nonce)
    }

    /// Returns the epoch after `current`, with the same validators and keys.
    pub fn build_next_epoch(&self, current: &EpochInfo) -> EpochInfo {
        let mut next =
            EpochInfo { epoch: current.epoch + 1, parameters: self.parameters.clone(), ..current.clone() };
        for (member, location) in next.members.iter_mut().zip(&self.locations) {
            (member.address, member.host) = (location.address.clone(), location.host.clone());
        }
        next
    }
}
