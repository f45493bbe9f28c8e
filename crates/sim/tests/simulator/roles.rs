//! Slow and withholding validators lose their roles, and blocks take the shortest paths.

use std::{cell::RefCell, collections::BTreeSet, rc::Rc};

use rand::RngExt;
use tiercert_protocol::Message;
use tiercert_sim::{Config, MILLISECOND, ProcessId, SECOND, Simulation, Traffic, Violation};
use tiercert_types::development::{Faults, RoleAssignment};

use crate::{support::*, trials::*};

const VALIDATOR_COUNT: usize = 100;
const SEED_COUNT: u64 = 8;
/// Three hops along the shortest paths take 300 ms. Along the direct links, the shares alone would need 350 ms.
const NORMAL_ROUND_MS: u64 = 345;
const FAULTY_ROUND_MS: u64 = NORMAL_ROUND_MS * 115 / 100;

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
    let limit_ms = if faulty.is_empty() { NORMAL_ROUND_MS } else { FAULTY_ROUND_MS };
    simulation.run_for(settling_s * SECOND)?;
    require_round_limit(trial, simulation, faulty, limit_ms, |_| ())?;
    simulation.finish()
}

/// Measures 16 slots, and calls `update_faults` before each.
fn require_round_limit(
    trial: &mut Trial,
    simulation: &mut Simulation,
    faulty: &[ProcessId],
    limit_ms: u64,
    update_faults: impl Fn(&mut Simulation),
) -> TestResult {
    let (observers, start_us) = (list_others(simulation, faulty), simulation.get_time_us());
    for _ in 0..16 {
        update_faults(simulation);
        let transaction = simulation.create_transaction(4000, 60_000);
        simulation.submit(observers[0], &transaction);
        simulation.run_for(SECOND / 2)?;
    }
    let rounds = measure_past_rounds(simulation, &observers, tiercert_types::Level::Full, start_us)?;
    trial.record_figure("slowest round (ms)", rounds.max_latency_ms, limit_ms);
    Ok(())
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

/// The relay of `stripe` in each region.
fn list_relays(roles: &RoleAssignment, stripe: usize) -> Vec<ProcessId> {
    to_processes(roles.relays.chunks(roles.relays.len() / 3).map(|region| region[stripe]))
}

#[test]
fn stripe_of_a_silent_relay_is_repaired_without_a_pull() {
    let silent = list_relays(&get_initial_roles(VALIDATOR_COUNT), 0);
    run_trials(SEED_COUNT, |trial| {
        let mut simulation = start_seeded_cluster(trial, &[])?;
        let all = list_others(&simulation, &[]);
        drop_traffic(&mut simulation, &all, &silent, &[Traffic::Proposals]);
        let (regions, pulls) = (simulation.config.regions.clone(), Rc::new(RefCell::new(Vec::new())));
        let writer = pulls.clone();
        simulation.observer = Some(Box::new(move |_, sender, recipients, message| {
            let is_remote = recipients.iter().any(|&recipient| regions[recipient] != regions[sender]);
            if matches!(message, Message::StripeRequest { .. }) {
                writer.borrow_mut().push((sender, is_remote));
            }
        }));
        require_normal_rounds(trial, &mut simulation, (&silent, 0))?;
        let pulls = pulls.take();
        let other_count = pulls.iter().filter(|(sender, _)| !silent.contains(sender)).count();
        trial.record_figure("pulls by other validators", other_count as u64, 0);
        let remote_count = pulls.iter().filter(|(_, is_remote)| *is_remote).count();
        trial.record_figure("pulls between regions", remote_count as u64, 0);
        Ok(())
    });
}

/// The relays change with each view, so this fault does too: those of the first `stripe_count` stripes get them neither
/// from the proposer nor from each other. Returns the number of requests by other validators.
fn require_rounds_with_silent_relays(
    trial: &mut Trial,
    validator_count: usize,
    stripe_count: usize,
) -> Result<u64, Violation> {
    #[derive(Default)]
    struct Fault {
        /// By stripe.
        relays: Vec<Vec<ProcessId>>,
        drops_message: bool,
        views: BTreeSet<u64>,
        pull_count: u64,
    }
    let mut simulation = start_cluster(Config { seed: trial.rng.random(), ..Config::new(validator_count) })?;
    // Every validator has entered a view 100 ms before its slot.
    simulation.run_for(400 * MILLISECOND)?;
    let fault = Rc::new(RefCell::new(Fault::default()));
    let (writer, reader) = (fault.clone(), fault.clone());
    simulation.observer = Some(Box::new(move |_, sender, recipients, message| {
        let Fault { relays, drops_message, views, pull_count } = &mut *writer.borrow_mut();
        *drops_message = false;
        if let Message::Stripes { proposal, stripes, .. } = message
            && let [(index, _)] = stripes[..]
            && let Some(relays) = relays.get(usize::from(index))
        {
            *drops_message = (relays.contains(&sender) || proposal.header.get_proposer() == to_index(sender))
                && recipients.iter().all(|recipient| relays.contains(&recipient.as_usize()));
            views.extend(drops_message.then_some(proposal.header.view));
        } else if matches!(message, Message::StripeRequest { .. }) && !relays.concat().contains(&sender) {
            *pull_count += 1;
        }
    }));
    simulation.network.filter = Some(Box::new(move |_| !reader.borrow().drops_message));
    require_round_limit(trial, &mut simulation, &[], FAULTY_ROUND_MS, |simulation| {
        let roles = get_diagnostics(simulation, 0).roles;
        fault.borrow_mut().relays = (0..stripe_count).map(|stripe| list_relays(&roles, stripe)).collect();
    })?;
    let Fault { views, pull_count, .. } = fault.take();
    trial.record_figure("views without the fault", 16u64.saturating_sub(views.len() as u64), 0);
    simulation.finish().map(|()| pull_count)
}

#[test]
fn stripe_whose_relays_are_silent_in_every_view_is_repaired_without_a_pull() {
    run_trials(SEED_COUNT, |trial| {
        let pull_count = require_rounds_with_silent_relays(trial, VALIDATOR_COUNT, 1)?;
        trial.record_figure("pulls", pull_count, 0);
        Ok(())
    });
}

#[test]
fn rounds_are_normal_while_the_relays_of_8_stripes_are_silent_in_every_view() {
    run_trials(2, |trial| require_rounds_with_silent_relays(trial, 400, 8).map(drop));
}

/// These validators relay the first stripe in all views, and other stripes in some. They fetch each block once it
/// is prepared, so they keep their roles and their turns as proposers.
#[test]
fn relays_that_receive_no_stripes_cost_no_view() {
    run_trials(SEED_COUNT, |trial| {
        let (mut simulation, mut silent) = (start_seeded_cluster(trial, &[])?, BTreeSet::new());
        for _ in 0..16 {
            silent.extend(list_relays(&get_diagnostics(&simulation, 0).roles, 0));
            simulation.run_for(SECOND / 2)?;
        }
        let (all, silent) = (list_others(&simulation, &[]), Vec::from_iter(silent));
        assert_eq!(silent.len(), 12, "each of the 3 regions has 4 relays of the first stripe");
        drop_traffic(&mut simulation, &all, &silent, &[Traffic::Proposals]);
        require_normal_rounds(trial, &mut simulation, (&silent, 0))
    });
}
