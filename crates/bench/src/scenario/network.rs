//! The `[network]` table of a scenario.

use serde::{Deserialize, Serialize};
use tiercert_devnet::{Link, NetworkSpec};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Network {
    /// Whether this run creates the network. If not, the other keys describe a real one.
    pub inject: bool,
    /// Whether the network is created below TCP and UDP. If not, the validators delay their own messages.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub emulate_packets: bool,
    pub jitter_ms: f64,
    pub links: Vec<Link>,
    pub local_delay_ms: Option<f64>,
    pub validator_mbit_s: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mtu: Option<u16>,
    /// Of the packets between regions.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub loss_percent: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub congestion_control: Option<String>,
    /// The time in which a link with a rate sends its full queue.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub queue_ms: Option<f64>,
    /// Replaces the queue of each link with a rate by a token bucket of this size.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub policer_bucket_bytes: Option<usize>,
    /// The mean number of consecutive packets that `loss_percent` drops together.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub loss_burst_packets: Option<f64>,
    /// The upper bound of a uniform extra delay of each packet between regions, which reorders them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reorder_ms: Option<f64>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub changes: Vec<NetworkChange>,
    /// Whatever else a reader of the verdict must know about the network.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub description: Option<String>,
}

/// One `[[network.changes]]` entry. Where active entries set the same key, the last one applies.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkChange {
    /// Counted from the end of the warm-up. `None` stands for the cluster's start.
    pub at_s: Option<f64>,
    /// `None` makes the change last.
    pub duration_s: Option<f64>,
    /// Limits the change to this region's validators, and to the paths to and from it.
    pub region: Option<String>,
    pub validator_mbit_s: Option<f64>,
    pub extra_delay_ms: Option<f64>,
    pub loss_percent: Option<f64>,
    pub udp_delay_ms: Option<f64>,
    pub udp_mtu: Option<u16>,
}

impl NetworkChange {
    pub fn get_end_s(&self) -> Option<f64> {
        Some(self.at_s? + self.duration_s?)
    }

    /// `time_s` is `None` before the end of the warm-up.
    pub fn is_active_at(&self, time_s: Option<f64>) -> bool {
        self.at_s <= time_s && self.get_end_s().is_none_or(|end_s| time_s < Some(end_s))
    }
}

pub(super) fn is_link_between(link: &Link, first: &str, second: &str) -> bool {
    link.between == [first, second] || link.between == [second, first]
}

impl Default for Network {
    fn default() -> Self {
        let links = [(["a", "b"], 20.0), (["a", "c"], 80.0), (["b", "c"], 150.0)]
            .map(|(between, delay_ms)| Link { between: between.map(String::from), delay_ms, mbit_s: None });
        Self {
            inject: true,
            emulate_packets: false,
            jitter_ms: 2.0,
            links: links.into(),
            local_delay_ms: None,
            validator_mbit_s: None,
            mtu: None,
            loss_percent: None,
            congestion_control: None,
            queue_ms: None,
            policer_bucket_bytes: None,
            loss_burst_packets: None,
            reorder_ms: None,
            changes: Vec::new(),
            description: None,
        }
    }
}

impl Network {
    /// Whether a run starts the packet emulator.
    pub fn is_emulated(&self) -> bool {
        self.inject && self.emulate_packets
    }

    /// Returns the times after the warm-up at which an entry of `changes` starts or ends, in order.
    pub fn list_change_times_s(&self) -> Vec<f64> {
        let mut times_s = Vec::from_iter(
            self.changes.iter().flat_map(|change| [change.at_s, change.get_end_s()]).flatten(),
        );
        times_s.sort_by(f64::total_cmp);
        times_s
    }

    /// Returns what the validators inject if no emulator runs.
    pub fn get_injected_spec(&self) -> NetworkSpec {
        let Self { jitter_ms, ref links, local_delay_ms, validator_mbit_s, .. } = *self;
        match self.inject {
            true => NetworkSpec {
                links: links.clone(),
                local_delay_ms,
                jitter_ms,
                validator_mbit_s,
                has_emulator: false,
            },
            false => NetworkSpec { validator_mbit_s, ..NetworkSpec::default() },
        }
    }
}
