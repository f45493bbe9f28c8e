//! Fetches the damaged blocks again, the highest first, since those keep the validator from being ready.

use std::ops::RangeInclusive;

use tiercert_types::Height;

use super::{neighbours::Neighbours, transfers::Transfers};
use crate::{
    chain::Chain,
    overlay::{context::Context, outbox::Outbox},
};

#[derive(Default)]
pub struct Repair {
    pub transfers: Transfers,
    /// The first height of the last request.
    requested_height: Height,
}

impl Repair {
    fn select_heights(&self, chain: &Chain) -> Option<RangeInclusive<Height>> {
        let damaged = chain.damage.get_heights();
        // After a timeout the next lower heights get their turn, in case no peer has these.
        let lower = damaged.range(..self.requested_height).next_back();
        let last = *lower.filter(|_| self.transfers.get_timeout_count() > 0).or(damaged.last())?;
        let run = damaged.range(..=last).rev().zip(0..self.transfers.get_batch_length() as u64);
        let (first, _) = run.take_while(|(height, offset)| **height + *offset == last).last()?;
        Some(*first..=last)
    }

    pub fn poll(
        &mut self,
        neighbours: &mut Neighbours,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let is_damaged = |height| chain.damage.get_heights().contains(&height);
        self.transfers.close_requests(is_damaged, context, &mut outbox.timers);
        let Some(heights) = self.select_heights(chain) else { return self.transfers.reset_timeouts() };
        let (first, signers) = (*heights.start(), chain.get_holders(*heights.end()));
        neighbours.poll_repair(first, context, outbox);
        if self.transfers.has_request_capacity(1)
            && let holders =
                neighbours.find_holders(first, self.transfers.get_overdue_peers(), chain, context)
            && self.transfers.send_request(heights, &holders, (signers, None), context, outbox).is_some()
        {
            self.requested_height = first;
        }
    }
}
