//! Judges a recording against the promises P1 to P5. It shares the signature verifier with clients, and
//! nothing with the protocol.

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

/// Returns the first violations that each check finds.
pub fn check_promises(recording: &Recording) -> Vec<Violation> {
    let checks = [
        chain::check_certificates,
        chain::check_agreement,
        chain::check_order,
        disks::check_holders,
        disks::check_store_votes,
        refusals::check_outages,
        refusals::check_cut_off_validators,
        refusals::check_unplanned_outages,
        answers::check_latest,
        answers::check_requested_heights,
        answers::check_negative_answers,
        answers::check_rejections,
        transactions::check_accounting,
        transactions::check_uniqueness,
        transactions::check_positions,
        availability::check_exits,
        availability::check_progress,
    ];
    let violations = checks.iter().flat_map(|check| {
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
        .collect()
}
