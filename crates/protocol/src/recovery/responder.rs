//! Answers the queries of other validators.

use tiercert_types::{Certificate, Hash, ValidatorIndex};

use super::delegate::Delegate;
use crate::{
    chain::Chain,
    keys::Signer,
    message::{Answer, Condition, Message, RecoveryResponse},
    overlay::{context::Context, outbox::Outbox},
};

pub struct Responder {
    signer: Signer,
    incarnation: u64,
    pub delegate: Delegate,
}

impl Responder {
    pub fn new(signer: Signer, incarnation: u64) -> Self {
        Self { signer, incarnation, delegate: Delegate::default() }
    }

    fn build_answer(&self, condition: Condition, chain: &Chain, context: &Context) -> Answer {
        let (highest_view, wall_us) = (chain.get_tree().get_highest_view(), context.now.wall_us);
        Answer { condition, highest_view, incarnation: self.incarnation, wall_us }
    }

    pub fn send_attestation(
        &self,
        delegate: ValidatorIndex,
        challenge: Hash,
        condition: Condition,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let attestation = self.signer.sign_answer(self.build_answer(condition, chain, context), &challenge);
        outbox.send([delegate], Message::Attestation { challenge, attestation });
    }

    /// `tallied` are the verified prepare and skip votes that are not part of a proof.
    pub fn send_response(
        &self,
        (requester, nonce): (ValidatorIndex, u64),
        condition: Condition,
        tallied: impl Iterator<Item = Certificate>,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let (tree, saved) = (chain.get_tree(), chain.get_saved_certificate());
        let highest_proof = tree.iter_proofs().max_by_key(|proof| proof.statement.get_view());
        let mut certificates = Vec::from_iter(highest_proof.cloned());
        certificates.extend(chain.iter_preliminary().next_back().into_iter().chain(saved.cloned()));

        let lists_requester = |votes: &Certificate| votes.aggregate.signers.contains(requester);
        let view_votes = tallied.chain(tree.iter_proofs().map(|proof| Certificate::clone(proof)));
        let evidence = [
            view_votes
                .filter(lists_requester)
                .max_by_key(|votes| (votes.statement.get_view(), votes.statement)),
            chain.iter_preliminary().map(|certificate| certificate.into_inner()).rfind(lists_requester),
            saved.map(|saved| Certificate::clone(saved)).filter(lists_requester),
        ];
        let (answer, evidence) =
            (self.build_answer(condition, chain, context), evidence.into_iter().flatten().collect());
        outbox.send(
            [requester],
            Message::RecoveryResponse(RecoveryResponse { nonce, answer, certificates, evidence }),
        );
    }
}
