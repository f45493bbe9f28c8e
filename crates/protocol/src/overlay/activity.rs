//! Which validators voted recently, carried from combiners through aggregators to the next proposers.
//!
//! A certificate lists only the fastest t voters, so reports cannot be read from certificates.

use std::collections::BTreeMap;

use tiercert_types::{Bitmap, ValidatorIndex, View};

use super::router::Router;
use crate::{
    config::Config,
    message::{Hop, Message},
};

/// The number of views for which a vote or a forwarded set counts.
const MEMORY_VIEWS: u64 = 2;

/// The latest set of each sender, with the view in which it arrived.
#[derive(Default)]
struct RecentSets(BTreeMap<ValidatorIndex, (View, Bitmap)>);

impl RecentSets {
    fn compute_union(&mut self, view: View, validator_count: usize) -> Bitmap {
        self.0.retain(|_, (arrival_view, _)| *arrival_view + MEMORY_VIEWS >= view);
        let mut union = Bitmap::new(validator_count);
        self.0.values().for_each(|(_, voters)| union.union_with(voters));
        union
    }
}

#[derive(Default)]
pub struct Activity {
    last_vote_views: BTreeMap<ValidatorIndex, View>,
    from_combiners: RecentSets,
    from_aggregators: RecentSets,
}

impl Activity {
    pub fn record_vote(&mut self, voter: ValidatorIndex, view: View) {
        self.last_vote_views.insert(voter, view);
    }

    pub fn handle_voters(
        &mut self,
        sender: ValidatorIndex,
        voters: Bitmap,
        hop: Hop,
        view: View,
        router: &Router,
    ) {
        if hop == Hop::Region {
            self.from_combiners.0.insert(sender, (view, voters));
        } else if hop == Hop::Direct && router.get_current_roles().get_aggregator_rank(sender).is_some() {
            self.from_aggregators.0.insert(sender, (view, voters));
        }
    }

    /// Passes on what is known, once for each view that is entered.
    pub fn forward(&mut self, view: View, next_proposers: &[ValidatorIndex], router: &mut Router) {
        let validator_count = router.get_config().validator_count;
        self.last_vote_views.retain(|_, vote_view| *vote_view + MEMORY_VIEWS >= view);
        if !self.last_vote_views.is_empty() {
            let voters = Bitmap::from_indices(validator_count, self.last_vote_views.keys().copied());
            let aggregators = router.select_aggregators(&router.get_current_roles(), false);
            router.send(aggregators, Message::Activity { voters, hop: Hop::Region });
        }
        let voters = self.from_combiners.compute_union(view, validator_count);
        if !voters.is_empty() {
            router.send(next_proposers.iter().copied(), Message::Activity { voters, hop: Hop::Direct });
        }
    }

    /// Returns the report for a new block. With too little information, it adds the t or more of `fallback`.
    pub fn build_report(&mut self, view: View, fallback: &Bitmap, config: &Config) -> Bitmap {
        let mut report = self.from_aggregators.compute_union(view, config.validator_count);
        if report.count() < config.threshold {
            report.union_with(fallback);
        }
        report
    }
}
