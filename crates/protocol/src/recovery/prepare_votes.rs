//! When this validator cast its last prepare vote, which decides whether it signs that a view is recent.

use tiercert_types::View;

use crate::{overlay::context::Context, timeouts::MAX_UNHEDGED_INTERVAL_US};

#[derive(Default)]
pub struct PrepareVotes {
    /// The current view at the first vote. An earlier process may have voted up to it, at unknown times.
    first_view: Option<View>,
    /// The highest view with a vote, and the monotonic time of that vote.
    latest: (View, u64),
}

impl PrepareVotes {
    /// Must precede the sending of each prepare vote that is cast after the recovery.
    pub fn record_vote(&mut self, view: View, current_view: View, context: &Context) {
        self.first_view.get_or_insert(current_view);
        if view > self.latest.0 {
            self.latest = (view, context.now.monotonic_us);
        }
    }

    /// Whether this validator signs [`crate::message::Fact::Recent`] for `view`. Short intervals do not need that.
    pub fn is_recent(&self, view: View, context: &Context) -> bool {
        let ((latest_view, voted_at_us), timeouts) = (self.latest, &context.timeouts);
        let is_young = context.now.monotonic_us <= voted_at_us + timeouts.get_vote_age_us();
        timeouts.block_interval_us > MAX_UNHEDGED_INTERVAL_US
            && self.first_view.is_some_and(|first_view| view > first_view)
            && (view > latest_view || (view == latest_view && is_young))
    }
}
