//! The open-loop transaction schedule of a whole run. It depends on the plan alone, so the analysis knows of
//! every transaction, including those that a paused or missing host never sent.

use std::iter::{self, Peekable};

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use rand_distr::{Exp1, Zipf};

use crate::{
    plan::Plan,
    scenario::Sender,
    time::{convert_to_seconds, convert_to_us},
};

const ENTRY_SAMPLE_COUNT: u32 = 20_000;
const MAX_CACHED_SENDERS: usize = 100_000;

pub(crate) struct ScheduledTransaction {
    pub time_us: i64,
    /// The host that sends it.
    pub host: usize,
    /// Its index among the transactions of `host`.
    pub ordinal: u64,
    pub entry: u32,
    /// Its index in `load.named_senders`, or `None` for the base load.
    pub named_sender: Option<u16>,
    pub payload_bytes: usize,
    /// The other validator through which it is resubmitted, and the delay in microseconds before that.
    pub duplicate: Option<(u32, i64)>,
}

/// The transactions of the base load and of each named sender, merged in the order of their times.
pub(crate) struct Schedule<'a> {
    sources: Vec<Peekable<Arrivals<'a>>>,
    next_ordinals: Vec<u64>,
}

impl<'a> Schedule<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        let senders = iter::once(None).chain((0..plan.scenario.load.named_senders.len() as u16).map(Some));
        Self {
            sources: senders.map(|sender| Arrivals::new(plan, sender).peekable()).collect(),
            next_ordinals: vec![0; plan.get_host_count()],
        }
    }
}

impl Iterator for Schedule<'_> {
    type Item = ScheduledTransaction;

    fn next(&mut self) -> Option<ScheduledTransaction> {
        let sources = self.sources.iter_mut().filter_map(|source| Some((source.peek()?.time_us, source)));
        let mut scheduled = sources.min_by_key(|(time_us, _)| *time_us)?.1.next()?;
        scheduled.ordinal = self.next_ordinals[scheduled.host];
        self.next_ordinals[scheduled.host] += 1;
        Some(scheduled)
    }
}

/// Returns the part of the base load that enters at each validator, from a sample.
pub(crate) fn estimate_entry_shares(plan: &Plan) -> Vec<f64> {
    let (mut arrivals, mut shares) = (Arrivals::new(plan, None), vec![0.0; plan.iter_validators().len()]);
    (0..ENTRY_SAMPLE_COUNT)
        .for_each(|_| shares[arrivals.draw_entry() as usize] += 1.0 / f64::from(ENTRY_SAMPLE_COUNT));
    shares
}

/// The Poisson arrivals of one named sender or of the base load, from the start of the warm-up to the last deadline.
struct Arrivals<'a> {
    plan: &'a Plan,
    named_sender: Option<u16>,
    generator: ChaCha8Rng,
    senders: Zipf<f64>,
    /// The entry validators of the most frequent senders, once they are drawn.
    cached_entries: Vec<Option<u32>>,
    time_s: f64,
}

impl<'a> Arrivals<'a> {
    fn new(plan: &'a Plan, named_sender: Option<u16>) -> Self {
        let load = &plan.scenario.load;
        Self {
            plan,
            named_sender,
            generator: plan.create_generator("load", named_sender.map_or(0, |index| usize::from(index) + 1)),
            senders: Zipf::new(load.senders as f64, load.zipf_exponent).expect("the scenario is validated"),
            cached_entries: vec![None; named_sender.map_or(MAX_CACHED_SENDERS + 1, |_| 0)],
            time_s: -plan.scenario.warmup_s,
        }
    }

    fn get_sender(&self) -> Option<&'a Sender> {
        self.named_sender.map(|index| &self.plan.scenario.load.named_senders[usize::from(index)])
    }

    /// Draws a sender of the base load, and returns its entry validator.
    fn draw_entry(&mut self) -> u32 {
        let (plan, sender) = (self.plan, self.generator.sample(self.senders) as usize);
        let compute_entry = || plan.create_generator("sender", sender).random_range(plan.iter_validators());
        self.cached_entries
            .get_mut(sender)
            .map_or_else(compute_entry, |entry| *entry.get_or_insert_with(compute_entry))
    }

    /// Advances to the next arrival, and returns the range of its size. Arrivals are memoryless, so a draw that
    /// crosses a change of rate is void.
    fn advance_time(&mut self) -> Option<[usize; 2]> {
        let load = &self.plan.scenario.load;
        let end_s = convert_to_seconds(self.plan.scenario.get_last_deadline_us());
        let (base_rate, base_sizes, bursts) = match self.get_sender() {
            Some(sender) => (sender.transactions_per_second, sender.transaction_bytes, &[][..]),
            None => (load.transactions_per_second, None, &load.bursts[..]),
        };
        while self.time_s < end_s {
            let (mut rate, mut sizes, mut change_s) = (base_rate, base_sizes, end_s);
            for burst in bursts {
                let burst_end_s = burst.at_s + burst.duration_s;
                if self.time_s < burst.at_s {
                    change_s = change_s.min(burst.at_s);
                } else if self.time_s < burst_end_s {
                    (rate, sizes) = (burst.transactions_per_second, burst.transaction_bytes);
                    change_s = change_s.min(burst_end_s);
                }
            }
            self.time_s = change_s.min(self.time_s + self.generator.sample::<f64, _>(Exp1) / rate.abs());
            if self.time_s < change_s {
                return Some(sizes.unwrap_or(load.transaction_bytes));
            }
        }
        None
    }
}

impl Iterator for Arrivals<'_> {
    type Item = ScheduledTransaction;

    /// Leaves the ordinal at 0.
    fn next(&mut self) -> Option<ScheduledTransaction> {
        let [min_bytes, max_bytes] = self.advance_time()?;
        let (plan, named_entry) = (self.plan, self.get_sender().map(|sender| sender.entry));
        let entry = named_entry.unwrap_or_else(|| self.draw_entry());
        let generator = &mut self.generator;
        let duplicate = generator.random_bool(plan.scenario.load.duplicate_fraction).then(|| {
            let neighbor = plan.find_neighbor(entry, 1);
            let other = if neighbor == entry { (entry + 1) % plan.iter_validators().end } else { neighbor };
            (other, generator.random_range(0..plan.scenario.block_interval_ms as i64 * 2000))
        });
        Some(ScheduledTransaction {
            time_us: convert_to_us(self.time_s),
            host: plan.get_placement(entry).client_host,
            ordinal: 0,
            entry,
            named_sender: self.named_sender,
            payload_bytes: generator.random_range(min_bytes..=max_bytes),
            duplicate,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Scenario;

    #[test]
    fn bursts_replace_the_rate_and_senders_are_skewed() {
        let text = "validators = 100\nwarmup_s = 0\nduration_s = 30\nload.bursts = [
            { at_s = 10, duration_s = 5, transactions_per_second = 4000 },
            { at_s = 20, duration_s = 5, transactions_per_second = 0 }]";
        let plan = Plan::new(Scenario::parse(text, &[]).unwrap(), Vec::new()).unwrap();
        let (mut period_counts, mut entry_counts, mut duplicate_count) = ([0.0_f64; 8], [0; 100], 0);
        for scheduled in Schedule::new(&plan) {
            period_counts[scheduled.time_us as usize / 5_000_000] += 1.0;
            entry_counts[scheduled.entry as usize] += 1;
            duplicate_count +=
                scheduled.duplicate.iter().filter(|(other, _)| *other != scheduled.entry).count();
        }
        for (count, rate) in period_counts.iter().zip([1e3, 1e3, 4e3, 1e3, 0.0, 1e3, 1e3, 1e3]) {
            assert!((count - 5.0 * rate).abs() <= 0.25 * rate, "{period_counts:?}");
        }
        // Of 50,000 transactions, the first sender has 13%, and 1% are duplicated.
        assert!((6000..9000).contains(entry_counts.iter().max().unwrap()), "{entry_counts:?}");
        assert!((400..600).contains(&duplicate_count), "{duplicate_count}");
    }

    #[test]
    fn named_senders_add_their_arrivals_and_leave_the_base_load_unchanged() {
        let text = "validators = 10\nwarmup_s = 0\nduration_s = 10\nload.transactions_per_second = 100
            load.bursts = [{ at_s = 2, duration_s = 2, transactions_per_second = 50, transaction_bytes = [900, 900] }]";
        let list_transactions = |overrides: &[String]| {
            Vec::from_iter(Schedule::new(
                &Plan::new(Scenario::parse(text, overrides).unwrap(), Vec::new()).unwrap(),
            ))
        };
        let sender =
            r#"{ name = "heavy", entry = 7, transactions_per_second = 500, transaction_bytes = [99, 99] }"#;
        let all = list_transactions(&[format!("load.named_senders=[{sender}]")]);
        assert!(all.is_sorted_by_key(|scheduled| scheduled.time_us));
        assert!(all.iter().map(|scheduled| scheduled.ordinal).eq(0..all.len() as u64));
        let (named, base): (Vec<_>, Vec<_>) =
            all.iter().partition(|scheduled| scheduled.named_sender.is_some());
        assert!((9500..10_500).contains(&named.len()), "{}", named.len());
        assert!(named.iter().all(|scheduled| (scheduled.entry, scheduled.payload_bytes) == (7, 99)));
        assert!(base.iter().map(|own| own.time_us).eq(list_transactions(&[]).iter().map(|own| own.time_us)));
        assert!(
            base.iter()
                .all(|own| (own.payload_bytes == 900) == (2_000_000..4_000_000).contains(&own.time_us))
        );
    }
}
