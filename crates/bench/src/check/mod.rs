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
//! | `serial` mode | Staleness and halts at the levels full and saved. During a change, the wait for the full certificate of the last block |
//! | `clock_skew` | The times of slots, by the offset that t validators are ahead. A jump of the slots is neither an outage nor a halt |
//! | A partition for whose `role` the hosts found different targets | Refusals and halts, since only some of its links are cut. P5 is then unverified |
//! | A fault that a paused harness applies late | Halts, until that host has ended the fault |
//! | A pause of the harness of 1 s or more | Halts during it, with packet emulation only. After the last block of an unfinished run, the times between the pauses are judged separately |
//! | In the lifetime of an accepted transaction: a 429, an outage, or a fault of its node or of a possible upstream | The loss of that transaction |
//! | `damage_disk` | Store votes for the blocks that it damaged, unless their validator knows of the damage. That disk is not among the f+1 |
//! | A step of a host's clock, or of its correction beyond the error bounds, such as a late first one | From the lower of the two clock readings on, whatever the size of the steps could explain. No limit is met |
//! | Such steps of over 1 s in all, on any two hosts | From then on, refusals, halts, the times of slots and stale answers. P5 is then unverified. P4 is still judged |
//! | At the end, a fault that keeps a node from a quorum or from all its upstreams, gives it a wrong clock, or delays it by the bound on staleness | Its results, and its catch-up unless it had the time of a halt for that. Results that stopped earlier are still unverified |
//! | An unsynchronized host | Blocks that its observers see before their slots. P3 is then unverified |
//! | An emulated link with over 10% loss, or over 1 s of `extra_delay_ms` | Halts, as if the link were cut |
//! | An incomplete host | Halts after the end of its first history, as if its validators were down |

mod acceptances;
mod answers;
mod availability;
mod chain;
mod clocks;
mod disks;
mod outcomes;
mod refusals;
mod transactions;
mod violations;

use tiercert_report::results::Violation;

use self::violations::Violations;
use crate::recording::Recording;
pub(crate) use acceptances::compute_acceptance_lifetime_us;
pub(crate) use answers::is_level_bounded;
pub(crate) use availability::describe_crash;
pub(crate) use disks::SavedDisks;

type Check = fn(&Recording, &mut Violations);

/// How a check treats steps of the hosts' clocks. One that compares times judges those before the first step exactly, and
/// then the whole run with [`Recording::time_error_us`] as a margin.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Timing {
    /// It compares no times.
    Independent,
    /// Larger steps also disturb the validators, so it then omits the whole run.
    SmallStep,
    AnyStep,
}

/// Returns the first violations that each check finds.
pub fn check_promises(recording: &Recording) -> Vec<Violation> {
    let truncated = clocks::find_valid_end_us(recording).map(|end_us| recording.truncate_at(end_us));
    let checks: [(Check, Timing); _] = [
        (chain::check_certificates, Timing::Independent),
        (chain::check_agreement, Timing::Independent),
        (chain::check_order, Timing::Independent),
        (chain::check_rosters, Timing::Independent),
        (chain::check_slot_times, Timing::SmallStep),
        (disks::check_holders, Timing::Independent),
        (disks::check_store_votes, Timing::AnyStep),
        (disks::check_followers, Timing::Independent),
        (disks::check_pruning, Timing::Independent),
        (refusals::check_outages, Timing::SmallStep),
        (refusals::check_cut_off_validators, Timing::SmallStep),
        (refusals::check_unplanned_outages, Timing::SmallStep),
        (answers::check_latest, Timing::SmallStep),
        (answers::check_requested_heights, Timing::Independent),
        (answers::check_negative_answers, Timing::SmallStep),
        (answers::check_rejections, Timing::SmallStep),
        (transactions::check_accounting, Timing::Independent),
        (transactions::check_uniqueness, Timing::Independent),
        (transactions::check_positions, Timing::Independent),
        (acceptances::check_acceptances, Timing::SmallStep),
        (availability::check_exits, Timing::Independent),
        (availability::check_applications, Timing::Independent),
        (availability::check_progress, Timing::SmallStep),
    ];
    let violations = checks.iter().flat_map(|&(check, timing)| {
        let mut violations = Violations::default();
        if let Some(truncated) = truncated.as_ref().filter(|_| timing != Timing::Independent) {
            check(truncated, &mut violations);
        }
        if violations.0.is_empty() && (timing != Timing::SmallStep || clocks::has_usable_times(recording)) {
            check(recording, &mut violations);
        }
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
        .chain(outcomes::iter_missing_outcomes(recording))
        .collect()
}
