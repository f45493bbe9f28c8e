//! The runs that a report covers, with those whose histories have no results.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use tiercert_report::{RunSet, has_failed, results::Summary};

use crate::{
    history::{Header, find_histories, read_header},
    run::describe_failure,
};

/// Reads the runs in and below `directories`. A history of a run without a summary counts as a failed run. It fails
/// if the summary of a run lacks one of its histories, such as a later audit, which may show a broken promise.
pub fn read_run_set(directories: &[PathBuf]) -> anyhow::Result<RunSet> {
    let mut run_set = RunSet::read(directories)?;
    for root in directories {
        for path in find_histories(root)? {
            if has_failed(path.parent().unwrap_or(root))? {
                continue;
            }
            let header = read_header(&path).with_context(|| format!("cannot read {}", path.display()))?;
            let message = format!("no summary covers {}: `bench merge` writes one", path.display());
            match run_set.runs.iter().find(|run| is_of_run(&header, run)) {
                Some(run) => ensure!(header.id.is_none_or(|id| run.history_ids.contains(&id)), message),
                None => run_set.failures.push(describe_failure(&header.scenario, &message)),
            }
        }
    }
    Ok(run_set)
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
