//! The contents of `summary.json`.
//!
//! Counters are differences over the measured window, which starts at the end of the warm-up. A latency of
//! `None` is a timeout or a refusal, and ranks above every number.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiercert_types::{Hash, Level, Slot, development::CombineMode};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub name: String,
    /// It identifies the run, since each has its own chain. `None` in a summary of version 0.3.0 or earlier.
    pub chain_id: Option<Hash>,
    /// The ids of the histories from which it was computed.
    #[serde(default)]
    pub history_ids: Vec<u64>,
    /// The number of events in each of those that lacks the end of the run, by its id. A later copy can have more.
    #[serde(default)]
    pub unfinished_event_counts: BTreeMap<u64, usize>,
    /// The digest of `rounds.csv` as it was written. `None` in a summary of version 0.3.0 or earlier.
    pub rounds_sha256: Option<Hash>,
    pub validators: usize,
    pub threshold: usize,
    pub mode: CombineMode,
    /// `None` in a summary of version 0.2.0 or earlier.
    pub build: Option<Build>,
    /// `None` there too, and if no host waited for the cluster, as with `--start-at`.
    pub startup: Option<Startup>,
    pub share_width: usize,
    /// The measured serial cost of one share at `share_width`: the mean over the validators of that on their host.
    pub serial_share_cost_ms: f64,
    /// The network-only bound on preliminary finality, for the worst proposer and observer regions.
    pub floor_ms: f64,
    pub rounds: RoundCounts,
    pub latency_ms: PerLevel<Percentiles>,
    /// What a harness that drops timeouts would print as p99. It is for comparison only.
    pub p99_without_timeouts_ms: PerLevel<Option<f64>>,
    pub transactions: Transactions,
    /// The harness's own accepted transactions in the measured window, which show whether a node loses one. They add to the load.
    #[serde(default)]
    pub probe_transaction_count: usize,
    /// Its other probes in that window, each one request. `None` in a summary of version 0.5.0 or earlier.
    pub probe_request_count: Option<usize>,
    /// `None` without an application.
    pub executions: Option<Executions>,
    /// The part of `transactions` that each of the scenario's named senders sent.
    #[serde(default)]
    pub named_senders: BTreeMap<String, Transactions>,
    /// `None` without `load.batches`. `transactions` omits them.
    pub batches: Option<Batches>,
    /// `None` unless a fault, burst or change starts after the warm-up.
    pub disturbance: Option<Disturbance>,
    /// From epoch 0 on. Empty in a summary of version 0.4.0 or earlier.
    #[serde(default)]
    pub epochs: Vec<EpochSummary>,
    /// The time of the approvals of a change whose epoch had not begun by the end of the run.
    pub pending_change_time_s: Option<f64>,
    /// `None` in a summary of version 0.1.0.
    pub network: Option<NetworkSummary>,
    pub subscribers: Subscribers,
    pub combine: Combine,
    pub resources: Resources,
    /// The audited disks that hold the highest block that an observer saw as saved.
    pub saved_disk_count: usize,
    /// The broken promises.
    pub violations: Vec<Violation>,
    /// The promises that an incomplete record shows to be neither kept nor broken.
    #[serde(default)]
    pub unverified: Vec<Violation>,
    /// One entry for each limit in the scenario's `[expect]` table.
    pub expectations: Vec<Expectation>,
    /// The stages of a block in order, as the observers' validators traced them.
    pub stages: Vec<Stage>,
    /// `None` if no transaction completed, and in a summary of version 0.5.0 or earlier.
    pub transaction_trace: Option<TransactionTrace>,
    pub faults: Vec<FaultOutcome>,
    pub outages: Vec<Outage>,
    /// Validator processes that ended although the harness had not killed them.
    pub unexpected_exits: Vec<UnexpectedExit>,
    pub layout: Layout,
    pub hosts: Vec<HostSummary>,
    /// The indices of hosts whose record is absent or ends early.
    pub incomplete_hosts: Vec<usize>,
    /// The scenario as it ran, with every default and override.
    pub scenario: serde_json::Value,
    /// The rows of `rounds.csv`. They are not part of `summary.json`.
    #[serde(skip)]
    pub round_rows: Vec<Round>,
}

impl Summary {
    pub fn get_emulator(&self) -> Option<&EmulatorSummary> {
        self.network.as_ref()?.emulator.as_ref()
    }

    /// Whether the scenario starts `fault` later than the measured window. The recorded start follows the planned one,
    /// so it is positive even with `at_s = 0`.
    pub(crate) fn is_timed_fault(&self, fault: &FaultOutcome) -> bool {
        let Some(start_s) = fault.start_s.filter(|&start_s| start_s > 0.0) else { return false };
        let specs = self.scenario["faults"].as_array().into_iter().flatten();
        let mut has_immediate_start = false;
        for spec in specs.filter(|spec| spec["kind"] == fault.kind) {
            let Some(at_s) = spec["at_s"].as_f64() else { continue };
            let is_immediate = at_s <= 0.0 && spec["jitter_s"].as_f64() <= Some(0.0);
            let first_timed_s = if is_immediate {
                spec["repeat"]["interval_s"].as_f64().map(|interval_s| at_s + interval_s)
            } else {
                Some(at_s)
            };
            if first_timed_s.is_some_and(|time_s| time_s <= start_s) {
                return true;
            }
            has_immediate_start |= is_immediate;
        }
        !has_immediate_start
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EpochSummary {
    pub epoch: u64,
    pub validators: usize,
    pub first_height: u64,
    /// From the first approval of its change until every observer had its first block at level full, or 0 for epoch 0.
    pub activation_s: Option<f64>,
    /// When the harness began to submit all approvals, counted from the end of the warm-up.
    pub approval_time_s: Option<f64>,
}

/// The executable that ran the harness and the validators.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Build {
    pub version: String,
    /// It ends with `-modified` if the source differed from it. `None` for a source without a Git repository.
    pub commit: Option<String>,
    pub executable_sha256: Hash,
}

impl std::fmt::Display for Build {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let commit = self.commit.as_ref().map(|commit| format!("commit {commit}, ")).unwrap_or_default();
        write!(
            formatter,
            "tiercert {} ({commit}executable {:.12})",
            self.version,
            self.executable_sha256.to_string()
        )
    }
}

/// Times from the launch of the validators.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Startup {
    /// Until every host had a validator that reported a saved block.
    pub first_saved_block_s: f64,
    /// Until all validators but `unready_count` had been ready.
    pub ready_s: f64,
    pub unready_count: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PerLevel<T> {
    pub preliminary: T,
    pub full: T,
    pub saved: T,
}

impl<T> PerLevel<T> {
    pub fn from_fn(mut compute: impl FnMut(Level) -> T) -> Self {
        Self {
            preliminary: compute(Level::Preliminary),
            full: compute(Level::Full),
            saved: compute(Level::Saved),
        }
    }

    pub fn get(&self, level: Level) -> &T {
        match level {
            Level::Preliminary => &self.preliminary,
            Level::Full => &self.full,
            Level::Saved => &self.saved,
        }
    }
}

/// Nearest-rank percentiles. A value is `None` if it falls on a timeout, or if there is no sample.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Percentiles {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub max: Option<f64>,
}

impl Percentiles {
    /// Ranks `samples`, with each `None` above every number.
    pub fn compute(samples: impl IntoIterator<Item = Option<f64>>) -> Self {
        let mut sample_count: usize = 0;
        let mut values: Vec<f64> = samples.into_iter().inspect(|_| sample_count += 1).flatten().collect();
        let mut get_percentile = |percent: usize| {
            let index = (sample_count * percent).div_ceil(100).checked_sub(1)?;
            (index < values.len()).then(|| *values.select_nth_unstable_by(index, f64::total_cmp).1)
        };
        Self { p50: get_percentile(50), p99: get_percentile(99), max: get_percentile(100) }
    }
}

/// `scheduled = completed + timed_out`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundCounts {
    pub scheduled: u64,
    /// Rounds that were saved before the deadline.
    pub completed: u64,
    pub timed_out: u64,
    /// Slots for which no observer saw a block with that very slot.
    pub missed_slots: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Round {
    pub slot: Slot,
    /// The slot's time, counted from the end of the warm-up.
    pub time_s: f64,
    /// The height of the first block whose slot is at least `slot`.
    pub height: Option<u64>,
    pub is_missed: bool,
    pub latency_ms: PerLevel<Option<f64>>,
    /// The latency of a round that became full after its deadline.
    pub late_full_ms: Option<f64>,
}

/// `scheduled = completed + refused + timed_out`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Transactions {
    pub scheduled: u64,
    pub completed: u64,
    pub refused: u64,
    /// `refused`, by the error code of the last validator that answered, or `unreachable`.
    #[serde(default)]
    pub refusal_reasons: BTreeMap<String, u64>,
    pub timed_out: u64,
    pub latency_ms: Percentiles,
    pub p99_without_timeouts_ms: Option<f64>,
    /// Transactions that were also submitted through a second validator.
    pub duplicates: u64,
    /// From the scheduled time of a refused transaction until the last validator that was tried refused it.
    #[serde(default)]
    pub refusal_ms: Percentiles,
    /// The payload whose proofs arrived in the measured window. `None` in a summary of version 0.1.0.
    pub throughput_mbit_s: Option<f64>,
    /// The highest such rate during a burst that lies within the warm-up.
    pub best_warmup_throughput_mbit_s: Option<f64>,
}

/// The mean durations of the consecutive steps of some transactions. Their sum is the mean latency.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TransactionSteps {
    /// From the scheduled time to the next slot.
    pub next_slot_ms: f64,
    /// From there to the slot of the transaction's block.
    pub later_slots_ms: f64,
    /// Until the first observer in the sender's region has verified that block at level full.
    pub round_ms: f64,
    /// Until the sender has verified its own proof.
    pub proof_ms: f64,
}

/// Where the time of the measured transactions with a proof went. It omits refusals and timeouts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TransactionTrace {
    pub sample_count: usize,
    pub all: TransactionSteps,
    /// Those between the 45th and the 55th percentile of the latency.
    pub typical: TransactionSteps,
    /// The slowest 1%.
    pub slowest: TransactionSteps,
}

/// The transactions of the measured batches. `scheduled = completed + refused + timed_out`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Batches {
    pub scheduled: u64,
    pub completed: u64,
    pub refused: u64,
    pub refusal_reasons: BTreeMap<String, u64>,
    pub timed_out: u64,
    /// From the scheduled time of a transaction's batch until the slowest observer has its block at level full.
    pub latency_ms: Percentiles,
    /// From the scheduled time of a batch until the end of its request.
    pub answer_ms: Percentiles,
    /// The transactions whose blocks reached level full in the measured window.
    pub final_per_second: f64,
}

/// The results of the measured transactions, as proofs at level full showed them before the deadline.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Executions {
    /// Those with code 0.
    pub succeeded: u64,
    pub failed: u64,
    /// From the scheduled time to the proof of success. Every other scheduled transaction ranks last.
    pub latency_ms: Percentiles,
}

/// The rounds before and after the first fault or burst that starts after the warm-up.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Disturbance {
    pub start_s: f64,
    pub full_p99_before_ms: Option<f64>,
    pub full_p99_after_ms: Option<f64>,
    /// The longest time from the start of a fault or burst until every further round is normal: it has a block, and
    /// takes at most 1.25 times `full_p99_before_ms`. Rounds count until the end of the fault, or for a burst until
    /// the end of the run. If the last of them is not normal, they count until the next fault or burst begins, and
    /// it is `None` if that last one is not normal either.
    pub time_to_normal_s: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NetworkSummary {
    pub kind: NetworkKind,
    /// The least MTU of the routes between the validators. `None`, here and below, is neither measured nor declared.
    pub mtu: Option<Sourced<u32>>,
    /// TCP's algorithm, or those of all hosts if they differ.
    pub congestion_control: Option<Sourced<String>>,
    /// The random loss between regions. Only the emulator can measure it.
    pub loss_percent: Option<Sourced<f64>>,
    /// Of all TCP segments that the hosts sent, those to clients and within a region included.
    pub tcp_retransmission_percent: Option<f64>,
    /// Datagrams that the hosts dropped because a socket's receive buffer was full.
    pub udp_overflow_count: u64,
    pub emulator: Option<EmulatorSummary>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NetworkKind {
    /// The validators delayed their own messages, above TCP and UDP.
    Injected,
    /// The harness delayed, dropped and limited packets.
    Emulated,
    Real,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sourced<T> {
    pub value: T,
    /// If not, `value` is what the scenario declares.
    pub is_measured: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EmulatorSummary {
    /// The TCP and UDP packets that the validators sent to each other, and their size with IP headers.
    pub packet_count: u64,
    pub byte_count: u64,
    /// Those that got onto a link between two regions.
    pub cross_region_packet_count: u64,
    /// Packets dropped by `network.loss_percent`.
    pub random_drop_count: u64,
    /// Packets dropped by the full queue of a link with a rate.
    pub queue_drop_count: u64,
    /// Packets dropped only because the emulator could not keep up.
    pub overrun_drop_count: u64,
    /// The time by which packets arrived later than the emulated network would have delivered them.
    pub lateness_ms: Percentiles,
    /// Whether it dropped a packet by overrun, the p99 of its lateness is above 5 ms, or it stood still for 1 s.
    pub is_bottleneck: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Subscribers {
    pub count: u64,
    /// Finality events received, over all subscribers.
    pub events: u64,
    pub reconnections: u64,
    /// `None` without subscribers, and for a run of version 0.4.0 or earlier.
    pub rounds: Option<SubscriberRounds>,
}

/// Every round counts once for each subscriber.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SubscriberRounds {
    pub scheduled: u64,
    pub timed_out: u64,
    /// From the slot until the subscriber has the first full block with at least that slot.
    pub latency_ms: Percentiles,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Combine {
    /// Thread CPU time of all checking and merging of threshold shares, summed over the cluster.
    pub cpu_ms_per_block: f64,
    /// The most heights that were preliminary but not yet full.
    pub max_backlog: u64,
    /// The largest part of one certificate's shares that a single process checked or merged.
    pub max_share_fraction: f64,
    pub bad_shares_sent: u64,
    pub bad_shares_rejected: u64,
    pub bad_signatures_rejected: u64,
    pub shares_checked: u64,
    /// Validators that were blamed for invalid input although no fault made them send any.
    pub honest_blamed: Vec<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Resources {
    /// The mean number of cores that all validators used together.
    pub cpu_cores: f64,
    pub max_validator_rss_mb: f64,
    /// Whether [`HostSummary::is_saturated`] holds for any host.
    pub host_saturated: bool,
    pub cross_region_bytes_per_block: f64,
    /// The blocks that became full in the measured window: the divisor of every per-block figure.
    pub block_count: u64,
    pub cpu_ms_per_validator_block: f64,
    pub cpu_ms_per_validator_block_without_combine: f64,
    /// The same for the busiest validator. `None` without a block, and in a summary of version 0.2.0 or earlier.
    pub max_cpu_ms_per_validator_block_without_combine: Option<f64>,
    /// The largest ratio of the bytes that one validator sent for a block to that block's size.
    pub max_block_amplification: f64,
    /// The time that a validator's threads were runnable but waited for a core.
    pub run_queue_wait_ms_per_validator_block: f64,
    /// The mean duration of one `fdatasync`.
    pub sync_wait_ms: f64,
    pub syncs_per_validator_block: f64,
    /// This and the next two are `None` without a block, and in a summary of version 0.2.0 or earlier.
    pub messages_per_validator_block: Option<f64>,
    pub handshakes_per_validator_block: Option<f64>,
    pub signature_checks_per_validator_block: Option<f64>,
    pub view_timeouts: u64,
    pub hedges: u64,
    /// Over all validators that ran in the measured window.
    pub per_validator: Usage,
    /// Over the validators that held the role when the window started or ended. Roles rotate, so these
    /// include the time spent outside the role.
    pub per_combiner: Usage,
    pub per_aggregator: Usage,
    /// The peaks in each sixth of the window, over the validators that observers follow. Empty for a short run.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub validator_footprints: Vec<Footprint>,
    /// The same over the archives.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub archive_footprints: Vec<Footprint>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Footprint {
    /// The space that the data directory occupies.
    pub disk_mb: f64,
    pub rss_mb: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub validator_count: usize,
    pub cpu_cores: Spread,
    pub rss_mb: Spread,
    pub sent_mbit_s: Spread,
    pub disk_mb_s: Spread,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Spread {
    pub mean: f64,
    pub max: f64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    /// `P1` to `P5`, `answers`, `transactions` or `availability`.
    pub promise: String,
    pub message: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Expectation {
    pub key: String,
    pub limit: f64,
    /// `None` if the awaited event never happened.
    pub measured: Option<f64>,
    pub is_met: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stage {
    /// `received`, `prepare_sent`, `prepared`, `commit_sent`, `preliminary`, `full`, `store_sent` or `saved`.
    pub name: String,
    pub sample_count: usize,
    /// The time from the block's slot until the last of the observers' validators reached the stage.
    pub since_slot_ms: Percentiles,
    /// The time from the previous stage on the same validator, over all blocks and traced validators.
    pub duration_ms: Percentiles,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultOutcome {
    pub kind: String,
    pub target_count: usize,
    /// Those that are validators of the genesis. `None` in a summary of version 0.5.0 or earlier.
    pub genesis_target_count: Option<usize>,
    /// Counted from the end of the warm-up. `None` stands for the cluster's start.
    pub start_s: Option<f64>,
    /// `None` if the fault lasted.
    pub end_s: Option<f64>,
    /// The time from the end of the fault until all its targets were ready and at the tip.
    pub catch_up_s: Option<f64>,
    /// Whether the fault has ended, and its targets had to catch up.
    #[serde(default)]
    pub expects_catch_up: bool,
}

/// An interval in which faults and exits left fewer than t validators able to reach each other.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outage {
    pub start_s: f64,
    pub end_s: Option<f64>,
    /// The time from `start_s` until the last probed validator refused. `None` if one never did, or if
    /// none was running.
    pub refusal_s: Option<f64>,
    /// The time from `end_s` until every observer had verified a new full certificate.
    pub recovery_s: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnexpectedExit {
    pub validator: u32,
    pub time_s: f64,
    pub status: String,
    pub log_tail: String,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    pub block_interval_ms: u64,
    pub deadline_ms: u64,
    pub duration_s: f64,
    /// The number of validators in each region.
    pub regions: BTreeMap<String, usize>,
    /// The one-way delay in milliseconds for each pair of regions.
    pub links: Vec<(String, String, f64)>,
    /// Whether the validators injected the delays, as opposed to an emulated or a real network.
    pub is_delay_injected: bool,
    pub local_delay_ms: Option<f64>,
    pub validator_mbit_s: Option<f64>,
    /// The cost that the calibration aimed at, or `None` if the scenario fixed the share width.
    pub target_share_cost_ms: Option<f64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Hardware {
    pub cpu_model: String,
    pub core_count: usize,
    pub memory_mb: u64,
    pub kernel: String,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HostSummary {
    pub index: usize,
    pub validator_count: usize,
    pub hardware: Hardware,
    pub serial_share_cost_ms: f64,
    /// The part of the time of the cores in the run's affinity mask that any process used, the harness and foreign
    /// ones included, or the run's own part of its CPU quota, if that is greater.
    pub cpu_utilization: f64,
    /// The part of those cores' time that a hypervisor withheld, if it was measured. It counts as used.
    pub steal_fraction: Option<f64>,
    pub harness_cpu_cores: f64,
    /// Whether `cpu_utilization` is above 85%, so that latencies mostly measure queueing for cores.
    pub is_saturated: bool,
    /// The last correction added to this host's clock to match host 0.
    pub clock_offset_ms: f64,
    /// The difference between the largest and the smallest correction during the run.
    pub clock_drift_ms: f64,
    /// The round-trip time of the sample behind `clock_offset_ms`. Half of it bounds the error. It is `None`
    /// on host 0, and on a host that never reached host 0.
    pub clock_round_trip_ms: Option<f64>,
    /// Whether its wall clock was set during the run.
    #[serde(default)]
    pub has_clock_step: bool,
}

impl HostSummary {
    /// Whether it has ever had the time of host 0.
    pub fn is_synchronized(&self) -> bool {
        self.index == 0 || self.clock_round_trip_ms.is_some()
    }
}

/// A run that was attempted and has no results.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Failure {
    pub name: String,
    pub validators: usize,
    pub mode: CombineMode,
    /// It tells the repeats of a scenario apart.
    pub seed: Option<u64>,
    pub message: String,
    /// The broken promises. `failure.json` has only a crash during the start: the others are read from the histories,
    /// since a killed harness judges nothing.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub violations: Vec<Violation>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_use_the_nearest_rank() {
        let percentiles = Percentiles::compute((1..=200).rev().map(|value| Some(f64::from(value))));
        assert_eq!(percentiles, Percentiles { p50: Some(100.0), p99: Some(198.0), max: Some(200.0) });
    }

    #[test]
    fn timeouts_rank_above_every_latency() {
        let compute = |timeout_count| {
            Percentiles::compute((0..100).map(|index| (index >= timeout_count).then_some(5.0)))
        };
        assert_eq!(compute(1), Percentiles { p50: Some(5.0), p99: Some(5.0), max: None });
        assert_eq!(compute(2), Percentiles { p50: Some(5.0), p99: None, max: None });
        assert_eq!(Percentiles::compute([]), Percentiles::default());
    }
}
