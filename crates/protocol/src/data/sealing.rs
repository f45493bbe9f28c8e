//! Builds this validator's blocks.

use tiercert_consensus::ProposalPermit;
use tiercert_types::{Block, Header};

use super::transactions::Transactions;
use crate::{
    chain::Chain,
    overlay::{Overlay, router::Router},
    schedule::{Metadata, Parent},
};

/// While more blocks than this are prepared but not final, a proposer adds only empty ones, and at twice as many
/// a voter prepares no other. Proposals cannot stop, since only a descendant may be able to finalize them.
pub const MAX_PENDING_DEPTH: u64 = 8;

pub fn seal_block(
    ProposalPermit { view, parent, .. }: &ProposalPermit,
    transactions: &Transactions,
    overlay: &mut Overlay,
    chain: &Chain,
    router: &Router,
) -> Block {
    let (config, view) = (router.get_config(), *view);
    let parent = Parent::new(parent, config);
    let slot = config.slots.get_slot_at(router.get_time().wall_us / 1000).max(parent.block.header.slot + 1);
    let skip_signers = chain.get_tree().get_skip_proof(view - 1).map(|proof| &proof.aggregate.signers);
    // Silent aggregators deliver no activity, so the parent's report would keep them in their roles.
    let report = overlay.build_report(view, skip_signers.unwrap_or(&parent.metadata.report));
    let metadata = Metadata {
        cursor: parent.get_child_cursor(config, view),
        proposers: skip_signers.unwrap_or(&report).clone(),
        report,
        parent_report: parent.metadata.report.clone(),
    };
    let header = Header {
        epoch: config.epoch.0,
        height: parent.block.header.height + 1,
        view: view.0,
        slot,
        proposer: config.index.0,
        parent_hash: parent.block.hash,
        ..Header::default()
    };
    let depth = chain.get_pending_depth(&header);
    let selected = (depth <= MAX_PENDING_DEPTH && chain.damage.is_index_complete())
        .then(|| transactions.select(&parent.block, config.slots.get_time_ms(slot), chain));
    Block::seal(header, metadata.encode(), selected.unwrap_or_default())
}
