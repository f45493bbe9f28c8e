//! P4: what is reported as saved is on the disks.

use std::{cmp::Reverse, collections::BTreeMap};

use tiercert_client::Height;
use tiercert_report::results::Violation;
use tiercert_types::{Level, SavedCertificate};

use super::violations::{Violations, format_time};
use crate::{
    history::{Event, History, Request},
    recording::Recording,
    scenario::FaultKind,
};

/// From the last recorded event of a host until its validators can vote again, after an audit and a restart. It covers the
/// second by which the histories of hosts that lose power together can differ.
const MIN_DOWNTIME_US: i64 = 1_500_000;

/// The disks that hold the highest block that an observer saw as saved, among the validators of that certificate's epoch.
pub(crate) struct SavedDisks {
    height: Height,
    pub holder_count: usize,
    /// The validators whose disk no audit read after the run.
    unaudited_count: usize,
    required_count: usize,
}

impl SavedDisks {
    pub fn new(recording: &Recording) -> Self {
        let saved =
            recording.iter_observations().filter_map(|observation| observation.finality.saved.as_ref());
        let (height, epoch) =
            saved.map(|certificate| (certificate.height, certificate.epoch)).max().unwrap_or_default();
        let mut holds_height = BTreeMap::from_iter(
            find_final_heights(recording).into_iter().map(|(validator, tip)| (validator, tip >= height)),
        );
        // A fault may have erased the block after the kill.
        for (_, event) in recording.iter_events() {
            if let Event::DiskAtKill { validator, height: tip, .. } = *event
                && tip >= height
            {
                holds_height.insert(validator, true);
            }
        }
        let set = recording.get_set(epoch);
        Self {
            height,
            holder_count: set
                .iter_nodes()
                .filter(|node| height > 0 && holds_height.get(node) == Some(&true))
                .count(),
            unaudited_count: set.iter_nodes().filter(|node| !holds_height.contains_key(node)).count(),
            required_count: if height == 0 { 0 } else { set.get_fault_bound() + 1 },
        }
    }

    fn describe_shortfall(&self) -> Option<String> {
        let Self { height, holder_count, unaudited_count, required_count } = self;
        (holder_count < required_count).then(|| {
            format!(
                "saved height {height} was found on {holder_count} disks, not on {required_count}, and \
                 {unaudited_count} disks were not audited"
            )
        })
    }

    /// Whether the disks of a host that did not finish, and so made no audit, could make up the shortfall.
    fn is_inconclusive(&self, recording: &Recording) -> bool {
        let is_complete = (0..recording.plan.get_host_count()).all(|host| recording.is_complete(host));
        !is_complete && self.holder_count + self.unaudited_count >= self.required_count
    }
}

/// Returns the intact height that the last audit of each disk found.
fn find_final_heights(recording: &Recording) -> BTreeMap<u32, Height> {
    let mut heights = BTreeMap::new();
    for (_, event) in recording.iter_events() {
        if let Event::Disk { validator, height, .. }
        | Event::InjectedDamage { validator, intact_height: height } = *event
        {
            heights.insert(validator, height);
        }
    }
    heights
}

/// What an audit found on one disk.
struct DiskAudit {
    validator: u32,
    tip: Height,
    kill_time_us: Option<i64>,
    /// When its host last joined the run before the audit, possibly with empty disks.
    join_time_us: Option<i64>,
}

/// Returns the audits at kills, and the last other audit of each disk before each join of its host and at the end.
fn list_audits(recording: &Recording) -> Vec<DiskAudit> {
    let (mut audits, mut last_audits, mut join_times) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
    for History { header, events } in &recording.histories {
        // The history of `bench audit` repeats the header of an earlier one.
        let latest_us: &mut Option<i64> = join_times.entry(header.host).or_default();
        *latest_us = header.join_time_us.max(*latest_us);
        let join_time_us = *latest_us;
        for event in events {
            match *event {
                Event::DiskAtKill { validator, time_us, height: tip, .. } => {
                    audits.push(DiskAudit { validator, tip, kill_time_us: Some(time_us), join_time_us })
                }
                Event::Disk { validator, height: tip, .. } => {
                    let audit = DiskAudit { validator, tip, kill_time_us: None, join_time_us };
                    last_audits.insert((validator, join_time_us), audit);
                }
                _ => {}
            }
        }
    }
    audits.extend(last_audits.into_values());
    audits
}

/// Returns P4 if an incomplete recording shows it to be neither kept nor broken.
pub(super) fn find_unverified_holders(recording: &Recording) -> Option<Violation> {
    let disks = SavedDisks::new(recording);
    let shortfall = disks.describe_shortfall().filter(|_| disks.is_inconclusive(recording));
    shortfall.map(|shortfall| Violation {
        promise: "P4".into(),
        message: format!("{shortfall}: add the other hosts' histories, or run `bench audit` on each host"),
    })
}

/// Audits found the saved blocks on f+1 disks.
pub(super) fn check_holders(recording: &Recording, violations: &mut Violations) {
    let disks = SavedDisks::new(recording);
    if let Some(message) = disks.describe_shortfall().filter(|_| !disks.is_inconclusive(recording)) {
        violations.add("P4", message);
    }
}

/// A saved certificate that an observer has verified.
struct SeenCertificate<'a> {
    certificate: &'a SavedCertificate,
    slot_time_us: i64,
    /// The observer had it no later than this, whatever the clocks did.
    latest_time_us: i64,
}

fn iter_certificates<'a>(
    recording: &'a Recording,
    history: &'a History,
) -> impl Iterator<Item = SeenCertificate<'a>> {
    // A process that ran from the start and recorded no step has exact times, even if a later one has not.
    let is_exact = !history.header.has_joined_late && history.iter_clock_steps().next().is_none();
    let error_us = if is_exact { 0 } else { recording.time_error_us };
    history.events.iter().filter_map(move |event| {
        let Event::Observation(observation) = event else { return None };
        Some(SeenCertificate {
            certificate: observation.finality.saved.as_ref()?,
            slot_time_us: recording.get_slot_time_us(observation.finality.header.slot),
            latest_time_us: observation.time_us.saturating_add(error_us),
        })
    })
}

/// Returns a time before which the validators of `host` had not voted again, if its clock showed `join_time_us` when it
/// rejoined. A clock may be wrong by any amount after a power loss, but the end of the first process is known.
fn find_earliest_rejoin_us(recording: &Recording, host: usize, join_time_us: i64) -> i64 {
    let exact_histories = recording.histories.iter().filter(|history| {
        recording.time_error_us > 0
            && history.header.host == host
            && !history.header.has_joined_late
            && history.iter_clock_steps().next().is_none()
    });
    let end_times_us = exact_histories.filter_map(History::find_last_time_us);
    (end_times_us.map(|time_us| time_us.saturating_add(MIN_DOWNTIME_US)))
        .fold(join_time_us.saturating_sub(recording.time_error_us), i64::max)
}

/// Each signer of a saved certificate had its height on disk when it was killed, before its host rejoined, and at
/// the end.
pub(super) fn check_store_votes(recording: &Recording, violations: &mut Violations) {
    let mut certificates =
        Vec::from_iter(recording.histories.iter().flat_map(|history| iter_certificates(recording, history)));
    certificates.sort_by_key(|seen| Reverse(seen.certificate.height));
    let (faults, error_us) = (recording.get_fault_parts(), recording.time_error_us);
    for DiskAudit { validator, tip, kill_time_us, join_time_us } in list_audits(recording) {
        let own_faults =
            || faults.iter().map(|(_, fault)| fault).filter(|fault| fault.targets.contains(&validator));
        let host = recording.plan.get_placement(validator).host;
        let headers = recording.histories.iter().map(|history| &history.header);
        let join_times = headers
            .filter(|header| header.host == host && header.has_joined_late)
            .map(|header| header.join_time_us);
        // A host that joined at an unknown time may have lost its disks at any time.
        if join_times.clone().any(|time_us| time_us.is_none())
            || own_faults().any(|fault| fault.spec.kind == FaultKind::Equivocate)
        {
            continue;
        }
        let rejoin_us = join_times.filter(|&time_us| time_us > join_time_us).flatten().min();
        let loss_times =
            own_faults().filter(|fault| fault.spec.kind.loses_data()).filter_map(|fault| fault.end_us);
        let last_loss_us = loss_times
            .filter(|&loss_us| kill_time_us.or(rejoin_us).is_none_or(|time_us| loss_us <= time_us))
            .chain(join_time_us)
            .max();
        let restart_us = kill_time_us.and_then(|time_us| recording.find_restart_us(validator, time_us));
        let restart_us = restart_us.map(|time_us| time_us.saturating_sub(error_us));
        let earliest_rejoin_us = rejoin_us.map(|time_us| find_earliest_rejoin_us(recording, host, time_us));
        let restart_us = restart_us.into_iter().chain(earliest_rejoin_us).min();
        let sets = recording.membership.iter_sets();
        let indices =
            BTreeMap::from_iter(sets.filter_map(|(epoch, set)| Some((epoch, set.find_index(validator)?))));
        let mut above_tip = certificates.iter().take_while(|seen| seen.certificate.height > tip);
        let contradiction =
            above_tip.find(|SeenCertificate { certificate, slot_time_us, latest_time_us }| {
                indices.get(&certificate.epoch).is_some_and(|&index| certificate.signers.contains(index))
                    && Some(slot_time_us.saturating_sub(error_us)) > last_loss_us
                    && restart_us.is_none_or(|restart_us| *latest_time_us < restart_us)
            });
        if let Some(SeenCertificate { certificate, .. }) = contradiction {
            let moment = match (kill_time_us, rejoin_us) {
                (Some(time_us), _) => format!("at its kill at {}", format_time(time_us)),
                (None, Some(time_us)) => format!("before its host rejoined at {}", format_time(time_us)),
                (None, None) => "at the end".into(),
            };
            let height = certificate.height;
            let message = format!(
                "validator {validator} signed height {height} as saved, but its disk ended at height {tip} {moment}"
            );
            violations.add("P4", message);
        }
    }
}

/// A follower has on its disk what it has served as saved, at its next kill and at the end.
pub(super) fn check_followers(recording: &Recording, violations: &mut Violations) {
    let plan = &recording.plan;
    for DiskAudit { validator, tip, kill_time_us, .. } in list_audits(recording) {
        if !plan.iter_followers().contains(&validator)
            || !recording.is_complete(plan.get_placement(validator).host)
        {
            continue;
        }
        let faults = recording.get_fault_parts().iter().map(|(_, fault)| fault);
        let losses =
            faults.filter(|fault| fault.spec.kind.loses_data() && fault.targets.contains(&validator));
        let is_before_audit =
            |time_us: &i64| kill_time_us.is_none_or(|kill_time_us| *time_us <= kill_time_us);
        let last_loss_us = losses.filter_map(|fault| fault.end_us).filter(is_before_audit).max();
        let probes = recording.iter_probes().filter(|probe| {
            probe.validator == validator
                && matches!(probe.request, Request::Latest(Level::Saved) | Request::Finality(Level::Saved, _))
                && Some(probe.sent_us) > last_loss_us
                && is_before_audit(&probe.ended_us)
        });
        if let Some(height) =
            probes.filter_map(|probe| Some(probe.block?.0)).max().filter(|&height| height > tip)
        {
            let message = format!(
                "follower {validator} served height {height} as saved, but its disk ended at height {tip}"
            );
            violations.add("P4", message);
        }
    }
}

/// A node has pruned only blocks that are beyond the retention, and that two archives hold, or the only one.
pub(super) fn check_pruning(recording: &Recording, violations: &mut Violations) {
    let (plan, tips) = (&recording.plan, find_final_heights(recording));
    let get_tip = |node| tips.get(&node).copied().unwrap_or(Height::MAX);
    let mut archived_heights = Vec::from_iter(plan.iter_archives().map(get_tip));
    archived_heights.sort_unstable();
    let archived_height = archived_heights.into_iter().rev().take(2).min().unwrap_or(0);
    let highest_tip = tips.values().copied().max().unwrap_or(0);
    let expired_height = plan.scenario.retain_blocks.map_or(0, |count| highest_tip.saturating_sub(count));
    for (_, event) in recording.iter_events() {
        let Event::PrunedDisk { validator, earliest_height } = *event else { continue };
        let pruned_height = earliest_height.saturating_sub(1);
        let cause = match pruned_height {
            _ if plan.iter_archives().contains(&validator) => "it is an archive".into(),
            height if height > archived_height => format!("the archives end at height {archived_height}"),
            height if height > expired_height => {
                format!("the retention begins after height {expired_height}")
            }
            _ => continue,
        };
        violations.add("P4", format!("node {validator} has pruned height {pruned_height}, but {cause}"));
    }
}
