//! The histories of all hosts of one run, and the facts that both the summary and the check derive from them.

use std::{
    collections::BTreeSet,
    ops::Range,
    path::PathBuf,
    sync::{Arc, OnceLock},
};

use anyhow::{Context, ensure};

use tiercert_types::{Epoch, EpochProof, Level, Slot};

use crate::{
    applied_faults::AppliedFaults,
    history::{
        Event, Header, History, MIN_EVENT_BYTES, Observation, Outcome, Probe, SizeBudget, find_histories,
        parse_history_part,
    },
    membership::{Membership, ValidatorSet},
    parallel::map_in_parallel,
    plan::{Plan, PlannedFault},
    schedule::Schedule,
    time::convert_to_us,
};

pub struct Recording {
    pub(crate) plan: Arc<Plan>,
    /// Ordered by host, and then by age.
    pub(crate) histories: Vec<History>,
    pub(crate) membership: Membership,
    /// By how much the steps of the hosts' clocks may falsify the difference of two recorded times.
    pub(crate) time_error_us: i64,
    faults: AppliedFaults,
    epoch_starts: OnceLock<Vec<(i64, Epoch)>>,
    transactions: OnceLock<Vec<RecordedTransaction>>,
}

/// A scheduled transaction, with what was recorded of it.
#[derive(Clone, Copy)]
pub(crate) struct RecordedTransaction {
    pub host: usize,
    pub ordinal: u64,
    pub time_us: i64,
    pub entry: u32,
    pub payload_bytes: u32,
    pub named_sender: Option<u16>,
    pub has_duplicate: bool,
    pub outcome: Option<Outcome>,
    pub outcome_count: u32,
}

impl Recording {
    /// Reads the histories at `paths`, each a file or a directory that is searched recursively.
    ///
    /// It refuses more than `max_mib` of uncompressed lines, and a scenario whose rounds and transactions would
    /// need more, since the analysis regenerates those.
    pub fn read(paths: &[PathBuf], max_mib: u64) -> anyhow::Result<Self> {
        let mut files = Vec::new();
        for path in paths {
            for file in find_histories(path)? {
                files.push(file.canonicalize().with_context(|| format!("cannot read {}", file.display()))?);
            }
        }
        // Only its file name tells the age of a history without an id.
        files.sort_by_cached_key(|path| (parse_history_part(path), path.clone()));
        files.dedup();
        let budget = SizeBudget::new(max_mib);
        let histories = map_in_parallel(&files, |path| History::read_within(path, &budget));
        let recording = Self::new(histories.into_iter().collect::<Result<_, _>>()?)?;
        let scenario = &recording.plan.scenario;
        let item_count = scenario.estimate_transaction_count() as u64 + 4 * scenario.get_round_count();
        SizeBudget::new(max_mib).consume_bytes(item_count.saturating_mul(MIN_EVENT_BYTES))?;
        Ok(recording)
    }

    /// A history that is a copy of another, or of its beginning, counts once.
    pub fn new(mut histories: Vec<History>) -> anyhow::Result<Self> {
        histories.sort_by_key(|history| (history.header.host, history.header.id));
        let first = &histories.first().context("found no history-*.jsonl.gz file")?.header;
        for History { header, .. } in &histories {
            let is_same_chain = header.genesis == first.genesis && header.first_slot == first.first_slot;
            ensure!(
                is_same_chain && header.scenario == first.scenario && header.hosts == first.hosts,
                "the histories of hosts {} and {} belong to different runs, scenarios or hosts files",
                first.host,
                header.host
            );
            let [first_build, build] = [first, header]
                .map(|own| own.build.as_ref().map_or("an unrecorded build".into(), ToString::to_string));
            ensure!(
                header.build == first.build,
                "host {} ran {first_build}, but host {} ran {build}: all hosts need the same executable",
                first.host,
                header.host
            );
        }
        let plan = Arc::new(Plan::new(first.scenario.clone(), first.hosts.clone())?);
        let (validator_count, node_count) = (first.genesis.validators.len(), plan.get_node_count());
        let is_valid = |event: &Event| match event {
            Event::FaultStarted { targets: nodes, .. } | Event::PendingCatchUp { nodes, .. } => {
                nodes.iter().all(|&node| (node as usize) < node_count)
            }
            Event::Exit(exit) => (exit.validator as usize) < node_count,
            Event::Shutdown { validator, .. }
            | Event::Disk { validator, .. }
            | Event::DiskAtKill { validator, .. } => (*validator as usize) < node_count,
            _ => true,
        };
        for History { header, events } in &histories {
            ensure!(
                events.iter().all(is_valid),
                "an event of host {} names an unknown validator",
                header.host
            );
        }
        ensure!(
            (1..=node_count).contains(&validator_count),
            "the genesis has {validator_count} validators, and the scenario has {node_count} nodes"
        );
        ensure!(
            first.joiner_keys.keys().all(|&node| (node as usize) < node_count),
            "joiner_keys names an unknown node"
        );
        let mut membership = Membership::new(&first.genesis, &first.joiner_keys);
        for proof in list_epoch_proofs(&histories) {
            membership.add_epoch(proof)?;
        }
        let histories = remove_copies(histories)?;
        let faults = AppliedFaults::collect(&plan, &histories);
        Ok(Self {
            time_error_us: compute_time_error_us(&histories),
            plan,
            histories,
            membership,
            faults,
            epoch_starts: OnceLock::new(),
            transactions: OnceLock::new(),
        })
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

    pub(crate) fn iter_probes(&self) -> impl Iterator<Item = &Probe> {
        self.iter_events().filter_map(|(_, event)| match event {
            Event::Probe(probe) => Some(&**probe),
            _ => None,
        })
    }

    /// Returns the latest set for an unknown `epoch`, whose certificates are a violation.
    pub(crate) fn get_set(&self, epoch: Epoch) -> &ValidatorSet {
        self.membership.find_set(epoch).unwrap_or(self.membership.get_latest_set())
    }

    /// Returns the time from which each epoch's set decides finality: when an observer first had the full certificate of
    /// the previous epoch's last block, or else the slot of that block.
    pub(crate) fn get_epoch_starts(&self) -> &[(i64, Epoch)] {
        self.epoch_starts.get_or_init(|| self.list_epoch_starts())
    }

    pub(crate) fn get_set_at(&self, time_us: i64) -> &ValidatorSet {
        let start = self.get_epoch_starts().iter().rfind(|(start_us, _)| *start_us <= time_us);
        self.get_set(start.expect("epoch 0 starts at i64::MIN").1)
    }

    /// Whether `node` is a member at both ends of `times_us`. No node returns after it has left.
    pub(crate) fn is_member_during(&self, node: u32, times_us: &Range<i64>) -> bool {
        [times_us.start, times_us.end].into_iter().all(|time_us| self.get_set_at(time_us).contains(node))
    }

    fn list_epoch_starts(&self) -> Vec<(i64, Epoch)> {
        let mut proofs = list_epoch_proofs(&self.histories);
        proofs.dedup_by_key(|proof| proof.epoch);
        let starts = proofs.into_iter().map(|proof| {
            let last_block = &proof.finality;
            let observations = (self.iter_observations()).filter(|other| {
                other.level >= Level::Full && other.finality.block_hash == last_block.block_hash
            });
            let time_us = observations.map(|observation| observation.time_us).min();
            (time_us.unwrap_or(self.get_slot_time_us(last_block.header.slot)), proof.epoch)
        });
        [(i64::MIN, Epoch::ZERO)].into_iter().chain(starts).collect()
    }

    /// Returns the start of the warm-up.
    pub(crate) fn get_start_us(&self) -> i64 {
        -convert_to_us(self.plan.scenario.warmup_s)
    }

    pub(crate) fn get_slot_time_us(&self, slot: Slot) -> i64 {
        let Header { genesis, first_slot, .. } = self.get_header();
        let slot_count = (slot as i64).saturating_sub(*first_slot as i64);
        slot_count.saturating_mul(genesis.block_interval_ms as i64).saturating_mul(1000)
    }

    /// Returns the hosts of which there is no history at all.
    pub fn list_missing_hosts(&self) -> Vec<usize> {
        let is_missing = |host: &usize| self.histories.iter().all(|history| history.header.host != *host);
        (0..self.plan.get_host_count()).filter(is_missing).collect()
    }

    /// Whether one process of `host` recorded the run from its start to its end.
    pub(crate) fn is_complete(&self, host: usize) -> bool {
        let mut histories = self.histories.iter().filter(|history| history.header.host == host);
        histories.any(|history| history.is_finished() && !history.header.has_joined_late)
    }

    /// Returns [`AppliedFaults::merged`].
    pub(crate) fn get_faults(&self) -> &[(usize, PlannedFault)] {
        &self.faults.merged
    }

    /// Returns [`AppliedFaults::parts`].
    pub(crate) fn get_fault_parts(&self) -> &[(usize, PlannedFault)] {
        &self.faults.parts
    }

    /// Returns [`AppliedFaults::partial_partitions`].
    pub(crate) fn get_partial_partitions(&self) -> &[PlannedFault] {
        &self.faults.partial_partitions
    }

    /// Whether `fault` is in [`AppliedFaults::inconsistent_partitions`].
    pub(crate) fn is_inconsistent_partition(&self, fault: usize) -> bool {
        self.faults.inconsistent_partitions.contains(&fault)
    }

    /// Iterates over the times in which the harness of any host did not run.
    pub(crate) fn iter_pauses(&self) -> impl Iterator<Item = Range<i64>> {
        self.histories.iter().flat_map(History::iter_pauses)
    }

    /// Iterates over `(host, time_us, step_us)` of each [`Event::ClockStep`].
    pub(crate) fn iter_clock_steps(&self) -> impl Iterator<Item = (usize, i64, i64)> {
        self.histories.iter().flat_map(|history| {
            history.iter_clock_steps().map(|(time_us, step_us)| (history.header.host, time_us, step_us))
        })
    }

    /// Whether `host` has ever had the time of host 0.
    pub(crate) fn is_synchronized(&self, host: usize) -> bool {
        host == 0
            || self.iter_events().any(|(other, event)| other == host && matches!(event, Event::Clock { .. }))
    }

    /// Returns the recording as if the clients had been interrupted at `end_us`.
    pub(crate) fn truncate_at(&self, end_us: i64) -> Self {
        let is_kept = |event: &&Event| match event {
            Event::Observation(observation) => observation.time_us < end_us,
            Event::Probe(probe) => probe.sent_us.max(probe.ended_us) < end_us,
            Event::Refusal(refusal) => refusal.time_us < end_us,
            Event::DiskAtKill { time_us, .. } => *time_us < end_us,
            Event::Finished => false,
            _ => true,
        };
        let histories = self.histories.iter().map(|History { header, events }| History {
            header: header.clone(),
            events: events.iter().filter(is_kept).cloned().collect(),
        });
        let (plan, histories) = (self.plan.clone(), Vec::from_iter(histories));
        let faults = AppliedFaults::collect(&plan, &histories);
        Self {
            plan,
            histories,
            membership: self.membership.clone(),
            time_error_us: 0,
            faults,
            epoch_starts: OnceLock::new(),
            transactions: OnceLock::new(),
        }
    }

    /// Returns when a fault next restarted `validator` after `time_us`.
    pub(crate) fn find_restart_us(&self, validator: u32, time_us: i64) -> Option<i64> {
        let kills = self.get_fault_parts().iter().map(|(_, fault)| fault);
        let kills =
            kills.filter(|fault| fault.spec.kind.kills_process() && fault.targets.contains(&validator));
        kills.filter_map(|fault| fault.end_us).filter(|&end_us| end_us >= time_us).min()
    }

    /// Returns when the last of `targets` was at the tip after the fault with index `index`.
    pub(crate) fn find_catch_up_us(&self, index: usize, targets: &[u32]) -> Option<i64> {
        let hosts = BTreeSet::from_iter(targets.iter().map(|&target| self.plan.get_placement(target).host));
        let times = hosts.into_iter().map(|target_host| {
            self.iter_events().find_map(|(host, event)| match *event {
                Event::CaughtUp { fault, time_us } if (fault, host) == (index, target_host) => Some(time_us),
                _ => None,
            })
        });
        times.collect::<Option<Vec<_>>>()?.into_iter().max()
    }

    /// Returns the transactions that were scheduled in the measured window.
    pub(crate) fn list_measured_transactions(&self) -> Vec<RecordedTransaction> {
        self.get_transactions().iter().filter(|transaction| transaction.time_us >= 0).copied().collect()
    }

    /// Returns the transactions of the warm-up and the measured window, ordered by their host.
    pub(crate) fn get_transactions(&self) -> &[RecordedTransaction] {
        self.transactions.get_or_init(|| self.list_transactions())
    }

    /// Regenerates the schedule of the warm-up and the measured window, and matches the recorded outcomes to it.
    fn list_transactions(&self) -> Vec<RecordedTransaction> {
        let end_us = convert_to_us(self.plan.scenario.duration_s);
        let mut by_host = vec![Vec::new(); self.plan.get_host_count()];
        for scheduled in Schedule::new(&self.plan).take_while(|scheduled| scheduled.time_us < end_us) {
            by_host[scheduled.host].push(RecordedTransaction {
                host: scheduled.host,
                ordinal: scheduled.ordinal,
                time_us: scheduled.time_us,
                entry: scheduled.entry,
                payload_bytes: scheduled.payload_bytes as u32,
                named_sender: scheduled.named_sender,
                has_duplicate: scheduled.duplicate.is_some(),
                outcome: None,
                outcome_count: 0,
            });
        }
        for (host, event) in self.iter_events() {
            if let Event::Transaction(ordinal, outcome) = event
                && let Some(transaction) = by_host[host].get_mut(*ordinal as usize)
            {
                transaction.outcome = Some(*outcome);
                transaction.outcome_count += 1;
            }
        }
        by_host.into_iter().flatten().collect()
    }
}

/// A difference involves two hosts, and the steps of one host add up.
fn compute_time_error_us(histories: &[History]) -> i64 {
    let hosts = histories.chunk_by(|left, right| left.header.host == right.header.host);
    let mut errors_us = Vec::from_iter(hosts.map(|own| {
        let steps = own.iter().flat_map(History::iter_clock_steps);
        steps.map(|(_, step_us)| step_us.saturating_abs()).fold(0, i64::saturating_add)
    }));
    errors_us.sort_unstable();
    errors_us.into_iter().rev().take(2).fold(0, i64::saturating_add)
}

/// Returns the proofs that all hosts recorded, by ascending epoch.
pub(crate) fn list_epoch_proofs(histories: &[History]) -> Vec<&EpochProof> {
    let events = histories.iter().flat_map(|history| &history.events);
    let mut proofs = Vec::from_iter(events.filter_map(|event| match event {
        Event::Epoch(proof) => Some(&**proof),
        _ => None,
    }));
    proofs.sort_by_key(|proof| proof.epoch);
    proofs
}

/// Keeps the longest of the histories of which one begins with all of another. Two with the same id must be such.
fn remove_copies(histories: Vec<History>) -> anyhow::Result<Vec<History>> {
    let mut originals: Vec<History> = Vec::new();
    for history in histories {
        let Header { host, id, .. } = history.header;
        let is_copy = |other: &&mut History| {
            other.header == history.header
                && other.events.iter().zip(&history.events).all(|(left, right)| left == right)
        };
        if let Some(original) = originals.iter_mut().find(is_copy) {
            if original.events.len() < history.events.len() {
                *original = history;
            }
            continue;
        }
        let has_same_id =
            |other: &History| id.is_some() && (other.header.host, other.header.id) == (host, id);
        ensure!(!originals.iter().any(has_same_id), "two copies of one history of host {host} differ");
        originals.push(history);
    }
    Ok(originals)
}
