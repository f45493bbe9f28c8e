//! How soon the timeouts follow a sudden change of speed, while every running validator is needed for a quorum.

use rand::RngExt;
use tiercert_protocol::Message;
use tiercert_sim::{Config, MILLISECOND, ProcessId, SECOND, Simulation, Traffic, Violation};
use tiercert_types::get_fault_bound;

use crate::{support::*, trials::*};

const EXTRA_DELAY_US: u64 = 800 * MILLISECOND;

/// Returns a cluster in which exactly t validators have run for a while, and those validators.
fn start_bare_quorum(trial: &mut Trial) -> Result<(Simulation, Vec<ProcessId>), Violation> {
    let validator_count = [4, 7, 9, 16][trial.rng.random_range(0..4)];
    let mut simulation = start_cluster(Config { seed: trial.rng.random(), ..Config::new(validator_count) })?;
    let stopped = trial.select(0..validator_count, get_fault_bound(validator_count));
    let stop_process = if trial.rng.random() { Simulation::crash } else { Simulation::pause };
    stopped.iter().for_each(|&process| stop_process(&mut simulation, process));
    simulation.run_for(trial.rng.random_range(10 * SECOND..20 * SECOND))?;
    let running = list_others(&simulation, &stopped);
    Ok((simulation, running))
}

/// Sets the delay of each link for which `is_slow` holds to its configured value plus `extra_us`.
fn set_extra_delay(
    simulation: &mut Simulation,
    extra_us: u64,
    is_slow: impl Fn(&Config, [ProcessId; 2]) -> bool,
) {
    let Simulation { config, network, .. } = simulation;
    for (sender, &from) in config.regions.iter().enumerate() {
        for (recipient, &to) in config.regions.iter().enumerate() {
            if is_slow(config, [sender, recipient]) {
                network.set_delay_us(sender, recipient, config.delays_ms[from][to] * MILLISECOND + extra_us);
            }
        }
    }
}

/// `is_slow` gets the two ends of a link, and one running process that is the same for all links.
fn check_delay_jump(is_slow: fn(&Config, [ProcessId; 2], ProcessId) -> bool) {
    run_trials(24, |trial| {
        let (mut simulation, running) = start_bare_quorum(trial)?;
        let victim = trial.select(running.iter().copied(), 1)[0];
        set_extra_delay(&mut simulation, EXTRA_DELAY_US, |config, link| is_slow(config, link, victim));
        let gap_us = simulation.measure_max_gap_us(40 * SECOND)?;
        trial.record_figure("longest gap after the rise (ms)", gap_us / MILLISECOND, 10_000);
        set_extra_delay(&mut simulation, 0, |_, _| true);
        let gap_us = simulation.measure_max_gap_us(10 * SECOND)?;
        trial.record_figure("longest gap after the fall (ms)", gap_us / MILLISECOND, 5000);
        simulation.finish()
    });
}

#[test]
fn sudden_delay_between_all_regions_causes_no_gap_over_10_s() {
    check_delay_jump(|config, [sender, recipient], _| config.regions[sender] != config.regions[recipient]);
}

#[test]
fn sudden_delay_of_one_region_causes_no_gap_over_10_s() {
    check_delay_jump(|config, link, victim| {
        link.iter().filter(|&&end| config.regions[end] == config.regions[victim]).count() == 1
    });
}

#[test]
fn sudden_delay_of_one_validator_causes_no_gap_over_10_s() {
    check_delay_jump(|_, [sender, _], victim| sender == victim);
}

/// Returns a cluster whose syncs took up to 15 s for 300 s, and have just become fast.
fn start_after_slow_disks(trial: &mut Trial) -> Result<Simulation, Violation> {
    let mut simulation = start_cluster(Config { seed: trial.rng.random(), ..Config::new(5) })?;
    simulation.processes.iter_mut().for_each(|process| process.max_sync_us = 15 * SECOND);
    simulation.run_for(300 * SECOND)?;
    simulation.processes.iter_mut().for_each(|process| process.max_sync_us = 4 * MILLISECOND);
    let view = get_diagnostics(&simulation, 0).roles.view;
    simulation.wait_until("all have synced a vote quickly", 100 * SECOND, |simulation| {
        get_diagnostics(simulation, 0).roles.view > view + 1
    })?;
    Ok(simulation)
}

#[test]
fn lost_shares_are_repeated_quickly_after_slow_disks_recover() {
    run_trials(24, |trial| {
        let mut simulation = start_after_slow_disks(trial)?;
        let all = list_others(&simulation, &[]);
        simulation.drop_traffic(&all, &all, &[Traffic::Shares], 600 * MILLISECOND);
        let gap_us = simulation.measure_max_gap_us(10 * SECOND)?;
        trial.record_figure("longest gap (ms)", gap_us / MILLISECOND, 1300);
        simulation.finish()
    });
}

#[test]
fn lost_votes_are_repeated_quickly_after_slow_disks_recover() {
    run_trials(24, |trial| {
        let mut simulation = start_after_slow_disks(trial)?;
        let all = list_others(&simulation, &[]);
        drop_traffic(&mut simulation, &all, &all, &[Traffic::CommitVotes]);
        let senders = record_messages(&mut simulation, |sender, message| {
            matches!(message, Message::Vote { attempt: 3.., .. }).then_some(sender)
        });
        let elapsed_us =
            simulation.wait_until("a vote is repeated", 60 * SECOND, |_| !senders.borrow().is_empty())?;
        // A slot, a round to the prepare proof, and three timeouts of a healthy cluster.
        trial.record_figure(
            "time to the third repetition (ms)",
            elapsed_us / MILLISECOND,
            500 + 450 + 3 * 450,
        );
        simulation.finish()
    });
}

/// The limit is 3 s and the three delays of a block.
#[test]
fn sudden_delay_of_all_links_pauses_finality_for_at_most_5400_ms() {
    run_trials(8, |trial| {
        let (mut simulation, _) = start_bare_quorum(trial)?;
        set_extra_delay(&mut simulation, EXTRA_DELAY_US, |_, [sender, recipient]| sender != recipient);
        let gap_us = simulation.measure_max_gap_us(20 * SECOND)?;
        trial.record_figure("longest gap after the rise (ms)", gap_us / MILLISECOND, 5400);
        Ok(())
    });
}
