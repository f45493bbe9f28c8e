//! The chain slows down for a region that cannot keep up, and for no other minority.

use tiercert_protocol::{Acknowledgement, BatchId, LaneMessage, Message};
use tiercert_sim::{ProcessId, Violation};

use crate::{
    admission::build_four_regions,
    load::{MEDIUM_BYTES, Run, Sender},
    support::*,
    trials::run_trials,
};

const VALIDATOR_COUNT: usize = 16;
const LOAD_BYTES_PER_SECOND: u64 = 1_000_000;

/// Returns the bytes per second that become final while `reporters` tell everybody that they receive nothing.
fn measure_rate(run: &mut Run, reporters: &[ProcessId], duration_s: u64) -> Result<u64, Violation> {
    let mut total_rate = 0;
    for _ in 0..duration_s {
        for (&reporter, source) in
            reporters.iter().flat_map(|reporter| std::iter::repeat(reporter).zip(0..VALIDATOR_COUNT))
        {
            let id = BatchId { source: to_index(source), sequence: Acknowledgement::LAG_REPORT_SEQUENCE };
            let report = Acknowledgement { validator: to_index(reporter), id, repair_wait_us: 0 };
            run.simulation.deliver_message(
                to_index(reporter),
                source,
                Message::Lane(LaneMessage::Acknowledgements(vec![report])),
            );
        }
        total_rate += run.apply_load(&[Sender::new(0..3, LOAD_BYTES_PER_SECOND, MEDIUM_BYTES)], 1)?;
    }
    Ok(total_rate / duration_s)
}

#[test]
fn false_reports_of_f_validators_in_several_regions_cost_no_rate() {
    run_trials(1, |trial| {
        let mut run = Run::start(trial, build_four_regions(VALIDATOR_COUNT), None)?;
        measure_rate(&mut run, &[3, 7, 6, 10, 5], 8)?;
        run.finish_without_refusal(2000)
    });
}

#[test]
fn false_reports_of_a_whole_region_leave_the_ordinary_load_and_have_no_lasting_effect() {
    run_trials(1, |trial| {
        let mut run = Run::start(trial, build_four_regions(VALIDATOR_COUNT), None)?;
        measure_rate(&mut run, &[3, 7, 11, 15], 2)?;
        let rate = measure_rate(&mut run, &[3, 7, 11, 15], 4)?;
        assert!(
            (200_000..LOAD_BYTES_PER_SECOND / 2).contains(&rate),
            "the limited rate is {rate} bytes per second"
        );
        measure_rate(&mut run, &[], 12)?;
        let load_percent = 100 * measure_rate(&mut run, &[], 4)? / LOAD_BYTES_PER_SECOND;
        run.trial.record_figure("percent below the load afterwards", 100u64.saturating_sub(load_percent), 15);
        run.finish().map(drop)
    });
}
