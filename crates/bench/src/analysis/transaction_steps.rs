//! Splits the latency of completed transactions into consecutive steps.

use std::collections::HashMap;

use tiercert_report::results::{TransactionSteps, TransactionTrace};
use tiercert_types::Level;

use crate::{
    history::Outcome,
    recording::{RecordedTransaction, Recording},
    time::convert_to_ms,
};

/// The durations of the fields of [`TransactionSteps`], in their order.
type StepsUs = [i64; 4];

/// The boundaries are clamped in order, so no step is negative and their sum is the latency, whatever the clocks did.
fn split_latency(start_us: i64, boundaries_us: [i64; 3], end_us: i64) -> StepsUs {
    let [first_us, second_us, third_us] = boundaries_us;
    let mut previous_us = start_us;
    [first_us, second_us, third_us, end_us].map(|boundary_us| {
        let boundary_us = boundary_us.clamp(previous_us, end_us);
        boundary_us - std::mem::replace(&mut previous_us, boundary_us)
    })
}

/// Returns the means of the part of `ranked_steps` between two percentiles, which has at least one item.
fn compute_means(ranked_steps: &[StepsUs], first_percent: usize, last_percent: usize) -> TransactionSteps {
    let count = ranked_steps.len();
    let group = &ranked_steps[count * first_percent / 100..(count * last_percent).div_ceil(100)];
    let [next_slot_ms, later_slots_ms, round_ms, proof_ms] = std::array::from_fn(|index| {
        convert_to_ms(group.iter().map(|steps| steps[index]).sum()) / group.len() as f64
    });
    TransactionSteps { next_slot_ms, later_slots_ms, round_ms, proof_ms }
}

/// Returns `None` unless a measured transaction completed in a block that an observer of its region saw.
pub(super) fn trace_transactions(recording: &Recording) -> Option<TransactionTrace> {
    let (plan, mut blocks) = (&recording.plan, HashMap::new());
    for observation in recording.iter_observations().filter(|observation| observation.level == Level::Full) {
        let Some(observer) = plan.observers.get(observation.observer) else { continue };
        let header = &observation.finality.header;
        let (_, full_us) = blocks
            .entry((observer.region, header.height))
            .or_insert((recording.get_slot_time_us(header.slot), i64::MAX));
        *full_us = observation.time_us.min(*full_us);
    }
    let interval_us = plan.scenario.block_interval_ms as i64 * 1000;
    let split_transaction = |&RecordedTransaction { time_us, entry, outcome, .. }: &RecordedTransaction| {
        let Outcome::Proven(latency, height, _) = outcome? else { return None };
        let &(slot_us, full_us) = blocks.get(&(plan.get_placement(entry).region, height))?;
        let next_slot_us = (time_us / interval_us + 1) * interval_us;
        let boundaries_us = [next_slot_us.min(slot_us), slot_us, full_us];
        Some(split_latency(time_us, boundaries_us, time_us + i64::from(latency) * 100))
    };
    let measured = recording.get_transactions().iter().filter(|transaction| transaction.time_us >= 0);
    let mut steps = Vec::from_iter(measured.filter_map(split_transaction));
    steps.sort_unstable_by_key(|steps| steps.iter().sum::<i64>());
    (!steps.is_empty()).then(|| TransactionTrace {
        sample_count: steps.len(),
        all: compute_means(&steps, 0, 100),
        typical: compute_means(&steps, 45, 55),
        slowest: compute_means(&steps, 99, 100),
    })
}
