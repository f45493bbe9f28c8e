//! A node without keys, as a state machine without I/O, threads or a clock.
//!
//! A driver passes each [`FollowerInput`] to [`Follower::handle`], calls [`Follower::advance`], and executes what
//! [`Follower::take_output`] yields, in order. It calls `advance` again at the time that it returned.
//!
//! No upstream is trusted. One that lies, freezes or replays old blocks can only cause refusals, until it is replaced.

mod epoch_verifier;
mod failover;
pub mod gateway;
mod interface;
mod nonces;
mod replica;

use std::sync::Arc;

use tiercert_types::{
    Epoch, EpochInfo, Genesis, Hash, Height, NotReadyReason,
    development::FollowerStatistics,
    replication::{Frame, FrameDecoder, NonceReceipt},
};

pub use self::{
    epoch_verifier::{EpochVerifier, StreamError},
    interface::{FollowerInput, FollowerOutput, FollowerSetup},
};
use self::{failover::Failover, nonces::Nonces, replica::Replica};
use crate::{
    staleness::{ReadinessBound, get_nonce_wait_us, get_saved_lifetime_us},
    time::{Time, Timers},
};

/// An upstream is replaced by one that has a block this much earlier, plus twice `max_delay_ms`.
const MAX_LAG_US: u64 = 200_000;
/// An upstream's failure is logged as a warning at most once in this time.
const WARNING_INTERVAL_US: u64 = 30_000_000;

pub struct Follower {
    genesis: Arc<Genesis>,
    replica: Replica,
    nonces: Nonces,
    failover: Failover,
    decoder: FrameDecoder,
    started_at_us: u64,
    /// When the last new block arrived.
    block_at_us: Option<u64>,
    ready_until_us: u64,
    inherited_readiness: ReadinessBound,
    not_ready_reason: Option<NotReadyReason>,
    /// By upstream, the earliest time of the next warning.
    next_warning_at_us: Vec<u64>,
    statistics: FollowerStatistics,
}

impl Follower {
    /// Fails if the keys of the genesis or of the stored epoch are invalid.
    pub fn new(setup: FollowerSetup, now: Time) -> Result<Self, tiercert_crypto::Error> {
        let FollowerSetup { upstream_count, nonce_secret, .. } = setup;
        let (genesis, replica) = (setup.genesis.clone(), Replica::new(setup)?);
        Ok(Self {
            nonces: Nonces::new(nonce_secret, get_nonce_wait_us(&replica.get_epoch_info().parameters)),
            failover: Failover::new(upstream_count),
            decoder: FrameDecoder::default(),
            started_at_us: now.monotonic_us,
            block_at_us: None,
            ready_until_us: 0,
            inherited_readiness: ReadinessBound::default(),
            not_ready_reason: Some(NotReadyReason::CatchingUp),
            next_warning_at_us: vec![0; upstream_count],
            statistics: FollowerStatistics {
                current_upstream: 0,
                failure_counts: vec![0; upstream_count],
                invalid_counts: vec![0; upstream_count],
                received_bytes: 0,
            },
            genesis,
            replica,
        })
    }

    /// The peers of a leaver are its upstreams, so their number grows with the validator set.
    pub fn raise_upstream_count(&mut self, upstream_count: usize) {
        if upstream_count > self.failover.upstream_count {
            self.failover.upstream_count = upstream_count;
            if self.failover.second == self.failover.current {
                self.failover.replace_second();
            }
            self.next_warning_at_us.resize(upstream_count, 0);
            self.statistics.failure_counts.resize(upstream_count, 0);
            self.statistics.invalid_counts.resize(upstream_count, 0);
        }
    }

    /// Takes the readiness of this process's validator, so that clients see no gap.
    pub fn inherit_readiness(&mut self, readiness: ReadinessBound) {
        self.inherited_readiness = readiness;
    }

    /// For the validator that replaces this follower.
    pub fn get_readiness_bound(&self) -> ReadinessBound {
        let until_us = if self.not_ready_reason.is_none() { self.ready_until_us } else { 0 };
        ReadinessBound { until_us, lifetime_us: self.get_lifetime_us() }
    }

    fn get_lifetime_us(&self) -> u64 {
        get_saved_lifetime_us(self.genesis.block_interval_ms, &self.get_epoch_info().parameters)
    }

    pub fn handle(&mut self, input: FollowerInput, now: Time) {
        let now_us = now.monotonic_us;
        match input {
            FollowerInput::StreamBytes(_) | FollowerInput::StreamClosed(_)
                if !self.failover.is_open() || self.replica.is_joining => {}
            FollowerInput::StreamBytes(bytes) => {
                self.statistics.received_bytes += bytes.len() as u64;
                self.decoder.append(&bytes);
                if let Err(error) = self.handle_frames(now_us) {
                    self.statistics.invalid_counts[self.failover.current] += 1;
                    self.close_stream(None, &format!("its stream is invalid: {error}"), now_us);
                }
            }
            FollowerInput::StreamClosed(reason) => self.close_stream(None, &reason, now_us),
            FollowerInput::NonceAnswer { upstream, nonce, receipt } => {
                match receipt.filter(|receipt| receipt.path.len() <= NonceReceipt::MAX_PATH_LENGTH) {
                    Some(receipt) => self.nonces.handle_receipt(upstream, nonce, receipt, now_us),
                    None if upstream == self.failover.second => self.failover.replace_second(),
                    None => {}
                }
            }
            FollowerInput::Synced(sync_id) => self.replica.handle_synced(sync_id),
        }
    }

    fn handle_frames(&mut self, now_us: u64) -> Result<(), StreamError> {
        let mut must_move = false;
        while let Some(frame) = self.decoder.take_frame()? {
            if let Frame::Error(message) = &frame {
                self.close_stream(
                    None,
                    &format!("it ended the stream: {:?}", format!("{message:.200}")),
                    now_us,
                );
                return Ok(());
            }
            let heights = (self.replica.get_preliminary_height(), self.replica.get_full_height());
            self.replica.handle_frame(frame)?;
            if self.replica.is_joining {
                self.replica.outputs.push_back(FollowerOutput::CloseStream);
                return Ok(());
            }
            if heights != (self.replica.get_preliminary_height(), self.replica.get_full_height()) {
                self.failover.record_progress(now_us);
            }
            for block in std::mem::take(&mut self.replica.nonce_roots) {
                let proven_at_us = self.nonces.record_final(block, self.failover.second);
                must_move |= self.failover.record_lead(proven_at_us, self.get_max_lag_us(), now_us);
                self.block_at_us = Some(now_us);
            }
        }
        if self.decoder.get_buffered_bytes() > 0 {
            self.failover.record_partial_frame(self.replica.get_tip_time_ms(), now_us);
        }
        if must_move {
            self.close_stream(Some(self.failover.second), "another upstream has each block earlier", now_us);
        }
        Ok(())
    }

    fn get_max_lag_us(&self) -> u64 {
        MAX_LAG_US + 2000 * self.get_epoch_info().parameters.max_delay_ms
    }

    fn close_stream(&mut self, successor: Option<usize>, reason: &str, now_us: u64) {
        let upstream = self.failover.current;
        if now_us >= self.next_warning_at_us[upstream] {
            self.next_warning_at_us[upstream] = now_us + WARNING_INTERVAL_US;
            tracing::warn!(upstream, "an upstream has failed: {reason}");
        }
        self.statistics.failure_counts[upstream] += 1;
        self.failover.close_stream(successor, now_us);
        self.decoder = FrameDecoder::default();
        self.replica.outputs.push_back(FollowerOutput::CloseStream);
    }

    /// Does what is due, and returns the monotonic time of the next call.
    pub fn advance(&mut self, now: Time) -> u64 {
        let timers = &mut Timers::new(now);
        let lifetime_us = self.get_lifetime_us();
        self.nonces.relay.lifetime_us = get_nonce_wait_us(&self.get_epoch_info().parameters);
        self.update_readiness(lifetime_us, timers);
        if self.replica.is_joining {
            return timers.get_deadline_us();
        }
        if self.failover.is_open() {
            self.check_stream(lifetime_us, timers);
        }
        if self.failover.poll_open(self.replica.get_tip_time_ms(), timers) {
            let (upstream, request) = (self.failover.current, self.replica.restart_stream());
            self.replica.outputs.push_back(FollowerOutput::OpenStream { upstream, request });
        }
        let Failover { current, second, .. } = self.failover;
        self.statistics.current_upstream = current;
        if let Some(nonce) = self.nonces.poll_nonce(timers) {
            let upstreams = [current].into_iter().chain((second != current).then_some(second));
            self.replica
                .outputs
                .extend(upstreams.map(|upstream| FollowerOutput::SendNonce { upstream, nonce }));
        }
        timers.get_deadline_us()
    }

    fn check_stream(&mut self, term_us: u64, timers: &mut Timers) {
        let (now_us, max_lag_us) = (timers.now.monotonic_us, self.get_max_lag_us());
        // A claim may be false, so it counts only once the next block is overdue. Only the second upstream's counts,
        // or two liars could pass the stream to each other.
        let due_at_us = self.failover.progress_at_us + 1000 * self.genesis.block_interval_ms;
        if let Some(claimed_at_us) = self.nonces.find_claim_time_us(self.failover.second)
            && self.failover.second != self.failover.current
            && timers.poll(claimed_at_us.max(due_at_us) + max_lag_us)
        {
            self.close_stream(Some(self.failover.second), "another upstream reports a later block", now_us);
        } else if self.failover.has_expired_repeatedly() {
            self.close_stream(None, "its blocks repeatedly arrive too late", now_us);
        } else if self.failover.poll_term(term_us, self.replica.get_tip_time_ms(), timers) {
            let reason = format!("it has delivered no recent saved block for {} ms", term_us / 1000);
            self.close_stream(None, &reason, now_us);
        }
    }

    fn update_readiness(&mut self, lifetime_us: u64, timers: &mut Timers) {
        let (now, replica) = (timers.now, &self.replica);
        let min_issue_time_us = now.monotonic_us.saturating_sub(lifetime_us);
        self.nonces.update_heights(
            replica.get_preliminary_height(),
            replica.get_saved_height(),
            min_issue_time_us,
        );
        let inherited_until_us = self.inherited_readiness.get_until_us(lifetime_us);
        let ready_until_us =
            self.nonces.fresh_at_us.map_or(0, |time_us| time_us + lifetime_us).max(inherited_until_us);
        let is_fresh = !timers.poll(ready_until_us);
        let previous_until_us = std::mem::replace(&mut self.ready_until_us, ready_until_us);
        if previous_until_us < ready_until_us && is_fresh {
            let has_expired = previous_until_us <= now.monotonic_us;
            self.failover.record_readiness(has_expired, replica.get_tip_time_ms(), now.monotonic_us);
        }
        // The last blocks before a halt were recent on arrival, and those of a catch-up are not.
        let is_catching_up = self.block_at_us.is_none_or(|time_us| time_us >= ready_until_us)
            && !timers.poll(self.block_at_us.unwrap_or(self.started_at_us) + lifetime_us);
        let reason = if is_fresh {
            (!replica.is_index_complete()).then_some(NotReadyReason::DamagedBlocks)
        } else if replica.get_preliminary_height().0 == 0 && now.get_age_us(self.genesis.genesis_time_ms) < 0
        {
            Some(NotReadyReason::BeforeGenesis)
        } else if is_catching_up {
            Some(NotReadyReason::CatchingUp)
        } else {
            Some(NotReadyReason::NoQuorum)
        };
        if std::mem::replace(&mut self.not_ready_reason, reason) != reason {
            let height = replica.get_full_height().0;
            match reason {
                None => tracing::info!(height, "the follower is ready"),
                Some(NotReadyReason::NoQuorum) => {
                    tracing::warn!(height, "no upstream delivers recent blocks: requests are refused")
                }
                Some(reason) => tracing::info!(height, ?reason, "the follower is not ready"),
            }
        }
    }

    pub fn take_output(&mut self) -> Option<FollowerOutput> {
        self.replica.outputs.pop_front()
    }

    /// Passes a downstream follower's `nonce` on, until [`Self::take_nonce_receipt`] returns it or it expires.
    pub fn relay_nonce(&mut self, nonce: Hash, now: Time) {
        self.nonces.relay_nonce(nonce, now.monotonic_us);
    }

    pub fn take_nonce_receipt(&mut self) -> Option<(Hash, NonceReceipt)> {
        self.nonces.relay.take_receipt()
    }

    /// Whether the follower has stopped at the start of an epoch that lists [`FollowerSetup::own_id`], with all synced.
    pub fn has_joined(&self) -> bool {
        self.replica.is_joining && self.replica.is_synced()
    }

    /// `None` if the follower is ready.
    pub fn get_not_ready_reason(&self) -> Option<NotReadyReason> {
        self.not_ready_reason
    }

    /// Whether the follower is ready by a nonce of its own. No later epoch had then begun when that was issued.
    pub fn is_ready_by_own_nonce(&self) -> bool {
        let fresh_until_us = self.nonces.fresh_at_us.map(|time_us| time_us + self.get_lifetime_us());
        self.not_ready_reason.is_none() && fresh_until_us == Some(self.ready_until_us)
    }

    pub fn get_saved_height(&self) -> Height {
        self.replica.get_saved_height()
    }

    /// The monotonic time at which the follower stops being ready unless a later block is saved.
    pub fn get_ready_until_us(&self) -> u64 {
        self.ready_until_us
    }

    /// See [`Health::max_clock_lag_ms`](tiercert_types::Health::max_clock_lag_ms).
    pub fn compute_max_clock_lag_ms(&self, now: Time) -> u64 {
        let compute_lag_ms =
            |(issued_at_us, slot_time_ms)| now.compute_max_lag_ms(slot_time_ms, issued_at_us);
        self.nonces.latest_covered.map_or(0, compute_lag_ms)
    }

    /// The latest epoch that the follower has entered.
    pub fn get_epoch_info(&self) -> &Arc<EpochInfo> {
        self.replica.get_epoch_info()
    }

    /// The earliest epoch with a final block that covers a nonce of this process. No later epoch had begun when the
    /// process started, so no earlier process with the same keys has voted in one.
    pub fn get_first_covered_epoch(&self) -> Option<Epoch> {
        self.nonces.first_covered_epoch
    }

    pub fn get_statistics(&self) -> &FollowerStatistics {
        &self.statistics
    }
}

#[cfg(test)]
mod tests {
    use tiercert_crypto::testing::TestChain;

    use super::*;

    #[test]
    fn inherited_readiness_ends_by_the_bound_of_the_present_epoch() {
        let genesis = TestChain::new(4, 1).genesis;
        let lifetime_us = get_saved_lifetime_us(genesis.block_interval_ms, &genesis.parameters);
        let setup = FollowerSetup {
            genesis,
            epoch_start: None,
            tip: None,
            saved: None,
            transaction_index: Arc::default(),
            upstream_count: 1,
            last_sync_id: 0,
            own_id: None,
            nonce_secret: [0; 32],
        };
        let (issued_at_us, previous_lifetime_us) = (1_000_000, 80_000_000);
        let mut follower = Follower::new(setup, Time { monotonic_us: issued_at_us, wall_us: 0 }).unwrap();
        let until_us = issued_at_us + previous_lifetime_us;
        follower.inherit_readiness(ReadinessBound { until_us, lifetime_us: previous_lifetime_us });
        let readiness = [lifetime_us - 1, lifetime_us].map(|age_us| {
            follower.advance(Time { monotonic_us: issued_at_us + age_us, wall_us: 0 });
            follower.get_not_ready_reason().is_none()
        });
        assert_eq!(readiness, [true, false]);
    }
}
