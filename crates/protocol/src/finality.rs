//! Delivers the three levels in height order, stores final blocks and casts store votes.

use std::collections::BTreeMap;

use tiercert_types::{FinalBlock, Hash, Height, Record, Statement, View, development::BlockTrace};

use crate::{Output, Subject, Validator};

const RECENT_HEIGHT_COUNT: usize = 64;

#[derive(Default)]
pub struct Finality {
    /// The views of the latest full heights.
    views: BTreeMap<Height, View>,
    /// The highest height for which a store vote was queued.
    store_vote_height: Height,
    pub saved_height: Height,
    pub traces: BTreeMap<Height, BlockTrace>,
}

impl Finality {
    pub fn get_view(&self, height: Height) -> Option<View> {
        self.views.get(&height).copied()
    }
}

type Stage = fn(&mut BlockTrace) -> &mut Option<i64>;

impl Validator {
    /// Records the time at which the block with `hash` reached `stage`.
    pub(crate) fn trace_block(&mut self, hash: &Hash, stage: Stage) {
        let Some(header) = self.chain.get_link(hash).map(|link| &link.header) else { return };
        let (height, traces) = (header.get_height(), &mut self.finality.traces);
        if height > self.chain.highest_preliminary + RECENT_HEIGHT_COUNT as u64 {
            return;
        }
        if traces.get(&height).is_none_or(|trace| trace.slot != header.slot) {
            traces.insert(
                height,
                BlockTrace {
                    height: height.0,
                    slot: header.slot,
                    proposer: header.proposer,
                    ..Default::default()
                },
            );
        }
        if traces.len() > RECENT_HEIGHT_COUNT {
            traces.pop_first();
        }
        self.trace_height(height, stage);
    }

    pub(crate) fn trace_height(&mut self, height: Height, stage: Stage) {
        if let Some(trace) = self.finality.traces.get_mut(&height) {
            let slot_time_us = self.context.genesis.get_slot_time_ms(trace.slot).saturating_mul(1000);
            stage(trace).get_or_insert(self.context.now.wall_us.wrapping_sub(slot_time_us) as i64);
        }
    }

    /// Marks the ancestors of final blocks as final, and casts the votes of rule 5.
    pub(crate) fn propagate_finality(&mut self) {
        let tip_height = self.chain.get_tip_height();
        let top_height = self.chain.final_hashes.keys().next_back().copied().unwrap_or(Height::ZERO);
        for height in (tip_height + 1).iter_through(top_height).rev() {
            let Some(&block_hash) = self.chain.final_hashes.get(&height) else { continue };
            let header = self.chain.blocks.get(&block_hash).map(|pending| pending.block.header.clone());
            let is_preliminary = self.chain.preliminary.contains_key(&height);
            if let Some(header) = &header {
                if is_preliminary {
                    self.chain.highest_view = self.chain.highest_view.max(header.get_view());
                }
                if height > tip_height + 1 {
                    self.chain.mark_final(height - 1, header.parent_hash);
                }
            }
            let view = header.map_or(self.chain.get_view(), |header| header.get_view());
            if !self.chain.full.contains_key(&height) {
                self.queue_commit_vote(Subject { height, block_hash }, view, 0);
            } else if !is_preliminary {
                // Faulty validators can merge the shares first, and withhold their own votes.
                self.ballots.insert(Statement::Commit { height, block_hash }, view, 0);
            }
        }
    }

    pub(crate) fn deliver_preliminary(&mut self) {
        loop {
            let height = self.chain.anchor.header.get_height() + 1;
            let pending = self.chain.final_hashes.get(&height).and_then(|hash| self.chain.blocks.get(hash));
            let Some((pending, aggregate)) = pending.zip(self.chain.preliminary.get(&height)) else { return };
            let (block, aggregate) = (pending.block.clone(), aggregate.clone());
            assert_eq!(
                block.header.parent_hash, self.chain.anchor.hash,
                "the final chain forks at height {height}"
            );
            self.chain.anchor = pending.link.clone();
            self.chain.highest_view = self.chain.highest_view.max(block.header.get_view());
            let slot_time_ms = self.context.genesis.get_slot_time_ms(block.header.slot);
            self.chain.transaction_index.write().insert_block(&block, slot_time_ms);
            self.pool.remove_final(&self.context, &block, slot_time_ms);
            self.consensus.backoff.shrink();
            self.trace_block(&block.hash, |trace| &mut trace.preliminary_us);
            self.context.outputs.push_back(Output::Preliminary { block, aggregate });
            self.chain.prune();
        }
    }

    pub(crate) fn deliver_full(&mut self) {
        while self.chain.get_backlog() > 0 {
            let height = self.chain.get_tip_height() + 1;
            let Some((hash, full)) = self.chain.full.remove(&height) else { break };
            self.chain.mark_final(height, hash);
            let block = self.chain.blocks[&hash].block.clone();
            self.trace_block(&hash, |trace| &mut trace.full_us);
            self.finality.views.insert(height, block.header.get_view());
            if self.finality.views.len() > RECENT_HEIGHT_COUNT {
                self.finality.views.pop_first();
            }
            self.context.outputs.push_back(Output::Full { height, certificate: full.clone() });
            let tip = FinalBlock { block, preliminary: self.chain.preliminary[&height].clone(), full };
            self.context.append(Record::Final(tip.clone()));
            self.chain.tip = Some(tip);
            self.chain.prune();
        }
        let full_count = self.chain.highest_full.distance_from(self.chain.get_tip_height());
        let max_backlog = &mut self.context.statistics.max_backlog;
        *max_backlog = (*max_backlog).max(self.chain.get_backlog().saturating_sub(full_count));
    }

    /// Casts a store vote for each new full height, after a sync. A validator that is catching up votes
    /// only for heights near the top, since a saved certificate covers all heights below its own.
    pub(crate) fn cast_store_votes(&mut self) {
        let tip_height = self.chain.get_tip_height();
        if self.finality.store_vote_height == tip_height || !self.pull.damaged_heights.is_empty() {
            return;
        }
        let lowest_useful =
            self.chain.highest_full.distance_from(Height(2)).max(self.chain.get_saved_height().0);
        let first_height = (self.finality.store_vote_height + 1).max(Height(lowest_useful));
        if first_height > tip_height {
            return;
        }
        self.finality.store_vote_height = tip_height;
        let sync_id = self.context.request_sync();
        for height in first_height.iter_through(tip_height) {
            let view = self.finality.get_view(height).unwrap_or(self.chain.get_view());
            self.ballots.insert(Statement::Store { height }, view, sync_id);
        }
    }

    pub(crate) fn deliver_saved(&mut self) {
        let (saved_height, previous_height) = (self.chain.get_saved_height(), self.finality.saved_height);
        if saved_height <= previous_height || saved_height > self.chain.get_tip_height() {
            return;
        }
        let saved = self.chain.saved.clone().expect("saved_height is positive");
        for height in (previous_height + 1).iter_through(saved_height).rev().take(RECENT_HEIGHT_COUNT) {
            self.trace_height(height, |trace| &mut trace.saved_us);
        }
        self.finality.saved_height = saved_height;
        self.context.outputs.push_back(Output::Saved(saved.clone()));
        self.context.append(Record::Saved(saved));
    }
}
