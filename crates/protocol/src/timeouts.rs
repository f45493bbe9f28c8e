//! The durations of the protocol, in microseconds. Comments give the values at the default parameters.
//!
//! `hedge_us` follows the measured time from a vote or share to its certificate. `local_us` follows the part of that
//! which the network does not explain. Both also follow the time of this validator's own syncs, and the lateness of its
//! timers.

use crate::{config::Config, topology::LARGE_SET_SIZE};

/// For how long a peer counts as failed, at least, unless it shows that it works.
pub const FAILURE_US: u64 = 60_000_000;
/// Likewise after it has passed on something invalid that it need not have verified.
pub const SUSPICION_US: u64 = 4_000_000;

/// With a longer block interval, a nonce that misses one block may cause refusals.
pub const MAX_UNHEDGED_INTERVAL_US: u64 = 1_000_000;

/// The longest wait for the others to take over, before an exit.
pub const SHUTDOWN_US: u64 = 8_000_000;

/// Faulty role holders can delay certificates, and must not raise the timeout that replaces them. So `hedge_us`
/// exceeds 1.5 times its least value only by this multiple of the time of a sync, or while nearly all views are slow.
const MAX_SYNC_COUNT: u64 = 8;
/// On a shared disk, one sync may take this many times as long as the next.
const MAX_SYNC_RATIO: u64 = 16;
/// With longer syncs, readiness has no time to spare for a delayed saved certificate.
const MAX_SHARED_SYNC_US: u64 = 200_000;
/// The syncs that the validators of a shared disk request together take at most this multiple of the median one.
/// It applies from [`LARGE_SET_SIZE`] on, where its gain was measured. A smaller set uses [`MAX_SYNC_COUNT`].
const SHARED_SYNC_LEAD_COUNT: u64 = 4;
/// After this many longer syncs in a row, the log uses group commit.
const SLOW_SYNC_COUNT: usize = 3;

/// On a busy host every hop waits for a core, as long as this validator's timers are late. `hedge_us` and `local_us`
/// allow for this many such waits, and for fewer if the proofs of views take fewer. See `journal/starved-failover.md`.
const HEDGE_WAIT_COUNT: u64 = 16;
const LOCAL_WAIT_COUNT: u64 = 4;
/// No measurement raises `hedge_us` above this multiple of its least value, nor `local_us` above the second one. A pause
/// of the process can make any sample as long as it lasts.
const MAX_OWN_SLOWDOWN: u64 = 32;
const MAX_LOCAL_SLOWDOWN: u64 = 8;

/// What each validator adds to the period of repeated surveys, which bounds their share of a crowded host's CPU.
const PERIOD_US_PER_VALIDATOR: u64 = 5_000;

/// The weight of the latest view in the mean duration is the inverse of this.
const MEAN_VIEW_COUNT: u64 = 8;
/// A view counts in that mean with at most this many block intervals.
const MAX_VIEW_INTERVAL_COUNT: u64 = 4;

/// A test of the links lasts at least this many times `hedge_us`.
const MIN_ROUND_HEDGE_COUNT: u64 = 6;

/// The latest measurements of one duration.
#[derive(Clone, Copy, Default)]
struct Samples([u32; 16]);

impl Samples {
    fn insert(&mut self, duration_us: u64) {
        self.0.rotate_right(1);
        self.0[0] = duration_us.try_into().unwrap_or(u32::MAX);
    }

    /// The third highest, because two long samples may be the wait for a failover.
    fn get_high_us(mut self) -> u64 {
        self.0.sort_unstable();
        self.0[self.0.len() - 3].into()
    }

    fn get_median_us(mut self) -> u64 {
        self.0.sort_unstable();
        self.0[self.0.len() / 2].into()
    }
}

#[derive(Clone, Copy)]
pub struct Timeouts {
    /// The longest one-way delay: 150 ms.
    pub delay_us: u64,
    pub block_interval_us: u64,
    /// For an answer from the same region: 37.5 ms, and up to 2,400 ms on slow hosts.
    pub local_us: u64,
    /// How long a combiner waits for the rest of its shard: 16 ms, growing like `local_us`. A checker waits twice as long.
    pub batch_us: u64,
    /// Between two pulls: 150 ms, growing like `hedge_us`.
    pub pull_us: u64,
    /// Between two attempts to send a vote or share: 1.5 times the measured time, and at least 300 ms.
    pub hedge_us: u64,
    /// For a request and its answer over a new connection: 1,100 ms.
    pub connect_us: u64,
    /// The term of the fallback collectors and mergers: 2,000 ms.
    pub fallback_term_us: u64,
    /// From the start of a view until it is skipped, without any part of a proposal: 450 ms.
    pub proposal_us: u64,
    /// Likewise for a view that was entered before its slot, and so starts at one time everywhere: 350 ms.
    pub punctual_proposal_us: u64,

    /// Likewise, with an incomplete proposal: 750 ms.
    pub body_us: u64,
    /// Likewise, with a complete proposal: 1,500 ms. It outlasts the hedges before the direct one.
    pub view_us: u64,
    /// Without the proof of any new view, until the validator reports that it has no quorum: 2,200 ms.
    pub quorum_us: u64,
    /// From issuing a nonce until a proposer has it, with some allowance for a clock error: 450 ms.
    pub nonce_lead_us: u64,
    /// For how long a saved height counts as the latest one: 2,800 ms.
    pub freshness_us: u64,
    /// The promised bound on the staleness of a ready validator: 3,000 ms.
    pub staleness_us: u64,
    /// The time from a submission to its block, with one slot to spare: 1,600 ms.
    pub inclusion_us: u64,
    /// Between two periodic surveys: 3,300 ms, and 5 ms for each validator.
    pub survey_period_us: u64,
    shared_sync_lead_count: u64,
    certificate_samples: Samples,
    sync_samples: Samples,
    lateness_samples: Samples,
    /// For each view, the time until its proof, as a percentage of the lateness of timers.
    proof_percentages: Samples,
    view_entered_at_us: u64,
    mean_view_us: u64,
    /// The age of the outstanding sync if that is overdue, and otherwise 0.
    syncing_us: u64,
    /// What the pacemaker adds to the timeout of a view.
    pub view_slack_us: u64,
}

fn get_delay_us(max_delay_ms: u64) -> u64 {
    max_delay_ms.max(50) * 1000
}

fn get_connect_us(max_delay_ms: u64) -> u64 {
    6 * get_delay_us(max_delay_ms) + 200_000
}

/// The time between two surveys, from which a validator learns who else runs.
pub fn get_survey_period_us(max_delay_ms: u64, validator_count: usize) -> u64 {
    3 * get_connect_us(max_delay_ms) + PERIOD_US_PER_VALIDATOR * validator_count as u64
}

fn get_base_hedge_us(delay_us: u64) -> u64 {
    (2 * delay_us).max(200_000)
}

impl Timeouts {
    pub fn new(config: &Config) -> Self {
        let delay_us = get_delay_us(config.parameters.max_delay_ms);
        let block_interval_us = config.slots.interval_ms * 1000;
        // A longer interval has larger blocks.
        let transfer_us = (block_interval_us.saturating_sub(500_000) / 2).min(750_000);
        let connect_us = get_connect_us(config.parameters.max_delay_ms);
        let mut timeouts = Self {
            delay_us,
            block_interval_us,
            local_us: 0,
            batch_us: 0,
            pull_us: 0,
            hedge_us: 0,
            connect_us,
            survey_period_us: get_survey_period_us(config.parameters.max_delay_ms, config.validator_count),
            fallback_term_us: (7 * get_base_hedge_us(delay_us)).max(2_000_000),
            proposal_us: delay_us + 300_000,
            punctual_proposal_us: delay_us + 200_000,
            body_us: 3 * delay_us + 300_000 + transfer_us,
            view_us: 8 * delay_us + 300_000 + transfer_us,
            quorum_us: block_interval_us + (8 * delay_us).max(1_700_000),
            nonce_lead_us: 2 * delay_us + 150_000,
            freshness_us: block_interval_us + (8 * delay_us).max(2_300_000),
            staleness_us: block_interval_us.max(500_000) + (8 * delay_us + 1_300_000).max(2_500_000),
            inclusion_us: (2 * block_interval_us + 4 * delay_us).max(1_600_000),
            shared_sync_lead_count: match config.validator_count {
                LARGE_SET_SIZE.. => SHARED_SYNC_LEAD_COUNT,
                _ => MAX_SYNC_COUNT,
            },
            certificate_samples: Samples::default(),
            sync_samples: Samples::default(),
            lateness_samples: Samples::default(),
            proof_percentages: Samples([u32::MAX; 16]),
            view_entered_at_us: 0,
            mean_view_us: block_interval_us,
            syncing_us: 0,
            view_slack_us: 0,
        };
        timeouts.apply_samples();
        timeouts
    }

    /// Takes over the measurements of the `previous` epoch.
    pub fn continue_from(&mut self, previous: &Self) {
        (self.certificate_samples, self.sync_samples, self.lateness_samples) =
            (previous.certificate_samples, previous.sync_samples, previous.lateness_samples);
        self.proof_percentages = previous.proof_percentages;
        (self.view_entered_at_us, self.mean_view_us) = (previous.view_entered_at_us, previous.mean_view_us);
        self.apply_samples();
    }

    pub fn enter_view(&mut self, now_us: u64) {
        let elapsed_us = now_us.saturating_sub(std::mem::replace(&mut self.view_entered_at_us, now_us));
        let sample_us = elapsed_us.min(MAX_VIEW_INTERVAL_COUNT * self.block_interval_us);
        self.mean_view_us = ((MEAN_VIEW_COUNT - 1) * self.mean_view_us + sample_us) / MEAN_VIEW_COUNT;
    }

    /// The monotonic time from which the current view counts as stalled: a round trip beyond the usual duration.
    pub fn get_stall_time_us(&self) -> u64 {
        self.view_entered_at_us + self.mean_view_us.max(self.block_interval_us) + 2 * self.delay_us
    }

    /// Until a transaction is repeated. With long block intervals, that is after the first block that could hold it,
    /// and still before its expiry.
    pub fn get_transaction_us(&self) -> u64 {
        let spare_us = self.block_interval_us.saturating_sub(500_000);
        (self.inclusion_us - spare_us).min(self.view_us.max(10_000_000))
    }

    /// What the lateness of timers alone makes of `hedge_us`.
    fn get_late_hedge_us(&self) -> u64 {
        let base_us = get_base_hedge_us(self.delay_us);
        (base_us + HEDGE_WAIT_COUNT * self.lateness_samples.get_high_us()).min(MAX_OWN_SLOWDOWN * base_us)
    }

    /// The factor by which the lateness of timers raises `hedge_us`, rounded down.
    pub fn get_slowdown(&self) -> u64 {
        self.get_late_hedge_us() / get_base_hedge_us(self.delay_us)
    }

    /// Whether timers are over 4.7 ms late. An overdue message is then more often waiting for a core than lost.
    pub fn is_host_slow(&self) -> bool {
        4 * self.get_late_hedge_us() > 5 * get_base_hedge_us(self.delay_us)
    }

    /// The least time between two tests of the links. It grows with `hedge_us` and with the lateness of timers, so that slow
    /// hosts make no more handshakes for each block.
    pub fn get_link_round_us(&self) -> u64 {
        let paced_us =
            self.survey_period_us * self.get_late_hedge_us() / (2 * get_base_hedge_us(self.delay_us));
        paced_us.max(MIN_ROUND_HEDGE_COUNT * self.hedge_us)
    }

    /// The age up to which a prepare vote is recent: 2,000 ms. The rest of `staleness_us` lasts until the next block is final.
    pub fn get_vote_age_us(&self) -> u64 {
        self.staleness_us - self.block_interval_us.max(500_000) - self.proposal_us - 50_000
    }

    /// From the proof of one view until that of the next is overdue: 900 ms.
    pub fn get_overdue_us(&self) -> u64 {
        (self.block_interval_us + self.hedge_us).min(self.quorum_us)
    }

    /// Takes the time from a vote or share to its certificate. Beyond `hedge_us` that may be the wait for a hedge,
    /// which a longer timeout would prolong, so the timeout grows by at most half at a time.
    pub fn observe_certificate(&mut self, elapsed_us: u64) {
        self.certificate_samples.insert(elapsed_us.min(self.hedge_us));
        self.apply_samples();
    }

    /// Takes the time from the proposal time of a view to its proof.
    pub fn observe_proof(&mut self, elapsed_us: u64) {
        let percentage = (100 * elapsed_us).checked_div(self.lateness_samples.get_high_us());
        self.proof_percentages.insert(percentage.unwrap_or(u64::MAX));
        self.apply_samples();
    }

    /// The part of this validator's lateness that the hops of other validators share. A proof takes about
    /// `HEDGE_WAIT_COUNT` times that. It is a ratio, so it follows a sudden overload before any view has ended.
    fn get_shared_lateness_us(&self) -> u64 {
        let max_percentage = 100 * HEDGE_WAIT_COUNT;
        let percentage = self.proof_percentages.get_median_us().min(max_percentage);
        self.lateness_samples.get_high_us() * percentage / max_percentage
    }

    pub fn observe_sync(&mut self, elapsed_us: u64) {
        // A stalled validator syncs rarely, so two quick syncs must show that the disk has recovered. One may only have
        // been the first in a shared queue.
        let latest_us = elapsed_us.max(self.sync_samples.0[0].into());
        let max_us = (MAX_SYNC_RATIO * latest_us).max(self.delay_us).try_into().unwrap_or(u32::MAX);
        if self.sync_samples.get_high_us() > u64::from(max_us).max(self.view_us) {
            // No certificate came in time with that disk, so the waits for those say nothing about the network.
            (self.sync_samples, self.certificate_samples) = Default::default();
        }
        // `delay_us` allows for the jitter of a working disk, and a sample above `view_us` is no such jitter.
        let max_stall_us = (MAX_SYNC_RATIO * latest_us).try_into().unwrap_or(u32::MAX);
        self.sync_samples.0 = self.sync_samples.0.map(|sample_us| {
            sample_us.min(if u64::from(sample_us) > self.view_us { max_stall_us } else { max_us })
        });
        self.sync_samples.insert(elapsed_us);
        self.apply_samples();
    }

    /// Takes the time by which a timer fired late.
    pub fn observe_lateness(&mut self, lateness_us: u64) {
        // Timers are as rare as the timeouts are long, so two punctual ones must show that the pauses have ended.
        let latest_us = lateness_us.max(self.lateness_samples.0[0].into());
        let max_us = (MAX_SYNC_RATIO * latest_us).max(self.delay_us / 4).try_into().unwrap_or(u32::MAX);
        if self.lateness_samples.get_high_us() > self.view_us {
            self.lateness_samples.0 = self.lateness_samples.0.map(|sample_us| sample_us.min(max_us));
        }
        self.lateness_samples.insert(lateness_us);
        self.apply_samples();
    }

    /// Takes the age of the outstanding sync. A disk that has just become slow has completed no slow sync yet.
    pub fn set_syncing_us(&mut self, syncing_us: u64) {
        let syncing_us = if syncing_us > self.delay_us / 4 { syncing_us } else { 0 };
        if std::mem::replace(&mut self.syncing_us, syncing_us) != syncing_us {
            self.apply_samples();
        }
    }

    /// The longest sync with which a quorum that needs this validator stays ready: 500 ms.
    pub fn get_max_sync_us(&self) -> u64 {
        (self.staleness_us - self.block_interval_us.max(500_000)) / 5
    }

    /// Whether the syncs take over 500 ms, so that a quorum which needs this validator would not stay ready.
    pub fn is_disk_too_slow(&self) -> bool {
        let max_sync_us = self.get_max_sync_us();
        self.sync_samples
            .0
            .into_iter()
            .map(u64::from)
            .chain([self.syncing_us])
            .any(|sync_us| sync_us > max_sync_us)
    }

    /// The longest round trip with which a quorum that needs this validator stays ready: 833 ms, and more on slow hosts.
    pub fn get_max_round_trip_us(&self) -> u64 {
        ((self.staleness_us - self.block_interval_us.max(500_000)) / 3).max(2 * self.hedge_us)
    }

    /// For how long a saved certificate may wait for the sync of a vote: up to 150 ms, and little on a fast disk.
    pub fn get_shared_sync_wait_us(&self) -> u64 {
        self.scale_median_sync_us(MAX_SYNC_COUNT)
    }

    /// It waits only from this long before a slot on. An earlier sync has left the disk's queue when the vote needs it.
    pub fn get_shared_sync_lead_us(&self) -> u64 {
        self.scale_median_sync_us(self.shared_sync_lead_count)
    }

    /// It follows the median, because a wait for a core also lengthens single samples.
    fn scale_median_sync_us(&self, sync_count: u64) -> u64 {
        match self.sync_samples.get_high_us() {
            ..=MAX_SHARED_SYNC_US => (sync_count * self.sync_samples.get_median_us()).min(self.delay_us),
            _ => 0,
        }
    }

    /// For how long any record may wait for the sync of a prepare vote: 0 unless each of the latest syncs took from 200 to
    /// 1,500 ms. That vote follows the last one by two delays, and by one more sync if the quorum needs a later voter.
    pub fn get_group_commit_wait_us(&self) -> u64 {
        let sync_us = self.sync_samples.0[..SLOW_SYNC_COUNT].iter().copied().min().map_or(0, u64::from);
        match sync_us > MAX_SHARED_SYNC_US && sync_us <= self.view_us {
            true => sync_us + 2 * self.delay_us,
            false => 0,
        }
    }

    /// Whether this validator's own disk may explain a delay.
    pub fn is_sync_overdue(&self) -> bool {
        self.syncing_us > 0
    }

    fn get_min_local_us(&self) -> u64 {
        (self.delay_us / 4).max(30_000)
    }

    /// What slow processors and disks add to `local_us`.
    pub fn get_host_delay_us(&self) -> u64 {
        self.local_us - self.get_min_local_us()
    }

    fn apply_samples(&mut self) {
        let (base_us, lateness_us) = (get_base_hedge_us(self.delay_us), self.get_shared_lateness_us());
        // A sync waits for a core twice, which says nothing about the disks of others.
        let unshared_us = 2 * (self.lateness_samples.get_high_us() - lateness_us);
        let [sync_us, syncing_us] =
            [self.sync_samples.get_high_us(), self.syncing_us].map(|us| us.saturating_sub(unshared_us));
        let max_us = base_us * 3 / 2 + MAX_SYNC_COUNT * sync_us + (self.view_slack_us / 2).min(4 * base_us);
        let own_us = (base_us + HEDGE_WAIT_COUNT * lateness_us).max(MAX_SYNC_COUNT * sync_us.max(syncing_us));
        let certificate_us = self.certificate_samples.get_high_us();
        self.hedge_us = (certificate_us * 3 / 2)
            .clamp(base_us + 2 * sync_us, max_us)
            .max(own_us)
            .min(MAX_OWN_SLOWDOWN * base_us);
        self.pull_us = self.delay_us * self.hedge_us / base_us;
        self.local_us = self
            .get_min_local_us()
            .max(2 * sync_us)
            .max(LOCAL_WAIT_COUNT * lateness_us)
            .max(certificate_us.saturating_sub(base_us))
            .min(MAX_LOCAL_SLOWDOWN * base_us);
        self.batch_us = self.local_us * 3 / 7;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The third highest sample is below `view_us`, so the samples are not reset.
    #[test]
    fn two_quick_syncs_end_the_effect_of_two_stalls() {
        let mut timeouts = Timeouts::new(&Config::for_test(5));
        for elapsed_ms in [365, 14_064, 1850, 3, 3] {
            timeouts.observe_sync(1000 * elapsed_ms);
        }
        assert!(timeouts.hedge_us <= 450_000, "hedge_us is {}", timeouts.hedge_us);
    }

    #[test]
    fn few_slow_samples_do_not_delay_saved_certificates_on_a_fast_disk() {
        let mut timeouts = Timeouts::new(&Config::for_test(5));
        for elapsed_ms in [2, 2, 2, 40].repeat(4) {
            timeouts.observe_sync(1000 * elapsed_ms);
        }
        assert_eq!(timeouts.get_shared_sync_wait_us(), 16_000);
    }
}
