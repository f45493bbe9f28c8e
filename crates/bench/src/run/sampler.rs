//! Turns the validators' counters, which restart with their process, into totals over the measured window.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use tiercert_types::development::Statistics;

use super::system::ProcessReading;
use crate::history::ValidatorUsage;

#[derive(Default)]
pub(super) struct Sampler {
    accounts: BTreeMap<u32, Account>,
    /// Whether a new reading adds its difference from the previous one to the totals.
    pub is_measuring: bool,
}

/// The last readings of a validator's current process, and the totals of all its processes.
#[derive(Default)]
struct Account {
    time: Option<Instant>,
    process: ProcessReading,
    statistics: Statistics,
    /// The highest final height in any reading, also of an earlier process.
    height: Option<u64>,
    total: ValidatorUsage,
}

impl Sampler {
    /// Notes that `validator` has a new process, whose counters are zero.
    pub fn reset_readings(&mut self, validator: u32) {
        let account = self.accounts.entry(validator).or_default();
        let total = ValidatorUsage { validator, ..std::mem::take(&mut account.total) };
        *account =
            Account { time: Some(Instant::now()), height: account.height, total, ..Account::default() };
    }

    pub fn add_process_reading(&mut self, validator: u32, time: Instant, reading: ProcessReading) {
        let Account { time: previous_time, process: previous, total, .. } =
            self.accounts.entry(validator).or_default();
        if self.is_measuring {
            total.running_s += previous_time.map_or(Duration::ZERO, |previous| time - previous).as_secs_f64();
            total.cpu_us += reading.cpu_us.saturating_sub(previous.cpu_us);
            total.run_queue_wait_us += reading.run_queue_wait_us.saturating_sub(previous.run_queue_wait_us);
            total.peak_rss_bytes = total.peak_rss_bytes.max(reading.peak_rss_bytes);
        }
        (*previous_time, *previous) = (Some(time), reading);
    }

    pub fn add_statistics(&mut self, validator: u32, reading: &Statistics) {
        let Account { statistics: previous, total, .. } = self.accounts.entry(validator).or_default();
        let total = &mut total.statistics;
        if self.is_measuring {
            macro_rules! add_differences {
                ($($counter:ident)*) => { $(total.$counter += reading.$counter.saturating_sub(previous.$counter);)* };
            }
            add_differences!(
                view_timeouts hedges combine_cpu_us shares_checked bad_shares_sent bad_shares_rejected
                bad_signatures_rejected bytes_sent cross_region_bytes_sent disk_bytes_written syncs sync_wait_us
                handshakes messages_sent signature_checks
            );
            total.max_backlog = total.max_backlog.max(reading.max_backlog);
            total.max_share_fraction = total.max_share_fraction.max(reading.max_share_fraction);
            total.max_block_amplification =
                total.max_block_amplification.max(reading.max_block_amplification);
        }
        total.blamed.extend(&reading.blamed);
        total.blamed.sort_unstable();
        total.blamed.dedup();
        previous.clone_from(reading);
    }

    /// Takes the final `height` in the reading of the last [`Self::add_statistics`].
    pub fn add_height(&mut self, validator: u32, height: u64) {
        let Account { height: previous, total, .. } = self.accounts.entry(validator).or_default();
        if self.is_measuring {
            total.block_count += previous.map_or(0, |previous| height.saturating_sub(previous));
        }
        *previous = Some(height).max(*previous);
    }

    /// Ends the measurement, and returns the totals of the validators that ran during it.
    pub fn take_totals(&mut self) -> impl Iterator<Item = ValidatorUsage> + use<> {
        self.is_measuring = false;
        let totals = std::mem::take(&mut self.accounts).into_values().map(|account| account.total);
        totals.filter(|total| total.running_s > 0.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn totals_exclude_the_warm_up_and_survive_a_restart() {
        let mut sampler = Sampler::default();
        let add_reading = |sampler: &mut Sampler, count, height| {
            let time = Instant::now() + Duration::from_secs(1);
            sampler.add_process_reading(7, time, ProcessReading { cpu_us: count, ..Default::default() });
            sampler.add_statistics(7, &Statistics { syncs: count, ..Default::default() });
            sampler.add_height(7, height);
        };
        sampler.reset_readings(7);
        add_reading(&mut sampler, 100, 20);
        sampler.is_measuring = true;
        add_reading(&mut sampler, 130, 23);
        sampler.reset_readings(7);
        add_reading(&mut sampler, 5, 24);
        let totals = sampler
            .take_totals()
            .map(|total| (total.validator, total.cpu_us, total.statistics.syncs, total.block_count));
        assert_eq!(totals.collect::<Vec<_>>(), [(7, 35, 35, 4)]);
    }
}
