//! Fixes a set of exactly t contributors for one block, and adds the mergers' partial sums.
//!
//! If the result does not verify, the next attempt has the mergers verify their inputs. If that one fails
//! too, a merger is faulty, and the partial sums are audited against the share keys. Faulty and silent mergers
//! are used only for shares that nobody else holds.

use std::collections::BTreeMap;

use tiercert_consensus::Verified;
use tiercert_types::{Bitmap, Certificate, FullCertificate, Signature, ValidatorIndex};

use super::session::BlockStatus;
use crate::{
    job::Task,
    keys::Verifier,
    message::{FullProof, MergeRequest, Message},
    overlay::{
        context::Context,
        outbox::Outbox,
        roles::{LARGE_SET_SIZE, Roles},
    },
};

/// This many attempts follow each other without a pause.
const IMMEDIATE_ATTEMPTS: u32 = 4;

struct Attempt {
    /// Follows the wall clock, so that a late answer to an earlier start of this validator matches no attempt.
    id: u32,
    contributors: Bitmap,
    parts: BTreeMap<ValidatorIndex, (Bitmap, Option<Signature>)>,
    is_rechecked: bool,
    is_refused: bool,
    started_at_us: u64,
    is_local: bool,
    timeout_at_us: u64,
}

#[derive(Default)]
pub struct Coordinator {
    /// The owners of the shares that each merger holds.
    held_shares: BTreeMap<ValidatorIndex, Bitmap>,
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

/// The position of this validator among the aggregators of its region that run.
fn get_rank(roles: &Roles, context: &Context) -> Option<usize> {
    let config = &context.config;
    let aggregators = roles.regions[config.region].aggregators.iter();
    aggregators
        .filter(|&&peer| peer == config.index || !context.failures.is_avoided(peer))
        .position(|&peer| peer == config.index)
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
        let Some(attempt) = self.attempt.as_mut().filter(|attempt| attempt.id == attempt_id) else {
            return;
        };
        if let Some((_, stored @ None)) = attempt.parts.get_mut(&merger) {
            *stored = sum;
            if sum.is_none() {
                attempt.is_refused = true;
                *self.failure_counts.entry(merger).or_default() += 1;
            }
        }
        // The sums that have arrived show how long a merge takes at present.
        let sum_count = attempt.parts.values().filter(|(_, sum)| sum.is_some()).count();
        if attempt.is_local && 3 * sum_count >= 2 * attempt.parts.len() {
            let elapsed_us = context.now.monotonic_us - attempt.started_at_us;
            let deadline_us = context.get_deadline_us(context.timeouts.local_us.max(3 * elapsed_us));
            attempt.timeout_at_us = attempt.timeout_at_us.min(deadline_us);
        }
    }

    pub fn take_task(&mut self) -> Option<Task> {
        self.audit.take()
    }

    pub fn handle_audited(
        &mut self,
        faulty_mergers: Vec<ValidatorIndex>,
        _context: &Context,
        outbox: &mut Outbox,
    ) {
        self.is_auditing = false;
        for merger in faulty_mergers {
            outbox.blame_relay(merger);
            *self.failure_counts.entry(merger).or_default() += 2;
        }
    }

    /// Assigns t shares to the mergers in turn, exhausting the more reliable mergers first.
    fn assign_parts(
        &self,
        skips_suspected: bool,
        roles: &Roles,
        context: &Context,
    ) -> Option<(Bitmap, BTreeMap<ValidatorIndex, Bitmap>)> {
        let config = &context.config;
        let (validator_count, threshold) = (config.validator_count, config.threshold);
        let max_part_size =
            if validator_count >= LARGE_SET_SIZE { threshold / 4 } else { (threshold - 1).max(1) };
        let mut tiers = BTreeMap::<_, Vec<_>>::new();
        let mut available = Bitmap::new(validator_count);
        for (&merger, owners) in &self.held_shares {
            let is_suspected = context.failures.is_suspected(merger);
            if !(skips_suspected && is_suspected) {
                let is_designated = roles.regions[config.region].mergers.contains(&merger);
                let failure_count = self.failure_counts.get(&merger).copied().unwrap_or(0);
                tiers
                    .entry((failure_count, is_suspected, context.failures.is_late(merger), !is_designated))
                    .or_default()
                    .push((merger, owners.iter(), 0));
                available.union_with(owners);
            }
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

    fn try_start(
        &mut self,
        preliminary: &Verified<Certificate>,
        roles: &Roles,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        if self.is_auditing
            || !self.is_changed
            || self.start_at_us.is_some_and(|start_at_us| !outbox.timers.poll(start_at_us))
        {
            return;
        }
        let reliable = self.assign_parts(true, roles, context);
        let is_reliable = reliable.is_some();
        let Some((contributors, parts)) = reliable.or_else(|| self.assign_parts(false, roles, context))
        else {
            self.is_changed = false;
            return;
        };
        // Standby coordinators leave the first one time to finish. Shares of reliable mergers may yet arrive.
        let (config, timeouts) = (context.config.clone(), context.timeouts);
        let rank = get_rank(roles, context).unwrap_or(0) as u64;
        let delay_us = rank * timeouts.pull_us + if is_reliable { 0 } else { timeouts.delay_us / 4 };
        if delay_us > 0 && self.start_at_us.is_none() {
            self.start_at_us = Some(outbox.timers.start(delay_us));
            return;
        }
        // The coordinators before this one have had their time, so the next blocks need not wait for them.
        if self.attempt_count == 0 && rank > 0 {
            let earlier =
                roles.regions[config.region].aggregators.iter().take_while(|&&peer| peer != config.index);
            earlier.for_each(|&peer| outbox.report_late(peer));
        }
        self.attempt_count += 1;
        let id = (context.now.wall_us as u32).wrapping_add(self.attempt_count);
        for (&merger, part) in &parts {
            let (contributors, part) = (contributors.clone(), part.clone());
            let request = MergeRequest { attempt: id, contributors, part, recheck: self.needs_recheck };
            outbox.send([merger], Message::MergeRequest { preliminary: preliminary.clone(), request });
        }
        let is_local = parts.keys().all(|&merger| config.topology.get_region(merger) == config.region);
        let round_trip_us = if is_local { 0 } else { 2 * timeouts.delay_us };
        self.attempt = Some(Attempt {
            id,
            contributors,
            parts: parts.into_iter().map(|(merger, part)| (merger, (part, None))).collect(),
            is_rechecked: self.needs_recheck,
            is_refused: false,
            started_at_us: context.now.monotonic_us,
            is_local,
            timeout_at_us: outbox
                .timers
                .start(round_trip_us + timeouts.pull_us * u64::from(1 + self.attempt_count.min(8))),
        });
    }

    /// Returns the full certificate once it is complete.
    pub fn poll(
        &mut self,
        status: BlockStatus<'_>,
        roles: &Roles,
        verifier: &Verifier,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<Verified<FullProof>> {
        let preliminary = status.preliminary?;
        let Some(attempt) = self.attempt.take() else {
            let is_first = self.attempt_count == 0 && get_rank(roles, context) == Some(0);
            if status.allows_retry || is_first {
                self.try_start(preliminary, roles, context, outbox);
            }
            return None;
        };
        let sums: Option<Vec<_>> = attempt.parts.values().map(|(_, sum)| *sum).collect();
        if let Some(sums) = sums {
            let contributors = attempt.contributors;
            let full = verifier
                .add_signatures(&sums)
                .map(|signature| FullCertificate { contributors: contributors.clone(), signature });
            if let Some(proof) = full.and_then(|full| verifier.verify_full(preliminary, full)) {
                return Some(proof);
            }
            if attempt.is_rechecked {
                let sums =
                    attempt.parts.into_iter().zip(sums).map(|((merger, (part, _)), sum)| (merger, part, sum));
                (self.audit, self.is_auditing) =
                    (Some(Task::Audit { contributors, sums: sums.collect() }), true);
            }
            self.needs_recheck = true;
        } else if !attempt.is_refused {
            if !status.allows_retry || !outbox.timers.poll(attempt.timeout_at_us) {
                self.attempt = Some(attempt);
                return None;
            }
            for (&merger, _) in attempt.parts.iter().filter(|(_, (_, sum))| sum.is_none()) {
                *self.failure_counts.entry(merger).or_default() += 1;
                outbox.report_late(merger);
            }
        }
        let pause_us = if self.attempt_count < IMMEDIATE_ATTEMPTS { 0 } else { context.timeouts.delay_us };
        (self.start_at_us, self.is_changed) = (Some(outbox.timers.start(pause_us)), true);
        None
    }
}
