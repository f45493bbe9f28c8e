//! Reads the clock of one witness after another, and measures the round trip.

use std::collections::VecDeque;

use tiercert_types::{Hash, ValidatorIndex, View};

use super::{tree::allows_any_flat_origin, witnesses::list_witnesses};
use crate::{
    config::Config,
    message::Message,
    nonce::NonceKey,
    overlay::{backoff::Backoff, context::Context, outbox::Outbox},
};

/// The number of peers that each attempt asks. The first four reach a running one even if a third have just failed.
const FAN_OUTS: [usize; 5] = [1, 2, 4, 4, 1];
/// One in this many attempts also asks a peer that need not be a witness, since all of those may be down.
const OUTSIDER_PERIOD: u32 = 8;
/// The timeout follows the median of this many round trips.
const SAMPLE_COUNT: usize = 3;
/// A new ping waits for this many new views, so that slow views cause no more pings for each block.
const INTERVAL_VIEW_COUNT: u64 = 3;
/// On a slow host it waits up to this many times as long, which makes up for the surveys that each block then costs.
const MAX_INTERVAL_FACTOR: u64 = 4;
/// After this many new views, a long measured round trip may be outdated, and a ping is repeated.
const REPEAT_VIEW_COUNT: u64 = 4;

pub struct Pings {
    key: NonceKey,
    witnesses: Vec<ValidatorIndex>,
    /// The number of requests so far, which selects the next recipient.
    request_count: usize,
    /// The peer that gave the latest reading.
    responder: Option<ValidatorIndex>,
    /// Only the first response to the requests since this time counts.
    answered_at_us: u64,
    backoff: Backoff,
    /// Whether the present attempt has had a response that could not be used.
    has_rejection: bool,
    /// The view of the last request.
    view: View,
    /// The latest first.
    round_trips_us: VecDeque<u64>,
    round_trip_us: Option<u64>,
}

impl Pings {
    pub fn new(config: &Config, key: NonceKey) -> Self {
        Self {
            key,
            witnesses: list_witnesses(config),
            request_count: 0,
            responder: None,
            answered_at_us: 0,
            backoff: Backoff::default(),
            has_rejection: false,
            view: View::ZERO,
            round_trips_us: VecDeque::new(),
            round_trip_us: None,
        }
    }

    /// Whether a round trip was measured without a handshake.
    pub fn has_measurement(&self) -> bool {
        self.witnesses.is_empty() || self.round_trips_us.len() > 1
    }

    /// Whether the present ping has gone to a dozen witnesses.
    pub fn has_asked_many(&self) -> bool {
        self.backoff.get_attempt_count() as usize >= FAN_OUTS.len()
    }

    /// The timeout for a round trip within the shard: 120 ms if that takes 40 ms. Without any response, a round trip
    /// takes at least as long as this process has run.
    pub fn get_timeout_us(&self, context: &Context) -> u64 {
        3 * self.round_trip_us.unwrap_or(context.now.monotonic_us).max(context.timeouts.local_us)
    }

    /// Notes an implausible response. Its round trip is over, so the next witness is asked without waiting for another.
    pub fn record_rejection(&mut self) {
        self.has_rejection = true;
    }

    /// Returns the time of the request with `nonce`, if a response to it is awaited.
    pub fn get_request_time_us(&self, nonce: &Hash) -> Option<u64> {
        self.key.get_issue_time_us(nonce).filter(|&time_us| time_us >= self.answered_at_us)
    }

    pub fn handle_response(&mut self, sender: ValidatorIndex, asked_at_us: u64, context: &Context) {
        let (config, now_us) = (&context.config, context.now.monotonic_us);
        let is_remote = !config.is_region_member(sender);
        let distance_us = if is_remote { 2 * context.timeouts.delay_us } else { 0 };
        self.round_trips_us.truncate(SAMPLE_COUNT - 1);
        self.round_trips_us.push_front((now_us - asked_at_us).saturating_sub(distance_us));
        let mut sorted_us = Vec::from(self.round_trips_us.clone());
        sorted_us.sort_unstable();
        self.round_trip_us = Some(sorted_us[(sorted_us.len() - 1) / 2]);
        (self.responder, self.answered_at_us, self.has_rejection) = (Some(sender), now_us + 1, false);
        // The first round trip includes a handshake, so the second follows at once.
        let interval_us = if self.round_trips_us.len() == 1 { 0 } else { context.timeouts.freshness_us / 2 };
        self.backoff = Backoff::starting_at(asked_at_us + interval_us);
    }

    /// A new ping waits for `view` to advance, unless it `is_urgent`.
    pub fn poll(&mut self, view: View, is_urgent: bool, context: &Context, outbox: &mut Outbox) {
        let view_count = INTERVAL_VIEW_COUNT * context.timeouts.get_slowdown().min(MAX_INTERVAL_FACTOR);
        let is_idle = self.backoff.get_attempt_count() == 0 && view < self.view + view_count && !is_urgent;
        if self.witnesses.is_empty() || is_idle {
            return;
        }
        let (config, timeouts) = (&context.config, &context.timeouts);
        let timeout_us = match self.round_trip_us {
            Some(round_trip_us) => {
                let min_us = if self.has_rejection { 0 } else { 2 * round_trip_us };
                self.get_timeout_us(context).min(timeouts.freshness_us / 4).max(min_us)
            }
            None => timeouts.hedge_us,
        };
        if timeout_us > timeouts.freshness_us && view >= self.view + REPEAT_VIEW_COUNT {
            self.backoff.reschedule(0);
        }
        let Some(attempt) = self.backoff.poll(timeout_us, &mut outbox.timers) else { return };
        (self.view, self.has_rejection) = (view, false);
        let (member_count, roles) = (config.get_shard_members().len() - 1, context.get_current_roles());
        // The shard is connected already. A peer outside it is asked again as long as it responds first.
        let mut candidates = self.witnesses[..member_count].to_vec();
        candidates.retain(|&member| roles.active.contains(member));
        if attempt > 1 || candidates.is_empty() {
            candidates.clone_from(&self.witnesses);
        }
        let fan_out = FAN_OUTS[(attempt as usize).min(FAN_OUTS.len() - 1)];
        let start = self.request_count % candidates.len();
        let mut recipients = Vec::from_iter(candidates.iter().copied().cycle().skip(start).take(fan_out));
        self.request_count += fan_out;
        let is_kept = |&peer: &ValidatorIndex| !self.has_measurement() || !config.is_shard_member(peer);
        recipients.extend(self.responder.filter(|_| attempt == 0).filter(is_kept));
        if attempt % OUTSIDER_PERIOD == OUTSIDER_PERIOD / 2 {
            let position = config.index.as_usize() + self.request_count / OUTSIDER_PERIOD as usize;
            recipients.push(config.topology.proposer_order[position % config.validator_count]);
            // A starter needs one response before it can request a survey.
            if !self.has_measurement() && allows_any_flat_origin(config) {
                let peers = ValidatorIndex::iter_all(config.validator_count);
                recipients.extend(peers.filter(|peer| !self.witnesses.contains(peer)));
            }
        }
        recipients.retain(|&recipient| recipient != config.index);
        outbox.send(
            recipients,
            Message::ClockRequest { nonce: self.key.issue_nonce(context.now.monotonic_us) },
        );
    }
}
