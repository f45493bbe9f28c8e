//! Connects the voter to the clock, the log and the proposer schedule.
//!
//! It decides when the voter gets each event. Every rule on what may be signed is in `tiercert_consensus`, which lists
//! the facts that it takes on trust from here.

mod equivocation;
mod pacemaker;
mod slowness;

use std::{collections::VecDeque, sync::Arc};

use tiercert_consensus::{
    Action, CLOCK_SKEW_MS, Event, Missing, ProposalError, ProposalPermit, RecoveryEvent, SharePermit,
    ValidBlock, Validation, VotePermit, Voter, find_parent,
};
use tiercert_types::{
    Block, DurableState, Epoch, ForceApproval, Hash, Height, Record, Slot, Statement, View, VoteLogState,
};

use self::{equivocation::Equivocation, pacemaker::Pacemaker};
use crate::{
    chain::Chain,
    config::Config,
    data::{Arrival, Proposals},
    interface::{Start, SyncId},
    keys::Verifier,
    log::Log,
    next_epoch::NextEpoch,
    overlay::{context::Context, outbox::Outbox},
    time::Timers,
};

/// Rule 3 is tried in this many of the latest prepared views.
const COMMIT_VIEW_COUNT: usize = 4;

pub enum Permit {
    Proposal(ProposalPermit),
    Vote(VotePermit),
    Share(SharePermit),
}

/// What is known of the proposals of the current view.
#[derive(Default)]
struct ViewState {
    valid_block: Option<ValidBlock>,
    invalid_hashes: Vec<Hash>,
    /// What keeps a proposal from being judged.
    missing: Option<Missing>,
}

pub struct Agreement {
    config: Arc<Config>,
    verifier: Verifier,
    voter: Voter,
    pacemaker: Pacemaker,
    pub equivocation: Equivocation,
    view_state: ViewState,
    /// The sync of each outstanding [`Action::Persist`].
    sync_ids: VecDeque<SyncId>,
    permits: VecDeque<Permit>,
    /// The revision of the chain that the voter has seen.
    revision: u64,
    /// The first slot in which this validator may propose, if it is the proposer of the current view.
    own_slot: Option<Slot>,
    /// The highest height for which a store vote was cast.
    store_vote_height: Height,
    was_voting: bool,
    /// The height of the latest prepared block when the log was confirmed. No lost disk held a higher one.
    recovery_height: Option<Height>,
    /// Whether the blocks up to `recovery_height` have been synced, with none known to be damaged.
    has_recovered_blocks: bool,
}

impl Agreement {
    pub fn restore(
        config: Arc<Config>,
        verifier: Verifier,
        state: &DurableState,
        start: Start,
        chain: &Chain,
        log: &mut Log,
    ) -> Self {
        let (voter, actions) = match start {
            Start::Restart => Voter::restore(config.threshold, state, chain.get_tree()),
            Start::FirstProcess => Voter::enter_epoch(config.threshold, state, chain.get_tree()),
        };
        let (pacemaker, view_state, sync_ids, permits) = Default::default();
        // Clients accept no saved certificate of this epoch below the last block of the previous one.
        let store_vote_height =
            if config.epoch == Epoch::ZERO { Height::ZERO } else { chain.get_full_height() - 1 };
        let mut agreement = Self {
            config,
            equivocation: Equivocation::new(verifier.clone()),
            verifier,
            voter,
            pacemaker,
            view_state,
            sync_ids,
            permits,
            revision: 0,
            own_slot: None,
            store_vote_height,
            was_voting: false,
            recovery_height: None,
            has_recovered_blocks: false,
        };
        agreement.execute(actions, log);
        agreement
    }

    pub fn get_voter(&self) -> &Voter {
        &self.voter
    }

    /// Whether the validator has recovered and caught up, and so votes in the current view.
    pub fn is_voting(&self, chain: &Chain) -> bool {
        self.voter.get_recovery().allows_vote(chain.get_view()) && !chain.get_windows().is_far_behind()
    }

    /// A restored validator also counts among the f until it again stores the blocks of its earlier store votes.
    pub fn update_vote_log_state(&mut self, chain: &Chain, log: &Log) -> VoteLogState {
        let recovery = self.voter.get_recovery();
        if recovery.is_log_confirmed() && !self.has_recovered_blocks {
            let latest_height = chain.get_tree().get_latest_block().header.get_height();
            self.has_recovered_blocks = log.get_synced_height()
                >= *self.recovery_height.get_or_insert(latest_height)
                && chain.damage.is_empty();
        }
        if self.has_recovered_blocks {
            VoteLogState::Confirmed
        } else if recovery.is_log_lost() {
            VoteLogState::Lost
        } else if recovery.can_resume() {
            VoteLogState::Unconfirmed
        } else {
            VoteLogState::Copy
        }
    }

    /// The current view's block, if it has been found valid.
    pub fn get_valid_block(&self, chain: &Chain) -> Option<&Arc<Block>> {
        let block = self.view_state.valid_block.as_ref()?.get_block();
        (block.header.get_view() == chain.get_view()).then_some(block)
    }

    pub fn get_missing(&self) -> Option<Missing> {
        self.view_state.missing
    }

    pub fn get_proposal_time_us(&self, chain: &Chain, context: &Context) -> u64 {
        self.pacemaker.get_proposal_time_us(chain, context)
    }

    /// By how much the measured views exceed the expected ones.
    pub fn get_slack_us(&self, context: &Context) -> u64 {
        self.pacemaker.get_slack_us(context)
    }

    pub fn get_timeout_count(&self) -> u64 {
        self.pacemaker.timeout_count
    }

    pub fn take_permit(&mut self) -> Option<Permit> {
        self.permits.pop_front()
    }

    fn dispatch(&mut self, event: Event, chain: &mut Chain, log: &mut Log) {
        let actions = self.voter.handle(event, chain.get_tree_mut());
        self.execute(actions, log);
    }

    fn execute(&mut self, actions: Vec<Action>, log: &mut Log) {
        for action in actions {
            match action {
                Action::Persist(records) => {
                    if records == [Record::StateLost] {
                        tracing::warn!(
                            "the log lacks a vote that this validator sent: waiting for t running peers"
                        );
                    }
                    records.into_iter().for_each(|record| log.append(record));
                    self.sync_ids.push_back(log.request_sync());
                }
                Action::Propose(permit) => self.permits.push_back(Permit::Proposal(permit)),
                Action::SignVote(permit) => self.permits.push_back(Permit::Vote(permit)),
                Action::SignShare(permit) => self.permits.push_back(Permit::Share(permit)),
            }
        }
    }

    pub fn handle_recovery(&mut self, event: RecoveryEvent, chain: &mut Chain, log: &mut Log) {
        self.dispatch(Event::Recovery(event), chain, log);
    }

    /// Takes a verified signature of this validator on `statement`.
    pub fn handle_own_vote(&mut self, statement: Statement, chain: &mut Chain, log: &mut Log) {
        self.dispatch(Event::OwnVote(statement), chain, log);
    }

    pub fn handle_report(&mut self, nonce: Hash, chain: &mut Chain, log: &mut Log) {
        self.dispatch(Event::Report(nonce), chain, log);
        // Rule 5 now applies to a lost log too.
        self.revision = 0;
    }

    pub fn handle_approval(&mut self, chain: &mut Chain, log: &mut Log) {
        self.dispatch(Event::Approval, chain, log);
    }

    pub fn handle_endorsement(
        &mut self,
        id: ForceApproval,
        block: Option<Arc<Block>>,
        chain: &mut Chain,
        log: &mut Log,
    ) {
        self.dispatch(Event::Endorsement(id, block), chain, log);
        // The block may have become final before it was held.
        chain.refresh();
    }

    /// Rule 5, for a final block whose full certificate may not exist yet.
    fn vote_for_final(&mut self, height: Height, chain: &mut Chain, log: &mut Log) {
        if !chain.has_full(height) && height > chain.get_highest_saved() {
            self.dispatch(Event::Final(height), chain, log);
        }
    }

    /// Must precede the delivery of `height`, after which the voter no longer sees its block.
    pub fn handle_preliminary(&mut self, height: Height, chain: &mut Chain, log: &mut Log) {
        self.dispatch(Event::RootChanged, chain, log);
        self.vote_for_final(height, chain, log);
    }

    pub fn poll(
        &mut self,
        proposals: &Proposals,
        chain: &mut Chain,
        log: &mut Log,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        while self.sync_ids.pop_front_if(|sync_id| log.is_synced(*sync_id)).is_some() {
            self.dispatch(Event::Synced, chain, log);
        }
        if !chain.damage.is_empty() {
            self.withhold_store_votes();
        }
        let (view, now_us, is_voting) = (chain.get_view(), context.now.monotonic_us, self.is_voting(chain));
        if self.pacemaker.enter_view(proposals, chain, context) {
            self.view_state = ViewState::default();
        }
        if is_voting != std::mem::replace(&mut self.was_voting, is_voting) && is_voting {
            self.pacemaker.restart_view(now_us);
            self.revision = 0;
        }
        if chain.get_windows().is_far_behind() {
            return;
        }
        if std::mem::replace(&mut self.revision, chain.get_revision()) != chain.get_revision() {
            self.handle_chain_change(chain, log);
        }
        // What is urgent leaves before a proposal is validated.
        if log.has_output() || !self.permits.is_empty() {
            return outbox.timers.wake_at(now_us);
        }
        self.try_propose(view, chain, log, context, &mut outbox.timers);
        self.try_prepare(proposals, chain, log, context, &mut outbox.timers);
        self.try_skip(proposals, chain, log, context, &mut outbox.timers);
        self.cast_store_votes(chain, log);
    }

    fn handle_chain_change(&mut self, chain: &mut Chain, log: &mut Log) {
        self.dispatch(Event::Recovery(RecoveryEvent::TreeChanged), chain, log);
        let (tree, view, windows) = (chain.get_tree(), chain.get_view(), chain.get_windows());
        let prepared_views: Vec<_> =
            tree.iter_prepared().rev().take(COMMIT_VIEW_COUNT).map(|(view, _)| view).collect();
        let final_heights =
            tree.iter_final().map(|id| id.height).take_while(|&height| windows.is_near_full_height(height));
        let final_heights: Vec<_> = final_heights.collect();
        let own_parent =
            find_parent(tree, view, None).ok().filter(|_| chain.get_proposer(view) == self.config.index);
        self.own_slot = own_parent.map(|parent| parent.header.slot + 1);
        prepared_views.into_iter().for_each(|view| self.dispatch(Event::Prepared(view), chain, log));
        final_heights.into_iter().for_each(|height| self.vote_for_final(height, chain, log));
    }

    fn try_propose(
        &mut self,
        view: View,
        chain: &mut Chain,
        log: &mut Log,
        context: &Context,
        timers: &mut Timers,
    ) {
        if let Some(slot) = self.own_slot
            && self.voter.can_propose(view)
            && !chain.get_windows().is_backlog_full()
            && timers.poll(context.get_cluster_time().to_monotonic_us(self.config.slots.get_time_ms(slot)))
        {
            self.dispatch(Event::ProposerTurn, chain, log);
        }
    }

    fn try_prepare(
        &mut self,
        proposals: &Proposals,
        chain: &mut Chain,
        log: &mut Log,
        context: &Context,
        timers: &mut Timers,
    ) {
        self.view_state.missing = None;
        for block in proposals.iter_blocks(chain.get_view()) {
            let is_judged =
                self.view_state.valid_block.is_some() || self.view_state.invalid_hashes.contains(&block.hash);
            if !is_judged {
                match self.validate(block, proposals, chain, timers) {
                    Ok(valid_block) => self.view_state.valid_block = Some(valid_block),
                    Err(ProposalError::Invalid(violation)) => {
                        tracing::warn!(
                            proposer = block.header.proposer,
                            view = block.header.view,
                            ?violation,
                            "a proposal is invalid"
                        );
                        self.view_state.invalid_hashes.push(block.hash)
                    }
                    Err(ProposalError::Missing(missing)) => self.view_state.missing = Some(missing),
                    Err(ProposalError::Deferred) => {}
                    Err(ProposalError::Early) => {
                        let slot_time_ms = self.config.slots.get_time_ms(block.header.slot);
                        timers.wake_at(timers.now.to_monotonic_us(slot_time_ms - CLOCK_SKEW_MS));
                    }
                }
            }
        }
        if let Some(valid_block) = self.view_state.valid_block.clone() {
            self.pacemaker.record_vote(chain, context);
            let block = valid_block.get_block();
            if let Some((next, _)) = chain.next_epoch.as_mut().zip(block.commitments.get_next_epoch_hash()) {
                next.record_attempt(block.header.get_height());
            }
            chain.insert_block(block);
            self.dispatch(Event::Proposal(valid_block), chain, log);
        }
    }

    fn validate(
        &self,
        block: &Arc<Block>,
        proposals: &Proposals,
        chain: &Chain,
        timers: &Timers,
    ) -> Result<ValidBlock, ProposalError> {
        let included = chain.read_transaction_index();
        let validation = Validation {
            epoch: self.config.epoch,
            slots: self.config.slots,
            max_transaction_count: self.config.get_max_transaction_count(),
            schedule: &self.config.schedule,
            tree: chain.get_tree(),
            included: chain.damage.is_index_complete().then_some(&included),
            next_epoch_hash: chain.next_epoch.as_ref().map(NextEpoch::get_hash),
            now_ms: timers.now.wall_us / 1000,
            verify_votes: &|votes| self.verifier.verify_votes(votes),
            verify_execution: &|index, vote| {
                let certificate = proposals.get_execution_certificates(&block.header).get(index);
                certificate.is_some_and(|certificate| self.verifier.verify_execution(vote, certificate))
            },
        };
        validation.validate_block(block, proposals.get_evidence(&block.header))
    }

    fn try_skip(
        &mut self,
        proposals: &Proposals,
        chain: &mut Chain,
        log: &mut Log,
        context: &Context,
        timers: &mut Timers,
    ) {
        if !self.voter.can_skip(chain.get_tree()) {
            return;
        }
        let (view, latest_us) = (chain.get_view(), context.get_deadline_us(context.timeouts.proposal_us));
        let blocks =
            proposals.iter_blocks(view).filter(|block| !self.view_state.invalid_hashes.contains(&block.hash));
        let first_slot = blocks.map(|block| block.header.slot).min();
        let may_get_vote = first_slot
            .is_some_and(|slot| timers.now.to_monotonic_us(self.config.slots.get_time_ms(slot)) <= latest_us);
        let is_equivocated = self.equivocation.is_proven(view);
        let is_rejected =
            (proposals.get_arrival(view) == Arrival::Complete && !may_get_vote) || is_equivocated;
        // The next proposer has no earlier slot to offer, so without a timeout the views would pass at network speed.
        let is_earliest = first_slot.is_some_and(|slot| slot <= chain.get_latest().block.header.slot + 1);
        if (is_rejected && !is_earliest)
            || is_equivocated
            || timers.poll(self.pacemaker.get_deadline_us(proposals, chain, context))
        {
            self.pacemaker.record_skip(is_rejected, proposals, chain, context);
            self.dispatch(Event::Timeout(view), chain, log);
        }
    }

    /// Drops the store votes during whose sync damage was found. They are cast again after the repair.
    fn withhold_store_votes(&mut self) {
        self.permits.retain(|permit| {
            let Permit::Vote(permit) = permit else { return true };
            let Statement::Store { height } = permit.get_statement() else { return true };
            self.store_vote_height = self.store_vote_height.min(height.saturating_sub(1));
            false
        });
    }

    /// A validator that is catching up votes only near the top, since a saved certificate covers all lower heights.
    fn cast_store_votes(&mut self, chain: &mut Chain, log: &mut Log) {
        let lowest_useful = chain.get_highest_full().saturating_sub(2).max(chain.get_highest_saved());
        if chain.damage.is_empty() && self.voter.can_store() {
            for height in
                (self.store_vote_height + 1).max(lowest_useful).iter_through(chain.get_full_height())
            {
                self.store_vote_height = height;
                self.dispatch(Event::Stored(height), chain, log);
            }
        }
    }
}
