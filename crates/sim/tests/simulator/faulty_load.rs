//! Faulty validators cost the clients of correct ones little time, and no transaction.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
};

use rand::RngExt;
use tiercert_protocol::{LaneMessage, Message};
use tiercert_sim::{Config, MILLISECOND, ProposalTactic, SECOND, Tactics, Traffic};
use tiercert_types::{
    Block,
    development::{Faults, RoleAssignment},
};

use crate::{
    load::*,
    support::*,
    trials::{Trial, run_trials},
};

#[test]
fn late_small_blocks_do_not_shrink_the_blocks_of_correct_proposers() {
    run_trials(get_seed_count(), |trial| {
        let byzantine = trial.select(0..31, 10);
        let mut run = Run::start(trial, build_config(31, &byzantine), Some(1000))?;
        run.simulation
            .set_tactics(Tactics { proposals: ProposalTactic::LateSmallBlock, ..Tactics::default() });
        run.apply_load(
            &[Sender::new(list_others(&run.simulation, &byzantine), 2_600_000, MEDIUM_BYTES)],
            20,
        )?;
        let refused_count = run.finish()?[0].refused_count;
        run.trial.record_figure("percent refused", refused_count * 100 / run.submissions.len() as u64, 9);
        Ok(())
    });
}

/// Correct clients submit a quarter of the capacity.
#[test]
fn valid_transactions_of_faulty_validators_do_not_displace_those_of_clients() {
    for (validator_count, byzantine_count) in [(31, 1), (31, 10), (100, 33)] {
        run_trials(get_seed_count() / 4, |trial| {
            let byzantine = trial.select(0..validator_count, byzantine_count);
            let mut config = build_config(validator_count, &byzantine);
            config.parameters.max_block_bytes = 128 << 10;
            let mut run = Run::start(trial, config, None)?;
            run.simulation.set_tactics(Tactics { floods_proposers: true, ..Tactics::default() });
            run.apply_load(
                &[Sender::new(list_others(&run.simulation, &byzantine), 64 << 10, 250..=250)],
                24,
            )?;
            run.finish_without_refusal(12_000)
        });
    }
}

#[test]
fn transaction_index_stays_small_under_a_proposer_of_tiny_transactions() -> TestResult {
    let mut config = build_config(4, &[0]);
    config.parameters.max_block_bytes = 2 << 20;
    let mut simulation = start_cluster(config)?;
    simulation.set_tactics(Tactics { proposals: ProposalTactic::TinyTransactions, ..Tactics::default() });
    // An entry stays for 187 s, so the index reaches four times this size.
    simulation.run_for(47 * SECOND)?;
    let heap_bytes = simulation.get_heap_usage(1).current_bytes;
    assert!(heap_bytes < 50_000_000, "a correct validator holds {heap_bytes} bytes");
    simulation.finish()
}

/// Pauses 13 of the first `candidate_count` of 40 validators under load.
fn check_sudden_silence(trial: &mut Trial, config: Config, candidate_count: usize) -> TestResult {
    let (silent, phase_us) =
        (trial.select(0..candidate_count, 13), trial.rng.random_range(0..500 * MILLISECOND));
    let mut run = Run::start(trial, config, Some(1000))?;
    let senders = [Sender::new(list_others(&run.simulation, &silent), 262_000, 2000..=3000)];
    run.apply_load(&senders, 3)?;
    run.simulation.run_for(phase_us)?;
    silent.iter().for_each(|&process| run.simulation.pause(process));
    run.apply_load(&senders, 10)?;
    run.finish_without_refusal(3000)
}

#[test]
fn no_transaction_fails_when_f_validators_fall_silent() {
    run_trials(get_seed_count(), |trial| check_sudden_silence(trial, Config::new(40), 40));
}

/// The others reach each other fastest through the first region, of which one validator remains.
#[test]
fn no_transaction_fails_or_is_late_when_f_validators_of_the_middle_region_fall_silent() {
    run_trials(8, |trial| {
        check_sudden_silence(trial, Config { models_connections: true, ..Config::new(40) }, 14)
    });
}

/// A proposal is overdue 200 ms after its slot. The next proposer seals as soon as the view is skipped.
#[test]
fn sources_repeat_their_offers_before_the_proposal_is_overdue() {
    run_trials(8, |trial| {
        let mut run = Run::start(trial, Config::new(40), Some(1000))?;
        let RoleAssignment { proposers, combiners, aggregators, .. } =
            get_diagnostics(&run.simulation, 0).roles;
        let has_no_role = |index: &u32| !combiners.contains(index) && !aggregators.contains(index);
        let silent = proposers.into_iter().skip(2).find(has_no_role).unwrap() as usize;
        let repetition_times_us = Rc::new(RefCell::new(BTreeMap::new()));
        let (sink, mut offers) = (repetition_times_us.clone(), BTreeSet::new());
        run.simulation.observer = Some(Box::new(move |time_us, sender, recipients, message| {
            let Message::Lane(LaneMessage::Offer { segment, destination, .. }) = message else { return };
            for offer in segment.entries.iter().map(|entry| (sender, entry.transaction.compute_id())) {
                if destination.unwrap_or(recipients[0]) == to_index(silent) {
                    offers.insert(offer);
                } else if offers.contains(&offer) {
                    sink.borrow_mut().entry(sender).or_insert(time_us);
                }
            }
        }));
        let others = list_others(&run.simulation, &[silent]);
        drop_traffic(&mut run.simulation, &[silent], &others, &[Traffic::Proposals]);
        run.apply_load(&[Sender::new(others, 25_000, SMALL_BYTES)], 5)?;
        assert!(!repetition_times_us.borrow().is_empty(), "no source repeated an offer");
        let is_skipped = |pair: &&[Arc<Block>; 2]| {
            pair[1].header.view > pair[0].header.view + 1
                && pair[1].header.slot * 500 * MILLISECOND > run.start_us
        };
        let chain = run.simulation.get_chain();
        let [previous, next] =
            chain.array_windows().find(is_skipped).expect("the silent proposer's view is skipped");
        let slot_us = (previous.header.slot + 1) * 500 * MILLISECOND;
        // The observer does not see what the next proposer offers to itself.
        repetition_times_us.borrow_mut().remove(&next.header.get_proposer().as_usize());
        for time_us in repetition_times_us.take().into_values() {
            let delay_us = time_us.saturating_sub(slot_us);
            run.trial.record_figure("ms from the slot to a repetition", delay_us / MILLISECOND, 220);
        }
        run.simulation.finish()
    });
}

fn check_withholding(
    validator_count: usize,
    select: fn(&mut Run, RoleAssignment) -> Vec<usize>,
    max_p99_ms: u64,
) {
    run_trials(get_seed_count() / 4, |trial| {
        let mut run = Run::start(trial, Config::new(validator_count), Some(1000))?;
        run.apply_load(&[Sender::new(0..validator_count, 262_000, 2000..=3000)], 10)?;
        let roles = get_diagnostics(&run.simulation, 0).roles;
        let withholding = select(&mut run, roles);
        for &process in &withholding {
            run.simulation.set_faults(process, Faults { withhold: true, ..Faults::default() });
        }
        run.apply_load(&[Sender::new(list_others(&run.simulation, &withholding), 262_000, 2000..=3000)], 20)?;
        run.finish_without_refusal(max_p99_ms)
    });
}

#[test]
fn no_transaction_fails_when_31_percent_withhold_in_every_role() {
    check_withholding(64, |run, _| run.trial.select(0..64, 20), 4000);
}

#[test]
fn transactions_are_final_within_2_s_when_all_aggregators_withhold() {
    check_withholding(64, |_, roles| to_processes(roles.aggregators), 2000);
}

#[test]
#[ignore = "a measurement"]
fn measure_transactions_when_all_relays_withhold() {
    check_withholding(220, |_, roles| to_processes(roles.relays), 2000);
}

/// The faulty validator is a forwarder, or one of the next proposers.
#[test]
fn one_frozen_validator_or_wrong_clock_delays_few_transactions_of_others() {
    for clock_offset_us in [None, Some(-1_000_000), Some(1_000_000)] {
        run_trials(get_seed_count(), |trial| {
            let mut run = Run::start(trial, Config::new(48), Some(1000))?;
            let roles = get_diagnostics(&run.simulation, 0).roles;
            let candidates = if run.trial.rng.random() { roles.combiners } else { roles.proposers };
            let faulty = run.trial.select(to_processes(candidates), 1);
            let senders = [Sender::new(list_others(&run.simulation, &faulty), 25_000, SMALL_BYTES)];
            run.apply_load(&senders, 1)?;
            match clock_offset_us {
                Some(offset_us) => run.simulation.processes[faulty[0]].clock_offset_us = offset_us,
                None => run.simulation.pause(faulty[0]),
            }
            run.apply_load(&senders, 30)?;
            run.finish_without_refusal(1200)
        });
    }
}

/// 40 validators share one host, which is at best just fast enough for its slots.
fn check_slow_host(cpu_slowdown: f64) {
    run_trials(get_seed_count() / 4, |trial| {
        let mut run = Run::start(trial, Config::new(40).with_hosts(1, 2), None)?;
        run.simulation.hosts[0].cpu_slowdown = cpu_slowdown;
        run.simulation.run_for(5 * SECOND)?;
        let sent_counts = record_messages(&mut run.simulation, |_, message| match message {
            Message::Lane(LaneMessage::Transactions { segment, .. } | LaneMessage::Offer { segment, .. }) => {
                Some(segment.entries.len())
            }
            _ => None,
        });
        run.apply_load(&[Sender::new(0..40, 262_000, 2000..=3000)], 30)?;
        let outcome = run.finish()?.remove(0);
        run.trial.record_figure("refused transactions", outcome.refused_count, 0);
        let percent = sent_counts.borrow().iter().sum::<usize>() * 100 / outcome.latencies_ms.len();
        run.trial.record_figure("transmissions per 100 transactions", percent as u64, 260);
        Ok(())
    });
}

#[test]
fn slow_hosts_cause_no_refusal_and_few_repetitions() {
    [2.0, 3.0, 5.0].into_iter().for_each(check_slow_host);
}
