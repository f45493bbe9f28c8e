//! Slow and withholding validators lose their roles, and blocks take the shortest paths.

use std::{cell::Cell, collections::BTreeSet, rc::Rc};

use rand::RngExt;
use tiercert_protocol::Message;
use tiercert_sim::{Config, ProcessId, SECOND, Simulation, Traffic, Violation};
use tiercert_types::development::{Faults, RoleAssignment};

use crate::{support::*, trials::*};

const VALIDATOR_COUNT: usize = 100;
const SEED_COUNT: u64 = 8;
/// Three hops along the shortest paths take 300 ms. Along the direct links, the shares alone would need 350 ms.
const NORMAL_ROUND_MS: u64 = 345;

fn start_seeded_cluster(trial: &mut Trial, byzantine: &[ProcessId]) -> Result<Simulation, Violation> {
    start_cluster(Config { seed: trial.rng.random(), ..build_config(VALIDATOR_COUNT, byzantine) })
}

/// Waits for `settling_s`, and then requires normal rounds with blocks of several stripes: with `faulty`
/// validators, at most 15% longer.
fn require_normal_rounds(
    trial: &mut Trial,
    simulation: &mut Simulation,
    (faulty, settling_s): (&[ProcessId], u64),
) -> TestResult {
    let limit_ms = if faulty.is_empty() { NORMAL_ROUND_MS } else { NORMAL_ROUND_MS * 115 / 100 };
    simulation.run_for(settling_s * SECOND)?;
    let (observers, start_us) = (list_others(simulation, faulty), simulation.get_time_us());
    for _ in 0..16 {
        let transaction = simulation.create_transaction(4000, 60_000);
        simulation.submit(observers[0], &transaction);
        simulation.run_for(SECOND / 2)?;
    }
    let rounds = measure_past_rounds(simulation, &observers, tiercert_types::Level::Full, start_us)?;
    trial.record_figure("slowest round (ms)", rounds.max_latency_ms, limit_ms);
    simulation.finish()
}

fn list_role_holders(roles: RoleAssignment) -> BTreeSet<ProcessId> {
    let RoleAssignment { proposers, aggregators, combiners, mergers, relays, .. } = roles;
    to_processes([proposers, aggregators, combiners, mergers, relays].concat()).into_iter().collect()
}

#[test]
fn rounds_take_the_shortest_paths() {
    run_trials(SEED_COUNT, |trial| {
        let mut simulation = start_seeded_cluster(trial, &[])?;
        require_normal_rounds(trial, &mut simulation, (&[], 0))
    });
}

#[test]
fn slow_validators_lose_their_roles_and_regain_them() {
    run_trials(SEED_COUNT, |trial| {
        let mut simulation = start_seeded_cluster(trial, &[])?;
        let slow = trial.select(0..VALIDATOR_COUNT, 5);
        let faults = Faults { delay_ms: 170, ..Faults::default() };
        slow.iter().for_each(|&process| simulation.set_faults(process, faults.clone()));
        require_normal_rounds(trial, &mut simulation, (&slow, 5))?;
        let holders = list_role_holders(get_diagnostics(&simulation, 0).roles);
        assert!(slow.iter().all(|process| !holders.contains(process)), "{slow:?} among {holders:?}");

        slow.iter().for_each(|&process| simulation.set_faults(process, Faults::default()));
        let height = simulation.get_chain().len();
        let has_proposed = |simulation: &Simulation| {
            simulation.get_chain()[height..]
                .iter()
                .any(|block| slow.contains(&(block.header.proposer as usize)))
        };
        simulation.wait_until("a recovered validator proposes", 55 * SECOND, has_proposed).map(drop)
    });
}

/// These validators withhold in every role, so the set must be large enough to have others for the next roles.
#[test]
fn withholding_aggregators_or_relays_are_replaced_within_10_s() {
    const VALIDATOR_COUNT: usize = 400;
    let RoleAssignment { aggregators, relays, .. } = get_initial_roles(VALIDATOR_COUNT);
    // The relays of the stripes that small blocks have, in every region.
    let relays: Vec<_> = relays.chunks(relays.len() / 3).flat_map(|region| &region[..8]).copied().collect();
    for targets in [to_processes(aggregators), to_processes(relays)] {
        run_trials(2, |trial| {
            let config = Config { seed: trial.rng.random(), ..build_config(VALIDATOR_COUNT, &targets) };
            let (mut simulation, faults) =
                (start_cluster(config)?, Faults { withhold: true, ..Faults::default() });
            targets.iter().for_each(|&process| simulation.set_faults(process, faults.clone()));
            require_normal_rounds(trial, &mut simulation, (&targets, 10))
        });
    }
}

#[test]
fn aggregators_cannot_keep_offline_validators_active() {
    let aggregators = to_processes(get_initial_roles(VALIDATOR_COUNT).aggregators);
    run_trials(SEED_COUNT, |trial| {
        let mut faulty = trial.select(aggregators.clone(), 4);
        let mut simulation = start_seeded_cluster(trial, &faulty)?;
        let faults = Faults { inflate_activity: true, ..Faults::default() };
        faulty.iter().for_each(|&process| simulation.set_faults(process, faults.clone()));
        let offline = trial.select(list_others(&simulation, &aggregators), 20);
        offline.iter().for_each(|&process| simulation.pause(process));
        faulty.extend(offline);
        require_normal_rounds(trial, &mut simulation, (&faulty, 10))
    });
}

#[test]
fn stripe_of_a_silent_relay_is_repaired_within_each_region() {
    let relays = to_processes(get_initial_roles(VALIDATOR_COUNT).relays);
    let silent: Vec<_> = relays.chunks(relays.len() / 3).map(|region| region[0]).collect();
    run_trials(SEED_COUNT, |trial| {
        let mut simulation = start_seeded_cluster(trial, &[])?;
        let all = list_others(&simulation, &[]);
        drop_traffic(&mut simulation, &all, &silent, &[Traffic::Proposals]);
        let (regions, pull_count) = (simulation.config.regions.clone(), Rc::new(Cell::new(0)));
        let counter = pull_count.clone();
        simulation.observer = Some(Box::new(move |_, sender, recipients, message| {
            let is_remote = recipients.iter().any(|&recipient| regions[recipient] != regions[sender]);
            counter.update(|count| {
                count + u64::from(is_remote && matches!(message, Message::StripeRequest { .. }))
            });
        }));
        require_normal_rounds(trial, &mut simulation, (&silent, 0))?;
        trial.record_figure("pulls between regions", pull_count.get(), 0);
        Ok(())
    });
}
