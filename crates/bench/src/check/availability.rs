//! Validators keep running, and the chain advances while t correct ones reach each other.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range};

use tiercert_report::results::UnexpectedExit;
use tiercert_types::{ApplicationState, Level, MAX_UNCERTIFIED_COUNT};

use super::{
    answers::{get_staleness_limit_us, is_level_bounded},
    clocks::compute_max_lag_us,
    violations::{Violations, format_time},
};
use crate::{
    history::{Event, History},
    outages::Phases,
    recording::Recording,
};

/// The exit statuses of a requested shutdown. A validator exits with 0 only after SIGINT or SIGTERM.
const SHUTDOWN_STATUSES: [&str; 3] = ["exit status: 0", "signal: 2 (SIGINT)", "signal: 15 (SIGTERM)"];
const KILL_STATUS: &str = "signal: 9 (SIGKILL)";
const MIN_STALL_LIMIT_MS: u64 = 10_000;
/// What a cluster may take in addition after it has regained its quorum, since validators may be restarting.
const RECOVERY_ALLOWANCE_US: i64 = 5_000_000;
/// The heights by which the disks may exceed the observers at the end of a run.
const MAX_UNOBSERVED_HEIGHTS: u64 = 2;

/// No validator exits by itself or is killed.
pub(super) fn check_exits(recording: &Recording, violations: &mut Violations) {
    for (_, event) in recording.iter_events() {
        let Event::Exit(exit) = event else { continue };
        let UnexpectedExit { validator, time_s, status, .. } = &**exit;
        if let Some(message) = describe_crash(*validator, status, &format!("{time_s:.3} s")) {
            violations.add("availability", message);
        }
    }
}

/// No application differs from a certified result, and t of them agree.
pub(super) fn check_applications(recording: &Recording, violations: &mut Violations) {
    let (mut diverged_nodes, mut waiting_nodes) = (BTreeMap::new(), BTreeMap::new());
    let set = recording.get_set(recording.membership.get_latest_epoch());
    for (_, event) in recording.iter_events() {
        let Event::Application { node, status } = event else { continue };
        if status.state == ApplicationState::Diverged {
            diverged_nodes.entry(node).or_insert(status.app_height);
        } else if set.contains(*node)
            && status.app_height.saturating_sub(status.certified_app_height) >= MAX_UNCERTIFIED_COUNT
        {
            waiting_nodes.insert(node, status.certified_app_height + 1);
        }
    }
    for (node, app_height) in diverged_nodes {
        let message = format!(
            "the application of node {node} differs from a certified result, at app_height {app_height}"
        );
        violations.add("availability", message);
    }
    // Without a certified result to differ from, no application knows that it has diverged.
    let has_quorum =
        Phases::from_possible_faults(recording).list_quorum_spans().iter().any(|span| span.end_us.is_none());
    if let Some(app_height) = waiting_nodes.values().max()
        && has_quorum
        && waiting_nodes.len() >= set.get_threshold()
    {
        let message = format!(
            "{} applications have executed app_height {app_height} and all later blocks, but no block certifies it: \
             their results differ",
            waiting_nodes.len()
        );
        violations.add("availability", message);
    }
}

/// Describes the exit of `validator` with `status` at `time`, unless it is a requested shutdown.
pub(crate) fn describe_crash(validator: u32, status: &str, time: &str) -> Option<String> {
    let cause = match status {
        status if SHUTDOWN_STATUSES.contains(&status) => return None,
        KILL_STATUS => "was killed without an injected fault, possibly for lack of memory,",
        _ => "exited by itself",
    };
    Some(format!("validator {validator} {cause} at {time} ({status})"))
}

/// Returns the longest time between two blocks that is not a halt.
pub(super) fn get_stall_limit_us(recording: &Recording) -> i64 {
    let scenario = &recording.plan.scenario;
    let limit_us = (scenario.deadline_ms.max(MIN_STALL_LIMIT_MS) + scenario.block_interval_ms) as i64 * 1000;
    limit_us.max(get_staleness_limit_us(scenario, Level::Preliminary)).saturating_add(recording.time_error_us)
}

/// Returns when an observer first saw each block at `level`, by the time of its slot.
fn collect_observation_times(recording: &Recording, level: Level) -> BTreeMap<i64, i64> {
    let mut observation_times = BTreeMap::new();
    for observation in recording.iter_observations().filter(|observation| observation.level == level) {
        let slot_time_us = recording.get_slot_time_us(observation.finality.header.slot);
        let first_us = observation_times.entry(slot_time_us).or_insert(i64::MAX);
        *first_us = observation.time_us.min(*first_us);
    }
    observation_times
}

/// Returns the times between the slots of consecutive blocks, which a pause of the harness does not affect.
/// If the blocks end before the measured window does, the last gaps last for as long as an observer ran.
pub(super) fn list_block_gaps(recording: &Recording, level: Level) -> Vec<Range<i64>> {
    let (plan, observation_times) = (&recording.plan, collect_observation_times(recording, level));
    let start_us = recording.get_start_us();
    let times = Vec::from_iter(
        [start_us].into_iter().chain(observation_times.range(start_us..).map(|(&time_us, _)| time_us)),
    );
    // Slots follow the validators' clocks, and faults and probes the harness's. An injected clock error separates the two.
    let max_lag_us = compute_max_lag_us(recording);
    let mut gaps = Vec::from_iter(times.windows(2).map(|pair| {
        let [first_us, second_us] =
            [pair[0], pair[1]].map(|slot_us| *observation_times.get(&slot_us).unwrap_or(&slot_us));
        first_us.clamp(pair[0], pair[0].saturating_add(max_lag_us))..second_us.min(pair[1])
    }));

    let observed_heights =
        recording.iter_observations().map(|observation| observation.finality.header.height);
    let observed_height = observed_heights.max().unwrap_or_default();
    let is_observer_behind = recording.iter_events().any(|(_, event)| {
        matches!(event, Event::Disk { height, .. } if height.saturating_sub(observed_height) > MAX_UNOBSERVED_HEIGHTS)
    });
    let last_block = observation_times.last_key_value();
    if last_block.is_none_or(|(&slot_time_us, _)| slot_time_us < plan.scenario.get_last_slot_us())
        && !is_observer_behind
    {
        let last_observation_us = last_block.map_or(start_us, |(_, &time_us)| time_us.max(start_us));
        gaps.extend(list_last_gaps(recording, last_observation_us));
    }
    gaps
}

/// Returns the times from `last_observation_us` on in which an observer would have seen another block.
fn list_last_gaps(recording: &Recording, last_observation_us: i64) -> Vec<Range<i64>> {
    let (observers, mut gaps) = (&recording.plan.observers, Vec::new());
    if observers.iter().any(|observer| recording.is_complete(observer.host)) {
        gaps.push(last_observation_us..recording.plan.scenario.get_last_deadline_us());
        return gaps;
    }
    // An unfinished run may have no audit to show that a pause left its observers behind. A history without an id
    // records no pause.
    let histories = recording.histories.iter().filter(|History { header, .. }| {
        header.id.is_some() && observers.iter().any(|observer| observer.host == header.host)
    });
    for history in histories {
        let Some(end_us) = history.find_last_time_us() else { continue };
        let mut start_us = last_observation_us.max(history.header.join_time_us.unwrap_or(i64::MIN));
        for pause in history.iter_pauses() {
            gaps.push(start_us..pause.start.min(end_us));
            start_us = start_us.max(pause.end);
        }
        gaps.push(start_us..end_us);
    }
    gaps.retain(|gap| !gap.is_empty());
    // Several hosts see one halt.
    gaps.sort_unstable_by_key(|gap| (gap.start, Reverse(gap.end)));
    gaps.dedup_by(|gap, earlier| gap.end <= earlier.end);
    gaps
}

/// Whether the block before `gap` may be the last of its epoch, and lacked a full certificate throughout. The next epoch
/// starts only with that, for which `serial` mode has no bound.
fn awaits_serial_handover(recording: &Recording, gap: &Range<i64>) -> bool {
    let earlier = recording
        .iter_observations()
        .filter(|observation| recording.get_slot_time_us(observation.finality.header.slot) <= gap.start);
    let Some(last) =
        earlier.map(|observation| &observation.finality.header).max_by_key(|header| header.height)
    else {
        return false;
    };
    let is_approved = |(_, event): (usize, &Event)| matches!(*event, Event::Approvals { epoch, time_us } if epoch > last.get_epoch() && time_us < gap.start);
    let latest_us = gap.end.saturating_sub(get_stall_limit_us(recording));
    !is_level_bounded(&recording.plan.scenario, Level::Full)
        && recording.iter_events().any(is_approved)
        && !recording.iter_observations().any(|observation| {
            observation.level == Level::Full
                && observation.finality.header.height == last.height
                && observation.time_us < latest_us
        })
}

/// Reports the halts of the lowest level that has one.
pub(super) fn check_progress(recording: &Recording, violations: &mut Violations) {
    let quorum_spans = Phases::from_possible_faults(recording).list_quorum_spans();
    for level in Level::ALL.into_iter().filter(|&level| is_level_bounded(&recording.plan.scenario, level)) {
        for gap in list_block_gaps(recording, level) {
            for span in &quorum_spans {
                let (start_us, end_us) =
                    (gap.start.max(span.start_us), gap.end.min(span.end_us.unwrap_or(i64::MAX)));
                let allowance_us = if span.start_us > gap.start { RECOVERY_ALLOWANCE_US } else { 0 };
                if end_us.saturating_sub(start_us)
                    > get_stall_limit_us(recording).saturating_add(allowance_us)
                    && !awaits_serial_handover(recording, &gap)
                {
                    let [start, end] = [start_us, end_us].map(format_time);
                    let message = format!(
                        "the chain halted: no block reached level {level} from {start} to {end}, although no \
                         recorded fault prevented a quorum"
                    );
                    violations.add("availability", message);
                }
            }
        }
        if !violations.0.is_empty() {
            break;
        }
    }
}
