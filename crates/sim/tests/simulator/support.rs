//! Set-up and measurements that the scripted tests share.

use std::{cell::RefCell, rc::Rc};

use tiercert_protocol::Message;
use tiercert_sim::{Config, MILLISECOND, ProcessId, SECOND, Simulation, Traffic, Violation};
use tiercert_types::{
    Certificate, Height, Level, State, Statement, Transaction, ValidatorIndex,
    development::{Diagnostics, RoleAssignment},
};

pub type TestResult = Result<(), Violation>;

/// Returns a cluster that has been saving blocks for a few seconds.
pub fn start_cluster(config: Config) -> Result<Simulation, Violation> {
    let mut simulation = Simulation::new(config);
    simulation.run_for(4 * SECOND)?;
    assert!(simulation.get_height(0, Level::Saved) > Height::ZERO, "{}", simulation.describe_processes());
    Ok(simulation)
}

pub fn build_config(validator_count: usize, byzantine: &[ProcessId]) -> Config {
    Config {
        byzantine: byzantine.iter().map(|&process| ValidatorIndex::from_usize(process)).collect(),
        ..Config::new(validator_count)
    }
}

pub fn list_others(simulation: &Simulation, excluded: &[ProcessId]) -> Vec<ProcessId> {
    (0..simulation.processes.len()).filter(|process| !excluded.contains(process)).collect()
}

pub fn get_diagnostics(simulation: &Simulation, process: ProcessId) -> Diagnostics {
    simulation.get_validator(process).expect("the process is running").get_diagnostics()
}

/// The roles of a cluster without faults. They depend only on the configuration.
pub fn get_initial_roles(validator_count: usize) -> RoleAssignment {
    get_diagnostics(&Simulation::new(Config::new(validator_count)), 0).roles
}

pub fn to_processes(indices: impl IntoIterator<Item = u32>) -> Vec<ProcessId> {
    indices.into_iter().map(|index| index as ProcessId).collect()
}

/// Drops `traffic` from `senders` to `recipients` until the drop rules are cleared.
pub fn drop_traffic(
    simulation: &mut Simulation,
    senders: &[ProcessId],
    recipients: &[ProcessId],
    traffic: &[Traffic],
) {
    simulation.drop_traffic(senders, recipients, traffic, u64::MAX);
}

/// Stops all of `processes` at once, and starts them again.
pub fn restart_processes(simulation: &mut Simulation, processes: &[ProcessId]) {
    processes.iter().for_each(|&process| simulation.crash(process));
    processes.iter().for_each(|&process| simulation.start(process));
}

/// Finalizes `transaction`, and restarts process 0 with its block damaged. The network's filter withholds the repair.
pub fn restart_with_damaged_transaction(
    simulation: &mut Simulation,
    transaction: &Transaction,
) -> TestResult {
    assert_eq!(simulation.submit(0, transaction), Some(Ok(())));
    simulation.run_for(5 * SECOND)?;
    let block = simulation.get_chain().iter().find(|block| !block.transaction_ids.is_empty()).unwrap();
    let height = block.header.get_height();
    simulation.crash(0);
    simulation.damage_block(0, height);
    simulation.network.filter = Some(Box::new(move |message| get_final_height(message) != Some(height)));
    simulation.start(0);
    Ok(())
}

pub fn to_index(process: ProcessId) -> ValidatorIndex {
    ValidatorIndex::from_usize(process)
}

/// The height of the stored block that `message` carries.
pub fn get_final_height(message: &Message) -> Option<Height> {
    match message {
        Message::Final { proof, .. } => Some(proof.block_id.height),
        _ => None,
    }
}

/// The height of the saved certificate that `message` carries.
pub fn get_saved_height(message: &Message) -> Option<Height> {
    match message {
        Message::Certificate(Certificate { statement: Statement::Store { height }, .. }) => Some(*height),
        _ => None,
    }
}

/// Collects what `select` returns for each later message and its sender.
pub fn record_messages<T: 'static>(
    simulation: &mut Simulation,
    select: impl Fn(ProcessId, &Message) -> Option<T> + 'static,
) -> Rc<RefCell<Vec<T>>> {
    let records = Rc::new(RefCell::new(Vec::new()));
    let sink = records.clone();
    simulation.observer =
        Some(Box::new(move |_, sender, _, message| sink.borrow_mut().extend(select(sender, message))));
    records
}

pub fn wait_until_ready(
    simulation: &mut Simulation,
    processes: &[ProcessId],
    timeout_us: u64,
) -> Result<u64, Violation> {
    simulation.wait_until("all are ready", timeout_us, |simulation| {
        processes.iter().all(|&process| simulation.get_state(process) == Some(State::Ready))
    })
}

#[derive(Debug)]
pub struct Rounds {
    /// The longest time from a slot until every observer has a block of that slot or a later one.
    pub max_latency_ms: u64,
    pub missed_slot_count: usize,
}

pub fn measure_rounds(
    simulation: &mut Simulation,
    observers: &[ProcessId],
    duration_us: u64,
) -> Result<Rounds, Violation> {
    measure_rounds_at_level(simulation, observers, Level::Full, duration_us)
}

/// Runs for `duration_us`, and measures those slots.
pub fn measure_rounds_at_level(
    simulation: &mut Simulation,
    observers: &[ProcessId],
    level: Level,
    duration_us: u64,
) -> Result<Rounds, Violation> {
    let start_us = simulation.get_time_us();
    simulation.run_for(duration_us)?;
    measure_past_rounds(simulation, observers, level, start_us)
}

/// Runs until the slots from `start_us` until now are complete, and measures all of them.
pub fn measure_past_rounds(
    simulation: &mut Simulation,
    observers: &[ProcessId],
    level: Level,
    start_us: u64,
) -> Result<Rounds, Violation> {
    let (interval_us, end_us) = (simulation.config.block_interval_ms * MILLISECOND, simulation.get_time_us());
    simulation.wait_for_new_block(observers, level, 60 * SECOND)?;
    let mut rounds = Rounds { max_latency_ms: 0, missed_slot_count: 0 };
    for slot in start_us.div_ceil(interval_us)..end_us / interval_us {
        let block = simulation
            .get_chain()
            .iter()
            .find(|block| block.header.slot >= slot)
            .expect("a later block was delivered");
        let deliveries = simulation.deliveries.iter().filter(|delivery| {
            delivery.level == level
                && delivery.height == block.header.get_height()
                && observers.contains(&delivery.process)
        });
        let end_us = deliveries.map(|delivery| delivery.time_us).max().expect("observers is not empty");
        rounds.max_latency_ms = rounds.max_latency_ms.max((end_us - slot * interval_us) / MILLISECOND);
        rounds.missed_slot_count += usize::from(block.header.slot != slot);
    }

    Ok(rounds)
}

/// Fails a `should_panic` test whose known issue has become worse, because no such test expects this message.
#[track_caller]
pub fn assert_no_regression(name: &str, value: u64, max_value: u64) {
    println!("{name}: {value}");
    assert!(
        value <= max_value,
        "a known issue has become worse: {name} is {value}, and was at most {max_value}"
    );
}
