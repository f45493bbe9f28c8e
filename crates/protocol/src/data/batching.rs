//! Sends transactions in few messages, and at a rate that leaves the link to the blocks.

use tiercert_types::ValidatorIndex;

use super::pool::{EntryId, Pool};
use crate::{
    message::{Hop, Message},
    overlay::outbox::Outbox,
    time::Timers,
};

/// The time between two batches is half of what remains until the last useful one, within these bounds. So batching
/// delays no transaction past a slot.
pub const MIN_INTERVAL_US: u64 = 4_000;
pub const MAX_INTERVAL_US: u64 = 100_000;
pub const MAX_MESSAGE_BYTES: usize = 32 << 10;

/// A full block has `limit` bytes, and follows the last one after `period_us`.
#[derive(Clone, Copy)]
pub struct BlockRate {
    pub limit: usize,
    pub period_us: u64,
}

impl BlockRate {
    pub fn get_batch_bytes(self) -> usize {
        self.limit / 2
    }
}

#[derive(Default)]
pub struct Batcher {
    send_at_us: u64,
    /// The earliest `send_at_us` that the rate allows.
    min_send_at_us: u64,
    sent_bytes: usize,
}

impl Batcher {
    /// Returns whether a batch may be sent now.
    pub fn poll(&self, timers: &mut Timers) -> bool {
        timers.poll(self.send_at_us)
    }

    /// Makes the next batch due as soon as the rate allows, whatever the `slack_us` of the last one was.
    pub fn cancel_pause(&mut self) {
        self.send_at_us = self.min_send_at_us;
    }

    pub fn send(
        &mut self,
        (pool, entry_ids): (&Pool, &[EntryId]),
        (recipient, hop): (ValidatorIndex, Hop),
        outbox: &mut Outbox,
    ) {
        let mut remaining = entry_ids.iter().filter_map(|&entry_id| pool.get_entry(entry_id)).peekable();
        while remaining.peek().is_some() {
            let (mut transactions, end_bytes) = (Vec::new(), self.sent_bytes + MAX_MESSAGE_BYTES);
            while let Some(entry) = remaining.next_if(|_| self.sent_bytes < end_bytes) {
                self.sent_bytes += entry.transaction.get_encoded_size();
                transactions.push((entry.get_flow_label(), entry.transaction.clone()));
            }
            outbox.send([recipient], Message::Transactions { transactions, hop });
        }
    }

    /// Schedules the next batch, which is useful for `slack_us`. The rate is at most three full blocks in a view.
    pub fn finish_batch(&mut self, rate: BlockRate, slack_us: u64, has_more: bool, timers: &mut Timers) {
        let transfer_us =
            std::mem::take(&mut self.sent_bytes) as u64 * rate.period_us / (3 * rate.limit as u64);
        let pause_us = if has_more { 0 } else { (slack_us / 2).min(MAX_INTERVAL_US) };
        self.min_send_at_us = timers.now.monotonic_us + transfer_us.max(MIN_INTERVAL_US);
        self.send_at_us = self.min_send_at_us.max(timers.now.monotonic_us + pause_us);
        if has_more {
            timers.wake_at(self.send_at_us);
        }
    }
}
