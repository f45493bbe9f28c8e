//! The values of an epoch from which limits and timeouts derive, and that peers compare.

use std::collections::HashMap;

use bytes::{Buf, BufMut};
use tiercert_types::{Epoch, EpochInfo, Hash};

/// The settings on which validators must agree, and that the chain id does not cover.
const PARAMETER_NAMES: [&str; PARAMETER_COUNT] = [
    "combine_mode",
    "max_block_bytes",
    "shard_size",
    "redundancy",
    "stripe_bytes",
    "global_merge",
    "max_delay_ms",
    "max_transactions_per_second",
    "the digest of the initial hosts",
];
pub const PARAMETER_COUNT: usize = 9;

/// What a process announces on each connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ParameterValues {
    pub epoch: Epoch,
    /// In the order of `PARAMETER_NAMES`.
    pub values: [u64; PARAMETER_COUNT],
}

impl ParameterValues {
    /// Values of different epochs may differ.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        self.epoch == other.epoch && self.values != other.values
    }

    pub fn describe_differences(&self, peer: &Self) -> String {
        let pairs = PARAMETER_NAMES.into_iter().zip(self.values.into_iter().zip(peer.values));
        let differences = pairs
            .filter(|(_, (own, other))| own != other)
            .map(|(name, (own, other))| format!("{name} is {other} there and {own} here"));
        Vec::from_iter(differences).join(", ")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EpochSettings {
    pub(crate) parameters: ParameterValues,
    pub(crate) max_delay_ms: u64,
    /// The size of the largest messages under the epoch's parameters. It sizes the queues, which have
    /// additional space for a few messages of up to `max_message_bytes`.
    pub usual_message_bytes: usize,
}

impl EpochSettings {
    pub fn new(info: &EpochInfo, usual_message_bytes: usize) -> Self {
        let parameters = &info.parameters;
        let values = [
            parameters.combine_mode as u64,
            parameters.max_block_bytes as u64,
            parameters.shard_size as u64,
            parameters.redundancy as u64,
            parameters.stripe_bytes as u64,
            parameters.global_merge.into(),
            parameters.max_delay_ms,
            parameters.max_transactions_per_second,
            compute_host_digest(info),
        ];
        Self {
            parameters: ParameterValues { epoch: info.epoch, values },
            max_delay_ms: parameters.max_delay_ms,
            usual_message_bytes,
        }
    }
}

/// Covers which validators share a host, and not the names of the hosts.
fn compute_host_digest(info: &EpochInfo) -> u64 {
    let (mut first_indices, mut bytes) = (HashMap::new(), Vec::new());
    for (index, member) in (0..).zip(&info.members) {
        bytes.put_u32(*first_indices.entry(&member.host).or_insert(index));
    }
    Hash::compute(&[&bytes]).0.as_slice().get_u64()
}
