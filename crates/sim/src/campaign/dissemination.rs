//! What faulty stripes may cost on a healthy network.

use super::Campaign;
use crate::{Config, ProposalTactic, SECOND, Tactics, Violation};

impl Campaign {
    /// Whether a block can be prepared without a correct validator, and each key runs in one process.
    pub(super) fn allows_selective_parity(&self) -> bool {
        let Config { byzantine, twins, block_interval_ms, .. } = &self.simulation.config;
        self.fault_bound >= 2 && !byzantine.is_empty() && twins.is_empty() && *block_interval_ms == 500
    }

    pub(super) fn require_final_proposals(&mut self) -> Result<(), Violation> {
        self.start_all(Tactics::default())?;
        self.simulation.run_for(10 * SECOND)?;
        self.simulation
            .set_tactics(Tactics { proposals: ProposalTactic::SelectiveParity, ..Tactics::default() });
        self.simulation.require_correct_views(15 * SECOND)
    }
}
