//! P4: what is reported as saved is on the disks.

use std::{cmp::Reverse, collections::BTreeMap};

use tiercert_client::Height;
use tiercert_report::results::Violation;

use super::violations::{Violations, format_time};
use crate::{history::Event, recording::Recording, scenario::FaultKind};

/// The disks that hold the highest block that an observer saw as saved.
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
        let height = saved.map(|certificate| certificate.height).max().unwrap_or_default();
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
        let genesis = &recording.get_header().genesis;
        Self {
            height,
            holder_count: holds_height.values().filter(|holds| **holds).count(),
            unaudited_count: genesis.validators.len().saturating_sub(holds_height.len()),
            required_count: if height == 0 { 0 } else { genesis.get_fault_bound() + 1 },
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
        if let Event::Disk { validator, height, .. } = *event {
            heights.insert(validator, height);
        }
    }
    heights
}

/// Returns the promises that an incomplete recording shows to be neither kept nor broken.
pub fn list_unverified_promises(recording: &Recording) -> Vec<Violation> {
    let disks = SavedDisks::new(recording);
    let shortfall = disks.describe_shortfall().filter(|_| disks.is_inconclusive(recording));
    Vec::from_iter(shortfall.map(|shortfall| Violation {
        promise: "P4".into(),
        message: format!("{shortfall}: add the other hosts' histories, or run `bench audit` on each host"),
    }))
}

/// Audits found the saved blocks on f+1 disks.
pub(super) fn check_holders(recording: &Recording, violations: &mut Violations) {
    let disks = SavedDisks::new(recording);
    if let Some(message) = disks.describe_shortfall().filter(|_| !disks.is_inconclusive(recording)) {
        violations.add("P4", message);
    }
}

/// Each signer of a saved certificate had its height on disk when it was killed, and at the end.
pub(super) fn check_store_votes(recording: &Recording, violations: &mut Violations) {
    let certificates = recording
        .iter_observations()
        .filter_map(|observation| Some((observation.finality.saved.as_ref()?, observation)));
    let mut certificates = Vec::from_iter(certificates);
    certificates.sort_by_key(|(certificate, _)| Reverse(certificate.height));
    let kill_audits = recording.iter_events().filter_map(|(_, event)| match *event {
        Event::DiskAtKill { validator, time_us, height, .. } => Some((validator, height, Some(time_us))),
        _ => None,
    });
    let final_audits =
        find_final_heights(recording).into_iter().map(|(validator, tip)| (validator, tip, None));
    let faults = recording.get_fault_parts();
    for (validator, tip, kill_time_us) in kill_audits.chain(final_audits) {
        let own_faults =
            || faults.iter().map(|(_, fault)| fault).filter(|fault| fault.targets.contains(&validator));
        // A host that joined late may have lost its disks.
        let has_joined_late = recording.histories.iter().any(|history| {
            history.header.has_joined_late
                && history.header.host == recording.plan.get_placement(validator).host
        });
        if has_joined_late || own_faults().any(|fault| fault.spec.kind == FaultKind::Equivocate) {
            continue;
        }
        let loss_times =
            own_faults().filter(|fault| fault.spec.kind.loses_data()).filter_map(|fault| fault.end_us);
        let last_loss_us =
            loss_times.filter(|&loss_us| kill_time_us.is_none_or(|time_us| loss_us <= time_us)).max();
        let restart_us = kill_time_us.and_then(|time_us| recording.find_restart_us(validator, time_us));
        let mut above_tip = certificates.iter().take_while(|(certificate, _)| certificate.height > tip);
        let contradiction = above_tip.find(|(certificate, observation)| {
            certificate.signers.contains(validator)
                && Some(recording.get_slot_time_us(observation.finality.header.slot)) > last_loss_us
                && restart_us.is_none_or(|restart_us| observation.time_us < restart_us)
        });
        if let Some((certificate, _)) = contradiction {
            let moment = kill_time_us
                .map_or("at the end".into(), |time_us| format!("at its kill at {}", format_time(time_us)));
            let height = certificate.height;
            let message = format!(
                "validator {validator} signed height {height} as saved, but its disk ended at height {tip} {moment}"
            );
            violations.add("P4", message);
        }
    }
}
