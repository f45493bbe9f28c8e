//! When each fault was in force. Every host applies it by itself, and a paused harness does so late.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    history::{Event, History},
    plan::{Plan, PlannedFault},
};

/// Each list has the faults that started, with their indices in the plan.
#[derive(Default)]
pub(crate) struct AppliedFaults {
    /// Each fault with all its targets. A partition spans the time in which every host had it in force, and any other
    /// fault lasts from the last start to the last end on the hosts of its targets.
    pub merged: Vec<(usize, PlannedFault)>,
    /// The same for a partition. Any other fault has an entry for each host of its targets, with that host's times.
    pub parts: Vec<(usize, PlannedFault)>,
    /// Each partition, over the time in which any host had it in force.
    pub partial_partitions: Vec<PlannedFault>,
    /// The partitions for whose `role` the hosts found different targets, so that some links may have stayed open.
    pub inconsistent_partitions: BTreeSet<usize>,
}

/// What one host recorded of one fault.
struct HostRecord {
    start_us: Option<i64>,
    end_us: Option<i64>,
    targets: Vec<u32>,
}

impl AppliedFaults {
    pub fn collect(plan: &Plan, histories: &[History]) -> Self {
        let mut faults = Self::default();
        for (index, records) in collect_records(plan, histories) {
            faults.add_fault(plan, index, &records);
        }
        faults
    }

    fn add_fault(&mut self, plan: &Plan, index: usize, records: &BTreeMap<usize, HostRecord>) {
        let starts = records.values().map(|record| record.start_us);
        let ends = records.values().filter_map(|record| record.end_us);
        let (start_us, end_us) = (starts.clone().max().flatten(), ends.clone().min());
        let mut merged = PlannedFault { start_us, end_us, ..plan.faults[index].clone() };
        for (&host, record) in records {
            merged
                .targets
                .extend(record.targets.iter().filter(|&&target| plan.get_placement(target).host == host));
        }
        merged.targets.sort_unstable();
        merged.targets.dedup();
        if merged.spec.kind.is_partition() {
            let (start_us, end_us) = (starts.min().flatten(), ends.max());
            let applying = records.iter().filter(|(host, _)| !plan.list_host_validators(**host).is_empty());
            let target_sets =
                BTreeSet::from_iter(applying.map(|(_, record)| &record.targets).chain([&merged.targets]));
            self.inconsistent_partitions.extend((target_sets.len() > 1).then_some(index));
            for targets in target_sets.into_iter().cloned() {
                self.partial_partitions.push(PlannedFault { start_us, end_us, targets, ..merged.clone() });
            }
            self.parts.push((index, merged.clone()));
        } else if !merged.targets.is_empty() {
            let mut parts = BTreeMap::<usize, PlannedFault>::new();
            for &target in &merged.targets {
                let host = plan.get_placement(target).host;
                // A host that was down at the time has recorded nothing.
                let part = parts.entry(host).or_insert_with(|| PlannedFault {
                    start_us: records.get(&host).map_or(start_us, |record| record.start_us),
                    end_us: records.get(&host).and_then(|record| record.end_us).or(end_us),
                    targets: Vec::new(),
                    ..merged.clone()
                });
                part.targets.push(target);
            }
            merged.start_us = parts.values().filter_map(|part| part.start_us).max();
            merged.end_us = parts.values().filter_map(|part| part.end_us).max();
            self.parts.extend(parts.into_values().map(|part| (index, part)));
        }
        self.merged.push((index, merged));
    }
}

/// Returns the records by the index of their fault, and then by their host.
fn collect_records(plan: &Plan, histories: &[History]) -> BTreeMap<usize, BTreeMap<usize, HostRecord>> {
    let mut records = BTreeMap::<usize, BTreeMap<usize, HostRecord>>::new();
    for History { header, events } in histories {
        for event in events {
            match *event {
                Event::FaultStarted { fault, time_us, ref targets } if fault < plan.faults.len() => {
                    let start_us = plan.faults[fault].start_us;
                    let planned = HostRecord { start_us, end_us: None, targets: Vec::new() };
                    let record = records.entry(fault).or_default().entry(header.host).or_insert(planned);
                    record.start_us = record.start_us.max(time_us);
                    record.targets.extend(targets);
                    record.targets.sort_unstable();
                    record.targets.dedup();
                }
                Event::FaultEnded { fault, time_us } => {
                    if let Some(record) =
                        records.get_mut(&fault).and_then(|hosts| hosts.get_mut(&header.host))
                    {
                        record.end_us.get_or_insert(time_us);
                    }
                }
                _ => {}
            }
        }
    }
    records
}
