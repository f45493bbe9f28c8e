//! Stripes that are not the encoding of a block, or not what its proposer signed.

use std::sync::Arc;

use rand::RngExt;
use tiercert_protocol::{Hop, Message, Proposal, StripeLayout};
use tiercert_types::{Block, Parameters, Transaction};

use super::Adversary;

/// Below the least `max_block_bytes` of a campaign.
const MAX_PAYLOAD_BYTES: usize = 2000;

impl Adversary {
    /// Proposes a valid block, and signs wrong parity for it. Validators get random subsets of the stripes, so some
    /// restore the block and others fail to.
    pub(super) fn send_inconsistent_stripes(&mut self, original: &Proposal) {
        let payload: Vec<u8> =
            (0..self.rng.random_range(8..MAX_PAYLOAD_BYTES)).map(|_| self.rng.random()).collect();
        let expires_at_ms = self.keys.genesis.get_slot_time_ms(original.header.slot);
        let transaction = Transaction { payload: payload.into(), expires_at_ms };
        let block = Block::seal(original.header.clone(), original.metadata.clone(), [&transaction]);
        let (layout, mut stripes) =
            StripeLayout::encode(&block.body, &Parameters { stripe_bytes: 256, ..Parameters::default() });
        let first_wrong_index = self.rng.random_range(layout.get_data_count()..stripes.len());
        for stripe in &mut stripes[first_wrong_index..] {
            *stripe = stripe.iter().map(|byte| !byte).collect();
        }
        let proposal = self.sign_proposal(Proposal {
            header: block.header,
            layout: StripeLayout::new(&block.body, layout.get_data_count(), &stripes),
            ..original.clone()
        });
        for (index, bytes) in stripes.into_iter().enumerate().rev() {
            let hop = [Hop::Direct, Hop::Direct, Hop::Shard, Hop::Region][self.rng.random_range(0..4)];
            let message = Message::Stripe { proposal: proposal.clone(), index: index as u8, bytes, hop };
            self.inject(proposal.header.get_proposer(), 0, message);
        }
    }

    /// Overtakes a correct proposer's `stripe` with a copy that has other bytes, or a layout that it did not sign.
    pub(super) fn forge_stripe(&mut self, stripe: &Message) {
        let Message::Stripe { proposal, index, bytes, .. } = stripe else { return };
        let (mut proposal, bytes) =
            (Proposal::clone(proposal), bytes.iter().map(|byte| !byte).collect::<Vec<_>>());
        if bytes.is_empty() || self.rng.random() {
            proposal.layout.hashes[usize::from(*index)] = StripeLayout::hash_stripe(&bytes);
            proposal.transits.clear();
        }
        let sender = self.draw_sender();
        let (proposal, bytes) = (Arc::new(proposal), bytes.into());
        self.inject(sender, 0, Message::Stripe { proposal, index: *index, bytes, hop: Hop::Region });
    }
}
