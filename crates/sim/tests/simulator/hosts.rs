//! The simulator's own models of cores, disks and connections.

use tiercert_protocol::Message;
use tiercert_sim::{Config, HostConfig, MILLISECOND, SECOND, Simulation};
use tiercert_types::Height;

use crate::support::*;

#[test]
fn saturated_host_does_the_work_of_its_cores() -> TestResult {
    let hosts = Some(HostConfig { host_count: 1, cores_per_host: 2 });
    let mut simulation = start_cluster(Config { hosts, ..Config::new(10) })?;
    simulation.hosts[0].cpu_slowdown = 40.0;
    simulation.take_usage();
    simulation.run_for(40 * SECOND)?;
    let cpu_us = simulation.take_usage().total.cpu_us;
    assert!((1500 * MILLISECOND..2050 * MILLISECOND).contains(&cpu_us), "cpu_us is {cpu_us}");
    Ok(())
}

#[test]
fn stalled_host_runs_no_timer_and_stalled_disk_ends_no_sync() -> TestResult {
    let mut simulation = start_cluster(Config::new(4).with_hosts(1, 2))?;
    simulation.hosts[0].cpu_stalled_until_us = 7 * SECOND;
    simulation.hosts[0].disk_stalled_until_us = 10 * SECOND;
    simulation.take_usage();
    simulation.run_for(3 * SECOND - 1)?;
    assert_eq!(simulation.take_usage().total.cpu_us, 0);
    simulation.run_for(3 * SECOND)?;
    let usage = simulation.take_usage();
    assert!(usage.total.syncs > 0 && usage.block_count == 0, "{usage}");
    simulation.run_for(10 * SECOND)?;
    assert!(simulation.take_usage().block_count > 0);
    Ok(())
}

/// Returns the time in which the answer of process 0 to a request reaches `peer`.
fn measure_answer_us(simulation: &mut Simulation, peer: usize) -> Result<u64, tiercert_sim::Violation> {
    simulation.deliver_message(
        to_index(peer),
        0,
        Message::FinalRequest { from_height: Height(1), block_count: 1 },
    );
    simulation.run_for(0)?;
    simulation.take_usage();
    for elapsed_ms in 1..1000 {
        simulation.run_for(MILLISECOND)?;
        if simulation.take_usage().by_kind.contains_key("Final") {
            return Ok(elapsed_ms * MILLISECOND);
        }
    }
    panic!("no answer reached process {peer}");
}

#[test]
fn first_message_over_a_closed_connection_takes_five_delays() -> TestResult {
    let mut simulation = start_cluster(Config { models_connections: true, ..Config::new(120) })?;
    simulation.run_for(4 * SECOND)?;
    // The processes from 80 on are 80 ms away. In a smaller set, the roles and probes of process 0 may connect it to all of them.
    let mut delay_counts = Vec::new();
    for peer in 80..100 {
        let times_us = [measure_answer_us(&mut simulation, peer)?, measure_answer_us(&mut simulation, peer)?];
        delay_counts.push(times_us.map(|time_us| time_us / (80 * MILLISECOND)));
    }
    assert!(
        delay_counts.contains(&[5, 1])
            && delay_counts.iter().all(|&[first, second]| first <= 5 && second == 1),
        "{delay_counts:?}"
    );
    Ok(())
}
