//! Divides the rounds of a run into those before, during and after each change of the validator set.

use crate::{
    format::format_count,
    results::{Percentiles, Round, Summary},
};

/// Consecutive rounds, at least one.
pub struct Phase<'a> {
    pub label: String,
    /// A change lasts from its approvals to the first block of its epoch, inclusive.
    pub is_change: bool,
    pub rounds: &'a [Round],
}

impl Phase<'_> {
    pub fn compute_full_latency_ms(&self) -> Percentiles {
        Percentiles::compute(self.rounds.iter().map(|round| round.latency_ms.full))
    }

    pub fn count_missed_slots(&self) -> usize {
        self.rounds.iter().filter(|round| round.is_missed).count()
    }

    pub fn count_timeouts(&self) -> usize {
        self.rounds.iter().filter(|round| round.latency_ms.saved.is_none()).count()
    }
}

/// Returns nothing for a run without a change.
pub fn list_phases(run: &Summary) -> Vec<Phase<'_>> {
    let (mut phases, mut remaining) = (Vec::new(), &run.round_rows[..]);
    if run.epochs.len() < 2 && run.pending_change_time_s.is_none() {
        return phases;
    }
    let mut add_phase = |label: String, is_change: bool, is_included: &dyn Fn(&Round) -> bool| {
        let rounds;
        (rounds, remaining) =
            remaining.split_at(remaining.iter().take_while(|round| is_included(round)).count());
        phases.extend((!rounds.is_empty()).then_some(Phase { label, is_change, rounds }));
    };
    for (index, epoch) in run.epochs.iter().enumerate() {
        if index > 0 {
            let is_included = |round: &Round| round.height.is_none_or(|height| height <= epoch.first_height);
            add_phase(format!("change to epoch {}", epoch.epoch), true, &is_included);
        }
        let end_s = run.epochs.get(index + 1).map_or(run.pending_change_time_s, |next| next.approval_time_s);
        let label = format!("epoch {}, {} validators", epoch.epoch, format_count(epoch.validators));
        add_phase(label, false, &|round| end_s.is_none_or(|end_s| round.time_s < end_s));
    }
    add_phase("unfinished change".into(), true, &|_| true);
    phases
}
