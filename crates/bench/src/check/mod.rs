//! Judges a recording against the promises P1 to P5. It shares the signature verifier with clients, and
//! nothing with the protocol.

mod acceptances;
mod answers;
mod availability;
mod chain;
mod clocks;
mod disks;
mod refusals;
mod transactions;
mod violations;

use tiercert_report::results::Violation;

use self::violations::Violations;
use crate::recording::Recording;
pub(crate) use availability::describe_crash;
pub(crate) use disks::SavedDisks;

type Check = fn(&Recording, &mut Violations);

/// Returns the first violations that each check finds.
pub fn check_promises(recording: &Recording) -> Vec<Violation> {
    // The checks that compare times end at the first step of a host's clock.
    let truncated = clocks::find_valid_end_us(recording).map(|end_us| recording.truncate_at(end_us));
    let timed = truncated.as_ref().unwrap_or(recording);
    let checks: [(Check, &Recording); _] = [
        (chain::check_certificates, recording),
        (chain::check_agreement, recording),
        (chain::check_order, recording),
        (chain::check_rosters, recording),
        (chain::check_slot_times, timed),
        (disks::check_holders, recording),
        (disks::check_store_votes, timed),
        (disks::check_followers, recording),
        (disks::check_pruning, recording),
        (refusals::check_outages, timed),
        (refusals::check_cut_off_validators, timed),
        (refusals::check_unplanned_outages, timed),
        (answers::check_latest, timed),
        (answers::check_requested_heights, recording),
        (answers::check_negative_answers, timed),
        (answers::check_rejections, timed),
        (transactions::check_accounting, recording),
        (transactions::check_uniqueness, recording),
        (transactions::check_positions, recording),
        (acceptances::check_acceptances, timed),
        (availability::check_exits, recording),
        (availability::check_progress, timed),
    ];
    let violations = checks.iter().flat_map(|(check, recording)| {
        let mut violations = Violations::default();
        check(recording, &mut violations);
        violations.0
    });
    violations.collect()
}

/// Returns the promises that the recording shows to be neither kept nor broken.
pub fn list_unverified_promises(recording: &Recording) -> Vec<Violation> {
    disks::find_unverified_holders(recording)
        .into_iter()
        .chain(refusals::iter_unverified_partitions(recording))
        .chain(clocks::find_unverified_times(recording))
        .chain(chain::find_unverified_slot_time(recording))
        .collect()
}
