//! Baselines, injected faults and measurements. A node accepts the first two only on a development network.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Epoch, Slot};

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum CombineMode {
    /// Sharded, pipelined and batch-verified.
    #[default]
    Batch,
    /// Sharded and pipelined. Every share pays the whole serial check.
    Individual,
    /// Baseline: one fixed combiner, one thread, one height at a time, no backpressure.
    Serial,
    /// Baseline: a failed batch is repeated with one share left out at a time, then checked share by share.
    NaiveRetry,
}

impl CombineMode {
    pub fn is_baseline(self) -> bool {
        matches!(self, Self::Serial | Self::NaiveRetry)
    }
}

/// The start of a transport key. The whole keys of the largest set would exceed the limit on a request.
pub type KeyPrefix = crate::ByteArray<8>;

pub fn get_key_prefix(key: &crate::TransportKey) -> KeyPrefix {
    crate::ByteArray(key.0.as_chunks().0[0])
}

/// The faults that one validator exhibits. The default is a correct validator.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// Peers to which every message is silently dropped. Set on one side only, the partition is one-way.
    pub blocked_peers: Vec<u32>,
    /// The same for the peers whose transport keys start with these bytes. Unlike an index, a key holds in every epoch.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[cfg_attr(feature = "openapi", schema(value_type = Vec<String>))]
    pub blocked_keys: Vec<KeyPrefix>,
    /// Added to every message sent.
    pub delay_ms: u64,
    /// Added to the wall clock.
    pub clock_offset_us: i64,
    pub forge_probability: f64,
    pub stale_probability: f64,
    pub equivocate: bool,
    pub corrupt_combine: bool,
    pub withhold: bool,
    /// As an aggregator, claims that every validator has voted.
    pub inflate_activity: bool,
}

/// The wide-area network that one validator emulates for what it sends. The default adds nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Shaping {
    /// The one-way delay by destination region, the validator's own included. A missing region has none.
    pub region_delays_ms: BTreeMap<String, f64>,
    /// The upper bound of a uniform extra delay, drawn for each message. Each link stays in order.
    pub jitter_ms: f64,
    /// A cap on the rate at which the validator sends, to all peers together.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mbit_s: Option<f64>,
}

/// The roles as one validator sees them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct RoleAssignment {
    pub view: u64,
    /// The proposers of `view` and of the next views, if none is skipped.
    pub proposers: Vec<u32>,
    pub aggregators: Vec<u32>,
    pub combiners: Vec<u32>,
    pub mergers: Vec<u32>,
    /// The relays of the regions, in the order of their stripes.
    #[serde(default)]
    pub relays: Vec<u32>,
}

/// Counters since the start of the process, and maxima since then or since `DELETE /v1/development/maxima`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default)]
pub struct Statistics {
    pub view: u64,
    pub view_timeouts: u64,
    /// Votes and shares that were sent again because their certificate was late.
    pub hedges: u64,
    /// Thread CPU time of all checking and merging of threshold shares.
    pub combine_cpu_us: u64,
    /// The most heights that were preliminary but not yet full.
    pub max_backlog: u64,
    /// The most shares of one certificate that this process checked or merged, divided by the threshold. The
    /// check of its own share does not count.
    pub max_share_fraction: f64,
    pub shares_checked: u64,
    /// Verifications of a certificate, a proposal or a batch of votes.
    pub signature_checks: u64,
    pub bad_shares_sent: u64,
    /// Equal to the number of bad shares that this process found.
    pub bad_shares_rejected: u64,
    pub bad_signatures_rejected: u64,
    /// Every validator to which an invalid input was traced.
    pub blamed: Vec<u32>,
    /// The invalid threshold shares that this process found, by sender.
    #[cfg_attr(feature = "openapi", schema(value_type = BTreeMap<String, u64>))]
    pub invalid_share_counts: BTreeMap<u32, u64>,
    /// The invalid inputs that this process found, by sender.
    #[cfg_attr(feature = "openapi", schema(value_type = BTreeMap<String, u64>))]
    pub invalid_input_counts: BTreeMap<u32, u64>,
    pub quorum_losses: u64,
    pub quorum_recoveries: u64,
    /// Handshakes that failed because the peer has another genesis.
    pub foreign_chain_handshakes: u64,
    /// Handshakes that failed because the peer has another peer protocol version.
    pub other_version_handshakes: u64,
    /// The validators whose key was seen in two processes.
    pub duplicate_key_validators: Vec<u32>,
    pub pool_transactions: u64,
    pub connections: u64,
    /// Peer connections that were opened, in either direction.
    pub handshakes: u64,
    /// Messages handed to the network, one for each recipient.
    pub messages_sent: u64,
    pub bytes_sent: u64,
    pub cross_region_bytes_sent: u64,
    /// Only the metrics show it.
    #[serde(skip)]
    pub transport: TransportStatistics,
    /// Only the metrics show it.
    #[serde(skip)]
    pub lane: LaneStatistics,
    /// Only the metrics show it, and only on a follower.
    #[serde(skip)]
    pub follower: Option<FollowerStatistics>,
    /// The largest ratio of the stripe bytes sent for one block to its size, among blocks of at least 8 data stripes.
    pub max_block_amplification: f64,
    pub disk_bytes_written: u64,
    pub syncs: u64,
    pub sync_wait_us: u64,
}

/// The lane whose source this validator is. The counters start again with each epoch.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct LaneStatistics {
    /// Both are false unless transactions have lately arrived.
    pub is_offering: bool,
    pub is_batching: bool,
    pub is_limited: bool,
    pub window_bytes: u64,
    /// The time until a quorum had acknowledged the latest batch.
    pub round_trip_us: u64,
    pub received_transactions: u64,
    pub batches: u64,
    pub limited_batches: u64,
    /// The final blocks that lacked a transaction which the fastest path would have brought to their proposer by the slot.
    pub missed_slots: u64,
    /// Those transactions, once for each such block.
    pub missed_transactions: u64,
}

/// The paths to the connected validators.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TransportStatistics {
    pub paths: Vec<PeerPath>,
    /// The validators in other regions whose path has settled on TCP.
    pub fallback_validators: Vec<u32>,
    /// The validators with other genesis `parameters`.
    pub other_parameter_validators: Vec<u32>,
    pub datagram_fallbacks: u64,
    pub datagram_repairs: u64,
    pub pacing_bytes_per_second: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PeerPath {
    pub peer: u32,
    pub uses_datagrams: bool,
    pub round_trip_us: u64,
}

impl Statistics {
    pub fn reset_maxima(&mut self) {
        (self.max_backlog, self.max_share_fraction, self.max_block_amplification) = (0, 0.0, 0.0);
    }
}

/// When one validator reached each stage of one block, in microseconds after the block's slot time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct BlockTrace {
    pub height: u64,
    pub slot: Slot,
    pub proposer: u32,
    /// The arrival of the signed header, with the first stripe.
    pub proposal_us: Option<i64>,
    /// The body is complete and valid.
    pub received_us: Option<i64>,
    pub prepare_sent_us: Option<i64>,
    pub prepared_us: Option<i64>,
    pub commit_sent_us: Option<i64>,
    pub preliminary_us: Option<i64>,
    pub full_us: Option<i64>,
    pub store_sent_us: Option<i64>,
    pub saved_us: Option<i64>,
}

/// Upstreams are numbered as in the configuration.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FollowerStatistics {
    /// The upstream that serves the stream.
    pub current_upstream: usize,
    /// By upstream, the streams that have ended for any reason, and those that were invalid.
    pub failure_counts: Vec<u64>,
    pub invalid_counts: Vec<u64>,
    pub received_bytes: u64,
}

/// The response of `GET /v1/development/diagnostics`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Diagnostics {
    /// The epoch whose validator indices the other fields have.
    #[serde(default)]
    pub epoch: Epoch,
    pub statistics: Statistics,
    pub roles: RoleAssignment,
    /// The 64 most recent heights.
    pub traces: Vec<BlockTrace>,
}
