//! Input that a correct validator must verify before it relays it or acts on it.

use std::sync::Arc;

use rand::RngExt;
use tiercert_protocol::{BlockId, FullProof, MergeRequest, Message, Proposal, ShareRoute};
use tiercert_types::{Aggregate, Bitmap, ByteArray, Certificate, Statement, ValidatorIndex, View};

use super::{Adversary, Injection};
use crate::checker::Checker;

impl Adversary {
    /// Adds the Byzantine votes on `statement` to those that were sent. They need not be a quorum.
    pub(super) fn assemble_votes(&self, statement: Statement, checker: &Checker) -> Certificate {
        let list_byzantine = || Bitmap::from_indices(self.keys.schemes.len(), self.byzantine.iter().copied());
        let signers = checker.voters.get(&statement).cloned().unwrap_or_else(list_byzantine);
        let aggregate =
            self.keys.assemble_aggregate(&statement, signers).expect("tactics need a Byzantine validator");
        Certificate { statement, aggregate }
    }

    /// Merges the shares of `owners`. The preliminary certificate claims all signers if it lacks a quorum.
    pub(super) fn build_full(&self, block_id: BlockId, owners: &Bitmap, checker: &Checker) -> Message {
        let full = self.keys.assemble_full(&block_id.to_statement(), owners).expect("owners has t members");
        let mut preliminary = self.assemble_votes(block_id.to_statement(), checker).aggregate;
        if preliminary.signers.count() < self.keys.genesis.threshold {
            preliminary.signers = Bitmap::full(self.keys.schemes.len());
        }
        Message::Full(FullProof { preliminary, full, block_id })
    }
    /// Signs the latest proposal, or a block that nobody proposed, with the group secret.
    pub(super) fn forge_full_certificate(&mut self, checker: &Checker) {
        let mut block_id = self.latest.1;
        if self.rng.random() {
            block_id.height += [0, 1, 3, 1000][self.rng.random_range(0..4)];
            block_id.block_hash = ByteArray(self.rng.random());
        }
        let message = self.build_full(block_id, &Bitmap::full(self.keys.schemes.len()), checker);
        let sender = self.draw_sender();
        self.inject(sender, 0, message);
    }

    /// Overtakes a correct proposer's stripe with a copy that carries a forged proof.
    pub(super) fn attach_forged_proof(&mut self, stripe: &Message) {
        let Message::Stripes { proposal, stripes, announced, .. } = stripe else { return };
        let view = View(self.rng.random_range(0..=proposal.header.view));
        let aggregate =
            Aggregate { signers: Bitmap::full(self.keys.schemes.len()), signature: Default::default() };
        let mut proposal = Proposal::clone(proposal);
        proposal.proofs.push(Certificate { statement: Statement::Skip { view }, aggregate });
        let sender = self.draw_sender();
        let (proposal, stripes) = (Arc::new(proposal), stripes.clone());
        self.inject(
            sender,
            0,
            Message::Stripes { proposal, stripes, announced: *announced, is_repair: false },
        );
    }

    /// Overtakes the shares of a correct checker with forged ones, as if a merger had relayed them.
    pub(super) fn forge_relayed_shares(
        &mut self,
        block_id: BlockId,
        owners: impl Iterator<Item = ValidatorIndex>,
    ) {
        let sender = self.draw_sender();
        let scheme = &self.keys.schemes[sender];
        let forged = scheme
            .decode_unchecked(&scheme.sign_share(&Statement::Skip { view: View::ZERO }))
            .expect("an own share decodes");
        let shares = owners.map(|owner| (owner, forged.clone())).collect();
        self.broadcast(sender, Message::CheckedShares { block_id, shares, route: ShareRoute::Relayed });
    }

    /// Asks `merger` to merge the shares of `owners`, as soon as it holds them.
    pub(super) fn request_merge(
        &mut self,
        merger: ValidatorIndex,
        block_id: BlockId,
        owners: &Bitmap,
        checker: &Checker,
    ) {
        let (validator_count, threshold) = (self.keys.schemes.len(), self.keys.genesis.threshold);
        let others = ValidatorIndex::iter_all(validator_count).filter(|&index| !owners.contains(index));
        let contributors =
            Bitmap::from_indices(validator_count, owners.iter_validators().chain(others).take(threshold));
        let mut part = owners.clone();
        part.intersect_with(&contributors);
        let request = MergeRequest { attempt: 1, contributors, part, recheck: false };
        let message = Message::MergeRequest {
            preliminary: self.assemble_votes(block_id.to_statement(), checker),
            request,
        };
        let sender = self.draw_sender();
        self.injections.push(Injection { sender, recipients: vec![merger], delay_us: 0, message });
    }
}
