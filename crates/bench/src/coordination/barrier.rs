//! Keeps the hosts in step: each reports its arrival at a barrier to host 0, which releases all of them.
//!
//! Barriers are numbered within a run. A failure on one host ends that run on all, and they meet again at the
//! first barrier of the next.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, Read, Write},
    net::{Shutdown, TcpStream},
    path::{Path, PathBuf},
    sync::{
        atomic::{AtomicBool, Ordering},
        mpsc::{self, Receiver},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    clock::read_local_time_us,
    wire::{read_frame, write_frame},
};
use crate::history::get_history_path;

const POLL_INTERVAL: Duration = Duration::from_millis(5);
const LOG_INTERVAL: Duration = Duration::from_secs(10);
const MAX_QUEUED_MESSAGES: usize = 64;
const HISTORY_CHUNK_BYTES: u64 = 256 << 10;

/// The number of a run, and that of a barrier within it.
type BarrierId = (u64, u64);

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Release {
    /// The greatest value with which a host arrived.
    pub max_value: u64,
    /// The Unix time of the release, on the clock of host 0.
    pub time_us: i64,
    lost_hosts: BTreeSet<usize>,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Message {
    Arrival(BarrierId, u64),
    Release(BarrierId, Release),
    Failure {
        run: u64,
        description: String,
    },
    /// An empty chunk ends the file.
    HistoryChunk {
        run: u64,
        bytes: Vec<u8>,
    },
}

pub(crate) struct Coordinator {
    host: usize,
    /// Host 0 has one for each other host, and those have one for host 0.
    streams: BTreeMap<usize, TcpStream>,
    /// `None` reports the end of that host's connection.
    messages: Receiver<(usize, Option<Message>)>,
    barrier: BarrierId,
    /// The last arrival of each host. Only host 0 learns those of others.
    arrivals: BTreeMap<usize, (BarrierId, u64)>,
    release: Option<(BarrierId, Release)>,
    /// The last run that has failed, and why.
    failure: Option<(u64, String)>,
    lost_hosts: BTreeSet<usize>,
    /// Where host 0 stores the histories of the current run.
    history_directory: Option<PathBuf>,
    partial_histories: BTreeMap<usize, File>,
}

impl Coordinator {
    /// Returns a coordinator without other hosts, whose barriers release at once.
    pub fn create_standalone() -> Self {
        Self::start(0, BTreeMap::new()).expect("only a stream can cause an error")
    }

    pub(super) fn start(host: usize, streams: BTreeMap<usize, TcpStream>) -> io::Result<Self> {
        let (sender, messages) = mpsc::sync_channel(MAX_QUEUED_MESSAGES);
        for (&peer, stream) in &streams {
            stream.set_read_timeout(None)?;
            let (stream, sender) = (stream.try_clone()?, sender.clone());
            thread::spawn(move || {
                let messages = std::iter::from_fn(|| read_frame(&stream).ok());
                messages.map(Some).chain([None]).try_for_each(|message| sender.send((peer, message)).ok())
            });
        }
        Ok(Self {
            host,
            streams,
            messages,
            barrier: (0, 0),
            arrivals: BTreeMap::new(),
            release: None,
            failure: None,
            lost_hosts: BTreeSet::new(),
            history_directory: None,
            partial_histories: BTreeMap::new(),
        })
    }

    /// On host 0, the histories of the other hosts go to `history_directory`.
    pub fn begin_run(&mut self, history_directory: &Path) {
        self.barrier = (self.barrier.0 + 1, 0);
        self.history_directory = (self.host == 0).then(|| history_directory.to_owned());
        self.partial_histories.clear();
    }

    /// Makes the current run fail on the other hosts too.
    pub fn report_failure(&mut self, error: &anyhow::Error) {
        self.add_failure(self.barrier.0, format!("host {} failed: {error:#}", self.host));
    }

    /// Whether a connection has ended, so that no further run is possible.
    pub fn is_broken(&self) -> bool {
        !self.lost_hosts.is_empty()
    }

    /// Handles the received messages. It fails if another host has reported a failure of the current run.
    pub fn process_messages(&mut self) -> anyhow::Result<()> {
        while let Ok((peer, message)) = self.messages.try_recv() {
            match message {
                Some(Message::Arrival(barrier, value)) => drop(self.arrivals.insert(peer, (barrier, value))),
                Some(Message::Release(barrier, release)) => self.release = Some((barrier, release)),
                Some(Message::Failure { run, description }) => self.add_failure(run, description),
                Some(Message::HistoryChunk { run, bytes }) if run == self.barrier.0 => self
                    .store_chunk(peer, &bytes)
                    .with_context(|| format!("cannot store the history of host {peer}"))?,
                Some(Message::HistoryChunk { .. }) => {}
                None => drop(self.lost_hosts.insert(peer)),
            }
        }
        match &self.failure {
            Some((run, description)) if *run == self.barrier.0 => bail!("{description}"),
            _ => Ok(()),
        }
    }

    /// Arrives at the next barrier with `value`, unless that has happened, and returns the release once every
    /// host has arrived or is lost. Only [`Self::pass_barrier`] moves on to the following barrier.
    pub fn poll_barrier(&mut self, value: u64) -> anyhow::Result<Option<Release>> {
        if !self.has_arrived(self.host) {
            self.arrivals.insert(self.host, (self.barrier, value));
            if self.host != 0 {
                self.send_message(&Message::Arrival(self.barrier, value));
            }
        }
        self.process_messages()?;
        if self.host == 0 && self.get_release().is_none() && self.list_awaited_hosts().is_empty() {
            let values = self.arrivals.values().filter(|(barrier, _)| *barrier == self.barrier);
            let release = Release {
                max_value: values.map(|&(_, value)| value).fold(0, u64::max),
                time_us: read_local_time_us(),
                lost_hosts: self.lost_hosts.clone(),
            };
            self.send_message(&Message::Release(self.barrier, release.clone()));
            self.release = Some((self.barrier, release));
        }
        Ok(self.get_release().cloned())
    }

    /// Waits until every host has arrived at the next barrier. It fails if a host is lost.
    pub fn pass_barrier(&mut self, value: u64, is_interrupted: &AtomicBool) -> anyhow::Result<Release> {
        let mut log_time = Instant::now();
        loop {
            ensure!(!is_interrupted.load(Ordering::Relaxed), "interrupted");
            if let Some(release) = self.poll_barrier(value)? {
                self.barrier.1 += 1;
                self.lost_hosts.extend(&release.lost_hosts);
                let lost_hosts = Vec::from_iter(&release.lost_hosts);
                ensure!(lost_hosts.is_empty(), "host 0 has lost the connection to hosts {lost_hosts:?}");
                return Ok(release);
            }
            ensure!(!self.lost_hosts.contains(&0), "the connection to host 0 is lost");
            if self.host == 0 && log_time.elapsed() >= LOG_INTERVAL {
                tracing::info!("waiting for hosts {:?}", self.list_awaited_hosts());
                log_time = Instant::now();
            }
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Sends the file at `path` to host 0, which has stored it by the next barrier. It does nothing on host 0.
    pub fn send_history(&self, path: &Path) -> io::Result<()> {
        let (file, mut is_sent) = (File::open(path)?, self.host == 0);
        while !is_sent {
            let mut bytes = Vec::new();
            is_sent = (&file).take(HISTORY_CHUNK_BYTES).read_to_end(&mut bytes)? == 0;
            self.send_message(&Message::HistoryChunk { run: self.barrier.0, bytes });
        }
        Ok(())
    }

    fn store_chunk(&mut self, host: usize, bytes: &[u8]) -> anyhow::Result<()> {
        let path = get_history_path(self.history_directory.as_ref().context("no run expects it")?, host, 0);
        let partial_path = path.with_extension("partial");
        let mut file =
            self.partial_histories.remove(&host).map_or_else(|| File::create(&partial_path), Ok)?;
        if bytes.is_empty() {
            // In a shared directory, this replaces the synced original.
            file.sync_data()?;
            return Ok(fs::rename(partial_path, path)?);
        }
        file.write_all(bytes)?;
        self.partial_histories.insert(host, file);
        Ok(())
    }

    /// Passes on the first failure of each run.
    fn add_failure(&mut self, run: u64, description: String) {
        if self.failure.as_ref().is_none_or(|(failed_run, _)| *failed_run < run) {
            self.send_message(&Message::Failure { run, description: description.clone() });
            self.failure = Some((run, description));
        }
    }

    fn get_release(&self) -> Option<&Release> {
        self.release.as_ref().filter(|(barrier, _)| *barrier == self.barrier).map(|(_, release)| release)
    }

    fn has_arrived(&self, host: usize) -> bool {
        self.arrivals.get(&host).is_some_and(|(barrier, _)| *barrier == self.barrier)
    }

    fn list_awaited_hosts(&self) -> Vec<usize> {
        let hosts = self.streams.keys().copied();
        hosts.filter(|host| !self.has_arrived(*host) && !self.lost_hosts.contains(host)).collect()
    }

    fn send_message(&self, message: &Message) {
        for stream in self.streams.values() {
            // The reader thread reports a failed connection.
            let _ = write_frame(stream, message);
        }
    }
}

impl Drop for Coordinator {
    fn drop(&mut self) {
        for stream in self.streams.values() {
            // It ends the reader thread. An error means that the connection has ended already.
            let _ = stream.shutdown(Shutdown::Both);
        }
    }
}
