//! Computes a block's signatures while the validator waits for a sync or a proof.
//!
//! The [`Signer`] keeps them, and releases each only for its permit. So this decides only when the work is done.

use std::sync::Arc;

use tiercert_consensus::BlockId;
use tiercert_types::{Block, Hash, Statement};

use crate::{keys::Signer, overlay::context::Context, time::Timers};

/// The validators of a host spread their work over this many instants, so that they delay no message in transit.
const PHASE_COUNT: u64 = 32;

#[derive(Default)]
pub struct Presigning {
    block_hash: Hash,
    /// When the signatures that follow the prepare vote are computed, unless that is done.
    start_at_us: Option<u64>,
}

impl Presigning {
    /// `valid_block` is that of the current view.
    pub fn poll(
        &mut self,
        valid_block: Option<&Arc<Block>>,
        signer: &Signer,
        context: &Context,
        timers: &mut Timers,
    ) {
        let Some(block) = valid_block else { return };
        if std::mem::replace(&mut self.block_hash, block.hash) != block.hash {
            signer.presign_vote(Statement::Prepare { view: block.header.get_view(), block_hash: block.hash });
            // Until `local_us` has passed, the prepare votes of this host's other validators are more urgent.
            let (local_us, index) = (context.timeouts.local_us, u64::from(context.config.index.0));
            self.start_at_us = Some(timers.start(local_us + local_us * (index % PHASE_COUNT) / PHASE_COUNT));
        } else if self.start_at_us.take_if(|start_at_us| timers.poll(*start_at_us)).is_some() {
            let id = BlockId::new(block);
            signer.presign_vote(id.to_statement());
            signer.presign_share(id);
            signer.presign_vote(Statement::Store { height: id.height });
        }
    }
}
