//! The one place that decides whether a validator is ready, and why not.
//!
//! A ready validator presents its heights as the latest ones, and the absence of a transaction as a fact. New
//! certificates do not show that: a peer can deliver old ones late. Nor do their slots, since any number of clocks can be
//! wrong. So a validator is ready only while its latest blocks cover a recent nonce of its own.

use tiercert_types::{Bitmap, Health, Height, NotReadyReason, ValidatorIndex, development::Statistics};

use crate::{
    chain::Chain,
    freshness::Freshness,
    overlay::{context::Context, links::Links},
    recovery::{ClusterClock, Surveys, VotingAbility},
    time::{DRIFT_DIVISOR, Timers},
};

/// The most by which the wall clock may be behind the chain, and ahead of the cluster's time.
const MAX_CLOCK_LAG_US: i64 = 1_000_000;
const MAX_CLOCK_LEAD_US: i64 = 2_500_000;
/// Of the promised staleness, at least this much is left for the drift of the monotonic clock and the writing of a response.
const STALENESS_MARGIN_US: u64 = 50_000;
/// A margin of 0 is logged again only after it has had other values for this long.
const MARGIN_LOG_INTERVAL_US: u64 = 60_000_000;

pub struct Readiness {
    /// When the proof of a new view last arrived.
    progress_at_us: Option<u64>,
    /// When the first such proof arrived after the quorum was lost.
    resumed_at_us: u64,
    /// The saved height, and when it was reached.
    saved: (Height, u64),
    up_validators: Bitmap,
    health: Health,
    ready_until_us: u64,
    /// What this process has shown before this epoch.
    pub inherited_until_us: u64,
    /// `None` before the first quorum.
    has_quorum: Option<bool>,
    /// Whether a survey of this epoch has had a result. Until then, the margin counts only this validator.
    has_survey: bool,
    /// Whether the margin is 0 only because the latest block shows a quorum that the surveys do not.
    is_margin_raised: bool,
    /// When the quorum margin was last 0.
    zero_margin_at_us: Option<u64>,
    quorum_loss_count: u64,
    quorum_recovery_count: u64,
}

/// The monotonic time until which the preliminary and the saved height are within the promised staleness.
fn get_expiry_us(freshness: &Freshness, saved_at_us: u64, chain: &Chain, context: &Context) -> u64 {
    let timeouts = &context.timeouts;
    let get_level_expiry_us = |height: Height, lifetime_us: u64| {
        let fresh_at_us = freshness.get_fresh_time_us(height, chain).filter(|_| height > Height::ZERO);
        let margin_us = STALENESS_MARGIN_US.max(2 * lifetime_us / DRIFT_DIVISOR as u64);
        fresh_at_us.map_or(0, |time_us| time_us + lifetime_us - margin_us)
    };
    // The `serial` baseline falls behind without bound, so only its preliminary level counts.
    let saved_expiry_us = match chain.get_windows().has_backpressure() {
        true => get_level_expiry_us(
            chain.get_saved_height(),
            timeouts.staleness_us + 8000 * context.config.parameters.max_delay_ms,
        )
        .min(saved_at_us + timeouts.freshness_us),
        false => u64::MAX,
    };
    // The API judges expiry times by the wall clock, whose lead the bounds on the cluster's time can hide.
    let slot_ms = context.config.slots.get_time_ms(chain.get_latest().block.header.slot);
    let max_age_us = timeouts.freshness_us.saturating_add_signed(MAX_CLOCK_LAG_US);
    let clock_expiry_us = context.now.to_monotonic_us(slot_ms.saturating_add(max_age_us / 1000));
    get_level_expiry_us(chain.get_preliminary_height(), timeouts.staleness_us)
        .min(saved_expiry_us)
        .min(clock_expiry_us)
}

impl Readiness {
    pub fn new() -> Self {
        Self {
            progress_at_us: None,
            resumed_at_us: 0,
            saved: (Height::ZERO, 0),
            up_validators: Bitmap::default(),
            health: Health { not_ready_reason: Some(NotReadyReason::Recovering), ..Health::default() },
            ready_until_us: 0,
            inherited_until_us: 0,
            has_quorum: None,
            has_survey: false,
            is_margin_raised: false,
            zero_margin_at_us: None,
            quorum_loss_count: 0,
            quorum_recovery_count: 0,
        }
    }

    pub fn get_health(&self) -> &Health {
        &self.health
    }

    /// The monotonic time at which the validator stops being ready unless a certificate arrives.
    pub fn get_ready_until_us(&self) -> u64 {
        self.ready_until_us
    }

    /// Notes the proof of a new view.
    pub fn record_proof(&mut self, context: &Context) {
        let now_us = context.now.monotonic_us;
        if self.health.not_ready_reason == Some(NotReadyReason::NoQuorum) {
            self.resumed_at_us = now_us;
        }
        self.progress_at_us = Some(now_us);
    }

    /// The monotonic time `timeout_us` after the last new proof, however old that proof is, or 0 without one.
    pub fn get_progress_expiry_us(&self, timeout_us: u64) -> u64 {
        self.progress_at_us.map_or(0, |time_us| time_us + timeout_us)
    }

    pub fn update(
        &mut self,
        (is_voting, ability): (bool, VotingAbility),
        (surveys, freshness, links): (&Surveys, &Freshness, &Links),
        chain: &Chain,
        context: &Context,
        timers: &mut Timers,
    ) {
        let clock = surveys.get_clock();
        if chain.get_saved_height() > self.saved.0 {
            self.saved = (chain.get_saved_height(), context.now.monotonic_us);
        }
        self.ready_until_us = get_expiry_us(freshness, self.saved.1, chain, context)
            .min(self.get_progress_expiry_us(context.timeouts.quorum_us))
            .max(self.inherited_until_us);
        (self.health.is_voting, self.health.clock_error_ms) =
            (is_voting, clock.get_error_us(context.now) / 1000);
        let header = &chain.get_latest().block.header;
        if let Some(fresh_at_us) = freshness.get_fresh_time_us(header.get_height(), chain) {
            let slot_time_ms = context.config.slots.get_time_ms(header.slot);
            self.health.max_clock_lag_ms = context
                .now
                .compute_max_lag_ms(slot_time_ms, fresh_at_us)
                .min(clock.get_max_lag_ms(context.now));
        }
        self.health.is_backlog_full = chain.get_windows().is_backlog_full();
        self.has_survey |= !surveys.get_voters().is_empty();
        let reason = self.find_reason(clock, chain, context, timers);
        self.update_up_validators(reason, (surveys, ability), links, chain, context);
        if reason.is_none()
            && self.health.quorum_margin == 0
            && context.config.get_fault_bound() > 0
            && !links.sweep.is_starting()
            // An epoch begins ready, and before its first survey.
            && !surveys.get_voters().is_empty()
        {
            self.report_zero_margin(context);
        }
        if std::mem::replace(&mut self.health.not_ready_reason, reason) != reason {
            self.report_change(context);
        }
    }

    fn find_reason(
        &self,
        clock: &ClusterClock,
        chain: &Chain,
        context: &Context,
        timers: &mut Timers,
    ) -> Option<NotReadyReason> {
        let (now, slots, tree) = (context.now, context.config.slots, chain.get_tree());
        let max_lag = (2_000 / slots.interval_ms).max(4);
        let is_behind =
            tree.get_final_height().max(chain.get_highest_full()) > tree.get_root_height() + max_lag;
        let is_overdue = timers.poll(self.get_progress_expiry_us(context.timeouts.get_overdue_us()));
        // That proof may be older than the loss, so only a block of its time shows that the quorum has returned.
        let has_returned = now.to_monotonic_us(slots.get_time_ms(tree.get_latest_block().header.slot + 1))
            >= self.resumed_at_us;
        // The lag behind the chain varies with the latency of each block.
        let is_still_behind = self.health.not_ready_reason == Some(NotReadyReason::WrongClock)
            && clock.get_error_us(now) < -MAX_CLOCK_LAG_US;
        Some(if tree.get_highest_view().0 == 0 && !timers.poll(now.to_monotonic_us(slots.origin_ms)) {
            NotReadyReason::BeforeGenesis
        } else if is_behind {
            NotReadyReason::CatchingUp
        } else if !self.health.is_voting {
            NotReadyReason::Recovering
        } else if !chain.damage.is_index_complete() {
            NotReadyReason::DamagedBlocks
        } else if is_still_behind
            || clock.get_min_lag_us(now) > MAX_CLOCK_LAG_US
            || clock.get_error_us(now) > MAX_CLOCK_LEAD_US
        {
            NotReadyReason::WrongClock
        } else if is_overdue && self.health.not_ready_reason == Some(NotReadyReason::NoQuorum) {
            // A response to a ping does not show that the quorum has returned.
            NotReadyReason::NoQuorum
        } else if has_returned && !timers.poll(self.ready_until_us) {
            return None;
        } else if is_overdue {
            NotReadyReason::NoQuorum
        } else {
            NotReadyReason::FinalityStalled
        })
    }

    /// `ability` is for this validator what `surveys` show of the others.
    fn update_up_validators(
        &mut self,
        reason: Option<NotReadyReason>,
        (surveys, ability): (&Surveys, VotingAbility),
        links: &Links,
        chain: &Chain,
        context: &Context,
    ) {
        let voters = surveys.get_voters();
        let (config, tree, mut up_validators) = (&context.config, chain.get_tree(), voters.clone());
        if ability != VotingAbility::Nothing {
            up_validators.insert(config.index)
        } else {
            up_validators.remove(config.index)
        };
        let mut margin = up_validators.count() as i64 - config.threshold as i64;
        margin =
            margin.min(links.compute_max_margin(&up_validators, surveys.iter_unreached_counts(), context));
        // The latest block of a ready validator shows a quorum, even if the surveys have omitted some of it.
        self.is_margin_raised = margin < 0 && reason.is_none();
        if self.is_margin_raised {
            let proof = tree.get_prepare_proof(tree.get_latest_block().header.get_view()).cloned();
            if let Some(votes) = proof.or_else(|| chain.iter_preliminary().next_back()) {
                up_validators.union_with(&votes.aggregate.signers);
            }
            margin = 0;
        }
        // Results need t applications. Without them, finality continues and submissions are refused.
        let without_application = surveys.get_voters_without_application();
        if !without_application.is_empty() || ability == VotingAbility::BlocksOnly {
            up_validators.subtract(without_application);
            match ability {
                VotingAbility::Everything => up_validators.insert(config.index),
                _ => up_validators.remove(config.index),
            };
            margin = margin.min(up_validators.count() as i64 - config.threshold as i64);
        }
        if (&up_validators, margin) != (&self.up_validators, self.health.quorum_margin) {
            let validators = ValidatorIndex::iter_all(config.validator_count);
            self.health.down_validators =
                validators.filter(|&validator| !up_validators.contains(validator)).collect();
            (self.up_validators, self.health.quorum_margin) = (up_validators, margin);
            if margin < 0 && (!voters.is_empty() || self.has_survey && self.has_quorum.is_some()) {
                let Health { down_validators, quorum_margin, .. } = &self.health;
                tracing::warn!(quorum_margin, ?down_validators, "too few validators answer for a quorum");
            }
        }
    }

    fn report_zero_margin(&mut self, context: &Context) {
        let now_us = context.now.monotonic_us;
        if self
            .zero_margin_at_us
            .replace(now_us)
            .is_none_or(|time_us| time_us + MARGIN_LOG_INTERVAL_US <= now_us)
        {
            let down_validators = &self.health.down_validators;
            let explanation = if self.up_validators.count() <= context.config.threshold {
                "one more failure stops finality"
            } else if self.is_margin_raised {
                "fewer than t validators have answered the latest surveys, although blocks become final"
            } else {
                "links between running validators are down or slow, so one more failure can stop finality"
            };
            tracing::warn!(?down_validators, "the quorum margin is 0: {explanation}");
        }
    }

    fn report_change(&mut self, context: &Context) {
        let Health { not_ready_reason, quorum_margin, clock_error_ms, .. } = self.health;
        let quorum_margin = self.has_survey.then_some(quorum_margin);
        match not_ready_reason {
            None if self.has_quorum.replace(true) == Some(false) => {
                self.quorum_recovery_count += 1;
                tracing::info!(quorum_margin, "the quorum has returned: the validator is ready");
            }
            None => tracing::info!(quorum_margin, "the validator is ready"),
            Some(NotReadyReason::NoQuorum) if self.has_quorum == Some(true) => {
                (self.has_quorum, self.quorum_loss_count) = (Some(false), self.quorum_loss_count + 1);
                tracing::warn!(
                    threshold = context.config.threshold,
                    "the quorum is lost: requests are refused"
                );
            }
            Some(reason @ NotReadyReason::BeforeGenesis) => {
                tracing::info!(genesis_time_ms = context.config.slots.origin_ms, "{reason}")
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
