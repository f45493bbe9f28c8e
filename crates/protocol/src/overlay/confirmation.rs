//! No block becomes final until t validators have reached each other since it was proposed.
//!
//! t commit votes do not show that: over one-way links, the validators that prepared the block can differ from those
//! that learned of it. It takes a round trip from one validator through t others, of which there are three kinds:
//!
//! - The proposer holds the prepare proof. It confirms that to the aggregators, and its commit vote shows it too.
//! - A descendant is final.
//! - The aggregator has had a survey of t validators. So no proposer can withhold finality for longer than that takes.
//!
//! See `journal/bug-k4-final-without-quorum.md`.

use tiercert_consensus::BlockId;
use tiercert_types::{Statement, ValidatorIndex, View};

use super::{context::Context, outbox::Outbox};
use crate::{chain::Chain, message::Message};

/// What a certificate needs beyond a quorum of votes.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Requirement {
    #[default]
    None,
    Signer(ValidatorIndex),
    /// The proposer is unknown, so no set of votes suffices.
    Confirmation,
}

/// Returns the requirement for `statement` while neither a confirmation nor a survey has arrived.
pub fn find_requirement(statement: &Statement, chain: &Chain) -> Requirement {
    match BlockId::from_statement(statement) {
        Some(id) if id.height > chain.get_tree().get_final_height() => chain
            .get_block(&id.block_hash)
            .map_or(Requirement::Confirmation, |block| Requirement::Signer(block.header.get_proposer())),
        _ => Requirement::None,
    }
}

/// Confirms this validator's own blocks. Unlike its commit vote, that waits for no sync, also follows a skip vote,
/// and does not keep it active during a shutdown.
#[derive(Default)]
pub struct Confirmations {
    /// The highest prepared view that was examined.
    view: View,
}

impl Confirmations {
    pub fn poll(&mut self, chain: &Chain, context: &Context, outbox: &mut Outbox) {
        let Some((view, hash)) = chain.get_tree().iter_prepared().next_back() else { return };
        if view > self.view
            && let Some(block) = chain.get_block(&hash)
        {
            self.view = view;
            if block.header.get_proposer() == context.config.index {
                let (roles, count) = (context.get_roles(view), context.config.topology.redundancy);
                let substitutes =
                    roles.regions.iter().flat_map(|region| context.select(&region.aggregators, 0, count));
                outbox.send(
                    roles.iter_all_aggregators().chain(substitutes),
                    Message::ProposalConfirmation(block.header.clone()),
                );
            }
        }
    }
}
