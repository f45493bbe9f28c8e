//! Gathers the answers that the restart rule needs, and decides when the cluster counts as stalled.
//!
//! Without a quorum, no block reports who is voting. The same query then finds the validators that are down. Its
//! answers also bound the cluster's time.

mod answers;
mod clock;
mod delegate;
mod query;
mod responder;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiercert_consensus::{Phase, Recovery, RecoveryEvent};
use tiercert_types::{Bitmap, ValidatorIndex, View};

pub use self::responder::Responder;
use self::{clock::ClusterClock, delegate::compute_challenge, query::Query};
use crate::{
    config::Config,
    keys::Verifier,
    message::{Answer, Attestation, Condition},
    overlay::{context::Context, outbox::Outbox},
    time::{Time, Timers},
};

/// How often the answers are evaluated.
const SCAN_INTERVAL_US: u64 = 25_000;
/// After this many quorum timeouts with t-1 answers, a running cluster counts as stalled: a peer that votes and
/// never answers would otherwise keep this validator out for good.
const FIRST_PATH_TIMEOUT_COUNT: u64 = 5;
/// What each validator adds to the period of the probes, which bounds their share of the CPU.
const PROBE_US_PER_VALIDATOR: u64 = 5_000;

/// What the query serves.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    BothPaths,
    SecondPath,
    Probe,
    Clock,
}

/// What the rest of the validator knows of the cluster.
#[derive(Clone, Copy)]
pub struct ClusterStatus {
    pub highest_view: View,
    /// Whether the proof of a new view arrived within the quorum timeout.
    pub has_recent_progress: bool,
    /// Whether the genesis time has passed.
    pub has_started: bool,
    /// Whether only the bound on the cluster's time keeps the validator from being ready.
    pub needs_clock_bound: bool,
}

struct ActiveQuery {
    purpose: Purpose,
    query: Query,
    /// The end of the present period of the probe.
    period_end_us: u64,
    scan_at_us: u64,
    next_round_at_us: u64,
    /// Since when t-1 peers have answered.
    answered_since_us: Option<u64>,
}

pub struct PeerQueries {
    verifier: Verifier,
    rng: ChaCha8Rng,
    active: Option<ActiveQuery>,
    /// The peers that answered within the last whole period.
    responsive_peers: Option<Bitmap>,
    clock: ClusterClock,
    phase: Phase,
    phase_started_at_us: u64,
}

impl PeerQueries {
    pub fn new(config: &Config, verifier: Verifier, seed: u64) -> Self {
        let rng = ChaCha8Rng::seed_from_u64(seed);
        Self {
            verifier,
            rng,
            active: None,
            responsive_peers: None,
            clock: ClusterClock::new(config),
            phase: Phase::Querying,
            phase_started_at_us: 0,
        }
    }

    pub fn get_responsive_peers(&self) -> Option<&Bitmap> {
        self.responsive_peers.as_ref()
    }

    /// See [`ClusterClock::get_lead_us`].
    pub fn get_clock_lead_us(&self, now: Time) -> Option<i64> {
        self.clock.get_lead_us(now)
    }

    pub fn is_expecting(&self, nonce: u64) -> bool {
        self.active.as_ref().is_some_and(|active| active.query.answers.find_round(&[nonce]).is_some())
    }

    pub fn handle_response(&mut self, sender: ValidatorIndex, nonce: u64, answer: Answer, context: &Context) {
        if let Some(ActiveQuery { query, .. }) = &mut self.active
            && let Some(round) = query.answers.find_round(&[nonce])
        {
            query.record_response(sender, context);
            query.insert_answer(sender, (answer, round), &mut self.clock, context);
        }
    }

    /// A delegate does not verify what it gathers, so it is not blamed for an invalid attestation.
    pub fn handle_attestations(
        &mut self,
        nonces: &[u64],
        attestations: &[(ValidatorIndex, Attestation)],
        context: &Context,
    ) {
        let Some(ActiveQuery { query, .. }) = &mut self.active else { return };
        let Some(round) = query.answers.find_round(nonces) else { return };
        let challenge = compute_challenge(nonces);
        for (member, Attestation { answer, signature }) in attestations {
            let digest = answer.compute_digest(&context.config.chain_id, &challenge);
            if query.answers.is_informative(*member, answer, round)
                && self.verifier.verify_digest(*member, &digest, signature)
            {
                query.insert_answer(*member, (*answer, round), &mut self.clock, context);
            }
        }
    }

    fn select_purpose(
        &mut self,
        recovery: &Recovery,
        cluster: ClusterStatus,
        context: &Context,
        timers: &mut Timers,
    ) -> Option<Purpose> {
        let phase = recovery.get_phase();
        if std::mem::replace(&mut self.phase, phase) != phase {
            self.phase_started_at_us = timers.now.monotonic_us;
            match phase {
                Phase::Recovered => {
                    tracing::info!(floor = %recovery.get_recorded_floor(), "recovered from t peers: voting resumes above the floor")
                }
                Phase::Resumed(view) => {
                    tracing::info!(view = %(view + 1), "fewer than t peers are running: voting resumes from the log")
                }
                _ => {}
            }
        }
        let mut is_stalled = || {
            !cluster.has_recent_progress && timers.poll(self.phase_started_at_us + context.timeouts.quorum_us)
        };
        match phase {
            Phase::Querying => Some(Purpose::BothPaths),
            // Only later answers can show that the cluster has stalled below the floor.
            Phase::BelowFloor(_) if !recovery.is_log_lost() => is_stalled().then_some(Purpose::SecondPath),
            _ => is_stalled().then_some(Purpose::Probe),
        }
    }

    /// Returns whether a query for the peers' clocks starts or continues.
    fn poll_measurement(&mut self, cluster: ClusterStatus, context: &Context, timers: &mut Timers) -> bool {
        if let Some(active) = self.active.as_ref().filter(|active| active.purpose == Purpose::Clock) {
            let answer_count = active.query.answers.count(View(u64::MAX), |_| true);
            if answer_count + 1 < context.config.threshold && !timers.poll(active.period_end_us) {
                return true;
            }
            self.active = None;
            self.clock.finish_measurement(timers.now.monotonic_us);
        }
        self.clock.is_measurement_due(cluster.needs_clock_bound, &context.timeouts, timers)
    }

    /// Returns what the answers so far allow.
    pub fn poll(
        &mut self,
        recovery: &Recovery,
        cluster: ClusterStatus,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<RecoveryEvent> {
        let purpose = self.select_purpose(recovery, cluster, context, &mut outbox.timers);
        self.clock.update_bound();
        let purpose =
            purpose.filter(|&purpose| cluster.has_started || purpose != Purpose::Probe).or_else(|| {
                self.responsive_peers = None;
                self.poll_measurement(cluster, context, &mut outbox.timers).then_some(Purpose::Clock)
            });
        let Some(purpose) = purpose else {
            self.active = None;
            return None;
        };
        let period_us =
            2 * context.timeouts.connect_us + PROBE_US_PER_VALIDATOR * context.config.validator_count as u64;
        self.active.take_if(|active| active.purpose != purpose);
        let active = self.active.get_or_insert_with(|| ActiveQuery {
            purpose,
            query: Query::new(self.rng.random(), context),
            period_end_us: context.get_deadline_us(period_us),
            scan_at_us: 0,
            next_round_at_us: 0,
            answered_since_us: None,
        });
        if !outbox.timers.poll(active.scan_at_us) {
            return None;
        }
        let is_recovery = matches!(purpose, Purpose::BothPaths | Purpose::SecondPath);
        active.scan_at_us =
            outbox.timers.start(if is_recovery { SCAN_INTERVAL_US } else { context.timeouts.hedge_us });
        if context.now.monotonic_us >= active.period_end_us {
            self.responsive_peers = Some(active.query.answers.get_answered());
            if purpose == Purpose::Probe {
                (active.query, active.period_end_us) =
                    (Query::new(self.rng.random(), context), context.get_deadline_us(period_us));
            }
        }
        let event = is_recovery
            .then(|| active.evaluate(recovery, cluster.highest_view, &mut self.rng, context))
            .flatten();
        if event.is_none() {
            // The scans batch the requests, so their own deadlines request no pass.
            let timers = std::mem::replace(&mut outbox.timers, Timers::new(context.now));
            active.query.send_requests(active.answered_since_us.is_some(), context, outbox);
            outbox.timers = timers;
        }
        event
    }
}

impl ActiveQuery {
    fn evaluate(
        &mut self,
        recovery: &Recovery,
        highest_view: View,
        rng: &mut ChaCha8Rng,
        context: &Context,
    ) -> Option<RecoveryEvent> {
        let (config, timeouts, now_us) = (&context.config, context.timeouts, context.now.monotonic_us);
        let count_answers = |matches: fn(Condition) -> bool| self.query.answers.count(highest_view, matches);
        let voter_count = count_answers(|condition| condition != Condition::Recovering);
        if self.purpose == Purpose::BothPaths && voter_count >= config.threshold {
            return Some(RecoveryEvent::VotersAnswered { peer_count: voter_count });
        }
        if count_answers(|_| true) + 1 < config.threshold {
            return None;
        }
        let waited_us = now_us - *self.answered_since_us.get_or_insert(now_us);
        // More than f peers include a correct one.
        let witness_count = (config.get_fault_bound() + 1).min(config.threshold - 1);
        let is_stalled = count_answers(|condition| condition == Condition::Recovering) >= witness_count
            || (waited_us >= timeouts.hedge_us
                && count_answers(|condition| condition != Condition::Running) >= witness_count)
            || waited_us >= FIRST_PATH_TIMEOUT_COUNT * timeouts.quorum_us;
        if recovery.is_log_lost() || !is_stalled {
            return None;
        }
        let peer_count = self.query.answers.count_simultaneous(highest_view);
        if peer_count + 1 >= config.threshold {
            return Some(RecoveryEvent::Stalled { peer_count });
        }
        if now_us >= self.next_round_at_us {
            self.query.start_round(rng.random(), now_us);
            self.next_round_at_us = now_us + timeouts.connect_us;
        }
        None
    }
}
