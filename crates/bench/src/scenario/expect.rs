//! The `[expect]` table of a scenario.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// A run fails if it is below a `min_` limit or above any other. A timeout exceeds every latency.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Expect {
    /// The slowest round at level full.
    pub max_round_ms: Option<f64>,
    pub max_full_p99_ms: Option<f64>,
    /// Rounds that were not saved before the deadline.
    pub max_timeouts: Option<f64>,
    /// The time of the last missed slot, counted from the end of the warm-up.
    pub no_missed_slot_after_s: Option<f64>,
    /// From the end of a quorum loss to the next full certificate.
    pub max_recovery_s: Option<f64>,
    /// From the end of a fault until its targets are ready and at the tip.
    pub max_catch_up_s: Option<f64>,
    /// The heights that are preliminary but not yet full.
    pub max_backlog: Option<f64>,
    /// The validators that were blamed for invalid input without a fault.
    pub max_honest_blamed: Option<f64>,
    pub max_transaction_p99_ms: Option<f64>,
    /// Completed divided by scheduled transactions.
    // Omitted while unset, so that versions without this key can read the history.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_completed_transaction_fraction: Option<f64>,
    /// This and the next cover the transactions of `load.batches`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_batch_p99_ms: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_completed_batch_fraction: Option<f64>,
    /// This and the next cover every round of every subscriber.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_subscriber_p99_ms: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_subscriber_timeouts: Option<f64>,
    /// The blocks that a fault's targets lacked, divided by the slots that passed until they were at the tip.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_catch_up_rate: Option<f64>,
    /// Missed divided by scheduled slots.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_missed_slot_fraction: Option<f64>,
    /// The full p99 of the rounds from the first timed fault or burst on, divided by that of the rounds before.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_p99_ratio: Option<f64>,
    /// From the start of a fault until its last round that is slower than normal.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_time_to_normal_s: Option<f64>,
    /// Transactions that timed out, or were refused for any reason but overload.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_failed_transactions: Option<f64>,
    /// From a transaction's scheduled time to its refusal. A transaction that timed out ranks last.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_refusal_p99_ms: Option<f64>,
    /// The payload whose proofs arrive in the measured window.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_throughput_mbit_s: Option<f64>,
    /// That throughput, divided by the best of a burst in the warm-up.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_throughput_fraction: Option<f64>,
    /// By the name of a sender: its completed divided by its scheduled transactions.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub min_completed_sender_fraction: BTreeMap<String, f64>,
    /// From the launch of the validators until every host has a saved block.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_first_saved_block_s: Option<f64>,
    /// The mean CPU time of a validator for a block, without the combining.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_mean_cpu_ms_per_block: Option<f64>,
    /// The same for the busiest validator.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_busiest_cpu_ms_per_block: Option<f64>,
    /// This and the next two are the mean counts of a validator for a block.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_messages_per_block: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_handshakes_per_block: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_signature_checks_per_block: Option<f64>,
    /// From a transaction's scheduled time to the proof that it has executed with code 0. Any other outcome ranks last.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_success_p99_ms: Option<f64>,
    /// From the approvals of each change to the first full block of its epoch.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_activation_s: Option<f64>,
    /// The peak resident memory of any validator.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_validator_rss_mb: Option<f64>,
    /// This and the next are a validator's peak in the last sixth of the window, divided by that in the second sixth.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_disk_growth_ratio: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_rss_growth_ratio: Option<f64>,
    /// Slots without a block.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_missed_slots: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub settled: Option<Settled>,
}

/// Further limits, on the rounds and transactions that are scheduled from `from_s` on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settled {
    pub from_s: f64,
    pub max_full_p50_ms: Option<f64>,
    pub max_round_ms: Option<f64>,
    pub min_completed_transaction_fraction: Option<f64>,
}
