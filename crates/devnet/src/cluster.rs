//! The running processes of a cluster's local validators.

use std::{
    collections::BTreeMap,
    fs::{self, OpenOptions},
    iter,
    os::unix::process::{CommandExt, ExitStatusExt},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant},
};

use rayon::prelude::*;
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};
use tiercert_types::{Role, State};

use crate::{Error, Exit, Layout, LocalNode, Result, fetch_status, is_ready, process::start_spawn};

/// Linux's limit for a Unix socket.
const MAX_SOCKET_PATH_BYTES: usize = 107;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long `wait_until_saving` waits for the remaining validators after a block is saved.
const READINESS_TIMEOUT: Duration = Duration::from_secs(20);
/// The time between SIGINT and SIGKILL.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);
/// The number of validators that `fetch_saved_height` asks.
const STATUS_SAMPLE_COUNT: usize = 3;

/// The content of `cluster.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub validators: Vec<ManifestEntry>,
    #[serde(default)]
    pub followers: Vec<ManifestEntry>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ManifestEntry {
    pub index: u32,
    pub region: String,
    pub api_url: String,
    /// `None` if the validator is not running.
    pub pid: Option<u32>,
    pub config: PathBuf,
    pub data_dir: PathBuf,
    pub log: PathBuf,
}

/// Dropping it kills and reaps every process. A method that signals a validator without one does nothing.
pub struct Cluster {
    executable: PathBuf,
    layout: Layout,
    /// A child stays here until it is reaped, so its pid cannot belong to another process.
    children: BTreeMap<u32, Child>,
    /// The processes that [`Self::terminate`] has asked to exit. They no longer count as running.
    terminating: BTreeMap<u32, Child>,
}

impl Cluster {
    /// Returns a cluster with no process yet. `executable` is the `tiercert` binary.
    pub fn new(executable: &Path, layout: Layout) -> Self {
        Self {
            executable: executable.to_owned(),
            layout,
            children: BTreeMap::new(),
            terminating: BTreeMap::new(),
        }
    }

    /// Spawns every local validator and follower.
    pub fn start(executable: &Path, layout: Layout) -> Result<Self> {
        let indices = layout.get_indices();
        let mut cluster = Self::new(executable, layout);
        cluster.spawn_all(&indices)?;
        Ok(cluster)
    }

    pub fn get_layout(&self) -> &Layout {
        &self.layout
    }

    /// Starts or restarts validator `index`, unless it has a process. Its log file is appended to.
    pub fn spawn(&mut self, index: u32) -> Result<()> {
        self.spawn_all(&[index])
    }

    /// As [`Self::spawn`] for each of the distinct `indices`, concurrently.
    pub fn spawn_all(&mut self, indices: &[u32]) -> Result<()> {
        let stopped = indices.iter().filter(|index| !self.children.contains_key(index));
        let spawns: Vec<_> =
            stopped.map(|&index| (index, self.build_command(index).map(start_spawn))).collect();
        let mut result = Ok(());
        for (index, spawn) in spawns {
            let child = spawn.and_then(|wait| wait().map_err(Error::describe_io("run", &self.executable)));
            result = result.and(child.map(|child| drop(self.children.insert(index, child))));
        }
        result
    }

    fn build_command(&self, index: u32) -> Result<Command> {
        let Some(validator) = self.layout.find_node(index) else {
            return Err(Error::BadInput(format!("validator {index} is not prepared on this host")));
        };
        let log = OpenOptions::new().create(true).append(true).open(&validator.log);
        let mut command = Command::new(&self.executable);
        command.arg0("tiercert");
        // The application's socket is beside the configuration. A relative path is the last resort,
        // since it fails for an application that changes its directory.
        let working_directory = std::env::current_dir().unwrap_or_default();
        let config_path = match validator.config.strip_prefix(working_directory) {
            Ok(relative_path)
                if validator.config.with_file_name("app.sock").as_os_str().len() > MAX_SOCKET_PATH_BYTES =>
            {
                relative_path
            }
            _ => &validator.config,
        };
        command.args(["node", "--config"]).arg(config_path).stdin(Stdio::null()).stdout(Stdio::null());
        command.stderr(log.map_err(Error::describe_io("open", &validator.log))?);
        Ok(command)
    }

    /// Sends SIGKILL to all of `indices` at once, then reaps them, which releases their ports and files.
    ///
    /// Returns the processes that had already ended, other than in order after [`Self::terminate`].
    pub fn kill(&mut self, indices: &[u32]) -> Vec<Exit> {
        let terminated_indices = Vec::from_iter(self.terminating.keys().copied());
        let mut killed = BTreeMap::new();
        for children in [&mut self.children, &mut self.terminating] {
            killed.extend(indices.iter().filter_map(|index| children.remove_entry(index)));
        }
        let mut exits = Vec::from_iter(iter::from_fn(|| reap_exited_child(&mut killed, &self.layout)));
        // An error means that the child is already reaped.
        killed.values_mut().for_each(|child| drop(child.kill()));
        killed.retain(|_, child| {
            child
                .wait()
                .is_ok_and(|status| !status.success() && status.signal() != Some(Signal::KILL.as_raw()))
        });
        exits.extend(iter::from_fn(|| reap_exited_child(&mut killed, &self.layout)));
        // A process that SIGTERM is still ending keeps that status in spite of SIGKILL.
        exits.retain(|exit| !(terminated_indices.contains(&exit.index) && exit.is_orderly()));
        exits
    }

    /// As [`Self::kill`] for every process.
    pub fn kill_all(&mut self) -> Vec<Exit> {
        self.kill(&self.layout.get_indices())
    }

    /// Sends SIGTERM, and does not wait. [`Self::poll_termination`] reports the exits. Before a restart, call
    /// [`Self::kill`] for a process that may not have exited.
    pub fn terminate(&mut self, indices: &[u32]) {
        self.send_signal(indices, Signal::TERM);
        self.resume(indices);
        self.terminating.extend(indices.iter().filter_map(|index| self.children.remove_entry(index)));
    }

    /// Sends SIGSTOP.
    pub fn pause(&self, indices: &[u32]) {
        self.send_signal(indices, Signal::STOP);
    }

    /// Sends SIGCONT.
    pub fn resume(&self, indices: &[u32]) {
        self.send_signal(indices, Signal::CONT);
    }

    pub fn get_pid(&self, index: u32) -> Option<u32> {
        self.children.get(&index).map(Child::id)
    }

    /// Returns the validators that have a process, paused ones included.
    pub fn get_running_indices(&self) -> Vec<u32> {
        self.children.keys().copied().collect()
    }

    /// Reaps and returns one process that has ended by itself or by another's signal, if there is one.
    pub fn poll_exit(&mut self) -> Option<Exit> {
        reap_exited_child(&mut self.children, &self.layout)
    }

    /// Reaps and returns one process that has ended after [`Self::terminate`], if there is one.
    pub fn poll_termination(&mut self) -> Option<Exit> {
        reap_exited_child(&mut self.terminating, &self.layout)
    }

    /// Waits until the saved height rises and every running validator has been ready.
    ///
    /// Returns the validators that were still not ready 20 s after the rise, normally none. Fails if no block
    /// is saved within `timeout`, if a process exits, or once `is_interrupted` is set.
    pub fn wait_until_saving(&mut self, timeout: Duration, is_interrupted: &AtomicBool) -> Result<Vec<u32>> {
        Ok(self.measure_startup(timeout, || is_interrupted.load(Ordering::Relaxed))?.1)
    }

    /// As [`Self::wait_until_saving`], and also returns when a validator first reported a saved block.
    pub fn measure_startup(
        &mut self,
        timeout: Duration,
        mut is_interrupted: impl FnMut() -> bool,
    ) -> Result<(Instant, Vec<u32>)> {
        let start_time = Instant::now();
        let mut unready_indices = self.get_running_indices();
        let (mut first_height, mut first_saved_time, mut saving_time) = (None, None, None);
        loop {
            if is_interrupted() {
                return Err(Error::Interrupted);
            }
            if let Some(exit) = self.poll_exit() {
                return Err(Error::Exited(exit));
            }
            if saving_time.is_none()
                && let Some(height) = self.fetch_saved_height()
            {
                first_saved_time = first_saved_time.or((height > 0).then(Instant::now));
                saving_time = (height > *first_height.get_or_insert(height)).then(Instant::now);
            }
            if let Some((first_saved_time, saving_time)) = first_saved_time.zip(saving_time) {
                let is_unready = |&index: &u32| !is_ready(&self.layout.get_node(index).api_url);
                unready_indices = unready_indices.into_par_iter().filter(is_unready).collect();
                if unready_indices.is_empty() || saving_time.elapsed() > READINESS_TIMEOUT {
                    return Ok((first_saved_time, unready_indices));
                }
            } else if start_time.elapsed() > timeout {
                let log = unready_indices.first().map(|&index| self.layout.get_node(index).log.clone());
                return Err(Error::Timeout { timeout, log: log.unwrap_or_default() });
            }
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Writes `cluster.json` atomically, and returns its content.
    pub fn write_manifest(&self) -> Result<Manifest> {
        let build_entry = |(&index, validator): (&u32, &LocalNode)| ManifestEntry {
            index,
            region: validator.region.clone(),
            api_url: validator.api_url.clone(),
            pid: self.get_pid(index),
            config: validator.config.clone(),
            data_dir: validator.data_dir.clone(),
            log: validator.log.clone(),
        };
        let [validators, followers] = [&self.layout.validators, &self.layout.followers]
            .map(|nodes| nodes.iter().map(build_entry).collect());
        let manifest = Manifest { validators, followers };
        tiercert_config::replace_json(&self.layout.get_manifest_path(), &manifest)?;
        Ok(manifest)
    }

    /// Stops every process with SIGINT, and returns the validators that needed SIGKILL 5 s later.
    pub fn shut_down(&mut self) -> Vec<u32> {
        let indices = self.get_running_indices();
        self.send_signal(&indices, Signal::INT);
        self.resume(&indices);
        let deadline = Instant::now() + SHUTDOWN_TIMEOUT;
        while !self.children.is_empty() && Instant::now() < deadline {
            thread::sleep(POLL_INTERVAL / 10);
            self.children.retain(|_, child| matches!(child.try_wait(), Ok(None)));
        }
        let remaining_indices = self.get_running_indices();
        self.kill(&remaining_indices);
        remaining_indices
    }

    /// Returns the highest saved height of a few voting validators or ready followers, spread over the indices.
    fn fetch_saved_height(&self) -> Option<u64> {
        let step = self.children.len().div_ceil(STATUS_SAMPLE_COUNT).max(1);
        let sample = self.children.keys().step_by(step);
        let statuses = sample.filter_map(|&index| fetch_status(&self.layout.get_node(index).api_url));
        statuses
            .filter(|status| status.voting || (status.role == Role::Follower && status.state == State::Ready))
            .map(|status| status.saved_height)
            .max()
    }

    fn send_signal(&self, indices: &[u32], signal: Signal) {
        for child in indices.iter().filter_map(|index| self.children.get(index)) {
            // Signalling a child that is not yet reaped cannot fail.
            let _ = kill_process(Pid::from_child(child), signal);
        }
    }
}

fn reap_exited_child(children: &mut BTreeMap<u32, Child>, layout: &Layout) -> Option<Exit> {
    let (index, status) =
        children.iter_mut().find_map(|(&index, child)| Some((index, child.try_wait().ok()??)))?;
    children.remove(&index);
    let log = layout.get_node(index).log.clone();
    let text = fs::read_to_string(&log).unwrap_or_default();
    let last_log_line = text.trim_end().lines().next_back().unwrap_or("(nothing)").to_owned();
    Some(Exit { index, status, log, last_log_line })
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.kill_all();
    }
}
