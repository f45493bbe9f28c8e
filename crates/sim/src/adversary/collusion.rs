//! Byzantine proposers that cooperate: they steer the schedule, choose their parents, and hide proofs.
//!
//! They first finalize blocks whose reports pass them the next turns. Then they stall each of their views until it times
//! out, and leave its block both prepared and skipped, so that every later view has one more valid parent.

use std::sync::Arc;

use rand::{RngExt, seq::SliceRandom};
use tiercert_protocol::{Message, Proposal, StripeLayout};
use tiercert_types::{Block, Certificate, Hash, Header, Statement, Transaction, ValidatorIndex, View};

use super::{ATTACK_INTERVAL_US, Adversary, Injection};
use crate::{MILLISECOND, checker::Checker, config::GENESIS_TIME_MS};

/// A body of this size has several data stripes, and fits into the smallest block.
const PAYLOAD_BYTES: usize = 1500;

#[derive(Default)]
pub(super) struct Collusion {
    /// The highest view whose proof a process has sent.
    ended_view: View,
    proposed_view: View,
    /// The block of the view in which the Byzantine validators hide their votes.
    stalled_block: Option<Block>,
    /// The stripes of that block that follow once so many validators have timed out that it cannot become final.
    late_stripes: Vec<Message>,
}

fn build_prepare(block: &Block) -> Statement {
    Statement::Prepare { view: block.header.get_view(), block_hash: block.hash }
}

impl Adversary {
    fn has_quorum(&self, statement: &Statement, checker: &Checker) -> bool {
        checker.voters.get(statement).is_some_and(|voters| voters.count() >= self.keys.genesis.threshold)
    }

    /// Sees each `message`, and returns whether it is hidden.
    pub(super) fn collude(&mut self, sender: ValidatorIndex, message: &Message, checker: &Checker) -> bool {
        let (Message::Vote { statement, .. }
        | Message::Votes(Certificate { statement, .. })
        | Message::Certificate(Certificate { statement, .. })) = message
        else {
            return self.byzantine.contains(&sender) && matches!(message, Message::ProposalSignature(_));
        };
        let Some(view) = statement.get_view() else { return false };
        if self.collusion.stalled_block.as_ref().is_some_and(|block| block.header.get_view() == view) {
            if self.byzantine.contains(&sender) {
                return true;
            }
            if *statement == (Statement::Skip { view }) && self.has_quorum(statement, checker) {
                let stripes = std::mem::take(&mut self.collusion.late_stripes);
                self.send_all(&Vec::from_iter(checker.voters[statement].iter_validators()), stripes);
            }
        }
        if matches!(message, Message::Certificate(_)) && view > self.collusion.ended_view {
            self.collusion.ended_view = view;
            self.reveal_proofs(checker);
            self.propose_in_collusion(checker);
        }
        false
    }

    fn send_all(&mut self, recipients: &[ValidatorIndex], messages: Vec<Message>) {
        let sender = self.draw_sender();
        let build_injection =
            |message| Injection { sender, recipients: recipients.to_vec(), delay_us: 0, message };
        self.injections.extend(messages.into_iter().map(build_injection));
    }

    fn reveal_proofs(&mut self, checker: &Checker) {
        self.collusion.late_stripes.clear();
        let Some(block) = self.collusion.stalled_block.take() else { return };
        let sender = block.header.get_proposer();
        for statement in [Statement::Skip { view: block.header.get_view() }, build_prepare(&block)] {
            if self.has_quorum(&statement, checker) {
                self.broadcast(sender, Message::Certificate(self.assemble_votes(statement, checker)));
            }
        }
        self.broadcast(sender, Message::Block((&block).into()));
    }

    /// Lists the blocks from `root` on that a proposal of `view` may extend.
    fn list_parents(&self, view: View, root: &Block, checker: &Checker) -> Vec<Arc<Block>> {
        let mut parents = Vec::new();
        for view in root.header.get_view().iter_through(view - 1).rev() {
            let build_bound = |view| Statement::Prepare { view, block_hash: Hash::default() };
            for (statement, _) in checker.voters.range(build_bound(view)..build_bound(view + 1)) {
                if let Statement::Prepare { block_hash, .. } = statement
                    && self.has_quorum(statement, checker)
                {
                    parents.extend(checker.blocks.get(block_hash).cloned());
                }
            }
            if !self.has_quorum(&Statement::Skip { view }, checker) {
                break;
            }
        }
        parents
    }

    /// Returns a parent and a Byzantine proposer for `view`. If the root names none, the reports of a parent may.
    fn find_turn(&mut self, view: View, checker: &Checker) -> Option<(Arc<Block>, ValidatorIndex)> {
        let root = checker.chain.last()?;
        let mut parents = self.list_parents(view, root, checker);
        parents.shuffle(&mut self.rng);
        let find_proposer = |block: &Block, block_view| {
            let proposer = self.schedule.get_proposer(
                view,
                block_view,
                &self.schedule.decode_metadata(&block.metadata)?,
            );
            self.byzantine.contains(&proposer).then_some(proposer)
        };
        parents.into_iter().find_map(|parent| {
            let proposer =
                find_proposer(root, root.header.get_view()).or(find_proposer(&parent, view - 2))?;
            Some((parent, proposer))
        })
    }

    /// Returns a new valid child of `parent` with `header`, and its data stripes.
    fn build_stripes(&mut self, header: &Header, parent: &Block) -> (Block, Vec<Message>) {
        let parent = match parent.header.epoch == header.epoch {
            true => self.schedule.decode_metadata(&parent.metadata).expect("a prepared block is valid"),
            false => tiercert_consensus::Metadata::for_genesis(self.keys.schemes.len()),
        };
        let mut report = parent.get_active();
        self.steer_report(&mut report, header.get_view());
        let metadata = self.schedule.build_metadata(&parent, header, report).encode(&Default::default());
        let mut payload = self.rng.random::<[u8; 16]>().to_vec();
        payload.resize(PAYLOAD_BYTES, 0);
        let transaction = Transaction {
            payload: payload.into(),
            expires_at_ms: self.keys.genesis.get_slot_time_ms(header.slot),
        };
        let block = Block::seal(header.clone(), metadata, [&transaction]);
        let (layout, stripes) = StripeLayout::encode(
            &block.body.to_bytes(),
            &self.keys.genesis.parameters,
            self.keys.schemes.len(),
        );
        let proposal =
            self.sign_proposal(Proposal { layout, ..Proposal::for_whole_block(&block, Vec::new()) });
        let build_message = |(index, bytes)| Message::from_stripe(proposal.clone(), index, bytes);
        (block, (0..proposal.layout.data_count).zip(stripes).map(build_message).collect())
    }

    /// Sends one valid variant of `original` to each half of the validators.
    pub(super) fn equivocate(&mut self, original: &Proposal, checker: &Checker) {
        let Some(parent) = checker.blocks.get(&original.header.parent_hash) else { return };
        let validators = Vec::from_iter(ValidatorIndex::iter_all(self.keys.schemes.len()));
        for recipients in validators.chunks(validators.len().div_ceil(2)) {
            let (_, stripes) = self.build_stripes(&original.header, parent);
            self.send_all(recipients, stripes);
        }
    }

    /// Proposes in the current view, just before a correct proposer would.
    pub(super) fn propose_in_collusion(&mut self, checker: &Checker) {
        let view = self.collusion.ended_view + 1;
        if view <= self.collusion.proposed_view.max(View(2)) {
            return;
        }
        let Some((parent, proposer)) = self.find_turn(view, checker) else { return };
        let time_ms = GENESIS_TIME_MS + (checker.now_us + 2 * ATTACK_INTERVAL_US) / MILLISECOND;
        let header = Header {
            height: parent.header.height + 1,
            view: view.0,
            slot: self.keys.genesis.get_slot_at(time_ms),
            proposer: proposer.0,
            parent_hash: parent.hash,
            ..parent.header.clone()
        };
        if header.slot <= parent.header.slot {
            return;
        }
        self.collusion.proposed_view = view;
        let (block, mut stripes) = self.build_stripes(&header, &parent);
        let mut validators = Vec::from_iter(ValidatorIndex::iter_all(self.keys.schemes.len()));
        let is_near_root = checker.chain.last().is_some_and(|root| view <= root.header.get_view() + 2);
        if is_near_root && self.rng.random_bool(0.75) {
            return self.send_all(&validators, stripes);
        }
        self.collusion.stalled_block = Some(block);
        validators.retain(|index| !self.byzantine.contains(index));
        validators.shuffle(&mut self.rng);
        // The voters make a quorum only with the hidden votes.
        let (voters, others) = validators.split_at(self.keys.genesis.threshold - self.byzantine.len());
        match self.rng.random_range(0..3) {
            0 => {
                let (_, variant) = self.build_stripes(&header, &parent);
                self.send_all(voters, stripes);
                self.send_all(others, variant);
            }
            kind => {
                self.collusion.late_stripes = stripes.split_off(1);
                self.send_all(&validators, stripes);
                // One validator with the whole block has the longest timeout, and the skip proof needs its vote.
                self.send_all(&others[..kind - 1], self.collusion.late_stripes.clone());
            }
        }
    }
}
