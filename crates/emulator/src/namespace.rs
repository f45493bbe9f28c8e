//! The private network namespace that holds the emulated network.

use std::{fs, sync::OnceLock};

use anyhow::{Context, ensure};
use nix::sched::{CloneFlags, unshare};
use rustix::process::{getegid, geteuid};

use crate::netlink::Netlink;

const REMEDY: &str = "run as root or allow unprivileged user namespaces (the sysctls user.max_user_namespaces, \
    kernel.unprivileged_userns_clone and kernel.apparmor_restrict_unprivileged_userns; in a container, its seccomp profile)";

static ENTERED: OnceLock<()> = OnceLock::new();

/// Moves this process, and every process that it starts, into a new network namespace with only a loopback device.
/// Without the privilege for that, it first enters a user namespace in which it keeps its user and group.
///
/// The first call must come before the process starts a thread. Further calls do nothing.
pub fn enter_namespace() -> anyhow::Result<()> {
    if has_entered_namespace() {
        return Ok(());
    }
    let thread_count = fs::read_dir("/proc/self/task").context("cannot read /proc/self/task")?.count();
    ensure!(thread_count == 1, "cannot enter a network namespace: the process has {thread_count} threads");
    let create_namespace = || {
        if unshare(CloneFlags::CLONE_NEWNET).is_err() {
            let (user, group) = (geteuid().as_raw(), getegid().as_raw());
            unshare(CloneFlags::CLONE_NEWUSER | CloneFlags::CLONE_NEWNET)?;
            fs::write("/proc/self/setgroups", "deny")?;
            fs::write("/proc/self/uid_map", format!("{user} {user} 1"))?;
            fs::write("/proc/self/gid_map", format!("{group} {group} 1"))?;
        }
        Netlink::open()?.enable_loopback()
    };
    create_namespace().with_context(|| format!("cannot create a network namespace: {REMEDY}"))?;
    ENTERED.get_or_init(|| ());
    Ok(())
}

pub(crate) fn has_entered_namespace() -> bool {
    ENTERED.get().is_some()
}
