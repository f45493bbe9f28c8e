//! Whether the validators of a run had to wait for their hosts' cores.

use crate::{format::format_percent, results::Summary};

/// A host that lost more of its CPU time to the hypervisor is contended. The quietest runs on 24
/// virtual machines lost 5 to 7%.
pub const MAX_STEAL_FRACTION: f64 = 0.1;

/// Returns the steal time of the worst host, if any host measured it.
pub fn find_steal_fraction(run: &Summary) -> Option<f64> {
    run.hosts.iter().filter_map(|host| host.steal_fraction).reduce(f64::max)
}

pub fn find_cpu_utilization(run: &Summary) -> f64 {
    run.hosts.iter().map(|host| host.cpu_utilization).fold(0.0, f64::max)
}

/// Whether a host was saturated, or lost more than [`MAX_STEAL_FRACTION`] to the hypervisor.
pub fn is_contended(run: &Summary) -> bool {
    describe_contention(&[run]).is_some()
}

/// Names the worst contention in `runs`, as in "saturated, 43% steal time".
pub fn describe_contention(runs: &[&Summary]) -> Option<String> {
    let saturation = runs.iter().any(|run| run.resources.host_saturated).then(|| "saturated".to_owned());
    let steal_fraction = runs.iter().filter_map(|run| find_steal_fraction(run)).fold(0.0, f64::max);
    let steal = (steal_fraction > MAX_STEAL_FRACTION)
        .then(|| format!("{} steal time", format_percent(steal_fraction)));
    saturation.into_iter().chain(steal).reduce(|left, right| format!("{left}, {right}"))
}
