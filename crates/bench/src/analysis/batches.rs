//! The outcomes and latencies of the transactions of `load.batches`.
//!
//! They come from the schedule, so one that is neither refused nor in a verified block by the deadline is a timeout.

use std::collections::{BTreeMap, HashMap};

use tiercert_report::results::{Batches, Percentiles};
use tiercert_types::Level;

use super::latency::Streams;
use crate::{
    batches::iter_batches,
    history::Event,
    recording::Recording,
    time::{convert_to_ms, convert_to_us},
};

/// Ranks `samples`, each with its number of occurrences, among `total_count`. The remainder ranks last.
fn compute_weighted_percentiles(mut samples: Vec<(f64, u64)>, total_count: u64) -> Percentiles {
    samples.sort_by(|left, right| left.0.total_cmp(&right.0));
    let get_percentile = |percent: u64| {
        let (rank, mut count) = ((total_count * percent).div_ceil(100), 0);
        let sample = samples.iter().find(|(_, weight)| {
            count += weight;
            count >= rank
        });
        sample.map(|(value, _)| *value)
    };
    Percentiles { p50: get_percentile(50), p99: get_percentile(99), max: get_percentile(100) }
}

/// Returns, by ordinal, the time at which the slowest observer had each part of a batch at level full, and its length.
fn list_final_parts(recording: &Recording, streams: &Streams) -> HashMap<u64, Vec<(i64, u32)>> {
    // Every host reports the blocks of its own longest disk.
    let blocks = BTreeMap::from_iter(recording.iter_events().filter_map(|(_, event)| match event {
        Event::StoredBatches(slot, counts) => Some((recording.get_slot_time_us(*slot), counts)),
        _ => None,
    }));
    let mut parts = HashMap::<_, Vec<_>>::new();
    for (slot_time_us, counts) in blocks {
        if let Some(time_us) = streams.find_finality_time_us(Level::Full, |other_us| other_us < slot_time_us)
        {
            counts
                .iter()
                .for_each(|&(ordinal, count)| parts.entry(ordinal).or_default().push((time_us, count)));
        }
    }
    parts
}

pub(super) fn summarize_batches(recording: &Recording, streams: &Streams) -> Option<Batches> {
    let scenario = &recording.plan.scenario;
    scenario.load.batches.as_ref()?;
    let answers: HashMap<_, _> =
        HashMap::from_iter(recording.iter_events().filter_map(|(_, event)| match event {
            Event::BatchAnswer(answer) => Some((answer.ordinal, &**answer)),
            _ => None,
        }));
    let (parts, mut summary) = (list_final_parts(recording, streams), Batches::default());
    let (mut latencies, mut answer_times) = (Vec::new(), Vec::new());
    for batch in iter_batches(&recording.plan).filter(|batch| batch.time_us >= 0) {
        let mut open_count = u64::from(batch.length);
        summary.scheduled += open_count;
        for &(time_us, count) in parts.get(&batch.ordinal).into_iter().flatten() {
            let (latency_ms, count) = (convert_to_ms(time_us - batch.time_us), open_count.min(count.into()));
            if latency_ms <= scenario.deadline_ms as f64 {
                latencies.push((latency_ms, count));
                (summary.completed, open_count) = (summary.completed + count, open_count - count);
            }
        }
        let answer = answers.get(&batch.ordinal);
        answer_times.push(answer.map(|answer| convert_to_ms(answer.time_us.saturating_sub(batch.time_us))));
        for (reason, &count) in answer.into_iter().flat_map(|answer| &answer.refusals) {
            // A batch whose connection failed may still be final.
            let count = open_count.min(count.into());
            *summary.refusal_reasons.entry(reason.clone()).or_default() += count;
            (summary.refused, open_count) = (summary.refused + count, open_count - count);
        }
        summary.timed_out += open_count;
    }
    let window_us = 0..convert_to_us(scenario.duration_s);
    let in_window = parts.values().flatten().filter(|(time_us, _)| window_us.contains(time_us));
    summary.final_per_second =
        in_window.map(|&(_, count)| f64::from(count)).sum::<f64>() / scenario.duration_s;
    summary.latency_ms = compute_weighted_percentiles(latencies, summary.scheduled);
    summary.answer_ms = Percentiles::compute(answer_times);
    Some(summary)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn weighted_percentiles_equal_those_of_the_single_samples() {
        let samples = vec![(30.0, 1), (10.0, 99), (20.0, 98)];
        for missing_count in 0..4 {
            let singles = samples.iter().flat_map(|&(value, count)| vec![Some(value); count as usize]);
            let expected = Percentiles::compute(singles.chain(vec![None; missing_count]));
            assert_eq!(compute_weighted_percentiles(samples.clone(), 198 + missing_count as u64), expected);
        }
    }
}
