//! Checks the shares of one block that come straight from their owners, and mirrors them to the mergers.

use std::collections::{BTreeMap, BTreeSet};

use tiercert_consensus::BlockId;
use tiercert_crypto::{CheckMethod, CheckedShare, Share};
use tiercert_types::ValidatorIndex;

use super::{repetition::WorkerLoad, session::BlockStatus};
use crate::{
    job::Task,
    message::{Message, ShareRoute},
    overlay::{
        context::Context,
        outbox::Outbox,
        routes::{Route, iter_merger_routes},
        transmission::Transmission,
    },
    time::Timers,
};

/// The valid shares of one group.
#[derive(Default)]
struct Mirror {
    shares: BTreeMap<ValidatorIndex, CheckedShare>,
    transmissions: BTreeMap<Route, Transmission>,
}

pub struct Checker {
    block_id: BlockId,
    method: CheckMethod,
    unchecked: BTreeMap<ValidatorIndex, Share>,
    /// The owners of those that came only after a timeout, and so may be in a check elsewhere.
    hedged_owners: BTreeSet<ValidatorIndex>,
    /// The owners whose share is valid or in a check, and those whose last share was invalid.
    accepted: BTreeSet<ValidatorIndex>,
    rejected: BTreeSet<ValidatorIndex>,
    /// The owners whose share this validator also merges itself.
    direct_owners: BTreeSet<ValidatorIndex>,
    mirrors: BTreeMap<usize, Mirror>,
    check_at_us: Option<u64>,
}

impl Checker {
    pub fn new(block_id: BlockId, method: CheckMethod) -> Self {
        let (unchecked, hedged_owners, accepted, rejected, direct_owners, mirrors) = Default::default();
        Self {
            block_id,
            method,
            unchecked,
            hedged_owners,
            accepted,
            rejected,
            direct_owners,
            mirrors,
            check_at_us: None,
        }
    }

    pub fn handle_share(
        &mut self,
        owner: ValidatorIndex,
        share: Share,
        (attempt, is_direct): (u32, bool),
        context: &Context,
    ) {
        if is_direct {
            self.direct_owners.insert(owner);
        }
        if (is_direct || context.config.is_shard_member(owner)) && !self.accepted.contains(&owner) {
            if self.unchecked.insert(owner, share).is_none() && attempt > 0 {
                self.hedged_owners.insert(owner);
            }
            self.check_at_us.get_or_insert(context.get_deadline_us(2 * context.timeouts.batch_us));
        }
    }

    /// A hedged share is a repetition while an earlier checker of its owner is not known to be down. No share is checked for
    /// a block that its owner may have invented.
    pub fn take_task(
        &mut self,
        status: BlockStatus<'_>,
        load: WorkerLoad,
        context: &Context,
        timers: &mut Timers,
    ) -> Option<(Task, bool)> {
        self.hedged_owners.retain(|&owner| {
            let mut checkers = context.get_current_roles().get_checkers(owner).into_iter();
            checkers.find(|&checker| !context.failures.is_down(checker)) != Some(context.config.index)
        });
        let mut owners = BTreeSet::from_iter(self.unchecked.keys().copied());
        owners.retain(|owner| load.allows_repetition || !self.hedged_owners.contains(owner));
        let (check_at_us, &first_owner) = self.check_at_us.filter(|_| status.is_known).zip(owners.first())?;
        let (topology, roles) = (&context.config.topology, context.get_roles(status.view));
        let is_group_complete = topology.groups[topology.get_group(first_owner)].iter().all(|member| {
            self.unchecked.contains_key(member)
                || self.accepted.contains(member)
                || self.rejected.contains(member)
                || !context.is_expected(*member, &roles)
        });
        if self.method != CheckMethod::Individual && !is_group_complete && !timers.poll(check_at_us) {
            return None;
        }
        let shares = self.unchecked.extract_if(.., |owner, _| owners.contains(owner)).collect();
        let is_repeated = !self.hedged_owners.is_disjoint(&owners);
        self.hedged_owners.retain(|owner| !owners.contains(owner));
        self.accepted.extend(owners);
        self.check_at_us.take_if(|_| self.unchecked.is_empty());
        Some((Task::Check { shares, method: self.method }, is_repeated))
    }

    pub fn handle_checked(&mut self, shares: Vec<(ValidatorIndex, Option<CheckedShare>)>, context: &Context) {
        for (owner, share) in shares {
            if let Some(share) = share {
                let mirror = self.mirrors.entry(context.config.topology.get_group(owner)).or_default();
                mirror.shares.insert(owner, share);
                mirror.transmissions.values_mut().for_each(Transmission::mark_changed);
            } else {
                self.accepted.remove(&owner);
                self.rejected.insert(owner);
            }
        }
    }

    /// Returns the valid shares that this validator merges itself, each once.
    pub fn take_direct_shares(&mut self) -> Vec<(ValidatorIndex, CheckedShare)> {
        let shares = self.mirrors.values().flat_map(|mirror| &mirror.shares);
        shares
            .filter(|(owner, _)| self.direct_owners.remove(owner))
            .map(|(&owner, share)| (owner, share.clone()))
            .collect()
    }

    pub fn mirror_shares(&mut self, status: BlockStatus<'_>, context: &Context, outbox: &mut Outbox) {
        for (&group, Mirror { shares, transmissions }) in &mut self.mirrors {
            let is_member = context.config.is_shard_member(context.config.topology.groups[group][0]);
            let mergers = iter_merger_routes(group, context).filter(|_| is_member).flat_map(|route| {
                transmissions.entry(route).or_default().poll(
                    (route, status.view),
                    status.allows_retry,
                    context,
                    outbox,
                )
            });
            let mergers: Vec<_> = mergers.collect();
            if !mergers.is_empty() {
                let shares = shares.clone().into_iter().collect();
                outbox.send(
                    mergers,
                    Message::CheckedShares { block_id: self.block_id, shares, route: ShareRoute::Regular },
                );
            }
        }
    }
}
