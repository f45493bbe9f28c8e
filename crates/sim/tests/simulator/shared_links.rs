//! Catch-up and repair on hosts whose validators share one link.

use tiercert_protocol::{Message, QueryReason};
use tiercert_sim::{Config, MILLISECOND, ProcessId, SECOND, Simulation, Traffic, Violation};
use tiercert_types::{Height, Level, State};

use crate::support::*;

const HOST_COUNT: usize = 4;
const VALIDATOR_COUNT: usize = 40;
const LOAD_BYTES_PER_SECOND: u64 = 1_000_000;

/// A link carries the load 8 times, and a host has 10 validators.
fn start_hosts() -> Result<Simulation, Violation> {
    start_hosts_with(&[])
}

fn start_hosts_with(byzantine: &[ProcessId]) -> Result<Simulation, Violation> {
    let config = Config { regions: vec![0; VALIDATOR_COUNT], ..build_config(VALIDATOR_COUNT, byzantine) };
    let mut simulation = start_cluster(config.with_hosts(HOST_COUNT, 8))?;
    for host in &mut simulation.hosts {
        host.link_bytes_per_second = Some(8 * LOAD_BYTES_PER_SECOND);
    }
    Ok(simulation)
}

fn list_first_host() -> Vec<ProcessId> {
    (0..VALIDATOR_COUNT).step_by(HOST_COUNT).collect()
}

fn run_with_load(simulation: &mut Simulation, duration_s: usize) -> TestResult {
    (0..20 * duration_s).try_for_each(|step| {
        let transaction = simulation.create_transaction(LOAD_BYTES_PER_SECOND as usize / 20, 60_000);
        simulation.submit(1 + step % (HOST_COUNT - 1), &transaction);
        simulation.run_for(50 * MILLISECOND)
    })
}

/// Requires that the first host is ready after `duration_s`. Returns the copies of the chain that entered it meanwhile.
fn measure_catch_up(simulation: &mut Simulation, duration_s: usize) -> Result<f64, Violation> {
    simulation.hosts[0].received_bytes = 0;
    run_with_load(simulation, duration_s)?;
    let chain_bytes: usize = simulation.get_chain().iter().map(|block| block.body.len()).sum();
    let copy_count = simulation.hosts[0].received_bytes as f64 / chain_bytes as f64;
    let is_ready = |&process: &ProcessId| simulation.get_state(process) == Some(State::Ready);
    assert!(
        list_first_host().iter().all(is_ready),
        "{copy_count} copies entered: {}",
        simulation.describe_processes()
    );
    println!("{copy_count:.2} copies entered");
    Ok(copy_count)
}

fn restart_after_load(simulation: &mut Simulation, processes: &[ProcessId]) -> TestResult {
    processes.iter().for_each(|&process| simulation.crash(process));
    run_with_load(simulation, 10)?;
    processes.iter().for_each(|&process| simulation.start(process));
    Ok(())
}

#[test]
fn missed_blocks_enter_a_restarted_host_about_once() -> TestResult {
    let mut simulation = start_hosts()?;
    restart_after_load(&mut simulation, &list_first_host())?;
    assert!(measure_catch_up(&mut simulation, 6)? < 2.0);
    Ok(())
}

#[test]
fn host_that_misses_a_few_live_blocks_does_not_stay_behind() -> TestResult {
    let mut simulation = start_hosts()?;
    simulation.partition(&list_first_host(), false, 2 * SECOND);
    run_with_load(&mut simulation, 2)?;
    assert!(measure_catch_up(&mut simulation, 3)? < 2.0);
    Ok(())
}

#[test]
fn missed_and_damaged_blocks_come_from_the_same_host() -> TestResult {
    let (mut simulation, processes) = (start_hosts()?, &list_first_host()[..5]);
    run_with_load(&mut simulation, 10)?;
    for &process in processes {
        let last_height = simulation.get_height(process, Level::Saved) - 1;
        Height(1).iter_through(last_height).for_each(|height| simulation.damage_block(process, height));
    }
    restart_after_load(&mut simulation, processes)?;
    // The live blocks of these 5 s are a fifth of the chain.
    assert!(measure_catch_up(&mut simulation, 5)? < 0.5);
    Ok(())
}

/// The two validators with the lowest indices fetch for the host first, and pass nothing on.
#[test]
fn validator_that_withholds_blocks_from_its_host_is_replaced() -> TestResult {
    let (mut simulation, processes) = (start_hosts()?, list_first_host());
    drop_traffic(&mut simulation, &processes[..2], &processes, &[Traffic::Blocks]);
    restart_after_load(&mut simulation, &processes)?;
    measure_catch_up(&mut simulation, 12).map(drop)
}

/// Likewise, but they get no block, and so announce none.
#[test]
fn validator_that_fetches_nothing_for_its_host_is_replaced() -> TestResult {
    let (mut simulation, processes) = (start_hosts()?, list_first_host());
    let all = list_others(&simulation, &[]);
    drop_traffic(&mut simulation, &all, &processes[..2], &[Traffic::Blocks]);
    restart_after_load(&mut simulation, &processes)?;
    wait_until_ready(&mut simulation, &processes[2..], 12 * SECOND).map(drop)
}

/// Validator 0 claims to catch up too, and announces 3 blocks a second while the chain adds 2.
#[test]
fn validator_that_passes_blocks_slowly_to_its_host_is_replaced() -> TestResult {
    let (mut simulation, processes) = (start_hosts_with(&[0])?, &list_first_host()[1..]);
    let all = list_others(&simulation, &[]);
    drop_traffic(&mut simulation, &[0], processes, &[Traffic::Other]);
    drop_traffic(&mut simulation, &[0], &all, &[Traffic::StoreVotes]);
    let mut last = simulation.get_height(0, Level::Full);
    processes.iter().for_each(|&process| simulation.crash(process));
    simulation.run_for(60 * SECOND)?;
    processes.iter().for_each(|&process| simulation.start(process));
    for _ in 0..3 * 20 {
        last += 1;
        for &process in processes {
            let query =
                Message::HeightQuery { height: last + 1, reason: QueryReason::CatchUp { parent: None } };
            for message in [query, Message::StoredHeights { first: Height(1), last }] {
                simulation.inject_message(to_index(0), process, message);
            }
        }
        simulation.run_for(SECOND / 3)?;
    }
    wait_until_ready(&mut simulation, processes, 0).map(drop)
}
