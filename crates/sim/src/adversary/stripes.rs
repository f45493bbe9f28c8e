//! Stripes that are not the encoding of a block, or not what its proposer signed.

use std::sync::Arc;

use bytes::Bytes;
use rand::RngExt;
use tiercert_protocol::{Message, Proposal, StripeLayout};
use tiercert_types::{Block, Parameters, Transaction, ValidatorIndex};

use super::{Adversary, Injection};

/// Below the least `max_block_bytes` of a campaign.
const MAX_PAYLOAD_BYTES: usize = 2000;

impl Adversary {
    /// Returns a valid block with signed parity stripes, of which those from a random index on, or all, are wrong.
    fn build_inconsistent_stripes(
        &mut self,
        original: &Proposal,
        is_all_wrong: bool,
    ) -> (Arc<Proposal>, Vec<Bytes>) {
        let payload: Vec<u8> =
            (0..self.rng.random_range(8..MAX_PAYLOAD_BYTES)).map(|_| self.rng.random()).collect();
        let expires_at_ms = self.keys.genesis.get_slot_time_ms(original.header.slot);
        let transaction = Transaction { payload: payload.into(), expires_at_ms };
        let block = Block::seal(original.header.clone(), original.metadata.clone(), [&transaction]);
        let (layout, mut stripes) = StripeLayout::encode(
            &block.body.to_bytes(),
            &Parameters { stripe_bytes: 256, ..Parameters::default() },
            8,
        );
        let last_index = if is_all_wrong { layout.get_data_count() } else { stripes.len() - 1 };
        let first_wrong_index = self.rng.random_range(layout.get_data_count()..=last_index);
        for stripe in &mut stripes[first_wrong_index..] {
            *stripe = stripe.iter().map(|byte| !byte).collect();
        }
        let proposal = self.sign_proposal(Proposal {
            header: block.header,
            layout: StripeLayout::new(&block.body.to_bytes(), layout.get_data_count(), &stripes),
            ..original.clone()
        });
        (proposal, stripes)
    }

    /// Validators get random subsets of the stripes, so some restore the block and others fail to.
    pub(super) fn send_inconsistent_stripes(&mut self, original: &Proposal) {
        let (proposal, stripes) = self.build_inconsistent_stripes(original, false);
        for (index, bytes) in stripes.into_iter().enumerate().rev() {
            let message = Message::from_stripe(proposal.clone(), index as u8, bytes);
            self.inject(proposal.header.get_proposer(), 0, message);
        }
    }

    pub(super) fn send_selective_parity(&mut self, original: &Proposal) {
        let (proposal, stripes) = self.build_inconsistent_stripes(original, true);
        let (sender, genesis) = (proposal.header.get_proposer(), &self.keys.genesis);
        let following = self.proposer_order.iter().cycle().skip_while(|&&index| index != sender);
        let following = following.take(self.proposer_order.len());
        let mut victims = Vec::from_iter(following.copied().filter(|index| !self.byzantine.contains(index)));
        let region = &genesis.validators[victims[0]].region;
        victims.sort_by_key(|&victim| genesis.validators[victim].region != *region);
        // The proposer's own process votes for `original`.
        victims.truncate(genesis.get_fault_bound() - 1);
        for (index, bytes) in stripes.into_iter().enumerate() {
            let is_parity = index >= proposal.layout.get_data_count();
            let recipients = self
                .proposer_order
                .iter()
                .copied()
                .filter(|peer| victims.contains(peer) == is_parity)
                .collect();
            let message = Message::from_stripe(proposal.clone(), index as u8, bytes);
            self.injections.push(Injection { sender, recipients, delay_us: 0, message });
        }
    }

    /// Copies a `message` with stripes of its proposer to all. A Byzantine proposer sends the copies itself.
    pub(super) fn misroute_stripes(&mut self, sender: ValidatorIndex, message: &Message) {
        if matches!(message, Message::Stripes { proposal, .. } if proposal.header.get_proposer() == sender) {
            let sender = if self.byzantine.contains(&sender) { sender } else { self.draw_sender() };
            self.broadcast(sender, message.clone());
        }
    }

    /// Overtakes a correct proposer's `stripe` with a copy that has other bytes, or a layout that it did not sign.
    pub(super) fn forge_stripe(&mut self, stripe: &Message) {
        let Message::Stripes { proposal, stripes, .. } = stripe else { return };
        let Some((index, bytes)) = stripes.first() else { return };
        let (mut proposal, bytes) =
            (Proposal::clone(proposal), bytes.iter().map(|byte| !byte).collect::<Vec<_>>());
        if bytes.is_empty() || self.rng.random() {
            proposal.layout.hashes[usize::from(*index)] = StripeLayout::hash_stripe(&bytes);
            proposal.transits.clear();
        }
        let sender = self.draw_sender();
        let (proposal, bytes) = (Arc::new(proposal), bytes.into());
        self.inject(sender, 0, Message::from_stripe(proposal, *index, bytes));
    }
}
