//! No block becomes final until t validators have reached each other since it was proposed.
//!
//! t commit votes do not show that: over one-way links, the validators that prepared the block can differ from those
//! that learned of it. It takes a round trip from one validator through t others, of which there are three kinds:
//!
//! - The proposer has received the prepare proof, and sends it to the aggregators as its confirmation. For those that it
//!   does not reach, the confirmation also precedes its commit vote on each hop.
//! - A descendant is final.
//! - The aggregator has had a survey of t validators. So no proposer can withhold finality for longer than that takes.
//!
//! Close votes make a block final too, so they need the same for their closing block.
//!
//! See `journal/bug-k4-final-without-quorum.md`.

use tiercert_consensus::BlockId;
use tiercert_types::{Aggregate, Header, Statement, ValidatorIndex, View};

use super::{context::Context, outbox::Outbox};
use crate::{chain::Chain, message::Message};

/// What a certificate needs beyond a quorum of votes.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Requirement {
    #[default]
    None,
    Signer(ValidatorIndex),
    /// No set of votes suffices.
    Confirmation,
}

/// Sends nothing unless `statement` commits or closes a block of this validator that is prepared and not final.
pub fn send_confirmation(
    recipients: &[ValidatorIndex],
    statement: &Statement,
    chain: &Chain,
    context: &Context,
    outbox: &mut Outbox,
) {
    let block_hash = match *statement {
        Statement::Close { view, .. } => chain.get_tree().get_prepared_hash(view),
        _ => BlockId::from_statement(statement).map(|id| id.block_hash),
    };
    if let Some(block_hash) = block_hash.filter(|_| needs_confirmation(statement, chain))
        && let Some(header) = chain.get_block(&block_hash).map(|block| &block.header)
        && header.get_proposer() == context.config.index
        && let Some(proof) =
            chain.get_certificate(&Statement::Prepare { view: header.get_view(), block_hash })
    {
        Confirmation { header: header.clone(), proof: Some(proof.aggregate.clone()) }
            .send(recipients, outbox);
    }
}

/// Whether a certificate for `statement` would make a further height final.
pub fn needs_confirmation(statement: &Statement, chain: &Chain) -> bool {
    matches!(*statement, Statement::Commit { height, .. } | Statement::Close { height, .. }
        if height > chain.get_tree().get_final_height())
}

/// The fields of [`Message::ProposalConfirmation`].
pub struct Confirmation {
    pub header: Header,
    pub proof: Option<Aggregate>,
}

impl Confirmation {
    pub fn send(&self, recipients: &[ValidatorIndex], outbox: &mut Outbox) {
        let (header, proof) = (self.header.clone(), self.proof.clone());
        outbox.send(recipients.iter().copied(), Message::ProposalConfirmation { header, proof });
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
                let recipients =
                    roles.iter_all_aggregators().chain(substitutes).chain([context.config.index]);
                let statement = Statement::Commit { height: block.header.get_height(), block_hash: hash };
                send_confirmation(&Vec::from_iter(recipients), &statement, chain, context, outbox);
            }
        }
    }
}
