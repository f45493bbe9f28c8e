//! False answers and clock readings, gatherers that omit or invent answers, and needless surveys.

use std::collections::BTreeMap;

use rand::{Rng, RngExt};
use tiercert_protocol::{
    AnswerGroup, Condition, Fact, Message, RequestKind, Scope, SurveyOptions, SurveyStep,
};
use tiercert_types::{Aggregate, Bitmap, Hash, ValidatorIndex, View};

use crate::config::Keys;

/// The most siblings that a validator accepts in a path.
const MAX_PATH_LENGTH: usize = 48;

#[derive(Default)]
pub struct SurveyForger {
    /// The root and the lowest view of each observed challenge, by its id.
    challenges: BTreeMap<u64, (Hash, View)>,
}

fn draw_wall_us(rng: &mut impl Rng) -> u64 {
    if rng.random() { 0 } else { u64::MAX }
}

fn draw_facts(min_view: View, rng: &mut impl Rng) -> [Fact; 2] {
    let condition = [Condition::Running, Condition::Stalled, Condition::Recovering][rng.random_range(0..3)];
    let highest_view = [View::ZERO, min_view, min_view, min_view, View::MAX][rng.random_range(0..5)];
    [Fact::State { highest_view, condition }, Fact::Clock { wall_us: draw_wall_us(rng) }]
}

/// A message that makes its recipient begin or join a survey.
pub fn draw_survey_message(rng: &mut impl Rng) -> Message {
    let options = SurveyOptions {
        rotation: rng.random(),
        timeout_us: rng.random::<u64>() >> rng.random_range(0..64),
        term: None,
    };
    let index = rng.random_range(0..3);
    let step = match rng.random() {
        true => SurveyStep::Request {
            kind: [RequestKind::Forward, RequestKind::Tree, RequestKind::Flat][index],
            options,
        },
        false => SurveyStep::Call {
            id: rng.random(),
            scope: [Scope::Validator, Scope::Shard, Scope::Region][index],
            options,
        },
    };
    Message::Survey { step, certificates: Vec::new() }
}

impl SurveyForger {
    pub fn observe_message(&mut self, message: &Message) {
        if let Message::Survey { step: SurveyStep::Challenge { id, path, min_view }, .. } = message {
            self.challenges.insert(*id, (path.compute_root(), *min_view));
        }
    }

    /// Returns what the Byzantine `sender` sends in place of `message`.
    pub fn falsify_message(
        &self,
        sender: ValidatorIndex,
        message: &Message,
        keys: &Keys,
        rng: &mut impl Rng,
    ) -> Option<Message> {
        let validator_count = keys.genesis.validators.len();
        let sign_fact = |root: &Hash, fact: Fact| {
            let signature = keys.schemes[sender].sign_answer(&fact.compute_digest(
                &keys.genesis.chain_id,
                keys.info.epoch,
                root,
            ));
            AnswerGroup {
                fact,
                aggregate: Aggregate { signers: Bitmap::from_indices(validator_count, [sender]), signature },
            }
        };
        let mut message = message.clone();
        match &mut message {
            Message::RecoveryResponse(response) => {
                (response.certificates, response.evidence) = Default::default()
            }
            Message::ClockResponse { wall_us, .. } => *wall_us = draw_wall_us(rng),
            Message::Survey { step: SurveyStep::Challenge { id, path, min_view }, .. } => {
                if id.is_multiple_of(8) {
                    path.siblings.resize(MAX_PATH_LENGTH, Hash::default());
                }
                *min_view = [View::ZERO, View::ZERO, *min_view, View::MAX][rng.random_range(0..4)];
            }
            Message::Survey { step: SurveyStep::Answers { id, groups }, certificates } => {
                let (root, min_view) = self.challenges.get(id)?;
                groups.retain(|group| !group.aggregate.signers.contains(sender));
                groups.truncate(2);
                groups.extend(draw_facts(*min_view, rng).map(|fact| sign_fact(root, fact)));
                certificates.clear();
            }
            Message::Survey { step: SurveyStep::Result { path, groups }, certificates } => {
                groups.truncate(rng.random_range(0..8));
                for fact in draw_facts(View::ZERO, rng) {
                    let mut group = sign_fact(&path.compute_root(), fact);
                    if rng.random_bool(0.2) {
                        group.aggregate.signers = Bitmap::full(validator_count);
                    }
                    groups.push(group);
                }
                certificates.clear();
            }
            _ => return None,
        }
        Some(message)
    }
}
