//! Checks that nobody can make correct validators multiply the stripes of a block.

use std::collections::{BTreeMap, BTreeSet};

use tiercert_types::{ValidatorIndex, View};

use super::{Checker, Property};

/// A stripe's relays in another region, in the region and in the cell, and two more while roles are disputed.
const MAX_SENDER_COUNT: usize = 5;
const RETAINED_VIEW_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct StripeTraffic {
    /// Each requester with the peer that it asked.
    requests: BTreeSet<(ValidatorIndex, ValidatorIndex)>,
    /// By stripe index and recipient, the correct validators that sent it without a request.
    senders: BTreeMap<(u8, ValidatorIndex), Vec<ValidatorIndex>>,
}

impl Checker {
    /// Returns `None` for a `view` that is not among the latest ones.
    fn get_stripe_traffic(&mut self, view: View) -> Option<&mut StripeTraffic> {
        let first_view = self.highest_view.saturating_sub(1);
        self.stripe_traffic.retain(|&other, _| other >= first_view);
        let is_retained = (first_view..first_view + RETAINED_VIEW_COUNT as u64).contains(&view);
        is_retained.then(|| self.stripe_traffic.entry(view).or_default())
    }

    /// The next candidate replaces a relay that has stopped, so only the senders that still run count.
    pub fn remove_stripe_sender(&mut self, stopped: ValidatorIndex) {
        for senders in self.stripe_traffic.values_mut().flat_map(|traffic| traffic.senders.values_mut()) {
            senders.retain(|&sender| sender != stopped);
        }
    }

    pub(super) fn record_stripe_request(
        &mut self,
        sender: ValidatorIndex,
        peers: &[ValidatorIndex],
        view: View,
    ) {
        if let Some(traffic) = self.get_stripe_traffic(view) {
            traffic.requests.extend(peers.iter().map(|&peer| (sender, peer)));
        }
    }

    pub(super) fn check_relaying(
        &mut self,
        sender: ValidatorIndex,
        recipients: &[ValidatorIndex],
        (view, index): (View, u8),
    ) {
        let is_correct = !self.byzantine.contains(sender);
        let Some(traffic) = self.get_stripe_traffic(view).filter(|_| is_correct) else { return };
        for &recipient in
            recipients.iter().filter(|&&recipient| !traffic.requests.contains(&(recipient, sender)))
        {
            let senders = traffic.senders.entry((index, recipient)).or_default();
            if !senders.contains(&sender) {
                senders.push(sender);
            }
            if senders.len() > MAX_SENDER_COUNT {
                let detail =
                    format!("{senders:?} all send stripe {index} of view {view} to validator {recipient}");
                return self.report(Property::Relaying, detail);
            }
        }
    }
}
