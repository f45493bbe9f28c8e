//! Judges a recording against the promises P1 to P5. It shares the signature verifier with clients, and
//! nothing with the protocol.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use rayon::prelude::*;
use tiercert_client::Height;
use tiercert_crypto::{Verifier, VerifyError};
use tiercert_report::results::{UnexpectedExit, Violation};
use tiercert_types::{Hash, Level};

use crate::{
    Recording, convert_to_seconds,
    history::{Answer, Event, Observation, Outcome, Probe},
};

const MAX_VIOLATIONS_PER_PROMISE: usize = 10;
const REFUSAL_LIMIT_US: i64 = 3_000_000;
/// The exit statuses that an external signal causes. A validator exits with 0 only after SIGINT or SIGTERM.
const EXTERNAL_EXIT_STATUSES: [&str; 4] =
    ["exit status: 0", "signal: 2 (SIGINT)", "signal: 9 (SIGKILL)", "signal: 15 (SIGTERM)"];

#[derive(Default)]
struct Violations(Vec<Violation>);

impl Violations {
    fn add(&mut self, promise: &str, message: String) {
        if self.0.iter().filter(|other| other.promise == promise).count() < MAX_VIOLATIONS_PER_PROMISE {
            self.0.push(Violation { promise: promise.into(), message });
        }
    }
}

/// Returns the first violations of each promise.
pub fn check_promises(recording: &Recording) -> Vec<Violation> {
    let mut violations = Violations::default();
    let checks = [
        check_certificates,
        check_agreement,
        check_order,
        check_disks,
        check_outages,
        check_accounting,
        check_transactions,
        check_exits,
    ];
    checks.iter().for_each(|check| check(recording, &mut violations));
    violations.0
}

fn describe_observation(observation: &Observation) -> String {
    let Observation { observer, level, validator, time_us, finality } = observation;
    let (height, time_s) = (finality.header.height, convert_to_seconds(*time_us));
    format!("height {height} at level {level} (observer {observer}, validator {validator}, {time_s:.3} s)")
}

/// Every certificate verifies against the genesis, and proves the level of its stream.
fn check_certificates(recording: &Recording, violations: &mut Violations) {
    let verifier = match Verifier::new(&recording.get_header().genesis) {
        Ok(verifier) => verifier,
        Err(error) => return violations.add("P2", format!("the genesis is invalid: {error}")),
    };
    let observations: Vec<&Observation> = recording.iter_observations().collect();
    let failures = observations.par_iter().filter_map(|observation| {
        Some((observation, verifier.verify_finality(&observation.finality, observation.level).err()?))
    });
    for (observation, error) in failures.collect::<Vec<_>>() {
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

/// Streams, proofs, disks and parent links all name one block at each height.
fn check_agreement(recording: &Recording, violations: &mut Violations) {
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
            Event::ProvenBlock(height, block_hash) | Event::Disk { height, block_hash, .. } if height > 0 => {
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
fn check_order(recording: &Recording, violations: &mut Violations) {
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

/// Returns the highest height that an observer saw as saved, and for each audited disk whether it holds it.
pub(crate) fn find_saved_disks(recording: &Recording) -> (Height, BTreeMap<u32, bool>) {
    let saved = recording.iter_observations().filter(|observation| observation.level == Level::Saved);
    let saved_height = saved.map(|observation| observation.finality.header.height).max().unwrap_or(0);
    let mut disks = BTreeMap::new();
    for (_, event) in recording.iter_events() {
        if let Event::Disk { validator, height, .. } = *event {
            *disks.entry(validator).or_default() |= height >= saved_height;
        }
    }
    (saved_height, disks)
}

/// f+1 disks hold the saved blocks. A disk that was not audited, or that a fault erased, may have been one.
fn check_disks(recording: &Recording, violations: &mut Violations) {
    let (saved_height, mut disks) = find_saved_disks(recording);
    for (index, fault) in recording.list_faults() {
        if recording.plan.scenario.faults[index].kind.loses_data() {
            disks.retain(|validator, _| !fault.targets.contains(validator));
        }
    }
    let genesis = &recording.get_header().genesis;
    let holder_count =
        genesis.validators.len().saturating_sub(disks.values().filter(|holds| !**holds).count());
    if holder_count <= genesis.get_fault_bound() {
        let required = genesis.get_fault_bound() + 1;
        let message =
            format!("saved height {saved_height} is on at most {holder_count} disks, not on {required}");
        violations.add("P4", message);
    }
}

/// Without a quorum, no new block becomes final, and validators refuse within 3 s.
fn check_outages(recording: &Recording, violations: &mut Violations) {
    for outage in recording.list_outages() {
        let cause = format!("without a quorum since {:.3} s", convert_to_seconds(outage.start_us));
        for observation in recording.iter_observations() {
            let slot_time_us = recording.get_slot_time_us(observation.finality.header.slot);
            if outage.precedes_slot(slot_time_us) && outage.is_in_force_at(observation.time_us) {
                violations.add("P5", format!("{} became final {cause}", describe_observation(observation)));
            }
        }
        let mut late_probes = BTreeMap::<u32, Vec<&Probe>>::new();
        for (_, event) in recording.iter_events() {
            if let Event::Probe(probe) = event
                && probe.sent_us > outage.start_us.saturating_add(REFUSAL_LIMIT_US)
                && outage.is_in_force_at(probe.ended_us)
            {
                late_probes.entry(probe.validator).or_default().push(probe);
            }
        }
        for (validator, probes) in late_probes {
            if let Some(probe) = probes.iter().rfind(|probe| probe.answer == Answer::Served) {
                let time_s = convert_to_seconds(probe.sent_us);
                violations
                    .add("P5", format!("validator {validator} served a request at {time_s:.3} s {cause}"));
            } else if probes.len() > 1 && probes.iter().all(|probe| probe.answer == Answer::TimedOut) {
                // A single timeout may stem from a pause of the harness.
                violations.add("P5", format!("validator {validator} was silent instead of refusing {cause}"));
            }
        }
    }
}

/// Each scheduled transaction has one outcome. Those that an incomplete host lacks count as timeouts.
fn check_accounting(recording: &Recording, violations: &mut Violations) {
    let transactions = recording.list_measured_transactions();
    for own in transactions.chunk_by(|left, right| left.host == right.host) {
        let allowed_counts = u32::from(recording.is_complete(own[0].host))..=1;
        let error_count = own.iter().filter(|entry| !allowed_counts.contains(&entry.outcome_count)).count();
        if error_count > 0 {
            let (host, count) = (own[0].host, own.len());
            let message =
                format!("{error_count} of host {host}'s {count} transactions have no outcome or several");
            violations.add("P5", message);
        }
    }
}

/// A transaction is in the chain at most once, also if it was resubmitted.
fn check_transactions(recording: &Recording, violations: &mut Violations) {
    let mut duplicate_positions = HashMap::new();
    for (host, event) in recording.iter_events() {
        match *event {
            Event::Duplicate(ordinal, Outcome::Proven(_, height, index)) => {
                duplicate_positions.insert((host, ordinal), (height, index));
            }
            Event::RepeatedTransaction(id, heights) => {
                violations.add("transactions", format!("transaction {id} is in the blocks {heights:?}"));
            }
            _ => {}
        }
    }
    for (host, event) in recording.iter_events() {
        if let Event::Transaction(ordinal, Outcome::Proven(_, height, index)) = *event
            && let Some(other) =
                duplicate_positions.get(&(host, ordinal)).filter(|other| **other != (height, index))
        {
            let positions = [(height, index), *other];
            let message =
                format!("transaction {ordinal} of host {host} has proofs for (height, index) {positions:?}");
            violations.add("transactions", message);
        }
    }
}

/// No validator exits by itself. An unfinished history is exempt: what ended it may have caused the exit.
fn check_exits(recording: &Recording, violations: &mut Violations) {
    let finished = recording.histories.iter().filter(|history| history.is_finished());
    for event in finished.flat_map(|history| &history.events) {
        let Event::Exit(exit) = event else { continue };
        let UnexpectedExit { validator, time_s, status, .. } = &**exit;
        if !EXTERNAL_EXIT_STATUSES.contains(&status.as_str()) {
            let message = format!("validator {validator} exited by itself at {time_s:.3} s ({status})");
            violations.add("availability", message);
        }
    }
}
