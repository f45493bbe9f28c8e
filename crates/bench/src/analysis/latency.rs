//! The latencies of rounds and stages.
//!
//! Rounds come from the slots, never from what was observed, so whatever has no observation is a timeout.

use std::collections::{BTreeMap, BTreeSet};

use tiercert_client::Height;
use tiercert_report::results::{PerLevel, Percentiles, Round, Stage};
use tiercert_types::{Level, development::BlockTrace};

use super::ranking::find_slowest;
use crate::{
    history::Event,
    recording::Recording,
    time::{convert_to_ms, convert_to_seconds, convert_to_us},
};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Observation {
    slot_time_us: i64,
    time_us: i64,
    height: Height,
}

/// For each level and each planned observer, its first observation of each block, in order.
pub(super) struct Streams<'a> {
    recording: &'a Recording,
    observations: PerLevel<Vec<Vec<Observation>>>,
}

impl<'a> Streams<'a> {
    pub fn new(recording: &'a Recording) -> Self {
        let observations = PerLevel::from_fn(|level| {
            let mut streams = vec![Vec::new(); recording.plan.observers.len()];
            for observation in recording.iter_observations().filter(|observation| observation.level == level)
            {
                let (header, time_us) = (&observation.finality.header, observation.time_us);
                let slot_time_us = recording.get_slot_time_us(header.slot);
                if let Some(stream) = streams.get_mut(observation.observer) {
                    stream.push(Observation { slot_time_us, time_us, height: header.height });
                }
            }
            for stream in &mut streams {
                stream.sort_unstable();
                stream.dedup_by_key(|observation| observation.height);
            }
            streams
        });
        Self { recording, observations }
    }

    /// Iterates over each observer's observation of the first block that `is_earlier` does not hold for.
    fn iter_first(
        &self,
        level: Level,
        is_earlier: impl Fn(i64) -> bool,
    ) -> impl Iterator<Item = Option<&Observation>> {
        let streams = self.observations.get(level).iter();
        streams.map(move |stream| {
            stream.get(stream.partition_point(|observation| is_earlier(observation.slot_time_us)))
        })
    }

    /// Returns when the slowest observer verified the first block whose slot time is not `is_earlier`.
    pub fn find_finality_time_us(&self, level: Level, is_earlier: impl Fn(i64) -> bool) -> Option<i64> {
        find_slowest(self.iter_first(level, is_earlier).map(|observation| Some(observation?.time_us)))
    }

    pub fn list_rounds(&self) -> Vec<Round> {
        let (scenario, first_slot) = (&self.recording.plan.scenario, self.recording.get_header().first_slot);
        let is_in_time = |latency_ms: &f64| *latency_ms <= scenario.deadline_ms as f64;
        let has_fast_clocks = has_fast_clocks(self.recording);
        let describe_round = |slot| {
            let slot_time_us = self.recording.get_slot_time_us(slot);
            let is_earlier = |other_us| other_us < slot_time_us;
            let latencies = PerLevel::from_fn(|level| {
                let latency_us = self.find_finality_time_us(level, is_earlier)?.saturating_sub(slot_time_us);
                // A block that fast clocks finalized before the round began does not show that the chain ran in it.
                (latency_us >= 0 || !has_fast_clocks).then(|| convert_to_ms(latency_us))
            });
            let block =
                Level::ALL.into_iter().flat_map(|level| self.iter_first(level, is_earlier)).flatten().min();
            Round {
                slot,
                time_s: convert_to_seconds(slot_time_us),
                height: block.map(|block| block.height),
                is_missed: block.is_none_or(|block| block.slot_time_us != slot_time_us),
                latency_ms: PerLevel::from_fn(|level| latencies.get(level).filter(is_in_time)),
                late_full_ms: latencies.full.filter(|latency_ms| !is_in_time(latency_ms)),
            }
        };
        (first_slot..).take(scenario.get_round_count() as usize).map(describe_round).collect()
    }

    fn is_measured(&self, time_us: i64) -> bool {
        (0..convert_to_us(self.recording.plan.scenario.duration_s)).contains(&time_us)
    }

    /// Returns the number of blocks that some observer first saw as full in the measured window.
    pub fn count_full_blocks(&self) -> u64 {
        let observations = || self.observations.full.iter().flatten();
        let earlier_height = observations()
            .filter(|observation| observation.time_us < 0)
            .map(|observation| observation.height)
            .max();
        let measured = observations().filter(|observation| self.is_measured(observation.time_us));
        let heights =
            measured.map(|observation| observation.height).filter(|&height| Some(height) > earlier_height);
        heights.collect::<BTreeSet<_>>().len() as u64
    }

    /// Returns the most heights that were preliminary for some observer and full for none, in the window. One
    /// stream that fails over or replays old heights therefore does not count as a backlog.
    pub fn find_max_backlog(&self) -> u64 {
        let list_changes = |level| {
            self.observations
                .get(level)
                .iter()
                .flatten()
                .map(move |observation| (observation.time_us, level, observation.height))
        };
        let mut changes: Vec<_> = list_changes(Level::Preliminary).chain(list_changes(Level::Full)).collect();
        changes.sort_unstable();
        let (mut preliminary_height, mut full_height, mut max_backlog) = (0, 0, 0);
        for (time_us, level, height) in changes {
            preliminary_height = preliminary_height.max(height);
            if level == Level::Full {
                full_height = full_height.max(height);
            }
            if self.is_measured(time_us) {
                max_backlog = max_backlog.max(preliminary_height - full_height);
            }
        }
        max_backlog
    }
}

pub(super) fn has_fast_clocks(recording: &Recording) -> bool {
    recording.get_faults().iter().any(|(_, fault)| fault.spec.offset_ms > Some(0))
}

fn list_stage_times(trace: &BlockTrace) -> [(&'static str, Option<i64>); 8] {
    [
        ("received", trace.received_us),
        ("prepare_sent", trace.prepare_sent_us),
        ("prepared", trace.prepared_us),
        ("commit_sent", trace.commit_sent_us),
        ("preliminary", trace.preliminary_us),
        ("full", trace.full_us),
        ("store_sent", trace.store_sent_us),
        ("saved", trace.saved_us),
    ]
}

/// A validator may skip a stage, such as a vote, so a missing time is left out instead of ranked as a timeout.
pub(super) fn summarize_stages(recording: &Recording) -> Vec<Stage> {
    let window_us = 0..convert_to_us(recording.plan.scenario.duration_s);
    let mut stages =
        list_stage_times(&BlockTrace::default()).map(|(name, _)| (name, BTreeMap::new(), Vec::new()));
    for (_, event) in recording.iter_events() {
        let Event::Trace(trace) = event else { continue };
        if !window_us.contains(&recording.get_slot_time_us(trace.slot)) {
            continue;
        }
        let mut previous_us = Some(0);
        for ((_, time_us), (_, last_times, durations)) in list_stage_times(trace).into_iter().zip(&mut stages)
        {
            if let Some(time_us) = time_us {
                let last_us = last_times.entry(trace.height).or_insert(time_us);
                *last_us = time_us.max(*last_us);
                durations.extend(previous_us.map(|previous_us| time_us.saturating_sub(previous_us)));
            }
            previous_us = time_us;
        }
    }
    let rank_times = |times: Vec<i64>| Percentiles::compute(times.into_iter().map(convert_to_ms).map(Some));
    let stages = stages.map(|(name, last_times, durations)| Stage {
        name: name.into(),
        sample_count: last_times.len(),
        since_slot_ms: rank_times(last_times.into_values().collect()),
        duration_ms: rank_times(durations),
    });
    stages.into()
}
