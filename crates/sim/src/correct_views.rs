//! The requirement that faulty proposers cost only their own views.

use std::collections::BTreeSet;

use tiercert_types::View;

use crate::{Property, Simulation, Violation};

impl Simulation {
    /// Runs for `duration_us`, and requires a final block in each view of a correct proposer.
    pub fn require_correct_views(&mut self, duration_us: u64) -> Result<(), Violation> {
        let first_index = self.get_chain().len();
        self.run_for(duration_us)?;
        let views =
            BTreeSet::from_iter(self.get_chain()[first_index..].iter().map(|block| block.header.get_view()));
        let (first, last) = (views.first().unwrap_or(&View::ZERO), views.last().unwrap_or(&View::ZERO));
        let schedule = self.get_current().keys.build_schedule();
        // A Byzantine process that lacks the parent crafts no proposal.
        let is_byzantine = |view: View| {
            let root = self.get_chain().iter().rfind(|block| block.header.get_view() < view)?;
            let proposer = schedule.get_proposer(
                view,
                root.header.get_view(),
                &schedule.decode_metadata(&root.metadata)?,
            );
            Some(self.config.byzantine.contains(&proposer))
        };
        let is_lost = |view: &View| {
            !views.contains(view)
                && !self.get_current().adversary.crafted_views.contains(view)
                && is_byzantine(*view) != Some(true)
        };
        let lost_views = Vec::from_iter(first.iter_through(*last).filter(is_lost));
        if !lost_views.is_empty() {
            let detail =
                format!("correct proposers lost {lost_views:?}, and {} blocks became final", views.len());
            self.get_current_mut().checker.report(Property::Progress, detail);
        }
        self.run_for(0)
    }
}
