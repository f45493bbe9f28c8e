//! P1 to P3: the certificates verify, and name one chain in order.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    thread::available_parallelism,
};

use rayon::{ThreadPoolBuilder, prelude::*};
use tiercert_client::Height;
use tiercert_crypto::{Verifier, VerifyError};
use tiercert_types::{Hash, Level};

use super::violations::{Violations, describe_observation};
use crate::{
    history::{Event, Observation},
    recording::Recording,
};

/// The allocator reserves 64 MiB of address space for each thread, which a memory limit may count.
const MAX_THREAD_COUNT: usize = 8;

/// Every certificate verifies against the genesis, and proves the level of its stream.
pub(super) fn check_certificates<'a>(recording: &'a Recording, violations: &mut Violations) {
    let verifier = match Verifier::new(&recording.get_header().genesis) {
        Ok(verifier) => verifier,
        Err(error) => return violations.add("P2", format!("the genesis is invalid: {error}")),
    };
    let observations: Vec<&Observation> = recording.iter_observations().collect();
    let find_failure = |&observation: &&'a Observation| {
        Some((observation, verifier.verify_finality(&observation.finality, observation.level).err()?))
    };
    let thread_count = available_parallelism().map_or(1, usize::from).min(MAX_THREAD_COUNT);
    let failures: Vec<_> = match ThreadPoolBuilder::new().num_threads(thread_count).build() {
        Ok(pool) => pool.install(|| observations.par_iter().filter_map(find_failure).collect()),
        Err(_) => observations.iter().filter_map(find_failure).collect(),
    };
    for (observation, error) in failures {
        let level = match error {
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

/// Each stream has consecutive heights from 1 on, increasing slots, and no block before its slot.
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
            } else if observation.time_us < recording.get_slot_time_us(slot) {
                format!("was final before its slot {slot}")
            } else {
                continue;
            };
            violations.add("P3", format!("{} {defect}", describe_observation(observation)));
        }
    }
}
