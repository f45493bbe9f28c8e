//! Checks the shares of one block that come straight from their owners, and mirrors them to the mergers.

use std::collections::{BTreeMap, BTreeSet};

use tiercert_crypto::{CheckMethod, CheckedShare, Share};
use tiercert_types::{ValidatorIndex, development::CombineMode};

use super::job::{Job, Task};
use crate::{Message, Subject, context::Context, overlay::roles::Roles, timeouts::BATCH_DELAY_US};

/// The attempt that selects the mergers, or `None` if this validator merges the share itself.
type Route = Option<u32>;

#[derive(Default)]
pub struct Checker {
    unchecked: BTreeMap<ValidatorIndex, Share>,
    checked: BTreeMap<ValidatorIndex, CheckedShare>,
    /// The owners whose share has been through a check, or is in one.
    seen: BTreeSet<ValidatorIndex>,
    /// Where each share goes once it is checked.
    routes: BTreeMap<ValidatorIndex, Route>,
    check_at_us: Option<u64>,
}

impl Checker {
    pub fn handle_share(&mut self, context: &mut Context, owner: ValidatorIndex, share: Share, route: Route) {
        let is_member = context.topology.get_shard(owner) == context.get_shard();
        if (route.is_some() && !is_member) || (self.seen.contains(&owner) && !context.admit_request(owner)) {
            return;
        }
        self.routes.insert(owner, route.filter(|_| is_member));
        if !self.checked.contains_key(&owner) {
            self.unchecked.insert(owner, share);
            self.check_at_us.get_or_insert(context.now.monotonic_us + 2 * BATCH_DELAY_US);
        }
    }

    pub fn take_job(&mut self, context: &mut Context, subject: Subject, roles: &Roles) -> Option<Job> {
        let (check_at_us, &first_owner) = self.check_at_us.zip(self.unchecked.keys().next())?;
        let method = match context.genesis.parameters.combine_mode {
            CombineMode::Batch => CheckMethod::Batch,
            CombineMode::Individual | CombineMode::Serial => CheckMethod::Individual,
            CombineMode::NaiveRetry => CheckMethod::NaiveRetry,
        };
        let is_group_complete =
            context.topology.groups[context.topology.get_group(first_owner)].iter().all(|member| {
                self.unchecked.contains_key(member)
                    || self.seen.contains(member)
                    || !roles.active.contains(*member)
            });
        if method != CheckMethod::Individual && !is_group_complete && !context.is_due(check_at_us) {
            return None;
        }
        self.check_at_us = None;
        self.seen.extend(self.unchecked.keys());
        Some(Job {
            subject,
            task: Task::Check { shares: std::mem::take(&mut self.unchecked).into_iter().collect(), method },
        })
    }

    pub fn handle_checked(&mut self, shares: Vec<(ValidatorIndex, Option<CheckedShare>)>) {
        self.checked.extend(shares.into_iter().filter_map(|(owner, share)| Some((owner, share?))));
    }

    /// Sends the checked shares along their routes, and returns those that this validator merges itself.
    pub fn mirror(
        &mut self,
        context: &mut Context,
        subject: Subject,
        roles: &Roles,
    ) -> Vec<(ValidatorIndex, CheckedShare)> {
        let mut batches = BTreeMap::<Option<(usize, u32)>, Vec<_>>::new();
        for (owner, route) in self.routes.extract_if(.., |owner, _| self.checked.contains_key(owner)) {
            let key = route.map(|attempt| (context.topology.get_group(owner), attempt));
            batches.entry(key).or_default().push((owner, self.checked[&owner].clone()));
        }
        let held = batches.remove(&None).unwrap_or_default();
        for (key, shares) in batches {
            let (group, attempt) = key.unwrap_or_default();
            // A hedge goes to two mergers, because each attempt costs a whole hedge interval.
            let (start, count) = (group + attempt as usize, if attempt == 0 { 1 } else { 2 });
            let mergers = roles
                .iter_mergers(context.index)
                .flat_map(|mergers| context.select_for_attempt(mergers, start, count, attempt));
            context.send(mergers.collect::<Vec<_>>(), Message::CheckedShares { subject, shares });
        }
        held
    }
}
