//! Lets the validators agree on one last block of a forced handover before any votes for it.
//!
//! A validator votes for one last block in an epoch, so votes for two blocks could leave both without a quorum for good.
//!
//! 1. It *endorses* its operator's choice, or else a block that f+1 validators confirm.
//! 2. It *confirms* that block while t validators endorse it.
//! 3. It votes for its operator's choice once t validators have confirmed it for four delays.
//!
//! Invariant, while messages take at most one delay: after a correct vote, no correct validator endorses another block.
//! f+1 correct validators have confirmed the block for three delays. Meanwhile all correct ones have seen that and
//! endorsed it, so all confirm it without the faulty ones. A later message can only split the votes, and fork nothing.

use std::collections::BTreeMap;

use tiercert_types::{ByteArray, Hash, ValidatorIndex};

use crate::{
    message::Message,
    overlay::{context::Context, outbox::Outbox},
};

/// A peer that restarts has forgotten the endorsements.
const REPEAT_INTERVAL_US: u64 = 2_000_000;
const CONFIRMATION_DELAY_COUNT: u64 = 4;
/// One of these two precedes each endorsement, in a message of the same kind. Release 0.5.0 takes it for an endorsement
/// that the next one replaces, whereas it would blame the sender of an unknown kind.
pub const CONFIRMED_MARKER: Hash = ByteArray([0xff; 32]);
const UNCONFIRMED_MARKER: Hash = ByteArray([0; 32]);

#[derive(Clone, Copy, Default, PartialEq)]
struct Endorsement {
    block_hash: Option<Hash>,
    /// `None` for a validator of release 0.5.0, which votes without confirmations.
    is_confirmed: Option<bool>,
}

#[derive(Default)]
pub struct Endorsements {
    /// The latest of each validator, including this one.
    latest: BTreeMap<ValidatorIndex, Endorsement>,
    /// The block that t validators confirm, and the monotonic time since which they do.
    confirmed_since: Option<(Hash, u64)>,
    due_at_us: u64,
    /// The endorsed block, and the endorsements of it and of others, as last logged.
    logged_counts: (Hash, usize, usize),
}

impl Endorsements {
    pub fn handle_endorsement(&mut self, sender: ValidatorIndex, block_hash: Hash) {
        let endorsement = self.latest.entry(sender).or_default();
        match block_hash {
            CONFIRMED_MARKER | UNCONFIRMED_MARKER => {
                endorsement.is_confirmed = Some(block_hash == CONFIRMED_MARKER)
            }
            _ => endorsement.block_hash = Some(block_hash),
        }
    }

    /// Returns a block that f+1 validators confirm, so that a correct one may have voted for it.
    pub fn find_confirmed_block(&self, context: &Context) -> Option<Hash> {
        let mut counts = BTreeMap::<Hash, usize>::new();
        let confirmations = self.latest.values().filter(|endorsement| endorsement.is_confirmed == Some(true));
        confirmations.filter_map(|endorsement| endorsement.block_hash).find(|&block_hash| {
            let count = counts.entry(block_hash).or_default();
            *count += 1;
            *count > context.config.get_fault_bound()
        })
    }

    /// Takes the operator's choice and the block for which this validator has voted. Returns whether it may vote now.
    pub fn poll(
        &mut self,
        chosen_hash: Option<Hash>,
        voted_hash: Option<Hash>,
        context: &Context,
        outbox: &mut Outbox,
    ) -> bool {
        let config = &context.config;
        let previous = self.latest.get(&config.index).copied();
        // Peers keep the last endorsement, so a validator whose operator has chosen nothing keeps it too.
        let adopted_hash = voted_hash.or_else(|| self.find_confirmed_block(context));
        let Some(block_hash) = adopted_hash.or(chosen_hash).or(previous.and_then(|own| own.block_hash))
        else {
            return false;
        };
        self.latest.remove(&config.index);
        let matching = self.latest.values().filter(|endorsement| endorsement.block_hash == Some(block_hash));
        let matching_count = 1 + matching.clone().count();
        let confirmed_count =
            1 + matching.filter(|endorsement| endorsement.is_confirmed != Some(false)).count();
        let is_confirmed = voted_hash.is_some() || matching_count >= config.threshold;
        let own = Endorsement { block_hash: Some(block_hash), is_confirmed: Some(is_confirmed) };
        self.latest.insert(config.index, own);
        if previous != Some(own) || outbox.timers.poll(self.due_at_us) {
            for block_hash in [if is_confirmed { CONFIRMED_MARKER } else { UNCONFIRMED_MARKER }, block_hash] {
                let peers =
                    ValidatorIndex::iter_all(config.validator_count).filter(|&peer| peer != config.index);
                outbox.send(peers, Message::Endorsement { block_hash });
            }
            self.due_at_us = context.get_deadline_us(REPEAT_INTERVAL_US);
            self.log_counts(block_hash, chosen_hash, matching_count, config.threshold);
        }
        self.confirmed_since.take_if(|(hash, _)| *hash != block_hash || confirmed_count < config.threshold);
        if confirmed_count < config.threshold {
            return false;
        }
        let (_, since_us) = *self.confirmed_since.get_or_insert((block_hash, context.now.monotonic_us));
        let delay_us = 1000 * config.parameters.max_delay_ms;
        chosen_hash == Some(block_hash) && outbox.timers.poll(since_us + CONFIRMATION_DELAY_COUNT * delay_us)
    }

    fn log_counts(
        &mut self,
        block_hash: Hash,
        chosen_hash: Option<Hash>,
        matching_count: usize,
        required_count: usize,
    ) {
        let counts @ (.., other_count) = (block_hash, matching_count, self.latest.len() - matching_count);
        if std::mem::replace(&mut self.logged_counts, counts) == counts {
            return;
        }
        match chosen_hash == Some(block_hash) {
            true => {
                tracing::info!(own_hash = %block_hash, matching_count, other_count, required_count, "operators have approved a last block")
            }
            false => {
                tracing::warn!(%block_hash, "t validators have endorsed a last block: approve its statement")
            }
        }
    }
}
