//! Judges a recording against the promises P1 to P5. It shares the signature verifier with clients, and
//! nothing with the protocol.
//!
//! G is the bound of P5 for the run's genesis, and t and f are those of the present epoch. A follower, a joiner before
//! its epoch and a leaver have the longer bound, and must refuse only while there is no quorum at all. A *halt* is a gap
//! between blocks that exceeds both G and the block interval plus 10 s or `deadline_ms`, whichever is more. It may be
//! 5 s longer after an outage.
//!
//! # Exemptions
//!
//! | Condition | What is not judged |
//! |---|---|
//! | `serial` mode | Staleness and halts at the levels full and saved |
//! | `clock_skew` | The times of slots, by the offset that t validators are ahead. A jump of the slots is neither an outage nor a halt |
//! | A partition for whose `role` the hosts found different targets | Refusals and halts, since only some of its links are cut. P5 is then unverified |
//! | A fault that a paused harness applies late | Halts, until that host has ended the fault |
//! | A pause of the harness of 1 s or more | Halts during it, with packet emulation only. After the last block of an unfinished run, the times between the pauses are judged separately |
//! | In the lifetime of an accepted transaction: a 429, an outage, or a fault of its node or of a possible upstream | The loss of that transaction |
//! | `damage_disk` | Store votes for the blocks that it damaged, unless their validator knows of the damage. That disk is not among the f+1 |
//! | A step of a host's clock, or of its correction beyond the error bounds, such as a late first one | Refusals, halts, the times of slots, stale answers and store votes, from the lower of the two clock readings on. P5 is then unverified, and no limit is met |
//! | An unsynchronized host | Blocks that its observers see before their slots. P3 is then unverified |
//! | An emulated link with over 10% loss, or over 1 s of `extra_delay_ms` | Halts, as if the link were cut |
//! | An incomplete host | Halts after the end of its first history, as if its validators were down |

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
pub(crate) use acceptances::compute_acceptance_lifetime_us;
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
        (availability::check_applications, recording),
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
        .chain(acceptances::find_unverified_acceptances(recording))
        .collect()
}
