//! Spreads a proposal as stripes, each along its own tree, so that no validator sends many whole blocks.
//!
//! ```text
//! proposer -> the stripe's relay in each region -> its relay in each shard -> validator
//! ```
//!
//! There are at least two stripes and each carries the signed header, so a validator that loses one relay
//! still learns of the block. It then pulls the rest from the peer that delivered the header.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use tiercert_types::{Block, Certificate, Hash, Statement, ValidatorIndex, View};

use super::roles::MAX_STRIPE_COUNT;
use crate::{Hop, Message, Proposal, context::Context};

struct Assembly {
    proposal: Arc<Proposal>,
    stripes: Vec<Option<Bytes>>,
    /// The highest level at which each stripe was passed on.
    forwarded: Vec<Hop>,
    /// Peers that asked for a stripe before it arrived.
    waiters: BTreeSet<(u8, ValidatorIndex)>,
    upstream: ValidatorIndex,
    pull_at_us: u64,
    pull_count: u32,
    sent_bytes: usize,
}

impl Assembly {
    fn iter_missing(&self) -> impl Iterator<Item = u8> + '_ {
        (0..self.stripes.len() as u8).filter(|&index| self.stripes[index as usize].is_none())
    }

    /// Selects the relay of stripe `index`. Roles change only with a prepared block, which silent relays would
    /// prevent. So after a skipped view the relays rotate, and the signers of the skip proof are preferred.
    fn select_relay(&self, context: &Context, relays: &[ValidatorIndex], index: u8) -> Vec<ValidatorIndex> {
        let mut proofs = self.proposal.proofs.iter();
        let Some(skip) = proofs.find(|proof| matches!(proof.statement, Statement::Skip { .. })) else {
            return context.select(relays, index.into(), 1);
        };
        let signers: Vec<_> =
            relays.iter().copied().filter(|&relay| skip.aggregate.signers.contains(relay)).collect();
        let start = usize::from(index) + self.proposal.header.view as usize % MAX_STRIPE_COUNT;
        context.select(if signers.len() > 1 { &signers } else { relays }, start, 1)
    }

    fn is_complete(&self) -> bool {
        self.iter_missing().next().is_none()
    }

    fn send(&mut self, context: &mut Context, mut recipients: Vec<ValidatorIndex>, index: u8, hop: Hop) {
        let Some(bytes) = self.stripes[index as usize].clone() else { return };
        if hop == Hop::Direct {
            recipients.retain(|&peer| peer != context.index && peer != self.proposal.header.get_proposer());
        }
        self.sent_bytes += bytes.len() * recipients.iter().filter(|&&peer| peer != context.index).count();
        context.send(recipients, Message::Stripe { proposal: self.proposal.clone(), index, bytes, hop });
    }

    fn forward(&mut self, context: &mut Context, index: u8, hop: Hop) {
        let previous_hop = self.forwarded[index as usize];
        if hop <= previous_hop {
            return;
        }
        self.forwarded[index as usize] = hop;
        let (topology, region) = (context.topology.clone(), context.get_region());
        let roles = context.roles.get(self.proposal.header.get_view());
        let proposer_region = topology.get_region(self.proposal.header.get_proposer());
        if hop == Hop::Transit && previous_hop < Hop::Region && region != proposer_region {
            let third_regions =
                (0..topology.region_count).filter(|&third| third != region && third != proposer_region);
            let relays = third_regions
                .flat_map(|third| self.select_relay(context, &roles.regions[third].relays, index));
            self.send(context, relays.collect(), index, Hop::Region);
        }
        if hop >= Hop::Region && previous_hop < Hop::Region {
            let shards =
                roles.shards.iter().zip(&topology.shards).filter(|(_, shard)| shard.region == region);
            let relays = shards.flat_map(|(shard, _)| self.select_relay(context, &shard.relays, index));
            let mut relays: Vec<_> = relays.collect();
            // This validator may be its shard's relay too.
            if let Some(position) = relays.iter().position(|&relay| relay == context.index) {
                relays.remove(position);
                self.send(context, relays, index, Hop::Shard);
                if previous_hop < Hop::Shard {
                    self.send(
                        context,
                        topology.shards[context.get_shard()].members.clone(),
                        index,
                        Hop::Direct,
                    );
                }
            } else {
                self.send(context, relays, index, Hop::Shard);
            }
        } else if hop == Hop::Shard {
            self.send(context, topology.shards[context.get_shard()].members.clone(), index, Hop::Direct);
        }
    }

    /// Joins the stripes, and makes them slices of the body so that the data is held once.
    fn build_block(&mut self, context: &mut Context) -> Option<Arc<Block>> {
        let body =
            Bytes::from(self.stripes.iter().flatten().map(|stripe| &stripe[..]).collect::<Vec<_>>().concat());
        let mut remaining = body.clone();
        self.stripes.iter_mut().flatten().for_each(|stripe| *stripe = remaining.split_to(stripe.len()));
        let block = Block::from_parts(self.proposal.header.clone(), self.proposal.metadata.clone(), body);
        block.inspect_err(|_| context.blame_signer(self.proposal.header.get_proposer())).ok().map(Arc::new)
    }
}

/// How much of a view's proposal has arrived.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Arrival {
    Nothing,
    Partial,
    Complete,
}

/// The first proposal of each proposer in each recent view.
#[derive(Default)]
pub struct Stripes {
    assemblies: BTreeMap<(View, ValidatorIndex), Assembly>,
}

impl Stripes {
    pub fn contains(&self, proposal: &Proposal) -> bool {
        self.assemblies.contains_key(&(proposal.header.get_view(), proposal.header.get_proposer()))
    }

    /// Starts to assemble `proposal`, whose proposer the caller has checked. Returns whether it is authentic.
    pub fn open(&mut self, context: &mut Context, sender: ValidatorIndex, proposal: &Arc<Proposal>) -> bool {
        let (header, stripe_count) = (&proposal.header, proposal.stripe_hashes.len());
        let digest = proposal.compute_digest(&context.genesis.chain_id);
        let is_authentic = (1..=MAX_STRIPE_COUNT).contains(&stripe_count)
            && Hash::compute(&[&proposal.metadata]) == header.metadata_hash
            && context.scheme.verify_digest(header.get_proposer(), &digest, &proposal.signature);
        if !is_authentic {
            context.blame_relay(sender);
            return false;
        }
        self.insert_assembly(context, sender, proposal.clone(), vec![None; stripe_count]);
        true
    }

    fn insert_assembly(
        &mut self,
        context: &mut Context,
        upstream: ValidatorIndex,
        proposal: Arc<Proposal>,
        stripes: Vec<Option<Bytes>>,
    ) -> &mut Assembly {
        let key = (proposal.header.get_view(), proposal.header.get_proposer());
        let assembly = Assembly {
            proposal,
            forwarded: vec![Hop::Direct; stripes.len()],
            stripes,
            waiters: BTreeSet::new(),
            upstream,
            pull_at_us: context.now.monotonic_us + context.timeouts.pull_us,
            pull_count: 0,
            sent_bytes: 0,
        };
        self.assemblies.entry(key).insert_entry(assembly).into_mut()
    }

    /// Stores and passes on one stripe. Returns whether it completed its proposal.
    pub fn handle_stripe(
        &mut self,
        context: &mut Context,
        sender: ValidatorIndex,
        proposal: &Proposal,
        (index, bytes): (u8, Bytes),
        hop: Hop,
    ) -> bool {
        let assembly = self.assemblies.get_mut(&(proposal.header.get_view(), proposal.header.get_proposer()));
        let Some(assembly) =
            assembly.filter(|assembly| assembly.proposal.stripe_hashes == proposal.stripe_hashes)
        else {
            return false;
        };
        let Some(stripe) = assembly.stripes.get_mut(index as usize) else { return false };
        let is_new = stripe.is_none();
        if is_new {
            if Hash::compute(&[&bytes]) != proposal.stripe_hashes[index as usize] {
                context.blame_relay(sender);
                return false;
            }
            if bytes.len() > context.genesis.parameters.max_block_bytes.div_ceil(proposal.stripe_hashes.len())
            {
                context.blame_signer(proposal.header.get_proposer());
                return false;
            }
            *stripe = Some(bytes);
            assembly.pull_at_us = context.now.monotonic_us + context.timeouts.pull_us;
        }
        assembly.forward(context, index, hop);
        let waiters =
            assembly.waiters.extract_if(.., |waiter| waiter.0 == index).map(|(_, peer)| peer).collect();
        assembly.send(context, waiters, index, Hop::Direct);
        is_new && assembly.is_complete()
    }

    /// Returns the block of a complete proposal, or `None` if its body does not match its header.
    pub fn build_block(&mut self, context: &mut Context, key: (View, ValidatorIndex)) -> Option<Arc<Block>> {
        self.assemblies.get_mut(&key)?.build_block(context)
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        sender: ValidatorIndex,
        key: (View, ValidatorIndex),
        indices: &[u8],
    ) {
        let Some(assembly) = self.assemblies.get_mut(&key).filter(|_| context.admit_request(sender)) else {
            return;
        };
        for index in (0..assembly.stripes.len() as u8).filter(|index| indices.contains(index)) {
            if assembly.stripes[index as usize].is_some() {
                assembly.send(context, vec![sender], index, Hop::Direct);
            } else {
                assembly.waiters.insert((index, sender));
            }
        }
    }

    /// Sends one stripe of the proposal of `view`, after which `recipient` pulls the others.
    pub fn announce(&mut self, context: &mut Context, recipient: ValidatorIndex, view: View) {
        for (_, assembly) in
            self.assemblies.range_mut((view, ValidatorIndex(0))..=(view, ValidatorIndex(u32::MAX)))
        {
            if let Some(index) = assembly.stripes.iter().position(Option::is_some)
                && context.admit_request(recipient)
            {
                assembly.send(context, vec![recipient], index as u8, Hop::Direct);
            }
        }
    }

    /// Signs this validator's `block`, and sends it to the `regions`.
    pub fn publish(
        &mut self,
        context: &mut Context,
        block: &Block,
        proofs: Vec<Certificate>,
        regions: &[usize],
    ) {
        let parameters = &context.genesis.parameters;
        let min_count = if parameters.stripe_bytes >= parameters.max_block_bytes { 1 } else { 2 };
        let count = block.body.len().div_ceil(parameters.stripe_bytes).clamp(min_count, MAX_STRIPE_COUNT);
        let get_offset = |index: usize| index * block.body.len() / count;
        let stripes: Vec<_> =
            (0..count).map(|index| block.body.slice(get_offset(index)..get_offset(index + 1))).collect();
        let mut proposal = Proposal {
            header: block.header.clone(),
            metadata: block.metadata.clone(),
            stripe_hashes: stripes.iter().map(|stripe| Hash::compute(&[stripe])).collect(),
            signature: Default::default(),
            proofs,
        };
        proposal.signature = context.scheme.sign_digest(&proposal.compute_digest(&context.genesis.chain_id));
        let (index, roles) = (context.index, context.roles.get(block.header.get_view()));
        let assembly =
            self.insert_assembly(context, index, Arc::new(proposal), stripes.into_iter().map(Some).collect());
        for &region in regions {
            for stripe in 0..count {
                let relay = assembly.select_relay(context, &roles.regions[region].relays, stripe as u8);
                assembly.send(context, relay, stripe as u8, Hop::Transit);
            }
        }
    }

    pub fn get_arrival(&self, view: View) -> Arrival {
        let assemblies = self.assemblies.range((view, ValidatorIndex(0))..=(view, ValidatorIndex(u32::MAX)));
        let arrivals = assemblies
            .map(|(_, assembly)| if assembly.is_complete() { Arrival::Complete } else { Arrival::Partial });
        arrivals.max().unwrap_or(Arrival::Nothing)
    }

    /// Pulls the stripes that are overdue in `view`, and drops the proposals of old views.
    pub fn advance(&mut self, context: &mut Context, view: View) {
        while let Some(entry) = self.assemblies.first_entry().filter(|entry| entry.key().0 + 1 < view) {
            let assembly = entry.remove();
            if assembly.stripes.len() == MAX_STRIPE_COUNT && assembly.is_complete() {
                let body_bytes: usize = assembly.stripes.iter().flatten().map(Bytes::len).sum();
                let amplification = &mut context.statistics.max_block_amplification;
                *amplification = amplification.max(assembly.sent_bytes as f64 / body_bytes.max(1) as f64);
            }
        }
        for (&(view, proposer), assembly) in self.assemblies.range_mut((view, ValidatorIndex(0))..) {
            if !assembly.is_complete() && context.is_due(assembly.pull_at_us) {
                let peer = match assembly.pull_count {
                    0 => assembly.upstream,
                    pull_count => context.select_pull_peer(pull_count),
                };
                assembly.pull_count += 1;
                assembly.pull_at_us =
                    context.start_timer(context.timeouts.pull_us * assembly.pull_count.min(3) as u64);
                context.send(
                    [peer],
                    Message::StripeRequest { view, proposer, indices: assembly.iter_missing().collect() },
                );
            }
        }
    }
}
