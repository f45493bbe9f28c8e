//! The last moment at which transactions still reach a proposer before its slot.

use tiercert_types::{ValidatorIndex, View};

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

/// The one-way delays from this validator to another one.
pub struct Path {
    pub fastest_us: u64,
    direct_us: u64,
    transit_region: Option<usize>,
}

pub fn find_path(proposer: ValidatorIndex, context: &Context) -> Path {
    let (region, delays) = (context.config.region, &context.delays);
    let destination = context.config.topology.get_region(proposer);
    let transit_region = delays.find_transit(region, destination);
    let direct_us = if destination == region { 0 } else { delays.get_delay_us(region, destination) };
    let fastest_us = transit_region
        .map_or(direct_us, |via| delays.get_delay_us(region, via) + delays.get_delay_us(via, destination));
    let [fastest_us, direct_us] =
        [fastest_us, direct_us].map(|delay_us| delay_us.min(context.timeouts.delay_us));
    Path { fastest_us, direct_us, transit_region }
}

/// Sending takes `lead_us` beyond the delay of the path. A miss costs the transactions one slot, and the round nothing.
/// The views through `closed_view` are passed over.
pub fn find_closing(lead_us: u64, closed_view: View, chain: &Chain, context: &Context) -> Closing {
    let (config, now) = (&context.config, context.get_cluster_time());
    let next_slot =
        (chain.get_latest().block.header.slot + 1).max(config.slots.get_slot_at(now.wall_us / 1000));
    let compute_closing = |offset| {
        let view = chain.get_view() + offset;
        let Path { fastest_us, direct_us, transit_region } = find_path(chain.get_proposer(view), context);
        let slot_us = now.to_monotonic_us(config.slots.get_time_ms(next_slot + offset));
        let [time_us, direct_time_us] =
            [fastest_us, direct_us].map(|delay_us| slot_us.saturating_sub(delay_us + lead_us));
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
