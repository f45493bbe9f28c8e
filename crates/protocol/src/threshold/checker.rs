//! Checks the shares of one block that come straight from their owners, and mirrors them to the mergers.

use std::collections::{BTreeMap, BTreeSet};

use tiercert_consensus::BlockId;
use tiercert_crypto::{CheckMethod, CheckedShare, Share};
use tiercert_types::ValidatorIndex;

use crate::{
    job::Task,
    message::{Message, ShareRoute},
    overlay::{context::Context, outbox::Outbox, roles::Roles},
    time::Timers,
    timeouts::BATCH_DELAY_US,
};

/// The attempt that selects the mergers, or `None` if this validator merges the share itself.
type Route = Option<u32>;

pub struct Checker {
    block_id: BlockId,
    method: CheckMethod,
    unchecked: BTreeMap<ValidatorIndex, Share>,
    checked: BTreeMap<ValidatorIndex, CheckedShare>,
    /// The owners whose share has been through a check, or is in one.
    seen: BTreeSet<ValidatorIndex>,
    /// Where each share goes once it is checked.
    routes: BTreeMap<ValidatorIndex, Route>,
    check_at_us: Option<u64>,
}

impl Checker {
    pub fn new(block_id: BlockId, method: CheckMethod) -> Self {
        let (unchecked, checked, seen, routes) = Default::default();
        Self { block_id, method, unchecked, checked, seen, routes, check_at_us: None }
    }

    pub fn handle_share(
        &mut self,
        owner: ValidatorIndex,
        share: Share,
        route: Route,
        context: &Context,
        _outbox: &mut Outbox,
    ) {
        let is_member = context.config.is_shard_member(owner);
        if route.is_some() && !is_member {
            return;
        }
        self.routes.insert(owner, route);
        if !self.checked.contains_key(&owner) {
            self.unchecked.insert(owner, share);
            self.check_at_us.get_or_insert(context.get_deadline_us(2 * BATCH_DELAY_US));
        }
    }

    pub fn take_task(&mut self, roles: &Roles, context: &Context, timers: &mut Timers) -> Option<Task> {
        let config = &context.config;
        let (check_at_us, &first_owner) = self.check_at_us.zip(self.unchecked.keys().next())?;
        let is_group_complete =
            config.topology.groups[config.topology.get_group(first_owner)].iter().all(|member| {
                self.unchecked.contains_key(member)
                    || self.seen.contains(member)
                    || !context.is_expected(*member, roles)
            });
        if self.method != CheckMethod::Individual && !is_group_complete && !timers.poll(check_at_us) {
            return None;
        }
        self.check_at_us = None;
        self.seen.extend(self.unchecked.keys());
        Some(Task::Check {
            shares: std::mem::take(&mut self.unchecked).into_iter().collect(),
            method: self.method,
        })
    }

    pub fn handle_checked(&mut self, shares: Vec<(ValidatorIndex, Option<CheckedShare>)>) {
        self.checked.extend(shares.into_iter().filter_map(|(owner, share)| Some((owner, share?))));
    }

    /// Sends the checked shares along their routes, and returns those that this validator merges itself.
    pub fn mirror(
        &mut self,
        roles: &Roles,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Vec<(ValidatorIndex, CheckedShare)> {
        let mut batches = BTreeMap::<Option<(usize, u32)>, Vec<_>>::new();
        for (owner, route) in self.routes.extract_if(.., |owner, _| self.checked.contains_key(owner)) {
            let key = route.map(|attempt| (context.config.topology.get_group(owner), attempt));
            batches.entry(key).or_default().push((owner, self.checked[&owner].clone()));
        }
        let held = batches.remove(&None).unwrap_or_default();
        for (key, shares) in batches {
            let (group, attempt) = key.unwrap_or_default();
            // A hedge goes to two mergers, because each attempt costs a whole hedge interval.
            let (start, count) = (group + attempt as usize, if attempt == 0 { 1 } else { 2 });
            let route = if attempt == 0 { ShareRoute::Regular } else { ShareRoute::Hedged };
            let mergers = roles
                .iter_mergers(context.config.index)
                .flat_map(|mergers| context.select_for_attempt(mergers, start, count, attempt));
            outbox.send(
                mergers.collect::<Vec<_>>(),
                Message::CheckedShares { block_id: self.block_id, shares, route },
            );
        }
        held
    }
}
