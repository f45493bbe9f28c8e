//! The runs that a report covers, with those whose histories have no results.

use std::path::PathBuf;

use anyhow::Context;
use tiercert_report::{RunSet, has_failed, results::Summary};

use crate::{
    history::{Header, find_histories, read_header},
    run::describe_failure,
};

/// Reads the runs in and below `directories`. A history that no summary covers, such as a later audit, counts as a
/// failed run.
pub fn read_run_set(directories: &[PathBuf]) -> anyhow::Result<RunSet> {
    let mut run_set = RunSet::read(directories)?;
    for root in directories {
        for path in find_histories(root)? {
            if has_failed(path.parent().unwrap_or(root))? {
                continue;
            }
            let header = read_header(&path).with_context(|| format!("cannot read {}", path.display()))?;
            if !run_set.runs.iter().any(|run| covers_history(run, &header)) {
                let message = format!("no summary covers {}: `bench merge` writes one", path.display());
                run_set.failures.push(describe_failure(&header.scenario, &message));
            }
        }
    }
    Ok(run_set)
}

fn covers_history(run: &Summary, header: &Header) -> bool {
    let scenario = &header.scenario;
    let is_same_run = match run.chain_id {
        Some(chain_id) => chain_id == header.genesis.chain_id,
        None => {
            (&run.name, run.validators, run.mode)
                == (&scenario.name, scenario.validators, scenario.combine.mode)
                && run.scenario["seed"] == scenario.seed
                && run.round_rows[0].slot == header.first_slot
                && header.startup.is_none_or(|own| run.startup.is_some_and(|all| own.ready_s <= all.ready_s))
        }
    };
    is_same_run && header.id.is_none_or(|id| run.history_ids.contains(&id))
}
