//! P1 to P3: the certificates verify, and name one chain in order.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use tiercert_client::Height;
use tiercert_crypto::{Verifier, VerifyError};
use tiercert_report::results::Violation;
use tiercert_types::{Hash, Level};

use super::{
    clocks::{SLOT_TOLERANCE_US, compute_quorum_lead_us},
    violations::{Violations, describe_observation},
};
use crate::{
    history::{Event, Observation},
    parallel::map_in_parallel,
    recording::{Recording, list_epoch_proofs},
};

/// Every certificate verifies against the genesis and the recorded handovers, and proves the level of its stream.
pub(super) fn check_certificates(recording: &Recording, violations: &mut Violations) {
    // The harness has created this genesis, and records only the keys that verify certificates.
    let genesis = &recording.get_header().genesis;
    let vote_keys = genesis.validators.iter().map(|validator| validator.vote_key).collect();
    let verifier = match Verifier::from_trusted_keys(genesis.chain_id, &genesis.group_key, vote_keys) {
        Ok(verifier) => verifier,
        Err(error) => return violations.add("P2", format!("the genesis is invalid: {error}")),
    };
    for proof in list_epoch_proofs(&recording.histories) {
        if let Err(error) = verifier.add_epoch(proof) {
            violations.add("P2", format!("the proof of epoch {} does not verify: {error}", proof.epoch));
        }
    }
    // Most observers receive the same object, which is verified once.
    let mut observations: Vec<&Observation> = recording.iter_observations().collect();
    observations.sort_by_key(|observation| (observation.finality.header.height, observation.level));
    let groups =
        observations.chunk_by(|left, right| left.level == right.level && left.finality == right.finality);
    let groups = Vec::from_iter(groups);
    let errors =
        map_in_parallel(&groups, |group| verifier.verify_finality(&group[0].finality, group[0].level).err());
    let failures =
        groups.iter().zip(&errors).flat_map(|(group, error)| group.iter().zip(error.iter().cycle()));
    for (observation, error) in failures {
        let level = match *error {
            VerifyError::InvalidSignature(level)
            | VerifyError::TooFewSigners { level, .. }
            | VerifyError::InvalidBitmap { level, .. } => level,
            _ => observation.level,
        };
        let promise = match level {
            Level::Preliminary => "P3",
            Level::Full => "P2",
            Level::Saved => "P4",
        };
        violations.add(promise, format!("{} does not verify: {error}", describe_observation(observation)));
    }
    for (_, event) in recording.iter_events() {
        if let Event::InvalidResponse(message) = event {
            violations.add("P2", format!("a client rejected an answer: {message}"));
        }
    }
}

/// Streams, probes, proofs, disks and parent links all name one block at each height.
pub(super) fn check_agreement(recording: &Recording, violations: &mut Violations) {
    let mut hashes = BTreeMap::<Height, BTreeSet<Hash>>::new();
    let mut add_block = |height, hash| hashes.entry(height).or_default().extend([hash]);
    add_block(0, recording.get_header().genesis.chain_id);
    for (_, event) in recording.iter_events() {
        match *event {
            Event::Observation(ref observation) => {
                let header = &observation.finality.header;
                add_block(header.height, observation.finality.block_hash);
                add_block(header.height.saturating_sub(1), header.parent_hash);
            }
            Event::Epoch(ref proof) => add_block(proof.finality.header.height, proof.finality.block_hash),
            Event::Probe(ref probe) => {
                probe.block.into_iter().for_each(|(height, hash)| add_block(height, hash))
            }
            Event::ProvenBlock(height, block_hash)
            | Event::StoredBlock(height, block_hash)
            | Event::Disk { height, block_hash, .. }
            | Event::DiskAtKill { height, block_hash, .. }
                if height > 0 =>
            {
                add_block(height, block_hash)
            }
            Event::ParentMismatch(ref message) => violations.add("P1", message.clone()),
            _ => {}
        }
    }
    for (height, hashes) in hashes.iter().filter(|(_, hashes)| hashes.len() > 1) {
        violations.add("P1", format!("height {height} has different blocks: {hashes:?}"));
    }
}

/// Each epoch has the validators that its change lists, in that order.
pub(super) fn check_rosters(recording: &Recording, violations: &mut Violations) {
    for ((epoch, set), roster) in
        recording.membership.iter_sets().zip(&recording.plan.rosters.members).skip(1)
    {
        if !set.iter_nodes().eq(roster.iter().copied()) {
            violations.add("P1", format!("epoch {epoch} has other validators than the approved change"));
        }
    }
}

/// Whether the observed block was final before the clocks of t voters allowed its slot.
fn is_premature(recording: &Recording, observation: &Observation) -> bool {
    let latest_us = observation.time_us.saturating_add(recording.time_error_us);
    let lead_us = recording.get_slot_time_us(observation.finality.header.slot).saturating_sub(latest_us);
    lead_us > SLOT_TOLERANCE_US
        && lead_us - SLOT_TOLERANCE_US > compute_quorum_lead_us(recording, observation)
}

/// Describes the premature blocks that the observers on `host` saw.
fn iter_premature_blocks(recording: &Recording, host: usize) -> impl Iterator<Item = String> {
    let histories = recording.histories.iter().filter(move |history| history.header.host == host);
    histories.flat_map(|history| &history.events).filter_map(|event| match event {
        Event::Observation(observation) if is_premature(recording, observation) => {
            let slot = observation.finality.header.slot;
            Some(format!("{} was final before its slot {slot}", describe_observation(observation)))
        }
        _ => None,
    })
}

/// No block is premature by the clock of host 0.
pub(super) fn check_slot_times(recording: &Recording, violations: &mut Violations) {
    for host in (0..recording.plan.get_host_count()).filter(|&host| recording.is_synchronized(host)) {
        iter_premature_blocks(recording, host).for_each(|message| violations.add("P3", message));
    }
}

/// Returns P3 if a block was premature by the clock of a host that never had the time of host 0.
pub(super) fn find_unverified_slot_time(recording: &Recording) -> Option<Violation> {
    (0..recording.plan.get_host_count()).filter(|&host| !recording.is_synchronized(host)).find_map(|host| {
        let finding = iter_premature_blocks(recording, host).next()?;
        let message = format!("{finding}, by the clock of host {host}, which never had the time of host 0");
        Some(Violation { promise: "P3".into(), message })
    })
}

/// Each stream has consecutive heights from 1 on, and increasing slots.
pub(super) fn check_order(recording: &Recording, violations: &mut Violations) {
    for history in &recording.histories {
        let mut previous_blocks = HashMap::new();
        for event in &history.events {
            let Event::Observation(observation) = event else { continue };
            let (height, slot) = (observation.finality.header.height, observation.finality.header.slot);
            let previous = previous_blocks.insert((observation.observer, observation.level), (height, slot));
            let previous_height = previous.map_or(0, |(height, _)| height);
            let defect = if height.checked_sub(1) != Some(previous_height) {
                format!("follows height {previous_height}")
            } else if previous.is_some_and(|(_, previous_slot)| slot <= previous_slot) {
                format!("has slot {slot}, which is not after its parent's")
            } else {
                continue;
            };
            violations.add("P3", format!("{} {defect}", describe_observation(observation)));
        }
    }
}
