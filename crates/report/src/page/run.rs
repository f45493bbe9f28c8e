//! The page of a single run.

use std::slice;

use maud::{Markup, html};
use tiercert_types::Level;

use super::{
    components::{
        format_p99, format_percentiles, format_time, render_charts, render_contention, render_document,
        render_table, render_tile,
    },
    cost, failures, finality, latency, method, quorum, transitions, verdict,
};
use crate::{
    chart::{Chart, Origin, Series, Stroke},
    confidence::MIN_ROUND_COUNT,
    format::{format_count, format_latency, get_mode_name},
    group::{Point, group_runs},
    results::Summary,
};

const LEVEL_COLORS: [&str; 3] = ["#2b7bd6", "#d97a00", "#1a9850"];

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
        (render_contention(&point.runs))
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
        ("Changes of the validator set", "changes", transitions::render_changes(run)),
        ("The loss of a region", "region-loss", transitions::render_region_loss(run)),
        ("Subscribers", "subscribers", render_subscribers(run)),
        ("Faults and limits", "faults", render_faults(run)),
        ("Where the time goes", "stages", latency::render_stages(group, &sizes)),
        ("Transaction latency", "transactions", latency::render_transactions(group)),
        ("Results of the application", "results", render_executions(run)),
        ("What dropping timeouts would hide", "timeouts", failures::render_timeouts(&groups)),
        ("Resources", "cost", cost::render_usage(group, &sizes)),
        ("Which regions can be lost", "quorum", quorum::render_quorum(group, &sizes)),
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
        let rounds = latency::trace_rounds(run, &run.round_rows, |round| {
            round.latency_ms.get(level).or(round.late_full_ms.filter(|_| level == Level::Full))
        });
        let series = vec![Series::new("", color, Stroke::Primary, rounds)];
        latency::build_timeline(finality::get_level_title(level).into(), series, &[run])
    });
    let mut charts = Vec::from_iter(charts);
    Chart::share_axes(&mut charts, Origin::Zero);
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

fn render_executions(run: &Summary) -> Markup {
    let rows = run.executions.map(|own| {
        let counts = [run.transactions.scheduled, own.succeeded, own.failed].map(format_count);
        [counts, format_percentiles(own.latency_ms)].concat()
    });
    render_table(&["Transactions", "Succeeded", "Failed", "p50 to the proof", "p99", "Slowest"], rows)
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
            format_time(fault.catch_up_s, if fault.expects_catch_up { "not observed" } else { "–" }),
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
    html! {
        (render_table(&["Fault", "Validators", "From", "Until", "Catch-up"], faults))
        (render_table(&["No quorum from", "Until", "Refusals after", "Finality after healing"], outages))
        (super::limits::render_limits(run))
    }
}
