//! Compares striped blocks with batches that entry validators spread and a block only names.
//!
//! The batches share the simulated uplinks with the real protocol, which orders their names. The prototype favours
//! them: nothing fails, no batch is acknowledged, and the proposer knows exactly which ones every voter will hold.
//!
//! Usage: `named_batches stripes|direct|tree VALIDATOR_COUNT LINK_MBIT_S LOAD_MBIT_S ENTRY_COUNT`

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiercert_sim::{Config, MILLISECOND, ProcessId, SECOND, Simulation, Violation};
use tiercert_types::Level;

const SLOT_US: u64 = SECOND / 2;
const BATCH_INTERVAL_MS: u64 = 50;
const TRANSACTION_BYTES: u64 = 5000;
const START_US: u64 = 4 * SECOND;
const MEASURED_US: std::ops::Range<u64> = 9 * SECOND..15 * SECOND;
const END_US: u64 = 19 * SECOND;

struct Batch {
    submitted_at_us: Vec<u64>,
    arrivals_us: BTreeMap<ProcessId, u64>,
}

#[derive(Default)]
struct Batches {
    unnamed: BTreeMap<usize, Batch>,
    count: usize,
    /// By time, batch and sender: the validators for which the sender is responsible.
    transfers: BTreeMap<(u64, usize, ProcessId), Vec<ProcessId>>,
}

impl Batches {
    /// With `uses_tree`, a batch goes to one validator of each region, which passes it to the others there.
    fn send_due(&mut self, uses_tree: bool, simulation: &mut Simulation) {
        let (now_us, network, regions) =
            (simulation.get_time_us(), &mut simulation.network, &simulation.config.regions);
        while let Some(entry) = self.transfers.first_entry().filter(|entry| entry.key().0 <= now_us) {
            let ((_, id, sender), recipients) = entry.remove_entry();
            let batch = self.unnamed.get_mut(&id).expect("a batch is named after its last transfer");
            let has_relays = uses_tree && recipients.len() + 1 == regions.len();
            let byte_count = 100 + batch.submitted_at_us.len() as u64 * TRANSACTION_BYTES;
            for group in
                recipients.chunk_by(|&first, &second| has_relays && regions[first] == regions[second])
            {
                let mut others = group.to_vec();
                let recipient = others.remove(id % group.len());
                let arrival_us = network.uplinks[sender].reserve_bytes(byte_count, true, now_us)
                    + network.get_delay_us(sender, recipient);
                batch.arrivals_us.insert(recipient, arrival_us);
                self.transfers.extend((!others.is_empty()).then_some(((arrival_us, id, recipient), others)));
            }
        }
    }

    /// Removes the batches that each validator holds when a block that `proposer` sends now arrives.
    fn take_available(&mut self, proposer: ProcessId, simulation: &Simulation) -> Vec<Batch> {
        let is_timely = |(&process, &arrival_us): (&ProcessId, &u64)| {
            arrival_us <= simulation.get_time_us() + simulation.network.get_delay_us(proposer, process)
        };
        let is_available = |_: &usize, batch: &mut Batch| {
            batch.arrivals_us.len() + 1 == simulation.processes.len()
                && batch.arrivals_us.iter().all(is_timely)
        };
        self.unnamed.extract_if(.., is_available).map(|(_, batch)| batch).collect()
    }
}

fn main() -> Result<(), Violation> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [validator_count, link_mbit_s, load_mbit_s, entry_count] =
        [1, 2, 3, 4].map(|index| arguments[index].parse::<usize>().expect("arguments 2 to 5 are numbers"));
    // Both designs get the shortest path between the two far regions.
    let delays_ms = vec![vec![0, 20, 80], vec![20, 0, 100], vec![80, 100, 0]];
    let mut simulation = Simulation::new(Config { delays_ms, ..Config::new(validator_count) });
    simulation.run_for(START_US)?;
    for uplink in &mut simulation.network.uplinks {
        (uplink.bytes_per_second, uplink.sent_bytes, uplink.sent_count) =
            (Some(link_mbit_s as u64 * 125_000), 0, 0);
    }
    let (mut rng, mut batches, mut open) =
        (ChaCha8Rng::seed_from_u64(1), Batches::default(), vec![Vec::new(); validator_count]);
    let (mut submissions, mut submitted_count, mut measured_count) = (BTreeMap::new(), 0, 0);
    for now_us in (START_US..END_US).step_by(MILLISECOND as usize) {
        while submitted_count * TRANSACTION_BYTES * 8
            < (now_us.min(MEASURED_US.end) - START_US) * load_mbit_s as u64
        {
            (submitted_count, measured_count) =
                (submitted_count + 1, measured_count + usize::from(MEASURED_US.contains(&now_us)));
            let entry = rng.random_range(0..entry_count) * validator_count / entry_count;
            if arguments[0] == "stripes" {
                let transaction = simulation.create_transaction(TRANSACTION_BYTES as usize, 60_000);
                simulation.submit(entry, &transaction);
                submissions.insert(transaction.compute_id(), vec![now_us]);
            } else {
                open[entry].push(now_us);
            }
        }
        for (entry, times_us) in open.iter_mut().enumerate() {
            if !times_us.is_empty() && (now_us / MILLISECOND + entry as u64).is_multiple_of(BATCH_INTERVAL_MS)
            {
                batches.count += 1;
                batches.unnamed.insert(
                    batches.count,
                    Batch { submitted_at_us: std::mem::take(times_us), arrivals_us: BTreeMap::new() },
                );
                batches.transfers.insert(
                    (now_us, batches.count, entry),
                    (0..validator_count).filter(|&other| other != entry).collect(),
                );
            }
        }
        batches.send_due(arguments[0] == "tree", &mut simulation);
        if (now_us + MILLISECOND).is_multiple_of(SLOT_US) && !batches.unnamed.is_empty() {
            let proposer =
                simulation.get_validator(0).expect("no process stops").get_diagnostics().roles.proposers[0]
                    as usize;
            let available = batches.take_available(proposer, &simulation);
            for named in available.chunks(256) {
                let names = simulation.create_transaction(32 * named.len(), 60_000);
                simulation.submit(proposer, &names);
                submissions.insert(
                    names.compute_id(),
                    named.iter().flat_map(|batch| batch.submitted_at_us.clone()).collect(),
                );
            }
        }
        simulation.run_for(MILLISECOND)?;
    }

    let deliveries = simulation.deliveries.iter().filter(|delivery| delivery.level == Level::Full);
    let (mut rounds_us, mut latencies_us) = (Vec::new(), Vec::new());
    for (height, time_us) in
        BTreeMap::from_iter(deliveries.map(|delivery| (delivery.height, delivery.time_us)))
    {
        let block = &simulation.get_chain()[height.0 as usize - 1];
        let get_latency_us = |start_us: &u64| MEASURED_US.contains(start_us).then(|| time_us - start_us);
        rounds_us.extend(get_latency_us(&(block.header.slot * SLOT_US)));
        latencies_us
            .extend(block.transaction_ids.iter().flat_map(|id| &submissions[id]).filter_map(get_latency_us));
    }
    let final_percent = 100 * latencies_us.len() / measured_count;
    let [rounds_ms, latencies_ms] = [rounds_us, latencies_us].map(|mut values_us| {
        values_us.sort_unstable();
        [50, 99].map(|percent| {
            values_us.get(values_us.len() * percent / 100).map_or(0, |value_us| value_us / MILLISECOND)
        })
    });
    let (uplinks, duration_us) = (&simulation.network.uplinks, MEASURED_US.end - START_US);
    let max_mbit_s = uplinks.iter().map(|uplink| 8 * uplink.sent_bytes / duration_us).max().unwrap_or(0);
    let message_count = uplinks.iter().map(|uplink| uplink.sent_count).sum::<u64>() * SLOT_US
        / duration_us
        / validator_count as u64;
    println!(
        "{arguments:?}: {final_percent}% final, p50 and p99 of rounds {rounds_ms:?} and transactions {latencies_ms:?} ms, busiest uplink {max_mbit_s} Mbit/s, {message_count} messages for each validator and loaded slot"
    );
    Ok(())
}
