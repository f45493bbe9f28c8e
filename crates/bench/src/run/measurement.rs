//! Runs the clients and the timeline, from the warm-up until the last round has ended.

use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{bail, ensure};
use tiercert_types::Level;

use super::{
    TICK, batch_load::start_batch_load, changes::Changes, context::Context, load::Load, observer::Observers,
    pause_detector::start_pause_detector, session::Session, step_detector::StepDetector,
    subscriber::Subscribers, timeline::Timeline, validators::Validators,
};
use crate::{coordination::Sample, history::Event, time::convert_to_seconds};

const SUPERVISION_INTERVAL: Duration = Duration::from_millis(500);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

pub(super) fn measure_run(
    session: &mut Session,
    context: &Arc<Context>,
    validators: &mut Validators,
    join_time_us: Option<i64>,
    mut step_detector: StepDetector,
    has_writer_failed: impl Fn() -> bool,
) -> anyhow::Result<()> {
    // With a fixed start time the other hosts go on, and need this host's validators.
    let is_independent = session.get_start_time_ms().is_some();
    let mut check_harness = || {
        if let Some(step_us) = step_detector.poll(context) {
            let message =
                format!("the clock of this host was stepped by {:+.3} s", convert_to_seconds(step_us));
            if !is_independent {
                bail!("{message}, so the times of the run are invalid");
            }
            tracing::warn!("{message}");
        }
        ensure!(!has_writer_failed(), "the history cannot be written");
        Ok(())
    };
    record_clock(context);
    let result = run_timeline(session, context, validators, join_time_us, &mut check_harness);
    result.and(check_harness())
}

fn run_timeline(
    session: &mut Session,
    context: &Arc<Context>,
    validators: &mut Validators,
    join_time_us: Option<i64>,
    mut check_harness: impl FnMut() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let scenario = &context.plan.scenario;
    let _pause_detector = start_pause_detector(context)?;
    let mut changes = Changes::start(context, validators.cluster.get_layout())?;
    let mut timeline = Timeline::new(context, validators, join_time_us)?;
    let observers = Observers::start(context)?;
    let load = Load::start(context, join_time_us.unwrap_or(i64::MIN))?;
    let _batch_load = start_batch_load(context, join_time_us.unwrap_or(i64::MIN))?;
    let subscribers = Subscribers::start(context)?;
    let (mut supervision_time, mut progress_time) = (Instant::now(), Instant::now());
    loop {
        session.check_abort().inspect_err(|_| timeline.record_exits())?;
        check_harness().inspect_err(|_| timeline.record_exits())?;
        let is_past_deadline = context.get_time_us() > scenario.get_last_deadline_us();
        timeline.run_due_steps()?;
        // With a fixed start time, this host cannot tell whether others still need its validators.
        let is_complete = changes.poll_completion()?
            && session.get_start_time_ms().is_none()
            && observers.has_seen_slot(scenario.get_last_slot_us())
            // Only the audit shows whether the transactions of the batches are final.
            && scenario.load.batches.is_none()
            && subscribers.is_finished()
            && timeline.is_settled();
        if load.is_resolved()
            && (is_past_deadline || (is_complete && session.coordinator.poll_barrier(0)?.is_some()))
        {
            break;
        }
        if supervision_time.elapsed() >= SUPERVISION_INTERVAL {
            timeline.supervise_validators()?;
            supervision_time = Instant::now();
        }
        if progress_time.elapsed() >= PROGRESS_INTERVAL {
            report_progress(context, &observers);
            progress_time = Instant::now();
        }
        thread::sleep(TICK.min(context.get_duration_until(timeline.get_next_time_us())));
    }
    timeline.supervise_validators()?;
    timeline.collect_traces(true);
    timeline.record_final_states();
    timeline.wait_for_audits()?;
    report_progress(context, &observers);
    context.recorder.record(Event::Subscribers(Box::new(subscribers.get_record())));
    Ok(())
}

/// Logs the progress, and records the current clock correction.
fn report_progress(context: &Context, observers: &Observers) {
    let time_us = context.get_time_us();
    let age = observers.get_slot_time_us(Level::Full).map_or(String::new(), |slot_time_us| {
        format!(", the last full block's slot was {:.1} s ago", convert_to_seconds(time_us - slot_time_us))
    });
    tracing::info!(
        "{}{age}",
        describe_progress(convert_to_seconds(time_us), context.plan.scenario.duration_s)
    );
    record_clock(context);
}

fn describe_progress(time_s: f64, duration_s: f64) -> String {
    if time_s < 0.0 {
        format!("{:.0} s before the measured window", -time_s)
    } else if time_s < duration_s {
        format!("{} of {duration_s} s", time_s.floor())
    } else {
        format!("{:.0} s after the measured window", time_s - duration_s)
    }
}

fn record_clock(context: &Context) {
    if let Some(Sample { offset_us, round_trip_us, .. }) = context.clock.get_sample() {
        context.recorder.record(Event::Clock { offset_us, round_trip_us });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn progress_stays_within_the_duration() {
        let expected = ["2 s before the measured window", "7 of 8 s", "5 s after the measured window"];
        assert_eq!([-2.0, 7.9, 13.0].map(|time_s| describe_progress(time_s, 8.0)), expected);
    }
}
