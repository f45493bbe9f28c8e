//! Finds two signed proposals for the current view, and spreads them, so that the view is skipped at once.
//!
//! A validator keeps only one proposal, but combiners and aggregators see the votes for the other. They answer such a
//! vote with the signature of their own proposal, and the voter then holds both. With a correct proposer nothing is sent.
//! Nobody is blamed, because a correct proposer that restarts can also sign twice.

use std::collections::BTreeSet;

use tiercert_types::{Statement, ValidatorIndex, View};

use crate::{
    chain::Chain,
    data::Proposals,
    keys::Verifier,
    message::{Message, ProposalSignature},
    overlay::{context::Context, outbox::Outbox},
};

#[derive(Default)]
struct ViewState {
    view: View,
    /// The result of [`find_held`].
    held: Option<(ProposalSignature, Statement)>,
    /// Verified signatures of the view's proposer on different proposals.
    signatures: Vec<ProposalSignature>,
    answered_peers: BTreeSet<ValidatorIndex>,
}

pub struct Equivocation {
    verifier: Verifier,
    state: ViewState,
}

/// Returns the signature of the held proposal of the current view's proposer, and the prepare statement for it.
fn find_held(proposals: &Proposals, chain: &Chain) -> Option<(ProposalSignature, Statement)> {
    let view = chain.get_view();
    let proposal = proposals.iter_proposals(view).find(|proposal| chain.is_scheduled(&proposal.header))?;
    Some((proposal.get_signature(), Statement::Prepare { view, block_hash: proposal.header.compute_hash() }))
}

impl Equivocation {
    pub fn new(verifier: Verifier) -> Self {
        Self { verifier, state: ViewState::default() }
    }

    pub fn is_proven(&self, view: View) -> bool {
        self.state.view == view && self.state.signatures.len() > 1
    }

    fn get_state(&mut self, proposals: &Proposals, chain: &Chain) -> &mut ViewState {
        if self.state.view != chain.get_view() {
            self.state = ViewState { view: chain.get_view(), ..ViewState::default() };
        }
        self.state.held = self.state.held.or_else(|| find_held(proposals, chain));
        &mut self.state
    }

    /// Answers `sender` once if its unverified vote on `statement` is for another block of the current view. A
    /// proof is the answer to any prepare vote, so it reaches those who hedge past a withholding combiner.
    pub fn observe_vote(
        &mut self,
        (sender, statement): (ValidatorIndex, Statement),
        proposals: &Proposals,
        chain: &Chain,
        outbox: &mut Outbox,
    ) {
        if !matches!(statement, Statement::Prepare { view, .. } if view == chain.get_view()) {
            return;
        }
        let is_proven = self.is_proven(chain.get_view());
        let state = self.get_state(proposals, chain);
        let signatures = match &state.held {
            _ if is_proven => &state.signatures,
            Some((signature, held_statement)) if *held_statement != statement => {
                std::slice::from_ref(signature)
            }
            _ => return,
        };
        if state.answered_peers.insert(sender) {
            signatures
                .iter()
                .for_each(|&signature| outbox.send([sender], Message::ProposalSignature(signature)));
        }
    }

    /// Passes both signatures on along the overlay, in both directions, once `signature` is the second one.
    pub fn handle_signature(
        &mut self,
        (sender, signature): (ValidatorIndex, ProposalSignature),
        proposals: &Proposals,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let (view, index) = (chain.get_view(), context.config.index);
        if (signature.view, signature.proposer) != (view, chain.get_proposer(view)) || self.is_proven(view) {
            return;
        }
        let state = self.get_state(proposals, chain);
        let known = state.held.iter().map(|(held, _)| held).chain(&state.signatures);
        let known: Vec<_> = known.copied().filter(|known| known.proposer == signature.proposer).collect();
        let other = known.iter().copied().find(|known| known.content_hash != signature.content_hash);
        if other.is_none() && !known.is_empty() {
            return;
        }
        let digest = signature.compute_digest(&context.config.chain_id, context.config.epoch);
        if !self.verifier.verify_digest(signature.proposer, &digest, &signature.signature) {
            return outbox.blame_relay(sender);
        }
        self.state.signatures = other.into_iter().chain([signature]).collect();
        if self.is_proven(view) {
            let roles = context.get_current_roles();
            let aggregators =
                roles.iter_aggregators(context.config.region).filter(|_| roles.is_combiner(index));
            let peers = aggregators.chain(roles.get_downstream(index)).chain([sender]);
            let peers: Vec<_> = peers.filter(|&peer| peer != index).collect();
            for &signature in &self.state.signatures {
                outbox.send(peers.iter().copied(), Message::ProposalSignature(signature));
            }
            self.state.answered_peers = peers.into_iter().collect();
        }
    }
}
