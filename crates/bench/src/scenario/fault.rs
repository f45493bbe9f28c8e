//! The `[[faults]]` entries of a scenario.

use serde::{Deserialize, Serialize};
use tiercert_types::get_fault_bound;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub kind: FaultKind,
    pub target: Target,
    /// Counted from the end of the warm-up. `None` stands for the cluster's start.
    pub at_s: Option<f64>,
    /// `None` makes the fault last.
    pub duration_s: Option<f64>,
    /// For `slow`.
    pub delay_ms: Option<u64>,
    /// For `forge_shares` and `stale_shares`.
    pub probability: Option<f64>,
    /// For `clock_skew`.
    pub offset_ms: Option<i64>,
    /// For `partition`.
    pub direction: Option<Direction>,
    /// For `staggered_partition`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stagger_s: Option<f64>,
    /// The start is later by a time below this, drawn from the seed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub jitter_s: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub repeat: Option<Repeat>,
}

/// The fault occurs `count` times in all, each time on the next of the validators that its target allows.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Repeat {
    pub count: u16,
    pub interval_s: f64,
}

impl Fault {
    pub fn get_occurrence_count(&self) -> usize {
        self.repeat.map_or(1, |repeat| repeat.count.into())
    }

    /// Returns the start of the occurrence with index `occurrence`, without jitter.
    pub fn get_start_s(&self, occurrence: usize) -> Option<f64> {
        Some(self.at_s? + occurrence as f64 * self.repeat.map_or(0.0, |repeat| repeat.interval_s))
    }

    /// Returns the time between the cuts of two groups of a staggered partition.
    pub fn get_stagger_s(&self) -> f64 {
        self.stagger_s.unwrap_or(2.0)
    }

    /// Whether a running, connected target may be too faulty to count towards a quorum.
    pub fn may_prevent_votes(&self) -> bool {
        match self.kind {
            FaultKind::ForgeShares | FaultKind::StaleShares => {
                self.probability.is_none_or(|probability| probability > 0.1)
            }
            FaultKind::Stop => true,
            kind => !kind.halts_process() && !kind.is_partition(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum FaultKind {
    Kill,
    Stop,
    Pause,
    Partition,
    StaggeredPartition,
    WipeDisk,
    RollbackDisk,
    DamageDisk,
    Slow,
    ForgeShares,
    StaleShares,
    Equivocate,
    CorruptCombine,
    Withhold,
    InflateActivity,
    ClockSkew,
}

impl FaultKind {
    /// Whether the target's process ends, and is restarted at the end of the fault.
    pub fn kills_process(self) -> bool {
        self == Self::Stop || self.sends_sigkill()
    }

    pub fn sends_sigkill(self) -> bool {
        self == Self::Kill || self.loses_data()
    }

    /// Whether the target's process is dead or stopped for the duration of the fault.
    pub fn halts_process(self) -> bool {
        self.kills_process() || self == Self::Pause
    }

    /// Whether the target falls behind the chain, so that its time to catch up is measured.
    pub fn requires_catch_up(self) -> bool {
        self.halts_process() || self.is_partition() || self == Self::ClockSkew
    }

    pub fn is_partition(self) -> bool {
        matches!(self, Self::Partition | Self::StaggeredPartition)
    }

    /// Whether the target loses blocks that it had stored.
    pub fn loses_data(self) -> bool {
        matches!(self, Self::WipeDisk | Self::RollbackDisk | Self::DamageDisk)
    }

    /// Whether the target sends input for which other validators may rightly blame it.
    pub fn sends_invalid_input(self) -> bool {
        matches!(
            self,
            Self::ForgeShares
                | Self::StaleShares
                | Self::Equivocate
                | Self::CorruptCombine
                | Self::InflateActivity
        )
    }
}

/// Which messages a partition drops, as its targets see them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    #[default]
    Both,
    Inbound,
    Outbound,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Target {
    /// A part of all validators, or of those in `region` or on `host`.
    pub fraction: Option<f64>,
    pub count: Option<Count>,
    pub region: Option<String>,
    /// The index of a host in the hosts file.
    pub host: Option<usize>,
    pub role: Option<Role>,
    /// The index of one validator.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub validator: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub group: Option<Group>,
    /// Narrows the target to the members of this epoch.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub epoch: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Group {
    /// The validators that are not in the genesis.
    Joiners,
    /// The validators that are not in the last epoch.
    Leavers,
    /// The nodes without keys, apart from the archives.
    Followers,
    Archives,
}

/// A number of validators. The named ones follow the size of the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(expecting = "a number of validators, \"f\" or \"f+1\"")]
pub enum Count {
    #[serde(rename = "f")]
    FaultBound,
    #[serde(rename = "f+1")]
    AboveFaultBound,
    #[serde(untagged)]
    Exact(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Leader,
    Combiner,
    Aggregator,
    Merger,
    Relay,
    /// The validators that the observers follow first.
    Observer,
}

impl Target {
    /// Returns the number of validators to select from a region, host or cluster of `group_size`.
    pub fn get_size(&self, group_size: usize, validator_count: usize) -> usize {
        match (self.count, self.fraction) {
            (Some(Count::Exact(count)), _) => count,
            (Some(Count::FaultBound), _) => get_fault_bound(validator_count),
            (Some(Count::AboveFaultBound), _) => get_fault_bound(validator_count) + 1,
            (None, Some(fraction)) => (fraction * group_size as f64).round() as usize,
            (None, None) if self.role.is_some() || self.validator.is_some() => 1,
            (None, None) => group_size,
        }
    }
}
