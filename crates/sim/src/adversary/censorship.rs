//! Attempts to keep the transactions of correct validators out of the chain.

use rand::RngExt;
use tiercert_consensus::REPORT_VIEW_COUNT;
use tiercert_protocol::{Hop, Proposal};
use tiercert_types::{Bitmap, Block, Header, MAX_BLOCK_EXPIRY_MS, Transaction, View};

use super::Adversary;
use crate::{MILLISECOND, config::GENESIS_TIME_MS, metadata::Metadata};

/// A pool holds a few blocks' worth of entries of at least this size.
const MIN_POOL_ENTRY_BYTES: usize = 48;
/// What fits into one message.
const MAX_TRANSACTION_COUNT: usize = 12_000;
/// How far ahead of the cluster the claimed views are.
const CLAIMED_VIEW_COUNT: u64 = 3;

impl Adversary {
    /// Sends every validator more transactions than its pool holds. No block may hold any of them.
    pub(super) fn fill_pools(&mut self, now_us: u64) {
        let now_ms = GENESIS_TIME_MS + now_us / MILLISECOND;
        let slot_time_ms = self.keys.genesis.get_slot_time_ms(self.keys.genesis.get_slot_at(now_ms));
        let expiries_ms = [
            u64::MAX,
            now_ms + 2 * MAX_BLOCK_EXPIRY_MS,
            now_ms - 10_000,
            slot_time_ms + self.keys.genesis.block_interval_ms - 1,
        ];
        let expires_at_ms = expiries_ms[self.rng.random_range(0..expiries_ms.len())];
        let build_transaction =
            |_| Transaction { payload: self.rng.random::<[u8; 4]>().to_vec().into(), expires_at_ms };
        let transaction_count =
            (self.keys.genesis.parameters.max_block_bytes / MIN_POOL_ENTRY_BYTES).min(MAX_TRANSACTION_COUNT);
        let transactions = (0..transaction_count).map(build_transaction).collect();
        let (sender, hop) =
            (self.draw_sender(), [Hop::Direct, Hop::Shard, Hop::Region][self.rng.random_range(0..3)]);
        let message = self.build_transaction_message(sender, transactions, hop);
        self.broadcast(sender, message);
    }

    /// Proposes in one more view, up to a few after `highest_view`. Each block has a distant slot, so it is never
    /// validated.
    pub(super) fn claim_views(&mut self, highest_view: View) {
        let Some(mut header) = self.next_claim.take() else { return };
        let (proposer, metadata) = (header.get_proposer(), Metadata::for_genesis(self.keys.schemes.len()));
        if header.get_view() <= highest_view + CLAIMED_VIEW_COUNT {
            // A low hash precedes the real proposal in any map by hash.
            let seal = |slot| Block::seal(Header { slot, ..header.clone() }, metadata.encode(), []);
            let block =
                (1 << 40..).take(64).map(seal).min_by_key(|block| block.hash).expect("64 is positive");
            (header.parent_hash, header.view) = (block.hash, header.view + 1);
            self.broadcast(proposer, self.sign_block(&block, Vec::new(), Vec::new()));
        }
        self.next_claim = Some(header);
    }

    /// Removes from `report` the correct candidates that precede a Byzantine one, in the views that the report of a
    /// block of `view` affects.
    pub(super) fn steer_report(&self, report: &mut Bitmap, view: View) {
        for view in (view + 2).iter_through(view + 1 + REPORT_VIEW_COUNT) {
            for index in
                self.schedule.iter_candidates(view).take_while(|index| !self.byzantine.contains(index))
            {
                if report.count() > self.keys.genesis.threshold {
                    report.remove(index);
                }
            }
        }
    }

    /// Returns an empty variant of `original` that passes the next turns to Byzantine validators.
    pub(super) fn build_steering_block(&self, original: &Proposal) -> Block {
        let mut metadata = Metadata::decode(&original.metadata);
        metadata.report.union_with(&metadata.parent_report);
        metadata.report.union_with(&metadata.grandparent_report);
        self.steer_report(&mut metadata.report, original.header.get_view());
        Block::seal(original.header.clone(), metadata.encode(), [])
    }
}
