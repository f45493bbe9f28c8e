//! Seals this validator's blocks (rule 1), and admits the proposals of others.

use std::sync::Arc;

use bytes::Bytes;
use tiercert_types::{Block, EPOCH, Header, ValidatorIndex, View};

use crate::{
    Hop, Proposal, Validator,
    certificates::VIEW_WINDOW,
    chain::{Link, collect_transaction_ids},
    schedule::Metadata,
};

/// With more heights preliminary but not yet full, proposers hold back and submissions are refused.
const MAX_BACKLOG: u64 = 8;
/// The most views whose proofs accompany a proposal. Older proofs are pulled.
const MAX_ATTACHED_VIEWS: usize = 8;

impl Validator {
    pub(crate) fn is_backlog_full(&self) -> bool {
        self.chain.highest_preliminary > self.chain.get_tip_height() + MAX_BACKLOG
            && !self.context.is_serial_baseline()
    }

    /// The expected proposers of `count` views from `view` on.
    pub(crate) fn get_proposers(&self, view: View, count: u64) -> Vec<ValidatorIndex> {
        let link = self.chain.get_latest_link();
        (view.0..view.0 + count)
            .map(View)
            .map(|view| link.get_proposer(&self.context.topology, view))
            .collect()
    }

    pub(crate) fn try_propose(&mut self) {
        let view = self.consensus.view;
        let Ok(parent) = self.chain.find_parent().cloned() else { return };
        if self.proposed_view >= view
            || parent.get_proposer(&self.context.topology, view) != self.context.index
            || self.consensus.has_voted(view, |_| true)
            || self.recovery.is_asking()
            || self.is_backlog_full()
            || !self.context.is_due(self.context.get_slot_deadline_us(parent.header.slot + 1))
        {
            return;
        }
        let Some(block) = self.seal_block(&parent, view) else { return };
        self.proposed_view = view;
        let proofs = self.chain.collect_proofs(view - 1, MAX_ATTACHED_VIEWS);
        let region_count = self.context.topology.region_count;
        let mut regions: Vec<_> =
            (1..=region_count).map(|offset| (self.context.get_region() + offset) % region_count).collect();
        self.equivocate_as_proposer(&block, &proofs, &mut regions);
        self.stripes.publish(&mut self.context, &block, proofs, &regions);
        self.insert_candidate(Arc::new(block));
    }

    fn seal_block(&mut self, parent: &Link, view: View) -> Option<Block> {
        let context = &self.context;
        let included = collect_transaction_ids(&self.chain.collect_branch(parent.hash).ok()??);
        let slot = context.genesis.get_slot_at(context.now.wall_us / 1000).max(parent.header.slot + 1);
        let skip_signers = self.chain.skipped.get(&(view - 1)).map(|proof| &proof.signers);
        // Silent aggregators deliver no activity, so the parent's report would keep them in their roles.
        let report =
            self.activity.build_report(context, view, skip_signers.unwrap_or(&parent.metadata.report));
        let metadata = Metadata {
            cursor: parent
                .metadata
                .get_child_cursor(&context.topology, view.distance_from(parent.header.get_view())),
            proposers: skip_signers.unwrap_or(&report).clone(),
            report,
            parent_report: parent.metadata.report.clone(),
        };
        let header = Header {
            epoch: EPOCH.0,
            height: (parent.header.get_height() + 1).0,
            view: view.0,
            slot,
            proposer: context.index.0,
            parent_hash: parent.hash,
            ..Header::default()
        };
        let transactions = self.pool.select(context, context.genesis.get_slot_time_ms(slot), &included);
        Some(Block::seal(header, borsh::to_vec(&metadata).ok()?.into(), transactions))
    }

    fn insert_candidate(&mut self, block: Arc<Block>) {
        if let Some(pending) = self.chain.insert_block(&self.context.genesis, block.clone()) {
            pending.is_candidate = true;
            self.trace_block(&block.hash, |trace| &mut trace.received_us);
            self.equivocate_as_voter(&block);
        }
    }

    pub(crate) fn handle_stripe(
        &mut self,
        sender: ValidatorIndex,
        proposal: Arc<Proposal>,
        stripe: (u8, Bytes),
        hop: Hop,
    ) {
        let header = &proposal.header;
        let is_new = !self.stripes.contains(&proposal);
        if is_new {
            if header.get_view() < self.chain.highest_view || proposal.proofs.len() > 2 * MAX_ATTACHED_VIEWS {
                return;
            }
            // Relays are not accountable for the attached proofs, which the signature does not cover.
            for proof in proposal.proofs.iter().filter(|proof| proof.statement.get_view().is_some()) {
                if self.is_needed(&proof.statement) {
                    if !self.context.verify_certificates(&[proof], None) {
                        self.context.reputation.failures.try_acquire(sender, self.context.now.monotonic_us);
                        break;
                    }
                    self.accept_certificate(proof.clone(), sender, self.context.now.monotonic_us);
                }
            }
            let parent = self.chain.get_link(&header.parent_hash).unwrap_or(self.chain.get_latest_link());
            if header.get_view() > self.chain.get_view() + VIEW_WINDOW
                || header.get_proposer() != parent.get_proposer(&self.context.topology, header.get_view())
                || !self.stripes.open(&mut self.context, sender, &proposal)
            {
                return;
            }
        }
        if self.stripes.handle_stripe(&mut self.context, sender, &proposal, stripe, hop) {
            self.completed_proposals.push((header.get_view(), header.get_proposer()));
        }
    }

    /// Hashes the bodies of complete proposals. This is a separate step so that relayed stripes leave first.
    pub(crate) fn assemble_blocks(&mut self) {
        for key in std::mem::take(&mut self.completed_proposals) {
            if let Some(block) = self.stripes.build_block(&mut self.context, key) {
                self.insert_candidate(block);
            }
        }
    }
}
