//! The epochs of a run, and the time that each change took.

use tiercert_report::results::EpochSummary;
use tiercert_types::{Epoch, Level};

use super::latency::Streams;
use crate::{
    history::Event,
    recording::{Recording, list_epoch_proofs},
    time::convert_to_seconds,
};

/// Returns when the first host began to submit the approvals of the change that starts `epoch`.
fn find_approval_time_us(recording: &Recording, epoch: Epoch) -> Option<i64> {
    let times_us = recording.iter_events().filter_map(|(_, event)| match *event {
        Event::Approvals { epoch: other, time_us } if other == epoch => Some(time_us),
        _ => None,
    });
    times_us.min()
}

pub(super) fn summarize_epochs(recording: &Recording, streams: &Streams) -> Vec<EpochSummary> {
    let mut proofs = list_epoch_proofs(&recording.histories);
    proofs.dedup_by_key(|proof| proof.epoch);
    let genesis = EpochSummary {
        epoch: 0,
        validators: recording.get_header().genesis.validators.len(),
        first_height: 1,
        activation_s: Some(0.0),
        approval_time_s: None,
    };
    let later_epochs = proofs.into_iter().map(|proof| {
        let (last_header, approval_us) =
            (&proof.finality.header, find_approval_time_us(recording, proof.epoch));
        let last_slot_us = recording.get_slot_time_us(last_header.slot);
        let first_block_us = streams.find_finality_time_us(Level::Full, |time_us| time_us <= last_slot_us);
        EpochSummary {
            epoch: proof.epoch.0,
            validators: proof.vote_keys.len(),
            first_height: last_header.height.saturating_add(1),
            activation_s: (first_block_us.zip(approval_us))
                .map(|(end_us, start_us)| convert_to_seconds(end_us.saturating_sub(start_us))),
            approval_time_s: approval_us.map(convert_to_seconds),
        }
    });
    [genesis].into_iter().chain(later_epochs).collect()
}

/// Returns when the approvals of a change were submitted whose epoch did not begin.
pub(super) fn find_pending_change_s(recording: &Recording) -> Option<f64> {
    find_approval_time_us(recording, recording.membership.get_latest_epoch() + 1).map(convert_to_seconds)
}
