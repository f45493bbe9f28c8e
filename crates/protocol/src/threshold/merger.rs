//! Holds mirrored shares of one block, and computes partial sums for coordinators.
//!
//! A mirrored share is trusted until a certificate fails to verify, unless its checker is suspected.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tiercert_consensus::BlockId;
use tiercert_crypto::CheckedShare;
use tiercert_types::{Bitmap, Signature, ValidatorIndex};

use crate::{
    job::Task,
    message::{MergeRequest, Message, ShareRoute},
    overlay::{
        backoff::{Backoff, RetryKind},
        context::{COLLECTOR_COUNT, Context},
        outbox::Outbox,
        roles::Roles,
    },
};

/// With more mergers, one that fails never leaves all shares at another.
const SMALL_MERGER_COUNT: usize = 3;
/// From this repetition on, the report also goes to fallback coordinators.
const FALLBACK_ATTEMPT: u32 = 4;

struct MirroredShare {
    /// Its checker, or the merger that relayed it.
    sender: ValidatorIndex,
    is_relayed: bool,
    share: CheckedShare,
    is_verified: bool,
    /// Whether it is reported and merged before it is verified.
    is_trusted: bool,
}

pub struct Merger {
    block_id: BlockId,
    /// For each owner, at most one entry per sender, so that a forged share never displaces the real one.
    shares: BTreeMap<ValidatorIndex, Vec<MirroredShare>>,
    /// The owners whose share was passed on, each before and after a failure.
    relayed: BTreeSet<(ValidatorIndex, bool)>,
    is_changed: bool,
    /// The validators to which this merger has reported. No other may request a merge.
    coordinators: BTreeSet<ValidatorIndex>,
    /// The latest request of each coordinator, in order of arrival.
    requests: VecDeque<(ValidatorIndex, MergeRequest)>,

    reported_at_us: u64,
    report_retry: Option<Backoff>,
}

impl Merger {
    pub fn new(block_id: BlockId) -> Self {
        let (shares, relayed, coordinators, requests) = Default::default();
        Self {
            block_id,
            shares,
            relayed,
            reported_at_us: 0,
            is_changed: false,
            coordinators,
            requests,
            report_retry: None,
        }
    }

    fn get_usable(&self, owner: ValidatorIndex) -> Option<&MirroredShare> {
        self.shares
            .get(&owner)?
            .iter()
            .filter(|entry| entry.is_trusted)
            .min_by_key(|entry| !entry.is_verified)
    }

    fn insert(&mut self, owner: ValidatorIndex, entry: MirroredShare) {
        self.is_changed |= entry.is_trusted && self.get_usable(owner).is_none();
        let entries = self.shares.entry(owner).or_default();
        if entries.iter().all(|other| other.sender != entry.sender && !other.is_verified) {
            entries.push(entry);
        }
    }

    /// The owners of `shares` are of one shard.
    pub fn handle_shares(
        &mut self,
        (sender, route): (ValidatorIndex, ShareRoute),
        shares: Vec<(ValidatorIndex, CheckedShare)>,
        roles: &Roles,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let (is_trusted, is_relayed) = (!context.failures.is_suspected(sender), route == ShareRoute::Relayed);
        if is_relayed && roles.get_merger_rank(sender).is_none() {
            return;
        }
        if is_trusted {
            self.relay_shares((sender, route), &shares, roles, context, outbox);
        }
        for (owner, share) in shares {
            self.insert(owner, MirroredShare { sender, is_relayed, share, is_verified: false, is_trusted });
        }
    }

    /// Passes shares on along a detour. After a failure it also passes on those of its own region, because their
    /// checker has no open connection to the mergers that are left.
    fn relay_shares(
        &mut self,
        (sender, route): (ValidatorIndex, ShareRoute),
        shares: &[(ValidatorIndex, CheckedShare)],
        roles: &Roles,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let config = context.config.clone();
        let Some(((first_owner, _), rank)) = shares.first().zip(roles.get_merger_rank(config.index)) else {
            return;
        };
        let origin = config.topology.get_region(*first_owner);
        let is_rerouted = route == ShareRoute::Hedged || context.failures.has_mass_failure();
        let is_destination = |region: &usize| match origin == config.region {
            true => *region != origin && is_rerouted,
            false => context.delays.find_transit(origin, *region) == Some(config.region),
        };
        let regions = (0..roles.regions.len()).filter(is_destination);
        let mergers: Vec<_> =
            regions.flat_map(|region| context.select(&roles.regions[region].mergers, rank, 1)).collect();
        if config.topology.get_region(sender) != origin
            || config.topology.is_merge_global
            || mergers.is_empty()
        {
            return;
        }
        let new = shares.iter().filter(|(owner, _)| self.relayed.insert((*owner, is_rerouted)));
        let shares: Vec<_> = new.cloned().collect();
        if !shares.is_empty() {
            outbox.send(
                mergers,
                Message::CheckedShares { block_id: self.block_id, shares, route: ShareRoute::Relayed },
            );
        }
    }

    /// Adds shares that this validator, `checker`, checked itself.
    pub fn insert_checked(&mut self, checker: ValidatorIndex, shares: Vec<(ValidatorIndex, CheckedShare)>) {
        for (owner, share) in shares {
            self.shares.remove(&owner);
            self.insert(
                owner,
                MirroredShare {
                    sender: checker,
                    is_relayed: false,
                    share,
                    is_verified: true,
                    is_trusted: true,
                },
            );
        }
    }

    pub fn handle_request(
        &mut self,
        coordinator: ValidatorIndex,
        request: MergeRequest,
        _context: &Context,
        _outbox: &mut Outbox,
    ) {
        if self.coordinators.contains(&coordinator) {
            self.requests.retain(|(other, _)| *other != coordinator);
            self.requests.push_back((coordinator, request));
        }
    }

    pub fn take_task(&mut self, context: &Context, outbox: &mut Outbox) -> Option<Task> {
        while let Some((coordinator, request)) = self.requests.pop_front() {
            let entries: Option<Vec<_>> =
                request.part.iter_validators().map(|owner| Some((owner, self.get_usable(owner)?))).collect();
            let Some(mut entries) = entries else {
                self.is_changed = true;
                self.refuse_request(coordinator, request.attempt, context, outbox);
                continue;
            };
            let needs_recheck = request.recheck && entries.iter().any(|(_, entry)| !entry.is_verified);
            entries.retain(|(_, entry)| !(needs_recheck && entry.is_verified));
            let shares = entries.into_iter().map(|(owner, entry)| (owner, entry.share.clone())).collect();
            if needs_recheck {
                self.requests.push_front((coordinator, request));
                return Some(Task::Recheck { shares });
            }
            let MergeRequest { attempt, contributors, .. } = request;
            return Some(Task::Merge { coordinator, attempt, contributors, shares });
        }
        let untrusted =
            self.shares.iter().filter(|(_, entries)| entries.iter().all(|entry| !entry.is_trusted));
        let shares: Vec<_> =
            untrusted.filter_map(|(&owner, entries)| Some((owner, entries.first()?.share.clone()))).collect();
        (!shares.is_empty()).then_some(Task::Recheck { shares })
    }

    pub fn handle_rechecked(
        &mut self,
        results: Vec<(ValidatorIndex, CheckedShare, bool)>,
        _context: &Context,
        outbox: &mut Outbox,
    ) {
        for (owner, share, is_valid) in results {
            let entries = self.shares.entry(owner).or_default();
            for entry in entries.iter_mut().filter(|entry| entry.share == share) {
                self.is_changed |= !(is_valid && entry.is_trusted);
                (entry.is_verified, entry.is_trusted) = (is_valid, is_valid);
                match (is_valid, entry.is_relayed) {
                    (true, _) => {}
                    (false, true) => outbox.suspect(entry.sender),
                    (false, false) => outbox.blame_relay(entry.sender),
                }
            }
            entries.retain(|entry| is_valid || entry.share != share);
        }
    }

    pub fn handle_merged(
        &mut self,
        coordinator: ValidatorIndex,
        attempt: u32,
        sum: Option<Signature>,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        if sum.is_some() {
            return outbox.send([coordinator], Message::PartialSum { block_id: self.block_id, attempt, sum });
        }
        // Some share is not even a point. Verifying all of them finds its checker.
        self.shares.values_mut().flatten().for_each(|entry| entry.is_trusted = entry.is_verified);
        self.refuse_request(coordinator, attempt, context, outbox);
    }

    fn refuse_request(
        &mut self,
        coordinator: ValidatorIndex,
        attempt: u32,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        self.send_report(vec![coordinator], context, outbox);
        outbox.send([coordinator], Message::PartialSum { block_id: self.block_id, attempt, sum: None });
    }

    fn send_report(&mut self, coordinators: Vec<ValidatorIndex>, context: &Context, outbox: &mut Outbox) {
        let owners = self.shares.keys().copied().filter(|&owner| self.get_usable(owner).is_some());
        let owners = Bitmap::from_indices(context.config.validator_count, owners);
        self.coordinators.extend(&coordinators);
        self.reported_at_us = context.now.monotonic_us;
        outbox.send(coordinators, Message::HeldShares { block_id: self.block_id, owners });
    }

    /// Tells the coordinators what is held after each change, and ever more coordinators on a timer.
    pub fn report(&mut self, allows_retry: bool, roles: &Roles, context: &Context, outbox: &mut Outbox) {
        if self.shares.is_empty() {
            return;
        }
        if allows_retry {
            let first_retry = Backoff::repeating_at(
                self.reported_at_us,
                context.get_deadline_us(context.timeouts.hedge_us),
            );
            let retry = self.report_retry.get_or_insert(first_retry);
            self.is_changed |= context.poll_retry(retry, RetryKind::Report, &mut outbox.timers).is_some();
        }
        if !std::mem::take(&mut self.is_changed) {
            return;
        }
        let attempt = self.report_retry.map_or(0, |retry| retry.get_attempt_count() - 1);
        let (config, health) = (&context.config, &context.failures);
        let regions = roles.iter_served_regions(config.index);
        let mut coordinators: Vec<_> = regions
            .flat_map(|region| {
                context.select_with_avoided(&region.aggregators, 0, config.topology.redundancy)
            })
            .collect();
        // A small region that has lost a merger may be unable to split the merge, so all mergers offer theirs.
        for region in roles.regions.iter().filter(|region| region.mergers.len() <= SMALL_MERGER_COUNT) {
            if attempt > 0
                || health.has_mass_failure()
                || region.mergers.iter().any(|&merger| health.is_avoided(merger))
            {
                coordinators.extend(&region.aggregators);
            }
        }
        if attempt > 0 || coordinators.iter().all(|&peer| health.is_unreachable(peer)) {
            coordinators.extend(&roles.regions[config.region].aggregators);
        }
        if attempt >= FALLBACK_ATTEMPT {
            coordinators.extend(context.select_fallback_peers(COLLECTOR_COUNT));
        }
        self.send_report(coordinators, context, outbox);
    }
}
