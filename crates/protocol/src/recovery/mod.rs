//! Surveys: fresh answers of all validators, for all validators, with work that is linear in their number.
//!
//! The answers serve the restart rule, show who can vote, and bound the cluster's time.
//! `message/survey.rs` has the steps. Gatherers are untrusted, and can only omit answers.

mod answers;
mod clock;
mod deferred;
mod environment;
mod evidence_relay;
mod gatherer;
mod gathering;
mod groups;
mod halt_warning;
mod periodic;
mod pings;
mod prepare_votes;
mod requester;
mod requests;
mod restart;
mod tree;
mod voters;
mod witnesses;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiercert_consensus::{Recovery, RecoveryEvent};
use tiercert_types::{Aggregate, Bitmap, Hash, ValidatorIndex, View};

pub use self::{
    clock::ClusterClock,
    evidence_relay::{EVIDENCE_SIGNATURE_US, RELAYED_REQUEST_US},
    requester::ClusterStatus,
    voters::VotingAbility,
    witnesses::{collect_evidence, list_witnesses},
};
use self::{
    clock::Reading, environment::Environment, evidence_relay::EvidenceRelay, gatherer::Gatherer,
    halt_warning::HaltWarning, periodic::PeriodicCalls, pings::Pings, prepare_votes::PrepareVotes,
    requester::Requester, tree::Level,
};
use crate::{
    budget::{Account, Budget, get_message_cost_us},
    chain::Chain,
    config::Config,
    keys::{Signer, Verifier},
    message::{
        AnswerGroup, Condition, Fact, Message, NoncePath, RequestKind, Scope, SurveyOptions, SurveyStep,
    },
    nonce::NonceKey,
    overlay::{context::Context, outbox::Outbox},
};

/// A validator signs its wall clock rounded up to a multiple of this.
const CLOCK_RESOLUTION_US: u64 = 125_000;
/// The prices of gathering for one survey of each region, and of signing an answer or verifying a group.
const CALL_US: u64 = 15_000;
const ANSWER_US: u64 = 400;

pub struct Surveys {
    signer: Signer,
    verifier: Verifier,
    /// Issue the nonces for calls without a term, and with one.
    key: NonceKey,
    periodic_key: NonceKey,
    periodic_calls: PeriodicCalls,
    gatherer: Gatherer,
    requester: Requester,
    pings: Pings,
    halt_warning: HaltWarning,
    pub prepare_votes: PrepareVotes,
    pub evidence_relay: EvidenceRelay,
    /// The sender of the latest result and the price of its checks, which is charged before the next step. A correct
    /// gatherer passes on any groups unverified, so it pays only for those that were checked.
    unpaid_checks: Option<(ValidatorIndex, u64)>,
    /// The account that pays for them.
    check_account: Account,
}

impl Surveys {
    pub fn new(config: &Config, signer: Signer, verifier: Verifier, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        Self {
            signer,
            verifier,
            key: NonceKey(rng.random()),
            gatherer: Gatherer::new(rng.random()),
            requester: Requester::new(config, rng.random()),
            pings: Pings::new(config, NonceKey(rng.random())),
            periodic_key: NonceKey(rng.random()),
            periodic_calls: PeriodicCalls::default(),
            halt_warning: HaltWarning::default(),
            prepare_votes: PrepareVotes::default(),
            evidence_relay: EvidenceRelay::default(),
            unpaid_checks: None,
            check_account: Account::Surveys,
        }
    }

    pub fn get_voters_without_application(&self) -> &Bitmap {
        &self.requester.voters.without_application
    }

    /// The validators that have lately signed that they can cast a prepare vote.
    pub fn get_voters(&self) -> &Bitmap {
        self.requester.voters.get_signers()
    }

    /// Returns a monotonic time after which `validator` has signed that, if it is one of them.
    pub fn get_signed_time_us(&self, validator: ValidatorIndex, context: &Context) -> Option<u64> {
        self.requester.voters.get_signed_time_us(validator, context)
    }

    /// The voters that may not reach all others, each with the most that it does not reach.
    pub fn iter_unreached_counts(&self) -> impl Iterator<Item = (ValidatorIndex, usize)> {
        self.requester.voters.iter_unreached_counts()
    }

    pub fn has_survey_since(&self, time_us: u64) -> bool {
        self.requester.voters.has_survey_since(time_us)
    }

    pub fn is_overdue(&self, context: &Context) -> bool {
        self.requester.voters.is_overdue(context)
    }

    /// Requests a survey whose origin calls each validator itself, from an active peer that serves one now.
    pub fn request_flat_survey(&self, context: &Context, outbox: &mut Outbox) {
        let (term, roles) = (context.now.wall_us / tree::get_period_us(context), context.get_current_roles());
        let origins =
            [term, term + 1, term.saturating_sub(1)].map(|term| tree::get_flat_origin(term, &context.config));
        let origin = origins
            .into_iter()
            .find(|&origin| origin != context.config.index && roles.active.contains(origin));
        let options =
            SurveyOptions { timeout_us: self.pings.get_timeout_us(context), ..SurveyOptions::default() };
        let step = SurveyStep::Request { kind: RequestKind::Flat, options };
        outbox.send(origin, Message::Survey { step, certificates: Vec::new() });
    }

    /// Whether the latest result names t running validators. That is not verified.
    pub fn lists_quorum(&self) -> bool {
        self.requester.lists_quorum
    }

    /// The issue time of the latest own nonce that t validators have answered.
    pub fn get_quorum_time_us(&self) -> Option<u64> {
        self.requester.quorum_at_us
    }

    /// See [`Requester::recent_view`].
    pub fn get_recent_view(&self) -> Option<(View, u64)> {
        self.requester.recent_view
    }

    /// See [`Requester::is_starting`].
    pub fn is_starting(&self) -> bool {
        self.requester.is_starting()
    }

    pub fn get_clock(&self) -> &ClusterClock {
        &self.requester.clock
    }

    /// Whether a witness's response with `nonce` is awaited.
    pub fn is_expecting(&self, nonce: u64) -> bool {
        self.requester.restart.as_ref().is_some_and(|restart| restart.evidence.nonce == nonce)
    }

    /// Notes that the voter has seen the evidence of `witness`, which `sender` has delivered.
    pub fn record_evidence(&mut self, witness: ValidatorIndex, sender: ValidatorIndex) {
        self.requester.record_response(sender);
        if let Some(restart) = &mut self.requester.restart {
            restart.evidence.missing.remove(witness);
        }
    }

    pub fn handle_clock_response(
        &mut self,
        sender: ValidatorIndex,
        nonce: &Hash,
        wall_us: u64,
        context: &Context,
    ) {
        let Some(at_us) = self.pings.get_request_time_us(nonce) else { return };
        self.requester.record_response(sender);
        let clock = &mut self.requester.clock;
        if clock.check_ping(wall_us, self.pings.has_asked_many(), context.now) {
            self.pings.handle_response(sender, at_us, context);
            clock.record_ping(Reading { wall_us, at_us });
        } else {
            self.pings.record_rejection();
        }
    }

    /// Charges `sender` for the work that `step` causes here and in the subsets. Returns whether it is within budget.
    /// Removes from `step` what exceeds the reservation of a [periodic] survey.
    pub fn admit_step(
        &mut self,
        sender: ValidatorIndex,
        step: &mut SurveyStep,
        budget: &mut Budget,
        context: &Context,
    ) -> bool {
        let now_us = context.now.monotonic_us;
        let check_account = std::mem::replace(&mut self.check_account, Account::Surveys);
        if let Some((peer, cost_us)) =
            self.unpaid_checks.take().filter(|(peer, _)| *peer != context.config.index)
        {
            budget.charge_work(check_account, peer, cost_us, now_us);
        }
        if let SurveyStep::Call { scope, options, .. } = step {
            options.term.take_if(|term| !self.periodic_calls.reserve_call(sender, *scope, *term, context));
        }
        let (account, cost_us) = match step {
            _ if sender == context.config.index => return true,
            SurveyStep::Call { scope, options, .. } => (
                if options.term.is_some() { Account::PeriodicSurveys } else { Account::Surveys },
                match scope {
                    Scope::Validator => 2 * get_message_cost_us(0),
                    // One caller passes on the surveys of all regions.
                    Scope::Shard | Scope::Region => CALL_US / context.config.topology.region_count as u64,
                },
            ),
            SurveyStep::Challenge { path, .. } if let Some((account, _)) = self.find_nonce(path) => {
                (account, ANSWER_US)
            }
            SurveyStep::Result { path, groups } if let Some((account, _)) = self.find_nonce(path) => {
                // The reservation covers the two checks of the voters, since a faulty caller can make a result take 27.
                if account == Account::PeriodicSurveys && budget.is_refused(Account::Surveys, sender, now_us)
                {
                    groups.retain(|group| group.fact.is_voter());
                    self.check_account = account;
                }
                (account, get_message_cost_us(0))
            }
            _ => return true,
        };
        let is_admitted = !budget.is_refused(account, sender, now_us);
        if is_admitted {
            budget.charge_work(account, sender, cost_us, now_us);
        }
        is_admitted
    }

    /// Returns the account of the survey and the issue time, if this process issued the nonce of `path`.
    fn find_nonce(&self, path: &NoncePath) -> Option<(Account, u64)> {
        [(Account::Surveys, self.key), (Account::PeriodicSurveys, self.periodic_key)]
            .into_iter()
            .find_map(|(account, key)| Some((account, key.get_issue_time_us(&path.nonce)?)))
    }

    /// `condition` is that of this validator, and `ability` selects the voter's fact that it signs if it is not behind.
    /// `unreached_count` is `None` while its links are not yet tested.
    pub fn handle_step(
        &mut self,
        (sender, step): (ValidatorIndex, SurveyStep),
        (condition, ability, unreached_count): (Condition, VotingAbility, Option<usize>),
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let issued_at_us = match &step {
            SurveyStep::Challenge { path, .. } | SurveyStep::Result { path, .. } => {
                self.find_nonce(path).map(|(_, issued_at_us)| issued_at_us)
            }
            _ => None,
        };
        let Self { signer, verifier, gatherer, requester, pings, prepare_votes, .. } = self;
        let (config, now) = (&context.config, context.now);
        let environment = Environment { context, chain, verifier, timeout_us: pings.get_timeout_us(context) };
        match step {
            SurveyStep::Request { kind, options } => {
                gatherer.handle_request((kind, condition), options, environment, outbox)
            }
            SurveyStep::Call { id, scope: Scope::Validator, options } => {
                gatherer.record_call(environment);
                requester.record_call(context);
                let key = if options.term.is_some() { self.periodic_key } else { self.key };
                let nonce = key.issue_nonce(now.monotonic_us);
                environment.send_step([sender], SurveyStep::Nonce { id, nonce }, outbox);
            }
            SurveyStep::Call { id, scope, options } => {
                let level = if scope == Scope::Shard { Level::Shard } else { Level::Region };
                gatherer.handle_call((sender, id), level, options, environment, outbox);
            }
            SurveyStep::Nonce { id, nonce } => {
                if let Some(gathering) = gatherer.find_by_id(id) {
                    gathering.handle_nonce(sender, nonce);
                }
            }
            SurveyStep::Challenge { id, path, min_view } => {
                if let Some(gathering) = gatherer.find_by_path(sender, &path) {
                    gathering.handle_challenge(&path, min_view, environment, outbox);
                } else if issued_at_us.is_some() {
                    let mut facts = vec![
                        Fact::State { highest_view: environment.get_highest_view().max(min_view), condition },
                        Fact::Clock { wall_us: now.wall_us.next_multiple_of(CLOCK_RESOLUTION_US) },
                    ];
                    // A validator that has just started does not know yet how far behind it is.
                    let is_behind =
                        condition == Condition::Recovering && environment.get_highest_view() < min_view;
                    let voter = match (ability, unreached_count) {
                        (VotingAbility::BlocksOnly, _) => Fact::VoterWithoutApplication,
                        (_, Some(0)) => Fact::Voter,
                        _ => Fact::PartiallyConnectedVoter,
                    };
                    let is_voter = ability != VotingAbility::Nothing;
                    facts.extend((is_voter && !is_behind).then_some(voter));
                    let is_recent =
                        condition != Condition::Recovering && prepare_votes.is_recent(min_view, context);
                    facts.extend(is_recent.then_some(Fact::Recent { view: min_view }));
                    facts.extend(unreached_count.and_then(Fact::from_unreached_count).filter(|_| is_voter));
                    let (root, signers) =
                        (path.compute_root(), Bitmap::from_indices(config.validator_count, [config.index]));
                    let groups = facts.into_iter().map(|fact| {
                        let signature = signer.sign_answer(&root, &fact);
                        AnswerGroup { fact, aggregate: Aggregate { signers: signers.clone(), signature } }
                    });
                    environment.send_step(
                        [sender],
                        SurveyStep::Answers { id, groups: groups.collect() },
                        outbox,
                    );
                }
            }
            SurveyStep::Answers { id, groups } => {
                if let Some(gathering) = gatherer.find_by_id(id) {
                    gathering.handle_answers(sender, groups, environment);
                }
            }
            SurveyStep::Result { path, groups } => {
                if let Some(gathering) = gatherer.find_by_path(sender, &path) {
                    gathering.handle_result(&path, &groups, environment, outbox);
                } else if let Some(issued_at_us) = issued_at_us {
                    let first_count = verifier.get_check_count();
                    requester.handle_result((path.compute_root(), issued_at_us), groups, environment);
                    self.unpaid_checks =
                        Some((sender, ANSWER_US * (verifier.get_check_count() - first_count)));
                }
            }
        }
    }

    /// Returns what the answers so far allow.
    pub fn poll(
        &mut self,
        recovery: &Recovery,
        cluster: ClusterStatus,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<RecoveryEvent> {
        self.halt_warning.poll(recovery, cluster.has_recent_progress, chain, context, &mut outbox.timers);
        let Self { verifier, gatherer, requester, pings, .. } = self;
        let root = &chain.get_tree().get_root().header;
        if root.height > 0 {
            requester.clock.record_slot(context.config.slots.get_time_ms(root.slot), context.now);
        }
        pings.poll(chain.get_view(), requester.is_survey_required(), context, outbox);
        let environment = Environment { context, chain, verifier, timeout_us: pings.get_timeout_us(context) };
        gatherer.poll(environment, outbox);
        requester.poll(recovery, (cluster, pings.has_measurement()), environment, outbox)
    }
}
