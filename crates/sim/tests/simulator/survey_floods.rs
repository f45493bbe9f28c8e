//! Floods of pings, survey steps and reports of held shares.

use std::{cell::Cell, rc::Rc};

use tiercert_protocol::{
    AnswerGroup, BlockId, Fact, Message, NoncePath, RequestKind, Scope, SurveyOptions, SurveyStep,
};
use tiercert_sim::{Config, MILLISECOND, SECOND};
use tiercert_types::{Aggregate, Bitmap, Hash, View};

use crate::support::*;

fn wrap_step(step: SurveyStep) -> Message {
    Message::Survey { step, certificates: Vec::new() }
}

/// Each answer costs 50 us, so a tenth of a core pays for 2,000 a second.
#[test]
fn answers_to_pings_and_calls_cost_at_most_a_tenth_of_a_core() -> TestResult {
    let (nonce, options) = (Hash::default(), SurveyOptions::default());
    let call = wrap_step(SurveyStep::Call { id: 0, scope: Scope::Validator, options });
    let forward = wrap_step(SurveyStep::Request { kind: RequestKind::Forward, options });
    for request in [Message::ClockRequest { nonce }, call, forward] {
        let mut simulation = start_cluster(build_config(4, &[3]))?;
        let messages = record_messages(&mut simulation, |sender, _| (sender == 0).then_some(()));
        for _ in 0..4000 {
            (0..4).for_each(|_| simulation.inject_message(to_index(3), 0, request.clone()));
            simulation.run_for(MILLISECOND)?;
        }
        let count = messages.take().len();
        assert!(count <= 4 * 2000, "{count} messages in 4 s for {request:?}");
    }
    Ok(())
}

/// The reports concern the next block, and differ each time.
#[test]
fn reports_of_held_shares_cause_no_answer_and_no_check() -> TestResult {
    let measure_work = |recipient_count| {
        let mut simulation = start_cluster(build_config(4, &[3]))?;
        let block_id = Rc::new(Cell::new(None::<BlockId>));
        let sink = block_id.clone();
        simulation.observer = Some(Box::new(move |_, _, _, message| {
            if let Message::Share { block_id, .. } = message {
                sink.set(Some(*block_id));
            }
        }));
        simulation.take_usage();
        for index in 0..4000 {
            let owners = Bitmap::from_indices(4, 0..1 + index % 4u32);
            for (process, block_id) in (0..recipient_count).zip(std::iter::from_fn(|| block_id.get())) {
                let report = Message::HeldShares { block_id, owners: owners.clone() };
                simulation.inject_message(to_index(3), process, report);
            }
            simulation.run_for(MILLISECOND)?;
        }
        let total = simulation.take_usage().total;
        Ok(total.messages + total.signature_checks + total.share_checks + total.merged_shares)
    };
    let (usual_count, actual_count) = (measure_work(0)?, measure_work(3)?);
    assert!(actual_count <= usual_count * 11 / 10, "{actual_count} operations instead of {usual_count}");
    Ok(())
}

/// Without any response to its pings, a validator drops its bound on the time once a witness contradicts that.
#[test]
fn clock_response_with_an_unknown_nonce_causes_no_survey() -> TestResult {
    let count_requests = |is_forged| {
        let mut simulation = start_cluster(build_config(4, &[3]))?;
        simulation.network.filter =
            Some(Box::new(|message| !matches!(message, Message::ClockResponse { .. })));
        simulation.run_for(10 * SECOND)?;
        let requests = record_messages(&mut simulation, |sender, message| {
            (sender == 0 && matches!(message, Message::Survey { step: SurveyStep::Request { .. }, .. }))
                .then_some(())
        });
        for _ in 0..100 {
            let forgery = Message::ClockResponse { nonce: Hash::default(), wall_us: u64::MAX };
            if is_forged {
                simulation.inject_message(to_index(3), 0, forgery);
            }
            simulation.run_for(100 * MILLISECOND)?;
        }
        Ok(requests.take().len())
    };
    let (usual_count, actual_count) = (count_requests(false)?, count_requests(true)?);
    assert!(actual_count <= usual_count + 2, "{actual_count} requests instead of {usual_count}");
    Ok(())
}

/// For 30 s, each of `byzantine` runs surveys through every correct validator, and ends each with a forged result of the
/// largest size. With `claims_term`, each call claims the work that is reserved for the present term.
fn assert_nobody_down_in_survey_flood(config: Config, scope: Scope, claims_term: bool) -> TestResult {
    let byzantine = &Vec::from_iter(config.byzantine.iter().map(|index| index.as_usize()));
    let validator_count = config.regions.len();
    let period_us = (3300 + 5 * validator_count as u64) * MILLISECOND;
    let mut simulation = start_cluster(config)?;
    let correct = list_others(&simulation, byzantine);
    let steps = record_messages(&mut simulation, |sender, message| match message {
        Message::Survey {
            step: step @ (SurveyStep::Nonce { id, .. } | SurveyStep::Answers { id, .. }),
            ..
        } if *id < 1 << 32 => Some((sender, step.clone())),
        _ => None,
    });
    let aggregate = Aggregate { signers: Bitmap::full(validator_count), signature: Default::default() };
    let facts = (0..16).map(|wall_us| Fact::Clock { wall_us }).chain([Fact::Voter]);
    let groups = Vec::from_iter(facts.map(|fact| AnswerGroup { fact, aggregate: aggregate.clone() }));
    let mut calls = Vec::new();
    for _ in 0..600 {
        let wall_us = simulation.get_genesis().get_slot_time_ms(0) * MILLISECOND + simulation.get_time_us();
        let term = claims_term.then_some((wall_us / period_us) as u32);
        let options = SurveyOptions { term, ..SurveyOptions::default() };
        for &process in &correct {
            for caller in byzantine.iter().copied().map(to_index) {
                let step = SurveyStep::Call { id: calls.len() as u64, scope, options };
                simulation.inject_message(caller, process, wrap_step(step));
                calls.push((caller, NoncePath::default()));
            }
        }
        for _ in 0..5 {
            simulation.run_for(10 * MILLISECOND)?;
            for (gatherer, step) in steps.take() {
                let (SurveyStep::Nonce { id, .. } | SurveyStep::Answers { id, .. }) = step else { continue };
                let (caller, path) = &mut calls[id as usize];
                let next_step = if let SurveyStep::Nonce { nonce, .. } = step {
                    path.nonce = nonce;
                    SurveyStep::Challenge { id, path: path.clone(), min_view: View::ZERO }
                } else {
                    SurveyStep::Result { path: path.clone(), groups: groups.clone() }
                };
                simulation.inject_message(*caller, gatherer, wrap_step(next_step));
            }
        }
        for &process in &correct {
            let down = &simulation.get_validator(process).unwrap().get_health().down_validators;
            assert!(
                down.iter().all(|peer| byzantine.contains(&peer.as_usize())),
                "correct validators are down: {down:?}"
            );
        }
    }
    Ok(())
}

#[test]
fn forged_surveys_of_one_validator_list_no_correct_one_as_down() -> TestResult {
    assert_nobody_down_in_survey_flood(build_config(4, &[3]), Scope::Shard, false)?;
    assert_nobody_down_in_survey_flood(build_config(31, &[1]), Scope::Shard, false)
}

#[test]
fn forged_surveys_of_f_validators_list_no_correct_one_as_down() -> TestResult {
    let config = build_config(31, &Vec::from_iter((1..31).step_by(3)));
    assert_nobody_down_in_survey_flood(config, Scope::Shard, false)
}

/// Each region has two shards, and a third of each region is Byzantine.
fn build_sharded_config() -> Config {
    let mut config = build_config(31, &Vec::from_iter((1..31).step_by(3)));
    config.parameters.shard_size = 6;
    config
}

#[test]
fn forged_surveys_of_whole_regions_list_no_correct_validator_as_down() -> TestResult {
    assert_nobody_down_in_survey_flood(build_sharded_config(), Scope::Region, false)
}

#[test]
fn forged_surveys_that_claim_the_term_list_no_correct_validator_as_down() -> TestResult {
    assert_nobody_down_in_survey_flood(build_sharded_config(), Scope::Shard, true)?;
    assert_nobody_down_in_survey_flood(build_sharded_config(), Scope::Region, true)
}
