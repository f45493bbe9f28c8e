//! Fixes a set of exactly t contributors for one block, and adds the mergers' partial sums.
//!
//! If the result does not verify, the next attempt has the mergers verify their inputs. If that one fails
//! too, a merger is faulty, and the partial sums are audited against the share keys. Failed mergers, and
//! validators without that role, are used only for shares that no reliable merger holds.
//!
//! A report of held shares cannot be verified, and another region's certificate often ends an attempt before its
//! timeout. So mergers are also ranked by the last request that they left unanswered, and an attempt that waits for
//! such a merger is hedged as soon as a safer one is possible.

use std::collections::BTreeMap;

use tiercert_consensus::Verified;
use tiercert_types::{Bitmap, Certificate, FullCertificate, Height, Signature, ValidatorIndex};

use super::session::BlockStatus;
use crate::{
    job::Task,
    keys::Verifier,
    message::{FullProof, MergeRequest, Message},
    overlay::{backoff::Backoff, context::Context, failures::Failure, outbox::Outbox, roles::LARGE_SET_SIZE},
    time::Timers,
};

/// A sum that arrives after this many further attempts is ignored.
const MAX_ATTEMPT_COUNT: usize = 8;

/// The reasons to doubt that a merger will answer, the gravest first. The default is none.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Risk {
    /// For this block.
    failure_count: u32,
    is_suspected: bool,
    unanswered_height: Option<Height>,
}

struct Assignment {
    contributors: Bitmap,
    parts: BTreeMap<ValidatorIndex, Bitmap>,
    /// The highest among its mergers.
    risk: Risk,
}

struct Attempt {
    /// Follows the wall clock, so that a late answer to an earlier start of this validator matches no attempt.
    id: u32,
    contributors: Bitmap,
    parts: BTreeMap<ValidatorIndex, (Bitmap, Option<Signature>)>,
    is_rechecked: bool,
    is_reliable: bool,
    risk: Risk,
    refusing_merger: Option<ValidatorIndex>,
    started_at_us: u64,
    is_local: bool,
    timeout_at_us: u64,
    /// Whether it or a later attempt has timed out or was refused.
    is_expired: bool,
}

#[derive(Default)]
pub struct Coordinator {
    /// The owners of the shares that each merger holds.
    held_shares: BTreeMap<ValidatorIndex, Bitmap>,
    is_changed: bool,
    /// How often each merger has failed for this block.
    failure_counts: BTreeMap<ValidatorIndex, u32>,
    /// The latest last. Only that one can time out, but any may complete, as on a link that has just become slow.
    attempts: Vec<Attempt>,
    /// Whether the reports allow an attempt with a lower risk than the latest one.
    has_safer_assignment: bool,
    /// Whether each merger that got a request has sent a sum.
    pub answers: BTreeMap<ValidatorIndex, bool>,
    attempt_count: u32,
    /// Paces the attempts with unreliable mergers.
    backoff: Option<Backoff>,
    needs_recheck: bool,
    audit: Option<Task>,
    is_auditing: bool,
}

impl Coordinator {
    pub fn handle_held_shares(&mut self, merger: ValidatorIndex, owners: Bitmap) {
        self.held_shares.insert(merger, owners);
        self.is_changed = true;
    }

    pub fn handle_sum(
        &mut self,
        merger: ValidatorIndex,
        attempt_id: u32,
        sum: Option<Signature>,
        context: &Context,
    ) {
        let Some(attempt) = self.attempts.iter_mut().find(|attempt| attempt.id == attempt_id) else {
            return;
        };
        if let Some((_, stored @ None)) = attempt.parts.get_mut(&merger) {
            *stored = sum;
            self.answers.insert(merger, sum.is_some());
            if sum.is_none() {
                attempt.refusing_merger = Some(merger);
            }
        }
        // The sums that have arrived show how long a merge takes at present.
        let sum_count = attempt.parts.values().filter(|(_, sum)| sum.is_some()).count();
        if attempt.is_local && 2 * sum_count >= attempt.parts.len() {
            let elapsed_us = context.now.monotonic_us - attempt.started_at_us;
            let deadline_us = context.get_deadline_us(context.timeouts.local_us.max(3 * elapsed_us));
            attempt.timeout_at_us = attempt.timeout_at_us.min(deadline_us);
        }
    }

    pub fn take_task(&mut self) -> Option<Task> {
        self.audit.take()
    }

    pub fn handle_audited(&mut self, faulty_mergers: Vec<ValidatorIndex>, outbox: &mut Outbox) {
        self.is_auditing = false;
        for merger in faulty_mergers {
            outbox.blame_relay(merger);
            *self.failure_counts.entry(merger).or_default() += 2;
        }
    }

    /// Assigns t shares to the mergers in turn, exhausting the more reliable mergers first.
    fn assign_parts(
        &self,
        is_reliable: bool,
        status: BlockStatus<'_>,
        context: &Context,
    ) -> Option<Assignment> {
        let (config, roles) = (&context.config, context.get_roles(status.view));
        let (validator_count, threshold) = (config.validator_count, config.threshold);
        let max_part_size = match config.topology.rule_size {
            // The later terms matter only with a raised `rule_size`. Five mergers then suffice, as in a large set, and so do
            // t-f: only t validators need be active, and f of those may be down.
            LARGE_SET_SIZE.. => (threshold / 4).max(threshold.div_ceil(5)).max(2),
            _ => (threshold - 1).max(1),
        };
        let mut tiers = BTreeMap::<_, Vec<_>>::new();
        let mut available = Bitmap::new(validator_count);
        for (&merger, owners) in &self.held_shares {
            let risk = Risk {
                failure_count: self.failure_counts.get(&merger).copied().unwrap_or(0),
                is_suspected: context.failures.is_suspected(merger),
                unanswered_height: status.unanswered_heights.get(&merger).copied(),
            };
            let failure = context.failures.get_failure(merger);
            let is_substitute = !(config.topology.is_merge_global && roles.get_merger_rank(merger).is_some()
                || roles.regions[config.region].mergers.contains(&merger));
            if !is_reliable || (risk.failure_count, failure, is_substitute) == (0, None, false) {
                let is_distant = is_substitute && !config.is_region_member(merger);
                let tier = (risk, is_distant, failure, is_substitute);
                tiers.entry(tier).or_default().push((merger, risk, owners.iter(), 0));
                available.union_with(owners);
            }
        }
        if available.count() < threshold {
            return None;
        }
        let (mut contributors, mut parts, mut count) = (Bitmap::new(validator_count), BTreeMap::new(), 0);
        let mut max_risk = Risk::default();
        for mut tier in tiers.into_values() {
            while !tier.is_empty() {
                tier.retain_mut(|(merger, risk, owners, part_size)| {
                    let has_room = count < threshold && *part_size < max_part_size;
                    let Some(owner) =
                        owners.find(|&owner| !contributors.contains(owner)).filter(|_| has_room)
                    else {
                        return false;
                    };
                    contributors.insert(owner);
                    parts.entry(*merger).or_insert_with(|| Bitmap::new(validator_count)).insert(owner);
                    (count, *part_size, max_risk) = (count + 1, *part_size + 1, max_risk.max(*risk));
                    true
                });
            }
        }
        (count == threshold).then_some(Assignment { contributors, parts, risk: max_risk })
    }

    /// Returns the assignment that is due, and whether its mergers are reliable. One with others waits a moment, since
    /// the shares of reliable mergers, or the sums of the latest attempt, may yet arrive.
    fn poll_assignment(
        &mut self,
        status: BlockStatus<'_>,
        context: &Context,
        timers: &mut Timers,
    ) -> Option<(Assignment, bool)> {
        let (local_us, latest) =
            (context.timeouts.local_us, self.attempts.last().filter(|attempt| !attempt.is_expired));
        if std::mem::take(&mut self.is_changed) {
            let open = self.attempts.iter().filter(|attempt| attempt.is_reliable && !attempt.is_expired);
            let min_risk = open.map(|attempt| attempt.risk).min();
            if min_risk != Some(Risk::default())
                && let Some(assignment) = self.assign_parts(true, status, context)
                && min_risk.is_none_or(|risk| assignment.risk < risk)
            {
                return Some((assignment, true));
            }
            if let Some(Attempt { risk, .. }) = latest {
                self.has_safer_assignment = *risk > Risk::default()
                    && self.assign_parts(false, status, context).is_some_and(|other| other.risk < *risk);
            } else if self.backoff.is_none() && self.assign_parts(false, status, context).is_some() {
                self.backoff = Some(Backoff::starting_at(context.get_deadline_us(local_us)));
            }
        }
        let is_due = match latest {
            Some(attempt) => self.has_safer_assignment && timers.poll(attempt.started_at_us + local_us),
            None => self.backoff.as_mut()?.poll(local_us, timers).is_some(),
        };
        Some((is_due.then(|| self.assign_parts(false, status, context))??, false))
    }

    fn try_start(
        &mut self,
        (preliminary, status): (&Verified<Certificate>, BlockStatus<'_>),
        context: &Context,
        outbox: &mut Outbox,
    ) {
        if self.is_auditing {
            return;
        }
        let Some((Assignment { contributors, parts, risk }, is_reliable)) =
            self.poll_assignment(status, context, &mut outbox.timers)
        else {
            return;
        };
        let (config, timeouts) = (&context.config, &context.timeouts);
        // Substitutes may already allow a safer assignment than the reliable mergers.
        (self.has_safer_assignment, self.is_changed) = (false, true);
        self.attempt_count += 1;
        let id = (context.now.wall_us as u32).wrapping_add(self.attempt_count);
        for (&merger, part) in &parts {
            self.answers.entry(merger).or_default();
            let (contributors, part) = (contributors.clone(), part.clone());
            let request = MergeRequest { attempt: id, contributors, part, recheck: self.needs_recheck };
            outbox.send([merger], Message::MergeRequest { preliminary: preliminary.clone(), request });
        }
        let is_local = parts.keys().all(|&merger| config.is_region_member(merger));
        let round_trip_us = if is_local { 0 } else { 2 * timeouts.delay_us };
        self.attempts.drain(..self.attempts.len().saturating_sub(MAX_ATTEMPT_COUNT - 1));
        self.attempts.push(Attempt {
            id,
            contributors,
            parts: parts.into_iter().map(|(merger, part)| (merger, (part, None))).collect(),
            is_rechecked: self.needs_recheck,
            is_reliable,
            risk,
            refusing_merger: None,
            started_at_us: context.now.monotonic_us,
            is_local,
            is_expired: false,
            timeout_at_us: outbox
                .timers
                .start(round_trip_us + timeouts.pull_us * u64::from(1 + self.attempt_count.min(8))),
        });
    }

    /// Returns the full certificate once it is complete.
    pub fn poll(
        &mut self,
        status: BlockStatus<'_>,
        verifier: &Verifier,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<Verified<FullProof>> {
        let preliminary = status.preliminary?;
        if let Some(proof) = self.finish_attempt(preliminary, verifier, context, outbox) {
            return Some(proof);
        }
        self.expire_attempts(status, outbox);
        if status.allows_retry || self.attempt_count == 0 {
            self.try_start((preliminary, status), context, outbox);
        }
        None
    }

    /// Adds and verifies the sums of a complete attempt.
    fn finish_attempt(
        &mut self,
        preliminary: &Verified<Certificate>,
        verifier: &Verifier,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<Verified<FullProof>> {
        let is_complete = |attempt: &Attempt| attempt.parts.values().all(|(_, sum)| sum.is_some());
        let index = self.attempts.iter().rposition(is_complete)?;
        let Attempt { contributors, parts, is_rechecked, is_expired, .. } =
            std::mem::take(&mut self.attempts).swap_remove(index);
        let sums = Vec::from_iter(parts.values().filter_map(|(_, sum)| *sum));
        let full = verifier
            .add_signatures(&sums)
            .map(|signature| FullCertificate { contributors: contributors.clone(), signature });
        if let Some(proof) = full.and_then(|full| verifier.verify_full(preliminary, full)) {
            for &merger in parts.keys() {
                if !is_expired && context.failures.contains(merger, Failure::Late) {
                    outbox.report_recovery(merger, Failure::Late);
                }
            }
            return Some(proof);
        }
        if is_rechecked {
            let sums = parts.into_iter().zip(sums).map(|((merger, (part, _)), sum)| (merger, part, sum));
            (self.audit, self.is_auditing) = (Some(Task::Audit { contributors, sums: sums.collect() }), true);
        }
        (self.needs_recheck, self.is_changed) = (true, true);
        None
    }

    /// Lets another attempt start if the latest one is refused or overdue.
    fn expire_attempts(&mut self, status: BlockStatus<'_>, outbox: &mut Outbox) {
        let Some(attempt) = self.attempts.last().filter(|attempt| !attempt.is_expired) else { return };
        let is_overdue = status.allows_retry && outbox.timers.poll(attempt.timeout_at_us);
        let overdue = attempt.parts.iter().filter(|(_, (_, sum))| is_overdue && sum.is_none());
        let failed: Vec<_> = overdue.map(|(&merger, _)| merger).chain(attempt.refusing_merger).collect();
        if !failed.is_empty() {
            self.attempts.iter_mut().for_each(|attempt| attempt.is_expired = true);
            self.is_changed = true;
        }
        for merger in failed {
            *self.failure_counts.entry(merger).or_default() += 1;
            outbox.report_failure(merger, Failure::Late);
        }
    }
}
