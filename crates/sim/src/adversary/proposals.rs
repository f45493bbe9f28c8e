//! Correctly signed variants of a Byzantine validator's proposal, valid and invalid.

use std::sync::Arc;

use rand::{RngExt, seq::IteratorRandom};
use tiercert_protocol::{Hop, Message, Proposal};
use tiercert_types::{Bitmap, Block, Hash, MAX_BLOCK_EXPIRY_MS, Transaction};

use super::Adversary;
use crate::checker::Checker;

/// The cursor, the report, the parent's report and the next proposers.
type Metadata = ([u8; 12], Bitmap, Bitmap, Bitmap);

impl Adversary {
    pub(super) fn build_variant(&mut self, original: &Proposal, checker: &Checker) -> Message {
        let (genesis, rng) = (&self.keys.genesis, &mut self.rng);
        let (mut header, mut metadata) = (original.header.clone(), original.metadata.clone());
        let slot_time_ms = genesis.get_slot_time_ms(header.slot);
        let payload = rng.random::<[u8; 8]>().to_vec().into();
        let mut transactions = vec![Transaction { payload, expires_at_ms: slot_time_ms + 60_000 }];
        let parent = checker.blocks.get(&header.parent_hash);
        let recent = checker
            .blocks
            .values()
            .filter(|block| block.header.get_view() + 4 >= header.get_view())
            .choose(rng);
        match rng.random_range(0..14) {
            0 => transactions.push(transactions[0].clone()),
            1 => transactions.extend(recent.iter().flat_map(|block| block.get_transactions()).take(1)),
            2 => transactions[0].expires_at_ms = slot_time_ms - 1,
            3 => transactions[0].expires_at_ms = slot_time_ms + MAX_BLOCK_EXPIRY_MS + 1,
            4 => {
                (header.slot, transactions) =
                    (header.slot.saturating_add(1 << rng.random_range(0..64)), Vec::new())
            }
            5 => header.slot = parent.map_or(0, |parent| parent.header.slot),
            6 => header.height = header.height.wrapping_add_signed([-1, 1, i64::MIN][rng.random_range(0..3)]),
            7 | 8 => {
                let other = recent.map_or((genesis.chain_id, 0), |block| (block.hash, block.header.height));
                (header.parent_hash, header.height) = (other.0, other.1.wrapping_add(1));
            }
            9 => header.parent_hash = Hash::compute(&[&header.parent_hash.0]),
            10 => {
                // The report omits as many correct validators as it may.
                let (cursor, _, parent_report, _): Metadata =
                    borsh::from_slice(&metadata).expect("the metadata decodes");
                let mut report = Bitmap::full(genesis.validators.len());
                let correct = report.iter_validators().filter(|index| !self.byzantine.contains(index));
                correct
                    .take(genesis.get_fault_bound())
                    .collect::<Vec<_>>()
                    .into_iter()
                    .for_each(|index| report.remove(index));
                metadata = borsh::to_vec(&(cursor, &report, parent_report, &report))
                    .expect("the metadata encodes")
                    .into();
            }
            _ => {}
        }
        let block = Block::seal(header, metadata, &transactions);
        let mut proposal = Proposal {
            header: block.header.clone(),
            metadata: block.metadata.clone(),
            stripe_hashes: vec![Hash::compute(&[&block.body])],
            ..original.clone()
        };
        let scheme = &self.keys.schemes[proposal.header.get_proposer()];
        proposal.signature = scheme.sign_digest(&proposal.compute_digest(&genesis.chain_id));
        Message::Stripe { proposal: Arc::new(proposal), index: 0, bytes: block.body, hop: Hop::Direct }
    }
}
