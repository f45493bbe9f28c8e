//! The histories of all hosts of one run, and the facts that both the summary and the check derive from them.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use rayon::prelude::*;
use tiercert_types::Slot;

use crate::{
    convert_to_us,
    history::{Event, Header, History, Observation, Outcome, find_histories},
    plan::{Plan, PlannedFault},
    schedule::Schedule,
};

/// A block whose slot is this far into an outage cannot have had a vote before it, even on an early clock.
const IN_FLIGHT_MARGIN_US: i64 = 250_000;

pub struct Recording {
    pub(crate) plan: Plan,
    pub(crate) histories: Vec<History>,
}

/// An interval in which the faults certainly left no t validators able to reach each other.
#[derive(Clone, Copy)]
pub(crate) struct OutageSpan {
    pub start_us: i64,
    pub end_us: Option<i64>,
}

impl OutageSpan {
    pub fn is_in_force_at(&self, time_us: i64) -> bool {
        self.start_us <= time_us && self.end_us.is_none_or(|end_us| time_us < end_us)
    }

    /// Whether a block with this slot time can only become final after the outage.
    pub fn precedes_slot(&self, slot_time_us: i64) -> bool {
        slot_time_us > self.start_us.saturating_add(IN_FLIGHT_MARGIN_US)
    }
}

/// A transaction that was scheduled in the measured window.
#[derive(Clone, Copy, Default)]
pub(crate) struct MeasuredTransaction {
    pub host: usize,
    pub has_duplicate: bool,
    pub outcome: Option<Outcome>,
    pub outcome_count: u32,
}

impl Recording {
    /// Reads the histories at `paths`, each a file or a directory that is searched recursively.
    pub fn read(paths: &[PathBuf]) -> anyhow::Result<Self> {
        let mut files = Vec::new();
        for path in paths {
            let found =
                find_histories(path).and_then(|found| found.iter().map(|file| file.canonicalize()).collect());
            files.extend::<Vec<_>>(found.with_context(|| format!("cannot read {}", path.display()))?);
        }
        files.sort();
        files.dedup();
        Self::new(files.par_iter().map(|path| History::read(path)).collect::<Result<_, _>>()?)
    }

    pub fn new(histories: Vec<History>) -> anyhow::Result<Self> {
        let first = &histories.first().context("found no history-*.jsonl.gz file")?.header;
        for History { header, events } in &histories {
            let is_same_chain = header.genesis == first.genesis && header.first_slot == first.first_slot;
            ensure!(
                is_same_chain && header.scenario == first.scenario && header.hosts == first.hosts,
                "the histories of hosts {} and {} belong to different runs, scenarios or hosts files",
                first.host,
                header.host
            );
            let validator_count = header.scenario.validators;
            let is_valid = |event: &Event| match event {
                Event::FaultStarted { targets, .. } => {
                    targets.iter().all(|&index| (index as usize) < validator_count)
                }
                _ => true,
            };
            ensure!(
                events.iter().all(is_valid),
                "a fault of host {} targets an unknown validator",
                header.host
            );
        }
        Ok(Self { plan: Plan::new(first.scenario.clone(), first.hosts.clone())?, histories })
    }

    /// Returns the header of one history. Only its host's own fields differ from those of the others.
    pub(crate) fn get_header(&self) -> &Header {
        &self.histories[0].header
    }

    /// Iterates over `(host, event)`.
    pub(crate) fn iter_events(&self) -> impl Iterator<Item = (usize, &Event)> {
        self.histories
            .iter()
            .flat_map(|history| history.events.iter().map(|event| (history.header.host, event)))
    }

    pub(crate) fn iter_observations(&self) -> impl Iterator<Item = &Observation> {
        self.iter_events().filter_map(|(_, event)| match event {
            Event::Observation(observation) => Some(&**observation),
            _ => None,
        })
    }

    pub(crate) fn get_slot_time_us(&self, slot: Slot) -> i64 {
        let Header { genesis, first_slot, .. } = self.get_header();
        let slot_count = (slot as i64).saturating_sub(*first_slot as i64);
        slot_count.saturating_mul(genesis.block_interval_ms as i64).saturating_mul(1000)
    }

    /// Whether one process of `host` recorded the run from its start to its end.
    pub(crate) fn is_complete(&self, host: usize) -> bool {
        let mut histories = self.histories.iter().filter(|history| history.header.host == host);
        histories.any(|history| history.is_finished() && !history.header.has_joined_late)
    }

    /// Returns each fault that started, with its index. It spans the time in which all hosts had it in force.
    pub(crate) fn list_faults(&self) -> Vec<(usize, PlannedFault)> {
        let mut faults: Vec<Option<PlannedFault>> = vec![None; self.plan.faults.len()];
        for (host, event) in self.iter_events() {
            match event {
                Event::FaultStarted { fault, time_us, targets } if *fault < faults.len() => {
                    let planned = &self.plan.faults[*fault];
                    let actual =
                        faults[*fault].get_or_insert(PlannedFault { end_us: None, ..planned.clone() });
                    actual.start_us = actual.start_us.max(*time_us);
                    let is_local = |target: &&u32| self.plan.get_placement(**target).host == host;
                    actual.targets.extend(targets.iter().filter(is_local));
                    actual.targets.sort_unstable();
                    actual.targets.dedup();
                }
                Event::FaultEnded { fault, time_us } => {
                    if let Some(Some(actual)) = faults.get_mut(*fault) {
                        actual.end_us = Some(actual.end_us.map_or(*time_us, |end_us| end_us.min(*time_us)));
                    }
                }
                _ => {}
            }
        }
        faults.into_iter().enumerate().filter_map(|(index, fault)| Some((index, fault?))).collect()
    }

    pub(crate) fn list_outages(&self) -> Vec<OutageSpan> {
        let faults = self.list_faults();
        let mut times: Vec<Option<i64>> =
            faults.iter().flat_map(|(_, fault)| [fault.start_us, fault.end_us]).collect();
        times.sort_unstable();
        let mut outages: Vec<OutageSpan> = Vec::new();
        for time_us in times {
            let active = faults.iter().filter(|(_, fault)| fault.is_active_at(time_us));
            let has_quorum = self.plan.has_quorum(active.map(|(index, fault)| (*index, &fault.targets[..])));
            match outages.last_mut().filter(|outage| outage.end_us.is_none()) {
                Some(outage) if has_quorum => outage.end_us = time_us,
                None if !has_quorum => {
                    let start_us = time_us.unwrap_or(-convert_to_us(self.plan.scenario.warmup_s));
                    outages.push(OutageSpan { start_us, end_us: None });
                }
                _ => {}
            }
        }
        outages
    }

    /// Regenerates the schedule, and matches the recorded outcomes to it.
    pub(crate) fn list_measured_transactions(&self) -> Vec<MeasuredTransaction> {
        let end_us = convert_to_us(self.plan.scenario.duration_s);
        let mut by_host = vec![(0, Vec::new()); self.plan.get_host_count()];
        for scheduled in Schedule::new(&self.plan).take_while(|scheduled| scheduled.time_us < end_us) {
            let (first_ordinal, transactions) = &mut by_host[scheduled.host];
            if scheduled.time_us < 0 {
                *first_ordinal = scheduled.ordinal + 1;
            } else {
                let (host, has_duplicate) = (scheduled.host, scheduled.duplicate.is_some());
                transactions.push(MeasuredTransaction { host, has_duplicate, ..Default::default() });
            }
        }
        for (host, event) in self.iter_events() {
            let (first_ordinal, transactions) = &mut by_host[host];
            if let Event::Transaction(ordinal, outcome) = event
                && let Some(index) = ordinal.checked_sub(*first_ordinal)
                && let Some(transaction) = transactions.get_mut(index as usize)
            {
                transaction.outcome = Some(*outcome);
                transaction.outcome_count += 1;
            }
        }
        by_host.into_iter().flat_map(|(_, transactions)| transactions).collect()
    }
}
