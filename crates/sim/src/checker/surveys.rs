//! Checks that a validator votes only after enough peers have signed an answer since its start.

use std::collections::{BTreeMap, BTreeSet};

use tiercert_protocol::{AnswerGroup, Condition, Fact, SurveyStep};
use tiercert_types::{Bitmap, DurableState, Hash, Record, ValidatorIndex, Vote, VoteKind};

use super::{Checker, Property};

struct Survey {
    /// When its root was first sent.
    time_us: u64,
    /// With the Byzantine validators: all signers of a state, and those that were not recovering.
    signers: Bitmap,
    voters: Bitmap,
}

#[derive(Default)]
pub(super) struct SurveyLog {
    /// By the id of a challenge.
    roots: BTreeMap<u64, Hash>,
    surveys: BTreeMap<Hash, Survey>,
    /// The time of each validator's latest start, and whether it has voted since.
    starts: BTreeMap<ValidatorIndex, (u64, bool)>,
    /// The validators whose log has been neither lost nor a copy since their latest start.
    resumable: BTreeSet<ValidatorIndex>,
    /// The validators whose process is older than this epoch, and so needs no answers.
    first_processes: BTreeSet<ValidatorIndex>,
}

impl SurveyLog {
    pub fn record_start(
        &mut self,
        index: ValidatorIndex,
        log: &DurableState,
        now_us: u64,
        needs_answers: bool,
    ) {
        self.starts.insert(index, (now_us, false));
        self.first_processes.remove(&index);
        self.first_processes.extend((!needs_answers).then_some(index));
        self.resumable.remove(&index);
        self.resumable.extend((!log.is_lost && !log.is_copy).then_some(index));
    }
}

impl Checker {
    pub(super) fn check_survey_step(&mut self, sender: ValidatorIndex, step: &SurveyStep) {
        let log = &mut self.survey_log;
        let (root, groups) = match step {
            SurveyStep::Challenge { id, path, .. } => {
                let (signers, voters) = (self.byzantine.clone(), self.byzantine.clone());
                log.surveys.entry(path.compute_root()).or_insert(Survey {
                    time_us: self.now_us,
                    signers,
                    voters,
                });
                log.roots.entry(*id).or_insert(path.compute_root());
                return;
            }
            SurveyStep::Answers { id, groups } if let Some(root) = log.roots.get(id) => (*root, groups),
            SurveyStep::Result { path, groups } => (path.compute_root(), groups),
            _ => return,
        };
        let Some(survey) = log.surveys.get_mut(&root) else { return };
        let had_signed = survey.signers.contains(sender);
        for AnswerGroup { fact, aggregate } in groups {
            if let Fact::State { condition, .. } = fact
                && let is_voting = (*condition != Condition::Recovering)
                && !aggregate.signers.is_subset(if is_voting { &survey.voters } else { &survey.signers })
                && let digest = fact.compute_digest(&self.keys.genesis.chain_id, self.keys.info.epoch, &root)
                && self.keys.schemes[0].aggregate_answers(&digest, &[aggregate]).aggregate.is_some()
            {
                survey.signers.union_with(&aggregate.signers);
                if is_voting {
                    survey.voters.union_with(&aggregate.signers);
                }
            }
        }
        let is_new_answer =
            matches!(step, SurveyStep::Answers { .. }) && !had_signed && survey.signers.contains(sender);
        if is_new_answer && log.starts[&sender].0 > survey.time_us {
            self.report_rule(
                Property::Recovery,
                format!("validator {sender} signed a root that is older than its process"),
            );
        }
    }

    /// A floor or a vote of rule 2 or 4 needs t fresh answers of voters. With a log that is neither lost nor a copy, t-1
    /// fresh answers with one root suffice for a vote, and for a floor that a final block has reached.
    pub fn check_answers(&mut self, index: ValidatorIndex, record: &Record) {
        if *record == Record::StateLost {
            self.survey_log.resumable.remove(&index);
        }
        let Some((started_at_us, has_voted)) = self.survey_log.starts.get_mut(&index) else { return };
        let is_floor = matches!(record, Record::Floor(_));
        let is_vote =
            matches!(record, Record::Vote(Vote { kind: VoteKind::Prepare(_) | VoteKind::Skip, .. }));
        if self.byzantine.contains(index)
            || self.survey_log.first_processes.contains(&index)
            || !(is_floor || (is_vote && !std::mem::replace(has_voted, true)))
        {
            return;
        }
        let count_peers = |signers: &Bitmap| signers.count() - usize::from(signers.contains(index));
        let (mut voters, mut simultaneous_count) = (self.byzantine.clone(), 0);
        for survey in self.survey_log.surveys.values().filter(|survey| survey.time_us >= *started_at_us) {
            voters.union_with(&survey.voters);
            simultaneous_count = count_peers(&survey.signers).max(simultaneous_count);
        }
        let voter_count = count_peers(&voters);
        let final_view = self.chain.last().map(|block| block.header.get_view());
        let allows_second_path = self.survey_log.resumable.contains(&index)
            && simultaneous_count + 1 >= self.threshold
            && !matches!(record, Record::Floor(floor) if Some(*floor) > final_view);
        if voter_count < self.threshold && !allows_second_path {
            let detail = format!(
                "validator {index} wrote {record:?} after {voter_count} answers of voters and {simultaneous_count} simultaneous ones"
            );
            self.report_rule(Property::Recovery, detail);
        }
    }
}
