//! A stall times out at all validators at once, and must not connect all of them to one peer.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use rand::RngExt;
use tiercert_protocol::Message;
use tiercert_sim::{Config, MILLISECOND, ProcessId, SECOND, Simulation};
use tiercert_types::{Level, ValidatorIndex, get_fault_bound};

use crate::{support::*, trials::*};

/// The validators that have sent votes or their sums to each recipient.
type VoteSenders = Rc<RefCell<BTreeMap<ValidatorIndex, BTreeSet<ProcessId>>>>;

fn record_vote_senders(simulation: &mut Simulation) -> VoteSenders {
    let senders = VoteSenders::default();
    let sink = senders.clone();
    simulation.observer = Some(Box::new(move |_, sender, recipients, message| {
        if matches!(message, Message::Vote { .. } | Message::Votes(_)) {
            recipients.iter().for_each(|&peer| _ = sink.borrow_mut().entry(peer).or_default().insert(sender));
        }
    }));
    senders
}

fn get_max_sender_count(senders: &VoteSenders) -> u64 {
    senders.borrow().values().map(|senders| senders.len() as u64).max().expect("votes were sent")
}

/// A known issue: `journal/starved-failover.md`. Only the round may miss its limit.
#[test]
#[should_panic(expected = "misses in")]
fn f_paused_validators_of_1000_beside_starved_hosts_cost_one_view() {
    bound_known_misses(&[("slowest round (ms)", 8000)], check_mass_failure_beside_starved_hosts);
}

/// Two of 12 hosts lose two thirds of their CPU time, and the others up to 40%.
fn check_mass_failure_beside_starved_hosts() {
    const VALIDATOR_COUNT: usize = 1000;
    const HOST_COUNT: usize = 12;
    run_trials(1, |trial| {
        let regions = Vec::from_iter((0..VALIDATOR_COUNT).map(|index| index % HOST_COUNT * 3 / HOST_COUNT));
        let config = Config { seed: trial.rng.random(), regions, ..Config::new(0) };
        let mut simulation = Simulation::new(config.with_hosts(HOST_COUNT, 8));
        simulation.run_for(3 * SECOND)?;
        for (index, host) in simulation.hosts.iter_mut().enumerate() {
            let pause_ms = if index % (HOST_COUNT - 1) == 0 { 60 } else { trial.rng.random_range(1..20) };
            (host.cpu_slowdown, host.pause_and_run_us) =
                (1.5, Some((pause_ms * MILLISECOND, 30 * MILLISECOND)));
        }
        simulation.run_for(5 * SECOND)?;
        let paused = trial.select(0..VALIDATOR_COUNT, get_fault_bound(VALIDATOR_COUNT));
        paused.iter().for_each(|&process| simulation.pause(process));
        let (observers, senders) = (list_others(&simulation, &paused), record_vote_senders(&mut simulation));
        let rounds = measure_rounds(&mut simulation, &observers[..HOST_COUNT], 5 * SECOND)?;
        trial.record_figure("slowest round (ms)", rounds.max_latency_ms, 1500);
        trial.record_figure("most senders of votes to one validator", get_max_sender_count(&senders), 200);
        Ok(())
    });
}

/// The rules are those of 1,000 validators, with which a sender bypasses its hop after 3 s.
#[test]
fn short_halt_connects_few_validators_to_each_role_and_a_long_one_ends() {
    const VALIDATOR_COUNT: usize = 200;
    run_trials(2, |trial| {
        let config = Config { seed: trial.rng.random(), min_rule_size: 1000, ..Config::new(VALIDATOR_COUNT) };
        let mut simulation = start_cluster(config)?;
        let paused = trial.select(0..VALIDATOR_COUNT, get_fault_bound(VALIDATOR_COUNT) + 1);
        paused.iter().for_each(|&process| simulation.pause(process));
        let senders = record_vote_senders(&mut simulation);
        simulation.run_for(2500 * MILLISECOND)?;
        trial.record_figure("most senders of votes to one validator", get_max_sender_count(&senders), 70);
        simulation.run_for(5 * SECOND)?;
        simulation.resume(paused[0]);
        simulation.wait_for_new_block(&list_others(&simulation, &paused), Level::Full, 10 * SECOND).map(drop)
    });
}

/// The next height becomes full first, although nobody has stored either block.
#[test]
fn merges_that_end_out_of_order_start_no_catch_up() -> TestResult {
    let mut simulation = start_cluster(Config { min_rule_size: 1000, ..Config::new(30) })?;
    let height = simulation.get_height(0, Level::Preliminary) + 2;
    let queries = record_messages(&mut simulation, |_, message| {
        matches!(message, Message::HeightQuery { .. } | Message::FinalRequest { .. }).then_some(())
    });
    simulation.network.filter = Some(Box::new(
        move |message| !matches!(message, Message::PartialSum { block_id, .. } if block_id.height == height),
    ));
    simulation.wait_until("a later block is final", 5 * SECOND, |simulation| {
        simulation.get_height(0, Level::Preliminary) > height + 1
    })?;
    simulation.network.filter = None;
    simulation.wait_for_new_block(&list_others(&simulation, &[]), Level::Saved, 5 * SECOND)?;
    assert_eq!(queries.borrow().len(), 0, "validators asked for stored blocks");
    simulation.finish()
}
