//! Fetches the damaged blocks again, the highest first, since those keep the validator from being ready.

use std::ops::RangeInclusive;

use tiercert_types::Height;

use super::history::get_batch_length;
use crate::{
    chain::Chain,
    message::Message,
    overlay::{backoff::Backoff, context::Context, outbox::Outbox},
};

#[derive(Default)]
pub struct Repair {
    requested: Option<RangeInclusive<Height>>,
    /// Whether a block has arrived since the last request.
    has_progress: bool,
    block_bytes: usize,
    retry: Backoff,
}

impl Repair {
    pub fn record_block(&mut self, block_bytes: usize, context: &Context) {
        (self.has_progress, self.block_bytes) = (true, block_bytes);
        self.retry = Backoff::starting_at(context.get_deadline_us(context.timeouts.pull_us));
    }

    pub fn poll(&mut self, chain: &Chain, context: &Context, outbox: &mut Outbox) {
        let damaged = chain.damage.get_heights();
        if self.requested.take_if(|heights| damaged.range(heights.clone()).next().is_none()).is_some() {
            self.retry = Backoff::default();
        }
        let Some(&highest) = damaged.last() else { return };
        let Some(attempt) = self.retry.poll(context.timeouts.pull_us, &mut outbox.timers) else {
            return;
        };
        // After a failure the next lower heights get their turn, in case no peer has these.
        let failed = self.requested.as_ref().filter(|_| !self.has_progress);
        let last = failed
            .and_then(|heights| damaged.range(..heights.start()).next_back().copied())
            .unwrap_or(highest);
        // A peer's answer ends at its own first damaged block, so repeated requests are ever shorter.
        let max_count = get_batch_length(self.block_bytes) >> attempt.min(6);
        let run = damaged.range(..=last).rev().zip(0..max_count.max(1) as u64);
        let block_count = run.take_while(|(height, offset)| **height + *offset == last).count() as u32;
        let from_height = last - u64::from(block_count - 1);
        (self.requested, self.has_progress) = (Some(from_height..=last), false);
        // Every other request may go to any validator, since the nearest holders may be faulty or damaged.
        let holders = chain.get_holders(last).filter(|_| attempt.is_multiple_of(2));
        let holder = holders.and_then(|holders| context.select_signer(holders));
        let peer = holder.unwrap_or_else(|| context.select_pull_peer(attempt.saturating_add(4)));
        outbox.send([peer], Message::FinalRequest { from_height, block_count });
    }
}
