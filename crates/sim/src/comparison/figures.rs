//! Turns the record of a case into one row of the table.

use std::{collections::HashMap, fmt, ops::Range};

use tiercert_types::{Hash, Height, Level};

use crate::{MILLISECOND, ProcessId, Simulation, Usage};

pub struct Submission {
    pub id: Hash,
    pub entry: ProcessId,
    pub time_us: u64,
    pub is_accepted: bool,
}

pub struct Record<'a> {
    pub simulation: &'a Simulation,
    pub observers: &'a [ProcessId],
    pub submissions: &'a [Submission],
    pub warm_up_us: Range<u64>,
    pub measured_us: Range<u64>,
    /// The rate of the slowest link during `measured_us`.
    pub mbit_s: f64,
    pub payload_bytes: usize,
    pub usage: Usage,
    /// The missed and the received transactions of all sources, and their limited batches and all batches.
    pub lane_counts: [u64; 4],
}

/// Unless stated, a figure excludes the warm-up.
#[derive(Default)]
pub struct Figures {
    /// From each slot until every observer has the full certificate of that slot or a later one. Sorted.
    rounds_ms: Vec<u64>,
    warm_up_rounds_ms: Vec<u64>,
    /// Likewise until half of the observers have it, which a lagging region does not delay.
    majority_rounds_ms: Vec<u64>,
    /// From each submission until the full certificate at its entry validator. Sorted.
    transactions_ms: Vec<u64>,
    /// These three include the warm-up.
    refused_percent: f64,
    expired_count: usize,
    /// The transactions that precede, in the chain, the previous one of their client.
    reordered_count: usize,
    /// The payload that became final, as a part of the slowest link's rate.
    link_percent: f64,
    lane_counts: [u64; 4],
    /// For each validator and block.
    message_count: f64,
    /// Likewise, by the simulator's prices. Only hosts charge all of them.
    cpu_ms: Option<f64>,
}

/// The time of each full certificate at each process.
type FullTimes = HashMap<(ProcessId, Height), u64>;

impl Record<'_> {
    /// A round ends with the observer of `rank`, from 0 for the first. One that never ends counts until the end of the simulation.
    fn list_rounds_ms(&self, period_us: &Range<u64>, rank: usize, full_times_us: &FullTimes) -> Vec<u64> {
        let interval_us = self.simulation.config.block_interval_ms * MILLISECOND;
        let measure_round = |slot: u64| {
            let block = self.simulation.get_chain().iter().find(|block| block.header.slot >= slot);
            let ends_us = self.observers.iter().map(|&observer| {
                let end_us =
                    block.and_then(|block| full_times_us.get(&(observer, block.header.get_height())));
                end_us.copied().unwrap_or(self.simulation.get_time_us())
            });
            (*Vec::from_iter(ends_us).select_nth_unstable(rank).1 - slot * interval_us) / MILLISECOND
        };
        let slots = period_us.start.div_ceil(interval_us)..period_us.end / interval_us;
        let mut rounds_ms = Vec::from_iter(slots.map(measure_round));
        rounds_ms.sort_unstable();
        rounds_ms
    }

    pub fn compute_figures(&self) -> Figures {
        let Self { simulation, usage, measured_us, .. } = self;
        let deliveries = simulation.deliveries.iter().filter(|delivery| delivery.level == Level::Full);
        let full_times_us: FullTimes =
            deliveries.map(|delivery| ((delivery.process, delivery.height), delivery.time_us)).collect();
        let mut positions = HashMap::new();
        for block in simulation.get_chain() {
            let ids = block.transaction_ids.iter().enumerate();
            positions.extend(ids.map(|(index, id)| (id, (block.header.get_height(), index))));
        }
        let mut figures = Figures {
            majority_rounds_ms: self.list_rounds_ms(measured_us, self.observers.len() / 2, &full_times_us),
            rounds_ms: self.list_rounds_ms(measured_us, self.observers.len() - 1, &full_times_us),
            warm_up_rounds_ms: self.list_rounds_ms(
                &self.warm_up_us,
                self.observers.len() - 1,
                &full_times_us,
            ),
            lane_counts: self.lane_counts,
            message_count: usage.compute_mean(usage.total.messages),
            cpu_ms: simulation.config.hosts.map(|_| usage.compute_mean(usage.total.cpu_us) / 1000.0),
            ..Figures::default()
        };
        let is_accepted = |submission: &&Submission| {
            // Another validator may have accepted a copy.
            positions.contains_key(&submission.id)
                || (submission.is_accepted
                    && self.simulation.find_late_refusal(submission.entry, submission.id).is_none())
        };
        let (mut previous_positions, mut final_bytes, mut accepted_count) = (HashMap::new(), 0, 0);
        for Submission { id, entry, time_us, .. } in self.submissions.iter().filter(is_accepted) {
            accepted_count += 1;
            let Some(&position @ (height, _)) = positions.get(id) else {
                figures.expired_count += 1;
                continue;
            };
            figures.reordered_count +=
                usize::from(previous_positions.insert(entry, position) > Some(position));
            let full_us = full_times_us.get(&(*entry, height)).copied().unwrap_or(simulation.get_time_us());
            final_bytes += if measured_us.contains(&full_us) { self.payload_bytes } else { 0 };
            if measured_us.contains(time_us) {
                figures.transactions_ms.push((full_us - time_us) / MILLISECOND);
            }
        }
        figures.transactions_ms.sort_unstable();
        figures.refused_percent = 100.0 - 100.0 * f64::from(accepted_count) / self.submissions.len() as f64;
        let link_bits = self.mbit_s * (measured_us.end - measured_us.start) as f64;
        Figures { link_percent: 100.0 * 8.0 * final_bytes as f64 / link_bits, ..figures }
    }
}

impl Figures {
    pub fn format_heading() -> String {
        let columns = [
            "Case",
            "Round p50/p99, ms",
            "At the median validator",
            "Slowest warm-up round",
            "Transaction p50/p99, ms",
            "Refused",
            "Expired",
            "Reordered",
            "Link share",
            "Missed slots for each transaction",
            "Limited batches",
            "Messages",
            "CPU ms",
        ];
        format!("| {} |\n{}|\n", columns.join(" | "), "|---".repeat(columns.len()))
    }
}

fn format_percentiles(sorted: &[u64]) -> String {
    let format_percentile =
        |percent: usize| sorted.get(sorted.len() * percent / 100).map_or("-".into(), u64::to_string);
    [50, 99].map(format_percentile).join("/")
}

impl fmt::Display for Figures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [missed_count, received_count, limited_count, batch_count] = self.lane_counts;
        let cells = [
            format_percentiles(&self.rounds_ms),
            format_percentiles(&self.majority_rounds_ms),
            self.warm_up_rounds_ms.last().map_or("-".into(), u64::to_string),
            format_percentiles(&self.transactions_ms),
            format!("{:.1}%", self.refused_percent),
            self.expired_count.to_string(),
            self.reordered_count.to_string(),
            format!("{:.1}%", self.link_percent),
            format!("{:.2}", missed_count as f64 / received_count.max(1) as f64),
            format!("{limited_count} of {batch_count}"),
            format!("{:.0}", self.message_count),
            self.cpu_ms.map_or("-".into(), |cpu_ms| format!("{cpu_ms:.1}")),
        ];
        formatter.write_str(&cells.join(" | "))
    }
}
