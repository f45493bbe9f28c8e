//! The proposals of the recent views. Each is spread as stripes, so that no validator sends many whole blocks.
//!
//! There are at least two stripes and each carries the signed header, so a validator that loses one relay still
//! learns of the block. A block stays here, and has no effect, until it is valid or proven.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use bytes::Bytes;
use tiercert_consensus::ProposalPermit;
use tiercert_types::{Block, Hash, Header, ValidatorIndex, View};

use super::assembly::Assembly;
use crate::{
    chain::{Chain, VIEW_WINDOW},
    config::Config,
    keys::Signer,
    message::{Hop, Proposal, VerifiedProposal},
    overlay::{roles::MAX_STRIPE_COUNT, router::Router},
    schedule::Parent,
    time::Timers,
};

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

/// Whether `header` is of a near view and names its proposer, by the schedule of a parent that is valid or proven
/// and that no later prepared block has replaced.
fn is_scheduled(header: &Header, chain: &Chain, config: &Config) -> bool {
    let (tree, latest, view) = (chain.get_tree(), chain.get_latest(), header.get_view());
    let is_current = |parent: &&Arc<Block>| {
        let mut later_views = (parent.header.get_view() + 1).iter_through(latest.block.header.get_view());
        parent.hash != latest.block.hash && later_views.all(|view| tree.get_skip_proof(view).is_some())
    };
    let parent =
        tree.get_block(&header.parent_hash).filter(is_current).map(|parent| Parent::new(parent, config));
    view <= chain.get_view() + VIEW_WINDOW
        && header.get_proposer() == parent.as_ref().unwrap_or(latest).get_proposer(config, view)
}

/// The first proposal of each proposer in each recent view.
#[derive(Default)]
pub struct Proposals {
    assemblies: BTreeMap<Key, Assembly>,
    /// The complete proposals whose bodies are not yet hashed.
    completed: Vec<Key>,
    pub max_amplification: f64,
}

impl Proposals {
    pub fn get_assembly(&self, header: &Header) -> Option<&Assembly> {
        self.assemblies.get(&get_key(header))
    }

    pub fn iter_blocks(&self, view: View) -> impl Iterator<Item = &Arc<Block>> {
        self.assemblies.range(get_keys(view)).filter_map(|(_, assembly)| assembly.block.as_ref())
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
        router: &mut Router,
    ) {
        let key = get_key(&proposal.header);
        if self.assemblies.contains_key(&key) || is_scheduled(&proposal.header, chain, router.get_config()) {
            let assembly = self.assemblies.entry(key).or_insert_with(|| Assembly::new(proposal, sender));
            if assembly.insert(index, bytes, router) && assembly.is_complete() {
                self.completed.push(key);
            }
            assembly.forward(index, hop, router);
        }
    }

    pub fn handle_request(&mut self, sender: ValidatorIndex, key: Key, indices: &[u8], router: &mut Router) {
        if let Some(assembly) = self.assemblies.get_mut(&key) {
            assembly.handle_request(sender, indices, router);
        }
    }

    pub fn announce(&mut self, recipient: ValidatorIndex, view: View, router: &mut Router) {
        self.assemblies
            .range_mut(get_keys(view))
            .for_each(|(_, assembly)| assembly.announce(recipient, router));
    }

    /// Signs this validator's `block`, and sends it to every region.
    pub fn publish(
        &mut self,
        block: Block,
        permit: ProposalPermit,
        signer: &Signer,
        chain: &Chain,
        router: &mut Router,
    ) {
        let config = router.get_config().clone();
        let min_count =
            if config.parameters.stripe_bytes >= config.parameters.max_block_bytes { 1 } else { 2 };
        let count =
            block.body.len().div_ceil(config.parameters.stripe_bytes).clamp(min_count, MAX_STRIPE_COUNT);
        let get_offset = |index: usize| index * block.body.len() / count;
        let stripes: Vec<_> =
            (0..count).map(|index| block.body.slice(get_offset(index)..get_offset(index + 1))).collect();
        let mut proposal = Proposal {
            header: block.header.clone(),
            metadata: block.metadata.clone(),
            stripe_hashes: stripes.iter().map(|stripe| Hash::compute(&[stripe])).collect(),
            signature: Default::default(),
            proofs: chain.collect_proofs(permit.view - 1, VerifiedProposal::MAX_ATTACHED_VIEWS),
        };
        signer.sign_proposal(permit, &mut proposal);
        let mut assembly = Assembly::new(Arc::new(proposal), config.index);
        (0..).zip(stripes).for_each(|(index, stripe)| _ = assembly.insert(index, stripe, router));
        assembly.publish(router);
        let key = get_key(&block.header);
        assembly.block = Some(Arc::new(block));
        self.assemblies.insert(key, assembly);
    }

    /// Hashes the bodies of complete proposals, once the relayed stripes have left, and gives `chain` the blocks
    /// that are proven. Then drops the proposals of old views.
    pub fn assemble_blocks(&mut self, chain: &mut Chain, router: &mut Router) {
        for key in std::mem::take(&mut self.completed) {
            self.assemblies.entry(key).and_modify(|assembly| assembly.build_block(router));
        }
        for block in self.assemblies.values().rev().filter_map(|assembly| assembly.block.as_ref()) {
            chain.insert_block(block);
        }
        let first_key = (chain.get_view() - 1, ValidatorIndex(0));
        for (_, assembly) in self.assemblies.extract_if(..first_key, |_, _| true) {
            self.max_amplification = self.max_amplification.max(assembly.get_amplification().unwrap_or(0.0));
        }
    }

    /// Pulls the overdue stripes from `view` on.
    pub fn pull_missing(&mut self, view: View, router: &mut Router, timers: &mut Timers) {
        let assemblies = self.assemblies.range_mut((view, ValidatorIndex(0))..);
        assemblies.for_each(|(_, assembly)| assembly.pull_missing(router, timers));
    }
}
