//! The results of benchmark runs, and the reports built from them.
//!
//! A report depends only on each run's `summary.json` and `rounds.csv`. Outside [`results`], a latency is an
//! `f64` in which a timeout is infinite, so that it ranks last in every comparison.

#![forbid(unsafe_code)]

mod bad_shares;
mod chart;
mod confidence;
mod contention;
mod export;
mod files;
mod format;
mod group;
mod load;
mod network;
mod page;
mod phases;
pub mod results;
mod verdict;

use std::{fs, io, path::Path};

use anyhow::Context;
use serde_json::Value;

pub use confidence::MIN_ROUND_COUNT;
pub use files::{
    REPLACED_RUN_PREFIX, RUN_FILES, RunSet, compute_rounds_digest, find_files, has_failed, has_results,
    read_run, write_file, write_run,
};
pub use format::get_mode_name;
pub use network::describe_network;
pub use phases::{Phase, list_phases};
pub use results::Failure;
pub use verdict::{Answer, Criteria, Verdict};

/// Writes `report.html`, `report.json`, `report.csv`, `runs.csv` and the finality curves into `directory`.
pub fn write_report(directory: &Path, run_set: &RunSet, criteria: Criteria) -> anyhow::Result<Verdict> {
    anyhow::ensure!(!run_set.runs.is_empty(), "no run has results, so there is nothing to report");
    let mut groups = group::group_runs(&run_set.runs);
    let verdict = verdict::decide_verdict(&mut groups, &run_set.failures, criteria);
    delete_numbered_curves(directory).with_context(|| format!("cannot write to {}", directory.display()))?;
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

/// Deletes `finality-N.svg` for each setup of the earlier report in `directory`, if there is one.
fn delete_numbered_curves(directory: &Path) -> io::Result<()> {
    let path = Some(directory.join("report.json")).filter(|path| path.is_file());
    let report: Option<Value> = path.and_then(|path| serde_json::from_slice(&fs::read(path).ok()?).ok());
    let setup_count = report.unwrap_or_default()["setups"].as_array().map_or(0, Vec::len);
    (2..=setup_count).try_for_each(|number| {
        match fs::remove_file(directory.join(format!("finality-{number}.svg"))) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    })
}
