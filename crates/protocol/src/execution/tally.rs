//! The execution votes on one `app_height`, at a combiner, a proposer or a collector.
//!
//! Unverified input is kept for each sender, so a forged aggregate never displaces a real one.

use std::{cmp::Reverse, collections::BTreeMap};

use tiercert_types::{Bitmap, Hash, ValidatorIndex, View};

use crate::{
    keys::Verifier,
    message::SignedExecution,
    overlay::{context::Context, outbox::Outbox},
};

struct Part {
    /// What its signers have signed.
    digest: Hash,
    signed: SignedExecution,
    /// The view in which it arrived.
    view: View,
}

#[derive(Default)]
pub struct Tally {
    /// By sender.
    parts: BTreeMap<ValidatorIndex, Part>,
    is_changed: bool,
    /// The latest verified sum.
    sum: Option<SignedExecution>,
}

impl Tally {
    pub fn get_sum(&self) -> Option<&SignedExecution> {
        self.sum.as_ref()
    }

    pub fn is_changed(&self) -> bool {
        self.is_changed
    }

    pub fn has_part(&self, sender: ValidatorIndex) -> bool {
        self.parts.contains_key(&sender)
    }

    /// A repaired application may return another result, so `sender` can change its vote, but only once in a `view`.
    pub fn insert_part(
        &mut self,
        sender: ValidatorIndex,
        signed: SignedExecution,
        view: View,
        context: &Context,
    ) {
        let is_new = self.parts.get(&sender).is_none_or(|held| {
            held.signed.aggregate.signers.count() < signed.aggregate.signers.count()
                || (held.view < view && held.signed != signed)
        });
        if is_new {
            let digest = signed.vote.compute_digest(&context.config.chain_id, context.config.epoch);
            self.parts.insert(sender, Part { digest, signed, view });
            self.is_changed = true;
        }
    }

    /// Removes the parts and the sum whose `previous_hash` differs.
    pub fn retain_successors(&mut self, previous_hash: Hash) {
        self.parts.retain(|_, part| part.signed.vote.previous_hash == previous_hash);
        self.is_changed |= self.sum.take_if(|sum| sum.vote.previous_hash != previous_hash).is_some();
    }

    /// Returns the signers of the result that has the most, and the senders of their disjoint parts.
    fn select_parts(&self, validator_count: usize) -> Option<(Bitmap, Vec<ValidatorIndex>)> {
        let (mut parts, mut selections) = (Vec::from_iter(&self.parts), BTreeMap::new());
        parts.sort_by_cached_key(|(_, part)| Reverse(part.signed.aggregate.signers.count()));
        for (&sender, Part { digest, signed, .. }) in parts {
            let (signers, senders) =
                selections.entry(digest).or_insert_with(|| (Bitmap::new(validator_count), Vec::new()));
            if signed.aggregate.signers.is_disjoint(signers) {
                signers.union_with(&signed.aggregate.signers);
                senders.push(sender);
            }
        }
        selections.into_values().max_by_key(|(signers, _)| signers.count())
    }

    /// Replaces the sum if the parts have more signers or another result. Returns whether they do.
    pub fn update_sum(&mut self, verifier: &Verifier, context: &Context, outbox: &mut Outbox) -> bool {
        self.add_parts(|held_count| held_count + 1, verifier, context, outbox)
    }

    /// Replaces the sum if t validators have signed another result.
    pub fn update_certificate(&mut self, verifier: &Verifier, context: &Context, outbox: &mut Outbox) {
        let get_min_count = |held_count| if held_count == 0 { context.config.threshold } else { usize::MAX };
        self.add_parts(get_min_count, verifier, context, outbox);
    }

    /// `get_min_count` maps the number of signers that the sum has for a result to the number that a new sum needs.
    fn add_parts(
        &mut self,
        get_min_count: impl Fn(usize) -> usize,
        verifier: &Verifier,
        context: &Context,
        outbox: &mut Outbox,
    ) -> bool {
        while std::mem::take(&mut self.is_changed) {
            let Some((signers, senders)) = self.select_parts(context.config.validator_count) else { break };
            let vote = self.parts[&senders[0]].signed.vote.clone();
            let held_sum = self.sum.as_ref().filter(|sum| sum.vote == vote);
            let min_count = get_min_count(held_sum.map_or(0, |sum| sum.aggregate.signers.count()));
            if signers.count() < min_count {
                break;
            }
            let parts = Vec::from_iter(senders.iter().map(|sender| &self.parts[sender].signed.aggregate));
            let aggregation = verifier.aggregate_executions(&vote, &parts);
            for sender in aggregation.invalid_parts.into_iter().map(|index| senders[index]) {
                self.parts.remove(&sender);
                self.is_changed = true;
                outbox.blame_signer(sender);
            }
            if let Some(aggregate) = aggregation.aggregate.filter(|sum| sum.signers.count() >= min_count) {
                self.sum = Some(SignedExecution { vote, aggregate });
                return true;
            }
        }
        false
    }
}
