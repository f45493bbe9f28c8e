//! Checks the stripes that correct validators send, and the roles in the blocks that they vote for.

use std::sync::Arc;

use bytes::Bytes;
use tiercert_protocol::Proposal;
use tiercert_types::{Block, Certificate, Header, Statement, ValidatorIndex};

use super::{Checker, Property};
use crate::metadata::{MAX_EVIDENCE_AGE, Metadata};

fn is_recent(votes: &Certificate, header: &Header) -> bool {
    let (number, current) = match votes.statement {
        Statement::Prepare { view, .. } | Statement::Skip { view } | Statement::Close { view, .. } => {
            (view.0, header.view)
        }
        Statement::Commit { height, .. } | Statement::Store { height } => (height.0, header.height),
    };
    current.saturating_sub(number) <= MAX_EVIDENCE_AGE
}

impl Checker {
    pub(super) fn check_stripes(
        &mut self,
        sender: ValidatorIndex,
        proposal: &Arc<Proposal>,
        stripes: &[(u8, Bytes)],
    ) {
        let is_signed = self.last_proposal.as_ref() == Some(proposal) || self.record_proposal(proposal);
        let is_authentic = |(index, bytes): &(u8, Bytes)| {
            proposal.layout.hashes.get(usize::from(*index))
                == Some(&tiercert_protocol::StripeLayout::hash_stripe(bytes))
        };
        if !(self.byzantine.contains(sender) || (is_signed && stripes.iter().all(is_authentic))) {
            let detail = format!("validator {sender} passes on a forged stripe of {:?}", proposal.header);
            self.report(Property::Verification, detail);
        }
    }

    /// Returns whether the proposer has signed `proposal`.
    fn record_proposal(&mut self, proposal: &Arc<Proposal>) -> bool {
        let (header, proposer) = (&proposal.header, proposal.header.get_proposer());
        let digest = proposal.compute_digest(&self.keys.genesis.chain_id);
        if proposer.as_usize() >= self.keys.schemes.len()
            || !self.keys.schemes[0].verify_digest(proposer, &digest, &proposal.signature)
        {
            return false;
        }
        for votes @ Certificate { statement, aggregate } in &proposal.evidence {
            self.check_verified(proposer, *statement, aggregate);
            if is_recent(votes, header)
                && self.verify(*statement, Some(&aggregate.signers), aggregate.signature)
            {
                let proven = self.proven_voters.entry(header.compute_hash());
                proven.or_insert_with(|| aggregate.signers.clone()).union_with(&aggregate.signers);
            }
        }
        self.last_proposal = Some(proposal.clone());
        true
    }

    /// Checks the metadata of a `block` for which `voter` casts a prepare vote.
    pub(super) fn check_roles(&mut self, voter: ValidatorIndex, block: &Block) {
        // A proposer may vote before its evidence has left it.
        if self.byzantine.contains(voter) || voter == block.header.get_proposer() {
            return;
        }
        let parent = self
            .blocks
            .get(&block.header.parent_hash)
            .filter(|parent| parent.header.epoch == block.header.epoch)
            .map_or_else(
                || Metadata::for_genesis(self.keys.schemes.len()),
                |parent| Metadata::decode(&parent.metadata),
            );
        let child = Metadata::decode(&block.metadata);
        let mut unproven = child.report;
        let proven =
            [&parent.report, &parent.parent_report].into_iter().chain(self.proven_voters.get(&block.hash));
        proven.for_each(|validators| unproven.subtract(validators));
        if !unproven.is_empty() {
            let detail =
                format!("validator {voter} votes for {block:?}, which lists {unproven:?} without evidence");
            self.report(Property::Roles, detail);
        }
        if (child.parent_report, child.grandparent_report, child.parent_pass_count)
            != (parent.report, parent.parent_report, parent.pass_count)
            || child.pass_count < parent.pass_count.saturating_sub(1)
        {
            let detail =
                format!("validator {voter} votes for {block:?}, which misstates the metadata of its parent");
            self.report(Property::Roles, detail);
        }
    }
}
