//! Holds mirrored shares of one block, and computes partial sums for coordinators.
//!
//! A mirrored share is trusted until a certificate fails to verify, unless its checker is suspected.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tiercert_consensus::BlockId;
use tiercert_crypto::CheckedShare;
use tiercert_types::{Bitmap, Signature, ValidatorIndex};

use super::{history::Requester, repetition::WorkerLoad, session::BlockStatus};
use crate::{
    job::Task,
    message::{MergeRequest, Message, ShareRoute},
    overlay::{
        context::{COLLECTOR_COUNT, Context},
        outbox::Outbox,
        routes::Route,
        transmission::Transmission,
    },
};

/// From this repetition on, the report also goes to fallback coordinators.
const FALLBACK_ATTEMPT: u32 = 4;
/// From this repetition on, a regular coordinator that has requested a sum is assumed not to complete its merge.
const FAILED_ATTEMPT: u32 = 2;

struct MirroredShare {
    /// Its checker, or the merger that relayed it.
    sender: ValidatorIndex,
    is_relayed: bool,
    share: CheckedShare,
    is_verified: bool,
    /// Whether it is reported and merged before it is verified.
    is_trusted: bool,
}

struct QueuedRequest {
    coordinator: ValidatorIndex,
    request: MergeRequest,
    /// Whether it is that coordinator's first one for the block.
    is_first: bool,
    is_regular: bool,
}

pub struct Merger {
    block_id: BlockId,
    /// For each owner, at most one entry per sender, so that a forged share never displaces the real one.
    shares: BTreeMap<ValidatorIndex, Vec<MirroredShare>>,
    /// The owners whose share was passed on.
    relayed: BTreeSet<ValidatorIndex>,
    is_changed: bool,
    /// The validators to which this merger has reported. No other may request a merge.
    coordinators: BTreeSet<ValidatorIndex>,
    /// Those of them that the routes selected before any timeout.
    regular_coordinators: BTreeSet<ValidatorIndex>,
    /// Whether one of those has requested a sum before any timeout.
    has_regular_request: bool,
    /// All coordinators that have requested a sum.
    requesters: BTreeSet<ValidatorIndex>,
    /// The last other one that has requested a sum, since the merges of earlier ones have not completed in time.
    substitute: Option<ValidatorIndex>,
    /// The first and the latest request of each coordinator, in order of arrival. Other mergers may defer the latest.
    requests: VecDeque<QueuedRequest>,

    /// The report to each region that this merger serves.
    reports: Vec<(Route, Transmission)>,
}

impl Merger {
    pub fn new(block_id: BlockId) -> Self {
        let (shares, relayed, coordinators, regular_coordinators, requests, reports) = Default::default();
        Self {
            block_id,
            shares,
            relayed,
            is_changed: false,
            coordinators,
            regular_coordinators,
            has_regular_request: false,
            requesters: BTreeSet::new(),
            substitute: None,
            requests,
            reports,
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

        context: &Context,
        outbox: &mut Outbox,
    ) {
        let (is_trusted, is_relayed) = (!context.failures.is_suspected(sender), route == ShareRoute::Relayed);
        // Nobody pays for the check of a relayed share, and the same share also takes the direct link.
        if is_relayed && (!is_trusted || context.get_current_roles().get_merger_rank(sender).is_none()) {
            return;
        }
        if is_trusted && !is_relayed {
            self.relay_shares(sender, &shares, context, outbox);
        }
        for (owner, share) in shares {
            self.insert(owner, MirroredShare { sender, is_relayed, share, is_verified: false, is_trusted });
        }
    }

    /// Passes the shares of `checker` on along a detour. They also take the direct link, so this is not repeated.
    fn relay_shares(
        &mut self,
        checker: ValidatorIndex,
        shares: &[(ValidatorIndex, CheckedShare)],
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let (config, roles) = (&context.config, context.get_current_roles());
        let origin = config.topology.get_region(checker);
        let Some(rank) = roles.get_merger_rank(config.index).filter(|_| origin != config.region) else {
            return;
        };
        let regions = context.delays.iter_destinations(origin);
        let mergers: Vec<_> =
            regions.flat_map(|region| context.select(&roles.regions[region].mergers, rank, 1)).collect();
        let new = shares.iter().filter(|(owner, _)| !mergers.is_empty() && self.relayed.insert(*owner));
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

    pub fn handle_request(&mut self, coordinator: ValidatorIndex, request: MergeRequest) {
        if self.coordinators.contains(&coordinator) {
            let (is_first, is_regular) =
                (self.requesters.insert(coordinator), self.regular_coordinators.contains(&coordinator));
            self.requests.retain(|queued| queued.is_first || queued.coordinator != coordinator);
            self.requests.push_back(QueuedRequest { coordinator, request, is_first, is_regular });
            if !is_regular {
                self.substitute = Some(coordinator);
            } else if self.reports.iter().all(|(_, transmission)| transmission.get_attempt() == 0) {
                self.has_regular_request = true;
            }
        }
    }

    /// A false report makes a regular coordinator request a sum for a merge that it cannot complete. So if both kinds have
    /// requested one, only repeated timeouts show which is needed.
    pub fn get_requester(&self) -> Option<Requester> {
        let has_failed = self.reports.iter().any(|(_, report)| report.get_attempt() >= FAILED_ATTEMPT);
        match (self.has_regular_request, self.substitute) {
            (true, None) if !has_failed => Some(Requester::Regular),
            (true, Some(substitute)) if has_failed => Some(Requester::TentativeSubstitute(substitute)),
            (false, Some(substitute)) => Some(Requester::Substitute(substitute)),
            _ => None,
        }
    }

    /// Returns whether a regular coordinator has requested a sum, or `None` if no coordinator has.
    pub fn is_regular_coordinator_active(&self) -> Option<bool> {
        (!self.requesters.is_empty()).then(|| !self.requesters.is_disjoint(&self.regular_coordinators))
    }

    /// A coordinator's further attempts are repetitions, and so are the requests of others while a regular one merges too.
    pub fn take_task(
        &mut self,
        status: BlockStatus<'_>,
        load: WorkerLoad,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<(Task, bool)> {
        let is_regular_merging = self.regular_coordinators.iter().any(|&coordinator| {
            (status.is_regular_coordinator_active || self.requesters.contains(&coordinator))
                && !context.failures.is_down(coordinator)
        });
        let is_needed = |queued: &QueuedRequest| {
            queued.request.recheck || (queued.is_first && (queued.is_regular || !is_regular_merging))
        };
        if !load.is_contended {
            // The other mergers probably have idle cores too, and so serve the latest request.
            let later = self.requests.iter().filter(|queued| !queued.is_first);
            let superseded = Vec::from_iter(later.map(|queued| queued.coordinator));
            self.requests.retain(|queued| !(queued.is_first && superseded.contains(&queued.coordinator)));
        }
        while let Some(index) =
            self.requests.iter().position(|queued| load.allows_repetition || is_needed(queued))
        {
            let queued = self.requests.remove(index)?;
            let QueuedRequest { coordinator, ref request, .. } = queued;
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
                self.requests.push_front(queued);
                return Some((Task::Recheck { shares }, false));
            }
            let is_repeated = !is_needed(&queued);
            let MergeRequest { attempt, contributors, .. } = queued.request;
            return Some((Task::Merge { coordinator, attempt, contributors, shares }, is_repeated));
        }
        let untrusted =
            self.shares.iter().filter(|(_, entries)| entries.iter().all(|entry| !entry.is_trusted));
        let shares: Vec<_> =
            untrusted.filter_map(|(&owner, entries)| Some((owner, entries.first()?.share.clone()))).collect();
        (!shares.is_empty()).then_some((Task::Recheck { shares }, false))
    }

    pub fn handle_rechecked(
        &mut self,
        results: Vec<(ValidatorIndex, CheckedShare, bool)>,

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

        outbox.send(coordinators, Message::HeldShares { block_id: self.block_id, owners });
    }

    /// Tells the coordinators what is held, after each change. A report causes no check, so it is repeated at every height.
    pub fn report_shares(&mut self, status: BlockStatus<'_>, context: &Context, outbox: &mut Outbox) {
        let is_changed = std::mem::take(&mut self.is_changed);
        if is_changed {
            if self.reports.is_empty() {
                let mut regions = context.get_roles(status.view).list_served_regions(context.config.index);
                regions.extend(regions.is_empty().then_some(context.config.region));
                self.reports.extend(
                    regions
                        .into_iter()
                        .map(|region| (Route::Coordinator { region }, Transmission::default())),
                );
            }
            self.reports.iter_mut().for_each(|(_, transmission)| transmission.mark_changed());
        }
        let mut coordinators = Vec::new();
        for (route, transmission) in &mut self.reports {
            coordinators.extend(transmission.poll(
                (*route, status.view),
                status.preliminary.is_some(),
                context,
                outbox,
            ));
            if transmission.get_attempt() == 0 {
                self.regular_coordinators.extend(transmission.get_recipients());
            }
            if !coordinators.is_empty() && transmission.get_attempt() >= FALLBACK_ATTEMPT {
                coordinators.extend(context.select_fallback_peers(COLLECTOR_COUNT));
            }
        }
        coordinators.extend(status.substitute_coordinator.filter(|substitute| {
            !self.reports.is_empty() && (is_changed || !self.coordinators.contains(substitute))
        }));
        if !coordinators.is_empty() {
            self.send_report(coordinators, context, outbox);
        }
    }
}
