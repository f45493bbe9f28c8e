//! Decides when this validator requests a survey, and from whom.
//!
//! Every survey serves every validator. So one that is called requests nothing until that survey has ended.

use std::collections::BTreeSet;

use rand::seq::IteratorRandom;
use tiercert_types::ValidatorIndex;

use super::{
    environment::Environment,
    tree::{Subset, allows_any_flat_origin, get_flat_origin, get_max_requested_timeout_us, get_period_us},
};
use crate::{
    message::{RequestKind, SurveyOptions, SurveyStep},
    overlay::{backoff::Backoff, context::Context, outbox::Outbox},
};

/// The number of shard members that pass a request on.
const FORWARDER_COUNT: usize = 2;
/// After this many attempts, faulty gatherers may be the cause, and a flat survey is requested too.
const TREE_ATTEMPT_COUNT: u32 = 4;
/// An overdue survey is also requested as a flat one in one of this many terms.
const FLAT_TERM_PERIOD: u64 = 14;

/// How much this validator depends on the next survey.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    /// It shows which validators are down. The regions take turns to request it.
    Periodic,
    /// The last one has failed, so every region requests the next.
    Overdue,
    /// The validator cannot vote or serve without it.
    Required,
}

#[derive(Default)]
pub struct Requests {
    backoff: Backoff,
    rotation: u32,
    sent_at_us: Option<u64>,
    /// The first call and the first result since the last attempt. Later ones postpone nothing, since a faulty
    /// peer can send them.
    called_at_us: Option<u64>,
    result_at_us: Option<u64>,
    /// The last term in which a survey was not required.
    term: Option<u64>,
    /// The peers that a starter has reached directly.
    pub responders: BTreeSet<ValidatorIndex>,
}

/// Whether this validator's region requests the survey of `term`. Regions without an active validator get no turn.
fn is_own_turn(term: u64, context: &Context) -> bool {
    let (roles, topology) = (context.get_current_roles(), &context.config.topology);
    let is_active =
        |&region: &usize| topology.regions[region].iter().any(|&member| roles.active.contains(member));
    let regions = Vec::from_iter((0..topology.region_count).filter(is_active));
    regions[term as usize % regions.len()] == context.config.region
}

impl Requests {
    pub fn is_late(&self) -> bool {
        self.backoff.get_attempt_count() > TREE_ATTEMPT_COUNT
    }

    pub fn record_call(&mut self, now_us: u64) {
        self.called_at_us.get_or_insert(now_us);
    }

    pub fn record_result(&mut self, now_us: u64) {
        self.result_at_us.get_or_insert(now_us);
    }

    /// Validators that began at different times agree on the term, and so share a survey. Every other required
    /// request takes it from `peer_time_us`, because either clock may be wrong.
    pub fn poll(
        &mut self,
        urgency: Urgency,
        peer_time_us: u64,
        environment: Environment,
        outbox: &mut Outbox,
    ) {
        let Environment { context, timeout_us, .. } = environment;
        let period_us = get_period_us(context);
        let uses_peer_time = urgency == Urgency::Required && self.backoff.get_attempt_count() % 2 == 1;
        let wall_us = if uses_peer_time { peer_time_us } else { context.get_cluster_time().wall_us };
        let (term, elapsed_us) = (wall_us / period_us, wall_us % period_us);
        let (rotation, timeout_factor, is_flat) = if urgency == Urgency::Required {
            let was_omitted = self.called_at_us.is_some() && self.result_at_us.is_none();
            let Some(attempt) = self.poll_attempt(environment, outbox) else { return };
            let is_late = self.is_late();
            let is_too_slow = was_omitted && timeout_us > 2 * get_max_requested_timeout_us(context);
            (
                if is_late { term as u32 } else { self.rotation },
                attempt.clamp(1, TREE_ATTEMPT_COUNT),
                is_late || is_too_slow,
            )
        } else {
            // Requests fall only into the first third of a term, so that one survey serves all of them.
            outbox.timers.start(period_us - elapsed_us);
            if self.term.replace(term).is_none_or(|last_term| last_term == term)
                || elapsed_us >= period_us / 3
                || (urgency == Urgency::Periodic && !is_own_turn(term, context))
            {
                return;
            }
            (term as u32, 1, urgency == Urgency::Overdue && term.is_multiple_of(FLAT_TERM_PERIOD))
        };
        let options =
            SurveyOptions { rotation, timeout_us: timeout_us * u64::from(timeout_factor), term: None };
        let shard = Subset::Shard(context.config.shard);
        let forwarders =
            shard.select_candidates(FORWARDER_COUNT * rotation as usize, FORWARDER_COUNT, context);
        environment.send_step(
            forwarders,
            SurveyStep::Request { kind: RequestKind::Forward, options },
            outbox,
        );
        let flat_origin = is_flat.then(|| get_flat_origin(term, &context.config));
        // Beside cut links, few of the scheduled origins may reach this validator.
        let has_substitute = is_flat && self.is_late() && allows_any_flat_origin(&context.config);
        let substitute =
            self.responders.iter().copied().filter(|_| has_substitute).choose(&mut context.create_rng(0));
        environment.send_step(
            flat_origin.into_iter().chain(substitute),
            SurveyStep::Request { kind: RequestKind::Flat, options },
            outbox,
        );
    }

    /// The deadline is computed anew each time, so that it follows the measured timeout.
    fn poll_attempt(&mut self, environment: Environment, outbox: &mut Outbox) -> Option<u32> {
        let Environment { context, timeout_us, .. } = environment;
        let period_us = get_period_us(context);
        if let Some(result_at_us) = self.result_at_us {
            let pause_us = timeout_us << (2 * self.backoff.get_attempt_count().saturating_sub(1).min(8));
            self.backoff.reschedule(result_at_us + pause_us.min(period_us + 3 * timeout_us));
        } else if let Some(called_at_us) = self.called_at_us {
            self.backoff.reschedule(called_at_us + 2 * context.timeouts.connect_us + 6 * timeout_us);
        } else if let Some(sent_at_us) = self.sent_at_us {
            let factor = u64::from(self.backoff.get_attempt_count().min(TREE_ATTEMPT_COUNT));
            self.backoff.reschedule(sent_at_us + 4 * factor * timeout_us);
        }
        let attempt = self.backoff.poll(timeout_us, &mut outbox.timers)?;
        // An origin that has called is running, and gets a second chance.
        self.rotation += u32::from(attempt > 0 && (self.called_at_us.is_none() || attempt % 2 == 0));
        (self.sent_at_us, self.called_at_us, self.result_at_us) =
            (Some(context.now.monotonic_us), None, None);
        Some(attempt)
    }
}
