//! Remembers transactions until their expiry, in bounded memory. It may claim one that it never got, and forgets none early.

use std::{
    collections::HashSet,
    time::{Duration, Instant},
};

use tiercert_types::Hash;

/// It exceeds the longest lifetime of a transaction.
const GENERATION_DURATION: Duration = Duration::from_secs(130);
/// A generation with this many ids, about 2 MiB, stands for all.
const MAX_ID_COUNT: usize = 200_000;

#[derive(Default)]
pub(crate) struct PassedIds {
    /// The prefixes of the ids of the present generation, and of the previous one.
    generations: [HashSet<u64>; 2],
    /// The end of the present one.
    rotate_at: Option<Instant>,
}

fn get_prefix(id: &Hash) -> u64 {
    u64::from_le_bytes(*id.0.first_chunk().expect("a hash has 32 bytes"))
}

impl PassedIds {
    fn rotate_generations(&mut self, now: Instant) {
        let rotate_at = *self.rotate_at.get_or_insert(now);
        if rotate_at <= now {
            let present = std::mem::take(&mut self.generations[0]);
            self.generations[1] =
                if now < rotate_at + GENERATION_DURATION { present } else { HashSet::new() };
            self.rotate_at = Some(now + GENERATION_DURATION);
        }
    }

    pub fn insert_ids<'a>(&mut self, ids: impl Iterator<Item = &'a Hash>, now: Instant) {
        self.rotate_generations(now);
        for id in ids {
            if self.generations[0].len() < MAX_ID_COUNT {
                self.generations[0].insert(get_prefix(id));
            }
        }
    }

    pub fn may_contain(&mut self, id: &Hash, now: Instant) -> bool {
        self.rotate_generations(now);
        self.generations.iter().any(|ids| ids.len() == MAX_ID_COUNT || ids.contains(&get_prefix(id)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn id_outlasts_its_generation_also_beyond_the_capacity() {
        let ids = Vec::from_iter((0..=MAX_ID_COUNT).map(|number| Hash::compute(&[&number.to_le_bytes()])));
        for id_count in [1, ids.len()] {
            let (mut passed, start) = (PassedIds::default(), Instant::now());
            assert!(!passed.may_contain(&ids[0], start));
            passed.insert_ids(ids[..id_count].iter(), start + GENERATION_DURATION * 9 / 10);
            let results = [1, 2]
                .map(|count| passed.may_contain(&ids[id_count - 1], start + count * GENERATION_DURATION));
            assert_eq!(results, [true, false], "{id_count} ids");
        }
    }
}
