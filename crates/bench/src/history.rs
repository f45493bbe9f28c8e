//! The record of one harness process: gzip-compressed JSON lines, a [`Header`] and then [`Event`]s.
//!
//! It is synced every second, and a file that ends in the middle of a line is valid up to that line.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, BufRead, BufReader, Write},
    path::{Path, PathBuf},
    sync::mpsc::{self, Receiver, SyncSender, TryRecvError},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use flate2::{Compression, read::MultiGzDecoder, write::GzEncoder};
use serde::{Deserialize, Serialize};
use tiercert_client::Height;
use tiercert_report::results::{Hardware, Subscribers, UnexpectedExit};
use tiercert_types::{
    Finality, Genesis, Hash, Level, Slot,
    development::{BlockTrace, RoleAssignment, Statistics},
};

use crate::{Host, scenario::Scenario};

const MAX_QUEUED_EVENTS: usize = 1 << 17;
const DRAIN_INTERVAL: Duration = Duration::from_millis(100);
const SYNC_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    pub scenario: Scenario,
    /// Empty for a run on one machine.
    pub hosts: Vec<Host>,
    pub host: usize,
    /// Without the keys that only validators need.
    pub genesis: Genesis,
    /// The slot at the end of the warm-up, from whose time all `_us` times count.
    pub first_slot: Slot,
    /// Whether the process started after the warm-up had begun, as it does after a power loss.
    pub has_joined_late: bool,
    pub serial_share_cost_ms: f64,
    pub hardware: Hardware,
    pub data_directories: BTreeMap<u32, PathBuf>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Observation(Box<Observation>),
    /// A validator sent something that the client library rejected.
    InvalidResponse(String),
    /// A stream delivered a certified block that does not extend the previous one.
    ParentMismatch(String),
    /// The ordinal of a transaction in this host's schedule, and its outcome.
    Transaction(u64, Outcome),
    /// The same for the resubmission through another validator.
    Duplicate(u64, Outcome),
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
    Probe(Probe),
    Exit(Box<UnexpectedExit>),
    Trace(Box<BlockTrace>),
    Roles(Box<RoleAssignment>),
    ValidatorUsage(Box<ValidatorUsage>),
    HostUsage(HostUsage),
    Subscribers(Subscribers),
    Clock {
        offset_us: i64,
        round_trip_us: i64,
    },
    /// A stopped validator's disk holds every block up to `height`, which has `block_hash`.
    Disk {
        validator: u32,
        height: Height,
        block_hash: Hash,
    },
    /// One disk holds this transaction at both heights.
    RepeatedTransaction(Hash, [Height; 2]),
    /// The run reached its end on this host.
    Finished,
}

/// A finality object that an observer has verified.
#[derive(Clone, Debug, Serialize, Deserialize)]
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

/// A request for the latest finality, sent while the faults leave no quorum.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Probe {
    pub validator: u32,
    pub sent_us: i64,
    pub ended_us: i64,
    pub answer: Answer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    Served,
    Refused,
    TimedOut,
}

/// What one validator used in the measured window, summed over its processes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ValidatorUsage {
    pub validator: u32,
    /// The time for which it had a process.
    pub running_s: f64,
    pub cpu_us: u64,
    pub run_queue_wait_us: u64,
    pub peak_rss_bytes: u64,
    pub statistics: Statistics,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct HostUsage {
    /// The time between the first and the last reading. A pause of the harness can extend it.
    pub span_s: f64,
    pub cpu_utilization: f64,
    pub harness_cpu_cores: f64,
}

#[derive(Clone, Debug)]
pub struct History {
    pub header: Header,
    pub events: Vec<Event>,
}

impl History {
    /// Whether the process that recorded it reached the end of the run.
    pub(crate) fn is_finished(&self) -> bool {
        self.events.iter().any(|event| matches!(event, Event::Finished))
    }

    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let read_history = || {
            let (header, lines) = open_history(path)?;
            let parse_event = |(index, line): (usize, Vec<u8>)| {
                serde_json::from_slice(&line).with_context(|| format!("line {} is not an event", index + 2))
            };
            anyhow::Ok(Self { header, events: lines.enumerate().map(parse_event).collect::<Result<_, _>>()? })
        };
        read_history().with_context(|| format!("cannot read the history {}", path.display()))
    }
}

/// Returns the header and the complete lines after it.
pub(crate) fn open_history(path: &Path) -> anyhow::Result<(Header, impl Iterator<Item = Vec<u8>> + use<>)> {
    let mut reader = BufReader::new(MultiGzDecoder::new(File::open(path)?));
    let mut lines = std::iter::from_fn(move || {
        let mut line = Vec::new();
        reader.read_until(b'\n', &mut line).ok().filter(|_| line.ends_with(b"\n")).map(|_| line)
    });
    let header: Header = serde_json::from_slice(&lines.next().context("it has no header")?)?;
    header.scenario.validate()?;
    ensure!(header.host < header.hosts.len().max(1), "it names the unknown host {}", header.host);
    Ok((header, lines))
}

/// Returns `path` if it is a file, or else the histories in and below it, sorted.
pub(crate) fn find_histories(path: &Path) -> io::Result<Vec<PathBuf>> {
    if !fs::metadata(path)?.is_dir() {
        return Ok(vec![path.to_owned()]);
    }
    let mut paths = Vec::new();
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if entry.file_type()?.is_dir() || (name.starts_with("history-") && name.ends_with(".jsonl.gz")) {
            paths.extend(find_histories(&entry.path())?);
        }
    }
    paths.sort();
    Ok(paths)
}

/// Returns the path of the history that the process number `part` of `host` writes.
pub(crate) fn get_history_path(directory: &Path, host: usize, part: usize) -> PathBuf {
    directory.join(format!("history-{host}-{part}.jsonl.gz"))
}

/// Queues events for the writer thread.
#[derive(Clone)]
pub(crate) struct Recorder(SyncSender<Event>);

impl Recorder {
    /// Starts a new history of `header.host`. The thread ends on an error, or once every recorder is dropped.
    pub fn start(
        directory: &Path,
        header: &Header,
    ) -> anyhow::Result<(Self, JoinHandle<anyhow::Result<()>>)> {
        let path =
            (0..).map(|part| get_history_path(directory, header.host, part)).find(|path| !path.exists());
        let path = path.expect("the range is endless");
        let context = format!("cannot write {}", path.display());
        let mut encoder =
            GzEncoder::new(File::create_new(path).context(context.clone())?, Compression::default());
        writeln!(encoder, "{}", serde_json::to_string(header)?)
            .and(encoder.flush())
            .context(context.clone())?;
        let (sender, events) = mpsc::sync_channel(MAX_QUEUED_EVENTS);
        Ok((Self(sender), thread::spawn(move || write_events(encoder, &events).context(context))))
    }

    pub fn record(&self, event: Event) {
        // If the writer has failed, its thread returns the error.
        let _ = self.0.send(event);
    }
}

/// Polls instead of blocking on `events`, so that recording an event costs its thread no system call.
fn write_events(mut encoder: GzEncoder<File>, events: &Receiver<Event>) -> io::Result<()> {
    let (mut sync_time, mut line) = (Instant::now(), Vec::new());
    loop {
        match events.try_recv() {
            Ok(event) => {
                line.clear();
                serde_json::to_writer(&mut line, &event)?;
                line.push(b'\n');
                encoder.write_all(&line)?;
            }
            Err(TryRecvError::Empty) => thread::sleep(DRAIN_INTERVAL),
            Err(TryRecvError::Disconnected) => return encoder.finish()?.sync_data(),
        }
        if sync_time.elapsed() >= SYNC_INTERVAL {
            encoder.flush()?;
            encoder.get_ref().sync_data()?;
            sync_time = Instant::now();
        }
    }
}
