//! Builds this validator's blocks.

use tiercert_consensus::{MAX_PENDING_DEPTH, ProposalPermit};
use tiercert_types::{Block, BlockKind, Commitments, Hash, Header};

use super::{
    proposals::SealedBlock,
    transactions::{Selection, Transactions},
};
use crate::{
    chain::Chain,
    execution::ProposedExecutions,
    message::Cut,
    overlay::{Overlay, context::Context},
    schedule::{Metadata, Parent},
};

pub fn seal_block(
    ProposalPermit { view, parent, .. }: &ProposalPermit,
    nonce_root: Hash,
    proposed: ProposedExecutions,
    transactions: &Transactions,
    overlay: &Overlay,
    chain: &Chain,
    context: &Context,
) -> SealedBlock {
    let config = &context.config;
    let parent = Parent::new(parent, config);
    // Voters reject a slot that is ahead of their wall clocks, which may all have been set back.
    let wall_us = context.now.wall_us.min(context.get_cluster_time().wall_us);
    let slot = config.slots.get_slot_at(wall_us / 1000).max(parent.block.header.slot + 1);
    let header = Header {
        epoch: config.epoch.0,
        height: parent.block.header.height + 1,
        view: view.0,
        slot,
        proposer: config.index.0,
        parent_hash: parent.block.hash,
        ..Header::default()
    };
    let (metadata, evidence) = overlay.build_metadata(&parent, &header, chain, context);
    let metadata = Metadata { nonce_root, ..metadata };
    let depth = chain.get_pending_depth(&header);
    let kind = chain.select_kind(&parent.block);
    let selected = (kind != BlockKind::Closing
        && !proposed.is_backlog_full
        && depth <= MAX_PENDING_DEPTH
        && chain.damage.is_index_complete())
    .then(|| transactions.select(&parent.block, config.slots.get_time_ms(slot), chain, context));
    let Selection { entries, parts } = selected.unwrap_or_default();
    let commitments = Commitments {
        executions: proposed.executions,
        application: proposed.counters,
        ..Commitments::new(kind, &[])
    };
    let block = Block::seal_with_ids(header, metadata.encode(&commitments), entries, &[]);
    let cut = parts.map(|parts| Cut { parts, system_data: block.get_system_data() });
    SealedBlock {
        block,
        cut,
        evidence,
        execution_certificates: proposed.certificates,
        region_limit: transactions.find_region_limit(context),
    }
}
