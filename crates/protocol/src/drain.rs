//! Finds out by trial whether the chain needs this validator.
//!
//! ```text
//! Releasing --no role or turn left--> Trial --normal rate--> Finishing --own transactions saved--> Drained
//! ```
//!
//! A result holds only for the moment of its trial, so a repeated command returns from `Drained` to `Trial`.
//!
//! From the trial on, the validator is [silent](crate::silence) without a pause. So if several validators drain at
//! overlapping times, the trial that began last has run without all of them. Withholding a vote is always safe, and
//! sending it later is no different from a delay in the network.

mod next_quorum;
mod objections;
mod trial_quorum;

use std::collections::{BTreeSet, VecDeque};

use rand::seq::IteratorRandom;
use tiercert_consensus::VotePermit;
use tiercert_types::{
    DrainError, DrainState, Health, Height, NotReadyReason, Statement, ValidatorIndex, View,
};

use self::{next_quorum::NextQuorum, objections::Objections, trial_quorum::TrialQuorum};
use crate::{
    agreement::Permit,
    chain::Chain,
    execution::{OVERDUE_BLOCK_COUNT, count_overdue_results},
    interface::CeremonyUpdate,
    message::{Message, Progress},
    overlay::{activity::is_region_inactive, context::Context, outbox::Outbox},
    process_state::DrainStatus,
    recovery::{Surveys, VotingAbility},
    shutdown::RoleRelease,
    timeouts::Timeouts,
};

/// The least duration of a trial. It meets every slow phase of a path that recurs within this time.
const TRIAL_US: u64 = 20_000_000;
/// With long block intervals, a trial lasts for this many blocks instead.
const TRIAL_BLOCK_COUNT: u64 = 4;
/// The same with an application. Results that need this validator must become overdue before the trial ends.
const APPLICATION_TRIAL_BLOCK_COUNT: u64 = OVERDUE_BLOCK_COUNT + 2;
/// The part of the normal block rate that a trial needs. The rest allows for a few failed proposers.
const MIN_RATE_PERCENT: u64 = 90;
/// Roles end about 8 views after the last commit vote. Faulty proposers can prevent that, and must not prevent the trial.
const MAX_RELEASE_VIEW_COUNT: u64 = 24;
/// In each view, the trial is announced to this many signers that no survey lists. Each may take a handshake.
const MAX_UNLISTED_COUNT: usize = 4;
/// More than the windows of the chain let a validator cast without any certificate.
const MAX_WITHHELD_COUNT: usize = 256;

#[derive(Clone, Copy)]
enum Phase {
    /// Only commit votes are withheld, as in a shutdown, until `last_view` at the latest.
    Releasing {
        roles: RoleRelease,
        last_view: View,
    },
    Trial {
        started_at_us: u64,
        first_height: Height,
    },
    /// Submissions are refused. The accepted transactions that are final are at or below `last_height`.
    Finishing {
        last_height: Height,
    },
    Drained,
}

/// A view or height, and the monotonic time at which it last rose.
#[derive(Clone, Copy, Default)]
struct Counter {
    value: u64,
    raised_at_us: u64,
}

impl Counter {
    fn record_value(&mut self, value: u64, now_us: u64) {
        if value > self.value {
            *self = Self { value, raised_at_us: now_us };
        }
    }
}

/// What a drain needs to know of the other parts.
#[derive(Clone, Copy)]
pub struct ServiceStatus<'a> {
    /// The monotonic time until which the latest blocks are shown to be recent.
    pub ready_until_us: u64,
    /// Whether a transaction of this validator's clients is neither final nor expired.
    pub has_pending_transactions: bool,
    pub surveys: &'a Surveys,
}

#[derive(Default)]
pub struct Drain {
    phase: Option<Phase>,
    /// Why the last drain ended.
    error: Option<DrainError>,
    /// The votes and shares whose certificates do not exist yet, the oldest first.
    withheld: VecDeque<Permit>,
    /// The last store vote that was sent, in case the trial fails before the next one.
    store_vote: Option<VotePermit>,
    proven_view: Counter,
    saved_height: Counter,
    /// The monotonic time of the next request of [`Self::pull_certificates`].
    pull_at_us: u64,
    /// The same for [`Self::request_survey`].
    survey_at_us: u64,
    /// The peers to which the present drain was announced.
    informed_peers: BTreeSet<ValidatorIndex>,
    /// To the trials of peers.
    objections: Objections,
    quorum: TrialQuorum,
    /// Present while a change runs.
    next_quorum: Option<NextQuorum>,
    /// Whether the present trial began in [`Phase::Drained`]. Clients then stay refused.
    is_repeated: bool,
}

/// The time between two blocks of a healthy chain. A view takes three hops, which may exceed a short interval.
fn get_block_period_us(timeouts: &Timeouts) -> u64 {
    timeouts.block_interval_us.max(3 * timeouts.delay_us)
}

/// By how much a certificate may be late, and how long before the first refusal the votes must leave: 625 ms.
/// That is a quarter of the time for which validators stay ready after a block was due.
fn get_tolerance_us(timeouts: &Timeouts) -> u64 {
    (timeouts.staleness_us - timeouts.block_interval_us) / 4
}

fn get_trial_us(context: &Context) -> u64 {
    let has_application = context.config.initial_app_height.is_some();
    let block_count = if has_application { APPLICATION_TRIAL_BLOCK_COUNT } else { TRIAL_BLOCK_COUNT };
    TRIAL_US.max(block_count * get_block_period_us(&context.timeouts))
}

fn is_needed(permit: &Permit, chain: &Chain) -> bool {
    match permit {
        Permit::Proposal(_) => false,
        Permit::Share(permit) => permit.get_block().height > chain.get_full_height(),
        Permit::Vote(permit) => match permit.get_statement() {
            Statement::Prepare { view, .. } | Statement::Skip { view } => {
                view > chain.get_tree().get_highest_view()
            }
            // The latest one also serves as a claim to be active. None may leave while a block is known to be damaged.
            Statement::Store { height } => height >= chain.get_highest_saved() && chain.damage.is_empty(),
            statement => !chain.is_certified(&statement),
        },
    }
}

impl Drain {
    /// Has no effect on a validator that is draining. A drained one stays silent, and runs a new trial.
    pub fn start(&mut self, chain: &Chain, context: &Context, outbox: &mut Outbox) {
        let first_phase = match self.phase {
            None => {
                tracing::info!("draining: the validator releases its roles, and then withholds its votes");
                let last_view = chain.get_view() + MAX_RELEASE_VIEW_COUNT;
                Phase::Releasing { roles: RoleRelease::default(), last_view }
            }
            Some(Phase::Drained) => {
                tracing::info!("the drained validator repeats its trial");
                Phase::Trial {
                    started_at_us: context.now.monotonic_us,
                    first_height: chain.get_saved_height(),
                }
            }
            Some(_) => return,
        };
        self.is_repeated = self.phase.replace(first_phase).is_some();
        (self.error, self.quorum) = Default::default();
        self.informed_peers.clear();
        outbox.timers.start(0);
    }

    pub fn record_ceremony(&mut self, update: &CeremonyUpdate) {
        self.next_quorum = NextQuorum::from_update(update);
    }

    /// Ends a drain in any phase. [`Self::take_permit`] then yields what was withheld.
    pub fn resume_voting(&mut self, error: DrainError, outbox: &mut Outbox) {
        if self.phase.take().is_some() {
            tracing::info!("the validator resumes voting: {error}");
            self.withheld.extend(self.store_vote.take().map(Permit::Vote));
            (self.error, outbox.is_silent) = (Some(error), false);
            outbox.timers.start(0);
        }
    }

    /// A trial says nothing of another set, so it fails. A drained validator may already be stopping, and stays silent.
    pub fn enter_epoch(DrainStatus { state, error }: DrainStatus, outbox: &mut Outbox) -> Self {
        let phase = state.map(|_| Phase::Drained);
        let mut drain = Self { phase, error, ..Self::default() };
        outbox.is_silent = phase.is_some();
        if state == Some(DrainState::Draining) {
            drain.resume_voting(DrainError::EpochEnded, outbox);
        }
        drain
    }

    /// Announces a running trial to `peer`, which has sent a message and so may depend on this validator.
    pub fn inform_peer(&mut self, peer: ValidatorIndex, outbox: &mut Outbox) {
        if self.get_state() == Some(DrainState::Draining) && self.informed_peers.insert(peer) {
            outbox.send([peer], Message::DrainAnnouncement);
        }
    }

    pub fn handle_announcement(&mut self, sender: ValidatorIndex, context: &Context) {
        let timeouts = &context.timeouts;
        let max_release_us =
            MAX_RELEASE_VIEW_COUNT * (get_block_period_us(timeouts) + get_tolerance_us(timeouts));
        let end_us = context.get_deadline_us(max_release_us + get_trial_us(context));
        self.objections.record_trial(sender, context.now.monotonic_us..end_us);
    }

    pub fn handle_objection(&mut self, sender: ValidatorIndex, outbox: &mut Outbox) {
        if self.get_state() == Some(DrainState::Draining) {
            self.resume_voting(DrainError::PeerNotReady { peer: sender }, outbox);
        }
    }

    /// Notes a step of a survey from a peer.
    pub fn record_survey(&mut self, context: &Context) {
        self.objections.surveyed_at_us = Some(context.now.monotonic_us);
    }

    pub fn handle_missing_surveys(&mut self, sender: ValidatorIndex) {
        self.quorum.record_unreliable_peer(sender);
    }

    pub fn get_state(&self) -> Option<DrainState> {
        self.phase.map(|phase| match phase {
            Phase::Drained => DrainState::Drained,
            _ => DrainState::Draining,
        })
    }

    pub fn get_status(&self) -> DrainStatus {
        DrainStatus { state: self.get_state(), error: self.error }
    }

    /// The validator serves its clients until the trial has succeeded, so a failed trial costs them nothing.
    pub fn update_health(&self, health: &mut Health) {
        health.drain = self.get_state();
        health.is_voting &= self.phase.is_none();
        if self.phase.is_some_and(|phase| {
            self.is_repeated || matches!(phase, Phase::Finishing { .. } | Phase::Drained)
        }) {
            health.not_ready_reason = Some(NotReadyReason::Drained);
        }
    }

    /// Returns `permit` if it is to be used now, and otherwise keeps it.
    pub fn filter_permit(&mut self, permit: Permit) -> Option<Permit> {
        let is_withheld = match (self.phase, &permit) {
            (Some(Phase::Releasing { .. }), Permit::Vote(vote)) => {
                matches!(vote.get_statement(), Statement::Commit { .. })
            }
            (None | Some(Phase::Releasing { .. }), _) => false,
            _ => true,
        };
        if !is_withheld {
            if let Permit::Vote(vote) = permit
                && let Statement::Store { .. } = vote.get_statement()
            {
                self.store_vote = Some(vote);
            }
            return Some(permit);
        }
        if self.withheld.len() == MAX_WITHHELD_COUNT {
            self.withheld.pop_front();
        }
        self.withheld.push_back(permit);
        None
    }

    /// Returns the next withheld permit, once the validator has resumed.
    pub fn take_permit(&mut self, chain: &Chain) -> Option<Permit> {
        self.withheld.retain(|permit| is_needed(permit, chain));
        self.withheld.pop_front_if(|_| self.phase.is_none())
    }

    /// Discards the withheld permits, because the voter has found its log to be old.
    pub fn revoke_permits(&mut self) {
        self.withheld.clear();
        self.store_vote = None;
    }

    pub fn poll(&mut self, service: ServiceStatus, chain: &Chain, context: &Context, outbox: &mut Outbox) {
        let now_us = context.now.monotonic_us;
        let view = chain.get_tree().get_highest_view();
        if view.0 > self.proven_view.value
            && let Some(Phase::Trial { .. }) = self.phase
            && let Some(proof) = chain.get_tree().get_prepare_proof(view)
        {
            let signers = &proof.aggregate.signers;
            self.quorum.record_signers(signers, now_us);
            // In a large set, a peer that gets no surveys may send this validator no message either.
            let is_unlisted = |signer: &_| {
                !service.surveys.get_voters().contains(*signer) && !self.informed_peers.contains(signer)
            };
            let unlisted = signers.iter_validators().filter(is_unlisted);
            for signer in unlisted.sample(&mut context.create_rng(0), MAX_UNLISTED_COUNT) {
                self.inform_peer(signer, outbox);
            }
        }
        self.proven_view.record_value(view.0, now_us);
        self.saved_height.record_value(chain.get_highest_saved().0, now_us);
        let Some(phase) = self.phase else {
            return self.objections.poll(service.ready_until_us, context.timeouts.survey_period_us, outbox);
        };
        if !matches!(phase, Phase::Releasing { .. }) {
            self.pull_certificates(chain, context, outbox);
        }
        if let Phase::Trial { started_at_us, .. } = phase {
            self.request_survey(started_at_us, service.surveys, context, outbox);
        }
        match self.advance_phase(phase, service, chain, context, outbox) {
            Ok(next) => {
                (self.phase, outbox.is_silent) = (Some(next), !matches!(next, Phase::Releasing { .. }));
                if std::mem::discriminant(&next) != std::mem::discriminant(&phase) {
                    outbox.timers.start(0);
                    if let Phase::Drained = next {
                        tracing::info!("the validator is drained, and may be stopped");
                    }
                }
            }
            Err(error) => self.resume_voting(error, outbox),
        }
    }

    /// Nobody sends certificates to an inactive region. The usual pulls would begin only when the trial has failed,
    /// and a drained validator needs recent certificates for a repeated one.
    fn pull_certificates(&mut self, chain: &Chain, context: &Context, outbox: &mut Outbox) {
        if !is_region_inactive(context.config.region, context) || !outbox.timers.poll(self.pull_at_us) {
            return;
        }
        self.pull_at_us = outbox.timers.start(context.timeouts.pull_us);
        let roles = context.get_current_roles();
        let aggregators = roles.iter_all_aggregators().filter(|&peer| roles.active.contains(peer));
        let progress = Progress {
            view: chain.get_view(),
            has_proposal: false,
            missing_proof: None,
            preliminary_height: chain.get_preliminary_height(),
            full_height: chain.get_full_height(),
            saved_height: chain.get_highest_saved(),
        };
        outbox.send(aggregators.choose(&mut context.create_rng(0)), Message::Progress(progress));
    }

    /// Only a survey shows which attesters vote at every level. The usual ones pass through gatherers of this validator's
    /// region and shard, which may all be silent, and with long delays they are rarer than trials.
    fn request_survey(
        &mut self,
        started_at_us: u64,
        surveys: &Surveys,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let is_rare = 2 * context.timeouts.survey_period_us > get_trial_us(context);
        if self.next_quorum.is_some()
            && (is_region_inactive(context.config.region, context)
                || surveys.is_overdue(context)
                || (is_rare && !surveys.has_survey_since(started_at_us)))
            && outbox.timers.poll(self.survey_at_us)
        {
            self.survey_at_us = outbox.timers.start(context.timeouts.survey_period_us);
            surveys.request_flat_survey(context, outbox);
        }
    }

    fn check_progress(
        &self,
        service: ServiceStatus,
        timeouts: &Timeouts,
        outbox: &mut Outbox,
    ) -> Result<(), DrainError> {
        let tolerance_us = get_tolerance_us(timeouts);
        let timeout_us = get_block_period_us(timeouts) + tolerance_us;
        let progress_at_us = self.proven_view.raised_at_us.min(self.saved_height.raised_at_us);
        if outbox.timers.poll(service.ready_until_us) {
            Err(DrainError::NoRecentBlock)
        } else if outbox.timers.poll(progress_at_us + timeout_us) {
            Err(DrainError::Overdue { timeout_ms: timeout_us / 1000 })
        } else if outbox.timers.poll(service.ready_until_us.saturating_sub(tolerance_us)) {
            Err(DrainError::ReadinessAtRisk)
        } else {
            Ok(())
        }
    }

    /// Returns the phase that follows `phase` now, which may be the same.
    fn advance_phase(
        &self,
        phase: Phase,
        service: ServiceStatus,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Result<Phase, DrainError> {
        let (now_us, saved_height) = (context.now.monotonic_us, chain.get_saved_height());
        if !matches!(phase, Phase::Drained) {
            self.check_progress(service, &context.timeouts, outbox)?;
            if let Some(block_count) = count_overdue_results(chain) {
                return Err(DrainError::ResultsOverdue { block_count });
            }
        }
        Ok(match phase {
            Phase::Releasing { mut roles, last_view } => {
                match roles.poll_release(chain, context, outbox) || chain.get_view() > last_view {
                    true => Phase::Trial { started_at_us: now_us, first_height: saved_height },
                    false => Phase::Releasing { roles, last_view },
                }
            }
            Phase::Trial { started_at_us, first_height } => {
                let period_us = get_block_period_us(&context.timeouts);
                let duration_us = get_trial_us(context);
                if !outbox.timers.poll(started_at_us + duration_us) {
                    return Ok(phase);
                }
                let block_count = saved_height.distance_from(first_height);
                let min_count = duration_us / period_us * MIN_RATE_PERCENT / 100;
                if block_count < min_count {
                    return Err(DrainError::LowRate { block_count, min_count });
                }
                self.quorum.check_signers(context.config.threshold)?;
                if let Some(next_quorum) = &self.next_quorum {
                    let get_ability = |peer| {
                        let is_surveyed =
                            service.surveys.get_signed_time_us(peer, context) > Some(started_at_us);
                        // Only a survey shows that a peer signs results, shares and store votes.
                        let is_limited =
                            !is_surveyed || service.surveys.get_voters_without_application().contains(peer);
                        // The first proofs of the trial can hold votes that a peer cast before its own trial began.
                        match is_surveyed
                            || self.quorum.has_signed_since(peer, started_at_us + duration_us / 2)
                        {
                            false => VotingAbility::Nothing,
                            true if is_limited => VotingAbility::BlocksOnly,
                            true => VotingAbility::Everything,
                        }
                    };
                    next_quorum.check_attesters(
                        context.config.index,
                        first_height + block_count / 2,
                        get_ability,
                    )?;
                }
                Phase::Finishing { last_height: chain.get_preliminary_height() }
            }
            Phase::Finishing { .. } if service.has_pending_transactions => {
                Phase::Finishing { last_height: Height::MAX }
            }
            Phase::Finishing { last_height } if saved_height < last_height => {
                Phase::Finishing { last_height: last_height.min(chain.get_preliminary_height()) }
            }
            Phase::Finishing { .. } | Phase::Drained => Phase::Drained,
        })
    }
}
