//! Scenario files: the cluster, network, load, faults and expected limits of one run.

mod change;
mod expect;
mod fault;
mod load;
mod network;
mod source;
#[cfg(test)]
mod tests;
mod validation;

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tiercert_devnet::{ApplicationSpec, ClusterSpec, Link};
use tiercert_types::{Level, Parameters, development::CombineMode};

use self::network::{NetworkChange, is_link_between};
use crate::time::{convert_to_seconds, convert_to_us};
pub use change::Change;
pub(crate) use change::Rosters;
pub use expect::{Expect, Settled};
pub use fault::{Count, Direction, Fault, FaultKind, Group, Role, Target};
pub use load::{Burst, Load, LoadKind, Sender};
pub use network::Network;
pub use source::ScenarioError;

/// A small load is uneven among the hosts, which divide the accounts equally.
const MIN_ACCOUNT_COUNT: usize = 4000;

/// Obtain one from [`Scenario::read`] or [`Scenario::parse`], which validate it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    pub name: String,
    pub seed: u64,
    pub validators: usize,
    /// If there are any, subscribers and senders use them in place of the validators.
    pub followers: usize,
    /// Further followers that keep every block and serve no load. Every other node lists them as its archives.
    #[serde(skip_serializing_if = "is_zero")]
    pub archives: usize,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retain_blocks: Option<u64>,
    pub duration_s: f64,
    pub warmup_s: f64,
    pub block_interval_ms: u64,
    pub deadline_ms: u64,
    pub regions: Vec<Region>,
    pub network: Network,
    pub combine: Combine,
    pub parameters: Parameters,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub application: Option<Application>,
    pub load: Load,
    pub faults: Vec<Fault>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub changes: Vec<Change>,
    pub expect: Expect,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Region {
    pub name: String,
    #[serde(default = "get_default_weight")]
    pub weight: f64,
}

/// The ABCI application that every node runs as its child.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Application {
    /// `{address}`, `{port}` and `{directory}` are replaced.
    pub command: String,
    /// A CometBFT genesis, relative to the working directory.
    pub genesis: Option<PathBuf>,
}

fn is_zero(count: &usize) -> bool {
    *count == 0
}

fn get_default_weight() -> f64 {
    1.0
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Combine {
    pub share_cost_ms: f64,
    pub mode: CombineMode,
    /// Skips the calibration.
    pub share_width: Option<usize>,
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            name: "zaredo".into(),
            seed: 1,
            validators: 1000,
            followers: 0,
            archives: 0,
            retain_blocks: None,
            duration_s: 120.0,
            warmup_s: 10.0,
            block_interval_ms: 500,
            deadline_ms: 10_000,
            regions: ["a", "b", "c"].map(|name| Region { name: name.into(), weight: 1.0 }).into(),
            network: Network::default(),
            combine: Combine::default(),
            parameters: Parameters::default(),
            application: None,
            load: Load::default(),
            faults: Vec::new(),
            changes: Vec::new(),
            expect: Expect::default(),
        }
    }
}

impl Default for Combine {
    fn default() -> Self {
        Self { share_cost_ms: 5.0, mode: CombineMode::Batch, share_width: None }
    }
}

impl Scenario {
    /// Returns the number of validators that the genesis has in each region.
    pub fn get_region_sizes(&self) -> Vec<usize> {
        self.distribute_validators(self.validators)
    }

    /// Divides `validator_count` among the regions, rounded by largest remainder.
    fn distribute_validators(&self, validator_count: usize) -> Vec<usize> {
        let total_weight: f64 = self.regions.iter().map(|region| region.weight).sum();
        let quotas: Vec<f64> =
            self.regions.iter().map(|region| region.weight / total_weight * validator_count as f64).collect();
        let mut sizes: Vec<usize> = quotas.iter().map(|quota| *quota as usize).collect();
        let mut order: Vec<usize> = (0..sizes.len()).collect();
        order.sort_by(|&left, &right| quotas[right].fract().total_cmp(&quotas[left].fract()));
        for &region in order.iter().take(validator_count - sizes.iter().sum::<usize>()) {
            sizes[region] += 1;
        }
        sizes
    }

    /// Returns the region name of each validator of the genesis. The validators of a region have consecutive indices.
    pub fn assign_regions(&self) -> Vec<String> {
        let regions = self.regions.iter().zip(self.get_region_sizes());
        regions.flat_map(|(region, size)| std::iter::repeat_n(region.name.clone(), size)).collect()
    }

    /// Returns `spec` with this scenario's block interval, parameters, pruning and injected network.
    pub fn configure_cluster(&self, spec: ClusterSpec) -> ClusterSpec {
        let (parameters, network) = (self.parameters.clone(), self.network.get_injected_spec());
        let Self { block_interval_ms, retain_blocks, archives: archive_count, .. } = *self;
        ClusterSpec { block_interval_ms, parameters, network, retain_blocks, archive_count, ..spec }
    }

    /// Returns the number of nodes without keys: the followers, and then the archives.
    pub(crate) fn count_keyless_nodes(&self) -> usize {
        self.followers + self.archives
    }

    /// Returns the bound of `docs/promises.md` on the staleness of a ready validator at `level`.
    pub(crate) fn compute_staleness_bound_us(&self, level: Level) -> i64 {
        let delays_ms = 8.0 * self.parameters.max_delay_ms as f64;
        let grace_ms = self.block_interval_ms.max(500) as f64 + (delays_ms + 1300.0).max(2500.0);
        convert_to_us((grace_ms + if level == Level::Preliminary { 0.0 } else { delays_ms }) / 1e3)
    }

    /// Returns the application without its ports.
    pub fn get_application_spec(&self) -> Option<ApplicationSpec> {
        let Application { command, genesis } = self.application.clone()?;
        Some(ApplicationSpec { genesis, command, base_port: None, is_unconfined: true })
    }

    /// Returns the number of accounts of a load of transfers. An account sends one at a time, so there are enough for
    /// twice the peak rate until the deadline. If a fault halts the chain, its nonce is unknown until the fault has ended
    /// and the transfer has expired.
    pub(crate) fn count_accounts(&self) -> usize {
        let halt_s = self.faults.iter().filter_map(|fault| fault.duration_s).reduce(|sum, own| sum + own);
        let busy_s =
            2.0 * self.deadline_ms as f64 / 1e3 + halt_s.map_or(0.0, |halt_s| halt_s + self.load.expiry_s);
        let count =
            (self.load.estimate_peak_rate(|_| 1.0) * busy_s).min(2.0 * self.estimate_transaction_count());
        self.load.accounts.unwrap_or((count as usize).max(MIN_ACCOUNT_COUNT))
    }

    /// Returns the number of measured slots.
    pub fn get_round_count(&self) -> u64 {
        (convert_to_us(self.duration_s) as u64).div_ceil(self.block_interval_ms * 1000)
    }

    /// Returns the time after the warm-up by which every round and transaction has met its deadline.
    pub fn get_last_deadline_us(&self) -> i64 {
        convert_to_us(self.duration_s) + self.deadline_ms as i64 * 1000
    }

    /// Returns the time of the last measured slot.
    pub fn get_last_slot_us(&self) -> i64 {
        ((self.get_round_count() - 1) * self.block_interval_ms * 1000) as i64
    }

    /// Returns the time from the start of the warm-up to the last deadline.
    pub fn get_run_s(&self) -> f64 {
        self.warmup_s + convert_to_seconds(self.get_last_deadline_us())
    }

    /// Returns an upper estimate of the number of transactions in the whole run.
    pub fn estimate_transaction_count(&self) -> f64 {
        self.load.estimate_total(self.get_run_s(), |_| 1.0)
    }

    /// Returns the start of the first fault, burst or change that begins after the warm-up has ended.
    pub fn find_first_disturbance_s(&self) -> Option<f64> {
        let times = self.faults.iter().filter_map(|fault| fault.at_s);
        times
            .chain(self.load.bursts.iter().map(|burst| burst.at_s))
            .chain(self.changes.iter().map(|change| change.at_s))
            .filter(|&at_s| at_s > 0.0)
            .reduce(f64::min)
    }

    pub fn find_region(&self, name: &str) -> Option<usize> {
        self.regions.iter().position(|region| region.name == name)
    }

    /// Returns the one-way delay between the regions with indices `from` and `to`, without jitter.
    pub fn get_delay_ms(&self, from: usize, to: usize) -> f64 {
        self.find_link(from, to).map(|link| link.delay_ms).or(self.network.local_delay_ms).unwrap_or(0.0)
    }

    /// Returns the link between the regions with indices `from` and `to`, or `None` if they are the same.
    pub fn find_link(&self, from: usize, to: usize) -> Option<&Link> {
        let (from, to) = (&self.regions[from].name, &self.regions[to].name);
        self.network.links.iter().find(|link| is_link_between(link, from, to))
    }

    /// Iterates over the network changes that apply at `time_s` to one of the regions with indices `regions`, last first.
    pub(crate) fn iter_network_changes(
        &self,
        regions: [usize; 2],
        time_s: Option<f64>,
    ) -> impl Iterator<Item = &NetworkChange> + Clone {
        let is_listed = move |name: &String| regions.iter().any(|&index| self.regions[index].name == *name);
        let changes = self.network.changes.iter().rev();
        changes
            .filter(move |change| change.is_active_at(time_s) && change.region.as_ref().is_none_or(is_listed))
    }

    /// Returns the expected size of each region without the validators that are offline for the whole run.
    fn estimate_online_sizes(&self) -> Vec<f64> {
        let mut sizes: Vec<f64> = self.get_region_sizes().into_iter().map(|size| size as f64).collect();
        let is_lasting = |fault: &&Fault| fault.at_s.is_none() && fault.duration_s.is_none();
        let halts_validators = |fault: &&Fault| {
            fault.kind.halts_process() && matches!(fault.target.group, None | Some(Group::Leavers))
        };
        for fault in self.faults.iter().filter(is_lasting).filter(halts_validators) {
            let region = fault.target.region.as_ref().and_then(|name| self.find_region(name));
            let group = if let Some(region) = region { &mut sizes[region..=region] } else { &mut sizes[..] };
            let group_size = group.iter().sum::<f64>().max(1.0);
            let offline_count = fault.target.get_size(group_size.round() as usize, self.validators);
            group.iter_mut().for_each(|size| *size *= (1.0 - offline_count as f64 / group_size).max(0.0));
        }
        sizes
    }

    /// Returns the network-only bound on preliminary finality: the proposal, a quorum of prepare votes and a
    /// quorum of commit votes, by shortest paths, for the worst pair of proposer and observer regions.
    pub fn compute_floor_ms(&self) -> f64 {
        let sizes = self.estimate_online_sizes();
        let regions = 0..sizes.len();
        let mut delays: Vec<Vec<f64>> = regions
            .clone()
            .map(|from| regions.clone().map(|to| self.get_delay_ms(from, to)).collect())
            .collect();
        for via in regions.clone() {
            for from in regions.clone() {
                for to in regions.clone() {
                    delays[from][to] = delays[from][to].min(delays[from][via] + delays[via][to]);
                }
            }
        }
        let threshold = tiercert_types::get_threshold(self.validators) as f64;
        // Maps the time at which each region votes to the time at which each region holds t votes.
        let compute_quorum_times = |vote_times: &[f64]| -> Vec<f64> {
            let compute_time = |to: usize| {
                let mut arrivals: Vec<(f64, f64)> =
                    regions.clone().map(|from| (vote_times[from] + delays[from][to], sizes[from])).collect();
                arrivals.sort_by(|left, right| left.0.total_cmp(&right.0));
                let mut vote_count = 0.0;
                let quorum = arrivals.iter().find(|(_, size)| {
                    vote_count += size;
                    vote_count >= threshold - 1e-6
                });
                quorum.unwrap_or(&arrivals[arrivals.len() - 1]).0
            };
            regions.clone().map(compute_time).collect()
        };
        let finality_times =
            delays.iter().flat_map(|times| compute_quorum_times(&compute_quorum_times(times)));
        finality_times.fold(0.0, f64::max)
    }
}
