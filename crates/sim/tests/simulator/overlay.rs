//! The required points of the overlay and of combining.

use std::collections::{BTreeMap, BTreeSet};

use tiercert_protocol::{Message, ShareRoute};
use tiercert_sim::{Config, SECOND, Simulation, Traffic};
use tiercert_types::{Level, State, development::Faults, get_threshold};

use crate::support::*;

#[test]
fn timeouts_outlast_the_hedging() -> TestResult {
    let mut simulation = start_cluster(Config::new(31))?;
    let (roles, all) = (get_initial_roles(31), list_others(&simulation, &[]));
    let role_holders = to_processes(roles.combiners.into_iter().chain(roles.aggregators));
    drop_traffic(&mut simulation, &all, &role_holders, &[Traffic::PrepareVotes, Traffic::CommitVotes]);
    let height = simulation.get_chain().len();
    simulation.run_for(10 * SECOND)?;
    let last = &simulation.get_chain().last().unwrap().header;
    assert!(last.height > height as u64 + 5 && last.view == last.height, "{last:?}");
    assert!(get_diagnostics(&simulation, 15).statistics.hedges > 5);
    Ok(())
}

#[test]
fn validator_that_hears_new_views_but_no_finality_is_not_ready() -> TestResult {
    let mut simulation = start_cluster(Config::new(10))?;
    let (others, height) = (list_others(&simulation, &[5]), simulation.get_height(5, Level::Full));
    drop_traffic(&mut simulation, &[5], &others, &Traffic::ALL);
    let dropped =
        Traffic::ALL.into_iter().filter(|kind| ![Traffic::PrepareProofs, Traffic::SkipProofs].contains(kind));
    drop_traffic(&mut simulation, &others, &[5], &Vec::from_iter(dropped));
    simulation.run_for(4 * SECOND)?;
    assert!(simulation.get_height(0, Level::Full) > height + 5);
    assert_eq!(simulation.get_state(5), Some(State::Syncing));
    Ok(())
}

#[test]
fn validator_whose_finality_stands_still_is_not_ready() -> TestResult {
    let mut simulation = start_cluster(Config::new(10))?;
    assert_eq!(simulation.get_state(5), Some(State::Ready));
    let everyone = list_others(&simulation, &[]);
    drop_traffic(&mut simulation, &everyone, &everyone, &[Traffic::Proposals]);
    simulation.run_for(7 * SECOND / 2)?;
    // Skip proofs keep arriving, so only the age of its heights tells the validator to refuse.
    assert_eq!(simulation.get_state(5), Some(State::Syncing));
    simulation.network.drop_rules.clear();
    simulation.wait_for_new_block(&everyone, Level::Saved, 10 * SECOND)?;
    simulation.run_for(SECOND)?;
    assert_eq!(simulation.get_state(5), Some(State::Ready));
    Ok(())
}

#[test]
fn failure_is_traced_to_the_sender_of_the_bad_input() -> TestResult {
    let roles = get_initial_roles(31);
    let faulty = to_processes([roles.combiners[0], roles.aggregators[2], roles.mergers[5]]);
    let mut simulation = start_cluster(build_config(31, &faulty))?;
    faulty.iter().for_each(|&process| {
        simulation.set_faults(process, Faults { corrupt_combine: true, ..Faults::default() })
    });
    simulation.run_for(10 * SECOND)?;
    let correct = list_others(&simulation, &faulty);
    let blamed = correct.iter().flat_map(|&process| get_diagnostics(&simulation, process).statistics.blamed);
    assert_eq!(BTreeSet::from_iter(to_processes(blamed)), BTreeSet::from_iter(faulty));
    simulation.wait_for_new_block(&correct, Level::Saved, 3 * SECOND).map(drop)
}

#[test]
fn any_t_connected_validators_make_progress() -> TestResult {
    let roles = get_initial_roles(40);
    let mut silent = to_processes(roles.combiners.into_iter().chain(roles.aggregators).chain(roles.mergers));
    let mut seen = BTreeSet::new();
    silent.retain(|&process| seen.insert(process));
    silent.truncate(13);
    let mut simulation = start_cluster(Config::new(40))?;
    silent.iter().for_each(|&process| simulation.pause(process));
    let running = list_others(&simulation, &silent);
    simulation.wait_for_new_block(&running, Level::Saved, 30 * SECOND).map(drop)
}

/// Exactly t validators run, so each certificate needs hedges, and their delay must not feed on itself.
#[test]
fn late_certificates_do_not_postpone_the_hedges_without_bound() -> TestResult {
    for seed in 0..10 {
        let mut config = Config { seed, regions: vec![0; 18], ..Config::new(18) };
        config.parameters.shard_size = 2;
        let mut simulation = start_cluster(config)?;
        (0..5).for_each(|process| simulation.pause(process));
        let running = Vec::from_iter(5..18);
        for _ in 0..3 {
            println!("{} us", simulation.wait_for_new_block(&running, Level::Saved, 40 * SECOND)?);
        }
    }
    Ok(())
}

#[test]
fn silent_aggregators_lose_their_roles() -> TestResult {
    let silent = to_processes(get_initial_roles(31).aggregators);
    let mut simulation = start_cluster(Config::new(31))?;
    silent.iter().for_each(|&process| simulation.pause(process));
    simulation.run_for(30 * SECOND)?;
    let running = list_others(&simulation, &silent);
    assert_eq!(measure_rounds(&mut simulation, &running, 10 * SECOND)?.missed_slot_count, 0);
    Ok(())
}

/// All relays of a view fall silent. Exactly t validators run, so all must receive it.
#[test]
fn silent_relays_do_not_block_every_proposal() -> TestResult {
    let mut simulation = start_cluster(Config { regions: vec![0; 100], ..Config::new(100) })?;
    simulation.run_for(SECOND)?;
    let mut silent = BTreeSet::from_iter(to_processes(get_diagnostics(&simulation, 0).roles.relays));
    assert_eq!(silent.len(), 24);
    for process in (2..100).step_by(3) {
        if silent.len() < 33 {
            silent.insert(process);
        }
    }
    silent.iter().for_each(|&process| simulation.pause(process));
    let running = list_others(&simulation, &Vec::from_iter(silent));
    simulation.wait_for_new_block(&running, Level::Saved, 20 * SECOND).map(drop)
}

#[test]
fn lost_and_rejected_shares_are_requested_again() -> TestResult {
    let mut simulation = start_cluster(Config::new(7))?;
    (5..7).for_each(|process| simulation.crash(process));
    let running = list_others(&simulation, &[5, 6]);
    let faults = Faults { forge_probability: 0.2, ..Faults::default() };
    running.iter().for_each(|&process| simulation.set_faults(process, faults.clone()));
    drop_traffic(&mut simulation, &[0], &running, &[Traffic::Shares]);
    simulation.run_for(2 * SECOND)?;
    simulation.network.drop_rules.clear();
    for _ in 0..10 {
        simulation.wait_for_new_block(&running, Level::Saved, 10 * SECOND)?;
    }
    let rejected =
        running.iter().map(|&process| get_diagnostics(&simulation, process).statistics.bad_shares_rejected);
    let rejected_count: u64 = rejected.sum();
    assert!(rejected_count > 5, "only {rejected_count} shares were rejected");
    Ok(())
}

#[test]
fn combiner_that_forges_all_its_own_votes_does_not_spin() -> TestResult {
    let forger = get_initial_roles(4).combiners[2] as usize;
    let mut simulation = start_cluster(build_config(4, &[forger]))?;
    simulation.set_faults(forger, Faults { forge_probability: 1.0, ..Faults::default() });
    let correct = list_others(&simulation, &[forger]);
    simulation.run_for(3 * SECOND)?;
    simulation.wait_for_new_block(&correct, Level::Saved, 5 * SECOND).map(drop)
}

#[test]
fn checking_and_merging_are_split_at_every_size() -> TestResult {
    for validator_count in [4, 5, 6, 10, 31, 100] {
        let mut simulation = start_cluster(Config::new(validator_count))?;
        let threshold = get_threshold(validator_count);
        let work = record_messages(&mut simulation, |sender, message| match message {
            Message::CheckedShares { block_id, shares, route: ShareRoute::Regular } => {
                Some((Some((block_id.height, sender)), shares.len()))
            }
            Message::MergeRequest { request, .. } => Some((None, request.part.count())),
            _ => None,
        });
        simulation.run_for(2 * SECOND)?;
        let (mut checked_counts, mut part_sizes) = (BTreeMap::<_, usize>::new(), Vec::new());
        for (checker, share_count) in work.take() {
            match checker {
                Some(key) => *checked_counts.entry(key).or_default() += share_count,
                None => part_sizes.push(share_count),
            }
        }
        let limit = if validator_count < 100 { threshold - 1 } else { threshold / 4 };
        for max_count in [checked_counts.into_values().max(), part_sizes.into_iter().max()] {
            assert!(
                max_count.is_some_and(|count| count <= limit),
                "{max_count:?} of {threshold} shares in one process"
            );
        }
        for process in 0..validator_count {
            let fraction = get_diagnostics(&simulation, process).statistics.max_share_fraction;
            assert!(
                fraction <= limit as f64 / threshold as f64,
                "{fraction} at {validator_count} validators"
            );
        }
    }
    Ok(())
}

#[test]
fn small_cluster_merges_without_a_hedge_once_a_crash_is_reported() -> TestResult {
    for target in 0..4 {
        let mut simulation = start_cluster(Config::new(4))?;
        simulation.crash(target);
        simulation.run_for(2 * SECOND)?;
        let running = list_others(&simulation, &[target]);
        for trace in get_diagnostics(&simulation, running[0]).traces.iter().filter(|trace| trace.slot > 9) {
            if let Some((full_us, preliminary_us)) = trace.full_us.zip(trace.preliminary_us) {
                assert!(full_us - preliminary_us < 400_000, "without validator {target}: {trace:?}");
            }
        }
        simulation.wait_for_new_block(&running, Level::Full, 2 * SECOND)?;
    }
    Ok(())
}

#[test]
fn certificates_of_a_large_set_travel_with_their_hints() -> TestResult {
    for (validator_count, uses_bls) in [(31, false), (96, false), (32, true)] {
        let mut simulation = Simulation::new(Config { uses_bls, ..Config::new(validator_count) });
        // A fault injector encodes each message again.
        for process in 0..validator_count {
            simulation.set_faults(process, Faults { stale_probability: 1e-9, ..Faults::default() });
        }
        simulation.wait_for_new_block(&[0], Level::Saved, 10 * SECOND)?;
        let messages = record_messages(&mut simulation, |_, message| message.get_hinted_signature());
        simulation.hint_count = 0;
        simulation.run_for(SECOND)?;
        // Two blocks, with four certificates from each of two combiners.
        let expected = if validator_count < 32 { 0..1 } else { 14 * validator_count..usize::MAX };
        assert!(
            !messages.borrow().is_empty() && expected.contains(&simulation.hint_count),
            "{}",
            simulation.hint_count
        );
    }
    Ok(())
}
