//! Applies the load and the fault of one case.

use tiercert_network::testing::VirtualNetwork;
use tiercert_types::Transaction;

use super::{
    Options,
    cases::Case,
    figures::{Figures, Record, Submission},
};
use crate::{Config, MILLISECOND, ProcessId, SECOND, Simulation, Violation};

/// For the start of the cluster, and again for it to notice what [`Case::prepare`] has stopped.
const SETTLING_US: u64 = 4 * SECOND;
const WARM_UP_US: u64 = 6 * SECOND;
const MEASURED_US: u64 = 20 * SECOND;
/// The default of the clients.
const LIFETIME_MS: u64 = 15_000;
const STEP_US: u64 = 2 * MILLISECOND;

/// One client at each of `entries`. They submit in turn, at a constant total rate.
struct Clients<'a> {
    case: &'a Case,
    entries: &'a [ProcessId],
    start_us: u64,
    submissions: Vec<Submission>,
}

impl Clients<'_> {
    fn apply_load(&mut self, simulation: &mut Simulation, duration_us: u64) -> Result<(), Violation> {
        for _ in 0..duration_us / STEP_US {
            let time_us = simulation.get_time_us();
            let elapsed_us = time_us - self.start_us;
            let due_us = elapsed_us - elapsed_us % self.case.burst_interval_us;
            let due_count = due_us * self.case.transactions_per_second / SECOND;
            for number in self.submissions.len()..due_count as usize {
                let mut payload = number.to_be_bytes().to_vec();
                payload.resize(self.case.payload_bytes, 0);
                let transaction =
                    Transaction { payload: payload.into(), ..simulation.create_transaction(0, LIFETIME_MS) };
                let entry_count = self.entries.len().min(self.case.max_entry_count);
                let select_entry = |copy: usize| self.entries[(number + copy) % entry_count];
                let entry = select_entry(0);
                let is_accepted = simulation.submit(entry, &transaction) == Some(Ok(()));
                for copy in 1..self.case.copy_count {
                    simulation.submit(select_entry(copy), &transaction);
                }
                self.submissions.push(Submission {
                    id: transaction.compute_id(),
                    entry,
                    time_us,
                    is_accepted,
                });
            }
            simulation.run_for(STEP_US)?;
        }
        Ok(())
    }
}

fn start_cluster(case: &Case, options: &Options) -> Result<Simulation, Violation> {
    let mut config = Config { seed: options.seed, ..case.config.clone() };
    if case.packet_links.is_none() && config.hosts.is_none() {
        config = config.with_hosts(case.config.regions.len(), 4);
    }
    let mut simulation = Simulation::new(config);
    simulation.run_for(SETTLING_US)?;
    let network = &mut simulation.network;
    match case.packet_links {
        Some(links) => {
            network.packet_network = Some(VirtualNetwork::new(case.build_topology(links), options.seed))
        }
        None => network
            .uplinks
            .iter_mut()
            .for_each(|uplink| uplink.bytes_per_second = Some(case.mbit_s * 125_000)),
    }
    (case.prepare)(&mut simulation, &case.faulty);
    simulation.run_for(SETTLING_US)?;
    Ok(simulation)
}

/// As [`Record::lane_counts`].
fn sum_lane_counts(simulation: &Simulation, processes: &[ProcessId]) -> [u64; 4] {
    let validators = processes.iter().filter_map(|&process| simulation.get_validator(process));
    validators.map(|validator| validator.get_diagnostics().statistics.lane).fold([0; 4], |sums, lane| {
        let counts =
            [lane.missed_transactions, lane.received_transactions, lane.limited_batches, lane.batches];
        std::array::from_fn(|index| sums[index] + counts[index])
    })
}

pub fn run_case(case: &Case, options: &Options) -> Result<Figures, Violation> {
    let mut simulation = start_cluster(case, options)?;
    let entries = Vec::from_iter((0..case.config.regions.len()).filter(|entry| !case.faulty.contains(entry)));
    let start_us = simulation.get_time_us();
    let mut clients = Clients { case, entries: &entries, start_us, submissions: Vec::new() };
    clients.apply_load(&mut simulation, WARM_UP_US)?;
    (case.inject_fault)(&mut simulation, &case.faulty);
    simulation.take_usage();
    let earlier_lane_counts = sum_lane_counts(&simulation, &entries);
    clients.apply_load(&mut simulation, MEASURED_US)?;
    let usage = simulation.take_usage();
    let lane_counts = sum_lane_counts(&simulation, &entries);
    simulation.run_for(LIFETIME_MS * MILLISECOND + SETTLING_US)?;
    simulation.finish()?;
    let topology = simulation.network.packet_network.as_ref().map(|network| &network.links.topology);
    let mbit_s = topology.and_then(|topology| topology.node_mbit_s[topology.node_regions[0]]);
    let record = Record {
        simulation: &simulation,
        observers: &entries,
        submissions: &clients.submissions,
        warm_up_us: start_us..start_us + WARM_UP_US,
        measured_us: start_us + WARM_UP_US..start_us + WARM_UP_US + MEASURED_US,
        mbit_s: mbit_s.unwrap_or(case.mbit_s as f64),
        payload_bytes: case.payload_bytes,
        usage,
        lane_counts: std::array::from_fn(|index| {
            lane_counts[index].saturating_sub(earlier_lane_counts[index])
        }),
    };
    Ok(record.compute_figures())
}
