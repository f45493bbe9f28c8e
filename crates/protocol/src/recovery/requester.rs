//! Decides whether this validator needs a survey, and verifies as much of each result as it needs.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiercert_consensus::{Phase, Recovery, RecoveryEvent};
use tiercert_types::{Bitmap, Hash, Height};

use super::{
    answers::{StateGroup, get_credible_count},
    clock::{ClusterClock, Reading},
    environment::Environment,
    requests::{PERIODIC_TERM_PERIOD, Requests, Urgency},
    restart::Restart,
    tree::get_period_us,
};
use crate::{
    config::Config,
    message::{AnswerGroup, Condition, Fact},
    overlay::{context::Context, outbox::Outbox},
};

/// This many final blocks since its start show a validator that the cluster is running.
const RUNNING_BLOCK_COUNT: u64 = 4;

/// What the rest of the validator knows of the cluster.
#[derive(Clone, Copy)]
pub struct ClusterStatus {
    /// Whether the proof of a new view arrived within the quorum timeout.
    pub has_recent_progress: bool,
    /// Whether the genesis time has passed, and the current view has lasted much longer than the last ones.
    pub has_long_view: bool,
}

/// Who answers during a stall, when no block reports who is voting.
struct Probe {
    /// The peers that answered in this period, and in this or the last one.
    answered: Bitmap,
    responsive: Option<Bitmap>,
    period_started_at_us: u64,
}

pub struct Requester {
    rng: ChaCha8Rng,
    pub clock: ClusterClock,
    /// Present while the restart rule needs answers.
    pub restart: Option<Restart>,
    /// Only nonces since this time count for `restart`.
    restart_started_at_us: u64,
    probe: Option<Probe>,
    /// `None` if no survey is needed.
    urgency: Option<Urgency>,
    requests: Requests,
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
            probe: None,
            urgency: Some(Urgency::Required),
            requests: Requests::default(),
            is_starting: true,
            first_height: None,
            phase: Phase::Querying,
            phase_started_at_us: 0,
            rng,
        }
    }

    /// The peers that have answered lately, during a stall.
    pub fn get_responsive_peers(&self) -> Option<&Bitmap> {
        self.probe.as_ref()?.responsive.as_ref()
    }

    /// Whether the first surveys of this process are in progress. Its logged votes wait meanwhile: if all validators
    /// are starting, no recipient would respond in time, and the repetitions would delay the surveys.
    pub fn is_starting(&self) -> bool {
        self.is_starting
    }

    pub fn is_survey_required(&self) -> bool {
        self.urgency == Some(Urgency::Required)
    }

    /// Returns whether this validator needs the result of the survey that calls it.
    pub fn handle_call(&mut self, context: &Context) -> bool {
        self.requests.record_call(context.now.monotonic_us);
        self.urgency.is_some()
    }

    /// Takes the result with `root`, which covers this validator's nonce of `issued_at_us`. Gatherers pass a result
    /// on unverified, so nobody is blamed for an invalid one.
    pub fn handle_result(
        &mut self,
        (root, issued_at_us): (Hash, u64),
        mut groups: Vec<AnswerGroup>,
        environment: Environment,
    ) {
        let (config, now) = (&environment.context.config, environment.context.now);
        self.requests.record_result(now.monotonic_us);
        let are_valid = |groups: &[AnswerGroup]| {
            groups.iter().all(|AnswerGroup { fact, aggregate }| {
                environment.verifier.aggregate_answers(&root, fact, &[aggregate]).aggregate.is_some()
            })
        };
        groups.sort_by_key(|group| group.fact);
        let (states, clocks) =
            groups.split_at(groups.partition_point(|group| matches!(group.fact, Fact::State { .. })));

        let is_credible =
            |&index: &usize| join_peers(&clocks[..=index], config).count() >= get_credible_count(config);
        if let Some(index) = (0..clocks.len()).find(is_credible)
            && let Fact::Clock { wall_us } = clocks[index].fact
            && let reading = (Reading { wall_us, at_us: issued_at_us })
            && self.clock.is_improved_by(reading, now)
            && are_valid(&clocks[..=index])
        {
            self.clock.record_survey(reading, now);
        }

        let peers = join_peers(states, config);
        let is_recovering =
            |group: &AnswerGroup| matches!(group.fact, Fact::State { condition: Condition::Recovering, .. });
        let can_serve_restart = issued_at_us >= self.restart_started_at_us
            && (peers.count() + 1 >= config.threshold || !states.iter().all(is_recovering));
        let restart = self.restart.as_mut().filter(|_| can_serve_restart);
        let probe = self.probe.as_mut().filter(|probe| !peers.is_subset(&probe.answered));
        if (restart.is_none() && probe.is_none()) || !are_valid(states) {
            return;
        }
        if let Some(Probe { answered, responsive, .. }) = probe {
            answered.union_with(&peers);
            responsive.get_or_insert(peers).union_with(answered);
        }
        if let Some(restart) = restart {
            let to_state_group = |group: &AnswerGroup| match group.fact {
                Fact::State { highest_view, condition } => Some(StateGroup {
                    highest_view,
                    condition,
                    peers: join_peers(std::slice::from_ref(group), config),
                }),
                Fact::Clock { .. } => None,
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

    fn update_probe(&mut self, is_needed: bool, environment: Environment, outbox: &mut Outbox) {
        if !is_needed {
            self.probe = None;
            return;
        }
        let (context, now_us) = (environment.context, environment.context.now.monotonic_us);
        let nobody = Bitmap::new(context.config.validator_count);
        let probe = self.probe.get_or_insert_with(|| Probe {
            answered: nobody.clone(),
            responsive: None,
            period_started_at_us: now_us,
        });
        let period_us = PERIODIC_TERM_PERIOD * get_period_us(context) + 12 * environment.timeout_us;
        if outbox.timers.poll(probe.period_started_at_us + period_us) {
            (probe.responsive, probe.period_started_at_us) =
                (Some(std::mem::replace(&mut probe.answered, nobody)), now_us);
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
        self.update_probe(is_stalled && cluster.has_long_view, environment, outbox);

        let urgency = if needs_answers || !self.clock.has_bound() {
            Some(Urgency::Required)
        } else {
            self.probe.is_some().then_some(Urgency::Periodic)
        };
        if std::mem::replace(&mut self.urgency, urgency) != urgency && urgency == Some(Urgency::Required) {
            self.requests = Requests::default();
        }
        let urgency = urgency?;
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
