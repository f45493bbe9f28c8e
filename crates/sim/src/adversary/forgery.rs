//! Input that a correct validator must verify before it relays it or acts on it.

use std::sync::Arc;

use rand::RngExt;
use tiercert_protocol::{Hop, MergeRequest, Message, Proposal, Subject};
use tiercert_types::{Aggregate, Bitmap, ByteArray, Certificate, Statement, ValidatorIndex, View};

use super::{Adversary, Injection};

impl Adversary {
    /// Signs the latest proposal, or a block that nobody proposed, with the group secret.
    pub(super) fn forge_full_certificate(&mut self) {
        let mut subject = self.latest.1;
        if self.rng.random() {
            subject.height += [0, 1, 3, 1000][self.rng.random_range(0..4)];
            subject.block_hash = ByteArray(self.rng.random());
        }
        let owners = Bitmap::full(self.keys.schemes.len());
        let certificate =
            self.keys.assemble_full(&subject.to_statement(), &owners).expect("all shares merge");
        let sender = self.draw_sender();
        self.inject(sender, 0, Message::Full { subject, certificate });
    }

    /// Overtakes a correct proposer's stripe with a copy that carries a forged proof.
    pub(super) fn attach_forged_proof(&mut self, stripe: &Message) {
        let Message::Stripe { proposal, index, bytes, hop: Hop::Transit } = stripe else { return };
        let view = View(self.rng.random_range(0..=proposal.header.view));
        let aggregate =
            Aggregate { signers: Bitmap::full(self.keys.schemes.len()), signature: Default::default() };
        let mut proposal = Proposal::clone(proposal);
        proposal.proofs.push(Certificate { statement: Statement::Skip { view }, aggregate });
        let sender = self.draw_sender();
        let (proposal, bytes) = (Arc::new(proposal), bytes.clone());
        self.inject(sender, 0, Message::Stripe { proposal, index: *index, bytes, hop: Hop::Transit });
    }

    /// Asks `merger` to merge the shares of `owners`, as soon as it holds them.
    pub(super) fn request_merge(&mut self, merger: ValidatorIndex, subject: Subject, owners: &Bitmap) {
        let (validator_count, threshold) = (self.keys.schemes.len(), self.keys.genesis.threshold);
        let others = ValidatorIndex::iter_all(validator_count).filter(|&index| !owners.contains(index));
        let contributors =
            Bitmap::from_indices(validator_count, owners.iter_validators().chain(others).take(threshold));
        let mut part = owners.clone();
        part.intersect_with(&contributors);
        let message =
            Message::MergeRequest(MergeRequest { subject, attempt: 1, contributors, part, recheck: false });
        let sender = self.draw_sender();
        self.injections.push(Injection { sender, recipients: vec![merger], delay_us: 0, message });
    }
}
