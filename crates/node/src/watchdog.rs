//! Reports a hung disk, and ends a process whose shutdown hangs. Its thread does no I/O that can block.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::{
    runtime::{Builder, Handle},
    signal::unix::{Signal, SignalKind, signal},
    sync::oneshot,
    time::sleep,
};

use crate::{log_writer::DiskActivity, threads::spawn_thread};

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
const STALL_TIME: Duration = Duration::from_secs(5);
const WARNING_INTERVAL: Duration = Duration::from_secs(30);
/// Longer than the graceful shutdown of the protocol and the end of the HTTP server, and within the documented 10 s.
const EXIT_TIMEOUT: Duration = Duration::from_millis(9500);
/// The time for another thread to write the last log line.
const LOG_DELAY: Duration = Duration::from_millis(200);

/// Once it is dropped, or after SIGINT or SIGTERM, the process ends within [`EXIT_TIMEOUT`].
pub struct Watchdog {
    runtime: Handle,
    _running: oneshot::Sender<()>,
}

/// Registers SIGINT and SIGTERM with the current runtime.
fn register_stop_signals() -> Result<[Signal; 2]> {
    Ok([
        signal(SignalKind::interrupt()).context("cannot handle SIGINT")?,
        signal(SignalKind::terminate()).context("cannot handle SIGTERM")?,
    ])
}

async fn report_stalls(disk: DiskActivity) {
    loop {
        sleep(CHECK_INTERVAL).await;
        if let Some(busy_time) = disk.get_busy_time().filter(|&time| time >= STALL_TIME) {
            tracing::warn!(
                seconds = busy_time.as_secs(),
                "the disk does not respond: this validator cannot vote"
            );
            sleep(WARNING_INTERVAL).await;
        }
    }
}

impl Watchdog {
    /// Also returns the event loop's own SIGINT and SIGTERM, which the watchdog's runtime delivers.
    ///
    /// Call it before any I/O: the kernel discards a signal for which process 1 of a container has no handler.
    pub fn start() -> Result<(Self, [Signal; 2])> {
        let runtime =
            Builder::new_current_thread().enable_all().build().context("cannot create a runtime")?;
        let (stop_signals, [mut interrupt, mut terminate]) =
            runtime.block_on(async { anyhow::Ok((register_stop_signals()?, register_stop_signals()?)) })?;
        let (running, stopped) = oneshot::channel();
        let watchdog = Self { runtime: runtime.handle().clone(), _running: running };
        let enforce_exit = async move {
            tokio::select! {
                _ = interrupt.recv() => {}
                _ = terminate.recv() => {}
                _ = stopped => {}
            }
            sleep(EXIT_TIMEOUT).await;
            tracing::error!("the shutdown is blocked, as by a hung disk: exiting without it");
            sleep(LOG_DELAY).await;
            // SAFETY: `_exit` has no precondition. Every vote was synced before it was sent, so it is as safe as SIGKILL.
            unsafe { libc::_exit(1) }
        };
        spawn_thread("watchdog", move || runtime.block_on(enforce_exit))?;
        Ok((watchdog, stop_signals))
    }

    pub fn watch_disk(&self, disk: DiskActivity) {
        self.runtime.spawn(report_stalls(disk));
    }
}
