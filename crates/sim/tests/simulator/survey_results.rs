//! Forged, replayed and separate surveys, none of which may let a restarted validator vote.

use tiercert_crypto::Scheme;
use tiercert_protocol::{AnswerGroup, Condition, Fact, Message, NoncePath, Scope, SurveyOptions, SurveyStep};
use tiercert_sim::{Config, DiskFault, MILLISECOND, ProcessId, SECOND, Simulation, Violation};
use tiercert_types::{Aggregate, Bitmap, Epoch, View};

use crate::{signed_input::derive_scheme, support::*};

const STARTER: ProcessId = 0;
const ATTACKER: ProcessId = 3;
/// The id of the attacker's surveys.
const SURVEY_ID: u64 = 77;

fn is_voting(simulation: &Simulation) -> bool {
    simulation.get_validator(STARTER).unwrap().is_voting()
}

/// Delivers `step` from the attacker, and returns the starter's steps of the next 10 ms.
fn exchange_steps(simulation: &mut Simulation, step: SurveyStep) -> Result<Vec<SurveyStep>, Violation> {
    let steps = record_messages(simulation, |sender, message| match message {
        Message::Survey { step, .. } if sender == STARTER => Some(step.clone()),
        _ => None,
    });
    simulation.inject_message(
        to_index(ATTACKER),
        STARTER,
        Message::Survey { step, certificates: Vec::new() },
    );
    simulation.run_for(10 * MILLISECOND)?;
    Ok(steps.take())
}

/// Returns a path whose root covers only a new nonce of the starter.
fn request_nonce(simulation: &mut Simulation, options: SurveyOptions) -> Result<NoncePath, Violation> {
    let call = SurveyStep::Call { id: SURVEY_ID, scope: Scope::Validator, options };
    let nonce = exchange_steps(simulation, call)?.into_iter().find_map(|step| match step {
        SurveyStep::Nonce { id: SURVEY_ID, nonce } => Some(nonce),
        _ => None,
    });
    Ok(NoncePath { nonce: nonce.expect("the starter answers a call"), siblings: Vec::new() })
}

/// The result names every validator, and has only the attacker's signature.
#[test]
fn forged_result_lets_no_empty_disk_vote() -> TestResult {
    let mut simulation = start_cluster(build_config(4, &[ATTACKER]))?;
    simulation.replace_disk(STARTER, DiskFault::Empty);
    simulation.network.filter = Some(Box::new(|message| !matches!(message, Message::Survey { .. })));
    simulation.start(STARTER);
    simulation.run_for(3 * SECOND)?;
    let path = request_nonce(&mut simulation, SurveyOptions::default())?;
    let fact = Fact::State { highest_view: View::ZERO, condition: Condition::Running };
    let digest = fact.compute_digest(&simulation.get_genesis().chain_id, Epoch::ZERO, &path.compute_root());
    let signature = derive_scheme(&simulation, ATTACKER).sign_answer(&digest);
    let groups = vec![AnswerGroup { fact, aggregate: Aggregate { signers: Bitmap::full(4), signature } }];
    exchange_steps(&mut simulation, SurveyStep::Result { path, groups })?;
    simulation.run_for(10 * SECOND)?;
    assert!(!is_voting(&simulation));
    simulation.network.filter = None;
    simulation.wait_until("the starter votes after real answers", 15 * SECOND, is_voting).map(drop)
}

#[test]
fn challenge_with_a_nonce_of_an_earlier_process_gets_no_answer() -> TestResult {
    for term in [None, Some(0)] {
        let mut simulation = start_cluster(build_config(4, &[ATTACKER]))?;
        let path = request_nonce(&mut simulation, SurveyOptions { term, ..SurveyOptions::default() })?;
        for expects_answer in [true, false] {
            let challenge = SurveyStep::Challenge { id: SURVEY_ID, path: path.clone(), min_view: View::ZERO };
            let steps = exchange_steps(&mut simulation, challenge)?;
            let is_answer = |step: &SurveyStep| matches!(step, SurveyStep::Answers { id: SURVEY_ID, .. });
            assert_eq!(steps.iter().any(is_answer), expects_answer, "term {term:?}");
            simulation.crash(STARTER);
            simulation.start(STARTER);
            // The new process reaches the monotonic time of the nonce.
            simulation.run_for(simulation.get_time_us())?;
        }
    }
    Ok(())
}

/// In a stalled cluster of seven, two peers answer and then two others. The t-1 must have run at the same time.
#[test]
fn peers_that_answer_in_turn_let_no_log_resume() -> TestResult {
    let mut simulation = start_cluster(Config::new(7))?;
    simulation.crash(STARTER);
    (3..7).for_each(|process| simulation.pause(process));
    simulation.run_for(10 * SECOND)?;
    simulation.start(STARTER);
    simulation.run_for(5 * SECOND)?;
    [1, 2].into_iter().for_each(|process| simulation.crash(process));
    simulation.run_for(SECOND)?;
    [3, 4].into_iter().for_each(|process| simulation.resume(process));
    simulation.run_for(20 * SECOND)?;
    assert!(!is_voting(&simulation));
    [1, 2].into_iter().for_each(|process| simulation.start(process));
    simulation.wait_until("the starter resumes beside t-1 peers", 15 * SECOND, is_voting).map(drop)
}
