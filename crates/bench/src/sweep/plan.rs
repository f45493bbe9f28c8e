//! Which runs a sweep consists of.

use std::path::PathBuf;

use tiercert_report::{get_mode_name, results::Hardware};
use tiercert_types::development::CombineMode;

use crate::{
    error::InputError,
    scenario::{Scenario, ScenarioError},
};

const DEFAULT_SCENARIO: &str = include_str!("zaredo.toml");
const DEFAULT_SIZES: [usize; 7] = [10, 50, 100, 250, 500, 750, 1000];
const MIN_SIZE: usize = 4;
const DEFAULT_MODES: [CombineMode; 3] = [CombineMode::Batch, CombineMode::Individual, CombineMode::Serial];
const DEFAULT_REPEAT_COUNT: u64 = 3;
const QUICK_OVERRIDES: [&str; 3] = ["duration_s=8", "warmup_s=2", "deadline_ms=4000"];
/// 1,000 validators in `individual` mode need about 24 cores.
const VALIDATORS_PER_CORE: usize = 42;
const MEMORY_PER_VALIDATOR_MB: u64 = 48;

/// What the user asked for. An empty list or `None` selects the default.
#[derive(Default)]
pub struct SweepRequest {
    pub scenario_path: Option<PathBuf>,
    pub overrides: Vec<String>,
    pub sizes: Vec<usize>,
    pub modes: Vec<CombineMode>,
    pub repeat_count: Option<u64>,
    pub is_quick: bool,
    /// The verdict is on twice this size, so the default sizes include both if they fit the machine.
    pub current_validators: Option<usize>,
}

impl SweepRequest {
    fn read_scenario(&self, run_overrides: &[String]) -> Result<Scenario, InputError> {
        let quick_overrides = QUICK_OVERRIDES.iter().filter(|_| self.is_quick).map(ToString::to_string);
        let overrides = [&Vec::from_iter(quick_overrides), &self.overrides, run_overrides].concat();
        let scenario = match &self.scenario_path {
            Some(path) => Scenario::read(path, &overrides),
            None => Scenario::parse(DEFAULT_SCENARIO, &overrides),
        };
        scenario.map_err(|error: ScenarioError| InputError(error.to_string()))
    }

    fn select_sizes(&self, hardware: Option<&Hardware>) -> Vec<usize> {
        let mut sizes = self.sizes.clone();
        if sizes.is_empty() {
            let capacity = hardware.map_or(usize::MAX, |hardware| {
                (hardware.core_count * VALIDATORS_PER_CORE)
                    .min((hardware.memory_mb / MEMORY_PER_VALIDATOR_MB) as usize)
                    .max(DEFAULT_SIZES[1])
            });
            sizes.extend(DEFAULT_SIZES.iter().filter(|&&size| size <= capacity));
            let largest = sizes[sizes.len() - 1];
            if let Some(hardware) = hardware.filter(|_| sizes.len() < DEFAULT_SIZES.len()) {
                tracing::warn!(
                    "this machine has {} cores and {} MB of memory, so the sweep stops at {largest} validators. \
                     1000 need 24 cores and 48000 MB. --sizes overrides this",
                    hardware.core_count,
                    hardware.memory_mb
                );
            }
            if self.is_quick {
                sizes = [0, largest / 10, largest / 2, largest].map(|size| size.max(DEFAULT_SIZES[0])).into();
            }
            if let Some(size) = self.current_validators.filter(|size| 2 * size <= capacity) {
                sizes.extend([size, 2 * size].into_iter().filter(|&size| size >= MIN_SIZE));
            }
        }
        if let Some(size) = self.current_validators.map(|size| 2 * size).filter(|size| !sizes.contains(size))
        {
            tracing::warn!(
                "the sweep has no run with {size} validators, so it cannot give a verdict: see --sizes"
            );
        }
        sizes.sort_unstable();
        sizes.dedup();
        sizes
    }

    /// Returns the validated scenario of each run. Repeats are outermost, so a partial sweep has a whole curve.
    /// The default sizes are those that fit `hardware`.
    pub(super) fn list_scenarios(&self, hardware: Option<&Hardware>) -> Result<Vec<Scenario>, InputError> {
        for (key, option) in [("validators", "--sizes"), ("combine.mode", "--modes")] {
            if self.overrides.iter().any(|text| text.split('=').next().map(str::trim) == Some(key)) {
                return Err(InputError(format!(
                    "a sweep varies `{key}` itself: use {option} instead of --set"
                )));
            }
        }
        let sizes = self.select_sizes(hardware);
        let mut modes = if self.modes.is_empty() { DEFAULT_MODES.to_vec() } else { self.modes.clone() };
        modes.sort_unstable();
        modes.dedup();
        // The baseline has already fallen behind at half the size, and the largest runs take longest to start.
        let skips_baseline = self.is_quick && self.modes.is_empty() && self.sizes.is_empty();
        let mut first_repeat = Vec::new();
        for &size in &sizes {
            for &mode in &modes {
                if !(skips_baseline && mode.is_baseline() && Some(&size) == sizes.last()) {
                    let overrides =
                        [format!("validators={size}"), format!("combine.mode={}", get_mode_name(mode))];
                    first_repeat.push(self.read_scenario(&overrides)?);
                }
            }
        }
        let repeat_count = self.repeat_count.unwrap_or(if self.is_quick { 1 } else { DEFAULT_REPEAT_COUNT });
        let scenarios = (0..repeat_count).flat_map(|repeat| {
            first_repeat
                .iter()
                .map(move |first| Scenario { seed: first.seed.wrapping_add(repeat), ..first.clone() })
        });
        Ok(scenarios.collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_hardware(core_count: usize, memory_mb: u64) -> Hardware {
        Hardware { core_count, memory_mb, ..Hardware::default() }
    }

    #[test]
    fn the_default_sweep_has_each_size_and_mode_with_three_seeds() {
        let scenarios = SweepRequest::default().list_scenarios(Some(&create_hardware(32, 128_000))).unwrap();
        let runs =
            scenarios.iter().map(|scenario| (scenario.seed, scenario.validators, scenario.combine.mode));
        let runs = Vec::from_iter(runs);
        assert_eq!(runs.len(), 63);
        assert!(runs.is_sorted_by(|left, right| left < right));
        assert_eq!((runs[0], runs[62]), ((1, 10, CombineMode::Batch), (3, 1000, CombineMode::Serial)));
    }

    #[test]
    fn default_sizes_shrink_to_the_machine_and_explicit_sizes_do_not() {
        let quick = SweepRequest { is_quick: true, ..SweepRequest::default() };
        assert_eq!(quick.select_sizes(Some(&create_hardware(32, 128_000))), [10, 100, 500, 1000]);
        assert_eq!(quick.select_sizes(Some(&create_hardware(2, 24_000))), [10, 25, 50]);
        assert_eq!(
            SweepRequest::default().select_sizes(Some(&create_hardware(32, 16_000))),
            [10, 50, 100, 250]
        );
        let explicit = SweepRequest { sizes: vec![2000, 4, 4], ..quick };
        assert_eq!(explicit.select_sizes(Some(&create_hardware(2, 24_000))), [4, 2000]);
    }

    #[test]
    fn default_sizes_include_the_current_one_and_its_double() {
        let request = SweepRequest { is_quick: true, current_validators: Some(7), ..SweepRequest::default() };
        assert_eq!(request.select_sizes(Some(&create_hardware(2, 24_000))), [7, 10, 14, 25, 50]);
    }

    #[test]
    fn an_override_wins_over_the_quick_settings() {
        let request = SweepRequest {
            is_quick: true,
            overrides: vec!["duration_s=3".into()],
            ..SweepRequest::default()
        };
        let scenario = &request.list_scenarios(Some(&create_hardware(32, 128_000))).unwrap()[0];
        assert_eq!((scenario.duration_s, scenario.warmup_s), (3.0, 2.0));
    }
}
