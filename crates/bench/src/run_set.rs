//! The runs that a report covers, with those whose histories have no results.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use tiercert_report::{
    Failure, RunSet, has_failed,
    results::{Summary, Violation},
};
use tiercert_types::Hash;

use crate::{
    check::check_promises,
    history::{Header, History, SizeBudget, find_histories, read_header},
    recording::Recording,
    run::describe_failure,
};

/// The history files of one run.
#[derive(Default)]
struct RunHistories {
    paths: Vec<PathBuf>,
    headers: Vec<Header>,
    /// The record in the directory of one of them.
    failure: Option<Failure>,
}

/// Reads the runs in and below `directories`. Histories without a summary count as a failed run, with the violations
/// that they show. It fails if the summary of a run lacks part of its histories, such as a later audit, or if it has to
/// read more than `max_history_mib` of one run.
pub fn read_run_set(directories: &[PathBuf], max_history_mib: u64) -> anyhow::Result<RunSet> {
    let mut run_set = RunSet::read(directories)?;
    for histories in group_histories(directories)? {
        let header = &histories.headers[0];
        // A summary without a chain id could be that of another attempt with the same settings.
        let is_own = |run: &&Summary| {
            is_of_run(header, run) && (run.chain_id.is_some() || histories.failure.is_none())
        };
        if let Some(run) = run_set.runs.iter().find(is_own) {
            check_coverage(run, &histories, max_history_mib)?;
            continue;
        }
        let violations = check_promises(&Recording::read(&histories.paths, max_history_mib)?);
        let failure = histories
            .failure
            .unwrap_or_else(|| describe_failure(&header.scenario, &describe_omission(&histories.paths[0])));
        match run_set.failures.iter_mut().find(|other| **other == failure) {
            Some(other) => other.violations = violations,
            None => run_set.failures.push(Failure { violations, ..failure }),
        }
    }
    Ok(run_set)
}

/// Returns a violation that the histories or the failure record in `directory` show. The directory need not exist.
pub(crate) fn find_violation(directory: &Path) -> anyhow::Result<Option<Violation>> {
    if directory.is_dir() {
        if has_failed(directory)?
            && let Some(violation) = Failure::read(directory)?.violations.pop()
        {
            return Ok(Some(violation));
        }
        for histories in group_histories(&[directory.to_owned()])? {
            if let Some(violation) =
                check_promises(&Recording::read(&histories.paths, u64::MAX)?).into_iter().next()
            {
                return Ok(Some(violation));
            }
        }
    }
    Ok(None)
}

fn group_histories(directories: &[PathBuf]) -> anyhow::Result<impl Iterator<Item = RunHistories> + use<>> {
    let mut runs = BTreeMap::<Hash, RunHistories>::new();
    for root in directories {
        for path in find_histories(root)? {
            let directory = path.parent().unwrap_or(root);
            let failure = has_failed(directory)?.then(|| Failure::read(directory)).transpose()?;
            let header = match read_header(&path) {
                // The harness was killed before it had written the first line.
                Err(_) if failure.is_some() => continue,
                header => header.with_context(|| format!("cannot read {}", path.display()))?,
            };
            let histories = runs.entry(header.genesis.chain_id).or_default();
            histories.failure = histories.failure.take().or(failure);
            histories.paths.push(path);
            histories.headers.push(header);
        }
    }
    Ok(runs.into_values())
}

fn describe_omission(path: &Path) -> String {
    format!("no summary covers {}: `bench merge` writes one", path.display())
}

/// Fails unless `run` was computed from all events of `histories`.
fn check_coverage(run: &Summary, histories: &RunHistories, max_history_mib: u64) -> anyhow::Result<()> {
    let (RunHistories { paths, headers, .. }, budget) = (histories, SizeBudget::new(max_history_mib));
    for (path, id) in paths.iter().zip(headers).filter_map(|(path, header)| Some((path, header.id?))) {
        ensure!(run.history_ids.contains(&id), describe_omission(path));
        if let Some(&event_count) = run.unfinished_event_counts.get(&id) {
            ensure!(
                History::read_within(path, &budget)?.events.len() <= event_count,
                describe_omission(path)
            );
        }
    }
    // Without ids, only the findings can show that the summary lacks an audit or the end of a history.
    let host_count = BTreeSet::from_iter(headers.iter().map(|header| header.host)).len();
    if headers.iter().any(|header| header.id.is_none())
        && (headers.len() > host_count || !run.incomplete_hosts.is_empty())
    {
        for violation in check_promises(&Recording::read(paths, max_history_mib)?) {
            ensure!(
                run.violations.iter().any(|other| other.promise == violation.promise),
                "{} ({}: {})",
                describe_omission(&paths[paths.len() - 1]),
                violation.promise,
                violation.message
            );
        }
    }
    Ok(())
}

fn is_of_run(header: &Header, run: &Summary) -> bool {
    let scenario = &header.scenario;
    match run.chain_id {
        Some(chain_id) => chain_id == header.genesis.chain_id,
        // A summary of version 0.3.0 or earlier.
        None => {
            (&run.name, run.validators, run.mode)
                == (&scenario.name, scenario.validators, scenario.combine.mode)
                && run.scenario["seed"] == scenario.seed
                && run.round_rows[0].slot == header.first_slot
                && header.startup.is_none_or(|own| run.startup.is_some_and(|all| own.ready_s <= all.ready_s))
        }
    }
}
