//! Readiness rests on the validator's own nonces in blocks. The checker judges the heights of every `ready` validator.

use tiercert_protocol::{Message, NoncePath, Scope, SurveyStep};
use tiercert_sim::{Config, MILLISECOND, ProcessId, SECOND, Simulation, Traffic};
use tiercert_types::{Hash, Level, State, View};

use crate::{load::*, support::*, trials::run_trials};

fn assert_always_ready(simulation: &mut Simulation, processes: &[ProcessId], duration_us: u64) -> TestResult {
    for _ in 0..duration_us / (20 * MILLISECOND) {
        simulation.run_for(20 * MILLISECOND)?;
        for &process in processes {
            let reason = simulation.get_validator(process).unwrap().get_health().not_ready_reason;
            assert_eq!(reason, None, "process {process} at {} us", simulation.get_time_us());
        }
    }
    Ok(())
}

/// All clocks start 8 s behind. Those of t validators are corrected, and their messages to the others are then 8 s late.
#[test]
fn validators_that_confirm_each_others_wrong_clocks_are_not_ready() -> TestResult {
    let mut simulation = Simulation::new(Config { regions: vec![0, 0, 0, 0, 0, 1, 1], ..Config::new(7) });
    simulation.processes.iter_mut().for_each(|process| process.clock_offset_us = -8 * SECOND as i64);
    wait_until_ready(&mut simulation, &[5, 6], 15 * SECOND)?;
    simulation.run_for(3 * SECOND)?;
    for process in 0..5 {
        simulation.processes[process].clock_offset_us = 0;
        (5..7).for_each(|recipient| simulation.network.set_delay_us(process, recipient, 8 * SECOND));
    }
    let height = simulation.get_height(5, Level::Saved);
    simulation.run_for(30 * SECOND)?;
    assert!(simulation.get_height(5, Level::Saved) > height + 20);
    assert!((5..7).all(|process| simulation.get_state(process) != Some(State::Ready)));
    Ok(())
}

/// Their logs hold recent blocks, but not the last one that was delivered.
#[test]
fn restarted_validators_are_ready_only_with_every_earlier_height() -> TestResult {
    let mut simulation = start_cluster(Config::new(13))?;
    let all = list_others(&simulation, &[]);
    for round in 0..24 {
        simulation.run_for(SECOND + round * 21 * MILLISECOND)?;
        let get_highest =
            |level| all.iter().map(|&process| simulation.get_height(process, level)).max().unwrap();
        let heights = Level::ALL.map(|level| (level, get_highest(level)));
        let restarted = if round % 2 == 0 { &all } else { &all[9..] };
        restart_processes(&mut simulation, restarted);
        simulation.wait_until("all are ready", 10 * SECOND, |simulation| {
            let ready =
                restarted.iter().filter(|&&process| simulation.get_state(process) == Some(State::Ready));
            for &process in ready.clone() {
                for (level, height) in heights {
                    assert!(
                        simulation.get_height(process, level) >= height,
                        "round {round}, process {process}, {level}"
                    );
                }
            }
            ready.count() == restarted.len()
        })?;
    }
    Ok(())
}

/// The measured round trips are 30 s, and some witnesses are down.
#[test]
fn validators_are_ready_with_the_first_timely_blocks_after_a_long_delay() -> TestResult {
    for seed in 0..3 {
        let mut simulation = start_cluster(Config { seed, ..Config::new(7) })?;
        let set_delays = |simulation: &mut Simulation, delay_us| {
            (0..49).for_each(|link| simulation.network.set_delay_us(link / 7, link % 7, delay_us))
        };
        set_delays(&mut simulation, 15 * SECOND);
        simulation.run_for(100 * SECOND)?;
        set_delays(&mut simulation, 20 * MILLISECOND);
        [1, 4].into_iter().for_each(|process| simulation.pause(process));
        let running = list_others(&simulation, &[1, 4]);
        simulation.run_for(15 * SECOND)?;
        for _ in 0..4 {
            simulation.wait_for_new_block(&running, Level::Saved, 120 * SECOND)?;
        }
        wait_until_ready(&mut simulation, &running, 3 * SECOND)?;
        assert_always_ready(&mut simulation, &running, 10 * SECOND)?;
    }
    Ok(())
}

/// They pass on votes and certificates, so they keep their roles.
#[test]
fn combiners_that_drop_nonces_make_nobody_refuse() -> TestResult {
    for validator_count in [13, 60] {
        let mut simulation = start_cluster(Config::new(validator_count))?;
        let combiners = to_processes(get_diagnostics(&simulation, 0).roles.combiners.into_iter().take(2));
        let (all, others) = (list_others(&simulation, &[]), list_others(&simulation, &combiners));
        drop_traffic(&mut simulation, &combiners, &all, &[Traffic::Other]);
        assert_always_ready(&mut simulation, &others, 30 * SECOND)?;
    }
    Ok(())
}

/// Region 2 has f validators, so at short intervals the others are several views ahead of it.
#[test]
fn validators_stay_ready_at_every_block_interval() -> TestResult {
    for block_interval_ms in [50, 100, 700, 2000, 20_000] {
        let mut simulation = Simulation::new(Config { block_interval_ms, ..Config::new(13) });
        let (all, interval_us) = (list_others(&simulation, &[]), block_interval_ms * MILLISECOND);
        wait_until_ready(&mut simulation, &all, 2 * interval_us + 5 * SECOND)?;
        assert_always_ready(&mut simulation, &all, 5 * interval_us + 10 * SECOND)?;
    }
    Ok(())
}

/// A gatherer adds its own siblings to the path of a survey or a proposer. The checker reports a blamed correct validator.
#[test]
fn path_of_the_maximum_length_gets_no_correct_validator_blamed() -> TestResult {
    let mut simulation = start_cluster(build_config(10, &[9]))?;
    let replies = record_messages(&mut simulation, |sender, message| {
        let build_path = |nonce| NoncePath { nonce, siblings: vec![Hash::default(); 48] };
        match *message {
            Message::Nonce { nonce, .. } => Some((sender, Message::NoncePath(build_path(nonce)))),
            Message::Survey { step: SurveyStep::Nonce { id: 0, nonce }, .. } => {
                let step = SurveyStep::Challenge { id: 0, path: build_path(nonce), min_view: View::ZERO };
                Some((sender, Message::Survey { step, certificates: Vec::new() }))
            }
            _ => None,
        }
    });
    for step_index in 0..1000 {
        let step = SurveyStep::Call { id: 0, scope: Scope::Shard, options: Default::default() };
        let call = (step_index / 10 % 9, Message::Survey { step, certificates: Vec::new() });
        for (process, message) in replies.take().into_iter().chain((step_index % 10 == 0).then_some(call)) {
            simulation.inject_message(to_index(9), process, message);
        }
        simulation.run_for(10 * MILLISECOND)?;
    }
    for process in 0..9 {
        assert_eq!(get_diagnostics(&simulation, process).statistics.invalid_input_counts, Default::default());
    }
    simulation.finish()
}

/// Each end of the link misses no block of the other end, since the next one comes after its readiness has expired.
#[test]
fn one_link_that_is_down_causes_no_refusal_at_a_long_interval() -> TestResult {
    let config = Config {
        block_interval_ms: 10_000,
        regions: vec![0, 1, 2, 3],
        delays_ms: vec![vec![10; 4]; 4],
        ..Config::new(4)
    };
    let mut simulation = Simulation::new(config);
    wait_until_ready(&mut simulation, &[0, 1, 2, 3], 30 * SECOND)?;
    drop_traffic(&mut simulation, &[0], &[3], &Traffic::ALL);
    drop_traffic(&mut simulation, &[3], &[0], &Traffic::ALL);
    assert_always_ready(&mut simulation, &[0, 1, 2, 3], 120 * SECOND)
}

/// Region 0 is one shard, so all its gatherers lack the same link. It forms a quorum with region 1.
#[test]
fn cut_between_two_regions_causes_no_refusal_at_a_long_interval() -> TestResult {
    let regions = [vec![0; 9], vec![1; 3], vec![2; 3]].concat();
    let delays_ms = vec![vec![0, 20, 20], vec![20, 0, 20], vec![20, 20, 0]];
    let mut simulation =
        Simulation::new(Config { block_interval_ms: 5000, regions, delays_ms, ..Config::new(15) });
    let (first, last) = (Vec::from_iter(0..9), Vec::from_iter(12..15));
    wait_until_ready(&mut simulation, &first, 20 * SECOND)?;
    drop_traffic(&mut simulation, &first, &last, &Traffic::ALL);
    drop_traffic(&mut simulation, &last, &first, &Traffic::ALL);
    assert_always_ready(&mut simulation, &first, 150 * SECOND)
}

/// Process 3 gets no nonce, and so proposes the blocks of one that omits them.
#[test]
fn proposer_that_omits_nonces_causes_no_refusal_at_a_long_interval() {
    let mut simulation = Simulation::new(Config { block_interval_ms: 5000, ..build_config(4, &[3]) });
    wait_until_ready(&mut simulation, &[0, 1, 2], 20 * SECOND).unwrap();
    drop_traffic(&mut simulation, &[0, 1, 2], &[3], &[Traffic::Other]);
    assert_always_ready(&mut simulation, &[0, 1, 2], 60 * SECOND).unwrap();
}

/// Their turns are consecutive.
#[test]
fn f_proposers_that_omit_nonces_cause_no_refusal_at_any_long_interval() -> TestResult {
    for block_interval_ms in [1200, 2000, 20_000] {
        let faulty = to_processes(get_initial_roles(13).proposers.into_iter().take(4));
        let mut simulation = Simulation::new(Config { block_interval_ms, ..build_config(13, &faulty) });
        let (correct, interval_us) = (list_others(&simulation, &faulty), block_interval_ms * MILLISECOND);
        wait_until_ready(&mut simulation, &correct, 2 * interval_us + 5 * SECOND)?;
        simulation.run_for(6 * interval_us)?;
        drop_traffic(&mut simulation, &correct, &faulty, &[Traffic::Other]);
        assert_always_ready(&mut simulation, &correct, 30 * interval_us)?;
    }
    Ok(())
}

/// No block covers a nonce. The last block reaches process 0 late, while the others answer surveys and cannot vote.
/// The checker reports a validator that is ready for too long after the last quorum.
#[test]
fn survey_makes_no_old_block_recent() -> TestResult {
    let all = [0, 1, 2, 3];
    for delay_ms in [500, 1500, 2500, 4000] {
        let mut simulation = Simulation::new(Config { block_interval_ms: 5000, ..Config::new(4) });
        simulation.run_for(17 * SECOND)?;
        drop_traffic(&mut simulation, &all, &all, &[Traffic::Other]);
        assert_always_ready(&mut simulation, &all, 17 * SECOND)?;
        simulation.partition(&[0], false, SECOND + delay_ms * MILLISECOND);
        simulation.run_for(SECOND + delay_ms * MILLISECOND)?;
        drop_traffic(
            &mut simulation,
            &all,
            &all,
            &[Traffic::Proposals, Traffic::PrepareVotes, Traffic::SkipVotes],
        );
        simulation.run_for(20 * SECOND)?;
        assert!(all.iter().all(|&process| simulation.get_state(process) != Some(State::Ready)));
    }
    Ok(())
}

/// Submits half the link rate to the first `entry_count` of four validators, which must stay ready.
fn check_readiness_under_overload(block_interval_ms: u64, entry_count: usize, seed_count: u64) {
    run_trials(seed_count, |trial| {
        let config = Config { block_interval_ms, ..Config::new(4) };
        let sender = Sender { lifetime_ms: 60_000, ..Sender::new(0..entry_count, 1_250_000, 4000..=4000) };
        let mut run = Run { max_latency_ms: sender.lifetime_ms, ..Run::start(trial, config, Some(20))? };
        run.apply_load(&[sender], 30)?;
        run.simulation.run_for(45 * SECOND)?;
        let unready_count = run.finish()?[0].unready_count;
        run.trial.record_figure("refusals by validators that are not ready", unready_count, 0);
        Ok(())
    });
}

#[test]
fn overload_of_half_the_link_rate_leaves_validators_ready_with_blocks_every_5_s() {
    for entry_count in [1, 4] {
        check_readiness_under_overload(5000, entry_count, get_seed_count());
    }
}

#[test]
fn overload_leaves_validators_ready_at_long_intervals() {
    for (block_interval_ms, entry_count) in [(2000, 4), (2000, 1), (5000, 4)] {
        check_readiness_under_overload(block_interval_ms, entry_count, 64);
    }
}

#[test]
fn overload_of_one_validator_leaves_validators_ready_with_blocks_every_5_s() {
    check_readiness_under_overload(5000, 1, 64);
}
