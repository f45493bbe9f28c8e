//! Serves the surveys of other validators, within limits on their number and rate.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiercert_types::ValidatorIndex;

use super::{
    environment::Environment,
    gathering::{Caller, Gathering},
    periodic::find_own_term,
    tree::{Level, allows_any_flat_origin, get_flat_origin, get_period_us, select_origin},
};
use crate::{
    message::{Condition, NoncePath, RequestKind, SurveyOptions, SurveyStep},
    overlay::outbox::Outbox,
};

/// Between the beginnings of two surveys of one origin.
const MIN_INTERVAL_US: u64 = 500_000;
/// The duration of a slow survey, in timeouts for a round trip.
const PAUSE_TIMEOUT_COUNT: u64 = 4;
/// The most gatherings for callers, for each region. The oldest one then gives way, if possible one without a term.
const MAX_GATHERINGS_PER_REGION: usize = 16;

pub struct Gatherer {
    rng: ChaCha8Rng,
    /// The oldest first.
    gatherings: Vec<Gathering>,
    /// The next survey of this origin. It serves all requests that arrive until it begins.
    requested: Option<SurveyOptions>,
    /// When any survey last called this validator.
    called_at_us: Option<u64>,
    /// When a request was last passed on to each origin.
    forwarded_at_us: BTreeMap<ValidatorIndex, u64>,
    /// The earliest times of the next survey of this origin, and of its next flat one.
    next_tree_at_us: u64,
    next_flat_at_us: u64,
}

impl Gatherer {
    pub fn new(seed: u64) -> Self {
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            gatherings: Vec::new(),
            requested: None,
            called_at_us: None,
            forwarded_at_us: BTreeMap::new(),
            next_tree_at_us: 0,
            next_flat_at_us: 0,
        }
    }

    pub fn find_by_id(&mut self, id: u64) -> Option<&mut Gathering> {
        self.gatherings.iter_mut().find(|gathering| gathering.id == id)
    }

    pub fn find_by_path(&mut self, sender: ValidatorIndex, path: &NoncePath) -> Option<&mut Gathering> {
        self.gatherings.iter_mut().find(|gathering| gathering.is_addressed(sender, path))
    }

    /// On slow hosts, an origin lets the last survey of any origin finish first. Otherwise it does not wait.
    fn get_pause_end_us(&self, environment: Environment) -> u64 {
        let excess_us = environment.timeout_us.saturating_sub(environment.context.timeouts.delay_us);
        self.called_at_us.map_or(0, |time_us| time_us + PAUSE_TIMEOUT_COUNT * excess_us)
    }

    /// Notes that a survey has called this validator. It also serves a request that waits for the end of a pause.
    pub fn record_call(&mut self, environment: Environment) {
        let now_us = environment.context.now.monotonic_us;
        if now_us < self.get_pause_end_us(environment) {
            self.requested = None;
        }
        self.called_at_us = Some(now_us);
    }

    fn is_gathering(&self, level: Level) -> bool {
        self.gatherings.iter().any(|gathering| gathering.level == level)
    }

    fn begin_gathering(
        &mut self,
        level: Level,
        caller: Option<Caller>,
        options: SurveyOptions,
        environment: Environment,
        outbox: &mut Outbox,
    ) {
        let mut gathering = Gathering::new(self.rng.random(), level, caller, options, environment);
        gathering.poll(environment, outbox);
        self.gatherings.push(gathering);
    }

    /// `condition` is that of this validator.
    pub fn handle_request(
        &mut self,
        (kind, condition): (RequestKind, Condition),
        options: SurveyOptions,
        environment: Environment,
        outbox: &mut Outbox,
    ) {
        let (context, now_us) = (environment.context, environment.context.now.monotonic_us);
        match kind {
            RequestKind::Forward => {
                self.forwarded_at_us.retain(|_, time_us| now_us < *time_us + environment.timeout_us);
                let mut origins = select_origin(options.rotation, context);
                origins.retain(|origin| !self.forwarded_at_us.contains_key(origin));
                self.forwarded_at_us.extend(origins.iter().map(|&origin| (origin, now_us)));
                environment.send_step(
                    origins,
                    SurveyStep::Request { kind: RequestKind::Tree, options },
                    outbox,
                );
            }
            // The requester gets the calls that have just left.
            RequestKind::Tree if now_us + MIN_INTERVAL_US < self.next_tree_at_us + environment.timeout_us => {
            }
            RequestKind::Tree => {
                let requested = self.requested.get_or_insert(options);
                requested.timeout_us = requested.timeout_us.max(options.timeout_us);
            }
            // It costs a connection to every validator, so only the origins of this term and the adjacent ones serve.
            RequestKind::Flat => {
                let period_us = get_period_us(context);
                let term = context.now.wall_us / period_us;
                let is_origin = |term| get_flat_origin(term, &context.config) == context.config.index;
                let is_substitute =
                    condition != Condition::Running && allows_any_flat_origin(&context.config);
                if (is_substitute || (term.saturating_sub(1)..=term + 1).any(is_origin))
                    && !self.is_gathering(Level::Flat)
                    && now_us >= self.next_flat_at_us
                {
                    self.next_flat_at_us = now_us + period_us / 2;
                    let options = SurveyOptions { term: None, ..options };
                    self.begin_gathering(Level::Flat, None, options, environment, outbox);
                }
            }
        }
    }

    pub fn handle_call(
        &mut self,
        caller: Caller,
        level: Level,
        options: SurveyOptions,
        environment: Environment,
        outbox: &mut Outbox,
    ) {
        if self.gatherings.len()
            >= MAX_GATHERINGS_PER_REGION * environment.context.config.topology.region_count
            && let Some(oldest) = (0..self.gatherings.len())
                .filter(|&index| self.gatherings[index].caller.is_some())
                .min_by_key(|&index| self.gatherings[index].options.term.is_some())
        {
            self.gatherings.remove(oldest);
        }
        self.begin_gathering(level, Some(caller), options, environment, outbox);
    }

    pub fn poll(&mut self, environment: Environment, outbox: &mut Outbox) {
        self.gatherings.retain_mut(|gathering| {
            gathering.poll(environment, outbox);
            !gathering.is_finished()
        });
        let due_at_us = self.next_tree_at_us.max(self.get_pause_end_us(environment));
        let is_busy = self.is_gathering(Level::Cluster);
        if let Some(options) = self.requested.take_if(|_| !is_busy && outbox.timers.poll(due_at_us)) {
            self.next_tree_at_us = environment.context.get_deadline_us(MIN_INTERVAL_US);
            let options = SurveyOptions { term: find_own_term(environment.context), ..options };
            self.begin_gathering(Level::Cluster, None, options, environment, outbox);
        }
    }
}
