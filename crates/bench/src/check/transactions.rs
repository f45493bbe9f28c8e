//! Each transaction has one outcome, and at most one position in the chain.

use std::collections::HashMap;

use super::violations::Violations;
use crate::{
    history::{Event, Outcome, Request},
    recording::Recording,
};

/// Each scheduled transaction has one outcome. Those that an incomplete host lacks count as timeouts.
pub(super) fn check_accounting(recording: &Recording, violations: &mut Violations) {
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
pub(super) fn check_uniqueness(recording: &Recording, violations: &mut Violations) {
    let mut duplicate_positions = HashMap::new();
    for (host, event) in recording.iter_events() {
        match *event {
            Event::Duplicate(ordinal, Outcome::Proven(_, height, index)) => {
                duplicate_positions.insert((host, ordinal), (height, index));
            }
            Event::Probe(ref probe) => {
                if let Request::Lookup(known) | Request::Resubmission(known) = probe.request
                    && let Some((height, _)) = probe.block.filter(|(height, _)| *height != known.height)
                {
                    let message = format!(
                        "validator {} proved a transaction of height {} at height {height}",
                        probe.validator, known.height
                    );
                    violations.add("transactions", message);
                }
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

/// No two transactions have a proof for the same index in one block.
pub(super) fn check_positions(recording: &Recording, violations: &mut Violations) {
    let proofs = recording.iter_events().filter_map(|(host, event)| match *event {
        Event::Transaction(ordinal, Outcome::Proven(_, height, index))
        | Event::Duplicate(ordinal, Outcome::Proven(_, height, index)) => {
            Some((height, index, host as u32, ordinal))
        }
        _ => None,
    });
    let mut proofs = Vec::from_iter(proofs);
    proofs.sort_unstable();
    proofs.dedup();
    for group in proofs.chunk_by(|left, right| (left.0, left.1) == (right.0, right.1)) {
        if let [(height, index, host, ordinal), (_, _, other_host, other_ordinal), ..] = group {
            let message = format!(
                "transaction {ordinal} of host {host} and transaction {other_ordinal} of host {other_host} both have \
                 a proof for index {index} of height {height}"
            );
            violations.add("transactions", message);
        }
    }
}
