//! Attempts to lower the load that correct validators serve, and to raise its cost.

use rand::RngExt;
use tiercert_protocol::{Hop, Proposal};
use tiercert_types::{Block, MAX_BLOCK_EXPIRY_MS, Transaction, ValidatorIndex};

use super::{Adversary, Injection};
use crate::{MILLISECOND, config::GENESIS_TIME_MS};

/// The documented limit on a block's transactions, for each millisecond of the block interval.
pub const MAX_TRANSACTIONS_PER_MS: usize = 64;
const SMALL_BLOCK_BYTES: usize = 33_000;
const FLOOD_PAYLOAD_BYTES: usize = 1000;
const FLOODED_PROPOSER_COUNT: usize = 2;

impl Adversary {
    fn draw_transaction(&mut self, payload_bytes: usize, expires_at_ms: u64) -> Transaction {
        let mut payload = self.rng.random::<[u8; 16]>().to_vec();
        payload.resize(payload_bytes, 0);
        Transaction { payload: payload.into(), expires_at_ms }
    }

    /// Sends a small valid variant of `original`, a little earlier than gets its view skipped.
    pub(super) fn send_late_small_block(&mut self, original: &Proposal) {
        let (genesis, header) = (self.keys.genesis.clone(), original.header.clone());
        let payload_bytes = SMALL_BLOCK_BYTES.min(genesis.parameters.max_block_bytes / 2);
        let transaction = self.draw_transaction(payload_bytes, genesis.get_slot_time_ms(header.slot));
        self.injections.push(Injection {
            sender: header.get_proposer(),
            recipients: ValidatorIndex::iter_all(genesis.validators.len()).collect(),
            delay_us: 190 * MILLISECOND,
            message: self
                .sign_variant(&Block::seal(header, original.metadata.clone(), [&transaction]), original),
        });
    }

    /// Sends a variant of `original` with 3-byte transactions of the longest lifetime: as many as fit, or as are valid.
    pub(super) fn send_tiny_transactions(&mut self, original: &Proposal) {
        let (genesis, header) = (&self.keys.genesis, original.header.clone());
        let expires_at_ms = genesis.get_slot_time_ms(header.slot) + MAX_BLOCK_EXPIRY_MS;
        let build_transaction =
            |nonce: usize| Transaction { payload: nonce.to_le_bytes()[..3].to_vec().into(), expires_at_ms };
        let mut count = genesis.parameters.max_block_bytes / build_transaction(0).get_encoded_size();
        if self.rng.random_bool(0.7) {
            count = count.min(MAX_TRANSACTIONS_PER_MS * genesis.block_interval_ms as usize);
        }
        let block = Block::seal(
            header,
            original.metadata.clone(),
            &Vec::from_iter((0..count).map(build_transaction)),
        );
        self.broadcast(original.header.get_proposer(), self.sign_variant(&block, original));
    }

    /// Sends the next proposers valid transactions that expire within a second, two full blocks in all.
    pub(super) fn flood_proposers(&mut self, now_us: u64) {
        let following =
            self.proposer_order.iter().cycle().skip_while(|&&index| index != self.latest_proposer);
        let recipients = Vec::from_iter(following.skip(1).take(FLOODED_PROPOSER_COUNT).copied());
        let count = (self.keys.genesis.parameters.max_block_bytes / FLOOD_PAYLOAD_BYTES)
            .div_ceil(self.byzantine.len());
        let expires_at_ms = GENESIS_TIME_MS + now_us / MILLISECOND + 1000;
        for sender in self.byzantine.repeat(2) {
            let transactions =
                (0..count).map(|_| self.draw_transaction(FLOOD_PAYLOAD_BYTES, expires_at_ms)).collect();
            let message = self.build_transaction_message(sender, transactions, Hop::Direct);
            self.injections.push(Injection { sender, recipients: recipients.clone(), delay_us: 0, message });
        }
    }
}
