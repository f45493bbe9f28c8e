//! The quorum margin after the loss of each region. It is arithmetic on the layout, not a measurement.

use maud::{Markup, html};

use super::components::render_table;
use crate::{
    format::{format_count, format_percent},
    group::Group,
    phases::OFFLINE_KINDS,
    results::{FaultOutcome, Summary},
};

const MAX_REGION_COUNT: usize = 32;

/// Returns how many validators outside a region of `region_size` are online, if the offline ones are spread evenly.
fn count_remaining(run: &Summary, region_size: usize) -> usize {
    let outside_count = run.validators.saturating_sub(region_size);
    outside_count.saturating_sub((count_offline(run) * outside_count).div_ceil(run.validators.max(1)))
}

fn list_critical_regions(run: &Summary) -> Vec<String> {
    let critical = run.layout.regions.iter().filter(|(_, size)| count_remaining(run, **size) < run.threshold);
    critical.map(|(name, _)| format!("“{name}”")).collect()
}

/// Returns a sentence that names the regions whose loss halts finality.
pub fn describe_region_loss(run: &Summary) -> String {
    let critical = list_critical_regions(run);
    let finding = match critical.len() {
        0 => "Finality survives the loss of any one region".into(),
        count if count == run.layout.regions.len() => "Losing any one region halts finality".into(),
        _ => format!("Losing region {} halts finality", critical.join(" or ")),
    };
    match count_offline(run) as f64 / run.validators.max(1) as f64 {
        0.0 => format!("{finding}, with all other validators online."),
        fraction => format!(
            "{finding}, with {} of the validators offline as in these runs.",
            format_percent(fraction)
        ),
    }
}

/// Counts the validators that the scenario keeps offline for the whole measured window.
fn count_offline(run: &Summary) -> usize {
    let faults = run.faults.iter().filter(|fault| !run.is_timed_fault(fault) && fault.end_s.is_none());
    // The targets of an older summary were drawn among the joiners too.
    let node_count = run.epochs.iter().map(|epoch| epoch.validators).fold(run.validators.max(1), usize::max);
    let count_targets = |fault: &FaultOutcome| {
        fault.genesis_target_count.unwrap_or((fault.target_count * run.validators).div_ceil(node_count))
    };
    faults.filter(|fault| OFFLINE_KINDS.contains(&fault.kind.as_str())).map(count_targets).sum()
}

fn describe_margin(remaining_count: usize, threshold: usize) -> String {
    match remaining_count.checked_sub(threshold) {
        Some(spare_count) => format!("continues, {} to spare", format_count(spare_count)),
        None => format!("halts, {} short", format_count(threshold - remaining_count)),
    }
}

fn list_rows(run: &Summary) -> impl Iterator<Item = Vec<String>> {
    run.layout.regions.iter().map(|(name, &size)| {
        let remaining_count = run.validators.saturating_sub(size);
        let counts = [run.validators, size, remaining_count, run.threshold].map(format_count);
        let online_counts = [remaining_count, count_remaining(run, size)];
        [
            vec![name.clone()],
            counts.into(),
            online_counts.map(|count| describe_margin(count, run.threshold)).into(),
        ]
        .concat()
    })
}

pub fn render_quorum(group: &Group, sizes: &[usize]) -> Markup {
    let runs =
        Vec::from_iter(sizes.iter().filter_map(|&size| group.iter_runs().find(|run| run.validators == size)));
    let run = runs[runs.len() - 1];
    let count_spare =
        |region_count| count_remaining(run, run.validators.div_ceil(region_count)).checked_sub(run.threshold);
    let remedy =
        (1..=MAX_REGION_COUNT).find_map(|region_count| Some((region_count, count_spare(region_count)?)));
    let columns = [
        "Region lost",
        "Validators",
        "Lost",
        "Left",
        "Quorum",
        "Finality, all others online",
        "With the offline validators",
    ];
    html! {
        p.conclusion { (describe_region_loss(run)) }
        p {
            "This section is arithmetic on the sizes of the regions, not a measurement. A block needs the votes of "
            "a quorum, which is more than two thirds of the validators. Without one, payments are refused until "
            "enough validators return, and nothing final is lost."
            @if run.layout.regions.len() <= 3 {
                " The largest of three regions or fewer holds at least a third, so doubling does not change this."
            }
            @if let Some((region_count, spare_count)) = remedy.filter(|_| !list_critical_regions(run).is_empty()) {
                @let region_size = format_count(run.validators.div_ceil(region_count));
                " " strong { (region_count) " regions of at most " (region_size) " would survive" } ", with "
                (format_count(spare_count)) " validators to spare."
            }
        }
        (render_table(&columns, runs.iter().flat_map(|run| list_rows(run))))
    }
}
