//! Credit beyond the lane's window, for a client with less than an equal part whose wait has timed out.
//!
//! A congested lane takes a validator's transactions in steps that can be seconds apart, and a large payload fills its window
//! alone. A light client would get 429 in each such pause, although its rate is far below its part.

use tiercert_types::Hash;

use super::pool::Pool;

/// The most weight of the entries: 4 s of 15 ordinary transactions a second.
const MAX_RESERVE_BYTES: usize = 16 << 10;
/// A heavier transaction would delay those that have credit.
const MAX_ENTRY_BYTES: usize = 2 << 10;

/// Whether an empty reserve would take a transaction of `weight`, after the `waiting_bytes` of its client.
pub fn fits_reserve(weight: usize, waiting_bytes: usize) -> bool {
    weight <= MAX_ENTRY_BYTES && waiting_bytes < MAX_RESERVE_BYTES
}

/// The transactions that were accepted without credit, each with its weight in the window.
#[derive(Default)]
pub struct Reserve(Vec<(Hash, usize)>);

impl Reserve {
    /// Returns whether it had room.
    pub fn insert_entry(&mut self, id: Hash, weight: usize) -> bool {
        let has_room = self.0.iter().map(|(_, weight)| weight).sum::<usize>() + weight <= MAX_RESERVE_BYTES;
        self.0.extend(has_room.then_some((id, weight)));
        has_room
    }

    /// Frees the room of the transactions that are not in `pool`.
    pub fn release_entries(&mut self, pool: &Pool) {
        self.0.retain(|(id, _)| pool.contains(id));
    }
}
