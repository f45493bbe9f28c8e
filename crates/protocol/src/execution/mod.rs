//! Signs the results of this node's application, and carries the votes to the next proposers.
//!
//! ```text
//! small set:  validator -> next proposers
//! large set:  validator -> combiners of its shard -> next proposers
//! overdue:    validator -> collector -> next proposers
//! ```
//!
//! Each hop repeats in every view until a prepared block certifies the result. Slow applications look like a failed
//! role, so this path reports no failure, and nothing in consensus waits for it. See `journal/execution-votes.md`.

mod budget;
mod overhead;
mod tally;

use std::collections::BTreeMap;

use tiercert_consensus::advance_counters;
use tiercert_types::{
    Aggregate, ApplicationCounters, Bitmap, Block, Execution, MAX_UNCERTIFIED_COUNT, Refusal, ValidatorIndex,
    View,
};

pub use self::budget::{Work, WorkLimits};
use self::{budget::Throughput, tally::Tally};
use crate::{
    chain::Chain,
    interface::ApplicationReport,
    keys::{Signer, Verifier},
    message::{Hop, Message, SignedExecution},
    overlay::{context::Context, outbox::Outbox},
};

/// Up to this size all validators are connected, and a proposer adds their votes as quickly as a combiner would.
const MAX_DIRECT_SET_SIZE: usize = 40;
/// The votes go to a collector too while this many blocks are uncertified. Usually two or three are.
pub const OVERDUE_BLOCK_COUNT: u64 = 6;
/// The term of a collector. Each new one is dialed by all validators.
const COLLECTOR_VIEW_COUNT: u64 = 4;

/// What a proposal says of the application.
#[derive(Default)]
pub struct ProposedExecutions {
    pub counters: Option<ApplicationCounters>,
    pub executions: Vec<Execution>,
    /// One for each of `executions`.
    pub certificates: Vec<Aggregate>,
    /// Whether the block must have no transactions.
    pub is_backlog_full: bool,
}

#[derive(Default)]
pub struct Executions {
    report: ApplicationReport,
    throughput: Throughput,
    /// This and the tallies are by `app_height`.
    own_votes: BTreeMap<u64, SignedExecution>,
    shard_tallies: BTreeMap<u64, Tally>,
    /// The sum of each is a certificate.
    quorum_tallies: BTreeMap<u64, Tally>,
    /// Until this monotonic time, a combiner waits for the rest of its shard.
    combine_at_us: Option<u64>,
    /// The view of the last repetition.
    view: View,
}

fn get_latest_counters(chain: &Chain) -> Option<ApplicationCounters> {
    chain.get_latest().block.commitments.application
}

/// Returns the number of uncertified blocks, if that shows the results to be overdue.
pub fn count_overdue_results(chain: &Chain) -> Option<u64> {
    Some(get_latest_counters(chain)?.get_uncertified_count()).filter(|&count| count >= OVERDUE_BLOCK_COUNT)
}

impl Executions {
    /// A certificate is of the epoch of the block that carries it, so the new set signs the pending results again.
    pub fn enter_epoch(self) -> Self {
        Self { report: self.report, throughput: self.throughput, ..Self::default() }
    }

    pub fn set_report(&mut self, report: ApplicationReport, context: &Context) {
        if let Some(cost) = report.last_cost.filter(|_| report.last_cost != self.report.last_cost) {
            self.throughput.record_cost(cost, context.timeouts.block_interval_us);
        }
        self.own_votes.retain(|_, signed| report.votes.contains(&signed.vote));
        self.report = report;
    }

    pub fn get_work_limits(&self, context: &Context) -> WorkLimits {
        let gas = self.report.max_block_gas.unwrap_or(u64::MAX);
        self.throughput.get_limits(gas, context.timeouts.block_interval_us)
    }

    /// Whether the chain has an application, and this node's is not ready.
    pub fn lacks_application(&self, context: &Context) -> bool {
        context.config.initial_app_height.is_some() && !self.report.is_ready
    }

    /// Refuses submissions while this node's application cannot check them, or the backlog is full and stands still.
    pub fn check_admission(&self, chain: &Chain) -> Result<(), Refusal> {
        let latest = &chain.get_latest().block.commitments;
        if latest.application.is_some() && !self.report.is_ready {
            return Err(Refusal::Syncing);
        }
        if latest.is_execution_stalled() { Err(Refusal::Overloaded) } else { Ok(()) }
    }

    pub fn handle_votes(
        &mut self,
        sender: ValidatorIndex,
        votes: Vec<SignedExecution>,
        hop: Hop,
        chain: &Chain,
        context: &Context,
    ) {
        let Some(latest) = get_latest_counters(chain) else { return };
        let tallies = if hop == Hop::Shard { &mut self.shard_tallies } else { &mut self.quorum_tallies };
        for signed in votes {
            let app_height = signed.vote.execution.app_height;
            let is_usable = match app_height.saturating_sub(latest.certified_app_height) {
                1 => signed.vote.previous_hash == latest.last_execution_hash,
                distance => (2..=MAX_UNCERTIFIED_COUNT).contains(&distance),
            };
            if is_usable {
                tallies.entry(app_height).or_default().insert_part(sender, signed, chain.get_view(), context);
            }
        }
    }

    /// Returns the certified executions that continue `parent`.
    pub fn select_executions(&self, parent: &Block) -> ProposedExecutions {
        let mut proposed = ProposedExecutions::default();
        let Some(parent) = parent.commitments.application else { return proposed };
        let mut last_hash = parent.last_execution_hash;
        for app_height in parent.certified_app_height + 1..=parent.app_height {
            let certificate = self.quorum_tallies.get(&app_height).and_then(Tally::get_sum);
            let Some(certificate) = certificate.filter(|held| held.vote.previous_hash == last_hash) else {
                break;
            };
            last_hash = certificate.vote.execution.compute_hash();
            proposed.executions.push(certificate.vote.execution.clone());
            proposed.certificates.push(certificate.aggregate.clone());
        }
        let counters =
            advance_counters(&parent, &proposed.executions).expect("the executions continue parent");
        ProposedExecutions {
            counters: Some(counters),
            is_backlog_full: counters.app_height == parent.app_height,
            ..proposed
        }
    }

    pub fn poll(
        &mut self,
        signer: &Signer,
        verifier: &Verifier,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let Some(latest) = get_latest_counters(chain).filter(|_| !chain.get_windows().is_far_behind()) else {
            return;
        };
        // If the latest block is abandoned, the repetitions fill the tallies again.
        let first_app_height = latest.certified_app_height + 1;
        for tallies in [&mut self.shard_tallies, &mut self.quorum_tallies] {
            tallies.retain(|&app_height, _| app_height >= first_app_height);
            // After a repair of the applications, an old certificate that continues no certified result would outweigh
            // the new votes.
            tallies
                .entry(first_app_height)
                .and_modify(|tally| tally.retain_successors(latest.last_execution_hash));
        }
        self.own_votes.retain(|&app_height, _| app_height >= first_app_height);

        let (config, view) = (&context.config, chain.get_view());
        let is_new_view = std::mem::replace(&mut self.view, view) != view;
        let has_new_vote = self.sign_votes(first_app_height, signer, context);
        let has_new_sum = self.combine_shard_votes(verifier, context, outbox);
        for tally in self.quorum_tallies.values_mut() {
            tally.update_certificate(verifier, context, outbox);
        }
        if !(is_new_view || has_new_vote || has_new_sum) {
            return;
        }
        let proposers = [view, view + 1].map(|view| chain.get_proposer(view));
        if is_new_view || has_new_vote {
            if config.topology.rule_size <= MAX_DIRECT_SET_SIZE {
                send_votes(proposers, self.own_votes.values(), Hop::Direct, outbox);
            } else {
                let roles = context.get_current_roles();
                send_votes(roles.iter_combiners(config.shard), self.own_votes.values(), Hop::Shard, outbox);
            }
        }
        if is_new_view || has_new_sum {
            send_votes(
                proposers,
                self.shard_tallies.values().filter_map(Tally::get_sum),
                Hop::Direct,
                outbox,
            );
        }
        if is_new_view {
            let others = proposers.into_iter().filter(|&proposer| proposer != config.index);
            send_votes(others, self.quorum_tallies.values().filter_map(Tally::get_sum), Hop::Direct, outbox);
            if count_overdue_results(chain).is_some() {
                send_votes([select_collector(view, context)], self.own_votes.values(), Hop::Direct, outbox);
            }
        }
    }

    /// Signs the reported results from `first_app_height` on, and returns whether any is new.
    fn sign_votes(&mut self, first_app_height: u64, signer: &Signer, context: &Context) -> bool {
        let (config, vote_count) = (&context.config, self.own_votes.len());
        let app_heights = first_app_height..first_app_height + MAX_UNCERTIFIED_COUNT;
        for vote in self.report.votes.iter().filter(|vote| app_heights.contains(&vote.execution.app_height)) {
            self.own_votes.entry(vote.execution.app_height).or_insert_with(|| SignedExecution {
                vote: vote.clone(),
                aggregate: Aggregate {
                    signers: Bitmap::from_indices(config.validator_count, [config.index]),
                    signature: signer.sign_execution(vote, config.epoch),
                },
            });
        }
        self.own_votes.len() > vote_count
    }

    /// Adds the votes of this shard once all have arrived or the wait is over, and returns whether a sum has changed.
    fn combine_shard_votes(&mut self, verifier: &Verifier, context: &Context, outbox: &mut Outbox) -> bool {
        if !self.shard_tallies.values().any(Tally::is_changed) {
            self.combine_at_us = None;
            return false;
        }
        let combine_at_us =
            *self.combine_at_us.get_or_insert(context.get_deadline_us(context.timeouts.local_us));
        let (is_due, roles) = (outbox.timers.poll(combine_at_us), context.get_current_roles());
        let mut has_new_sum = false;
        for tally in self.shard_tallies.values_mut() {
            let mut members = context.config.get_shard_members().iter();
            if is_due || members.all(|&member| tally.has_part(member) || !context.is_expected(member, &roles))
            {
                has_new_sum |= tally.update_sum(verifier, context, outbox);
            }
        }
        self.combine_at_us.take_if(|_| is_due);
        has_new_sum
    }
}

/// Rotates through the whole set, and depends on nothing that faulty validators can influence.
fn select_collector(view: View, context: &Context) -> ValidatorIndex {
    let order = &context.config.topology.proposer_order;
    order[(view.0 / COLLECTOR_VIEW_COUNT) as usize % order.len()]
}

fn send_votes<'a>(
    recipients: impl IntoIterator<Item = ValidatorIndex>,
    votes: impl Iterator<Item = &'a SignedExecution>,
    hop: Hop,
    outbox: &mut Outbox,
) {
    let votes = Vec::from_iter(votes.take(MAX_UNCERTIFIED_COUNT as usize).cloned());
    if !votes.is_empty() {
        outbox.send(recipients, Message::ExecutionVotes { votes, hop });
    }
}
