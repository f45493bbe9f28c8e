//! Correctly signed variants of a Byzantine validator's proposal, valid and invalid.

use std::sync::Arc;

use bytes::Bytes;
use rand::{RngExt, seq::IteratorRandom};
use tiercert_protocol::{Message, Proposal};
use tiercert_types::{
    Bitmap, Block, ByteArray, Certificate, Hash, Header, MAX_BLOCK_EXPIRY_MS, MAX_PAYLOAD_BYTES, Transaction,
    ValidatorIndex,
};

use super::{Adversary, Injection};
use crate::{MILLISECOND, checker::Checker, metadata::Metadata};

/// The expiry and the length that precede each payload in a body.
const ENTRY_HEADER_BYTES: usize = 12;
const FABRICATED_BLOCK_COUNT: u64 = 48;
/// Long enough for the recipient to ask for the next ancestor.
const FABRICATED_BLOCK_INTERVAL_US: u64 = 6 * MILLISECOND;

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

                let mut report = Bitmap::full(genesis.validators.len());
                let correct = report.iter_validators().filter(|index| !self.byzantine.contains(index));
                correct
                    .take(genesis.get_fault_bound())
                    .collect::<Vec<_>>()
                    .into_iter()
                    .for_each(|index| report.remove(index));
                metadata = Metadata { report, ..Metadata::decode(&metadata) }.encode();
            }
            _ => {}
        }
        self.sign_variant(&Block::seal(header, metadata, &transactions), original)
    }

    pub(super) fn sign_proposal(&self, mut proposal: Proposal) -> Arc<Proposal> {
        let scheme = &self.keys.schemes[proposal.header.get_proposer()];
        proposal.signature = scheme.sign_digest(&proposal.compute_digest(&self.keys.genesis.chain_id));
        Arc::new(proposal)
    }

    /// Returns `block` as a proposal with one stripe.
    pub(super) fn sign_block(
        &self,
        block: &Block,
        proofs: Vec<Certificate>,
        evidence: Vec<Certificate>,
    ) -> Message {
        let proposal = self.sign_proposal(Proposal { evidence, ..Proposal::for_whole_block(block, proofs) });
        Message::from_stripe(proposal, 0, block.body.to_bytes())
    }

    /// Likewise, with the proofs, the evidence and the execution certificates of `original`.
    pub(super) fn sign_variant(&self, block: &Block, original: &Proposal) -> Message {
        let proposal = self.sign_proposal(Proposal {
            evidence: original.evidence.clone(),
            execution_certificates: original.execution_certificates.clone(),
            ..Proposal::for_whole_block(block, original.proofs.clone())
        });
        Message::from_stripe(proposal, 0, block.body.to_bytes())
    }

    /// Returns a block of `max_block_bytes` whose transactions are new and valid in its slot.
    pub(super) fn build_full_block(&mut self, header: Header, metadata: Bytes) -> Block {
        let (genesis, rng) = (&self.keys.genesis, &mut self.rng);
        let transaction_bytes = genesis.parameters.max_block_bytes.min(MAX_PAYLOAD_BYTES);
        let build_transaction = |_| {
            let mut payload = rng.random::<[u8; 16]>().to_vec();
            payload.resize(transaction_bytes - ENTRY_HEADER_BYTES, 0);
            Transaction { payload: payload.into(), expires_at_ms: genesis.get_slot_time_ms(header.slot) }
        };
        let transactions: Vec<_> =
            (0..genesis.parameters.max_block_bytes / transaction_bytes).map(build_transaction).collect();
        Block::seal(header, metadata, &transactions)
    }

    /// Sends `victim` a variant of `original` whose parent is unknown, and then a chain of full-size ancestors.
    pub(super) fn fabricate_parents(&mut self, original: &Proposal, victim: ValidatorIndex) {
        let (sender, distance) =
            (original.header.get_proposer(), [1000, u64::MAX / 2][self.rng.random_range(0..2)]);
        let mut header = Header { parent_hash: ByteArray(self.rng.random()), ..original.header.clone() };
        header.height += distance;
        for depth in (0..=FABRICATED_BLOCK_COUNT).rev() {
            let metadata = original.metadata.clone();
            let message = if depth == 0 {
                self.sign_variant(&Block::seal(header.clone(), metadata, []), original)
            } else {
                let ancestor = Header { view: header.view + distance, ..header.clone() };
                let block = self.build_full_block(ancestor, metadata);
                (header.parent_hash, header.height) = (block.hash, header.height + 1);
                Message::Block((&block).into())
            };
            let delay_us = depth * FABRICATED_BLOCK_INTERVAL_US;
            self.injections.push(Injection { sender, recipients: vec![victim], delay_us, message });
        }
    }
}
