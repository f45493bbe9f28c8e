//! The stripes of one proposal: they are stored, passed on, repaired, and pulled when they are overdue.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use tiercert_types::{Block, ValidatorIndex};

use super::tree;
use crate::{
    chain::Chain,
    message::{Hop, Message, VerifiedProposal},
    overlay::{
        backoff::{Backoff, RetryKind},
        context::Context,
        outbox::Outbox,
    },
};

/// How long the first repairer waits for a relay after it has restored the relay's stripe.
const REPAIR_DELAY_US: u64 = 4_000;

/// A region behind a transit region loses stripes in both. From this many failed relays on, its parity may not suffice.
const MASS_LOSS_STRIPE_COUNT: usize = 2;

const MIN_MEASURED_STRIPE_COUNT: usize = 8;
/// The most requests of one peer that are answered for one block.
const MAX_REQUEST_COUNT: u8 = 4;

#[derive(Clone)]
struct StripeState {
    /// The highest level at which it was passed on.
    forwarded: Hop,
    /// Whether a copy came along its tree.
    is_relayed: bool,
    is_pulled: bool,
}

pub struct Assembly {
    proposal: Arc<VerifiedProposal>,
    stripes: Vec<Option<Bytes>>,
    states: Vec<StripeState>,
    /// Peers that asked for a stripe before it arrived.
    waiters: BTreeSet<(usize, ValidatorIndex)>,
    /// The first peer that sent a stripe to this validator as a member.
    first_sender: Option<ValidatorIndex>,
    /// The longest pause between two stripes that causes no pull.
    pull_timeout_us: u64,
    pull: Backoff,
    /// The number of pulls from peers nearer to the proposer.
    source_index: usize,
    pull_peers: BTreeSet<ValidatorIndex>,
    request_counts: BTreeMap<ValidatorIndex, u8>,
    repair_at_us: Option<u64>,
    sent_bytes: usize,
    /// Whether a stripe that was pulled has still come along its tree.
    pub has_spurious_pull: bool,
    /// Set once the body is complete and matches the header.
    pub block: Option<Arc<Block>>,
}

impl Assembly {
    pub fn new(proposal: Arc<VerifiedProposal>, pull_timeout_us: u64) -> Self {
        let stripe_count = proposal.layout.hashes.len();
        let state = StripeState { forwarded: Hop::Direct, is_relayed: false, is_pulled: false };
        Self {
            proposal,
            stripes: vec![None; stripe_count],
            states: vec![state; stripe_count],
            waiters: BTreeSet::new(),
            first_sender: None,
            pull_timeout_us,
            pull: Backoff::default(),
            source_index: 0,
            pull_peers: BTreeSet::new(),
            request_counts: BTreeMap::new(),
            repair_at_us: None,
            sent_bytes: 0,
            has_spurious_pull: false,
            block: None,
        }
    }

    /// Sends the `stripes` of this validator's own `block` to every region.
    pub fn publish(
        proposal: Arc<VerifiedProposal>,
        (block, stripes): (Block, Vec<Bytes>),
        context: &Context,
        outbox: &mut Outbox,
    ) -> Self {
        let mut assembly = Self::new(proposal, 0);
        assembly.stripes = stripes.into_iter().map(Some).collect();
        assembly.block = Some(Arc::new(block));
        for (index, relays) in tree::list_first_hops(&assembly.proposal, context) {
            assembly.send(relays, index, Hop::Region, context, outbox);
        }
        assembly
    }

    pub fn get_proposal(&self) -> &Arc<VerifiedProposal> {
        &self.proposal
    }

    pub fn get_stripe(&self, index: usize) -> Option<&Bytes> {
        self.stripes.get(index)?.as_ref()
    }

    fn count_missing(&self) -> usize {
        self.proposal.layout.get_data_count().saturating_sub(self.stripes.iter().flatten().count())
    }

    /// Whether enough stripes are held to restore the body.
    pub fn is_complete(&self) -> bool {
        self.count_missing() == 0
    }

    /// Whether one more stripe would only postpone the pull: it is not the last one, and no pull has been made.
    pub fn is_streaming(&self) -> bool {
        self.count_missing() > 1 && self.pull_peers.is_empty()
    }

    /// Whether the block is incomplete here, and proven in `chain`.
    pub fn is_missed_by(&self, chain: &Chain) -> bool {
        let header = &self.proposal.header;
        !self.is_complete() && chain.get_tree().lacks_proven_block(header, header.compute_hash())
    }

    /// The stripe bytes that were sent, divided by the size of a complete body of many stripes.
    pub fn get_amplification(&self) -> Option<f64> {
        let is_large = self.proposal.layout.get_data_count() >= MIN_MEASURED_STRIPE_COUNT;
        Some(self.sent_bytes as f64 / self.block.as_ref().filter(|_| is_large)?.body.len() as f64)
    }

    /// Stores an authentic stripe, and passes it on as `hop` asks. Returns whether it completes the body.
    pub fn insert(
        &mut self,
        sender: ValidatorIndex,
        (index, bytes, hop): (usize, Bytes, Hop),
        context: &Context,
        outbox: &mut Outbox,
    ) -> bool {
        let (was_complete, config, state) = (self.is_complete(), &context.config, &mut self.states[index]);
        let is_local = |peer: ValidatorIndex| config.topology.get_region(peer) == config.region;
        if !self.pull_peers.contains(&sender) {
            state.is_relayed |= is_local(sender);
            self.has_spurious_pull |= state.is_pulled;
            // The tree has worked after all, so the waiters get this stripe from it too.
            self.waiters.retain(|&(waited_index, waiter)| waited_index != index || !is_local(waiter));
        }
        if hop == Hop::Direct {
            self.first_sender.get_or_insert(sender);
        }
        if self.stripes[index].is_none() {
            self.stripes[index] = Some(bytes);
            // After a late repair of the region, the nearest sources are worth asking again.
            (self.pull, self.source_index) =
                (Backoff::starting_at(context.get_deadline_us(self.pull_timeout_us)), 0);
        }
        if hop > Hop::Direct && tree::is_upstream(&self.proposal, sender, hop, context) {
            self.forward(index, hop, context, outbox);
        }
        self.serve_waiters(context, outbox);
        !was_complete && self.is_complete()
    }

    fn send(
        &mut self,
        mut recipients: Vec<ValidatorIndex>,
        index: usize,
        hop: Hop,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let Some(bytes) = self.get_stripe(index).cloned() else { return };
        let own_index = context.config.index;
        if hop == Hop::Direct {
            recipients.retain(|&peer| peer != own_index && peer != self.proposal.header.get_proposer());
        }
        self.sent_bytes += bytes.len() * recipients.iter().filter(|&&peer| peer != own_index).count();
        let (proposal, index) = (self.proposal.clone(), index as u8);
        outbox.send(recipients, Message::Stripe { proposal, index, bytes, hop });
    }

    fn forward(&mut self, index: usize, hop: Hop, context: &Context, outbox: &mut Outbox) {
        let previous_hop = self.states[index].forwarded;
        if hop > previous_hop {
            self.states[index].forwarded = hop;
            for (recipients, hop) in tree::list_next_hops(&self.proposal, index, (previous_hop, hop), context)
            {
                self.send(recipients, index, hop, context, outbox);
            }
        }
    }

    fn serve_waiters(&mut self, context: &Context, outbox: &mut Outbox) {
        let served: Vec<_> =
            self.waiters.extract_if(.., |(index, _)| self.stripes[*index].is_some()).collect();
        for waiters in served.chunk_by(|first, second| first.0 == second.0) {
            self.send(
                waiters.iter().map(|(_, peer)| *peer).collect(),
                waiters[0].0,
                Hop::Direct,
                context,
                outbox,
            );
        }
    }

    pub fn handle_request(
        &mut self,
        sender: ValidatorIndex,
        indices: &[u8],
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let request_count = self.request_counts.entry(sender).or_default();
        if *request_count == MAX_REQUEST_COUNT {
            return;
        }
        *request_count += 1;
        let requested =
            (0..self.proposal.layout.get_data_count()).filter(|&index| indices.contains(&(index as u8)));
        let had_waiters = !self.waiters.is_empty();
        self.waiters.extend(requested.map(|index| (index, sender)));
        self.serve_waiters(context, outbox);
        // Its own timeout has passed if it has pulled, and it now pulls for the waiters.
        if !had_waiters && !self.waiters.is_empty() && self.source_index == 0 && !self.pull_peers.is_empty() {
            self.pull.reschedule(0);
        }
    }

    /// Sends one stripe, after which `recipient` pulls the others.
    pub fn announce(&mut self, recipient: ValidatorIndex, context: &Context, outbox: &mut Outbox) {
        if let Some(index) = self.stripes.iter().position(Option::is_some) {
            self.send(vec![recipient], index, Hop::Direct, context, outbox);
        }
    }

    /// Restores the body. A proposer whose stripes yield no block is blamed, and gets no vote from this validator.
    pub fn build_block(&mut self, context: &Context, outbox: &mut Outbox) {
        let VerifiedProposal { header, metadata, layout, .. } = &*self.proposal;
        let body = layout.decode(&mut self.stripes).ok();
        let Some(block) =
            body.and_then(|body| Block::from_parts(header.clone(), metadata.clone(), body).ok())
        else {
            return outbox.blame_signer(header.get_proposer());
        };
        let rank = context.get_roles(header.get_view()).get_repairer_rank(context.config.index);
        self.repair_at_us = rank
            .map(|rank| context.get_deadline_us(REPAIR_DELAY_US + rank as u64 * self.pull_timeout_us / 3));
        self.block = Some(Arc::new(block));
        self.serve_waiters(context, outbox);
    }

    /// As a repairer, takes the place of the relays whose stripes are overdue.
    pub fn repair(&mut self, context: &Context, outbox: &mut Outbox) {
        let states = &self.states[..self.proposal.layout.get_spread_count()];
        let overdue = (0..states.len()).filter(|&index| !states[index].is_relayed);
        let mut overdue = overdue.filter(|&index| states[index].forwarded < Hop::Region).peekable();
        if self.proposal.layout.is_relayable(&context.config.parameters)
            && self
                .repair_at_us
                .is_some_and(|repair_at_us| overdue.peek().is_some() && outbox.timers.poll(repair_at_us))
        {
            let overdue: Vec<_> = overdue.collect();
            overdue.iter().for_each(|&index| self.forward(index, Hop::Region, context, outbox));
            if overdue.len() >= MASS_LOSS_STRIPE_COUNT {
                let repairers = tree::list_served_repairers(&self.proposal, context);
                overdue
                    .iter()
                    .for_each(|&index| self.send(repairers.clone(), index, Hop::Direct, context, outbox));
            }
        }
    }

    /// Requests as many data stripes as are still needed, once they are overdue.
    pub fn pull_missing(&mut self, context: &Context, outbox: &mut Outbox) {
        if self.is_complete() {
            return;
        }
        let Some(attempt) = context.poll_retry(&mut self.pull, RetryKind::Pull, &mut outbox.timers) else {
            return;
        };
        let (view, proposer) = (self.proposal.header.get_view(), self.proposal.header.get_proposer());
        // The members of a cell all lack the same stripes. They ask one relay, and only that one asks further.
        let roles = context.get_roles(view);
        let is_repairer = roles.get_repairer_rank(context.config.index).is_some();
        let mut peers = match self.first_sender {
            Some(relay) if self.waiters.is_empty() && !is_repairer => {
                Vec::from_iter((attempt == 0).then_some(relay))
            }
            _ => {
                self.source_index += 1;
                tree::list_sources(&self.proposal, self.source_index - 1, &roles, context)
            }
        };
        if peers.is_empty() {
            peers.push(context.select_pull_peer(attempt));
        }
        // A peer of this region answers at once or not at all.
        let config = &context.config;
        if config.topology.get_region(peers[0]) == config.region && attempt < 4 {
            self.pull.reschedule(
                outbox.timers.start(self.pull_timeout_us * if self.waiters.is_empty() { 3 } else { 1 }),
            );
        }
        let missing = (0..self.stripes.len()).filter(|&index| self.stripes[index].is_none());
        let indices: Vec<_> = missing.take(self.count_missing()).map(|index| index as u8).collect();
        indices.iter().for_each(|&index| self.states[usize::from(index)].is_pulled = true);
        self.pull_peers.extend(&peers);
        outbox.send(peers, Message::StripeRequest { view, proposer, indices });
    }
}
