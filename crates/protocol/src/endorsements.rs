//! Tells all peers which last block of a forced handover this validator's operator has chosen, and counts their choices.
//!
//! A validator votes for one last block in an epoch, so votes for two blocks could leave both without a quorum for good.
//! It therefore votes only once t validators endorse its block. Until then its operator can choose another.

use std::collections::BTreeMap;

use tiercert_types::{Hash, ValidatorIndex};

use crate::{
    message::Message,
    overlay::{context::Context, outbox::Outbox},
};

/// A peer that restarts has forgotten the endorsements.
const REPEAT_INTERVAL_US: u64 = 2_000_000;

#[derive(Default)]
pub struct Endorsements {
    /// The latest of each validator, including this one.
    block_hashes: BTreeMap<ValidatorIndex, Hash>,
    due_at_us: u64,
    /// The endorsements of the own block and of others, as last logged.
    logged_counts: (usize, usize),
}

impl Endorsements {
    pub fn handle_endorsement(&mut self, sender: ValidatorIndex, block_hash: Hash) {
        self.block_hashes.insert(sender, block_hash);
    }

    /// Returns whether t validators endorse `own_hash`.
    pub fn poll(&mut self, own_hash: Hash, context: &Context, outbox: &mut Outbox) -> bool {
        let config = &context.config;
        let is_new = self.block_hashes.insert(config.index, own_hash) != Some(own_hash);
        let matching_count = self.block_hashes.values().filter(|&&hash| hash == own_hash).count();
        if is_new || outbox.timers.poll(self.due_at_us) {
            let peers = ValidatorIndex::iter_all(config.validator_count).filter(|&peer| peer != config.index);
            outbox.send(peers, Message::Endorsement { block_hash: own_hash });
            self.due_at_us = context.get_deadline_us(REPEAT_INTERVAL_US);
            let counts @ (_, other_count) = (matching_count, self.block_hashes.len() - matching_count);
            if std::mem::replace(&mut self.logged_counts, counts) != counts {
                let required_count = config.threshold;
                tracing::info!(%own_hash, matching_count, other_count, required_count, "operators have approved a last block");
            }
        }
        matching_count >= config.threshold
    }
}
