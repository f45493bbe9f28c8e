//! Attempts to steer the roles, the routes and the failure detector.

use rand::{RngExt, seq::IteratorRandom};
use tiercert_protocol::{Message, Proposal};
use tiercert_types::{Aggregate, Bitmap, Block, Certificate, Statement};

use super::Adversary;
use crate::{
    checker::Checker,
    metadata::{MAX_EVIDENCE_AGE, Metadata},
};

impl Adversary {
    /// Returns an empty variant of `original` that lists every validator with missing, stale or forged evidence, or
    /// that misstates the metadata of its parent.
    pub(super) fn build_false_roles(&mut self, original: &Proposal, checker: &Checker) -> Message {
        let (mut metadata, view) = (Metadata::decode(&original.metadata), original.header.get_view());
        let (all, mut evidence) = (Bitmap::full(self.keys.schemes.len()), original.evidence.clone());
        let kind = self.rng.random_range(0..6);
        if kind < 3 {
            metadata.report = all.clone();
        }
        match kind {
            0 => evidence.clear(),
            1 => {
                let is_stale = |statement: &&Statement| {
                    statement.get_view().is_some_and(|voted_view| voted_view + MAX_EVIDENCE_AGE < view)
                };
                let stale = checker.voters.keys().filter(is_stale).sample(&mut self.rng, 3);
                evidence =
                    stale.into_iter().map(|&statement| self.assemble_votes(statement, checker)).collect();
            }
            2 => {
                let statement = Statement::Skip { view };
                let signature = self.keys.schemes[original.header.get_proposer()].sign_vote(&statement);
                evidence = vec![Certificate { statement, aggregate: Aggregate { signers: all, signature } }];
            }
            3 => metadata.parent_report.remove(self.latest_proposer),
            4 => metadata.grandparent_report.remove(self.latest_proposer),
            _ => (metadata.pass_count, metadata.parent_pass_count) = (0, self.rng.random_range(0..2)),
        }
        let block = Block::seal(original.header.clone(), metadata.encode(), []);
        self.sign_block(&block, original.proofs.clone(), evidence)
    }

    /// Sends all a certificate on `statement` without the next correct proposers, once the other votes allow it.
    /// The failure detector takes those that are omitted for silent.
    pub(super) fn omit_next_proposers(&mut self, statement: Statement, checker: &Checker) {
        let Some(mut signers) = checker.voters.get(&statement).cloned() else { return };
        let order = &self.proposer_order;
        let following = order.iter().cycle().skip_while(|&&index| index != self.latest_proposer).skip(1);
        let omitted = following.filter(|index| !self.byzantine.contains(index)).take(self.byzantine.len());
        omitted.for_each(|&index| signers.remove(index));
        if signers.count() >= self.keys.genesis.threshold && self.omitted_statements.insert(statement) {
            let aggregate = self.keys.assemble_aggregate(&statement, signers).expect("signers is a quorum");
            let sender = self.draw_sender();
            self.broadcast(sender, Message::Certificate(Certificate { statement, aggregate }));
        }
    }

    /// Returns extreme delays, which are sometimes not `region_count` many.
    pub(super) fn draw_delays_us(&mut self, region_count: usize) -> Vec<u32> {
        let length = if self.rng.random_bool(0.1) { region_count - 1 } else { region_count };
        (0..length).map(|_| [0, 0, u32::MAX - 1, u32::MAX][self.rng.random_range(0..4)]).collect()
    }
}
