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
use tiercert_types::{Aggregate, Block, Certificate, Header, Height, ValidatorIndex, View};

use super::{assembly::Assembly, pulls::SpreadHistory, tree::plan_transits};
use crate::{
    chain::{Chain, VIEW_WINDOW},
    coding::{StripeLayout, StripeSet},
    keys::Signer,
    message::{Cut, Proposal, VerifiedProposal},
    overlay::{context::Context, outbox::Outbox},
    time::Timers,
};

/// How much of a view's proposal has arrived.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Arrival {
    Nothing,
    Partial,
    Complete,
}

/// A block of this validator, with what accompanies it.
pub struct SealedBlock {
    pub block: Block,
    /// It is sent instead of a longer body.
    pub cut: Option<Cut>,
    /// For the block's report.
    pub evidence: Vec<Certificate>,
    pub execution_certificates: Vec<Aggregate>,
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
    let root_view = chain.get_tree().get_root().header.get_view();
    (root_view..=chain.get_view() + VIEW_WINDOW).contains(&header.get_view())
        && (chain.is_scheduled(header) || chain.is_scheduled_by_latest(header))
}

/// The first proposal of each proposer in each recent view.
#[derive(Default)]
pub struct Proposals {
    assemblies: BTreeMap<Key, Assembly>,
    /// The complete proposals whose bodies are not yet hashed.
    completed: Vec<Key>,
    /// The proposals that came before their view, until their proposer is the scheduled one in that view. Far ahead of
    /// the root, the schedule names the validator in turn, whose view may then go to a substitute.
    early: BTreeSet<Key>,
    /// The peers that asked for the proposal of this view before it was complete here.
    waiters: (View, BTreeSet<ValidatorIndex>),
    /// The assemblies of earlier views were dropped.
    first_view: View,
    spreads: SpreadHistory,
    pub is_link_slow: bool,
    pub max_amplification: f64,
}

impl Proposals {
    pub fn get_assembly(&self, header: &Header) -> Option<&Assembly> {
        self.assemblies.get(&get_key(header))
    }

    /// The assemblies that may decide the vote in `view`.
    pub(super) fn iter_assemblies(&self, view: View) -> impl Iterator<Item = &Assembly> {
        let assemblies = self.assemblies.range(get_keys(view));
        assemblies.filter(|(key, _)| !self.early.contains(key)).map(|(_, assembly)| assembly)
    }

    pub(super) fn iter_assemblies_mut(&mut self) -> impl Iterator<Item = &mut Assembly> {
        self.assemblies.values_mut()
    }

    pub fn iter_blocks(&self, view: View) -> impl Iterator<Item = &Arc<Block>> {
        self.iter_assemblies(view).filter_map(|assembly| assembly.block.as_ref())
    }

    pub fn iter_proposals(&self, view: View) -> impl Iterator<Item = &Arc<VerifiedProposal>> {
        self.assemblies.range(get_keys(view)).map(|(_, assembly)| assembly.get_proposal())
    }

    pub fn get_evidence(&self, header: &Header) -> &[Certificate] {
        self.get_assembly(header).map_or(&[], |assembly| &assembly.get_proposal().evidence)
    }

    pub fn get_execution_certificates(&self, header: &Header) -> &[Aggregate] {
        self.get_assembly(header).map_or(&[], |assembly| &assembly.get_proposal().execution_certificates)
    }

    pub fn get_arrival(&self, view: View) -> Arrival {
        let arrivals = self.iter_assemblies(view).map(|assembly| {
            if assembly.is_complete() && assembly.get_awaited_cut().is_none() {
                Arrival::Complete
            } else {
                Arrival::Partial
            }
        });
        arrivals.max().unwrap_or(Arrival::Nothing)
    }

    pub fn handle_stripes(
        &mut self,
        sender: ValidatorIndex,
        proposal: Arc<VerifiedProposal>,
        content: (Vec<(u8, Bytes)>, StripeSet, bool),
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let key = get_key(&proposal.header);
        if self.assemblies.contains_key(&key) || is_scheduled(&proposal.header, chain) {
            self.early.extend((key.0 > chain.get_view()).then_some(key));
            let assembly =
                self.assemblies.entry(key).or_insert_with(|| Assembly::new(proposal, &self.spreads, context));
            if assembly.insert(sender, content, context, outbox) {
                self.completed.push(key);
            }
            if self.waiters.0 == key.0 && assembly.is_complete() {
                assembly.announce_held(
                    std::mem::take(&mut self.waiters.1).into_iter().collect(),
                    context,
                    outbox,
                );
            }
        }
    }

    pub fn handle_request(
        &mut self,
        sender: ValidatorIndex,
        key: Key,
        request: (StripeSet, bool),
        context: &Context,
        outbox: &mut Outbox,
    ) {
        if let Some(assembly) = self.assemblies.get_mut(&key) {
            assembly.handle_request(sender, request, context, outbox);
        }
    }

    pub fn announce(
        &mut self,
        recipient: ValidatorIndex,
        view: View,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        if self.get_arrival(view) != Arrival::Complete {
            if std::mem::replace(&mut self.waiters.0, view) != view {
                self.waiters.1.clear();
            }
            self.waiters.1.insert(recipient);
        }
        self.assemblies
            .range_mut(get_keys(view))
            .for_each(|(_, assembly)| assembly.announce_held(vec![recipient], context, outbox));
    }

    /// Signs this validator's `block`, and begins to send it.
    pub fn publish(
        &mut self,
        SealedBlock { block, cut, evidence, execution_certificates }: SealedBlock,
        permit: ProposalPermit,
        signer: &Signer,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let region_size = context.config.topology.get_mean_region_size();
        let named_ids = cut.iter().flat_map(Cut::iter_batch_ids).collect();
        let body = cut.map(|cut| cut.encode()).filter(|cut| cut.len() < block.body.len());
        let body = body.unwrap_or_else(|| block.body.to_bytes());
        let (layout, stripes) = StripeLayout::encode(&body, &context.config.parameters, region_size);
        let mut proposal = Proposal {
            header: block.header.clone(),
            metadata: block.metadata.clone(),
            layout,
            transits: plan_transits(chain, context),
            absent: Some(context.failures.get_absent().clone()).filter(|absent| !absent.is_empty()),
            evidence,
            execution_certificates,
            signature: Default::default(),
            proofs: chain.collect_proofs(permit.view - 1, VerifiedProposal::MAX_ATTACHED_VIEWS),
        };
        signer.sign_proposal(permit, &mut proposal);
        let key = get_key(&block.header);
        let mut assembly = Assembly::publish(Arc::new(proposal), (block, stripes), context, outbox);
        assembly.named_ids = named_ids;
        self.assemblies.insert(key, assembly);
    }

    /// Hashes the bodies as far as they have arrived, once the relayed stripes have left, and gives `chain` the blocks
    /// that are proven. Then drops the proposals of old views.
    pub fn assemble_blocks(&mut self, chain: &mut Chain, context: &Context, outbox: &mut Outbox) {
        for key in std::mem::take(&mut self.completed) {
            self.assemblies.entry(key).and_modify(|assembly| assembly.build_block(context, outbox));
        }
        self.assemblies.values_mut().for_each(Assembly::extend_body);
        for block in self.assemblies.values().rev().filter_map(|assembly| assembly.block.as_ref()) {
            chain.insert_block(block);
        }
        let is_due = |key: &Key| {
            key.0 == chain.get_view() && is_scheduled(&self.assemblies[key].get_proposal().header, chain)
        };
        self.early.retain(|key| key.0 >= chain.get_view() && !is_due(key));
        self.first_view = self.get_first_view(chain);
        let is_finished = |_: &Key, assembly: &mut Assembly| {
            assembly.get_awaited_cut().is_none() || assembly.get_expected_end_us() <= context.now.monotonic_us
        };
        let finished = self.assemblies.extract_if(..(self.first_view, ValidatorIndex(0)), is_finished);
        for (_, assembly) in Vec::from_iter(finished) {
            self.record_spread(&assembly, context);
            self.max_amplification = self.max_amplification.max(assembly.get_amplification().unwrap_or(0.0));
        }
    }

    /// Takes what the `assembly` of a proposal or batch shows of this validator's link.
    pub(super) fn record_spread(&mut self, assembly: &Assembly, context: &Context) {
        assembly.record_spread(&mut self.spreads);
        self.is_link_slow = self.spreads.get_usual_spread_us() > context.timeouts.local_us;
    }

    pub(super) fn get_spreads(&self) -> &SpreadHistory {
        &self.spreads
    }

    /// Whether a block that `chain` lacks is partly here, and its proposer is not known to be faulty.
    pub fn is_assembling(&self, chain: &Chain) -> bool {
        self.assemblies.values().any(|assembly| assembly.is_missed_by(chain) && !assembly.has_wrong_parity())
    }

    /// Returns the height of the first such block whose stripes are not yet late for this validator's link.
    pub fn poll_arrival(&self, chain: &Chain, timers: &mut Timers) -> Option<Height> {
        self.assemblies
            .values()
            .find(|assembly| assembly.is_missed_by(chain) && !timers.poll(assembly.get_expected_end_us()))
            .map(|assembly| assembly.get_proposal().header.get_height())
    }

    /// The oldest view whose stripes are still taken. Over a slow link, the proofs of later views overtake them.
    pub fn get_first_view(&self, chain: &Chain) -> View {
        self.first_view.max(chain.get_view().saturating_sub(if self.is_link_slow { 3 } else { 1 }))
    }

    /// Announces complete bodies, and pulls the overdue stripes of the current view on and of proven blocks.
    pub fn poll(&mut self, are_stripes_paused: bool, chain: &Chain, context: &Context, outbox: &mut Outbox) {
        // On a slow link, a pull would only compete with the catch-up that fetches the block anyway.
        let is_fetched = are_stripes_paused || (chain.get_windows().is_lagging() && self.is_link_slow);
        for (key, assembly) in &mut self.assemblies {
            assembly.poll_sending(context, outbox);
            assembly.announce_body(context, outbox);
            if !is_fetched && (key.0 >= chain.get_view() || assembly.is_missed_by(chain)) {
                let is_next_proposer =
                    || chain.get_proposer(chain.get_view().max(key.0 + 1)) == context.config.index;
                assembly.pull_missing(is_next_proposer, context, outbox);
            }
        }
    }
}
