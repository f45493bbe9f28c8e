//! Splits one host's transactions evenly among generator threads.
//!
//! Senders are skewed, so one entry validator can get more than a thread can send. The entries are laid side by
//! side, each as wide as its share of the load, and the line is cut into equal parts. Most entries thus keep one
//! generator and one connection, and a busy one gets several.

use std::{collections::BTreeMap, ops::Range};

use crate::{
    plan::Plan,
    schedule::{ScheduledTransaction, estimate_entry_shares},
};

/// All proofs of a block arrive at once, so a thread must be idle most of the time to add little latency.
const TRANSACTIONS_PER_THREAD_SECOND: f64 = 400.0;
/// A larger payload costs a thread in proportion to its size.
const MAX_LIGHT_BYTES: f64 = 4000.0;
const MAX_THREAD_COUNT: usize = 16;
/// The multiples of the golden ratio's fraction fill the unit interval evenly.
const GOLDEN_FRACTION: f64 = 0.618_033_988_749_895;

pub(super) struct LoadPartition {
    host: usize,
    /// The part of each entry validator on a line on which generator i has the part from i to i + 1.
    entry_spans: Vec<Range<f64>>,
    base_generator_count: usize,
    /// The generators of each named sender of this host.
    named_generators: BTreeMap<u16, Range<usize>>,
}

impl LoadPartition {
    pub fn new(plan: &Plan, host: usize) -> Self {
        let load = &plan.scenario.load;
        let is_own = |entry: u32| plan.get_placement(entry).client_host == host;
        let count_threads = |rate: f64, sizes: Option<[usize; 2]>| {
            let weight = (sizes.unwrap_or(load.transaction_bytes)[1] as f64 / MAX_LIGHT_BYTES).max(1.0);
            ((rate * weight / TRANSACTIONS_PER_THREAD_SECOND).ceil() as usize).clamp(1, MAX_THREAD_COUNT)
        };
        let shares = estimate_entry_shares(plan).into_iter().zip(0..);
        let shares = Vec::from_iter(shares.map(|(share, entry)| if is_own(entry) { share } else { 0.0 }));
        let own_share = shares.iter().sum::<f64>().max(f64::EPSILON);
        let bursts = load.bursts.iter().map(|burst| (burst.transactions_per_second, burst.transaction_bytes));
        let base_generator_count = (bursts.chain([(load.transactions_per_second, None)]))
            .map(|(rate, sizes)| count_threads(rate * own_share, sizes))
            .fold(1, usize::max);
        let entry_spans = shares.iter().scan(0.0, |end, share| {
            let start = std::mem::replace(end, *end + share / own_share * base_generator_count as f64);
            Some(start..*end)
        });
        let senders = (0..).zip(&load.named_senders).filter(|(_, sender)| is_own(sender.entry));
        let named_generators = senders.scan(base_generator_count, |end, (index, sender)| {
            let count = count_threads(sender.transactions_per_second, sender.transaction_bytes);
            *end += count;
            Some((index, *end - count..*end))
        });
        Self {
            host,
            entry_spans: entry_spans.collect(),
            base_generator_count,
            named_generators: named_generators.collect(),
        }
    }

    /// Returns the named sender of each generator, or `None` for the base load.
    pub fn list_senders(&self) -> Vec<Option<u16>> {
        let named = self
            .named_generators
            .iter()
            .flat_map(|(&sender, range)| range.clone().map(move |_| Some(sender)));
        std::iter::repeat_n(None, self.base_generator_count).chain(named).collect()
    }

    /// Returns the index of the generator that sends `scheduled`, or `None` if another host does.
    pub fn find_generator(&self, scheduled: &ScheduledTransaction) -> Option<usize> {
        (scheduled.host == self.host).then(|| match scheduled.named_sender {
            Some(sender) => {
                let generators = &self.named_generators[&sender];
                generators.start + scheduled.ordinal as usize % generators.len()
            }
            None => {
                let Range { start, end } = self.entry_spans[scheduled.entry as usize];
                let position = start + (scheduled.ordinal as f64 * GOLDEN_FRACTION).fract() * (end - start);
                (position as usize).min(self.base_generator_count - 1)
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::{scenario::Scenario, schedule::Schedule};

    #[test]
    fn skewed_load_is_split_evenly_over_few_connections() {
        let text = "validators = 100\nduration_s = 1\nload = { transactions_per_second = 8000, zipf_exponent = 1.5 }";
        let plan = Plan::new(Scenario::parse(text, &[]).unwrap(), Vec::new()).unwrap();
        let (partition, mut counts, mut connections) =
            (LoadPartition::new(&plan, 0), [0; 16], BTreeSet::new());
        for scheduled in Schedule::new(&plan).take(160_000) {
            let generator = partition.find_generator(&scheduled).unwrap();
            counts[generator] += 1;
            connections.insert((generator, scheduled.entry));
        }
        assert!(counts.iter().all(|count| (8500..11_500).contains(count)), "{counts:?}");
        assert!(connections.len() < 100 + 16, "{}", connections.len());
    }
}
