//! Measures the serial cost of a share, with the functions that the `individual` and `serial` modes run.

use std::{hint::black_box, thread, time::Duration};

use blstrs::Scalar;
use ff::Field;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::{
    MAX_SHARE_WIDTH,
    curve::decode_trusted_key,
    message::{Domain, hash_message},
    secret::SecretScalar,
    serial::{decode_each_point, multiply_each_point, verify_each_point},
};

/// The fraction of `share_cost_ms` that the serial cost must reach.
const REQUIRED_COST_FRACTION: f64 = 0.9;
/// The number of shares whose points are sampled, unless that exceeds `MAX_SAMPLE_COUNT`.
const SAMPLED_SHARE_COUNT: usize = 300;
const MAX_SAMPLE_COUNT: usize = 1500;
/// A sample is plausible if it reaches this fraction of that percentile. Undisturbed samples differ by about 2%.
const MIN_SAMPLE_FRACTION: f64 = 0.95;
const REFERENCE_PERCENTILE: usize = 2;
/// The first sample on a core fills its caches.
const SAMPLES_PER_CORE: usize = 4;
/// Most cores stay idle during a calibration, so that its threads do not slow each other.
const CORES_PER_THREAD: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Calibration {
    /// The target.
    pub share_cost_ms: f64,
    pub share_width: usize,
    /// The measured cost of a share of `share_width` points.
    pub serial_share_cost_ms: f64,
}

impl Calibration {
    /// It is false only if even `MAX_SHARE_WIDTH` points cost too little.
    pub fn is_target_met(&self) -> bool {
        self.serial_share_cost_ms >= REQUIRED_COST_FRACTION * self.share_cost_ms
    }
}

/// Returns the CPU time that the calling thread has used.
pub fn get_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a CPU time is not negative")
}

/// Returns the thread CPU time, in milliseconds, of the decoding, the subgroup check, the pairing check and the
/// scalar multiplication of `share_width` points. It takes 0.3 s of CPU time for each point, and at most 1.5 s.
///
/// The points of a share have no work in common, so a sample is one point, which is short enough to often run
/// undisturbed. The fastest plausible one counts: load on the machine adds time, and would lead to a narrower share.
/// The samples rotate over the cores, because a busy sibling thread slows a core by 40% for seconds at a time.
pub fn measure_share_cost(share_width: usize) -> f64 {
    let mut generator = rand::rng();
    let secret = SecretScalar::generate(&mut generator);
    let keys = [decode_trusted_key(&secret.get_public_key()).expect("a generated key decodes")];
    let message = hash_message(Domain::Group, b"tiercert/v1/calibration");
    let (share, coefficients) = ([secret.sign_point(&message)], [Scalar::random(&mut generator)]);
    let measure_point = || {
        let start = get_thread_cpu_time();
        let points = [decode_each_point(black_box(&share))[0].expect("a signed point decodes")];
        assert!(verify_each_point(&points, &message, &keys), "a signed point verifies");
        black_box(multiply_each_point(&points, &coefficients));
        (get_thread_cpu_time() - start).as_secs_f64() * 1e3
    };
    let visit_count = (SAMPLED_SHARE_COUNT * share_width).min(MAX_SAMPLE_COUNT) / SAMPLES_PER_CORE;
    let thread_count =
        thread::available_parallelism().map_or(1, |count| count.get() / CORES_PER_THREAD).max(1);
    let take_samples = &|thread_index: usize| {
        // The odd stride keeps the threads off each other's siblings, which are adjacent or half of the cores apart.
        let visits = rotate_over_cores().skip(thread_index * (CORES_PER_THREAD + 1));
        let samples = visits.take(visit_count.div_ceil(thread_count)).flat_map(|()| [(); SAMPLES_PER_CORE]);
        Vec::from_iter(samples.map(|()| measure_point()))
    };
    // Separate threads leave the caller's affinity as it is.
    thread::scope(|scope| {
        let spawn_sampler = |index| thread::Builder::new().spawn_scoped(scope, move || take_samples(index));
        let threads = Vec::from_iter((0..thread_count).filter_map(|index| spawn_sampler(index).ok()));
        // The calling thread takes the samples of each thread that cannot start, without changing its core.
        let missing_count =
            (thread_count - threads.len()) * visit_count.div_ceil(thread_count) * SAMPLES_PER_CORE;
        let mut samples_ms = Vec::from_iter((0..missing_count).map(|_| measure_point()));
        samples_ms
            .extend(threads.into_iter().flat_map(|thread| thread.join().expect("a sample does not panic")));
        share_width as f64 * estimate_undisturbed_ms(samples_ms)
    })
}

/// Returns the fastest plausible sample. The kernel subtracts steal time from a thread's clock late, which
/// shortens some samples, down to 0. No slowdown explains one below half of the median.
fn estimate_undisturbed_ms(mut samples_ms: Vec<f64>) -> f64 {
    samples_ms.sort_by(f64::total_cmp);
    let median_ms = samples_ms[samples_ms.len() / 2];
    if median_ms == 0.0 {
        // The clock advances in ticks that are longer than a sample.
        return samples_ms.iter().sum::<f64>() / samples_ms.len() as f64;
    }
    samples_ms.retain(|&sample_ms| sample_ms >= median_ms / 2.0);
    let min_ms = MIN_SAMPLE_FRACTION * samples_ms[samples_ms.len() * REFERENCE_PERCENTILE / 100];
    samples_ms[samples_ms.partition_point(|&sample_ms| sample_ms < min_ms)]
}

/// Each step moves the calling thread to the next core that it may use.
#[cfg(target_os = "linux")]
fn rotate_over_cores() -> impl Iterator<Item = ()> {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
    let allowed = sched_getaffinity(None).unwrap_or_default();
    let mut cores = (0..CpuSet::MAX_CPU).filter(move |&core| allowed.is_set(core)).cycle();
    std::iter::repeat_with(move || {
        let mut selected = CpuSet::new();
        cores.next().into_iter().for_each(|core| selected.set(core));
        // If the move is refused, the samples come from the present core.
        let _ = sched_setaffinity(None, &selected);
    })
}

#[cfg(not(target_os = "linux"))]
fn rotate_over_cores() -> impl Iterator<Item = ()> {
    std::iter::repeat(())
}

/// Returns the smallest width whose serial cost is at least 90% of `share_cost_ms`, up to `MAX_SHARE_WIDTH`.
pub fn calibrate(share_cost_ms: f64) -> Calibration {
    let estimated_width = estimate_share_width(share_cost_ms);
    select_width(share_cost_ms, measure_share_cost(estimated_width) / estimated_width as f64)
}

/// Returns the width for `share_cost_ms` without a measurement: a point costs about 1 ms.
pub fn estimate_share_width(share_cost_ms: f64) -> usize {
    (share_cost_ms as usize).clamp(1, MAX_SHARE_WIDTH)
}

/// As [`calibrate`], for a share of width 1 that costs `point_cost_ms`.
pub fn select_width(share_cost_ms: f64, point_cost_ms: f64) -> Calibration {
    let create_calibration = |share_width| Calibration {
        share_cost_ms,
        share_width,
        serial_share_cost_ms: share_width as f64 * point_cost_ms,
    };
    let smallest = (1..MAX_SHARE_WIDTH).map(create_calibration).find(Calibration::is_target_met);
    smallest.unwrap_or_else(|| create_calibration(MAX_SHARE_WIDTH))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_ignores_shortened_and_slowed_samples() {
        let estimate = |groups: &[(f64, usize)]| {
            estimate_undisturbed_ms(
                groups.iter().flat_map(|&(time_ms, count)| vec![time_ms; count]).collect(),
            )
        };
        assert_eq!(estimate(&[(0.0, 30), (0.3, 10), (0.8, 2), (0.98, 1), (1.0, 60), (1.4, 190)]), 0.98);
        assert_eq!(estimate(&[(0.0, 225), (4.0, 75)]), 1.0);
    }

    #[test]
    fn selects_the_smallest_width_that_reaches_ninety_percent_of_the_target() {
        let select = |target_ms| select_width(target_ms, 1.25);
        let widths = [0.0, 1.0, 4.1, 4.2, 5.0, 5.6].map(|target_ms| select(target_ms).share_width);
        assert_eq!(widths, [1, 1, 3, 4, 4, 5]);
        assert_eq!(select(5.0).serial_share_cost_ms, 5.0);
        assert_eq!((select(1e9).share_width, select(1e9).is_target_met()), (MAX_SHARE_WIDTH, false));
    }
}
