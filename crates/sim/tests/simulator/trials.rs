//! Runs one scenario on many seeds in parallel, and compares its figures with their limits.

use std::{
    cell::Cell,
    collections::BTreeMap,
    sync::atomic::{AtomicU64, Ordering},
};

use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use tiercert_sim::ProcessId;

use crate::support::{TestResult, assert_no_regression};

const MAX_THREAD_COUNT: usize = 20;

/// The names of figures, each with its upper bound.
type Bounds = &'static [(&'static str, u64)];

thread_local! {
    static KNOWN_MISSES: Cell<Option<Bounds>> = const { Cell::new(None) };
}

/// Runs the body of a `should_panic` test. In each [`run_trials`] of `test`, only the figures in `bounds` may miss their
/// limits, and none may exceed its bound.
pub fn bound_known_misses(bounds: Bounds, test: impl FnOnce()) {
    KNOWN_MISSES.set(Some(bounds));
    test();
}

/// One run of a scenario.
pub struct Trial {
    pub rng: ChaCha8Rng,
    /// By name and limit, the highest recorded value.
    figures: BTreeMap<(&'static str, u64), u64>,
}

impl Trial {
    pub fn select(
        &mut self,
        candidates: impl IntoIterator<Item = ProcessId>,
        count: usize,
    ) -> Vec<ProcessId> {
        let mut candidates = Vec::from_iter(candidates);
        candidates.shuffle(&mut self.rng);
        candidates.truncate(count);
        candidates
    }

    /// Records a `value` of the figure `name`, which must not exceed `limit`.
    pub fn record_figure(&mut self, name: &'static str, value: u64, limit: u64) {
        let highest = self.figures.entry((name, limit)).or_default();
        *highest = value.max(*highest);
    }
}

/// Runs `scenario` with each seed below `seed_count`, prints every figure, and fails if a seed misses a limit.
pub fn run_trials(seed_count: u64, scenario: impl Fn(&mut Trial) -> TestResult + Sync) {
    let next_seed = AtomicU64::new(0);
    let run_remaining = || {
        let seeds = std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed));
        let run_trial = |seed| {
            let mut trial = Trial { rng: ChaCha8Rng::seed_from_u64(seed), figures: BTreeMap::new() };
            scenario(&mut trial).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
            trial.figures.into_iter().map(move |(figure, value)| (figure, value, seed))
        };
        seeds.take_while(|&seed| seed < seed_count).flat_map(run_trial).collect::<Vec<_>>()
    };
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREAD_COUNT);
    let mut results: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(run_remaining)).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("a trial panicked")).collect()
    });
    assert!(!results.is_empty(), "the scenario recorded no figure");
    results.sort_unstable();
    let (mut miss_count, mut worst_figures) = (0, Vec::new());
    for rows in results.chunk_by(|first, second| first.0 == second.0) {
        let ((name, limit), median, worst) = (rows[0].0, rows[rows.len() / 2].1, rows[rows.len() - 1].1);
        let misses: Vec<_> = rows.iter().filter(|row| row.1 > limit).map(|row| row.2).collect();
        println!("{name}: limit {limit}, median {median}, worst {worst}, seeds that miss {misses:?}");
        miss_count += misses.len();
        worst_figures.push((name, worst, limit));
    }
    if let Some(bounds) = KNOWN_MISSES.take() {
        for (name, worst, limit) in worst_figures {
            let bound = bounds.iter().find(|(other, _)| *other == name).map_or(limit, |(_, bound)| *bound);
            assert_no_regression(name, worst, bound);
        }
        KNOWN_MISSES.set((miss_count == 0).then_some(bounds));
    }
    assert_eq!(miss_count, 0, "misses in {seed_count} seeds");
}
