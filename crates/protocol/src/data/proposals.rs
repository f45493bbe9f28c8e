//! The proposals of the recent views. Each is spread as stripes, so that no validator sends many whole blocks.
//!
//! A block stays here, and has no effect, until it is valid or proven.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
};

use bytes::Bytes;
use tiercert_consensus::ProposalPermit;
use tiercert_types::{Block, Certificate, Header, ValidatorIndex, View};

use super::{assembly::Assembly, tree::plan_transits};
use crate::{
    chain::{Chain, VIEW_WINDOW},
    coding::StripeLayout,
    keys::Signer,
    message::{Hop, Proposal, VerifiedProposal},
    overlay::{context::Context, outbox::Outbox},
};

/// The rate at which a body is expected to spread, before any backoff.
const BODY_BYTES_PER_US: u64 = 20;
/// The backoff of the pull timeout is in eighths.
const MAX_PULL_BACKOFF: u64 = 56;

/// How much of a view's proposal has arrived.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Arrival {
    Nothing,
    Partial,
    Complete,
}

type Key = (View, ValidatorIndex);

fn get_key(header: &Header) -> Key {
    (header.get_view(), header.get_proposer())
}

fn get_keys(view: View) -> RangeInclusive<Key> {
    (view, ValidatorIndex(0))..=(view, ValidatorIndex(u32::MAX))
}

/// Whether `header` is of a near view and names its proposer.
pub fn is_scheduled(header: &Header, chain: &Chain) -> bool {
    header.get_view() <= chain.get_view() + VIEW_WINDOW && chain.is_scheduled(header)
}

/// The first proposal of each proposer in each recent view.
#[derive(Default)]
pub struct Proposals {
    assemblies: BTreeMap<Key, Assembly>,
    /// The complete proposals whose bodies are not yet hashed.
    completed: Vec<Key>,
    /// Grows when stripes were pulled that were only slow, since each such pull adds to the load.
    pull_backoff: u64,
    /// The peers that asked for the proposal of this view before any of it had arrived here.
    waiters: (View, BTreeSet<ValidatorIndex>),
    pub max_amplification: f64,
}

impl Proposals {
    pub fn get_assembly(&self, header: &Header) -> Option<&Assembly> {
        self.assemblies.get(&get_key(header))
    }

    pub fn iter_blocks(&self, view: View) -> impl Iterator<Item = &Arc<Block>> {
        self.assemblies.range(get_keys(view)).filter_map(|(_, assembly)| assembly.block.as_ref())
    }

    pub fn iter_proposals(&self, view: View) -> impl Iterator<Item = &Arc<VerifiedProposal>> {
        self.assemblies.range(get_keys(view)).map(|(_, assembly)| assembly.get_proposal())
    }

    pub fn get_evidence(&self, header: &Header) -> &[Certificate] {
        self.get_assembly(header).map_or(&[], |assembly| &assembly.get_proposal().evidence)
    }

    pub fn get_arrival(&self, view: View) -> Arrival {
        let assemblies = self.assemblies.range(get_keys(view));
        let arrivals = assemblies
            .map(|(_, assembly)| if assembly.is_complete() { Arrival::Complete } else { Arrival::Partial });
        arrivals.max().unwrap_or(Arrival::Nothing)
    }

    /// Stores and passes on one stripe.
    pub fn handle_stripe(
        &mut self,
        sender: ValidatorIndex,
        proposal: Arc<VerifiedProposal>,
        (index, bytes, hop): (u8, Bytes, Hop),
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let key = get_key(&proposal.header);
        if self.assemblies.contains_key(&key) || is_scheduled(&proposal.header, chain) {
            let base_us =
                context.timeouts.local_us + u64::from(proposal.layout.body_bytes) / BODY_BYTES_PER_US;
            let pull_timeout_us = base_us * (8 + self.pull_backoff) / 8;
            let assembly =
                self.assemblies.entry(key).or_insert_with(|| Assembly::new(proposal, pull_timeout_us));
            if assembly.insert(sender, (index.into(), bytes, hop), context, outbox) {
                self.completed.push(key);
            }
            if self.waiters.0 == key.0 {
                std::mem::take(&mut self.waiters.1)
                    .into_iter()
                    .for_each(|waiter| assembly.announce(waiter, context, outbox));
            }
        }
    }

    pub fn handle_request(
        &mut self,
        sender: ValidatorIndex,
        key: Key,
        indices: &[u8],
        context: &Context,
        outbox: &mut Outbox,
    ) {
        if let Some(assembly) = self.assemblies.get_mut(&key) {
            assembly.handle_request(sender, indices, context, outbox);
        }
    }

    pub fn announce(
        &mut self,
        recipient: ValidatorIndex,
        view: View,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        if self.get_arrival(view) == Arrival::Nothing {
            if std::mem::replace(&mut self.waiters.0, view) != view {
                self.waiters.1.clear();
            }
            self.waiters.1.insert(recipient);
        }
        self.assemblies
            .range_mut(get_keys(view))
            .for_each(|(_, assembly)| assembly.announce(recipient, context, outbox));
    }

    /// Signs this validator's `block`, and sends it to every region.
    pub fn publish(
        &mut self,
        (block, evidence): (Block, Vec<Certificate>),
        permit: ProposalPermit,
        signer: &Signer,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let (layout, stripes) = StripeLayout::encode(&block.body, &context.config.parameters);
        let mut proposal = Proposal {
            header: block.header.clone(),
            metadata: block.metadata.clone(),
            layout,
            transits: plan_transits(context),
            evidence,
            signature: Default::default(),
            proofs: chain.collect_proofs(permit.view - 1, VerifiedProposal::MAX_ATTACHED_VIEWS),
        };
        signer.sign_proposal(permit, &mut proposal);
        let key = get_key(&block.header);
        self.assemblies.insert(key, Assembly::publish(Arc::new(proposal), (block, stripes), context, outbox));
    }

    /// Hashes the bodies of complete proposals, once the relayed stripes have left, and gives `chain` the blocks
    /// that are proven. Then drops the proposals of old views.
    pub fn assemble_blocks(&mut self, chain: &mut Chain, context: &Context, outbox: &mut Outbox) {
        for key in std::mem::take(&mut self.completed) {
            self.assemblies.entry(key).and_modify(|assembly| assembly.build_block(context, outbox));
        }
        for block in self.assemblies.values().rev().filter_map(|assembly| assembly.block.as_ref()) {
            chain.insert_block(block);
        }
        let first_key = (chain.get_view() - 1, ValidatorIndex(0));
        for (_, assembly) in self.assemblies.extract_if(..first_key, |_, _| true) {
            self.max_amplification = self.max_amplification.max(assembly.get_amplification().unwrap_or(0.0));
            self.pull_backoff = match assembly.has_spurious_pull {
                true => (2 * self.pull_backoff + 8).min(MAX_PULL_BACKOFF),
                false => self.pull_backoff * 15 / 16,
            };
        }
    }

    /// Whether a block that `chain` lacks is partly here.
    pub fn is_assembling(&self, chain: &Chain) -> bool {
        self.assemblies.values().any(|assembly| assembly.is_missed_by(chain))
    }

    /// Repairs the overdue stripes, and pulls those of the current view on and of proven blocks.
    pub fn poll(&mut self, chain: &Chain, context: &Context, outbox: &mut Outbox) {
        for (key, assembly) in &mut self.assemblies {
            assembly.repair(context, outbox);
            if key.0 >= chain.get_view() || assembly.is_missed_by(chain) {
                assembly.pull_missing(context, outbox);
            }
        }
    }
}
