//! Says before the first run what will keep its results from counting.

use tiercert_report::MIN_ROUND_COUNT;
use tiercert_types::development::CombineMode;

use crate::{plan::Plan, scenario::Scenario};

/// A rough model of a validator's CPU time for a block. By it, 1,000 in `individual` mode need 24 cores.
const BASE_CPU_MS: f64 = 7.5;
const CPU_MS_PER_TRANSACTION: f64 = 0.002;
/// What the harness needs to send a transaction and to verify its proof.
const SENDER_CPU_MS_PER_TRANSACTION: f64 = 0.3;
/// The part of all shares that a certificate needs.
const CHECKED_SHARE_FRACTION: f64 = 2.0 / 3.0;

/// `plans` differ only in their size, mode and seed. `host` has `core_count` cores.
pub(super) fn list_warnings(plans: &[Plan], host: usize, core_count: usize) -> Vec<String> {
    let first = &plans[0].scenario;
    let is_repeat = |plan: &&Plan| {
        (plan.scenario.validators, plan.scenario.combine.mode) == (first.validators, first.combine.mode)
    };
    let repeat_count = plans.iter().filter(is_repeat).count();
    let round_count = repeat_count * first.get_round_count() as usize;
    let round_warning = (round_count < MIN_ROUND_COUNT).then(|| {
        let duration_s =
            (MIN_ROUND_COUNT.div_ceil(repeat_count) as u64 * first.block_interval_ms) as f64 / 1e3;
        format!(
            "each p99 will rest on {round_count} rounds, and a verdict needs {MIN_ROUND_COUNT}: that takes \
             --set duration_s={duration_s}"
        )
    });
    let demands = plans.iter().map(|plan| {
        let local_count = plan.list_host_validators(host).len();
        (estimate_core_count(&plan.scenario, local_count), local_count)
    });
    let core_warning = demands.max().filter(|demand| demand.0 > core_count).map(|(required_count, local_count)| {
        format!(
            "{local_count} validators on this machine need about {required_count} cores, and it has {core_count}, \
             enough for about {}. A saturated run does not count for a verdict: use more hosts or fewer validators",
            local_count * core_count / required_count
        )
    });
    round_warning.into_iter().chain(core_warning).collect()
}

fn estimate_core_count(scenario: &Scenario, validator_count: usize) -> usize {
    let interval_ms = scenario.block_interval_ms as f64;
    let transaction_count = scenario.load.transactions_per_second * interval_ms / 1e3;
    let transaction_ms = transaction_count
        * (CPU_MS_PER_TRANSACTION + SENDER_CPU_MS_PER_TRANSACTION / scenario.validators as f64);
    let share_ms = match scenario.combine.mode {
        CombineMode::Individual => CHECKED_SHARE_FRACTION * scenario.combine.share_cost_ms,
        _ => 0.0,
    };
    (validator_count as f64 * (BASE_CPU_MS + transaction_ms + share_ms) / interval_ms).ceil() as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn warnings_name_the_required_duration_and_cores() {
        let create_plans = |duration_s: u32| {
            [(10, 1), (1000, 1), (10, 2), (1000, 2)].map(|(size, seed)| {
                let text = format!("validators = {size}\nseed = {seed}\nduration_s = {duration_s}\ncombine.mode = 'individual'");
                Plan::new(Scenario::parse(&text, &[]).unwrap(), Vec::new()).unwrap()
            })
        };
        assert_eq!(list_warnings(&create_plans(75), 0, 24), [""; 0]);
        let warnings = list_warnings(&create_plans(74), 0, 8);
        assert!(warnings[0].contains("296 rounds") && warnings[0].ends_with("duration_s=75"), "{warnings:?}");
        assert!(warnings[1].contains("about 24 cores, and it has 8, enough for about 333"), "{warnings:?}");
    }
}
