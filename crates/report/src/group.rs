//! Sorts runs into groups of like runs, and pools the repeats of each size and mode.
//!
//! The runs of a group differ only in size, mode, seed and length. No curve spans two groups.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use serde_json::Value;
use tiercert_types::{Level, development::CombineMode};

use crate::{
    confidence::MIN_ROUND_COUNT,
    contention::is_contended,
    format::{format_machine_count, format_number, format_range, replace_control_characters},
    network::{describe_network, get_network_key, get_network_kind},
    results::{NetworkKind, PerLevel, Percentiles, Summary},
};

/// The scenario keys that may differ within a group. The share width is compared as it ran.
const VARIABLE_KEYS: [&str; 8] = [
    "/validators",
    "/seed",
    "/duration_s",
    "/warmup_s",
    "/expect",
    "/combine/mode",
    "/combine/share_width",
    "/parameters/combine_mode",
];

pub struct Group<'a> {
    /// Counted from 1 in the order of the report, which calls a group a setup.
    pub number: usize,
    /// Ordered by mode, then by size. Never empty.
    pub points: Vec<Point<'a>>,
}

/// The repeats of one size and mode.
pub struct Point<'a> {
    pub validators: usize,
    pub mode: CombineMode,
    pub runs: Vec<&'a Summary>,
    pub round_count: usize,
    pub latency_ms: PerLevel<PooledLatency>,
}

/// Percentiles over the rounds of all repeats.
#[derive(Clone, Copy, Serialize)]
pub struct PooledLatency {
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
    /// The least and the greatest p99 of a single repeat.
    pub p99_range: [f64; 2],
    /// What a harness that drops timeouts would print. It is `None` if every round timed out.
    pub p99_without_timeouts: Option<f64>,
    pub timeout_count: usize,
}

pub fn convert_latency(latency_ms: Option<f64>) -> f64 {
    latency_ms.unwrap_or(f64::INFINITY)
}

/// Returns the upper median, or NaN if `values` is empty.
pub fn compute_median(values: impl IntoIterator<Item = f64>) -> f64 {
    let mut values: Vec<f64> = values.into_iter().collect();
    values.sort_unstable_by(f64::total_cmp);
    values.get(values.len() / 2).copied().unwrap_or(f64::NAN)
}

fn pool_latencies(runs: &[&Summary], level: Level) -> PooledLatency {
    let list_samples =
        |run: &&Summary| run.round_rows.iter().map(|round| *round.latency_ms.get(level)).collect();
    let repeats: Vec<Vec<Option<f64>>> = runs.iter().map(list_samples).collect();
    let iter_samples = || repeats.iter().flatten().copied();
    let repeat_p99s =
        repeats.iter().map(|samples| convert_latency(Percentiles::compute(samples.clone()).p99));
    let pooled = Percentiles::compute(iter_samples());
    PooledLatency {
        p50: convert_latency(pooled.p50),
        p99: convert_latency(pooled.p99),
        max: convert_latency(pooled.max),
        p99_range: repeat_p99s
            .fold([f64::INFINITY, 0.0], |[least, greatest], p99| [least.min(p99), greatest.max(p99)]),
        p99_without_timeouts: Percentiles::compute(iter_samples().filter(Option::is_some)).p99,
        timeout_count: iter_samples().filter(Option::is_none).count(),
    }
}

impl<'a> Point<'a> {
    pub fn new(runs: Vec<&'a Summary>) -> Self {
        Self {
            validators: runs[0].validators,
            mode: runs[0].mode,
            round_count: runs.iter().map(|run| run.round_rows.len()).sum(),
            latency_ms: PerLevel::from_fn(|level| pool_latencies(&runs, level)),
            runs,
        }
    }

    pub fn compute_mean(&self, get_value: impl Fn(&Summary) -> f64) -> f64 {
        self.runs.iter().map(|run| get_value(run)).sum::<f64>() / self.runs.len() as f64
    }

    pub fn find_maximum(&self, get_value: impl Fn(&Summary) -> f64) -> f64 {
        self.runs.iter().map(|run| get_value(run)).fold(0.0, f64::max)
    }

    pub fn compute_sum(&self, get_count: impl Fn(&Summary) -> u64) -> u64 {
        self.runs.iter().map(|run| get_count(run)).sum()
    }

    /// Whether its p99 is too uncertain to count.
    pub fn has_few_rounds(&self) -> bool {
        self.round_count < MIN_ROUND_COUNT
    }

    /// Returns a transaction percentile of the slowest repeat.
    pub fn find_transaction_ms(&self, select: fn(&Percentiles) -> Option<f64>) -> f64 {
        self.find_maximum(|run| convert_latency(select(&run.transactions.latency_ms)))
    }

    pub fn is_saturated(&self) -> bool {
        self.runs.iter().any(|run| run.resources.host_saturated)
    }

    pub fn is_contended(&self) -> bool {
        self.runs.iter().any(|run| is_contended(run))
    }

    /// Returns the repeat with the greatest p99 at level full, then with the slowest round.
    pub fn find_slowest_run(&self) -> &'a Summary {
        let get_key = |run: &Summary| {
            let latency = Percentiles::compute(run.round_rows.iter().map(|round| round.latency_ms.full));
            [latency.p99, latency.max].map(convert_latency)
        };
        let is_slower = |left: &Summary, right: &Summary| get_key(left) > get_key(right);
        self.runs[1..]
            .iter()
            .fold(self.runs[0], |slowest, run| if is_slower(run, slowest) { run } else { slowest })
    }

    pub fn is_emulator_bottleneck(&self) -> bool {
        self.runs.iter().filter_map(|run| run.get_emulator()).any(|emulator| emulator.is_bottleneck)
    }
}

/// Counts the hosts of the run, those without a record included.
pub fn count_hosts(run: &Summary) -> usize {
    let indices = run.hosts.iter().map(|host| &host.index).chain(&run.incomplete_hosts);
    indices.collect::<BTreeSet<_>>().len()
}

/// Returns the distinct kinds of machine in the run.
pub fn describe_machines(run: &Summary) -> String {
    let hardware = run.hosts.iter().map(|host| &host.hardware);
    let kinds: BTreeSet<_> =
        hardware.map(|kind| format!("{} cores, {}", kind.core_count, kind.cpu_model)).collect();
    Vec::from_iter(kinds).join("; ")
}

/// Returns a text that is equal for runs with equal builds, hosts, networks, share widths and scenarios, apart
/// from the scenario's `ignored_keys`.
pub fn get_setup_key(run: &Summary, ignored_keys: &[&str]) -> String {
    let mut scenario = run.scenario.clone();
    for key in VARIABLE_KEYS.iter().chain(ignored_keys) {
        let (parent, name) = key.rsplit_once('/').expect("a JSON pointer starts with a slash");
        scenario.pointer_mut(parent).and_then(Value::as_object_mut).map(|table| table.remove(name));
    }
    let hosts = (count_hosts(run), describe_machines(run), get_network_key(run));
    format!("{} {scenario} {hosts:?} {}", run.share_width, serde_json::json!(run.build))
}

pub fn group_runs(runs: &[Summary]) -> Vec<Group<'_>> {
    let mut groups: BTreeMap<_, BTreeMap<_, Vec<_>>> = BTreeMap::new();
    for run in runs {
        let group = groups.entry(get_setup_key(run, &[])).or_default();
        group.entry((run.mode, run.validators)).or_default().push(run);
    }
    let numbered = groups.into_values().zip(1..);
    numbered
        .map(|(points, number)| Group { number, points: points.into_values().map(Point::new).collect() })
        .collect()
}

impl<'a> Group<'a> {
    /// Returns one run, for the properties that all share.
    pub fn get_first_run(&self) -> &'a Summary {
        self.points[0].runs[0]
    }

    pub fn iter_runs(&self) -> impl Iterator<Item = &'a Summary> {
        self.points.iter().flat_map(|point| point.runs.iter().copied())
    }

    /// Iterates over the points of each mode.
    pub fn iter_curves(&self) -> impl Iterator<Item = &[Point<'a>]> {
        self.points.chunk_by(|left, right| left.mode == right.mode)
    }

    pub fn find_point(&self, mode: CombineMode, validators: usize) -> Option<&Point<'a>> {
        self.points.iter().find(|point| point.mode == mode && point.validators == validators)
    }

    /// Returns the distinct sizes in ascending order.
    pub fn list_sizes(&self) -> Vec<usize> {
        Vec::from_iter(self.points.iter().map(|point| point.validators).collect::<BTreeSet<_>>())
    }

    /// Returns the one or two sizes that stand for a doubling: `current` and twice that if both were run, else
    /// the largest such pair, else the two largest sizes.
    pub fn select_sizes(&self, current: usize) -> Vec<usize> {
        let sizes = self.list_sizes();
        let pairs = std::iter::once(&current).chain(sizes.iter().rev()).map(|size| vec![*size, 2 * size]);
        let pair = pairs.into_iter().find(|pair| pair.iter().all(|size| sizes.contains(size)));
        pair.unwrap_or_else(|| sizes[sizes.len().saturating_sub(2)..].to_vec())
    }

    pub fn count_hosts(&self) -> usize {
        count_hosts(self.get_first_run())
    }

    pub fn describe_build(&self) -> String {
        let build = self.get_first_run().build.as_ref();
        build.map_or("an unrecorded build of tiercert 0.2.0 or earlier".into(), |build| {
            replace_control_characters(&build.to_string())
        })
    }

    /// Returns what is known about the network beyond its delays.
    pub fn describe_network(&self) -> String {
        describe_network(&Vec::from_iter(self.iter_runs()))
    }

    /// Returns a one-line label: the scenario, the number of machines and the network.
    pub fn get_label(&self) -> String {
        let (run, layout) = (self.get_first_run(), &self.get_first_run().layout);
        let machines = format_machine_count(self.count_hosts());
        let delays = layout.links.iter().map(|link| link.2);
        let source = match get_network_kind(run) {
            NetworkKind::Injected => "injected",
            NetworkKind::Emulated => "emulated",
            NetworkKind::Real => "network",
        };
        let network = match layout.links.len() {
            0 => "one region".into(),
            1..=3 => {
                format!("{source} delay {} ms", Vec::from_iter(delays.map(format_number)).join("/"))
            }
            _ => format!("{source} delay {} ms", format_range(delays, format_number)),
        };
        replace_control_characters(&format!("{} on {machines}, {network}", run.name))
    }
}
