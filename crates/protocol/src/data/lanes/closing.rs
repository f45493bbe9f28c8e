//! The last moment at which transactions still reach a proposer before its slot.

use tiercert_types::View;

use crate::{chain::Chain, overlay::context::Context};

pub const MAX_LOOKAHEAD_VIEWS: u64 = 32;

/// The first view whose proposer this validator still reaches in time.
pub struct Closing {
    pub view: View,
    /// The monotonic time until which that holds on the fastest path, and on the direct link.
    pub time_us: u64,
    pub direct_time_us: u64,
    /// The region through which the fastest path leads.
    pub transit_region: Option<usize>,
}

/// Sending takes `lead_us` beyond the delay of the path. A miss costs the transactions one slot, and the round nothing.
/// The views through `closed_view` are passed over.
pub fn find_closing(lead_us: u64, closed_view: View, chain: &Chain, context: &Context) -> Closing {
    let (config, delays, now) = (&context.config, &context.delays, context.get_cluster_time());
    let next_slot =
        (chain.get_latest().block.header.slot + 1).max(config.slots.get_slot_at(now.wall_us / 1000));
    let compute_closing = |offset| {
        let view = chain.get_view() + offset;
        let destination = config.topology.get_region(chain.get_proposer(view));
        let transit_region = delays.find_transit(config.region, destination);
        let direct_us =
            if destination == config.region { 0 } else { delays.get_delay_us(config.region, destination) };
        let fastest_us = transit_region.map_or(direct_us, |via| {
            delays.get_delay_us(config.region, via) + delays.get_delay_us(via, destination)
        });
        let slot_us = now.to_monotonic_us(config.slots.get_time_ms(next_slot + offset));
        let [time_us, direct_time_us] = [fastest_us, direct_us]
            .map(|delay_us| slot_us.saturating_sub(delay_us.min(context.timeouts.delay_us) + lead_us));
        Closing { view, time_us, direct_time_us, transit_region }
    };
    let closing = (0..MAX_LOOKAHEAD_VIEWS)
        .map(compute_closing)
        .find(|next| next.time_us > now.monotonic_us && next.view > closed_view);
    closing.unwrap_or_else(|| {
        let time_us = context.get_deadline_us(context.timeouts.block_interval_us);
        Closing { time_us, direct_time_us: time_us, ..compute_closing(MAX_LOOKAHEAD_VIEWS) }
    })
}
