//! Holds mirrored shares of one block, and computes partial sums for coordinators.
//!
//! A mirrored share is trusted until a certificate fails to verify, or its checker has lied before.

use std::collections::{BTreeMap, BTreeSet};

use tiercert_crypto::CheckedShare;
use tiercert_types::{Bitmap, Signature, ValidatorIndex};

use super::job::{Job, Task};
use crate::{
    MergeRequest, Message, Subject, ballots::COLLECTOR_COUNT, context::Context, overlay::roles::Roles,
};

/// With more mergers, one that fails never leaves all shares at another.
const SMALL_MERGER_COUNT: usize = 3;

struct Copy {
    checker: ValidatorIndex,
    share: CheckedShare,
    is_verified: bool,
    /// Whether it is reported and merged before it is verified.
    is_trusted: bool,
}

#[derive(Default)]
pub struct Merger {
    /// For each owner, at most one copy per checker, so that a forged copy never displaces the real one.
    copies: BTreeMap<ValidatorIndex, Vec<Copy>>,
    is_changed: bool,
    requests: BTreeMap<ValidatorIndex, MergeRequest>,
    served: BTreeSet<ValidatorIndex>,
    report_at_us: Option<u64>,
    hedge_count: u32,
}

impl Merger {
    fn get_usable(&self, owner: ValidatorIndex) -> Option<&Copy> {
        self.copies.get(&owner)?.iter().filter(|copy| copy.is_trusted).min_by_key(|copy| !copy.is_verified)
    }

    fn insert(&mut self, owner: ValidatorIndex, copy: Copy) {
        self.is_changed |= copy.is_trusted && self.get_usable(owner).is_none();
        let copies = self.copies.entry(owner).or_default();
        if copies.iter().all(|other| other.checker != copy.checker && !other.is_verified) {
            copies.push(copy);
        }
    }

    pub fn handle_shares(
        &mut self,
        context: &Context,
        checker: ValidatorIndex,
        shares: Vec<(ValidatorIndex, CheckedShare)>,
    ) {
        let members = &context.topology.shards[context.topology.get_shard(checker)].members;
        let is_trusted = !context.is_suspected(checker);
        for (owner, share) in shares {
            if members.contains(&owner) && share.0.len() == context.genesis.share_width {
                self.insert(owner, Copy { checker, share, is_verified: false, is_trusted });
            }
        }
    }

    /// Adds shares that this validator checked itself.
    pub fn insert_checked(&mut self, context: &Context, shares: Vec<(ValidatorIndex, CheckedShare)>) {
        for (owner, share) in shares {
            self.copies.remove(&owner);
            self.insert(owner, Copy { checker: context.index, share, is_verified: true, is_trusted: true });
        }
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        coordinator: ValidatorIndex,
        request: MergeRequest,
    ) {
        let is_valid = request.contributors.is_valid_for(context.topology.validator_count)
            && request.contributors.count() == context.genesis.threshold
            && request.part.is_subset(&request.contributors);
        if is_valid && (self.served.insert(coordinator) || context.admit_request(coordinator)) {
            self.requests.insert(coordinator, request);
        }
    }

    pub fn take_job(&mut self, context: &mut Context, subject: Subject) -> Option<Job> {
        while let Some((coordinator, request)) = self.requests.pop_first() {
            let copies: Option<Vec<_>> =
                request.part.iter_validators().map(|owner| Some((owner, self.get_usable(owner)?))).collect();
            let Some(mut copies) = copies else {
                self.is_changed = true;
                self.send_holdings(context, subject, vec![coordinator]);
                context.send(
                    [coordinator],
                    Message::PartialSum { subject, attempt: request.attempt, sum: None },
                );
                continue;
            };
            let needs_recheck = request.recheck && copies.iter().any(|(_, copy)| !copy.is_verified);
            copies.retain(|(_, copy)| !(needs_recheck && copy.is_verified));
            let shares = copies.into_iter().map(|(owner, copy)| (owner, copy.share.clone())).collect();
            if needs_recheck {
                self.requests.insert(coordinator, request);
                return Some(Job { subject, task: Task::Recheck { shares } });
            }
            let MergeRequest { attempt, contributors, .. } = request;
            return Some(Job { subject, task: Task::Merge { coordinator, attempt, contributors, shares } });
        }
        let untrusted = self.copies.iter().filter(|(_, copies)| copies.iter().all(|copy| !copy.is_trusted));
        let shares: Vec<_> =
            untrusted.filter_map(|(&owner, copies)| Some((owner, copies.first()?.share.clone()))).collect();
        (!shares.is_empty()).then_some(Job { subject, task: Task::Recheck { shares } })
    }

    pub fn handle_rechecked(
        &mut self,
        context: &mut Context,
        verdicts: Vec<(ValidatorIndex, CheckedShare, bool)>,
    ) {
        for (owner, share, is_valid) in verdicts {
            let copies = self.copies.entry(owner).or_default();
            for copy in copies.iter_mut().filter(|copy| copy.share == share) {
                self.is_changed |= !(is_valid && copy.is_trusted);
                (copy.is_verified, copy.is_trusted) = (is_valid, is_valid);
                if !is_valid {
                    context.blame_relay(copy.checker);
                }
            }
            copies.retain(|copy| is_valid || copy.share != share);
        }
    }

    pub fn handle_merged(
        &mut self,
        context: &mut Context,
        subject: Subject,
        coordinator: ValidatorIndex,
        attempt: u32,
        sum: Option<Signature>,
    ) {
        if sum.is_none() {
            // Some copy is not even a point. Verifying all of them finds its checker.
            self.copies.values_mut().flatten().for_each(|copy| copy.is_trusted = copy.is_verified);
            self.send_holdings(context, subject, vec![coordinator]);
        }
        context.send([coordinator], Message::PartialSum { subject, attempt, sum });
    }

    fn send_holdings(&self, context: &mut Context, subject: Subject, coordinators: Vec<ValidatorIndex>) {
        let owners = self.copies.keys().copied().filter(|&owner| self.get_usable(owner).is_some());
        let owners = Bitmap::from_indices(context.topology.validator_count, owners);
        context.send(coordinators, Message::Holdings { subject, owners });
    }

    /// Tells the coordinators what is held after each change, and ever more coordinators on a timer.
    pub fn report(&mut self, context: &mut Context, subject: Subject, roles: &Roles, may_hedge: bool) {
        if self.copies.is_empty() {
            return;
        }
        if may_hedge {
            let report_at_us =
                *self.report_at_us.get_or_insert(context.now.monotonic_us + context.timeouts.hedge_us);
            if context.is_due(report_at_us) {
                self.report_at_us = Some(context.start_timer(context.timeouts.hedge_us));
                (self.is_changed, self.hedge_count) = (true, self.hedge_count + 1);
            }
        }
        if !std::mem::take(&mut self.is_changed) {
            return;
        }
        let mut coordinators = roles.get_coordinators(context.index);
        // A small region that has lost a merger may be unable to split the merge, so all mergers offer theirs.
        for region in roles.regions.iter().filter(|region| region.mergers.len() <= SMALL_MERGER_COUNT) {
            if self.hedge_count > 0
                || context.prefers_signers()
                || region.mergers.iter().any(|&merger| context.is_avoided(merger))
            {
                coordinators.extend(&region.aggregators);
            }
        }
        let aggregators = &roles.regions[context.get_region()].aggregators;
        if self.hedge_count > 0 || coordinators.iter().all(|&peer| context.unreachable.contains(peer)) {
            coordinators.extend(aggregators);
        }
        if self.hedge_count > 3 {
            coordinators.extend(context.get_fallback_peers(COLLECTOR_COUNT));
        }
        self.send_holdings(context, subject, coordinators);
    }
}
