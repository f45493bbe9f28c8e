//! Finds runs that differ only in their bad shares, whose combine costs can therefore be compared.

use std::collections::BTreeMap;

use serde_json::Value;
use tiercert_types::development::CombineMode;

use crate::{
    group::{Group, Point, get_setup_key},
    results::Summary,
};

const FAULT_KINDS: [&str; 2] = ["forge_shares", "stale_shares"];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    /// No share is bad.
    None,
    /// Every share of some validators is bad.
    Fixed,
    /// Each share is bad with some probability.
    Changing,
}

pub struct Sample<'a> {
    pub source: Source,
    /// The expected fraction of shares that are bad.
    pub rate: f64,
    pub point: &'a Point<'a>,
}

/// Samples of one size, on like machines, with at least two rates. They are ordered by mode, then by rate.
pub struct Comparison<'a>(pub Vec<Sample<'a>>);

impl Comparison<'_> {
    /// Returns the combine cost of `mode` without bad shares, if that was run.
    pub fn find_clean_cost_ms(&self, mode: CombineMode) -> Option<f64> {
        let sample =
            self.0.iter().find(|sample| sample.point.mode == mode && sample.source == Source::None)?;
        Some(sample.point.compute_mean(|run| run.combine.cpu_ms_per_block))
    }
}

/// Returns the scenario's faults that make shares bad, and the others.
fn partition_faults(run: &Summary) -> (Vec<&Value>, Vec<&Value>) {
    let faults = run.scenario["faults"].as_array().into_iter().flatten();
    faults.partition(|fault| FAULT_KINDS.iter().any(|kind| fault["kind"] == *kind))
}

/// Returns `None` if the rate changes during the run.
fn classify_point<'a>(point: &'a Point<'a>) -> Option<Sample<'a>> {
    let run = point.runs[0];
    let outcomes = run.faults.iter().filter(|outcome| FAULT_KINDS.contains(&outcome.kind.as_str()));
    let (mut rate, mut source) = (0.0, Source::Fixed);
    for (fault, outcome) in partition_faults(run).0.into_iter().zip(outcomes) {
        if fault["at_s"].as_f64() > Some(0.0) || outcome.end_s.is_some() {
            return None;
        }
        let probability = fault["probability"].as_f64().unwrap_or(1.0);
        rate += probability * outcome.target_count as f64 / run.validators as f64;
        if probability > 0.0 && probability < 1.0 {
            source = Source::Changing;
        }
    }
    Some(Sample { source: if rate == 0.0 { Source::None } else { source }, rate, point })
}

pub fn find_comparisons<'a>(groups: &'a [Group<'a>]) -> Vec<Comparison<'a>> {
    let mut candidates: BTreeMap<_, Vec<Sample>> = BTreeMap::new();
    for group in groups {
        let run = group.get_first_run();
        let other_faults = Vec::from_iter(partition_faults(run).1.into_iter().map(Value::to_string));
        let key = (get_setup_key(run, &["/name", "/faults"]), other_faults);
        for sample in group.points.iter().filter_map(classify_point) {
            candidates.entry((sample.point.validators, key.clone())).or_default().push(sample);
        }
    }
    let comparisons = candidates.into_values().filter_map(|mut samples| {
        // Of two clean runs, the one from a scenario on bad shares has the same length as the other samples.
        samples.sort_by_key(|own| {
            (own.point.mode, own.rate.to_bits(), own.source, partition_faults(own.point.runs[0]).0.is_empty())
        });
        samples.dedup_by_key(|own| (own.point.mode, own.rate, own.source));
        let tested_modes =
            Vec::from_iter(samples.iter().filter(|own| own.rate > 0.0).map(|own| own.point.mode));
        samples.retain(|own| tested_modes.contains(&own.point.mode));
        samples.iter().any(|sample| sample.rate != samples[0].rate).then_some(Comparison(samples))
    });
    comparisons.collect()
}
