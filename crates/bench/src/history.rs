//! The record of one harness process: gzip-compressed JSON lines, a [`Header`] and then [`Event`]s.
//!
//! It is synced every second, after an [`Event::Checksum`]. A file that ends early lacks the gzip checksum, and is
//! valid up to the last such event or, if its header has no id, up to its last complete line.
//!
//! A `validator` or a target is a node index, which stays the same in every epoch.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, BufRead, BufReader, ErrorKind, Read, Take, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        atomic::{AtomicU64, Ordering},
        mpsc::{self, Receiver, SyncSender, TryRecvError},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, anyhow, bail, ensure};
use flate2::{Compression, Crc, read::MultiGzDecoder, write::GzEncoder};
use serde::{Deserialize, Serialize};
use tiercert_client::Height;
use tiercert_report::results::{Build, EmulatorSummary, Hardware, Startup, UnexpectedExit};
use tiercert_types::{
    ApplicationStatus, Epoch, EpochProof, Finality, Genesis, Hash, Level, PublicKey, Slot,
    development::{BlockTrace, RoleAssignment, Statistics},
};

use crate::{hosts::Host, scenario::Scenario};

/// The default limit on the uncompressed size of all histories that one command reads.
pub const DEFAULT_MAX_HISTORY_MIB: u64 = 256;
const MAX_LINE_BYTES: u64 = 16 << 20;
/// A shorter line counts as this long, which is about the memory of its event.
pub(crate) const MIN_EVENT_BYTES: u64 = 64;
/// The shortest [`Event::HarnessPause`].
pub(crate) const MIN_PAUSE_US: i64 = 1_000_000;
/// A gzip file ends with fewer zeros than this. More are sectors that a power loss left unwritten.
const MIN_UNWRITTEN_BYTES: u64 = 16;
const MAX_UNWRITTEN_BYTES: u64 = 16 << 20;
const MAX_QUEUED_EVENTS: usize = 1 << 17;
const DRAIN_INTERVAL: Duration = Duration::from_millis(100);
const SYNC_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Header {
    /// Identifies the history, and orders those of one host: the Unix time of its creation in microseconds, or more if
    /// an earlier one in its directory has that. `None` in a history of version 0.3.0 or earlier.
    pub id: Option<u64>,
    pub scenario: Scenario,
    /// Empty for a run on one machine.
    pub hosts: Vec<Host>,
    pub host: usize,
    /// Without the keys that only validators need.
    pub genesis: Genesis,
    /// The vote keys of the nodes outside the genesis that an epoch may list, by node.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub joiner_keys: BTreeMap<u32, PublicKey>,
    /// The slot at the end of the warm-up, from whose time all `_us` times count.
    pub first_slot: Slot,
    /// Whether the process started after the warm-up had begun, as it does after a power loss.
    pub has_joined_late: bool,
    /// If so, a time before it started its validators. `None` in a history of version 0.3.0 or earlier.
    pub join_time_us: Option<i64>,
    pub serial_share_cost_ms: f64,
    pub hardware: Hardware,
    pub data_directories: BTreeMap<u32, PathBuf>,
    /// `None` in a history of version 0.2.0 or earlier.
    pub build: Option<Build>,
    /// `None` if this host did not wait for its validators.
    pub startup: Option<Startup>,
}

/// The sums over the subscribers of one host.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubscriberRecord {
    pub count: u64,
    /// This and `reconnections` cover the measured window.
    pub events: u64,
    pub reconnections: u64,
    /// The number of rounds by their latency, rounded up to milliseconds. `None` in a history of version 0.4.0 or earlier.
    pub round_counts: Option<BTreeMap<i64, u64>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Observation(Box<Observation>),
    /// A handover that an observer has verified. It precedes this host's observations of that epoch.
    Epoch(Box<EpochProof>),
    /// This host begins to submit the approvals of the change that starts `epoch`.
    Approvals {
        epoch: Epoch,
        time_us: i64,
    },
    /// A node has accepted a transaction that nobody sends again.
    Accepted(Acceptance),
    /// The tokens of such transactions in one block on this host's longest disk.
    StoredTokens(Vec<u64>),
    BatchAnswer(Box<BatchAnswer>),
    /// The slot of a block on this host's longest disk, and for each batch its ordinal and its transactions there.
    StoredBatches(Slot, Vec<(u64, u32)>),
    /// A validator sent something that the client library rejected.
    InvalidResponse(String),
    /// A stream delivered a certified block that does not extend the previous one.
    ParentMismatch(String),
    /// The ordinal of a transaction in this host's schedule, and its outcome.
    Transaction(u64, Outcome),
    /// The same for the resubmission through another validator.
    Duplicate(u64, Outcome),
    /// The ordinal of a proven transaction, the latency of its verified result in units of 0.1 ms, and the result's code.
    Executed(u64, u32, u32),
    /// The block of a verified transaction proof.
    ProvenBlock(Height, Hash),
    /// The fault with this index in the scenario is in force on this host. `time_us` is `None` at the start.
    FaultStarted {
        fault: usize,
        time_us: Option<i64>,
        targets: Vec<u32>,
    },
    /// This host begins to undo the fault.
    FaultEnded {
        fault: usize,
        time_us: i64,
    },
    /// All of the fault's targets on this host are ready and at the tip.
    CaughtUp {
        fault: usize,
        time_us: i64,
    },
    /// These targets of the fault on this host had not caught up when the run ended.
    PendingCatchUp {
        fault: usize,
        nodes: Vec<u32>,
    },
    /// These nodes of this host should have served when the run ended, but their applications had not yet agreed with a
    /// certified result for every measured block.
    PendingResults(Vec<u32>),
    Probe(Box<Probe>),
    /// Why a submission had the outcome [`Outcome::Refused`].
    Refusal(Box<Refusal>),
    Exit(Box<UnexpectedExit>),
    /// A validator has exited in order, after the SIGTERM of a `stop` fault.
    Shutdown {
        validator: u32,
        time_us: i64,
    },
    Trace(Box<BlockTrace>),
    Roles(Box<RoleAssignment>),
    ValidatorUsage(Box<ValidatorUsage>),
    HostUsage(HostUsage),
    NetworkUsage(Box<NetworkUsage>),
    Subscribers(Box<SubscriberRecord>),
    Clock {
        offset_us: i64,
        round_trip_us: i64,
    },
    /// The preceding `Disk` of `validator` passes over damage that a fault injected, and that the validator had not found.
    InjectedDamage {
        validator: u32,
        intact_height: Height,
    },
    /// A stopped validator's disk holds every block that it has not pruned up to `height`, which has `block_hash`.
    Disk {
        validator: u32,
        height: Height,
        block_hash: Hash,
    },
    /// The same for a validator that a fault killed at `time_us`, before the fault changed its disk.
    DiskAtKill {
        validator: u32,
        time_us: i64,
        height: Height,
        block_hash: Hash,
    },
    /// The preceding `Disk` of `validator` has pruned the blocks below `earliest_height`.
    PrunedDisk {
        validator: u32,
        earliest_height: Height,
    },
    /// What the data directory and the process of `node` occupy.
    Footprint {
        node: u32,
        time_us: i64,
        disk_bytes: u64,
        rss_bytes: u64,
    },
    /// The application of a node that runs at the end. The node has compared its state with each certified `app_hash`.
    Application {
        node: u32,
        status: ApplicationStatus,
    },
    /// A node reported this `certified_app_height` to a probe.
    CertifiedResult {
        app_height: u64,
        sent_us: i64,
        ended_us: i64,
    },
    /// A block on this host's longest disk, or on another one if that has pruned it.
    StoredBlock(Height, Hash),
    /// One disk holds this transaction at both heights.
    RepeatedTransaction(Hash, [Height; 2]),
    /// The harness did not run in this time, and so neither did its emulator.
    HarnessPause {
        start_us: i64,
        end_us: i64,
    },
    /// This host's wall clock was set forward by `step_us`, or back, after it had shown `time_us`.
    ClockStep {
        time_us: i64,
        step_us: i64,
    },
    /// The CRC-32 of all earlier lines. It is not among the events of a [`History`].
    Checksum(u32),
    /// The run reached its end on this host, and its disks were audited.
    Finished,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Acceptance {
    pub validator: u32,
    pub sent_us: i64,
    /// It identifies the transaction, whose payload it ends.
    pub token: u64,
}

impl Acceptance {
    /// The time from the sending to the expiry. It is the shortest gap between blocks that can be a halt.
    pub(crate) const LIFETIME_US: i64 = 10_000_000;
    const PAYLOAD_PREFIX: &[u8] = b"accepted";

    pub(crate) fn build_payload(&self) -> Vec<u8> {
        [Self::PAYLOAD_PREFIX, &self.token.to_be_bytes()].concat()
    }

    pub(crate) fn parse_token(payload: &[u8]) -> Option<u64> {
        Some(u64::from_be_bytes(payload.strip_prefix(Self::PAYLOAD_PREFIX)?.try_into().ok()?))
    }
}

/// The end of the request for one of `load.batches`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BatchAnswer {
    pub ordinal: u64,
    pub time_us: i64,
    /// The number of refused transactions, by reason.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub refusals: BTreeMap<String, u32>,
}

/// A finality object that an observer has verified.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Observation {
    pub observer: usize,
    pub level: Level,
    pub validator: u32,
    pub time_us: i64,
    pub finality: Finality,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The latency in units of 0.1 ms, the height, and the index in the block.
    Proven(u32, Height, u32),
    Refused,
    TimedOut,
}

/// The reason of a request that got no HTTP response. Every other reason is an error code of the API.
pub const UNREACHABLE_REASON: &str = "unreachable";
/// The reason of a transfer that was not sent, because every account of its host had one without a proof of success.
pub(crate) const NO_ACCOUNT_REASON: &str = "no_idle_account";
/// The error code of HTTP status 429.
pub(crate) const OVERLOAD_REASON: &str = "overloaded";
pub(crate) const TIMEOUT_REASON: &str = "timeout";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Refusal {
    pub ordinal: u64,
    /// Whether it was the resubmission through another validator.
    pub is_duplicate: bool,
    /// When the last validator refused.
    pub time_us: i64,
    pub expires_us: i64,
    /// Each validator that was tried, in order, with its reason.
    pub reasons: Vec<(u32, String)>,
}

impl Refusal {
    /// Returns the reason of the last validator that answered.
    pub(crate) fn get_main_reason(&self) -> &str {
        let mut reasons = self.reasons.iter().map(|(_, reason)| reason.as_str());
        reasons.rfind(|&reason| reason != UNREACHABLE_REASON).unwrap_or(UNREACHABLE_REASON)
    }
}

/// One request to one validator, and its answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Probe {
    pub validator: u32,
    pub sent_us: i64,
    pub ended_us: i64,
    pub answer: Answer,
    #[serde(default)]
    pub request: Request,
    /// The block that a served request named, unverified.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub block: Option<(Height, Hash)>,
    /// Why the request was refused.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
}

impl Probe {
    /// The time from the sending of a [`Request::Submission`] to its expiry.
    pub(crate) const SUBMISSION_LIFETIME_US: i64 = 30_000_000;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    Latest(Level),
    Finality(Level, Height),
    /// A new, valid transaction, without a wait.
    Submission,
    /// The proof of a transaction, by its id.
    Lookup(FinalTransaction),
    /// The same transaction once more, with a wait for its proof.
    Resubmission(FinalTransaction),
    /// It counts as served if a finality stream stayed open from `sent_us` to `ended_us`.
    Stream,
}

impl Default for Request {
    /// The only request in histories that name none.
    fn default() -> Self {
        Self::Latest(Level::Preliminary)
    }
}

/// A transaction whose proof at level full the harness has verified.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinalTransaction {
    pub height: Height,
    pub expires_us: i64,
}

impl FinalTransaction {
    /// The API finds a transaction for 60 s after its expiry. This leaves 5 s for clock errors.
    const RETENTION_US: i64 = 55_000_000;

    pub(crate) fn is_retained_at(&self, time_us: i64) -> bool {
        time_us < self.expires_us.saturating_add(Self::RETENTION_US)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    Served,
    Refused,
    TimedOut,
}

/// What one validator used in the measured window, summed over its processes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ValidatorUsage {
    pub validator: u32,
    /// The time for which it had a process.
    pub running_s: f64,
    pub cpu_us: u64,
    pub run_queue_wait_us: u64,
    pub peak_rss_bytes: u64,
    pub statistics: Statistics,
    /// The blocks that became final here between the readings of `statistics`. 0 in a history of version 0.5.0.
    #[serde(default)]
    pub block_count: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HostUsage {
    /// The time between the first and the last reading. A pause of the harness can extend it.
    pub span_s: f64,
    pub cpu_utilization: f64,
    pub steal_fraction: Option<f64>,
    pub harness_cpu_cores: f64,
    /// The CPU quota of the cgroup, if it has one.
    pub quota_cores: Option<f64>,
}

/// What one host measured of the network between the validators.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NetworkUsage {
    /// The least MTU of the routes to the other hosts, or to the peers on a single host.
    pub mtu: Option<u32>,
    /// The algorithm that a TCP connection on the first of those routes gets.
    pub congestion_control: Option<String>,
    pub counters: KernelCounters,
    pub emulator: Option<EmulatorSummary>,
}

/// Counters over the measured window, for all sockets in the network namespace.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KernelCounters {
    pub tcp_segment_count: u64,
    pub tcp_retransmission_count: u64,
    /// Datagrams that were dropped because a socket's receive buffer was full.
    pub udp_overflow_count: u64,
}

#[derive(Clone, Debug)]
pub struct History {
    pub header: Header,
    pub events: Vec<Event>,
}

impl History {
    /// Whether the process that recorded it reached the end of the run.
    pub(crate) fn is_finished(&self) -> bool {
        self.events.iter().rev().any(|event| matches!(event, Event::Finished))
    }

    /// Returns the last time at which the process that recorded it is known to have run.
    pub(crate) fn find_last_time_us(&self) -> Option<i64> {
        let times = self.events.iter().filter_map(|event| match event {
            Event::Observation(observation) => Some(observation.time_us),
            Event::Probe(probe) => Some(probe.ended_us),
            _ => None,
        });
        times.max()
    }

    /// Iterates over the times in which that process did not run, in order.
    pub(crate) fn iter_pauses(&self) -> impl Iterator<Item = Range<i64>> {
        self.events.iter().filter_map(|event| match *event {
            Event::HarnessPause { start_us, end_us } => Some(start_us..end_us),
            _ => None,
        })
    }

    /// Iterates over `(time_us, step_us)` of each [`Event::ClockStep`].
    pub(crate) fn iter_clock_steps(&self) -> impl Iterator<Item = (i64, i64)> {
        self.events.iter().filter_map(|event| match *event {
            Event::ClockStep { time_us, step_us } => Some((time_us, step_us)),
            _ => None,
        })
    }

    pub fn read(path: &Path) -> anyhow::Result<Self> {
        Self::read_within(path, &SizeBudget::new(DEFAULT_MAX_HISTORY_MIB))
    }

    pub(crate) fn read_within(path: &Path, budget: &SizeBudget) -> anyhow::Result<Self> {
        let read_history = || {
            let (mut lines, mut events) = (Lines::open(path)?, Vec::new());
            let header = lines.read_header(budget)?;
            // The events before the last checksum, and the first line whose checksum is wrong.
            let (mut verified_count, mut mismatch_line) = (0, None);
            for line_number in 2_u64.. {
                let expected_checksum = lines.checksum.sum();
                let Some(line) = lines.read_line(budget)? else { break };
                match serde_json::from_slice(line)
                    .with_context(|| format!("line {line_number} is not an event"))?
                {
                    Event::Checksum(checksum) if checksum == expected_checksum => {
                        verified_count = events.len()
                    }
                    Event::Checksum(_) => mismatch_line = mismatch_line.or(Some(line_number)),
                    Event::Refusal(refusal) => {
                        budget.consume_entries(refusal.reasons.len())?;
                        events.push(Event::Refusal(refusal));
                    }
                    event => events.push(event),
                }
            }
            if lines.is_truncated {
                if let Some(line_number) = mismatch_line {
                    bail!("it is damaged: the checksum in line {line_number} does not match");
                }
                events.truncate(if header.id.is_some() { verified_count } else { events.len() });
                // In a history of version 0.3.0 or earlier, the audit of the disks follows that event.
                events.retain(|event| *event != Event::Finished);
            }
            anyhow::Ok(Self { header, events })
        };
        read_history().with_context(|| format!("cannot read the history {}", path.display()))
    }
}

pub(crate) fn read_header(path: &Path) -> anyhow::Result<Header> {
    Lines::open(path)?.read_header(&SizeBudget::new(DEFAULT_MAX_HISTORY_MIB))
}

/// What is left of the limit on the size of the histories.
pub(crate) struct SizeBudget {
    max_mib: u64,
    used_bytes: AtomicU64,
}

impl SizeBudget {
    pub fn new(max_mib: u64) -> Self {
        Self { max_mib, used_bytes: AtomicU64::new(0) }
    }

    /// Accounts for list entries with a string each, whose memory far exceeds their text.
    fn consume_entries(&self, entry_count: usize) -> anyhow::Result<()> {
        self.consume_bytes(entry_count as u64 * MIN_EVENT_BYTES / 2)
    }

    pub fn consume_bytes(&self, byte_count: u64) -> anyhow::Result<()> {
        let used_bytes = self.used_bytes.fetch_add(byte_count, Ordering::Relaxed).saturating_add(byte_count);
        ensure!(
            used_bytes <= self.max_mib.saturating_mul(1 << 20),
            "the run exceeds the limit of {} MiB of uncompressed history, which --max-history-mib raises",
            self.max_mib
        );
        Ok(())
    }
}

struct Lines {
    reader: BufReader<MultiGzDecoder<Take<File>>>,
    line: Vec<u8>,
    /// Of the lines that were read.
    checksum: Crc,
    /// Whether the file has ended before its gzip checksum.
    is_truncated: bool,
}

impl Lines {
    fn open(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        let length = find_written_length(&file)?;
        let reader = BufReader::new(MultiGzDecoder::new(file.take(length)));
        Ok(Self { reader, line: Vec::new(), checksum: Crc::new(), is_truncated: false })
    }

    /// Returns `None` after the last complete line.
    fn read_line(&mut self, budget: &SizeBudget) -> anyhow::Result<Option<&[u8]>> {
        self.line.clear();
        match self.reader.by_ref().take(MAX_LINE_BYTES + 1).read_until(b'\n', &mut self.line) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => self.is_truncated = true,
            result => drop(result.context("it is damaged")?),
        }
        let byte_count = self.line.len() as u64;
        ensure!(byte_count <= MAX_LINE_BYTES, "a line exceeds the limit of {} MiB", MAX_LINE_BYTES >> 20);
        budget.consume_bytes(byte_count.max(MIN_EVENT_BYTES))?;
        self.checksum.update(&self.line);
        Ok(self.line.ends_with(b"\n").then_some(&self.line[..]))
    }

    fn read_header(&mut self, budget: &SizeBudget) -> anyhow::Result<Header> {
        let line =
            self.read_line(budget).transpose().unwrap_or_else(|| Err(anyhow!("it ends in its first line")));
        let header: Header = serde_json::from_slice(line.context("it has no header")?)?;
        budget.consume_entries(
            header.hosts.len() + header.data_directories.len() + header.genesis.validators.len(),
        )?;
        header.scenario.validate()?;
        ensure!(header.host < header.hosts.len().max(1), "it names the unknown host {}", header.host);
        Ok(header)
    }
}

/// Returns the length of `file` without a tail of unwritten sectors, or `u64::MAX` if it has none.
fn find_written_length(file: &File) -> io::Result<u64> {
    let length = file.metadata()?.len();
    let count_final_zeros = |max_count: u64| {
        let mut tail = vec![0; max_count.min(length) as usize];
        file.read_exact_at(&mut tail, length - max_count.min(length))?;
        io::Result::Ok(tail.iter().rev().take_while(|&&byte| byte == 0).count() as u64)
    };
    match count_final_zeros(MIN_UNWRITTEN_BYTES)? {
        MIN_UNWRITTEN_BYTES => Ok(length - count_final_zeros(MAX_UNWRITTEN_BYTES)?),
        _ => Ok(u64::MAX),
    }
}

pub(crate) fn is_history_name(name: &str) -> bool {
    name.starts_with("history-") && name.ends_with(".jsonl.gz")
}

/// Returns `path` if it is a file, or else the histories in and below it, sorted.
pub(crate) fn find_histories(path: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let is_history = |file: &PathBuf| {
        file == path || file.file_name().is_some_and(|name| is_history_name(&name.to_string_lossy()))
    };
    Ok(tiercert_report::find_files(path)?.into_iter().filter(is_history).collect())
}

/// Returns the path of the history that the process number `part` of `host` writes.
pub(crate) fn get_history_path(directory: &Path, host: usize, part: usize) -> PathBuf {
    directory.join(format!("history-{host}-{part}.jsonl.gz"))
}

/// Returns the `part` with which [`get_history_path`] yields the file name of `path`.
pub(crate) fn parse_history_part(path: &Path) -> Option<usize> {
    path.file_name()?.to_str()?.strip_suffix(".jsonl.gz")?.rsplit_once('-')?.1.parse().ok()
}

/// Queues events for the writer thread.
#[derive(Clone)]
pub(crate) struct Recorder(SyncSender<Event>);

impl Recorder {
    /// Starts a history of `header.host` with a new id. The thread ends on an error, or once every recorder is dropped,
    /// and returns the path.
    pub fn start(
        directory: &Path,
        header: &Header,
    ) -> anyhow::Result<(Self, JoinHandle<anyhow::Result<PathBuf>>)> {
        let paths = (0..).map(|part| get_history_path(directory, header.host, part));
        let earlier_paths = Vec::from_iter(paths.take_while(|path| path.exists()));
        // The clock may be behind after a power loss.
        let earlier_ids = earlier_paths.iter().filter_map(|path| read_header(path).ok()?.id);
        let time_us = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let id = earlier_ids.map(|id| id.saturating_add(1)).fold(time_us, u64::max);
        let path = get_history_path(directory, header.host, earlier_paths.len());
        let context = format!("cannot write {}", path.display());
        let file = File::create_new(&path).context(context.clone())?;
        let mut writer = LineWriter {
            encoder: GzEncoder::new(file, Compression::default()),
            line: Vec::new(),
            checksum: Crc::new(),
        };
        let header = Header { id: Some(id), ..header.clone() };
        writer.write_line(&header).and_then(|()| writer.sync()).context(context.clone())?;
        let (sender, events) = mpsc::sync_channel(MAX_QUEUED_EVENTS);
        Ok((
            Self(sender),
            thread::spawn(move || write_events(writer, &events).context(context).map(|()| path)),
        ))
    }

    pub fn record(&self, event: Event) {
        // If the writer has failed, its thread returns the error.
        let _ = self.0.send(event);
    }
}

struct LineWriter {
    encoder: GzEncoder<File>,
    line: Vec<u8>,
    /// Of the lines that were written.
    checksum: Crc,
}

impl LineWriter {
    fn write_line(&mut self, value: &impl Serialize) -> io::Result<()> {
        self.line.clear();
        serde_json::to_writer(&mut self.line, value)?;
        self.line.push(b'\n');
        self.checksum.update(&self.line);
        self.encoder.write_all(&self.line)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.write_line(&Event::Checksum(self.checksum.sum()))?;
        self.encoder.flush()?;
        self.encoder.get_ref().sync_data()
    }
}

/// Polls instead of blocking on `events`, so that recording an event costs its thread no system call.
fn write_events(mut writer: LineWriter, events: &Receiver<Event>) -> io::Result<()> {
    let mut sync_time = Instant::now();
    loop {
        match events.try_recv() {
            Ok(event) => writer.write_line(&event)?,
            Err(TryRecvError::Empty) => thread::sleep(DRAIN_INTERVAL),
            Err(TryRecvError::Disconnected) => return writer.encoder.finish()?.sync_data(),
        }
        if sync_time.elapsed() >= SYNC_INTERVAL {
            writer.sync()?;
            sync_time = Instant::now();
        }
    }
}
