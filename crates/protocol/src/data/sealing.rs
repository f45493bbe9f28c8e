//! Builds this validator's blocks.

use bytes::Bytes;
use tiercert_consensus::{MAX_PENDING_DEPTH, ProposalPermit};
use tiercert_dkg::MAX_CHUNK_BYTES;
use tiercert_types::{Block, BlockKind, Commitments, EntryList, Hash, Header};

use super::{
    lanes::Selection,
    proposals::{Proposals, SealedBlock},
    transactions::Transactions,
};
use crate::{
    chain::Chain,
    execution::ProposedExecutions,
    message::Cut,
    overlay::{Overlay, context::Context},
    schedule::{Metadata, Parent},
    system_data::SystemData,
};

const MARKER_BYTES: usize = Block::SYSTEM_DATA_MARKER_BYTES;

pub fn seal_block(
    ProposalPermit { view, parent, .. }: &ProposalPermit,
    nonce_root: Hash,
    proposed: ProposedExecutions,
    (transactions, system_data, proposals): (&Transactions, &mut SystemData, &Proposals),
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
    let (mut selected, mut chunks) = (Selection::default(), Bytes::new());
    if kind != BlockKind::Closing && depth <= MAX_PENDING_DEPTH && chain.damage.is_index_complete() {
        // The ceremony gets half of a block, and whatever the transactions leave.
        let (limit, max_bytes) =
            (transactions.lanes.get_max_system_bytes(proposals, context), config.parameters.max_block_bytes);
        let mut select_chunks = |limit: usize| {
            system_data.select_chunks(&parent.block, limit.saturating_sub(MARKER_BYTES), chain, context)
        };
        chunks = select_chunks(limit.min(max_bytes / 2));
        let reserved_bytes = if chunks.is_empty() { 0 } else { chunks.len() + MARKER_BYTES };
        if !proposed.is_backlog_full {
            selected = transactions.lanes.select_transactions(
                &parent.block,
                config.slots.get_time_ms(slot),
                (max_bytes - reserved_bytes, transactions.limits.proposed),
                chain,
                context,
            );
        }
        if reserved_bytes > 0
            && let free_bytes = limit.min(max_bytes.saturating_sub(selected.encoded_size))
            && free_bytes > reserved_bytes + MAX_CHUNK_BYTES
        {
            chunks = select_chunks(free_bytes);
        }
    }
    let commitments = Commitments {
        executions: proposed.executions,
        application: proposed.counters,
        ..Commitments::new(kind, &chunks)
    };
    let Selection { runs, parts, inline, .. } = selected;
    let inline_entries = Block::encode_transactions(&inline);
    let inline = EntryList::decode(inline_entries.clone());
    let runs = [&runs[..], &[inline.as_run()]].concat();
    let block = Block::seal_runs(header, metadata.encode(&commitments), &runs, &chunks);
    let cut =
        (!parts.is_empty()).then(|| Cut { parts, inline_entries, system_data: block.get_system_data() });
    SealedBlock { block, cut, evidence, execution_certificates: proposed.certificates }
}
