//! The runs with a change of the validator set, the loss of a region or a peak load.

use maud::{Markup, html};

use super::{
    components::{
        FAILURE_COLOR, NORMAL_COLOR, format_marks, format_percentiles, format_time, render_contention,
        render_missing, render_sample_note, render_table, render_wide_chart,
    },
    latency::{build_timeline, get_full_ms, trace_rounds},
    limits::render_limits,
};
use crate::{
    chart::{Series, Stroke},
    confidence::MIN_ROUND_COUNT,
    contention::is_contended,
    format::{format_count, format_latency, format_number, get_mode_name},
    group::{Group, convert_latency},
    load::{count_failed, count_scheduled, get_transaction_rate},
    phases::{Phase, RegionLoss, list_phases},
    results::Summary,
};

/// A run with this many transactions a second has a peak load.
const MIN_PEAK_RATE: f64 = 10_000.0;

/// Renders each run for which `render_run` has content, or else `missing_text`.
fn render_runs(groups: &[Group], render_run: fn(&Summary) -> Markup, missing_text: &str) -> Markup {
    let runs =
        groups.iter().flat_map(|group| group.iter_runs().map(move |run| (group, run, render_run(run))));
    let runs = Vec::from_iter(runs.filter(|(.., content)| !content.0.is_empty()));
    html! {
        @if runs.is_empty() { (render_missing(missing_text)) }
        @for (group, run, content) in runs {
            h3 { "Setup " (group.number) ": " (group.get_label()) ", " (get_mode_name(run.mode)) " mode" }
            (content)
            @if run.share_width != groups[0].get_first_run().share_width { p.note { (describe_other_width(run, groups)) } }
            (render_contention(&[run])) (render_limits(run))
        }
    }
}

/// Returns a sentence after a space if the share width of `run` is not that of the answer, and otherwise nothing.
pub fn describe_other_width(run: &Summary, groups: &[Group]) -> String {
    match groups[0].get_first_run().share_width {
        width if width == run.share_width => String::new(),
        width => format!(
            " The answer is for share width {width}, and these figures are for width {}: the data of a change and the cost \
             of a share grow with it.",
            run.share_width
        ),
    }
}

pub fn render_all_changes(groups: &[Group]) -> Markup {
    render_runs(groups, render_changes, "No run changed its validator set, as scenarios/doubling.toml does.")
}

pub fn render_all_region_losses(groups: &[Group]) -> Markup {
    let missing_text = "No run lost a region, as scenarios/five-regions/region-loss.toml does.";
    render_runs(groups, render_region_loss, missing_text)
}

pub fn render_all_peaks(groups: &[Group]) -> Markup {
    render_runs(groups, render_peak, "No run had a peak load, as scenarios/peak.toml does.")
}

/// Returns the id of the section that has the limits of `run`, or else that of the list of runs.
pub fn find_section_id(run: &Summary) -> &'static str {
    if !list_phases(run).is_empty() {
        "changes"
    } else if RegionLoss::find(run).is_some() {
        "region-loss"
    } else if get_transaction_rate(run) >= Some(MIN_PEAK_RATE) {
        "peak"
    } else {
        "runs"
    }
}

fn render_peak(run: &Summary) -> Markup {
    html! {
        @if find_section_id(run) == "peak" {
            p.conclusion { (format_count(run.validators)) " validators. " (describe_load(run)) " " (describe_rounds(run)) }
            p { (describe_transactions(run)) }
        }
    }
}

/// Returns a sentence on the failures of all transactions, or nothing without a load.
pub fn describe_load(run: &Summary) -> String {
    let [failed, scheduled] = [count_failed(run), count_scheduled(run)].map(format_count);
    let rate = get_transaction_rate(run).filter(|_| count_scheduled(run) > 0).map(format_number);
    rate.map(|rate| format!("{failed} of {scheduled} transactions failed at {rate} a second."))
        .unwrap_or_default()
}

/// Returns a sentence on the outcome of the run's changes, or `None` if it has none.
pub fn describe_changes(run: &Summary) -> Option<String> {
    let phases = list_phases(run);
    let (first, last) = (run.epochs.first().filter(|_| !phases.is_empty())?, run.epochs.last()?);
    let [first_size, last_size] = [first.validators, last.validators].map(format_count);
    let outcome = match (run.pending_change_time_s, &run.epochs[1..]) {
        (Some(_), _) => format!("A change of {last_size} validators had not finished by the end of the run."),
        (None, _) if last.activation_s.is_none() => {
            format!("{first_size} validators handed over to {last_size}, of which no block was observed.")
        }
        (None, [epoch]) => format!(
            "{first_size} validators became {last_size} on the running chain, in {}.",
            format_time(epoch.activation_s, "an unobserved time")
        ),
        (None, epochs) => {
            format!(
                "{first_size} validators became {last_size} on the running chain, in {} changes.",
                epochs.len()
            )
        }
    };
    let is_covered = run.epochs[1..].iter().all(|epoch| {
        epoch.approval_time_s >= Some(0.0)
            && run.round_rows.iter().any(|round| round.height >= Some(epoch.first_height))
    });
    let caveat = if is_covered { "" } else { " Those rounds cover only a part of the change." };
    Some(format!("{outcome} {}{caveat} Share width: {}.", describe_rounds(run), run.share_width))
}

fn describe_rounds(run: &Summary) -> String {
    format!(
        "Slowest round: {}. Timeouts: {} of {} rounds.",
        format_latency(convert_latency(run.latency_ms.full.max)),
        format_count(run.rounds.timed_out),
        format_count(run.rounds.scheduled)
    )
}

pub fn render_changes(run: &Summary) -> Markup {
    let Some(conclusion) = describe_changes(run) else { return html! {} };
    let epoch_rows = run.epochs.iter().skip(1).map(|epoch| {
        let counts = [epoch.epoch, epoch.validators as u64, epoch.first_height].map(format_count);
        let times =
            [epoch.approval_time_s, epoch.activation_s].map(|time_s| format_time(time_s, "not observed"));
        [&counts[..], &times].concat()
    });
    html! {
        p.conclusion { (conclusion) }
        p {
            "A change lasts from the submission of its approvals to the first block of its epoch. Meanwhile the "
            "validators deal the new set's key shares, and go on finalizing blocks. That data grows with the share "
            "width. " (describe_transactions(run))
        }
        (render_phases(run, &list_phases(run), "during a change"))
        (render_table(&["Epoch", "Validators", "First height", "Approvals at", "Activation"], epoch_rows))
    }
}

pub fn render_region_loss(run: &Summary) -> Markup {
    let Some(loss) = RegionLoss::find(run) else { return html! {} };
    let region_size = run.layout.regions.get(loss.region).copied().unwrap_or(0);
    html! {
        p.conclusion {
            "Region “" (loss.region) "”, one of " (run.layout.regions.len()) ", was lost with its "
            (format_count(region_size)) " of " (format_count(run.validators)) " validators. " (describe_rounds(run))
            " " (describe_load(run))
        }
        p {
            "The fault was a " (loss.kind) " at " (format_number(loss.start_s)) " s. The region's clients went on, "
            "and their rounds count. The network floor was " (format_latency(run.floor_ms)) " before, and rises "
            "if the quorum then needs a more distant region. " (describe_transactions(run))
        }
        (render_phases(run, &loss.list_phases(run), "without the region"))
    }
}

fn describe_transactions(run: &Summary) -> String {
    let transactions = &run.transactions;
    let [scheduled, refused, timed_out] =
        [transactions.scheduled, transactions.refused, transactions.timed_out].map(format_count);
    let single_rate = run.scenario["load"]["transactions_per_second"].as_f64();
    let Some(rate) = single_rate.filter(|_| transactions.scheduled > 0) else { return String::new() };
    let [p50, p99, _] = format_percentiles(transactions.latency_ms);
    format!(
        "Of {scheduled} transactions, at {} a second, {refused} were refused and {timed_out} timed out. Their \
         p50 is {p50}, and their p99 {p99}.",
        format_number(rate)
    )
}

fn render_phases(run: &Summary, phases: &[Phase], transition_label: &str) -> Markup {
    let series = phases.iter().map(|phase| {
        let (label, color) = match phase.is_disturbed {
            true => (transition_label, FAILURE_COLOR),
            false => ("other rounds", NORMAL_COLOR),
        };
        Series::new(label, color, Stroke::Primary, trace_rounds(run, phase.rounds, get_full_ms))
    });
    let has_few_rounds = |phase: &Phase| phase.rounds.len() < MIN_ROUND_COUNT;
    let rows = phases.iter().map(|phase| {
        let mut latencies = format_percentiles(phase.compute_full_latency_ms());
        latencies[1] += &format_marks(is_contended(run), has_few_rounds(phase));
        let counts =
            [phase.rounds.len(), phase.count_timeouts(), phase.count_missed_slots()].map(format_count);
        [vec![phase.label.clone()], counts.into(), latencies.into()].concat()
    });
    html! {
        (render_wide_chart(build_timeline("Each round at level full".into(), series.collect(), &[run])))
        (render_table(&["Phase", "Rounds", "Timeouts", "Missed slots", "p50", "p99", "Slowest"], rows))
        (render_sample_note(phases.iter().any(has_few_rounds)))
    }
}
