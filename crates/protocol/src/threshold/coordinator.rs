//! Fixes a set of exactly t contributors for one block, and adds the mergers' partial sums.
//!
//! If the result does not verify, the next attempt has the mergers verify their inputs. If that one fails
//! too, a merger is faulty, and the partial sums are audited against the share keys. Failed mergers, and
//! validators without that role, are used only for shares that no reliable merger holds.

use std::collections::BTreeMap;

use tiercert_consensus::Verified;
use tiercert_types::{Bitmap, Certificate, FullCertificate, Signature, ValidatorIndex};

use super::session::BlockStatus;
use crate::{
    job::Task,
    keys::Verifier,
    message::{FullProof, MergeRequest, Message},
    overlay::{
        backoff::Backoff,
        context::Context,
        failures::Failure,
        outbox::Outbox,
        roles::{LARGE_SET_SIZE, Roles},
    },
};

struct Attempt {
    /// Follows the wall clock, so that a late answer to an earlier start of this validator matches no attempt.
    id: u32,
    contributors: Bitmap,
    parts: BTreeMap<ValidatorIndex, (Bitmap, Option<Signature>)>,
    is_rechecked: bool,
    is_reliable: bool,
    refusing_merger: Option<ValidatorIndex>,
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
        let Some(attempt) = self.attempt.as_mut().filter(|attempt| attempt.id == attempt_id) else {
            return;
        };
        if let Some((_, stored @ None)) = attempt.parts.get_mut(&merger) {
            *stored = sum;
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
            let tier = (
                self.failure_counts.get(&merger).copied().unwrap_or(0),
                context.failures.get_failure(merger),
                !(config.topology.is_merge_global && roles.get_merger_rank(merger).is_some()
                    || roles.regions[config.region].mergers.contains(&merger)),
            );
            if !is_reliable || tier == (0, None, false) {
                // The wait for a distant substitute outlasts the block, so a false report of one is never noticed.
                let is_distant = tier.2 && config.topology.get_region(merger) != config.region;
                tiers.entry((tier.0, is_distant, tier)).or_default().push((merger, owners.iter(), 0));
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

    /// An attempt with reliable mergers starts at once, and replaces one with others. Those wait a moment, since the
    /// shares of reliable mergers may yet arrive.
    fn try_start(
        &mut self,
        (preliminary, status): (&Verified<Certificate>, BlockStatus<'_>),
        context: &Context,
        outbox: &mut Outbox,
    ) {
        if self.is_auditing
            || self.held_shares.is_empty()
            || self.attempt.as_ref().is_some_and(|attempt| attempt.is_reliable)
        {
            return;
        }
        let (config, timeouts, roles) = (&context.config, &context.timeouts, context.get_roles(status.view));
        let is_changed = std::mem::take(&mut self.is_changed);
        let mut assignment = is_changed.then(|| self.assign_parts(true, &roles, context)).flatten();
        let is_reliable = assignment.is_some();
        if !is_reliable && self.attempt.is_none() {
            if is_changed && self.backoff.is_none() && self.assign_parts(false, &roles, context).is_some() {
                self.backoff = Some(Backoff::starting_at(context.get_deadline_us(timeouts.local_us)));
            }
            if self
                .backoff
                .as_mut()
                .is_some_and(|backoff| backoff.poll(timeouts.local_us, &mut outbox.timers).is_some())
            {
                assignment = self.assign_parts(false, &roles, context);
            }
        }
        let Some((contributors, parts)) = assignment else { return };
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
            is_reliable,
            refusing_merger: None,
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
        verifier: &Verifier,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<Verified<FullProof>> {
        let preliminary = status.preliminary?;
        if let Some(proof) = self.finish_attempt((preliminary, status), verifier, context, outbox) {
            return Some(proof);
        }
        if status.allows_retry || self.attempt_count == 0 {
            self.try_start((preliminary, status), context, outbox);
        }
        None
    }

    /// Ends the present attempt if it is complete, refused or overdue.
    fn finish_attempt(
        &mut self,
        (preliminary, status): (&Verified<Certificate>, BlockStatus<'_>),
        verifier: &Verifier,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<Verified<FullProof>> {
        let attempt = self.attempt.take()?;
        let sums: Option<Vec<_>> = attempt.parts.values().map(|(_, sum)| *sum).collect();
        if let Some(sums) = sums {
            let contributors = attempt.contributors;
            let full = verifier
                .add_signatures(&sums)
                .map(|signature| FullCertificate { contributors: contributors.clone(), signature });
            if let Some(proof) = full.and_then(|full| verifier.verify_full(preliminary, full)) {
                for &merger in
                    attempt.parts.keys().filter(|&&merger| context.failures.contains(merger, Failure::Late))
                {
                    outbox.report_recovery(merger, Failure::Late);
                }
                return Some(proof);
            }
            if attempt.is_rechecked {
                let sums =
                    attempt.parts.into_iter().zip(sums).map(|((merger, (part, _)), sum)| (merger, part, sum));
                (self.audit, self.is_auditing) =
                    (Some(Task::Audit { contributors, sums: sums.collect() }), true);
            }
            self.needs_recheck = true;
        } else {
            let is_overdue = status.allows_retry && outbox.timers.poll(attempt.timeout_at_us);
            let overdue = attempt.parts.iter().filter(|(_, (_, sum))| is_overdue && sum.is_none());
            let failed: Vec<_> = overdue.map(|(&merger, _)| merger).chain(attempt.refusing_merger).collect();
            if failed.is_empty() {
                self.attempt = Some(attempt);
                return None;
            }
            for merger in failed {
                *self.failure_counts.entry(merger).or_default() += 1;
                outbox.report_failure(merger, Failure::Late);
            }
        }
        self.is_changed = true;
        None
    }
}
