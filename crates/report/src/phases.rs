//! Divides the rounds of a run into those before, during and after each change of the validator set, or the loss of a
//! region.

use crate::{
    format::{format_count, format_number},
    results::{Percentiles, Round, Summary},
};

/// The time after the loss of a region in which the others replace its proposers, relays and combiners.
const REGION_TRANSITION_S: f64 = 10.0;
/// The kinds of fault that halt a process. They draw among the running validators, so their targets are distinct.
pub const OFFLINE_KINDS: [&str; 6] = ["kill", "stop", "pause", "wipe_disk", "rollback_disk", "damage_disk"];

/// Consecutive rounds, at least one.
pub struct Phase<'a> {
    pub label: String,
    /// Whether it is a change, which lasts from its approvals to the first block of its epoch, inclusive, or a
    /// part of a region's loss.
    pub is_disturbed: bool,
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

struct PhaseList<'a> {
    phases: Vec<Phase<'a>>,
    remaining: &'a [Round],
}

impl<'a> PhaseList<'a> {
    fn new(run: &'a Summary) -> Self {
        Self { phases: Vec::new(), remaining: &run.round_rows }
    }

    /// Moves the leading rounds for which `is_included` holds, if there are any, into a new phase.
    fn add_phase(&mut self, label: String, is_disturbed: bool, is_included: impl Fn(&Round) -> bool) {
        let (rounds, remaining) =
            self.remaining.split_at(self.remaining.iter().take_while(|round| is_included(round)).count());
        self.remaining = remaining;
        self.phases.extend((!rounds.is_empty()).then_some(Phase { label, is_disturbed, rounds }));
    }
}

/// Returns nothing for a run without a change.
pub fn list_phases(run: &Summary) -> Vec<Phase<'_>> {
    if run.epochs.len() < 2 && run.pending_change_time_s.is_none() {
        return Vec::new();
    }
    let mut list = PhaseList::new(run);
    for (index, epoch) in run.epochs.iter().enumerate() {
        if index > 0 {
            let is_included = |round: &Round| round.height.is_none_or(|height| height <= epoch.first_height);
            list.add_phase(format!("change to epoch {}", epoch.epoch), true, is_included);
        }
        let end_s = run.epochs.get(index + 1).map_or(run.pending_change_time_s, |next| next.approval_time_s);
        let label = format!("epoch {}, {} validators", epoch.epoch, format_count(epoch.validators));
        list.add_phase(label, false, |round| end_s.is_none_or(|end_s| round.time_s < end_s));
    }
    list.add_phase("unfinished change".into(), true, |_| true);
    list.phases
}

/// A fault that halts or cuts off all validators of one region, later than the end of the warm-up.
pub struct RegionLoss<'a> {
    pub region: &'a str,
    pub kind: &'a str,
    pub start_s: f64,
    pub end_s: Option<f64>,
}

impl<'a> RegionLoss<'a> {
    /// Returns the first in the scenario of `run`.
    pub fn find(run: &'a Summary) -> Option<Self> {
        run.scenario["faults"].as_array()?.iter().find_map(|fault| {
            let (kind, target) = (fault["kind"].as_str()?, fault["target"].as_object()?);
            let is_whole_region = target.iter().all(|(key, value)| key == "region" || value.is_null());
            let start_s = fault["at_s"].as_f64().filter(|&start_s| start_s > 0.0)?;
            let end_s = fault["duration_s"].as_f64().map(|duration_s| start_s + duration_s);
            let region = target.get("region")?.as_str()?;
            (is_whole_region && (OFFLINE_KINDS.contains(&kind) || kind == "partition")).then_some(Self {
                region,
                kind,
                start_s,
                end_s,
            })
        })
    }

    pub fn list_phases(&self, run: &'a Summary) -> Vec<Phase<'a>> {
        let (mut list, end_s) = (PhaseList::new(run), self.end_s.unwrap_or(f64::INFINITY));
        // The last round before the start may still be in progress at it.
        let first_affected_s = self.start_s - run.layout.block_interval_ms as f64 / 1e3;
        let settled_s = (self.start_s + REGION_TRANSITION_S).min(end_s);
        list.add_phase("before the loss".into(), false, |round| round.time_s < first_affected_s);
        let label = format!("its first {} s", format_number(settled_s - self.start_s));
        list.add_phase(label, true, |round| round.time_s < settled_s);
        list.add_phase("the rest of the loss".into(), true, |round| round.time_s < end_s);
        list.add_phase("after the region's return".into(), false, |_| true);
        list.phases
    }
}
