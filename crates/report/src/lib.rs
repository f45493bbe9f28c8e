//! The results of benchmark runs, and the reports built from them.
//!
//! A report depends only on each run's `summary.json` and `rounds.csv`. Outside [`results`], a latency is an
//! `f64` in which a timeout is infinite, so that it ranks last in every comparison.

#![forbid(unsafe_code)]

mod bad_shares;
mod chart;
mod confidence;
mod export;
mod files;
mod format;
mod group;
mod network;
mod page;
pub mod results;
mod verdict;

use std::path::Path;

pub use confidence::MIN_ROUND_COUNT;
pub use files::{
    REPLACED_RUN_PREFIX, RUN_FILES, RunSet, compute_rounds_digest, find_files, has_failed, has_results,
    read_run, write_file, write_run,
};
pub use format::get_mode_name;
pub use network::describe_network;
pub use results::Failure;
pub use verdict::{Answer, Criteria, Verdict};

/// Writes `report.html`, `report.json`, `report.csv`, `runs.csv` and the finality curves into `directory`.
pub fn write_report(directory: &Path, run_set: &RunSet, criteria: Criteria) -> anyhow::Result<Verdict> {
    anyhow::ensure!(!run_set.runs.is_empty(), "no run has results, so there is nothing to report");
    let mut groups = group::group_runs(&run_set.runs);
    let verdict = verdict::decide_verdict(&mut groups, &run_set.failures, criteria);
    files::write_file(directory, "report.html", page::render_report(&groups, &run_set.failures, &verdict))?;
    files::write_file(directory, "report.json", export::format_json(&groups, &run_set.failures, &verdict)?)?;
    files::write_file(directory, "report.csv", export::format_points(&groups)?)?;
    files::write_file(directory, "runs.csv", export::format_runs(&groups)?)?;
    for (index, group) in groups.iter().enumerate() {
        let name = match index {
            0 => "finality.svg".into(),
            _ if group.list_sizes().len() > 1 => format!("finality-{}.svg", group.number),
            _ => continue,
        };
        files::write_file(directory, &name, page::render_curve(group, criteria))?;
    }
    Ok(verdict)
}
