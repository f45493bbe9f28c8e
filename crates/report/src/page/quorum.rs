//! The quorum margin after the loss of each region. It is arithmetic on the layout, not a measurement.

use maud::{Markup, html};

use super::components::render_table;
use crate::{format::format_count, group::Group, results::Summary};

/// Returns the largest region, if fewer than t validators are outside it.
pub fn find_fatal_region(run: &Summary) -> Option<&str> {
    let (name, size) = run.layout.regions.iter().rev().max_by_key(|(_, size)| **size)?;
    (run.validators.saturating_sub(*size) < run.threshold).then_some(name)
}

/// Counts the validators that the scenario keeps offline for the whole run.
fn count_offline(run: &Summary) -> usize {
    let faults = run.faults.iter().filter(|fault| fault.start_s.is_none() && fault.end_s.is_none());
    faults
        .filter(|fault| ["kill", "pause"].contains(&fault.kind.as_str()))
        .map(|fault| fault.target_count)
        .sum()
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
        let offline_count = (count_offline(run) * remaining_count).div_ceil(run.validators.max(1));
        let counts = [run.validators, size, remaining_count, run.threshold].map(format_count);
        let online_counts = [remaining_count, remaining_count.saturating_sub(offline_count)];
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
    let fault_bound = run.validators.saturating_sub(run.threshold).max(1);
    let region_count = run.validators.div_ceil(fault_bound).max(1);
    let region_size = run.validators.div_ceil(region_count);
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
        p {
            @if let Some(region) = find_fatal_region(run) {
                strong { "Losing region “" (region) "” halts finality" } " until enough of its validators "
                "return. "
                @if run.layout.regions.len() <= 3 {
                    "With three regions or fewer that holds at any size: a quorum is more than two thirds of "
                    "the validators, and the largest region holds at least a third. Doubling does not change "
                    "it. "
                }
                "To survive the loss of any region, none may hold more than " (format_count(fault_bound)) " "
                "of the " (format_count(run.validators)) " validators. "
                strong { (region_count) " regions of at most " (format_count(region_size)) " would survive" }
                ", with " (format_count(fault_bound.saturating_sub(region_size))) " validators to spare."
            } @else {
                strong { "This layout survives the loss of any one region" } ", if the other validators are "
                "online: no region holds more than " (format_count(fault_bound)) " of the "
                (format_count(run.validators)) "."
            }
        }
        (render_table(&columns, runs.iter().flat_map(|run| list_rows(run))))
    }
}
