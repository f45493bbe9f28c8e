//! The stripes of one proposal or batch: they are stored, passed on, announced and served.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use tiercert_types::{Block, EntryList, EntryRun, Hash, Header, PartialBody, ValidatorIndex};

use super::{
    pulls::{Pulls, SpreadHistory},
    tree::{Route, Tree},
    upload::Upload,
};
use crate::{
    chain::Chain,
    coding::StripeSet,
    config::Config,
    message::{
        BatchId, BatchStripes, Cut, LaneMessage, Message, SignedBatchHeader, Transit, VerifiedProposal,
    },
    overlay::{context::Context, outbox::Outbox},
};

const MIN_MEASURED_STRIPE_COUNT: usize = 8;
/// The most bodies that one peer gets on request. The budget for transfers limits all peers together, and shares fairly.
const MAX_SERVED_BODY_COUNT: usize = 2;
/// A repairer of a cell announces nothing to it after this many others have.
const MAX_CELL_ANNOUNCER_COUNT: usize = 2;
/// From this many failed relays of data stripes on, the next region may get too few stripes.
const MASS_LOSS_STRIPE_COUNT: usize = 2;
/// Stripes of this size in all are worth a pass, which hashes them while the next ones are in transit.
const MIN_POLLED_BYTES: usize = 64 << 10;
/// The most stripes that a repairer sends to the cells without a request: a lost one, and one that may only be late.
const MAX_PUSHED_STRIPE_COUNT: usize = 2;
/// A validator that lags waits for the batches of a cut until no stripe has come for this long, and at most for the next
/// time. The whole block would queue behind them.
const CUT_TIMEOUT_US: u64 = 1_000_000;
const MAX_CUT_WAIT_US: u64 = 8_000_000;

pub struct Assembly {
    proposal: Arc<VerifiedProposal>,
    /// Set if the stripes are those of this batch. `proposal` then only describes their route, and is never sent.
    batch: Option<Arc<SignedBatchHeader>>,
    route: Option<Arc<Route>>,
    /// The body of the proposal, until the batches that it names are complete.
    awaited_cut: Option<Cut>,
    /// Those batches. They stay named once the block is built, and in this validator's own proposal.
    pub named_ids: Vec<BatchId>,
    /// The monotonic time of the last stripe of those batches.
    cut_progress_at_us: u64,
    /// Whether the stripes have yielded a block, a cut or a batch.
    has_content: bool,
    stripes: Vec<Option<Bytes>>,
    /// The first data stripes, until the block is built.
    body: PartialBody,
    /// All stripes, or only the data once the parity has proved wrong.
    usable: StripeSet,
    /// The stripes that came along their trees, without a repair on the way.
    timely: StripeSet,
    /// The stripes that this region's relays are known to have passed on, this validator among them.
    relayed_in_region: StripeSet,
    /// Likewise for the relays of its cell.
    relayed_in_cell: StripeSet,
    /// The stripes that this validator has passed to other regions, and not yet to its region's cells.
    pending_in_region: StripeSet,
    /// The repairers of its cell that have announced the body to the cell.
    cell_announcers: Vec<ValidatorIndex>,
    /// Whether the dependents of this validator have been told of the body.
    is_announced: bool,
    /// Whether this validator has found that it is no repairer of its cell.
    is_plain_member: bool,
    pulls: Pulls,
    /// Set while this validator sends its own block.
    upload: Option<Upload>,
    served_counts: BTreeMap<ValidatorIndex, usize>,
    sent_bytes: usize,
    /// Set once the body is complete and matches the header.
    pub block: Option<Arc<Block>>,
}

impl Assembly {
    pub fn new(proposal: Arc<VerifiedProposal>, history: &SpreadHistory, context: &Context) -> Self {
        let spread_us =
            history.predict_spread_us(proposal.layout.body_bytes).min(context.timeouts.body_us / 2);
        let stripe_count = proposal.layout.hashes.len();
        Self {
            proposal,
            batch: None,
            route: None,
            awaited_cut: None,
            named_ids: Vec::new(),
            cut_progress_at_us: 0,
            has_content: false,
            stripes: vec![None; stripe_count],
            body: PartialBody::default(),
            usable: StripeSet::below(stripe_count),
            timely: StripeSet::default(),
            relayed_in_region: StripeSet::default(),
            relayed_in_cell: StripeSet::default(),
            pending_in_region: StripeSet::default(),
            cell_announcers: Vec::new(),
            is_announced: false,
            is_plain_member: false,
            pulls: Pulls::new(spread_us, context.now.monotonic_us),
            upload: None,
            served_counts: BTreeMap::new(),
            sent_bytes: 0,
            block: None,
        }
    }

    pub fn for_batch(batch: Arc<SignedBatchHeader>, history: &SpreadHistory, context: &Context) -> Self {
        let header = &batch.header;
        let route = VerifiedProposal {
            header: Header { view: header.view.0, proposer: header.id.source.0, ..Header::default() },
            metadata: Bytes::new(),
            layout: header.layout.clone(),
            transits: header
                .transits
                .iter()
                .map(|&[via, destination]| Transit { via, destination })
                .collect(),
            absent: header.absent.clone(),
            evidence: Vec::new(),
            execution_certificates: Vec::new(),
            signature: Default::default(),
            proofs: Vec::new(),
        };
        Self { batch: Some(batch), ..Self::new(Arc::new(route), history, context) }
    }

    fn build_tree<'a>(&mut self, context: &'a Context) -> Tree<'a> {
        Tree::new(&self.proposal, self.batch.as_ref().map(|batch| batch.header.id), &mut self.route, context)
    }

    /// Begins to send the `stripes` of this validator's own `block` to the relays of its region.
    pub fn publish(
        proposal: Arc<VerifiedProposal>,
        (block, stripes): (Block, Vec<Bytes>),
        context: &Context,
        outbox: &mut Outbox,
    ) -> Self {
        let mut assembly = Self::new(proposal, &SpreadHistory::default(), context);
        (assembly.block, assembly.has_content) = (Some(Arc::new(block)), true);
        assembly.start_upload(stripes, context, outbox);
        assembly
    }

    pub fn start_upload(&mut self, stripes: Vec<Bytes>, context: &Context, outbox: &mut Outbox) {
        let tree = self.build_tree(context);
        self.stripes = stripes.into_iter().map(Some).collect();
        self.timely = self.usable;
        let Config { topology, region, .. } = &*context.config;
        self.upload =
            Some(Upload::new(&tree.proposal.layout, topology.regions[*region].len(), topology.region_count));
        self.continue_upload(&tree, outbox);
    }

    pub fn get_proposal(&self) -> &Arc<VerifiedProposal> {
        &self.proposal
    }

    pub fn get_stripe(&self, index: usize) -> Option<&Bytes> {
        self.stripes.get(index)?.as_ref()
    }

    fn get_held(&self) -> StripeSet {
        (0..self.stripes.len()).filter(|&index| self.stripes[index].is_some()).collect()
    }

    fn count_needed(&self) -> usize {
        self.proposal.layout.count_needed(self.get_held() & self.usable)
    }

    /// Whether enough stripes are held to restore the body.
    pub fn is_complete(&self) -> bool {
        self.count_needed() == 0
    }

    /// Whether a message with `stripe_count` stripes may complete the body, add much to it, or cause a request.
    pub fn needs_poll(&self, stripe_count: usize) -> bool {
        let is_large = stripe_count * self.proposal.layout.get_stripe_bytes() >= MIN_POLLED_BYTES;
        !self.is_complete() && (self.count_needed() <= stripe_count || is_large || self.pulls.is_overdue)
    }

    /// Whether the block is incomplete here, and proven in `chain`.
    pub fn is_missed_by(&self, chain: &Chain) -> bool {
        let header = &self.proposal.header;
        (!self.is_complete() || self.awaited_cut.is_some())
            && chain.get_tree().lacks_proven_block(header, header.compute_hash())
    }

    /// Whether any stripe has come along its tree.
    pub fn has_timely_stripe(&self) -> bool {
        !self.timely.is_empty()
    }

    /// Whether the proposer has signed wrong parity.
    pub fn has_wrong_parity(&self) -> bool {
        self.usable.count() < self.stripes.len()
    }

    /// The stripe bytes that were sent, divided by the size of a complete body of many stripes.
    pub fn get_amplification(&self) -> Option<f64> {
        let is_large = self.proposal.layout.get_data_count() >= MIN_MEASURED_STRIPE_COUNT;
        Some(self.sent_bytes as f64 / self.block.as_ref().filter(|_| is_large)?.body.len() as f64)
    }

    /// No stripe is requested, or requested again, much sooner than after `delay_us`.
    pub fn delay_pulls(&mut self, delay_us: u64) {
        self.pulls.raise_expected_spread(delay_us / 2);
    }

    pub fn get_start_us(&self) -> u64 {
        self.pulls.started_at_us
    }

    pub fn get_expected_end_us(&self) -> u64 {
        if self.awaited_cut.is_some() {
            (self.get_start_us().max(self.cut_progress_at_us) + CUT_TIMEOUT_US)
                .min(self.get_start_us() + MAX_CUT_WAIT_US)
        } else {
            self.pulls.get_expected_end_us()
        }
    }

    pub fn record_spread(&self, history: &mut SpreadHistory) {
        history.record_spread(self.proposal.layout.body_bytes, &self.pulls);
    }

    /// Stores authentic `stripes`, and passes on those whose relay this validator is. Returns whether they complete
    /// the body.
    pub fn insert(
        &mut self,
        sender: ValidatorIndex,
        (stripes, announced, is_repair): (Vec<(u8, Bytes)>, StripeSet, bool),
        context: &Context,
        outbox: &mut Outbox,
    ) -> bool {
        let (was_complete, tree) = (self.is_complete(), self.build_tree(context));
        let received = StripeSet::from_iter(stripes.iter().map(|(index, _)| usize::from(*index)));
        if !is_repair {
            self.timely |= received;
        }
        for (index, bytes) in stripes {
            self.stripes[usize::from(index)].get_or_insert(bytes);
        }

        let in_region =
            StripeSet::from_iter(announced.iter().filter(|&index| tree.get_relay(index) == sender));
        let in_cell = received & tree.get_cell_stripes(sender);
        let data = StripeSet::below(self.proposal.layout.get_data_count());
        if !is_repair {
            self.pulls.record_arrival((in_region | received) & data, context.now.monotonic_us);
        }
        self.relayed_in_region |= in_region;
        self.relayed_in_cell |= in_cell;
        if !was_complete && !announced.is_empty() {
            self.pulls.record_announcement(sender, announced, &tree);
        }
        // A repairer of the region announces every body, but not to the whole cell.
        if announced.count() >= self.proposal.layout.get_data_count()
            && tree.get_cell_repairers().contains(&sender)
            && !tree.get_repairers().contains(&sender)
            && !self.cell_announcers.contains(&sender)
        {
            self.cell_announcers.push(sender);
        }

        if let Some(upload) = &mut self.upload {
            upload.acknowledge(in_region);
            self.continue_upload(&tree, outbox);
        } else if !received.is_empty() {
            self.relay_held(&tree, outbox);
        }
        !was_complete && self.is_complete()
    }

    fn send(
        &mut self,
        recipients: &[ValidatorIndex],
        stripes: StripeSet,
        announced: StripeSet,
        outbox: &mut Outbox,
    ) {
        // Only an answer goes to none but requesters.
        let is_repair = !((stripes | announced) - self.timely).is_empty()
            || recipients.iter().all(|peer| self.served_counts.contains_key(peer));
        let stripes = stripes.iter().filter_map(|index| Some((index as u8, self.get_stripe(index)?.clone())));
        let (proposal, stripes) = (self.proposal.clone(), Vec::from_iter(stripes));
        self.sent_bytes += proposal.layout.get_stripe_bytes() * stripes.len() * recipients.len();
        let message = match self.batch.clone() {
            Some(batch) => {
                Message::Lane(LaneMessage::Stripes(BatchStripes { batch, stripes, announced, is_repair }))
            }
            None => Message::Stripes { proposal, stripes, announced, is_repair },
        };
        outbox.send(recipients.iter().copied(), message);
    }

    /// Tells `recipients` that they may request the `announced` stripes. A copied body is so small that it comes along.
    fn announce(
        &mut self,
        mut recipients: Vec<ValidatorIndex>,
        announced: StripeSet,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        recipients.retain(|&recipient| recipient != context.config.index);
        let attached = announced.iter().take(self.proposal.layout.is_copied().into()).collect();
        self.send(&recipients, attached, announced, outbox);
    }

    pub fn announce_held(&mut self, recipients: Vec<ValidatorIndex>, context: &Context, outbox: &mut Outbox) {
        self.announce(recipients, self.get_held() & self.usable, context, outbox);
    }

    /// Sends what has waited for a timeout.
    pub fn poll_sending(&mut self, context: &Context, outbox: &mut Outbox) {
        if self.upload.is_some() || !self.pending_in_region.is_empty() {
            let tree = self.build_tree(context);
            self.continue_upload(&tree, outbox);
            self.relay_to_cells(&tree, outbox);
        }
    }

    fn continue_upload(&mut self, tree: &Tree, outbox: &mut Outbox) {
        let (Some(mut upload), Context { config, now, timeouts, failures, .. }) =
            (self.upload.take(), tree.context)
        else {
            return;
        };
        while let released = upload.release_stripes(timeouts.local_us, now.monotonic_us, &mut outbox.timers)
            && !released.is_empty()
        {
            for index in released.iter() {
                let (relay, stripe) = (tree.get_relay(index), StripeSet::from_iter([index]));
                if relay == config.index {
                    self.relay_in_region(stripe, tree, outbox);
                } else {
                    self.send(&[relay], stripe, StripeSet::default(), outbox);
                }
                if relay == config.index || failures.is_avoided(relay) {
                    upload.acknowledge(stripe);
                }
            }
        }
        // All other relays wait for the data, so the proposer serves its own cell after that.
        if upload.get_released().count() > self.proposal.layout.get_data_count() {
            self.relay_in_cell(tree, outbox);
        }
        if upload.is_finished() {
            self.announce_held(tree.get_repairers().to_vec(), tree.context, outbox);
        } else {
            self.upload = Some(upload);
        }
    }

    /// A relay passes each of its stripes on once, however it got the stripe.
    fn relay_held(&mut self, tree: &Tree, outbox: &mut Outbox) {
        if self.proposal.layout.is_relayable(&tree.context.config.parameters) {
            self.relay_in_region(self.get_held(), tree, outbox);
            self.relay_in_cell(tree, outbox);
        }
    }

    fn relay_in_region(&mut self, stripes: StripeSet, tree: &Tree, outbox: &mut Outbox) {
        let (own_index, proposer) = (tree.context.config.index, self.proposal.header.get_proposer());
        for index in
            (stripes - self.relayed_in_region).iter().filter(|&index| tree.get_relay(index) == own_index)
        {
            let stripe = StripeSet::from_iter([index]);
            self.relayed_in_region |= stripe;
            let acknowledged = Vec::from_iter(tree.is_local(proposer).then_some(proposer));
            self.announce(acknowledged, stripe, tree.context, outbox);
            self.send(&tree.list_remote_relays(index), stripe, StripeSet::default(), outbox);
            self.pending_in_region |= stripe;
        }
        self.relay_to_cells(tree, outbox);
    }

    fn relay_to_cells(&mut self, tree: &Tree, outbox: &mut Outbox) {
        let due_at_us = self.pulls.started_at_us + tree.context.timeouts.local_us;
        if self.pending_in_region.is_empty()
            || (tree.competes_with_upload() && !outbox.timers.poll(due_at_us))
        {
            return;
        }
        for index in std::mem::take(&mut self.pending_in_region).iter() {
            let stripe = StripeSet::from_iter([index]);
            self.send(&tree.list_cell_relays(index), stripe, StripeSet::default(), outbox);
            let mut repairers = tree.list_unserved_repairers(index);
            // With the first parity stripe, the repairers restore that of one failed relay without a request.
            if tree.is_repair_cheap() && index == self.proposal.layout.get_data_count() {
                repairers.retain(|&repairer| repairer != tree.context.config.index);
                self.send(&repairers, stripe, stripe, outbox);
            } else {
                self.announce(repairers, stripe, tree.context, outbox);
            }
        }
    }

    fn relay_in_cell(&mut self, tree: &Tree, outbox: &mut Outbox) {
        let pending = tree.get_cell_stripes(tree.context.config.index) - self.relayed_in_cell;
        for stripes in tree.split_into_messages(pending) {
            // Members that get no part of a block soon vote to skip its view.
            let held = stripes & self.get_held();
            if held == stripes || (!held.is_empty() && outbox.timers.poll(self.pulls.get_overdue_us(4, tree)))
            {
                self.relayed_in_cell |= held;
                self.send(&tree.list_members(), held, StripeSet::default(), outbox);
            }
        }
    }

    pub fn handle_request(
        &mut self,
        sender: ValidatorIndex,
        (stripes, is_query): (StripeSet, bool),
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let stripes = stripes & self.get_held();
        if stripes.is_empty() {
            return;
        }
        if is_query {
            return self.announce_held(vec![sender], context, outbox);
        }
        let (tree, data_count) = (self.build_tree(context), self.proposal.layout.get_data_count());
        let served_count = self.served_counts.entry(sender).or_default();
        if *served_count + stripes.count() <= MAX_SERVED_BODY_COUNT * data_count {
            *served_count += stripes.count();
            for stripes in tree.split_into_messages(stripes) {
                self.send(&[sender], stripes, StripeSet::default(), outbox);
            }
        }
    }

    /// Hashes the transactions at the start of an incomplete body.
    pub fn extend_body(&mut self) {
        if !self.is_complete() {
            self.proposal.layout.extend_body(&mut self.body, &self.stripes);
        }
    }

    /// Blames the signer of wrong parity. That leaves the body incomplete, since the data stripes may still be those of a
    /// block that others prepare.
    fn restore_stripes(&mut self, outbox: &mut Outbox) -> bool {
        let is_consistent = self.proposal.layout.restore_stripes(&mut self.stripes).is_ok();
        if !is_consistent {
            self.usable = StripeSet::below(self.proposal.layout.get_data_count());
            outbox.blame_signer(self.proposal.header.get_proposer());
        }
        is_consistent
    }

    /// Returns the bytes of a complete batch or cut.
    pub fn restore_payload(&mut self, context: &Context, outbox: &mut Outbox) -> Option<Bytes> {
        self.restore_stripes(outbox).then_some(())?;
        let layout = &self.proposal.layout;
        let data =
            Vec::from_iter(self.stripes[..layout.get_data_count()].iter().filter_map(Option::as_deref));
        let payload = Bytes::from(data.concat()).slice(..layout.body_bytes as usize);
        layout.share_body(&payload, &mut self.stripes);
        self.has_content = true;
        if self.upload.is_none() {
            let tree = self.build_tree(context);
            self.relay_held(&tree, outbox);
        }
        Some(payload)
    }

    pub fn get_awaited_cut(&self) -> Option<&Cut> {
        self.awaited_cut.as_ref()
    }

    pub fn record_cut_progress(&mut self, progress_at_us: u64) {
        self.cut_progress_at_us = progress_at_us;
    }

    /// Builds the block from the `runs` that the awaited cut names, and returns whether it matches the header. A
    /// mismatch blames nobody, since a source may have signed two batches.
    pub fn resolve_cut(&mut self, runs: &[EntryRun], context: &Context) -> bool {
        let Some(Cut { inline_entries, system_data, .. }) = self.awaited_cut.take() else { return false };
        let inline = EntryList::decode(inline_entries);
        let runs = [runs, &[inline.as_run()]].concat();
        let entries_length: usize = runs.iter().map(EntryRun::get_encoded_size).sum();
        if entries_length + system_data.len() > context.config.parameters.max_block_bytes {
            return false;
        }
        let VerifiedProposal { header, metadata, .. } = &*self.proposal;
        let block = Block::seal_runs(header.clone(), metadata.clone(), &runs, &system_data);
        let system_hash = (!system_data.is_empty()).then(|| Hash::compute(&[&system_data]));
        if block.header == *header && block.commitments.system_hash == system_hash {
            self.block = Some(Arc::new(block));
        }
        self.block.is_some()
    }

    /// Restores the body, and blames a proposer whose stripes yield neither a block nor a cut.
    pub fn build_block(&mut self, context: &Context, outbox: &mut Outbox) {
        if !self.restore_stripes(outbox) {
            return;
        }
        if self.get_stripe(0).is_some_and(|bytes| Cut::has_marker(bytes)) {
            self.awaited_cut =
                self.restore_payload(context, outbox).and_then(|payload| Cut::decode(&payload));
            self.named_ids = self.awaited_cut.iter().flat_map(Cut::iter_batch_ids).collect();
            if self.awaited_cut.is_none() {
                outbox.blame_signer(self.proposal.header.get_proposer());
            }
            return;
        }
        let VerifiedProposal { header, metadata, layout, .. } = &*self.proposal;
        layout.extend_body(&mut self.body, &self.stripes);
        match std::mem::take(&mut self.body).build_block(header.clone(), metadata.clone()) {
            Ok(block) => {
                layout.share_body(&block.body.to_bytes(), &mut self.stripes);
                (self.block, self.has_content) = (Some(Arc::new(block)), true);
            }
            Err(_) => outbox.blame_signer(header.get_proposer()),
        }
        let tree = self.build_tree(context);
        self.relay_held(&tree, outbox);
    }

    /// Whether the cell of this validator, which has `own_index`, needs no announcement from it.
    fn is_cell_served(&self, own_index: ValidatorIndex) -> bool {
        self.is_plain_member
            || self.relayed_in_cell.count() >= self.proposal.layout.get_data_count()
            || self.cell_announcers.len() >= MAX_CELL_ANNOUNCER_COUNT
            || self.cell_announcers.contains(&own_index)
            || self.proposal.header.get_proposer() == own_index
    }

    /// Whether neither [`Self::poll_sending`] nor [`Self::announce_body`] has anything to do before the next message.
    pub fn is_idle(&self, context: &Context) -> bool {
        self.upload.is_none()
            && self.pending_in_region.is_empty()
            && self.is_announced
            && self.is_cell_served(context.config.index)
    }

    /// As a repairer, announces a complete body: at once to its dependents, and to its cell if a relay there is overdue.
    pub fn announce_body(&mut self, context: &Context, outbox: &mut Outbox) {
        let own_index = context.config.index;
        let is_cell_served = self.is_cell_served(own_index);
        if !self.has_content || self.upload.is_some() || (self.is_announced && is_cell_served) {
            return;
        }
        if !self.proposal.layout.is_relayable(&context.config.parameters) {
            return;
        }
        let tree = self.build_tree(context);
        if !std::mem::replace(&mut self.is_announced, true) {
            let (dependents, lost) = (tree.list_dependents(), self.pulls.get_unrelayed(&tree) - self.timely);
            // A stripe that came from the proposer does not show that its relay works.
            let pushed =
                lost | (tree.get_cell_stripes(self.proposal.header.get_proposer()) - self.relayed_in_region);
            if tree.is_repair_cheap() && pushed.count() <= MAX_PUSHED_STRIPE_COUNT {
                for index in pushed.iter() {
                    let relays = tree.list_repaired_relays(index);
                    self.send(&relays, StripeSet::from_iter([index]), StripeSet::default(), outbox);
                }
            }
            self.announce_held(dependents, context, outbox);
            let data = StripeSet::below(self.proposal.layout.get_data_count());
            if tree.is_repair_cheap() && lost.count() >= MASS_LOSS_STRIPE_COUNT {
                self.send(&tree.list_next_repairers(), data, data, outbox);
            }
        }
        let rank = tree.find_rank(tree.get_cell_repairers());
        self.is_plain_member = rank.is_none();
        if let Some(rank) = rank.filter(|_| !is_cell_served)
            && outbox.timers.poll(self.pulls.get_overdue_us(4 + rank, &tree))
        {
            self.cell_announcers.push(own_index);
            self.announce_held(tree.list_members(), context, outbox);
        }
    }

    /// Requests as many stripes as are still needed, once they are overdue. After wrong parity, the repairers of the
    /// region may all lack the body. A validator that `is_next_proposer` would lose its view if it waited for them.
    pub fn pull_missing(
        &mut self,
        is_next_proposer: impl FnOnce() -> bool,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        if !self.is_complete() {
            let stripes = (self.usable & self.get_held(), self.usable - self.get_held());
            let tree = self.build_tree(context);
            self.relay_held(&tree, outbox);
            let is_immediate = self.has_wrong_parity() && is_next_proposer();
            self.pulls.poll(stripes, !self.cell_announcers.is_empty(), is_immediate, &tree, outbox);
        }
    }
}
