//! Refuses a cluster that this machine cannot hold, before anything is written or started.
//!
//! A limit that cannot be read is not checked.

use std::{
    fs,
    path::{Path, PathBuf},
};

use rustix::process::{Resource, Rlimit, getrlimit, getuid, setrlimit};

use crate::{Error, Result};

const MEGABYTE: u64 = 1_000_000;
const THREADS_PER_VALIDATOR: u64 = 9;
/// Process memory and kernel socket buffers.
const MEMORY_PER_VALIDATOR: u64 = 20 * MEGABYTE;
/// The keys, the configuration and the first minutes of an idle chain.
const DISK_PER_VALIDATOR: u64 = 2 * MEGABYTE;
/// Descriptors for files and API clients.
const SPARE_DESCRIPTORS: u64 = 128;
/// The open descriptors of a validator whose peers are all correct.
const TYPICAL_DESCRIPTORS: u64 = 200;

/// Raises the soft limit on open files to the hard limit, and returns the limit in effect.
pub fn raise_descriptor_limit() -> u64 {
    raise_limit(Resource::Nofile).unwrap_or(u64::MAX)
}

/// Checks that `local_count` of a cluster's `validator_count` validators fit on this machine, with
/// `extra_disk_bytes` in all for their blocks in `directory`, which need not exist yet. Raises the soft limits
/// on open files and processes, which the validators inherit.
pub fn check_resources(
    directory: &Path,
    validator_count: usize,
    local_count: usize,
    extra_disk_bytes: u64,
) -> Result<()> {
    let (peer_count, local_count) = (validator_count as u64, local_count as u64);
    let mut shortages = Vec::new();
    let mut require = |unit: &str, required: u64, available: Option<u64>, remedy: &str| {
        if let Some(available) = available.filter(|&available| available < required) {
            shortages
                .push(format!("{required} {unit} are required, and {available} are available: {remedy}"));
        }
    };

    // When the overlay falls back to direct delivery, a validator connects to and from every peer.
    let descriptor_count = 2 * peer_count + SPARE_DESCRIPTORS;
    let remedy = "raise the hard limit (`ulimit -Hn`; nofile in /etc/security/limits.conf)";
    require("file descriptors per process", descriptor_count, Some(raise_descriptor_limit()), remedy);
    let total_count = local_count * descriptor_count.min(TYPICAL_DESCRIPTORS);
    let free_count = subtract(read_number("/proc/sys/fs/file-max"), read_number("/proc/sys/fs/file-nr"));
    require("file descriptors in all", total_count, free_count, "raise the sysctl fs.file-max");

    let thread_count = local_count * THREADS_PER_VALIDATOR;
    for name in ["pid_max", "threads-max"] {
        let free_count = subtract(read_number(format!("/proc/sys/kernel/{name}")), count_threads());
        require("threads", thread_count, free_count, &format!("raise the sysctl kernel.{name}"));
    }
    let user_limit = raise_limit(Resource::Nproc).filter(|_| !getuid().is_root());
    require("threads", thread_count, user_limit, "raise the hard limit (`ulimit -Hu`)");
    let free_count = find_cgroup_minimum("pids", |cgroup| {
        subtract(read_number(cgroup.join("pids.max")), read_number(cgroup.join("pids.current")))
    });
    require("threads", thread_count, free_count, "raise pids.max of the cgroup (TasksMax in systemd)");

    let memory_mb = local_count * MEMORY_PER_VALIDATOR / MEGABYTE;
    require("MB of memory", memory_mb, read_available_memory().map(|bytes| bytes / MEGABYTE), "free memory");
    // The usage of a cgroup includes reclaimable page cache, so only its limit is compared.
    let memory_limit = find_cgroup_minimum("memory", |cgroup| {
        read_number(cgroup.join("memory.max")).or_else(|| read_number(cgroup.join("memory.limit_in_bytes")))
    });
    let remedy = "raise the memory limit of the cgroup or container";
    require("MB of memory", memory_mb, memory_limit.map(|bytes| bytes / MEGABYTE), remedy);

    let disk_mb = (local_count * DISK_PER_VALIDATOR).saturating_add(extra_disk_bytes).div_ceil(MEGABYTE);
    let remedy = format!("free space for {}, or choose a directory on another disk", directory.display());
    require("MB of disk space", disk_mb, read_free_disk(directory).map(|bytes| bytes / MEGABYTE), &remedy);

    if shortages.is_empty() {
        return Ok(());
    }
    Err(Error::Resource(format!(
        "this machine cannot run {local_count} validators. Run fewer, or change the following:\n  {}",
        shortages.join("\n  ")
    )))
}

/// Returns the soft limit of `resource` after raising it, or `None` if there is no limit.
fn raise_limit(resource: Resource) -> Option<u64> {
    let Rlimit { current, maximum } = getrlimit(resource);
    if setrlimit(resource, Rlimit { current: maximum, maximum }).is_ok() { maximum } else { current }
}

fn subtract(limit: Option<u64>, used: Option<u64>) -> Option<u64> {
    Some(limit?.saturating_sub(used.unwrap_or(0)))
}

/// Returns the first field of a kernel file, or `None` if that is not a number, such as `max`.
fn read_number(path: impl AsRef<Path>) -> Option<u64> {
    fs::read_to_string(path).ok()?.split_whitespace().next()?.parse().ok()
}

fn count_threads() -> Option<u64> {
    fs::read_to_string("/proc/loadavg").ok()?.split([' ', '/']).nth(4)?.parse().ok()
}

fn read_available_memory() -> Option<u64> {
    let text = fs::read_to_string("/proc/meminfo").ok()?;
    let kibibytes: u64 = text.split_once("MemAvailable:")?.1.split_whitespace().next()?.parse().ok()?;
    Some(kibibytes * 1024)
}

fn read_free_disk(directory: &Path) -> Option<u64> {
    let directory = std::path::absolute(directory).ok()?;
    let statistics = directory.ancestors().find_map(|path| rustix::fs::statvfs(path).ok())?;
    Some(statistics.f_bavail.saturating_mul(statistics.f_frsize))
}

/// Returns the CPU quota of this process's cgroups. Unlike `available_parallelism`, it can be less than 1.
pub fn read_cpu_quota_cores() -> Option<f64> {
    find_cgroup_minimum("cpu", read_quota_millicores).map(|millicores| millicores as f64 / 1e3)
}

fn read_quota_millicores(cgroup: &Path) -> Option<u64> {
    let (quota_us, period_us): (u64, u64) = match fs::read_to_string(cgroup.join("cpu.max")) {
        Ok(text) => {
            let (quota, period) = text.trim().split_once(' ')?;
            (quota.parse().ok()?, period.parse().ok()?)
        }
        Err(_) => {
            (read_number(cgroup.join("cpu.cfs_quota_us"))?, read_number(cgroup.join("cpu.cfs_period_us"))?)
        }
    };
    quota_us.saturating_mul(1000).checked_div(period_us)
}

/// Returns the least value of `read_value` over this process's cgroups and their ancestors, version 1 or 2.
fn find_cgroup_minimum(controller: &str, read_value: impl Fn(&Path) -> Option<u64>) -> Option<u64> {
    let text = fs::read_to_string("/proc/self/cgroup").ok()?;
    let cgroups = text.lines().filter_map(|line| {
        let (name, path) = line.split_once(':')?.1.split_once(':')?;
        (name.is_empty() || name.split(',').any(|name| name == controller))
            .then(|| PathBuf::from(format!("/sys/fs/cgroup/{name}{path}")))
    });
    cgroups.filter_map(|cgroup| cgroup.ancestors().filter_map(&read_value).min()).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cpu_quota_is_read_from_cgroups_of_both_versions() {
        for (name, text, expected_millicores) in [
            ("cpu.max", "25000 50000\n", Some(500)),
            ("cpu.max", "max 100000\n", None),
            ("cpu.cfs_quota_us", "25000\n", Some(250)),
            ("cpu.cfs_quota_us", "-1\n", None),
        ] {
            let cgroup = tempfile::tempdir().unwrap();
            fs::write(cgroup.path().join("cpu.cfs_period_us"), "100000\n").unwrap();
            fs::write(cgroup.path().join(name), text).unwrap();
            assert_eq!(read_quota_millicores(cgroup.path()), expected_millicores, "{name}: {text}");
        }
    }
}
