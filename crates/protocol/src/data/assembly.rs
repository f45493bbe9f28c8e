//! The stripes of one proposal, each of which travels along its own tree.
//!
//! ```text
//! proposer -> the stripe's relay in each region -> its relay in each shard -> validator
//! ```

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use tiercert_types::{Block, Statement, ValidatorIndex};

use crate::{
    message::{Hop, Message, VerifiedProposal},
    overlay::{
        retry::{Retry, RetryKind},
        roles::MAX_STRIPE_COUNT,
        router::Router,
    },
    time::Timers,
};

pub struct Assembly {
    proposal: Arc<VerifiedProposal>,
    stripes: Vec<Option<Bytes>>,
    /// The highest level at which each stripe was passed on.
    forwarded: Vec<Hop>,
    /// Peers that asked for a stripe before it arrived.
    waiters: BTreeSet<(u8, ValidatorIndex)>,
    upstream: ValidatorIndex,
    pull: Retry,
    sent_bytes: usize,
    /// Set once the body is complete and matches the header.
    pub block: Option<Arc<Block>>,
}

impl Assembly {
    pub fn new(proposal: Arc<VerifiedProposal>, upstream: ValidatorIndex) -> Self {
        let stripe_count = proposal.stripe_hashes.len();
        Self {
            proposal,
            stripes: vec![None; stripe_count],
            forwarded: vec![Hop::Direct; stripe_count],
            waiters: BTreeSet::new(),
            upstream,
            pull: Retry::default(),
            sent_bytes: 0,
            block: None,
        }
    }

    pub fn get_proposal(&self) -> &Arc<VerifiedProposal> {
        &self.proposal
    }

    pub fn get_stripe(&self, index: u8) -> Option<&Bytes> {
        self.stripes.get(usize::from(index))?.as_ref()
    }

    fn iter_indices(&self) -> impl Iterator<Item = u8> + use<> {
        0..self.stripes.len() as u8
    }

    pub fn is_complete(&self) -> bool {
        self.stripes.iter().all(Option::is_some)
    }

    /// The stripe bytes that were sent, divided by the size of a complete body of the most stripes.
    pub fn get_amplification(&self) -> Option<f64> {
        let block = self.block.as_ref().filter(|_| self.stripes.len() == MAX_STRIPE_COUNT)?;
        Some(self.sent_bytes as f64 / block.body.len().max(1) as f64)
    }

    /// Stores a stripe that matches its hash, and sends it to those who wait. Returns whether it is new.
    pub fn insert(&mut self, index: u8, bytes: Bytes, router: &mut Router) -> bool {
        let is_new = self.get_stripe(index).is_none();
        if is_new {
            self.stripes[usize::from(index)] = Some(bytes);
            self.pull.reschedule(router.get_deadline_us(router.get_timeouts().pull_us));
            let waiters =
                self.waiters.extract_if(.., |waiter| waiter.0 == index).map(|(_, peer)| peer).collect();
            self.send(waiters, index, Hop::Direct, router);
        }
        is_new
    }

    /// Selects the relay of stripe `index`. Roles change only with a prepared block, which silent relays would
    /// prevent. So after a skipped view the relays rotate, and the signers of the skip proof are preferred.
    fn select_relay(&self, relays: &[ValidatorIndex], index: u8, router: &Router) -> Vec<ValidatorIndex> {
        let mut proofs = self.proposal.proofs.iter();
        let Some(skip) = proofs.find(|proof| matches!(proof.statement, Statement::Skip { .. })) else {
            return router.select(relays, index.into(), 1);
        };
        let signers: Vec<_> =
            relays.iter().copied().filter(|&relay| skip.aggregate.signers.contains(relay)).collect();
        let start = usize::from(index) + self.proposal.header.view as usize % MAX_STRIPE_COUNT;
        router.select(if signers.len() > 1 { &signers } else { relays }, start, 1)
    }

    fn send(&mut self, mut recipients: Vec<ValidatorIndex>, index: u8, hop: Hop, router: &mut Router) {
        let Some(bytes) = self.get_stripe(index).cloned() else { return };
        let own_index = router.get_config().index;
        if hop == Hop::Direct {
            recipients.retain(|&peer| peer != own_index && peer != self.proposal.header.get_proposer());
        }
        self.sent_bytes += bytes.len() * recipients.iter().filter(|&&peer| peer != own_index).count();
        router.send(recipients, Message::Stripe { proposal: self.proposal.clone(), index, bytes, hop });
    }

    /// Sends the stripes of this validator's own proposal to every region, remote ones first.
    pub fn publish(&mut self, router: &mut Router) {
        let (roles, own_region) =
            (router.get_roles(self.proposal.header.get_view()), router.get_config().region);
        for offset in 1..=roles.regions.len() {
            for index in self.iter_indices() {
                let relay = self.select_relay(
                    &roles.regions[(own_region + offset) % roles.regions.len()].relays,
                    index,
                    router,
                );
                self.send(relay, index, Hop::Transit, router);
            }
        }
    }

    /// Passes stripe `index` on as far as `hop` asks, and as it has not been passed on before.
    pub fn forward(&mut self, index: u8, hop: Hop, router: &mut Router) {
        let previous_hop = self.forwarded[usize::from(index)];
        if hop <= previous_hop {
            return;
        }
        self.forwarded[usize::from(index)] = hop;
        let (config, roles) =
            (router.get_config().clone(), router.get_roles(self.proposal.header.get_view()));
        let mut is_shard_relay = hop == Hop::Shard;
        if hop >= Hop::Region && previous_hop < Hop::Region {
            let origin = config.topology.get_region(self.proposal.header.get_proposer());
            if hop == Hop::Transit && config.region != origin {
                let third_regions =
                    (0..roles.regions.len()).filter(|&third| third != config.region && third != origin);
                let relays = third_regions
                    .flat_map(|third| self.select_relay(&roles.regions[third].relays, index, router));
                self.send(relays.collect(), index, Hop::Region, router);
            }
            let shards = roles
                .shards
                .iter()
                .zip(&config.topology.shards)
                .filter(|(_, shard)| shard.region == config.region);
            let relays = shards.flat_map(|(shard, _)| self.select_relay(&shard.relays, index, router));
            let (own, others): (Vec<_>, Vec<_>) = relays.partition(|&relay| relay == config.index);
            self.send(others, index, Hop::Shard, router);
            is_shard_relay = !own.is_empty() && previous_hop < Hop::Shard;
        }
        if is_shard_relay {
            self.send(config.get_shard_members().to_vec(), index, Hop::Direct, router);
        }
    }

    pub fn handle_request(&mut self, sender: ValidatorIndex, indices: &[u8], router: &mut Router) {
        for index in self.iter_indices().filter(|index| indices.contains(index)) {
            if self.get_stripe(index).is_some() {
                self.send(vec![sender], index, Hop::Direct, router);
            } else {
                self.waiters.insert((index, sender));
            }
        }
    }

    /// Sends one stripe, after which `recipient` pulls the others.
    pub fn announce(&mut self, recipient: ValidatorIndex, router: &mut Router) {
        if let Some(index) = self.stripes.iter().position(Option::is_some) {
            self.send(vec![recipient], index as u8, Hop::Direct, router);
        }
    }

    /// Joins the stripes, and makes them slices of the body so that the data is held once.
    pub fn build_block(&mut self, router: &mut Router) {
        let body =
            Bytes::from(self.stripes.iter().flatten().map(|stripe| &stripe[..]).collect::<Vec<_>>().concat());
        let mut remaining = body.clone();
        self.stripes.iter_mut().flatten().for_each(|stripe| *stripe = remaining.split_to(stripe.len()));
        match Block::from_parts(self.proposal.header.clone(), self.proposal.metadata.clone(), body) {
            Ok(block) => self.block = Some(Arc::new(block)),
            Err(_) => router.health.blame_signer(self.proposal.header.get_proposer()),
        }
    }

    /// Requests the overdue stripes, first from the peer that delivered the header.
    pub fn pull_missing(&mut self, router: &mut Router, timers: &mut Timers) {
        if !self.is_complete()
            && let Some(attempt) = router.poll_retry(&mut self.pull, RetryKind::Pull, timers)
        {
            let peer = if attempt == 0 { self.upstream } else { router.select_pull_peer(attempt) };
            let (view, proposer) = (self.proposal.header.get_view(), self.proposal.header.get_proposer());
            let indices = self.iter_indices().filter(|&index| self.get_stripe(index).is_none()).collect();
            router.send([peer], Message::StripeRequest { view, proposer, indices });
        }
    }
}
