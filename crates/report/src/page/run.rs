//! The page of a single run.

use std::slice;

use maud::{Markup, html};
use tiercert_types::Level;

use super::{
    components::{format_p99, render_charts, render_document, render_table, render_tile},
    cost, failures, finality, latency, method, quorum, verdict,
};
use crate::{
    chart::{Chart, Series, Stroke},
    confidence::MIN_ROUND_COUNT,
    format::{format_count, format_latency, format_number, get_mode_name},
    group::{Point, group_runs},
    phases::list_phases,
    results::{Percentiles, Round, Summary},
};

const LEVEL_COLORS: [&str; 3] = ["#2b7bd6", "#d97a00", "#1a9850"];
const CHANGE_COLOR: &str = "#d6405c";

pub fn render_run(run: &Summary) -> String {
    let groups = group_runs(slice::from_ref(run));
    let (group, point, sizes) = (&groups[0], &groups[0].points[0], [run.validators]);
    let full = point.latency_ms.full;
    let (p50, round_count) = (format_latency(full.p50), format_count(point.round_count));
    let header = html! {
        div.tiles {
            (render_tile("p99 time to finality", &format_p99(point, Level::Full), &format!("p50 {p50}")))
            (render_tile("Timeouts", &format_count(run.rounds.timed_out), &format!("in {round_count} rounds")))
            (render_tile("Missed slots", &format_count(run.rounds.missed_slots), "slots without a block"))
            (render_tile("Broken promises", &format_count(run.violations.len()), "in the clients' history"))
        }
        (verdict::render_problems(&[point], &[]))
        @if point.has_few_rounds() {
            p.note { "† " (round_count) " rounds are too few for a reliable p99, which needs " (MIN_ROUND_COUNT) "." }
        }
        @if point.is_saturated() {
            p {
                strong { "A host was saturated" } ", so these latencies mostly measure queueing for its "
                "cores."
            }
        }
        @if point.is_emulator_bottleneck() {
            p { strong { "The network emulator could not keep up" } ", so it added latency or loss of its own." }
        }
    };
    let sections = [
        ("Finality", "finality", render_levels(point)),
        ("Changes of the validator set", "changes", render_changes(run)),
        ("Subscribers", "subscribers", render_subscribers(run)),
        ("Faults and limits", "faults", render_faults(run)),
        ("Where the time goes", "stages", latency::render_stages(group, &sizes)),
        ("Transaction latency", "transactions", latency::render_transactions(group)),
        ("Results of the application", "results", render_executions(run)),
        ("What dropping timeouts would hide", "timeouts", failures::render_timeouts(&groups)),
        ("Resources", "cost", cost::render_usage(group, &sizes)),
        ("Losing a region", "quorum", quorum::render_quorum(group, &sizes)),
        ("Method", "method", html! { (method::render_method(group)) (method::render_queueing(&groups)) }),
    ];
    let title = format!(
        "{}: {} validators, {} mode",
        run.name,
        format_count(run.validators),
        get_mode_name(run.mode)
    );
    render_document(&title, header, &sections)
}

fn render_levels(point: &Point) -> Markup {
    let run = point.runs[0];
    let charts = Level::ALL.into_iter().zip(LEVEL_COLORS).map(|(level, color)| {
        let rounds = latency::trace_rounds(point, |round| {
            round.latency_ms.get(level).or(round.late_full_ms.filter(|_| level == Level::Full))
        });
        let series = vec![Series::new("", color, Stroke::Primary, rounds)];
        latency::build_timeline(finality::get_level_title(level).into(), series, run.layout.deadline_ms)
    });
    let mut charts = Vec::from_iter(charts);
    Chart::share_y_axis(&mut charts);
    let rows = Level::ALL.map(|level| {
        let latency = point.latency_ms.get(level);
        let latencies = [latency.p50, latency.p99, latency.max].map(format_latency);
        [vec![level.to_string()], latencies.into(), vec![format_count(latency.timeout_count)]].concat()
    });
    html! {
        p {
            "The time from each scheduled slot until the slowest region has verified its block. A round "
            "above the deadline counts as a timeout. The network floor, for the worst-placed proposer, is "
            (format_latency(run.floor_ms)) "."
        }
        (render_charts(&charts))
        (render_table(&["Level", "p50", "p99", "Slowest", "Timeouts"], rows))
    }
}

fn render_changes(run: &Summary) -> Markup {
    let phases = list_phases(run);
    if phases.is_empty() {
        return html! {};
    }
    let trace_round =
        |round: &Round| (round.time_s, round.latency_ms.full.or(round.late_full_ms).unwrap_or(f64::INFINITY));
    let series = phases.iter().enumerate().map(|(index, phase)| {
        let is_first_of_kind = phases[..index].iter().all(|other| other.is_change != phase.is_change);
        let (label, color) = if phase.is_change {
            ("during a change", CHANGE_COLOR)
        } else {
            ("before and after", LEVEL_COLORS[0])
        };
        Series::new(
            if is_first_of_kind { label } else { "" },
            color,
            Stroke::Primary,
            phase.rounds.iter().map(trace_round),
        )
    });
    let chart =
        latency::build_timeline("Each round at level full".into(), series.collect(), run.layout.deadline_ms);
    let phase_rows = phases.iter().map(|phase| {
        let latencies = format_percentiles(phase.compute_full_latency_ms());
        let counts =
            [phase.rounds.len(), phase.count_timeouts(), phase.count_missed_slots()].map(format_count);
        [vec![phase.label.clone()], counts.into(), latencies.into()].concat()
    });
    let epoch_rows = run.epochs.iter().skip(1).map(|epoch| {
        let counts = [epoch.epoch, epoch.validators as u64, epoch.first_height].map(format_count);
        let times =
            [epoch.approval_time_s, epoch.activation_s].map(|time_s| format_time(time_s, "not observed"));
        [&counts[..], &times].concat()
    });
    html! {
        p { "A change lasts from the submission of its approvals to the first block of its epoch." }
        (render_charts(&[chart]))
        (render_table(&["Phase", "Rounds", "Timeouts", "Missed slots", "p50", "p99", "Slowest"], phase_rows))
        (render_table(&["Epoch", "Validators", "First height", "Approvals at", "Activation"], epoch_rows))
    }
}

fn render_executions(run: &Summary) -> Markup {
    let rows = run.executions.map(|own| {
        let counts = [run.transactions.scheduled, own.succeeded, own.failed].map(format_count);
        [counts, format_percentiles(own.latency_ms)].concat()
    });
    render_table(&["Transactions", "Succeeded", "Failed", "p50 to the proof", "p99", "Slowest"], rows)
}

fn format_percentiles(latency: Percentiles) -> [String; 3] {
    [latency.p50, latency.p99, latency.max]
        .map(|latency_ms| format_latency(latency_ms.unwrap_or(f64::INFINITY)))
}

fn format_time(time_s: Option<f64>, placeholder: &str) -> String {
    time_s.map_or(placeholder.into(), |time_s| format_number(time_s) + " s")
}

fn render_subscribers(run: &Summary) -> Markup {
    let rows = run.subscribers.rounds.map(|rounds| {
        let latencies = format_percentiles(rounds.latency_ms);
        let counts = [run.subscribers.count, rounds.scheduled, rounds.timed_out].map(format_count);
        [counts, latencies].concat()
    });
    render_table(&["Subscribers", "Their rounds", "Timeouts", "p50", "p99", "Slowest"], rows)
}

fn render_faults(run: &Summary) -> Markup {
    let faults = run.faults.iter().map(|fault| {
        let times = [
            format_time(fault.start_s, "the start"),
            format_time(fault.end_s, "the end"),
            format_time(fault.catch_up_s, "–"),
        ];
        [vec![fault.kind.clone(), format_count(fault.target_count)], times.into()].concat()
    });
    let outages = run.outages.iter().map(|outage| {
        let times = [
            (Some(outage.start_s), ""),
            (outage.end_s, "the end"),
            (outage.refusal_s, "never"),
            (outage.recovery_s, "never"),
        ];
        times.map(|(time_s, absent)| format_time(time_s, absent)).into()
    });
    let limits = run.expectations.iter().map(|limit| {
        let measured = limit.measured.map_or("timeout".into(), format_number);
        vec![
            limit.key.clone(),
            format_number(limit.limit),
            measured,
            if limit.is_met { "met" } else { "missed" }.into(),
        ]
    });
    html! {
        (render_table(&["Fault", "Validators", "From", "Until", "Catch-up"], faults))
        (render_table(&["No quorum from", "Until", "Refusals after", "Finality after healing"], outages))
        (render_table(&["Limit", "Allowed", "Measured", "Result"], limits))
    }
}
