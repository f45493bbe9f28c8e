//! Submits the transactions of clients, and measures what becomes of them.

use std::{collections::HashMap, ops::RangeInclusive};

use rand::RngExt;
use tiercert_sim::{Config, MILLISECOND, ProcessId, SECOND, Simulation, Violation};
use tiercert_types::{ClientId, Hash, Level, Refusal, Transaction};

use crate::{support::*, trials::Trial};

pub const LIFETIME_MS: u64 = 15_000;
pub const SMALL_BYTES: RangeInclusive<usize> = 150..=350;
pub const MEDIUM_BYTES: RangeInclusive<usize> = 8000..=12_800;
pub const LARGE_BYTES: RangeInclusive<usize> = 40_000..=65_536;
const STEP_US: u64 = 2 * MILLISECOND;

/// `OVERLOAD_SEEDS` raises it.
pub fn get_seed_count() -> u64 {
    std::env::var("OVERLOAD_SEEDS").map_or(4, |count| count.parse().expect("OVERLOAD_SEEDS is a number"))
}

/// One client, whose transactions each go to a random one of `entries`.
pub struct Sender {
    pub entries: Vec<ProcessId>,
    pub bytes_per_second: u64,
    pub payload_bytes: RangeInclusive<usize>,
    pub lifetime_ms: u64,
}

impl Sender {
    pub fn new(
        entries: impl IntoIterator<Item = ProcessId>,
        bytes_per_second: u64,
        payload_bytes: RangeInclusive<usize>,
    ) -> Self {
        Self {
            entries: entries.into_iter().collect(),
            bytes_per_second,
            payload_bytes,
            lifetime_ms: LIFETIME_MS,
        }
    }
}

pub struct Submission {
    id: Hash,
    client: usize,
    entry: ProcessId,
    time_us: u64,
    refusal: Option<Refusal>,
}

#[derive(Debug, Default)]
pub struct Outcome {
    pub refused_count: u64,
    /// Refused by a validator that was not ready.
    pub unready_count: u64,
    failed_count: u64,
    /// Until the full certificate at the entry validator, sorted.
    pub latencies_ms: Vec<u64>,
}

impl Outcome {
    pub fn get_p99_ms(&self) -> u64 {
        self.latencies_ms[self.latencies_ms.len() * 99 / 100]
    }
}

pub struct Run<'a> {
    pub trial: &'a mut Trial,
    pub simulation: Simulation,
    pub submissions: Vec<Submission>,
    pub start_us: u64,
    /// The limit on the slowest transaction.
    pub max_latency_ms: u64,
}

impl<'a> Run<'a> {
    pub fn start(trial: &'a mut Trial, config: Config, mbit_s: Option<u64>) -> Result<Self, Violation> {
        let mut simulation = Simulation::new(Config { seed: trial.rng.random(), ..config });
        simulation.run_for((4 * SECOND).max(3 * simulation.config.block_interval_ms * MILLISECOND))?;
        let mut run =
            Self { trial, start_us: 0, simulation, submissions: Vec::new(), max_latency_ms: 12_000 };
        run.set_link_rate(mbit_s);
        run.simulation.run_for(run.trial.rng.random_range(0..4 * SECOND))?;
        Ok(Self { start_us: run.simulation.get_time_us(), ..run })
    }

    pub fn set_link_rate(&mut self, mbit_s: Option<u64>) {
        for uplink in &mut self.simulation.network.uplinks {
            uplink.bytes_per_second = mbit_s.map(|mbit_s| mbit_s * 125_000);
        }
    }

    pub fn submit(&mut self, client: usize, sender: &Sender, payload_bytes: usize) {
        let Self { trial, simulation, submissions, .. } = self;
        let entry = sender.entries[trial.rng.random_range(0..sender.entries.len())];
        let mut payload = vec![0; payload_bytes];
        payload[..8].copy_from_slice(&trial.rng.random::<u64>().to_be_bytes());
        let transaction =
            Transaction { payload: payload.into(), ..simulation.create_transaction(0, sender.lifetime_ms) };
        let refusal =
            simulation.submit_as(ClientId(client as u64), entry, &transaction).expect("entries run").err();
        let (id, time_us) = (transaction.compute_id(), simulation.get_time_us());
        submissions.push(Submission { id, client, entry, time_us, refusal });
    }

    /// Returns the bytes per second that became final meanwhile.
    pub fn apply_load(&mut self, senders: &[Sender], duration_s: u64) -> Result<u64, Violation> {
        let (first_index, mut credits) = (self.simulation.get_chain().len(), vec![0; senders.len()]);
        for _ in 0..duration_s * SECOND / STEP_US {
            for (client, sender) in senders.iter().enumerate() {
                credits[client] += (sender.bytes_per_second * STEP_US / SECOND) as i64;
                while credits[client] > 0 {
                    let payload_bytes = self.trial.rng.random_range(sender.payload_bytes.clone());
                    credits[client] -= payload_bytes as i64;
                    self.submit(client, sender, payload_bytes);
                }
            }
            self.simulation.run_for(STEP_US)?;
        }
        let body_bytes =
            self.simulation.get_chain()[first_index..].iter().map(|block| block.body.len() as u64);
        Ok(body_bytes.sum::<u64>() / duration_s)
    }

    pub fn check_finality(&mut self, observers: &[ProcessId]) -> Result<(), Violation> {
        let slot_count = (self.simulation.get_time_us() - self.start_us) / (500 * MILLISECOND);
        let rounds = measure_past_rounds(&mut self.simulation, observers, Level::Full, self.start_us)?;
        self.trial.record_figure("slowest round in ms", rounds.max_latency_ms, 1500);
        self.trial.record_figure(
            "missed slots per 1,000",
            rounds.missed_slot_count as u64 * 1000 / slot_count,
            30,
        );
        Ok(())
    }

    /// Waits until every transaction is final or expired, and returns the outcome of each client.
    pub fn finish(&mut self) -> Result<Vec<Outcome>, Violation> {
        self.simulation.run_for((LIFETIME_MS + 1000) * MILLISECOND)?;
        let blocks = self.simulation.get_chain().iter();
        let heights: HashMap<_, _> = blocks
            .flat_map(|block| block.transaction_ids.iter().map(|id| (id, block.header.get_height())))
            .collect();
        let deliveries = self.simulation.deliveries.iter().filter(|delivery| delivery.level == Level::Full);
        let times_us: HashMap<_, _> =
            deliveries.map(|delivery| ((delivery.process, delivery.height), delivery.time_us)).collect();
        let mut outcomes = Vec::new();
        for Submission { id, client, entry, time_us, refusal } in &self.submissions {
            outcomes.resize_with(outcomes.len().max(client + 1), Outcome::default);
            let refusal = refusal.or(self.simulation.find_late_refusal(*entry, *id));
            let is_overloaded = refusal == Some(Refusal::Overloaded);
            assert!(!(is_overloaded && heights.contains_key(id)), "the refused transaction {id} is final");
            match heights.get(id).and_then(|&height| times_us.get(&(*entry, height))) {
                _ if is_overloaded => outcomes[*client].refused_count += 1,
                _ if refusal.is_some() => outcomes[*client].unready_count += 1,
                Some(full_us) => outcomes[*client].latencies_ms.push((full_us - time_us) / MILLISECOND),
                None => outcomes[*client].failed_count += 1,
            }
        }
        for outcome in &mut outcomes {
            outcome.latencies_ms.sort_unstable();
            self.trial.record_figure("accepted transactions that expired", outcome.failed_count, 0);
            self.trial.record_figure(
                "slowest transaction in ms",
                outcome.latencies_ms.last().copied().unwrap_or(0),
                self.max_latency_ms,
            );
        }
        self.simulation.finish()?;
        Ok(outcomes)
    }

    /// Requires that the last client is never refused.
    pub fn finish_without_refusal(&mut self, max_p99_ms: u64) -> TestResult {
        let outcome = self.finish()?.pop().expect("a client has submitted");
        self.trial.record_figure("refused transactions", outcome.refused_count, 0);
        if self.simulation.config.byzantine.is_empty() {
            self.trial.record_figure("refusals by validators that are not ready", outcome.unready_count, 0);
        }
        self.trial.record_figure("transaction p99 in ms", outcome.get_p99_ms(), max_p99_ms);
        Ok(())
    }
}
