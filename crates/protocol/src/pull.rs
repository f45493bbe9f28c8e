//! Fetches what the overlay did not deliver: certificates, pending blocks and stored history.
//!
//! Heights are learned from verified certificates only, so a peer cannot lie about its height.

use std::collections::BTreeSet;

use rand::RngExt;
use tiercert_types::{
    Aggregate, Block, Certificate, FinalBlock, Hash, Height, Record, Statement, ValidatorIndex,
};

use crate::{
    Message, Output, Progress, Subject, Validator, chain::Missing, context::Context,
    overlay::stripes::Arrival,
};

const MAX_BATCH_BLOCKS: u32 = 64;
const BATCH_BYTES: usize = 3 << 20;
/// The most certificates of one kind in one answer.
const MAX_ANSWER_COUNT: usize = 16;

/// Paces the repetitions of one kind of request.
#[derive(Default)]
struct Retry<T> {
    /// What is being waited for. The attempts start anew when it changes.
    goal: Option<T>,
    attempt: u32,
    due_at_us: u64,
}

impl<T: PartialEq> Retry<T> {
    /// Returns the attempt number if `goal` has been outstanding long enough for another request.
    fn poll(&mut self, context: &mut Context, goal: Option<T>, first_delay_us: u64) -> Option<u32> {
        if self.goal != goal {
            *self = Self { goal, attempt: 0, due_at_us: context.now.monotonic_us + first_delay_us };
        }
        if self.goal.is_none() || !context.is_due(self.due_at_us) {
            return None;
        }
        self.attempt += 1;
        self.due_at_us =
            context.start_timer(context.timeouts.pull_us * self.attempt.div_ceil(2).min(3) as u64);
        Some(self.attempt - 1)
    }
}

#[derive(Default)]
pub struct Pull {
    /// The peer that last supplied a new certificate.
    pub source: Option<ValidatorIndex>,
    pub damaged_heights: BTreeSet<Height>,
    view: Retry<(u64, bool)>,
    certificates: Retry<(Height, Height)>,
    block: Retry<Hash>,
    history: Retry<Height>,
    repair: Retry<Height>,
    /// The last height of the outstanding batch of history.
    batch_end: Height,
    batch_peer: Option<ValidatorIndex>,
}

impl Context {
    /// Widens from the shard's combiners over the aggregators to any validator.
    pub fn select_pull_peer(&mut self, attempt: u32) -> ValidatorIndex {
        let roles = self.roles.get_current();
        let is_inner = roles.is_combiner(self.index) || roles.is_aggregator(self.index);
        let mut candidates: Vec<_> = match attempt {
            0 if !is_inner => roles.iter_combiners(self.get_shard()).collect(),
            0 | 2 if is_inner => roles.iter_all_aggregators().collect(),
            1 | 3 => {
                let shards = (0..roles.shards.len()).filter(|&shard| {
                    self.topology.shards[shard].region == self.get_region() && shard != self.get_shard()
                });
                let combiners = shards.flat_map(|shard| roles.iter_combiners(shard));
                combiners.chain(roles.iter_aggregators(self.get_region())).collect()
            }
            _ if attempt.is_multiple_of(2) => self.topology.shards[self.get_shard()].members.clone(),
            _ => Vec::new(),
        };
        candidates.retain(|&peer| peer != self.index && !self.is_avoided(peer));
        let is_signer = |peer: &ValidatorIndex| self.recent_signers.contains(*peer);
        if self.prefers_signers() && candidates.iter().any(is_signer) {
            candidates.retain(is_signer);
        }
        if candidates.is_empty() {
            let validator_count = self.topology.validator_count as u32;
            return ValidatorIndex(
                (self.index.0 + self.rng.random_range(1..validator_count.max(2))) % validator_count,
            );
        }
        candidates[self.rng.random_range(0..candidates.len())]
    }
}

impl Validator {
    fn find_missing(&self) -> Option<Missing> {
        let parent_branch =
            self.chain.find_parent().and_then(|parent| self.chain.collect_branch(parent.hash));
        parent_branch.err().or(self.consensus.missing)
    }

    fn find_missing_block(&self) -> Option<Hash> {
        let mut final_hashes = self.chain.final_hashes.values().rev().copied();
        final_hashes.find(|hash| !self.chain.blocks.contains_key(hash)).or(match self.find_missing() {
            Some(Missing::Block(hash)) => Some(hash).filter(|hash| self.chain.get_link(hash).is_none()),
            _ => None,
        })
    }

    /// The first attempt goes to the peer that last supplied a certificate, which passes over failed combiners.
    fn select_source(&mut self, attempt: u32) -> ValidatorIndex {
        let source = self.pull.source.filter(|&source| attempt == 0 && !self.context.is_avoided(source));
        source.unwrap_or_else(|| self.context.select_pull_peer(attempt))
    }

    fn send_progress(&mut self, attempt: u32) {
        let progress = Progress {
            view: self.chain.get_view(),
            has_proposal: self.stripes.get_arrival(self.chain.get_view()) != Arrival::Nothing,
            missing_proof: match self.find_missing() {
                Some(Missing::Proof(view)) => Some(view),
                _ => None,
            },
            preliminary_height: self.chain.anchor.header.get_height(),
            full_height: self.chain.get_tip_height(),
            saved_height: self.chain.get_saved_height(),
        };
        let peer = self.select_source(attempt);
        self.context.send([peer], Message::Progress(progress));
    }

    pub(crate) fn pull_missing(&mut self) {
        let (view, timeouts, now_us) =
            (self.chain.get_view(), self.context.timeouts, self.context.now.monotonic_us);
        let (anchor_height, tip_height) =
            (self.chain.anchor.header.get_height(), self.chain.get_tip_height());

        let has_proposal = self.stripes.get_arrival(view) != Arrival::Nothing;
        let first_delay_us = match has_proposal {
            true => timeouts.hedge_us,
            false => self.get_view_start_us().saturating_sub(now_us) + timeouts.pull_us * 3 / 2,
        };
        let view_attempt =
            self.pull.view.poll(&mut self.context, Some((view.0, has_proposal)), first_delay_us);

        // Between the three levels, the lowest height that lacks a certificate must keep moving.
        let top_height = self.chain.get_latest_link().header.get_height().max(self.chain.highest_preliminary);
        let saved_height = self.chain.get_saved_height().max(self.chain.claimed_saved_height).min(tip_height);
        let goal = if self.context.is_serial_baseline() {
            (anchor_height < top_height).then_some((anchor_height, Height::ZERO))
        } else {
            (saved_height < top_height).then_some((tip_height, saved_height))
        };
        let certificate_attempt = self.pull.certificates.poll(&mut self.context, goal, 4 * timeouts.pull_us);
        if let Some(attempt) = view_attempt.max(certificate_attempt) {
            self.context.standby.is_enabled |= has_proposal || certificate_attempt.is_some();
            self.send_progress(attempt);
        }

        let is_far_behind = self.chain.highest_full > tip_height + 2;
        // No peer has the history if a height still lacks late votes, which need the blocks above it.
        let expects_history = is_far_behind && self.pull.history.attempt <= 2;
        let missing_block = self.find_missing_block().filter(|_| !expects_history);
        if let Some(attempt) = self.pull.block.poll(&mut self.context, missing_block, timeouts.pull_us / 2) {
            let peer = self.select_source(attempt);
            self.context
                .send([peer], Message::BlockRequest { block_hash: missing_block.unwrap_or_default() });
        }

        let is_behind =
            self.chain.highest_full > tip_height || !self.is_in_height_window(self.chain.highest_preliminary);
        let is_batch_done = tip_height >= self.pull.batch_end;
        let first_delay_us =
            if is_far_behind && is_batch_done { 0 } else { timeouts.pull_us * (1 + !is_batch_done as u64) };
        if let Some(attempt) =
            self.pull.history.poll(&mut self.context, is_behind.then_some(tip_height), first_delay_us)
        {
            self.request_history(attempt, tip_height + 1);
        }
        let damaged_height = self.pull.damaged_heights.first().copied();
        if let Some(attempt) = self.pull.repair.poll(&mut self.context, damaged_height, 0) {
            let peer = self.context.select_pull_peer(attempt + 2);
            self.context.send(
                [peer],
                Message::FinalRequest { from_height: damaged_height.unwrap_or(Height::ZERO), block_count: 1 },
            );
        }
    }

    /// Each batch goes to another peer, so that a slow one delays only one batch.
    fn request_history(&mut self, attempt: u32, from_height: Height) {
        let block_bytes = self.chain.tip.as_ref().map_or(0, |tip| tip.block.body.len());
        let block_count = ((BATCH_BYTES / block_bytes.max(1)) as u32).clamp(1, MAX_BATCH_BLOCKS);
        let source =
            self.pull.source.filter(|&source| attempt % 4 == 1 && Some(source) != self.pull.batch_peer);
        let peer = source.unwrap_or_else(|| self.context.select_pull_peer(attempt + 4));
        self.pull.batch_peer = Some(peer);
        self.pull.batch_end =
            (from_height + block_count as u64 - 1).min(self.chain.highest_full.saturating_sub(1));
        self.context.send([peer], Message::FinalRequest { from_height, block_count });
    }

    pub(crate) fn handle_progress(&mut self, sender: ValidatorIndex, progress: Progress) {
        self.send_certificates(sender, &progress);
        let view = self.chain.get_view();
        if progress.view < view || (progress.view == view && !progress.has_proposal) {
            self.stripes.announce(&mut self.context, sender, view);
        }
    }

    /// Sends the certificates that lie beyond `progress`.
    pub(crate) fn send_certificates(&mut self, recipient: ValidatorIndex, progress: &Progress) {
        let (chain, tip_height) = (&self.chain, self.chain.get_tip_height());
        let mut certificates = Vec::new();
        if progress.view <= chain.highest_view {
            certificates.extend(chain.collect_proofs(chain.highest_view, MAX_ANSWER_COUNT));
        }
        if let Some(view) = progress.missing_proof {
            certificates.extend(chain.collect_proofs(view, MAX_ANSWER_COUNT));
        }
        let heights = chain.preliminary.keys().copied().chain([tip_height]);
        let heights = heights.filter(|&height| height > progress.preliminary_height).take(MAX_ANSWER_COUNT);
        certificates.extend(heights.filter_map(|height| chain.get_preliminary_certificate(height)));
        if let Some(saved) = chain.saved.clone().filter(|saved| saved.get_height() > progress.saved_height) {
            let aggregate = Aggregate { signers: saved.signers, signature: saved.signature };
            certificates.push(Certificate {
                statement: Statement::Store { height: Height(saved.height) },
                aggregate,
            });
        }
        let mut messages: Vec<_> = certificates.into_iter().map(Message::Certificate).collect();

        let tip = chain.tip.iter().map(|tip| (Subject::new(&tip.block), &tip.full));
        let pending = chain
            .full
            .iter()
            .map(|(&height, (block_hash, full))| (Subject { height, block_hash: *block_hash }, full));
        let full = tip
            .chain(pending)
            .filter(|(subject, _)| subject.height > progress.full_height)
            .take(MAX_ANSWER_COUNT);
        messages.extend(
            full.map(|(subject, certificate)| Message::Full { subject, certificate: certificate.clone() }),
        );
        for message in messages {
            self.context.send([recipient], message);
        }
    }

    pub(crate) fn handle_block_request(&mut self, sender: ValidatorIndex, block_hash: Hash) {
        let tip = self.chain.tip.as_ref().map(|tip| &tip.block).filter(|block| block.hash == block_hash);
        if let Some(block) = self.chain.blocks.get(&block_hash).map(|pending| &pending.block).or(tip)
            && self.context.admit_request(sender)
        {
            self.context.send([sender], Message::Block(block.clone()));
        }
    }

    pub(crate) fn handle_block(&mut self, block: std::sync::Arc<Block>) {
        let is_final = self.chain.final_hashes.get(&block.header.get_height()) == Some(&block.hash);
        if is_final || self.pull.block.goal == Some(block.hash) {
            self.chain.insert_block(&self.context.genesis, block);
            self.consensus.missing = None;
        }
    }

    pub(crate) fn handle_final_request(
        &mut self,
        recipient: ValidatorIndex,
        from_height: Height,
        block_count: u32,
    ) {
        if (Height(1)..=self.chain.get_tip_height()).contains(&from_height)
            && self.context.admit_request(recipient)
        {
            let block_count = block_count.min(MAX_BATCH_BLOCKS);
            self.context.outputs.push_back(Output::SendFinalBlocks { recipient, from_height, block_count });
        }
    }

    pub(crate) fn handle_final(&mut self, sender: ValidatorIndex, final_block: FinalBlock) {
        let subject = Subject::new(&final_block.block);
        let is_repair = self.pull.damaged_heights.contains(&subject.height);
        let is_new = subject.height > self.chain.get_tip_height()
            && self.is_in_height_window(subject.height)
            && !(self.chain.full.contains_key(&subject.height)
                && self.chain.preliminary.contains_key(&subject.height)
                && self.chain.blocks.contains_key(&subject.block_hash));
        if !is_repair && !is_new {
            return;
        }
        let preliminary =
            Certificate { statement: subject.to_statement(), aggregate: final_block.preliminary.clone() };
        if !self.context.verify_certificates(&[&preliminary], Some((subject, &final_block.full))) {
            return self.context.blame_relay(sender);
        }
        if is_repair {
            self.pull.damaged_heights.remove(&subject.height);
            let (block, genesis) = (&final_block.block, &self.context.genesis);
            self.chain
                .transaction_index
                .write()
                .insert_block(block, genesis.get_slot_time_ms(block.header.slot));
            return self.context.append(Record::Final(final_block));
        }
        self.chain.insert_block(&self.context.genesis, final_block.block);
        self.chain.insert_certificate(preliminary);
        self.chain.full.insert(subject.height, (subject.block_hash, final_block.full));
        self.chain.highest_full = self.chain.highest_full.max(subject.height);
        // Delivering at once keeps a long batch within the height window.
        self.deliver_preliminary();
        self.deliver_full();
    }
}
