//! Tests, once in each survey period, whether this validator reaches enough peers to count in the quorum margin.
//!
//! In a small set it must reach a quorum directly. Any two quorums share more than f validators, so no f failures
//! separate two validators that count. In a large set it must reach most of a random sample of the active validators.
//!
//! Votes are not relayed along arbitrary paths, so progress is certain only while one validator reaches a quorum directly.
//! In a small set, each reply therefore names the peers that its sender does not reach, which limits the margin. In a
//! large set, the [`Sweep`] counts them.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::IteratorRandom;
use tiercert_types::{Bitmap, ValidatorIndex};

use super::{
    context::Context,
    failures::Failure,
    outbox::Outbox,
    sweep::{Sweep, compute_margin_reduction},
};
use crate::message::Message;

/// With more peers, a round tests a sample of this size.
const SAMPLE_SIZE: usize = 15;
const ATTEMPT_COUNT: u64 = 2;
/// Between the rounds of consecutive validators, so that their handshakes do not coincide.
const STAGGER_US: u64 = 5_000;
/// A peer that misses this many consecutive rounds is reported as unreached.
const UNREACHED_ROUND_COUNT: u32 = 2;

fn is_sampled(context: &Context) -> bool {
    context.config.topology.rule_size > SAMPLE_SIZE + 1
}

/// A sampled peer in another region usually takes a handshake too.
fn is_reply_timely(peer: ValidatorIndex, sent_at_us: u64, context: &Context) -> bool {
    let needs_handshake = is_sampled(context) && !context.config.is_region_member(peer);
    let min_timeout_us = if needs_handshake { context.timeouts.connect_us } else { 0 };
    context.now.monotonic_us.saturating_sub(sent_at_us)
        <= context.timeouts.get_max_round_trip_us().max(min_timeout_us)
}

/// Whether this round trip, with that between two regions added, would be timely: at most 533 ms. A delay of this
/// validator's own messages prolongs every round trip, so one such reply rules it out.
fn is_reply_quick(sent_at_us: u64, context: &Context) -> bool {
    let timeouts = &context.timeouts;
    // The nearest running peer may be in the farthest region.
    let max_us = (timeouts.get_max_round_trip_us() - 2 * timeouts.delay_us).max(3 * timeouts.delay_us);
    context.now.monotonic_us.saturating_sub(sent_at_us) <= max_us
}

/// What is known of one peer in a small set.
#[derive(Default)]
struct Peer {
    /// When this process last had a message from it, which takes a handshake in both directions.
    heard_at_us: Option<u64>,
    missed_round_count: u32,
    /// From its latest reply.
    unreached_peers: Option<BTreeSet<ValidatorIndex>>,
    /// Until this time the replies of others may precede its start or its return, so its own shows their links to it.
    returned_until_us: u64,
}

struct Round {
    term: u64,
    started_at_us: u64,
    /// The peers of the sample that have not replied.
    missing: BTreeSet<ValidatorIndex>,
    /// The number of further replies that this validator needs.
    required_count: usize,
    /// In a large set, until a reply is quick. The allowance for a handshake would otherwise hide slow messages.
    needs_quick_reply: bool,
    /// The peers that have replied in time meanwhile. Another probe of them takes no handshake.
    connected_peers: Vec<ValidatorIndex>,
    /// In a large set, the first attempt goes to this peer alone, and its reply confirms the last round.
    first_peer: Option<ValidatorIndex>,
    attempt_count: u64,
    retry_at_us: u64,
}

impl Round {
    fn is_passed(&self) -> bool {
        self.required_count == 0 && !self.needs_quick_reply
    }

    fn list_recipients(&self, context: &Context) -> BTreeSet<ValidatorIndex> {
        let mut recipients = self.missing.clone();
        recipients
            .retain(|&peer| self.required_count > 0 && self.first_peer.is_none_or(|first| first == peer));
        if self.needs_quick_reply && self.attempt_count > 1 {
            let (config, roles) = (&context.config, context.get_current_roles());
            let members = config.get_shard_members().iter().copied();
            let members = members.filter(|&member| member != config.index && roles.active.contains(member));
            recipients.extend(members.choose(&mut context.create_rng(0)));
            recipients.extend(&self.connected_peers);
        }
        recipients
    }
}

#[derive(Default)]
pub struct Links {
    round: Option<Round>,
    is_isolated: bool,
    peers: BTreeMap<ValidatorIndex, Peer>,
    pub sweep: Sweep,
}

impl Links {
    /// Whether too few peers replied in time in the last round.
    pub fn is_isolated(&self) -> bool {
        self.is_isolated
    }

    pub fn record_message(&mut self, sender: ValidatorIndex, context: &Context) {
        if !is_sampled(context) {
            self.peers.entry(sender).or_default().heard_at_us = Some(context.now.monotonic_us);
        }
    }

    fn is_reached(&self, index: ValidatorIndex, context: &Context) -> bool {
        let is_reached =
            |peer: &Peer| peer.heard_at_us.is_some() && peer.missed_round_count < UNREACHED_ROUND_COUNT;
        index == context.config.index || self.peers.get(&index).is_some_and(is_reached)
    }

    pub fn list_unreached_peers(&self, context: &Context) -> Vec<ValidatorIndex> {
        let validator_count = if is_sampled(context) { 0 } else { context.config.validator_count };
        ValidatorIndex::iter_all(validator_count).filter(|&index| !self.is_reached(index, context)).collect()
    }

    /// The count that this validator signs in a survey, which is 0 in a small set. See [`Sweep::count_unreached_peers`].
    pub fn count_unreached_peers(&self, voters: &Bitmap, context: &Context) -> Option<usize> {
        if is_sampled(context) { self.sweep.count_unreached_peers(voters) } else { Some(0) }
    }

    /// The peers that `reporter` does not reach. The reply of an unreached peer is outdated.
    fn get_report(&self, reporter: ValidatorIndex, context: &Context) -> Option<&BTreeSet<ValidatorIndex>> {
        self.peers.get(&reporter)?.unreached_peers.as_ref().filter(|_| self.is_reached(reporter, context))
    }

    /// The number of `up_validators` that `validator` is not known to reach.
    fn count_lost_peers(
        &self,
        validator: ValidatorIndex,
        up_validators: &Bitmap,
        context: &Context,
    ) -> usize {
        if validator == context.config.index {
            return up_validators.iter_validators().filter(|&peer| !self.is_reached(peer, context)).count();
        }
        let Some(unreached) = self.get_report(validator, context) else { return up_validators.count() };
        let has_returned = |peer| {
            self.peers.get(&peer).is_some_and(|state| context.now.monotonic_us < state.returned_until_us)
                && self.get_report(peer, context).is_some_and(|report| !report.contains(&validator))
        };
        unreached.iter().filter(|&&peer| up_validators.contains(peer) && !has_returned(peer)).count()
    }

    /// Returns the most failures among `up_validators` after which one of them still reaches t of them, itself included.
    /// In a large set t of the remaining ones must, since any of them can hold a role.
    /// That is at least 0, since other links may suffice for the present quorum. `unreached_counts` come from the surveys
    /// of a large set, and omit the validators that reach all.
    pub fn compute_max_margin(
        &self,
        up_validators: &Bitmap,
        unreached_counts: impl Iterator<Item = (ValidatorIndex, usize)>,
        context: &Context,
    ) -> i64 {
        let spare_count = up_validators.count() as i64 - context.config.threshold as i64;
        if is_sampled(context) {
            let counts = unreached_counts.filter(|&(validator, _)| up_validators.contains(validator));
            let reduction = compute_margin_reduction(counts.map(|(_, count)| count).collect());
            return (spare_count - reduction as i64).max(0);
        }
        let count_lost_peers = |validator| self.count_lost_peers(validator, up_validators, context);
        let mut lost_counts = Vec::from_iter(up_validators.iter_validators().map(count_lost_peers));
        lost_counts.sort_unstable();
        // The failures may take the validators with the fewest lost peers, and peers that the next one reaches.
        (0..)
            .zip(lost_counts)
            .map(|(rank, lost_count)| (spare_count - lost_count as i64).min(rank))
            .fold(0, i64::max)
    }

    /// A sample begins at `random_peer`, so that it shares a handshake with the sweep.
    fn build_round(&self, term: u64, random_peer: Option<&ValidatorIndex>, context: &Context) -> Round {
        let (config, roles, now_us) =
            (&context.config, context.get_current_roles(), context.now.monotonic_us);
        let is_sampled = is_sampled(context);
        // This order interleaves the regions.
        let mut peers = config.topology.proposer_order.clone();
        let first_index = peers.iter().position(|peer| Some(peer) == random_peer);
        peers.rotate_left(first_index.unwrap_or(0));
        peers.retain(|&peer| peer != config.index && (!is_sampled || roles.active.contains(peer)));
        peers.truncate(SAMPLE_SIZE);
        Round {
            term,
            started_at_us: now_us,
            required_count: if is_sampled { peers.len() / 2 + 1 } else { config.threshold - 1 },
            needs_quick_reply: is_sampled,
            connected_peers: Vec::new(),
            first_peer: peers.first().copied().filter(|_| is_sampled && !self.is_isolated),
            missing: peers.into_iter().collect(),
            attempt_count: 0,
            retry_at_us: now_us,
        }
    }

    /// Takes the reply of `peer` to the probe of `sent_at_us`.
    pub fn handle_reply(
        &mut self,
        peer: ValidatorIndex,
        sent_at_us: u64,
        unreached_peers: Vec<ValidatorIndex>,
        context: &Context,
    ) {
        // An isolated validator may itself be slow, which says nothing about the link.
        if self.is_isolated || is_reply_timely(peer, sent_at_us, context) {
            self.sweep.handle_reply(peer);
        } else {
            self.sweep.handle_late_reply(peer, sent_at_us, context.now.monotonic_us);
        }
        if !is_sampled(context) && peer != context.config.index {
            let state = self.peers.entry(peer).or_default();
            let is_first = state.unreached_peers.replace(unreached_peers.into_iter().collect()).is_none();
            if std::mem::take(&mut state.missed_round_count) > 0 || is_first {
                state.returned_until_us = context.get_deadline_us(2 * context.timeouts.survey_period_us);
            }
        }
        let Some(round) = self.round.as_mut().filter(|round| sent_at_us >= round.started_at_us) else {
            return;
        };
        round.needs_quick_reply &= !is_reply_quick(sent_at_us, context);
        if (round.required_count == 0 || is_reply_timely(peer, sent_at_us, context))
            && round.missing.remove(&peer)
        {
            round.required_count =
                if round.first_peer == Some(peer) { 0 } else { round.required_count.saturating_sub(1) };
            round.connected_peers.push(peer);
        }
        self.is_isolated &= !round.is_passed();
    }

    /// A peer that has sent nothing during a whole round is silent, also in a region from which no other peer answers.
    fn record_missing_peers(&mut self, round: Round, outbox: &mut Outbox) {
        for index in round.missing {
            let peer = self.peers.entry(index).or_default();
            peer.missed_round_count = peer.missed_round_count.saturating_add(1);
            if !round.connected_peers.is_empty() && peer.heard_at_us < Some(round.started_at_us) {
                outbox.report_failure(index, Failure::Silent);
            }
        }
    }

    /// See [`Sweep::begin_round`] for `get_signed_time_us`.
    pub fn poll(
        &mut self,
        get_signed_time_us: impl Fn(ValidatorIndex) -> Option<u64>,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let (timeouts, now_us) = (&context.timeouts, context.now.monotonic_us);
        let period_us = timeouts.survey_period_us;
        // Surveys begin with a term. In a small set, a round ends just before that.
        let lead_us = ATTEMPT_COUNT * timeouts.connect_us + STAGGER_US * u64::from(context.config.index.0);
        let time_us = context.get_cluster_time().wall_us.saturating_add(lead_us);
        let term = time_us / period_us;
        outbox.timers.start(period_us - time_us % period_us);
        if self.round.as_ref().is_none_or(|round| {
            round.term != term
                && (round.is_passed() || round.attempt_count > ATTEMPT_COUNT)
                && outbox.timers.poll(round.started_at_us + timeouts.get_link_round_us())
        }) {
            let peers = if is_sampled(context) {
                self.sweep.begin_round(get_signed_time_us, context)
            } else {
                Vec::new()
            };
            let round = self.build_round(term, peers.first(), context);
            let recipients = peers.into_iter().filter(|&peer| Some(peer) != round.first_peer);
            outbox.send(recipients, Message::Probe { sent_at_us: now_us });
            if let Some(ended) = self.round.replace(round).filter(|_| !is_sampled(context)) {
                self.record_missing_peers(ended, outbox);
            }
        }
        self.sweep.poll(&mut outbox.timers);
        outbox.send(self.sweep.take_late_peers(), Message::Probe { sent_at_us: now_us });
        if let Some(round) = &mut self.round
            && !round.is_passed()
            && round.attempt_count <= ATTEMPT_COUNT
            && outbox.timers.poll(round.retry_at_us)
        {
            round.attempt_count += 1;
            if round.attempt_count > ATTEMPT_COUNT {
                self.is_isolated = true;
                return outbox.timers.wake_at(now_us);
            }
            round.retry_at_us = outbox.timers.start(timeouts.connect_us.max(2 * timeouts.hedge_us));
            round.first_peer.take_if(|_| round.attempt_count > 1);
            outbox.send(round.list_recipients(context), Message::Probe { sent_at_us: now_us });
        }
    }
}
