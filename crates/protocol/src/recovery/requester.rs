//! Decides whether this validator needs a survey, and verifies as much of each result as it needs.

use std::cell::LazyCell;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiercert_consensus::{Phase, Recovery, RecoveryEvent};
use tiercert_types::{Bitmap, Hash, Height, ValidatorIndex, View};

use super::{
    answers::{StateGroup, get_credible_count},
    clock::{ClusterClock, Reading},
    deferred::{DeferredResults, SurveyResult},
    environment::Environment,
    requests::{Requests, Urgency},
    restart::Restart,
    voters::Voters,
};
use crate::{
    config::Config,
    message::{AnswerGroup, Condition, Fact, MAX_GROUPS_PER_KIND},
    overlay::{context::Context, outbox::Outbox},
};

/// This many final blocks since its start show a validator that the cluster is running.
const RUNNING_BLOCK_COUNT: u64 = 4;

/// What the rest of the validator knows of the cluster.
#[derive(Clone, Copy)]
pub struct ClusterStatus {
    /// Whether the proof of a new view arrived within the quorum timeout.
    pub has_recent_progress: bool,
    /// Whether a survey must make up for what a proposer has omitted.
    pub needs_survey: bool,
}

pub struct Requester {
    rng: ChaCha8Rng,
    pub clock: ClusterClock,
    /// Present while the restart rule needs answers.
    pub restart: Option<Restart>,
    /// Only nonces since this time count for `restart`.
    restart_started_at_us: u64,
    pub voters: Voters,
    pub lists_quorum: bool,
    /// The issue time of the latest nonce that t validators have answered.
    pub quorum_at_us: Option<u64>,
    /// No block of this view or a later one was prepared before this monotonic time.
    pub recent_view: Option<(View, u64)>,
    urgency: Urgency,
    requests: Requests,
    /// Whether blocks are being prepared, and the earlier results are recent enough.
    can_defer: bool,
    deferred: DeferredResults,
    /// See [`Requester::is_starting`].
    is_starting: bool,
    first_height: Option<Height>,
    phase: Phase,
    phase_started_at_us: u64,
}

impl Requester {
    pub fn new(config: &Config, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        Self {
            clock: ClusterClock::new(config),
            restart: Some(Restart::new(rng.random(), config)),
            restart_started_at_us: 0,
            voters: Voters::new(config.validator_count),
            lists_quorum: false,
            quorum_at_us: None,
            recent_view: None,
            urgency: Urgency::Required,
            requests: Requests::default(),
            can_defer: false,
            deferred: DeferredResults::default(),
            is_starting: true,
            first_height: None,
            phase: Phase::Querying,
            phase_started_at_us: 0,
            rng,
        }
    }

    /// Whether the first surveys of this process are in progress. Its logged votes wait meanwhile: if all validators
    /// are starting, no recipient would respond in time, and the repetitions would delay the surveys.
    pub fn is_starting(&self) -> bool {
        self.is_starting
    }

    pub fn is_survey_required(&self) -> bool {
        self.urgency == Urgency::Required
    }

    /// Notes that `peer` has answered a direct request.
    pub fn record_response(&mut self, peer: ValidatorIndex) {
        self.requests.responders.extend(self.restart.is_some().then_some(peer));
    }

    pub fn record_call(&mut self, context: &Context) {
        self.requests.record_call(context.now.monotonic_us);
    }

    /// Takes the result of `survey`: a root, and the issue time of the own nonce that it covers. Gatherers pass a result
    /// on unverified, so nobody is blamed for an invalid one.
    pub fn handle_result(&mut self, survey: (Hash, u64), groups: Vec<AnswerGroup>, environment: Environment) {
        self.requests.record_result(environment.context.now.monotonic_us);
        let result = match self.can_defer {
            true => self.deferred.defer_result((survey, groups), environment.context),
            false => Some((survey, groups)),
        };
        if let Some(result) = result {
            self.verify_result(result, environment);
        }
    }

    fn verify_result(&mut self, ((root, issued_at_us), mut groups): SurveyResult, environment: Environment) {
        let (config, now) = (&environment.context.config, environment.context.now);
        let are_valid = |groups: &[AnswerGroup]| {
            groups.iter().all(|AnswerGroup { fact, aggregate }| {
                environment.verifier.aggregate_answers(&root, fact, &[aggregate]).aggregate.is_some()
            })
        };
        groups.sort_by_key(|group| group.fact);
        let (states, others) =
            groups.split_at(groups.partition_point(|group| matches!(group.fact, Fact::State { .. })));
        let (clocks, others) = others.split_at(others.partition_point(|group| group.fact < Fact::Voter));
        let (voters, others) = others.split_at(others.partition_point(|group| group.fact.is_voter()));
        let (recent, unreached) =
            others.split_at(others.partition_point(|group| matches!(group.fact, Fact::Recent { .. })));
        // The t voters of any prepare proof include a correct signer.
        if let [AnswerGroup { fact: Fact::Recent { view }, aggregate }] = recent
            && aggregate.signers.count() >= config.threshold
            && let Some(time_us) = issued_at_us.checked_sub(environment.context.timeouts.get_vote_age_us())
            && are_valid(recent)
        {
            self.recent_view = Some((*view, time_us));
        }
        if (1..=3).contains(&voters.len()) && are_valid(voters) {
            let reports = unreached.iter().take(MAX_GROUPS_PER_KIND);
            for group in reports.filter(|&group| are_valid(std::slice::from_ref(group))).chain(voters) {
                self.voters.record_links(group, issued_at_us);
            }
            let mut signers = Bitmap::new(config.validator_count);
            voters.iter().for_each(|group| signers.union_with(&group.aggregate.signers));
            self.voters.record_applications(voters);
            self.voters.insert_result(&signers, issued_at_us, environment.context);
            if signers.count() >= config.threshold {
                self.quorum_at_us = self.quorum_at_us.max(Some(issued_at_us));
            }
        }

        self.clock.check_quorum((clocks, issued_at_us), are_valid, config, now);
        // A minority of clocks that are behind does not make this one wrong.
        let min_count = get_credible_count(config).max(join_peers(clocks, config).count() / 2 + 1);
        let is_credible = |&index: &usize| join_peers(&clocks[..=index], config).count() >= min_count;
        if let Some(index) = (0..clocks.len()).find(is_credible)
            && let Fact::Clock { wall_us } = clocks[index].fact
            && let reading = (Reading { wall_us, at_us: issued_at_us })
            && self.clock.is_improved_by(reading, now)
            && are_valid(&clocks[..=index])
        {
            self.clock.record_survey(reading, now);
        }

        let peers = join_peers(states, config);
        self.lists_quorum = peers.count() + 1 >= config.threshold;
        let is_recovering =
            |group: &AnswerGroup| matches!(group.fact, Fact::State { condition: Condition::Recovering, .. });
        let can_serve_restart = issued_at_us >= self.restart_started_at_us
            && (self.lists_quorum || !states.iter().all(is_recovering));
        let are_states_valid = LazyCell::new(|| are_valid(states));
        // A validator can vote without signing `Fact::Voter`. Any answer shows a round trip.
        if self.lists_quorum && self.quorum_at_us < Some(issued_at_us) && *are_states_valid {
            self.quorum_at_us = Some(issued_at_us);
        }
        if let Some(restart) = self.restart.as_mut().filter(|_| can_serve_restart && *are_states_valid) {
            let to_state_group = |group: &AnswerGroup| match group.fact {
                Fact::State { highest_view, condition } => Some(StateGroup {
                    highest_view,
                    condition,
                    peers: join_peers(std::slice::from_ref(group), config),
                }),
                Fact::Clock { .. }
                | Fact::Voter
                | Fact::PartiallyConnectedVoter
                | Fact::VoterWithoutApplication
                | Fact::Recent { .. }
                | Fact::Unreached { .. } => None,
            };
            restart.insert_result(states.iter().filter_map(to_state_group).collect());
        }
    }

    fn update_phase(&mut self, recovery: &Recovery, now_us: u64) {
        if std::mem::replace(&mut self.phase, recovery.get_phase()) == self.phase {
            return;
        }
        (self.phase_started_at_us, self.restart, self.requests) = (now_us, None, Requests::default());
        match self.phase {
            Phase::Recovered => {
                tracing::info!(floor = %recovery.get_recorded_floor(), "recovered from t peers: voting resumes above the floor")
            }
            Phase::Resumed(view) => {
                tracing::info!(view = %(view + 1), "fewer than t peers are running: voting resumes from the log")
            }
            _ => {}
        }
    }

    /// Returns what the answers so far allow. Surveys are requested only if `is_connected`.
    pub fn poll(
        &mut self,
        recovery: &Recovery,
        (cluster, is_connected): (ClusterStatus, bool),
        environment: Environment,
        outbox: &mut Outbox,
    ) -> Option<RecoveryEvent> {
        let (context, now) = (environment.context, environment.context.now);
        self.update_phase(recovery, now.monotonic_us);
        let height = environment.chain.get_preliminary_height();
        let is_over = self.phase != Phase::Querying
            || !recovery.can_resume()
            || self.requests.is_late()
            || height >= *self.first_height.get_or_insert(height) + RUNNING_BLOCK_COUNT
            || self.restart.as_ref().is_some_and(Restart::has_answers);
        if is_over && std::mem::take(&mut self.is_starting) {
            outbox.timers.start(0);
        }
        let is_stalled = !cluster.has_recent_progress
            && outbox.timers.poll(self.phase_started_at_us + context.timeouts.quorum_us);
        let needs_answers = match self.phase {
            Phase::Querying => true,
            // Only later answers can show that the cluster has stalled below the floor.
            Phase::BelowFloor(_) => is_stalled && recovery.can_resume(),
            _ => false,
        };
        if needs_answers != self.restart.is_some() {
            self.restart = needs_answers.then(|| Restart::new(self.rng.random(), &context.config));
            (self.restart_started_at_us, self.requests) = (now.monotonic_us, Requests::default());
        }
        self.voters.poll(context, &mut outbox.timers);
        let urgency = if needs_answers || cluster.needs_survey || !self.clock.has_bound() {
            Urgency::Required
        } else if self.voters.is_overdue(context) {
            Urgency::Overdue
        } else {
            Urgency::Periodic
        };
        self.can_defer = urgency == Urgency::Periodic && cluster.has_recent_progress;
        let results = self.deferred.poll(self.can_defer, context, &mut outbox.timers);
        if !results.is_empty() {
            // They may change `urgency`, so the next pass makes the requests.
            results.into_iter().for_each(|result| self.verify_result(result, environment));
            outbox.timers.start(0);
            return None;
        }
        if std::mem::replace(&mut self.urgency, urgency) != urgency && urgency == Urgency::Required {
            self.requests = Requests::default();
        }
        if is_connected {
            self.requests.poll(urgency, self.clock.get_peer_time_us(now), environment, outbox);
        }
        self.restart.as_mut()?.poll(recovery, environment, outbox)
    }
}

/// The signers of `groups`, without this validator.
fn join_peers(groups: &[AnswerGroup], config: &Config) -> Bitmap {
    let mut peers = Bitmap::new(config.validator_count);
    groups.iter().for_each(|group| peers.union_with(&group.aggregate.signers));
    peers.remove(config.index);
    peers
}
