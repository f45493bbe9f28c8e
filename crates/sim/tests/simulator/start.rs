//! The work and the time of a start, also on slow hosts and with faulty gatherers.

use rand::RngExt;
use tiercert_sim::{Config, Counters, MILLISECOND, ProcessId, SECOND, Simulation, Tactics, Violation};
use tiercert_types::Parameters;

use crate::{support::*, trials::run_trials};

fn wait_until_voting(
    simulation: &mut Simulation,
    processes: &[ProcessId],
    timeout_us: u64,
) -> Result<u64, Violation> {
    simulation.wait_until("all vote", timeout_us, |simulation| {
        processes.iter().all(|&process| simulation.get_validator(process).unwrap().is_voting())
    })
}

/// Takes the work that the messages of starts, probes and clock measurements have caused.
fn take_recovery_work(simulation: &mut Simulation) -> Counters {
    let mut work = Counters::default();
    for (kind, counters) in simulation.take_usage().by_kind {
        if ["Recovery", "Survey", "Clock"].iter().any(|prefix| kind.starts_with(prefix)) {
            work += counters;
        }
    }
    work
}

/// Returns the messages, handshakes and signature checks for each validator, rounded up.
fn measure_start(validator_count: usize, cpu_slowdown: f64) -> Result<[u64; 3], Violation> {
    let parameters = Parameters { shard_size: 16, ..Parameters::default() };
    let config = Config { parameters, ..Config::new(validator_count) };
    let mut simulation = Simulation::new(config.with_hosts(1, validator_count / 24));
    simulation.hosts[0].cpu_slowdown = cpu_slowdown;
    let all = list_others(&simulation, &[]);
    let elapsed_us = wait_until_voting(&mut simulation, &all, 5 * SECOND * cpu_slowdown as u64)?;
    let Counters { messages, handshakes, signature_checks, .. } = take_recovery_work(&mut simulation);
    let counts = [messages, handshakes, signature_checks].map(|count| count.div_ceil(validator_count as u64));
    println!("{validator_count} validators, {cpu_slowdown} times slower: {counts:?} in {elapsed_us} us");
    Ok(counts)
}

fn assert_within(counts: [u64; 3], limits: [u64; 3]) {
    assert!(counts.iter().zip(&limits).all(|(count, limit)| count <= limit), "{counts:?} exceeds {limits:?}");
}

/// 30 of the messages are the requests to the 15 witnesses, and their responses.
#[test]
fn work_of_a_start_for_each_validator_does_not_grow_with_their_number() -> TestResult {
    for validator_count in [48, 384] {
        assert_within(measure_start(validator_count, 1.0)?, [70, 2, 5]);
    }
    Ok(())
}

#[test]
fn work_of_a_start_is_bounded_on_slow_hosts() -> TestResult {
    for cpu_slowdown in [4.0, 16.0] {
        assert_within(measure_start(96, cpu_slowdown)?, [140, 8, 10]);
    }
    Ok(())
}

/// Half of the validators are down, so all others probe, and after a restart all of them recover in vain.
#[test]
fn stall_costs_each_validator_few_messages_a_second() -> TestResult {
    let mut simulation = start_cluster(Config::new(96))?;
    (0..96).step_by(2).for_each(|process| simulation.pause(process));
    for is_restarted in [false, true] {
        for process in (1..96).step_by(2) {
            restart_processes(&mut simulation, is_restarted.then_some(process).as_slice());
            simulation.run_for(200 * MILLISECOND)?;
        }
        simulation.run_for(10 * SECOND)?;
        simulation.take_usage();
        simulation.run_for(20 * SECOND)?;
        let work = take_recovery_work(&mut simulation);
        println!("{work:?}");
        assert!(work.messages <= 48 * 20 * 16 && work.signature_checks <= 48 * 20, "{work:?}");
        let down_validators = &simulation.get_validator(1).unwrap().get_health().down_validators;
        assert_eq!(*down_validators, Vec::from_iter((0..96).step_by(2).map(to_index)));
    }
    Ok(())
}

#[test]
fn restart_beside_f_silent_validators_stalls_for_at_most_3_s() {
    run_trials(12, |trial| {
        let mut config = Config { seed: trial.rng.random(), models_connections: true, ..Config::new(40) };
        (0..3).for_each(|region| config.delays_ms[region][region] = 20);
        let mut simulation = start_cluster(config)?;
        let stopped = trial.select(0..40, 14);
        stopped[1..].iter().for_each(|&process| simulation.pause(process));
        simulation.run_for(trial.rng.random_range(5 * SECOND..6 * SECOND))?;
        restart_processes(&mut simulation, &stopped[..1]);
        let voting_us = wait_until_voting(&mut simulation, &stopped[..1], 30 * SECOND)?;
        let block_count = simulation.get_chain().len();
        let block_us = simulation.wait_until("a new block", 30 * SECOND, |simulation| {
            simulation.get_chain().len() > block_count
        })?;
        trial.record_figure("until the next final block (ms)", (voting_us + block_us) / MILLISECOND, 3000);
        Ok(())
    });
}

/// Every correct validator is needed, and the faulty ones omit answers, invent others and forge results.
#[test]
fn cluster_starts_although_the_first_gatherers_are_faulty() {
    run_trials(8, |trial| {
        let (seed, parameters) = (trial.rng.random(), Parameters { shard_size: 4, ..Parameters::default() });
        let roles = get_diagnostics(
            &Simulation::new(Config { seed, parameters: parameters.clone(), ..Config::new(40) }),
            0,
        )
        .roles;
        let mut holders = to_processes(roles.aggregators.into_iter().chain(roles.combiners));
        holders.sort_unstable();
        holders.dedup();
        let faulty = trial.select(holders, 13);
        let mut simulation = Simulation::new(Config { seed, parameters, ..build_config(40, &faulty) });
        simulation.set_tactics(Tactics { falsifies_recovery: true, ..Tactics::default() });
        let correct = list_others(&simulation, &faulty);
        let elapsed_us = wait_until_voting(&mut simulation, &correct, 120 * SECOND)?;
        trial.record_figure("until all vote (ms)", elapsed_us / MILLISECOND, 30_000);
        Ok(())
    });
}
