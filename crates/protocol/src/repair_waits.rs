//! The waits before data is requested, or requested again.
//!
//! Late timers on one host do not slow the chain, so they must not slow that host's repairs beyond the view that needs them.
//! On a saturated cluster the views grow too, and these waits with them. See `journal/starved-catch-up.md`.

use crate::overlay::context::Context;

/// A view lasts at least this many waits.
const WAITS_PER_VIEW: u64 = 4;

/// Returns `wait_us`, or less if a view would not outlast several of them.
pub fn limit_wait_us(wait_us: u64, context: &Context) -> u64 {
    wait_us.min((context.timeouts.view_us + context.timeouts.view_slack_us) / WAITS_PER_VIEW)
}

/// The unit of the waits for blocks and stripes: 150 ms, and up to 375 ms while views are on time.
pub fn get_fetch_us(context: &Context) -> u64 {
    limit_wait_us(context.timeouts.pull_us, context)
}

/// Likewise for an answer from the same region.
pub fn get_local_fetch_us(context: &Context) -> u64 {
    limit_wait_us(context.timeouts.local_us, context)
}
