//! The last moment at which a batch still reaches the next proposer before its slot.

use crate::{chain::Chain, overlay::context::Context};

/// The longest wait for a batch, whatever the block interval is. The timeout of an entry validator relies on it.
pub const MAX_BATCH_WAIT_US: u64 = 500_000;
const MAX_LOOKAHEAD_VIEWS: u64 = 32;

fn get_path_delay_us(origin: usize, destination: usize, context: &Context) -> u64 {
    let delays = &context.delays;
    let delay_us = match delays.find_transit(origin, destination) {
        _ if origin == destination => 0,
        Some(via) => delays.get_delay_us(origin, via) + delays.get_delay_us(via, destination),
        None => delays.get_delay_us(origin, destination),
    };
    delay_us.min(context.timeouts.delay_us)
}

/// Returns the next monotonic time at which a source of `region` seals a batch for a proposer. The relays add
/// `relaying_us` to the delay of the path. A late batch costs its transactions one slot, and the round nothing.
pub fn find_closing_time_us(region: usize, relaying_us: u64, chain: &Chain, context: &Context) -> u64 {
    let (config, now) = (&context.config, context.get_cluster_time());
    let next_slot =
        (chain.get_latest().block.header.slot + 1).max(config.slots.get_slot_at(now.wall_us / 1000));
    let mut closing_times_us = (0..MAX_LOOKAHEAD_VIEWS).map(|offset| {
        let destination = config.topology.get_region(chain.get_proposer(chain.get_view() + offset));
        let slot_us = now.to_monotonic_us(config.slots.get_time_ms(next_slot + offset));
        slot_us.saturating_sub(get_path_delay_us(region, destination, context) + relaying_us)
    });
    let closing_time_us = closing_times_us.find(|&time_us| time_us > now.monotonic_us);
    closing_time_us
        .unwrap_or(u64::MAX)
        .min(context.get_deadline_us(MAX_BATCH_WAIT_US + context.timeouts.delay_us))
}
