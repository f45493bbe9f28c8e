//! The open-loop transaction schedule of a whole run. It depends on the plan alone, so the analysis knows of
//! every transaction, including those that a paused or missing host never sent.

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use rand_distr::{Exp1, Zipf};

use crate::{
    plan::Plan,
    time::{convert_to_seconds, convert_to_us},
};

pub(crate) struct ScheduledTransaction {
    pub time_us: i64,
    /// The host that sends it.
    pub host: usize,
    /// Its index among the transactions of `host`.
    pub ordinal: u64,
    pub entry: u32,
    pub payload_bytes: usize,
    /// The other validator through which it is resubmitted, and the delay in microseconds before that.
    pub duplicate: Option<(u32, i64)>,
}

/// Poisson arrivals, from the start of the warm-up to the last deadline.
pub(crate) struct Schedule<'a> {
    plan: &'a Plan,
    generator: ChaCha8Rng,
    senders: Zipf<f64>,
    time_s: f64,
    next_ordinals: Vec<u64>,
}

impl<'a> Schedule<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        let load = &plan.scenario.load;
        Self {
            plan,
            generator: plan.create_generator("load", 0),
            senders: Zipf::new(load.senders as f64, load.zipf_exponent).expect("the scenario is validated"),
            time_s: -plan.scenario.warmup_s,
            next_ordinals: vec![0; plan.get_host_count()],
        }
    }

    /// Advances to the next arrival. Arrivals are memoryless, so a draw that crosses a change of rate is void.
    fn advance_time(&mut self) -> Option<i64> {
        let load = &self.plan.scenario.load;
        let end_s = convert_to_seconds(self.plan.scenario.get_last_deadline_us());
        while self.time_s < end_s {
            let (mut rate, mut change_s) = (load.transactions_per_second, end_s);
            for burst in &load.bursts {
                let burst_end_s = burst.at_s + burst.duration_s;
                if self.time_s < burst.at_s {
                    change_s = change_s.min(burst.at_s);
                } else if self.time_s < burst_end_s {
                    (rate, change_s) = (burst.transactions_per_second, change_s.min(burst_end_s));
                }
            }
            self.time_s = change_s.min(self.time_s + self.generator.sample::<f64, _>(Exp1) / rate.abs());
            if self.time_s < change_s {
                return Some(convert_to_us(self.time_s));
            }
        }
        None
    }
}

impl Iterator for Schedule<'_> {
    type Item = ScheduledTransaction;

    fn next(&mut self) -> Option<ScheduledTransaction> {
        let time_us = self.advance_time()?;
        let (plan, generator) = (self.plan, &mut self.generator);
        let load = &plan.scenario.load;
        let sender = generator.sample(self.senders) as usize;
        let entry = plan.create_generator("sender", sender).random_range(plan.iter_validators());
        let duplicate = generator.random_bool(load.duplicate_fraction).then(|| {
            let neighbor = plan.find_neighbor(entry, 1);
            let other = if neighbor == entry { (entry + 1) % plan.iter_validators().end } else { neighbor };
            (other, generator.random_range(0..plan.scenario.block_interval_ms as i64 * 2000))
        });
        let payload_bytes = generator.random_range(load.transaction_bytes[0]..=load.transaction_bytes[1]);
        let host = plan.get_placement(entry).client_host;
        let ordinal = self.next_ordinals[host];
        self.next_ordinals[host] += 1;
        Some(ScheduledTransaction { time_us, host, ordinal, entry, payload_bytes, duplicate })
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
}
