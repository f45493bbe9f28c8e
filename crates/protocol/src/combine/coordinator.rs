//! Fixes a set of exactly t contributors for one block, and adds the mergers' partial sums.
//!
//! If the result does not verify, the next attempt has the mergers verify their inputs. If that one fails
//! too, a merger lied, and the partial sums are audited against the share keys. Mergers that lied or fell
//! silent are used only for shares that nobody else holds.

use std::collections::BTreeMap;

use tiercert_types::{Bitmap, FullCertificate, Signature, ValidatorIndex};

use super::job::{Job, Task};
use crate::{
    MergeRequest, Message, Subject,
    context::Context,
    overlay::roles::{LARGE_SET_SIZE, Roles},
    reputation::SILENCE_SUSPICION_US,
};

/// This many attempts follow each other without a pause.
const IMMEDIATE_ATTEMPTS: u32 = 4;

struct Attempt {
    contributors: Bitmap,
    parts: BTreeMap<ValidatorIndex, (Bitmap, Option<Signature>)>,
    is_rechecked: bool,
    is_refused: bool,
    timeout_at_us: u64,
}

#[derive(Default)]
pub struct Coordinator {
    holdings: BTreeMap<ValidatorIndex, Bitmap>,
    is_changed: bool,
    /// How often each merger has failed for this block.
    failure_counts: BTreeMap<ValidatorIndex, u32>,
    attempt: Option<Attempt>,
    attempt_count: u32,
    start_at_us: Option<u64>,
    needs_recheck: bool,
    audit: Option<Task>,
    is_auditing: bool,
}

impl Coordinator {
    pub fn handle_holdings(&mut self, context: &Context, merger: ValidatorIndex, owners: Bitmap) {
        if owners.is_valid_for(context.topology.validator_count) {
            self.holdings.insert(merger, owners);
            self.is_changed = true;
        }
    }

    pub fn handle_sum(&mut self, merger: ValidatorIndex, attempt_number: u32, sum: Option<Signature>) {
        let Some(attempt) = self.attempt.as_mut().filter(|_| attempt_number == self.attempt_count) else {
            return;
        };
        if let Some((_, stored @ None)) = attempt.parts.get_mut(&merger) {
            *stored = sum;
            if sum.is_none() {
                attempt.is_refused = true;
                *self.failure_counts.entry(merger).or_default() += 1;
            }
        }
    }

    pub fn take_job(&mut self, subject: Subject) -> Option<Job> {
        self.audit.take().map(|task| Job { subject, task })
    }

    pub fn handle_audited(&mut self, context: &mut Context, liars: Vec<ValidatorIndex>) {
        self.is_auditing = false;
        for liar in liars {
            context.blame_relay(liar);
            *self.failure_counts.entry(liar).or_default() += 2;
        }
    }

    /// Deals t shares out to the mergers in turn, exhausting the more reliable mergers first.
    fn assign_parts(
        &self,
        context: &Context,
        roles: &Roles,
        skip_suspected: bool,
    ) -> Option<(Bitmap, BTreeMap<ValidatorIndex, Bitmap>)> {
        let (validator_count, threshold) = (context.topology.validator_count, context.genesis.threshold);
        let max_part_size =
            if validator_count >= LARGE_SET_SIZE { threshold / 4 } else { (threshold - 1).max(1) };
        let mut tiers = BTreeMap::<_, Vec<_>>::new();
        let mut available = Bitmap::new(validator_count);
        for (&merger, owners) in
            self.holdings.iter().filter(|(merger, _)| !(skip_suspected && context.is_suspected(**merger)))
        {
            let is_designated = roles.regions[context.get_region()].mergers.contains(&merger);
            let failure_count = self.failure_counts.get(&merger).copied().unwrap_or(0);
            tiers.entry((failure_count, context.is_suspected(merger), !is_designated)).or_default().push((
                merger,
                owners.iter(),
                0,
            ));
            available.union_with(owners);
        }
        if available.count() < threshold {
            return None;
        }
        let (mut contributors, mut parts, mut count) = (Bitmap::new(validator_count), BTreeMap::new(), 0);
        for mut tier in tiers.into_values() {
            while !tier.is_empty() {
                tier.retain_mut(|(merger, owners, part_size)| {
                    let has_room = count < threshold && *part_size < max_part_size;
                    let Some(owner) =
                        owners.find(|&owner| !contributors.contains(owner)).filter(|_| has_room)
                    else {
                        return false;
                    };
                    contributors.insert(owner);
                    parts.entry(*merger).or_insert_with(|| Bitmap::new(validator_count)).insert(owner);
                    (count, *part_size) = (count + 1, *part_size + 1);
                    true
                });
            }
        }
        (count == threshold).then_some((contributors, parts))
    }

    fn try_start(&mut self, context: &mut Context, subject: Subject, roles: &Roles) {
        if self.is_auditing
            || !self.is_changed
            || self.start_at_us.is_some_and(|start_at_us| !context.is_due(start_at_us))
        {
            return;
        }
        let reliable = self.assign_parts(context, roles, true);
        let is_reliable = reliable.is_some();
        let Some((contributors, parts)) = reliable.or_else(|| self.assign_parts(context, roles, false))
        else {
            self.is_changed = false;
            return;
        };
        // Standby coordinators leave the first one time to finish. Shares of reliable mergers may yet arrive.
        let rank = roles.get_aggregator_rank(context.index).unwrap_or(0) as u64;
        let delay_us =
            rank * context.timeouts.pull_us + if is_reliable { 0 } else { context.timeouts.delay_us / 4 };
        if delay_us > 0 && self.start_at_us.is_none() {
            self.start_at_us = Some(context.start_timer(delay_us));
            return;
        }
        self.attempt_count += 1;
        for (&merger, part) in &parts {
            let (contributors, part) = (contributors.clone(), part.clone());
            let request = MergeRequest {
                subject,
                attempt: self.attempt_count,
                contributors,
                part,
                recheck: self.needs_recheck,
            };
            context.send([merger], Message::MergeRequest(request));
        }
        let is_local =
            parts.keys().all(|&merger| context.topology.get_region(merger) == context.get_region());
        let round_trip_us = if is_local { 0 } else { 2 * context.timeouts.delay_us };
        self.attempt = Some(Attempt {
            contributors,
            parts: parts.into_iter().map(|(merger, part)| (merger, (part, None))).collect(),
            is_rechecked: self.needs_recheck,
            is_refused: false,
            timeout_at_us: context.start_timer(
                round_trip_us + context.timeouts.pull_us * (1 + self.attempt_count.min(8)) as u64,
            ),
        });
    }

    /// Returns the verified full certificate once it is complete.
    pub fn advance(
        &mut self,
        context: &mut Context,
        subject: Subject,
        roles: &Roles,
        may_hedge: bool,
    ) -> Option<FullCertificate> {
        let Some(attempt) = self.attempt.take() else {
            if may_hedge || (self.attempt_count == 0 && roles.get_aggregator_rank(context.index) == Some(0)) {
                self.try_start(context, subject, roles);
            }
            return None;
        };
        let sums: Option<Vec<_>> = attempt.parts.values().map(|(_, sum)| *sum).collect();
        if let Some(sums) = sums {
            let contributors = attempt.contributors;
            if let Some(signature) = context.scheme.add_signatures(&sums) {
                let certificate = FullCertificate { contributors: contributors.clone(), signature };
                if context.verify_certificates(&[], Some((subject, &certificate))) {
                    return Some(certificate);
                }
            }
            if attempt.is_rechecked {
                let sums =
                    attempt.parts.into_iter().zip(sums).map(|((merger, (part, _)), sum)| (merger, part, sum));
                (self.audit, self.is_auditing) =
                    (Some(Task::Audit { contributors, sums: sums.collect() }), true);
            }
            self.needs_recheck = true;
        } else if !attempt.is_refused {
            if !may_hedge || !context.is_due(attempt.timeout_at_us) {
                self.attempt = Some(attempt);
                return None;
            }
            for (&merger, _) in attempt.parts.iter().filter(|(_, (_, sum))| sum.is_none()) {
                *self.failure_counts.entry(merger).or_default() += 1;
                context.reputation.suspect(merger, context.now.monotonic_us + SILENCE_SUSPICION_US);
            }
        }
        let pause_us = if self.attempt_count < IMMEDIATE_ATTEMPTS { 0 } else { context.timeouts.delay_us };
        (self.start_at_us, self.is_changed) = (Some(context.start_timer(pause_us)), true);
        None
    }
}
