//! The one place that decides whether a validator is ready, and why not.
//!
//! A ready validator presents its heights as the latest ones, and the absence of a transaction as a fact. New
//! certificates do not show that: a peer can deliver old ones late. So each level must have advanced recently, and its
//! block's slot must be recent in the cluster's time. Round trips on the monotonic clock bound that time. The slot
//! must also be recent on the wall clock, so a wrong wall clock can only cause refusals.

use std::sync::Arc;

use tiercert_types::{Bitmap, Health, Height, NotReadyReason, ValidatorIndex, development::Statistics};

use crate::{
    chain::Chain,
    config::Config,
    overlay::context::Context,
    recovery::PeerQueries,
    time::{Time, Timers},
    timeouts::Timeouts,
};

/// Proofs that arrive within this time may come from one answer.
const BURST_US: u64 = 100_000;
/// The most by which a final block's slot may be ahead of the wall clock.
const MAX_CLOCK_LAG_US: i64 = 1_000_000;
/// The part of the cluster's lead that is ignored, since the bound includes a request's delay. The promised
/// staleness exceeds `freshness_us` by more.
const IGNORED_LEAD_US: i64 = 150_000;

/// Estimates when a quorum was last reachable, from the arrival times of the proofs of new views.
///
/// A proof that is pulled late may be older than a partition. It shows only that a quorum existed after the
/// previous view, so it counts at most the expected duration of a view past the arrival of that one's proof.
#[derive(Default)]
struct QuorumEstimate {
    last_burst_us: Option<u64>,
    expires_at_us: u64,
    /// When proofs began to arrive again after a silence. Only a block of that slot shows a present quorum.
    resumed_at_us: u64,
}

impl QuorumEstimate {
    fn get_silence_us(&self, timeouts: &Timeouts) -> u64 {
        self.last_burst_us.map_or(0, |burst_us| burst_us + timeouts.quorum_us)
    }

    fn record_proof(&mut self, may_be_slow: bool, now_us: u64, timeouts: &Timeouts) {
        if now_us >= self.get_silence_us(timeouts) {
            self.resumed_at_us = now_us;
        }
        let last_burst_us = *self.last_burst_us.get_or_insert(now_us);
        if now_us >= last_burst_us + BURST_US {
            let view_us =
                timeouts.block_interval_us + if may_be_slow { 2 * timeouts.get_stretch_us() } else { 0 };
            self.last_burst_us = Some(now_us);
            self.expires_at_us = now_us.min(last_burst_us + view_us.max(2 * BURST_US)) + timeouts.quorum_us;
        }
    }
}

/// When a level last advanced.
#[derive(Clone, Copy)]
struct LevelProgress {
    height: Height,
    /// `None` for the height that was read from the log.
    advanced_at_us: Option<u64>,
}

pub struct Readiness {
    config: Arc<Config>,
    quorum: QuorumEstimate,
    /// Of the preliminary and the saved level.
    levels: [LevelProgress; 2],
    /// The age of the preliminary block's slot when it was delivered.
    delivery_age_us: i64,
    /// Since when only the wall clock has kept the validator from being ready.
    outdated_since_us: Option<u64>,
    needs_clock_bound: bool,
    up_validators: Bitmap,
    health: Health,
    ready_until_us: u64,
    /// `None` before the first quorum.
    has_quorum: Option<bool>,
    quorum_loss_count: u64,
    quorum_recovery_count: u64,
}

/// The `serial` baseline falls behind without bound, so only its preliminary level counts.
fn get_heights(chain: &Chain) -> [Height; 2] {
    let preliminary_height = chain.get_preliminary_height();
    [
        preliminary_height,
        if chain.get_windows().has_backpressure() { chain.get_saved_height() } else { preliminary_height },
    ]
}

impl Readiness {
    pub fn new(config: Arc<Config>, chain: &Chain) -> Self {
        Self {
            quorum: QuorumEstimate::default(),
            levels: get_heights(chain).map(|height| LevelProgress { height, advanced_at_us: None }),
            delivery_age_us: 0,
            outdated_since_us: None,
            needs_clock_bound: false,
            up_validators: Bitmap::default(),
            health: Health { not_ready_reason: Some(NotReadyReason::Recovering), ..Health::default() },
            ready_until_us: 0,
            has_quorum: None,
            quorum_loss_count: 0,
            quorum_recovery_count: 0,
            config,
        }
    }

    pub fn get_health(&self) -> &Health {
        &self.health
    }

    /// The monotonic time at which the validator stops being ready unless a certificate arrives.
    pub fn get_ready_until_us(&self) -> u64 {
        self.ready_until_us
    }

    /// Notes the proof of a new view. Only a prepare proof from a peer, `may_be_slow`, shows that views take long
    /// because hosts are overloaded: a validator that cannot send still forms a proof of its own after a partition.
    pub fn record_proof(&mut self, may_be_slow: bool, context: &Context) {
        self.quorum.record_proof(may_be_slow, context.now.monotonic_us, &context.timeouts);
    }

    /// The monotonic time until which the last new proof counts as recent, however old that proof is.
    pub fn get_progress_expiry_us(&self, context: &Context) -> u64 {
        self.quorum.get_silence_us(&context.timeouts)
    }

    /// Whether only the bound on the cluster's time keeps the validator from being ready.
    pub fn needs_clock_bound(&self) -> bool {
        self.needs_clock_bound
    }

    pub fn update(
        &mut self,
        is_voting: bool,
        queries: &PeerQueries,
        chain: &Chain,
        context: &Context,
        timers: &mut Timers,
    ) {
        let root_time_ms = self.config.slots.get_time_ms(chain.get_tree().get_root().header.slot);
        for (index, height) in get_heights(chain).into_iter().enumerate() {
            if height > self.levels[index].height {
                self.levels[index] = LevelProgress { height, advanced_at_us: Some(timers.now.monotonic_us) };
                if index == 0 {
                    self.delivery_age_us = timers.now.get_age_us(root_time_ms);
                }
            }
        }
        let lead_us = queries.get_clock_lead_us(timers.now);
        let reason = self.find_reason(is_voting, lead_us, chain, &context.timeouts, timers);
        self.update_up_validators(reason, queries.get_responsive_peers(), chain, context);
        self.health.is_voting = is_voting;
        self.health.clock_error_ms = match reason {
            Some(NotReadyReason::WrongClock) => {
                self.delivery_age_us.min(timers.now.get_age_us(root_time_ms)) / 1000
            }
            _ => 0,
        };
        if std::mem::replace(&mut self.health.not_ready_reason, reason) != reason {
            self.report_change();
        }
    }

    /// `lead_us` is the most by which the cluster's time is ahead of the wall clock, if that is known.
    fn find_reason(
        &mut self,
        is_voting: bool,
        lead_us: Option<i64>,
        chain: &Chain,
        timeouts: &Timeouts,
        timers: &mut Timers,
    ) -> Option<NotReadyReason> {
        let (now, slots, tree) = (timers.now, self.config.slots, chain.get_tree());
        let root_age_us = now.get_age_us(slots.get_time_ms(tree.get_root().header.slot));
        let max_lag = (2_000 / slots.interval_ms).max(4);
        let is_behind =
            tree.get_final_height().max(chain.get_highest_full()) > tree.get_root_height() + max_lag;
        let resumed_age_us =
            (now.monotonic_us - self.quorum.resumed_at_us + timeouts.block_interval_us) as i64;
        let advance_expiry_us = self
            .levels
            .iter()
            .map(|level| level.advanced_at_us.map_or(0, |at_us| at_us + timeouts.freshness_us));
        let advance_expiry_us = advance_expiry_us.min().unwrap_or(0);
        let slot_expiry_us = self.get_slot_expiry_us(chain, timeouts, now);
        let bounded_expiry_us = lead_us
            .map_or(0, |lead_us| slot_expiry_us.saturating_sub((lead_us - IGNORED_LEAD_US).max(0) as u64));
        self.ready_until_us = self.quorum.expires_at_us.min(advance_expiry_us).min(bounded_expiry_us);
        self.needs_clock_bound = false;
        let outdated_since_us = self.outdated_since_us.take();

        Some(if tree.get_highest_view().0 == 0 && !timers.poll(now.to_monotonic_us(slots.origin_ms)) {
            NotReadyReason::BeforeGenesis
        } else if is_behind {
            NotReadyReason::CatchingUp
        } else if !is_voting {
            NotReadyReason::Recovering
        } else if !chain.damage.is_index_complete() {
            NotReadyReason::DamagedBlocks
        } else if self.delivery_age_us.min(root_age_us) < -MAX_CLOCK_LAG_US {
            NotReadyReason::WrongClock
        } else if timers.poll(self.quorum.expires_at_us) {
            NotReadyReason::NoQuorum
        } else if timers.poll(advance_expiry_us) {
            NotReadyReason::FinalityStalled
        } else if root_age_us >= resumed_age_us || timers.poll(slot_expiry_us) {
            // Old blocks that a peer passes on soon run out. Those that keep coming show a clock that is ahead.
            let since_us = *self.outdated_since_us.insert(outdated_since_us.unwrap_or(now.monotonic_us));
            if timers.poll(since_us + timeouts.freshness_us) {
                NotReadyReason::WrongClock
            } else {
                NotReadyReason::FinalityStalled
            }
        } else if timers.poll(bounded_expiry_us) {
            self.needs_clock_bound = true;
            NotReadyReason::FinalityStalled
        } else {
            return None;
        })
    }

    /// The monotonic time until which the slots of the latest preliminary and saved block are recent.
    fn get_slot_expiry_us(&self, chain: &Chain, timeouts: &Timeouts, now: Time) -> u64 {
        let get_expiry_us = |level: &LevelProgress, lifetime_us: u64| {
            let header = chain.get_delivered_header(level.height);
            header.map_or(0, |header| {
                now.to_monotonic_us(self.config.slots.get_time_ms(header.slot) + lifetime_us / 1000)
            })
        };
        let [preliminary, saved] = &self.levels;
        get_expiry_us(preliminary, timeouts.freshness_us)
            .min(get_expiry_us(saved, timeouts.freshness_us + timeouts.view_us))
    }

    /// Blocks report who votes. Without a quorum they are outdated, and the transport and the query know better.
    fn update_up_validators(
        &mut self,
        reason: Option<NotReadyReason>,
        responsive_peers: Option<&Bitmap>,
        chain: &Chain,
        context: &Context,
    ) {
        let mut up_validators =
            responsive_peers.cloned().unwrap_or_else(|| chain.get_latest().metadata.get_active());
        if matches!(reason, Some(NotReadyReason::NoQuorum | NotReadyReason::Recovering))
            && responsive_peers.is_none()
        {
            up_validators.subtract(context.failures.get_unreachable());
        }
        up_validators.insert(self.config.index);
        if up_validators != self.up_validators {
            let validators = ValidatorIndex::iter_all(self.config.validator_count);
            self.health.down_validators =
                validators.filter(|&validator| !up_validators.contains(validator)).collect();
            self.health.quorum_margin = up_validators.count() as i64 - self.config.threshold as i64;
            self.up_validators = up_validators;
            let is_confirmed = responsive_peers.is_some() || reason == Some(NotReadyReason::NoQuorum);
            if is_confirmed && self.health.quorum_margin < 0 {
                let Health { down_validators, quorum_margin, .. } = &self.health;
                tracing::warn!(quorum_margin, ?down_validators, "too few validators answer for a quorum");
            }
        }
    }

    fn report_change(&mut self) {
        let Health { not_ready_reason, quorum_margin, clock_error_ms, .. } = self.health;
        match not_ready_reason {
            None if self.has_quorum.replace(true) == Some(false) => {
                self.quorum_recovery_count += 1;
                tracing::info!(quorum_margin, "the quorum has returned: the validator is ready");
            }
            None => tracing::info!(quorum_margin, "the validator is ready"),
            Some(NotReadyReason::NoQuorum) if self.has_quorum == Some(true) => {
                (self.has_quorum, self.quorum_loss_count) = (Some(false), self.quorum_loss_count + 1);
                tracing::warn!(threshold = self.config.threshold, "the quorum is lost: requests are refused");
            }
            Some(reason @ NotReadyReason::BeforeGenesis) => {
                tracing::info!(genesis_time_ms = self.config.slots.origin_ms, "{reason}")
            }
            Some(reason @ NotReadyReason::WrongClock) => tracing::warn!(clock_error_ms, "{reason}"),
            Some(reason) if self.has_quorum == Some(true) => tracing::warn!("{reason}"),
            Some(reason) => tracing::info!("{reason}"),
        }
    }

    pub fn fill_statistics(&self, statistics: &mut Statistics) {
        (statistics.quorum_losses, statistics.quorum_recoveries) =
            (self.quorum_loss_count, self.quorum_recovery_count);
    }
}
