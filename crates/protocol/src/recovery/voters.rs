//! The validators that have lately signed, in a survey, that they can cast a prepare vote.

use std::collections::{BTreeMap, VecDeque};

use tiercert_types::{Bitmap, ValidatorIndex};

use super::tree::get_period_us;
use crate::{
    message::{AnswerGroup, Fact},
    overlay::context::Context,
    time::Timers,
};

/// An answer counts for this many periods, so that one failed survey drops nobody.
const LIFETIME_PERIOD_COUNT: u64 = 3;
/// Faulty origins can cause more results. Those are joined with later ones, and expire with the earlier of the two.
const MAX_RESULT_COUNT: usize = 16;

/// What a validator can vote on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum VotingAbility {
    Nothing,
    /// It signs no new results, because its application is not ready, or no store votes, because its disk has damage.
    BlocksOnly,
    Everything,
}

pub struct Voters {
    /// The signers of each result, with the monotonic time at which they stop counting. The earliest is first.
    results: VecDeque<(u64, Bitmap)>,
    signers: Bitmap,
    /// The validators whose latest answer was [`Fact::VoterWithoutApplication`].
    pub without_application: Bitmap,
    /// The issue time of the latest nonce that was answered.
    surveyed_at_us: Option<u64>,
    /// By validator, the latest bound that it has signed on its unreached peers, after the issue time of that survey's nonce.
    /// One without a bound counts as reaching nobody, so an omitted report cannot raise the margin.
    reports: Vec<Option<(u64, u32)>>,
    /// For each validator that may not reach all `signers`, the most that it does not reach.
    unreached_counts: Vec<(ValidatorIndex, usize)>,
}

impl Voters {
    pub fn new(validator_count: usize) -> Self {
        Self {
            results: VecDeque::new(),
            signers: Bitmap::new(validator_count),
            without_application: Bitmap::new(validator_count),
            surveyed_at_us: None,
            reports: vec![None; validator_count],
            unreached_counts: Vec::new(),
        }
    }

    pub fn get_signers(&self) -> &Bitmap {
        &self.signers
    }

    /// Returns a monotonic time after which `validator` has signed, unless it does not count.
    pub fn get_signed_time_us(&self, validator: ValidatorIndex, context: &Context) -> Option<u64> {
        let (expires_at_us, _) = self.results.iter().rfind(|(_, signers)| signers.contains(validator))?;
        Some(expires_at_us.saturating_sub(LIFETIME_PERIOD_COUNT * get_period_us(context)))
    }

    pub fn iter_unreached_counts(&self) -> impl Iterator<Item = (ValidatorIndex, usize)> {
        self.unreached_counts.iter().copied()
    }

    /// Takes effect with the next [`Self::insert_result`].
    pub fn record_links(&mut self, group: &AnswerGroup, issued_at_us: u64) {
        for signer in group.aggregate.signers.iter_validators() {
            let report = &mut self.reports[signer.as_usize()];
            *report = match group.fact {
                Fact::Voter => Some((issued_at_us, 0)).max(*report),
                Fact::Unreached { max_count } => Some((issued_at_us, max_count)).max(*report),
                Fact::PartiallyConnectedVoter | Fact::VoterWithoutApplication => {
                    report.filter(|&(time_us, count)| count > 0 || time_us > issued_at_us)
                }
                Fact::State { .. } | Fact::Clock { .. } | Fact::Recent { .. } => return,
            };
        }
    }

    pub fn record_applications(&mut self, voters: &[AnswerGroup]) {
        for AnswerGroup { fact, aggregate } in voters {
            match fact {
                Fact::VoterWithoutApplication => self.without_application.union_with(&aggregate.signers),
                _ => self.without_application.subtract(&aggregate.signers),
            }
        }
    }

    /// A validator takes a signer for crashed if they share no result, so its report omits that one.
    fn update_unreached_counts(&mut self, context: &Context) {
        let (config, signer_count) = (&context.config, self.signers.count());
        // By the set of results that list a validator, with one bit for each.
        let mut unseen_counts = BTreeMap::new();
        self.unreached_counts.clear();
        for validator in ValidatorIndex::iter_all(config.validator_count) {
            let results = (0..).zip(&self.results).filter(|(_, (_, signers))| signers.contains(validator));
            let result_set: u32 = results.clone().map(|(index, _)| 1 << index).sum();
            let unseen_count = *unseen_counts.entry(result_set).or_insert_with(|| {
                let mut seen = Bitmap::new(config.validator_count);
                results.for_each(|(_, (_, signers))| seen.union_with(signers));
                signer_count - seen.count()
            });
            let report = self.reports[validator.as_usize()];
            let count = report.map_or(usize::MAX, |(_, count)| unseen_count + count as usize);
            if count > 0 && (result_set > 0 || validator == config.index) {
                self.unreached_counts.push((validator, count));
            }
        }
    }

    /// Whether no result has a nonce of the last one and a half periods. On a slow host that is two periods, since a survey
    /// may last for one there, and each overdue validator starts a further one for all.
    pub fn is_overdue(&self, context: &Context) -> bool {
        let max_age_us = get_period_us(context) * if context.timeouts.is_host_slow() { 4 } else { 3 } / 2;
        self.surveyed_at_us.is_none_or(|time_us| time_us + max_age_us < context.now.monotonic_us)
    }

    /// Whether a result has a nonce that was issued after the monotonic `time_us`.
    pub fn has_survey_since(&self, time_us: u64) -> bool {
        self.surveyed_at_us > Some(time_us)
    }

    /// Takes the verified `signers` of a survey that covers this validator's nonce of `issued_at_us`.
    pub fn insert_result(&mut self, signers: &Bitmap, issued_at_us: u64, context: &Context) {
        let expires_at_us = issued_at_us + LIFETIME_PERIOD_COUNT * get_period_us(context);
        let index = self.results.partition_point(|&(time_us, _)| time_us <= expires_at_us);
        self.results.insert(index, (expires_at_us, signers.clone()));
        if self.results.len() > MAX_RESULT_COUNT {
            let closest = (1..self.results.len())
                .min_by_key(|&index| self.results[index].0 - self.results[index - 1].0);
            if let Some(index) = closest
                && let Some((_, later)) = self.results.remove(index)
            {
                self.results[index - 1].1.union_with(&later);
            }
        }
        self.signers.union_with(signers);
        self.surveyed_at_us = self.surveyed_at_us.max(Some(issued_at_us));
        self.update_unreached_counts(context);
    }

    pub fn poll(&mut self, context: &Context, timers: &mut Timers) {
        while self.results.pop_front_if(|(expires_at_us, _)| timers.poll(*expires_at_us)).is_some() {
            self.signers = Bitmap::new(context.config.validator_count);
            self.results.iter().for_each(|(_, signers)| self.signers.union_with(signers));
            let lifetime_us = LIFETIME_PERIOD_COUNT * get_period_us(context);
            for report in &mut self.reports {
                report.take_if(|(time_us, _)| *time_us + lifetime_us <= context.now.monotonic_us);
            }
            self.update_unreached_counts(context);
        }
    }
}
