//! Commands, processes, clusters and HTTP requests for the tests.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    sync::atomic::AtomicBool,
    thread,
    time::{Duration, Instant, SystemTime},
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;
use tiercert_crypto::Verifier;
use tiercert_devnet::{Cluster, ClusterSpec, PortRange, fetch_status, prepare, spawn_child};
use tiercert_types::{Genesis, Level, State, Status, TransactionProof};

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_tiercert");
/// It only ends a test that would hang. No test measures speed.
const TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const CORES_PER_CLUSTER: usize = 4;

/// The permission to run one cluster. It is a file lock, so it also holds between test processes.
pub struct ClusterSlot {
    _lock: File,
}

impl ClusterSlot {
    pub fn acquire() -> Self {
        let slot_count = thread::available_parallelism().unwrap().get().div_ceil(CORES_PER_CLUSTER);
        loop {
            for slot in 0..slot_count {
                let lock =
                    File::create(format!("{}/cluster-{slot}.lock", env!("CARGO_TARGET_TMPDIR"))).unwrap();
                if lock.try_lock().is_ok() {
                    return Self { _lock: lock };
                }
            }
            thread::sleep(POLL_INTERVAL);
        }
    }
}

/// Polls until `poll` returns a value.
#[track_caller]
pub fn wait_for<T>(description: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(Instant::now() < deadline, "timeout while waiting for {description}");
        thread::sleep(POLL_INTERVAL);
    }
}

#[track_caller]
pub fn wait_for_status(api_url: &str, condition: impl Fn(&Status) -> bool) -> Status {
    wait_for(&format!("a status of {api_url}"), || fetch_status(api_url).filter(&condition))
}

/// A temporary working directory for commands. If the test fails, it prints the end of every log in it.
pub struct Workspace(TempDir);

impl Workspace {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// Starts `tiercert` with `arguments`, which are split at whitespace.
    pub fn spawn(&self, arguments: &str) -> Process {
        let mut command = Command::new(EXECUTABLE);
        command.args(arguments.split_whitespace());
        self.spawn_command(command)
    }

    #[track_caller]
    pub fn run_until_success(&self, arguments: &str) {
        wait_for(arguments, || {
            let mut process = self.spawn(arguments);
            wait_for("the exit of the command", || process.poll_exit()).success().then_some(())
        });
    }

    pub fn spawn_command(&self, mut command: Command) -> Process {
        let create_log =
            || tempfile::Builder::new().suffix(".log").tempfile_in(&self.0).unwrap().keep().unwrap();
        let ((stdout, stdout_path), (stderr, stderr_path)) = (create_log(), create_log());
        command.current_dir(&self.0).stdin(Stdio::null()).stdout(stdout).stderr(stderr);
        Process { child: spawn_child(command).unwrap(), stdout_path, stderr_path }
    }

    /// Runs a command that must succeed, and returns its standard output.
    #[track_caller]
    pub fn run(&self, arguments: &str) -> String {
        let mut process = self.spawn(arguments);
        process.assert_exit(0, "");
        process.read_stdout()
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        if thread::panicking() {
            print_logs(self.0.path());
        }
    }
}

fn print_logs(path: &Path) {
    if let Ok(entries) = fs::read_dir(path) {
        entries.flatten().for_each(|entry| print_logs(&entry.path()));
    } else if path.extension().is_some_and(|extension| extension == "log") {
        let text = fs::read_to_string(path).unwrap_or_default();
        for line in text.lines().skip(text.lines().count().saturating_sub(8)) {
            eprintln!("{}: {line}", path.display());
        }
    }
}

/// A child process, killed on drop.
pub struct Process {
    child: Child,
    stdout_path: PathBuf,
    stderr_path: PathBuf,
}

impl Process {
    pub fn read_stdout(&self) -> String {
        fs::read_to_string(&self.stdout_path).unwrap()
    }

    pub fn read_stderr(&self) -> String {
        fs::read_to_string(&self.stderr_path).unwrap()
    }

    pub fn get_pid(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    pub fn send_signal(&self, signal: Signal) {
        send_signal(self.child.id(), signal);
    }

    pub fn poll_exit(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().unwrap()
    }

    /// Waits for the exit, and checks its status and that standard error contains `expected_message`.
    #[track_caller]
    pub fn assert_exit(&mut self, expected_code: i32, expected_message: &str) {
        let (status, stderr) = (wait_for("an exit", || self.poll_exit()), self.read_stderr());
        assert_eq!(status.code(), Some(expected_code), "{stderr}");
        assert!(stderr.contains(expected_message), "expected {expected_message:?} in: {stderr}");
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

pub fn send_signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// Validators in three regions with no delay, share width 1 and 200 ms blocks.
pub struct TestCluster {
    pub processes: Cluster,
    pub workspace: Workspace,
    _ports: PortRange,
    _slot: ClusterSlot,
}

impl TestCluster {
    /// Returns once blocks are being saved and every validator is ready.
    pub fn start(validator_count: usize) -> Self {
        Self::start_with(validator_count, |_| {})
    }

    /// As [`Self::start`], with the changes that `edit_spec` makes.
    pub fn start_with(validator_count: usize, edit_spec: impl FnOnce(&mut ClusterSpec)) -> Self {
        let mut cluster = Self::spawn_with(validator_count, edit_spec);
        cluster.wait_until_saving();
        cluster
    }

    /// As [`Self::start_with`], but returns at once.
    pub fn spawn_with(validator_count: usize, edit_spec: impl FnOnce(&mut ClusterSpec)) -> Self {
        let (slot, workspace) = (ClusterSlot::acquire(), Workspace::new());
        let ports = PortRange::reserve(2 * validator_count, None).unwrap();
        let regions = (0..validator_count).map(|index| (3 * index / validator_count).to_string()).collect();
        let mut spec = ClusterSpec { block_interval_ms: 200, ..ClusterSpec::new_local(regions, &ports) };
        edit_spec(&mut spec);
        let layout = prepare(&workspace.get_path(""), &spec, &spec.get_indices()).unwrap();
        let processes = Cluster::start(EXECUTABLE.as_ref(), layout).unwrap();
        Self { processes, workspace, _ports: ports, _slot: slot }
    }

    #[track_caller]
    pub fn wait_until_saving(&mut self) {
        let unready_indices = self.processes.wait_until_saving(TIMEOUT, &AtomicBool::new(false)).unwrap();
        assert!(unready_indices.is_empty(), "validators {unready_indices:?} are not ready");
    }

    pub fn restart(&mut self, indices: &[u32]) {
        indices.iter().for_each(|&index| self.processes.spawn(index).unwrap());
    }

    /// Kills validator `index`, and runs it again from a shell that first executes `shell_command`.
    pub fn restart_in_shell(&mut self, index: u32, shell_command: &str) -> Process {
        self.processes.kill(&[index]);
        let mut command = Command::new("sh");
        command.args(["-c", &format!("{shell_command} && exec \"$0\" node --config \"$1\""), EXECUTABLE]);
        command.arg(&self.processes.get_layout().validators[&index].config);
        let process = self.workspace.spawn_command(command);
        wait_for_status(&self.get_api_url(index), |status| status.state == State::Ready);
        process
    }

    /// Finalizes a transaction through validator `index`, at level saved.
    #[track_caller]
    pub fn save_transaction(&self, index: u32, payload: &str) -> TransactionProof {
        finalize_transaction(self.get_genesis(), &self.get_api_url(index), payload, Level::Saved)
    }

    /// Checks that validator `index` reports `no_quorum`, and then finalizes no block for ten slots.
    #[track_caller]
    pub fn assert_stalled(&self, index: u32) {
        let api_url = self.get_api_url(index);
        let stalled = wait_for_status(&api_url, |status| status.state == State::NoQuorum);
        thread::sleep(Duration::from_millis(10 * self.get_genesis().block_interval_ms));
        let later = wait_for_status(&api_url, |_| true);
        assert_eq!((later.state, later.preliminary_height), (State::NoQuorum, stalled.preliminary_height));
    }

    pub fn get_api_url(&self, index: u32) -> String {
        self.processes.get_layout().get_node(index).api_url.clone()
    }

    pub fn get_genesis(&self) -> &Genesis {
        &self.processes.get_layout().genesis
    }
}

/// Sends a GET, or a POST if there is a `body`. Returns the status code and the JSON of the response.
#[track_caller]
pub fn send_request(url: &str, body: Option<&Value>) -> (u16, Value) {
    try_send_request(url, body).unwrap()
}

/// As [`send_request`], for a node that may be down.
pub fn try_send_request(url: &str, body: Option<&Value>) -> anyhow::Result<(u16, Value)> {
    let builder = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
    let agent: ureq::Agent = builder.timeout_global(Some(TIMEOUT)).build().into();
    let mut response = match body {
        Some(body) => agent.post(url).content_type("application/json").send(body.to_string()),
        None => agent.get(url).call(),
    }?;
    Ok((response.status().as_u16(), serde_json::from_reader(response.body_mut().as_reader())?))
}

#[track_caller]
pub fn fetch_json(url: &str) -> Value {
    let (code, body) = send_request(url, None);
    assert_eq!(code, 200, "{url}: {body}");
    body
}

pub fn create_transaction(payload: &str) -> Value {
    let expires_at_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 100_000;
    let payload: String = payload.bytes().map(|byte| format!("{byte:02x}")).collect();
    json!({"payload": payload, "expires_at_ms": expires_at_ms})
}

/// Submits a transaction, again after each 503 or 504 as a client does, and returns its verified proof.
#[track_caller]
pub fn finalize_transaction(
    genesis: &Genesis,
    api_url: &str,
    payload: &str,
    level: Level,
) -> TransactionProof {
    finalize_with_retries(genesis, api_url, payload, level, &[503, 504])
}

/// As [`finalize_transaction`], but submits again after each of `retried_codes`.
#[track_caller]
pub fn finalize_with_retries(
    genesis: &Genesis,
    api_url: &str,
    payload: &str,
    level: Level,
    retried_codes: &[u16],
) -> TransactionProof {
    wait_for_status(api_url, |status| status.state == State::Ready);
    let (url, transaction) = (format!("{api_url}/v1/transactions?wait={level}"), create_transaction(payload));
    let (code, body) = wait_for("a proof", || {
        Some(send_request(&url, Some(&transaction))).filter(|(code, _)| !retried_codes.contains(code))
    });
    assert_eq!(code, 200, "{body}");
    let proof: TransactionProof = serde_json::from_value(body).unwrap();
    Verifier::new(genesis).unwrap().verify_transaction(&proof, level).unwrap();
    let block = fetch_json(&format!("{api_url}/v1/blocks/{}", proof.finality.header.height));
    assert_eq!(block["transactions"][proof.index as usize], transaction);
    proof
}

/// Waits until the validator has the block of `proof` at level saved, and checks that it is the same block.
#[track_caller]
pub fn assert_retained(api_url: &str, proof: &TransactionProof) {
    let height = proof.finality.header.height;
    wait_for_status(api_url, |status| status.saved_height >= height);
    let actual = fetch_json(&format!("{api_url}/v1/blocks/{height}/transactions/{}", proof.id));
    assert_eq!(actual["finality"]["block_hash"], json!(proof.finality.block_hash));
}
