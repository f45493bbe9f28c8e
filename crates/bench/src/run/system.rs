//! Readings from `/proc` and the file system.

use std::{fs, ops::Range, os::unix::fs::MetadataExt, path::Path, time::Instant};

use rustix::thread::CpuSet;
use tiercert_report::results::Hardware;

use crate::history::HostUsage;

/// Totals since the start of a process.
#[derive(Clone, Copy, Default)]
pub(super) struct ProcessReading {
    pub cpu_us: u64,
    /// The time for which its threads were runnable but had no core.
    pub run_queue_wait_us: u64,
    pub peak_rss_bytes: u64,
}

/// Returns the text after the colon on the first line of the file at `path` that starts with `name`.
fn read_field(path: &str, name: &str) -> Option<String> {
    let text = fs::read_to_string(path).ok()?;
    Some(text.lines().find(|line| line.starts_with(name))?.split_once(':')?.1.trim().to_owned())
}

fn read_size_bytes(path: &str, name: &str) -> Option<u64> {
    Some(read_field(path, name)?.strip_suffix(" kB")?.parse::<u64>().ok()? * 1024)
}

fn parse_numbers(text: &str) -> Vec<u64> {
    text.split_whitespace().map(|field| field.parse().unwrap_or(0)).collect()
}

pub(super) fn read_rss_bytes(pid: u32) -> Option<u64> {
    read_size_bytes(&format!("/proc/{pid}/status"), "VmRSS")
}

/// Returns the space that is allocated to the files below `directory`. One that is deleted meanwhile counts as empty.
pub(super) fn measure_disk_bytes(directory: &Path) -> u64 {
    let measure_entry = |entry: fs::DirEntry| {
        let metadata = entry.metadata().ok()?;
        Some(if metadata.is_dir() { measure_disk_bytes(&entry.path()) } else { metadata.blocks() * 512 })
    };
    fs::read_dir(directory).into_iter().flatten().flatten().filter_map(measure_entry).sum()
}

pub(super) fn read_process(pid: u32) -> Option<ProcessReading> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let cpu_ticks: u64 = parse_numbers(stat.rsplit_once(')')?.1).get(11..13)?.iter().sum();
    let wait_times_ns = fs::read_dir(format!("/proc/{pid}/task")).ok()?.filter_map(|task| {
        parse_numbers(&fs::read_to_string(task.ok()?.path().join("schedstat")).ok()?).get(1).copied()
    });
    Some(ProcessReading {
        cpu_us: cpu_ticks * 1_000_000 / rustix::param::clock_ticks_per_second(),
        run_queue_wait_us: wait_times_ns.sum::<u64>() / 1000,
        peak_rss_bytes: read_size_bytes(&format!("/proc/{pid}/status"), "VmHWM").unwrap_or(0),
    })
}

#[derive(Clone, Copy)]
pub(super) struct HostReading {
    time: Instant,
    total_ticks: u64,
    idle_ticks: u64,
    steal_ticks: u64,
    harness_cpu_us: u64,
}

impl HostReading {
    pub fn read() -> Self {
        let allowed_cores = rustix::thread::sched_getaffinity(None).ok();
        Self::from_stat(&fs::read_to_string("/proc/stat").unwrap_or_default(), |core| {
            allowed_cores.is_none_or(|cores| core < CpuSet::MAX_CPU && cores.is_set(core))
        })
    }

    /// Counts only the cores that the run may use, since idle time on the others does not help it.
    fn from_stat(stat: &str, is_allowed: impl Fn(usize) -> bool) -> Self {
        let parse_core = |line: &str| line.strip_prefix("cpu")?.split_once(' ')?.0.parse().ok();
        let lines = stat.lines().filter(|line| parse_core(line).is_some_and(&is_allowed));
        // The fields after the label: user, nice, system, idle, iowait, irq, softirq and steal.
        let ticks = Vec::from_iter(lines.map(parse_numbers));
        let sum_fields = |range: Range<usize>| {
            ticks.iter().filter_map(|fields| fields.get(range.clone())).flatten().sum::<u64>()
        };
        Self {
            time: Instant::now(),
            total_ticks: sum_fields(1..9),
            idle_ticks: sum_fields(4..6),
            steal_ticks: sum_fields(8..9),
            harness_cpu_us: read_process(std::process::id()).unwrap_or_default().cpu_us,
        }
    }

    pub fn compute_usage_since(self, start: Self) -> HostUsage {
        let span_s = (self.time - start.time).as_secs_f64();
        let total_ticks = self.total_ticks.saturating_sub(start.total_ticks);
        let busy_ticks = total_ticks.saturating_sub(self.idle_ticks.saturating_sub(start.idle_ticks));
        HostUsage {
            span_s,
            cpu_utilization: busy_ticks as f64 / total_ticks.max(1) as f64,
            steal_fraction: (total_ticks > 0)
                .then(|| self.steal_ticks.saturating_sub(start.steal_ticks) as f64 / total_ticks as f64),
            harness_cpu_cores: self.harness_cpu_us.saturating_sub(start.harness_cpu_us) as f64 / 1e6 / span_s,
            quota_cores: tiercert_devnet::read_cpu_quota_cores(),
        }
    }
}

pub(crate) fn read_hardware() -> Hardware {
    Hardware {
        cpu_model: read_field("/proc/cpuinfo", "model name").unwrap_or_else(|| std::env::consts::ARCH.into()),
        core_count: std::thread::available_parallelism().map_or(1, usize::from),
        memory_mb: read_size_bytes("/proc/meminfo", "MemTotal").unwrap_or(0) / 1_000_000,
        kernel: rustix::system::uname().release().to_string_lossy().into_owned(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steal_time_is_reported_and_counts_as_busy() {
        let start =
            HostReading::from_stat("cpu  1 1 1 1 1 1 1 1 0 0\ncpu0 100 0 50 900 10 0 5 70 0 0", |_| true);
        let end =
            HostReading::from_stat("cpu  2 2 2 2 2 2 2 2 0 0\ncpu0 180 0 70 940 20 0 5 120 7 0", |_| true);
        let usage = end.compute_usage_since(start);
        assert_eq!((usage.cpu_utilization, usage.steal_fraction), (0.75, Some(0.25)));
        assert_eq!(HostReading::from_stat("", |_| true).compute_usage_since(start).steal_fraction, None);
    }

    #[test]
    fn idle_cores_outside_the_affinity_mask_do_not_lower_the_utilization() {
        let stat = "cpu  100 0 0 100 0 0 0 0 0 0\ncpu0 0 0 0 100 0 0 0 0 0 0\ncpu1 100 0 0 0 0 0 0 0 0 0";
        let start = HostReading::from_stat("", |_| true);
        assert_eq!(HostReading::from_stat(stat, |_| true).compute_usage_since(start).cpu_utilization, 0.5);
        assert_eq!(
            HostReading::from_stat(stat, |core| core == 1).compute_usage_since(start).cpu_utilization,
            1.0
        );
    }
}
