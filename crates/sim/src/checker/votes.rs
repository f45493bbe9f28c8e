//! Collects every vote that was ever sent, and assembles all certificates that they allow together with
//! the Byzantine keys. It also checks each first transmission against the sender's disk.

use tiercert_protocol::{Message, ShareRoute};
use tiercert_types::{
    APPROVAL_VIEW, Aggregate, Bitmap, FinalBlock, Hash, Height, Level, Record, Statement, ValidatorIndex,
    View, Vote, VoteKind,
};

use super::{Checker, Property, get_tip_view};
use crate::disk::Disk;

/// The most that a slot may be ahead of the clock of a validator that votes for it.
const MAX_SLOT_LEAD_MS: u64 = 100;

fn list_aggregates(message: &Message) -> Vec<(Statement, &Aggregate)> {
    match message {
        Message::Certificate(votes) | Message::Votes(votes) | Message::Activity(votes) => {
            vec![(votes.statement, &votes.aggregate)]
        }
        Message::MergeRequest { preliminary, .. } => vec![(preliminary.statement, &preliminary.aggregate)],
        Message::Final { proof, .. } | Message::Full(proof) => {
            vec![(proof.block_id.to_statement(), &proof.preliminary)]
        }
        Message::Stripes { proposal, .. } => {
            proposal.proofs.iter().map(|proof| (proof.statement, &proof.aggregate)).collect()
        }
        Message::Survey { certificates, .. } => {
            certificates.iter().map(|votes| (votes.statement, &votes.aggregate)).collect()
        }
        Message::RecoveryResponse(response) => {
            let certificates = response.certificates.iter().chain(&response.evidence);
            certificates.map(|votes| (votes.statement, &votes.aggregate)).collect()
        }
        _ => Vec::new(),
    }
}

/// The highest view whose end `disk` can prove to a peer, or could before its tip was damaged.
fn get_proved_view(disk: &Disk) -> View {
    let state = &disk.state;
    let views = state.proofs.keys().filter_map(|statement| match statement {
        Statement::Commit { block_hash, .. } => {
            state.blocks.get(block_hash).map(|block| block.header.get_view())
        }
        _ => statement.get_view(),
    });
    views.fold(get_tip_view(state).max(disk.damaged_tip_view), View::max)
}

impl Checker {
    pub fn check_record(&mut self, index: ValidatorIndex, record: &Record, wall_us: u64) {
        match record {
            Record::Report(_) => _ = self.boundaries.reporters.insert(index),
            Record::Vote(vote) if self.boundaries.reporters.contains(&index) => {
                self.check_reporter_vote(index, *vote)
            }
            Record::Floor(view) => self.check_floor(index, *view),
            Record::Proof(proof) => self.check_verified(index, proof.statement, &proof.aggregate),
            Record::Vote(Vote { kind: VoteKind::Prepare(hash), .. }) => {
                let Some(block) = self.blocks.get(hash).cloned() else { return };
                self.check_roles(index, &block);
                let slot = block.header.slot;
                if self.keys.genesis.get_slot_time_ms(slot) > wall_us / 1000 + MAX_SLOT_LEAD_MS {
                    self.report_rule(
                        Property::VotingRules,
                        format!("validator {index} voted before slot {slot}"),
                    );
                }
            }
            Record::Final(stored) => self.check_stored_block(stored),
            _ => {}
        }
    }

    pub fn check_stored_block(&mut self, stored: &FinalBlock) {
        self.check_preliminary(&stored.block, &stored.preliminary);
        self.check_full(stored.block.header.get_height(), &stored.full);
    }

    pub(super) fn check_verified(
        &mut self,
        index: ValidatorIndex,
        statement: Statement,
        aggregate: &Aggregate,
    ) {
        if !self.byzantine.contains(index)
            && !self.verify(statement, Some(&aggregate.signers), aggregate.signature)
        {
            self.report(
                Property::Verification,
                format!("validator {index} passes on a forged aggregate for {statement:?}"),
            );
        }
    }

    pub fn check_message(
        &mut self,
        sender: ValidatorIndex,
        recipients: &[ValidatorIndex],
        disk: &Disk,
        message: &Message,
    ) {
        if let Message::Survey { step, .. } = message {
            self.check_survey_step(sender, step);
        }
        let is_correct = !self.byzantine.contains(sender);
        for (statement, aggregate @ Aggregate { signers, signature }) in list_aggregates(message) {
            self.check_verified(sender, statement, aggregate);
            // A combiner's own vote may first leave it inside an aggregate.
            let has_new_vote = is_correct && signers.contains(sender) && !self.has_voted(sender, &statement);
            let is_new_certificate = matches!(statement, Statement::Commit { .. })
                && !self.published.contains(&statement)
                && signers.count() >= self.keys.genesis.threshold;
            if (has_new_vote || is_new_certificate) && self.verify(statement, Some(signers), *signature) {
                self.published.extend(is_new_certificate.then_some(statement));
                if has_new_vote {
                    self.record_vote(sender, disk, statement, Level::Preliminary);
                }
            }
        }
        match message {
            Message::Stripes { proposal, stripes, .. } => {
                self.check_stripes(sender, proposal, stripes);
                // A copied body is smaller than the proposal, and accompanies every announcement.
                for (index, _) in stripes.iter().filter(|_| !proposal.layout.is_copied()) {
                    self.check_relaying(sender, recipients, (proposal.header.get_view(), *index));
                }
            }
            Message::StripeRequest { view, .. } => self.record_stripe_request(sender, recipients, *view),
            _ if !is_correct => {}
            Message::ExecutionVotes { votes, .. } => self.record_execution_votes(sender, votes),
            Message::Vote { statement, .. } => self.record_vote(sender, disk, *statement, Level::Preliminary),
            Message::Share { block_id, .. } => {
                self.record_vote(sender, disk, block_id.to_statement(), Level::Full)
            }
            Message::CheckedShares { block_id, shares, route }
                if *route != ShareRoute::Relayed && shares.iter().any(|(owner, _)| *owner == sender) =>
            {
                self.record_vote(sender, disk, block_id.to_statement(), Level::Full);
            }
            Message::MergeRequest { preliminary, .. } if !self.published.contains(&preliminary.statement) => {
                let detail = format!(
                    "validator {sender} merges {:?} without a preliminary certificate",
                    preliminary.statement
                );
                self.report(Property::P3, detail);
            }
            Message::PartialSum { block_id, sum: Some(_), .. }
                if !self.published.contains(&block_id.to_statement()) =>
            {
                let detail = format!(
                    "validator {sender} sends a partial sum for {block_id:?} without a preliminary certificate"
                );
                self.report(Property::P3, detail);
            }
            Message::Final { proof, .. } | Message::Full(proof)
                if !self.verify(proof.block_id.to_statement(), None, proof.full.signature) =>
            {
                self.report(
                    Property::Verification,
                    format!("validator {sender} passes on a forged full certificate"),
                );
            }
            Message::RecoveryRequest { .. } | Message::RecoveryResponse(_) => {
                for &recipient in recipients {
                    self.record_recovery_message((sender, recipient), &disk.state, message);
                }
            }
            Message::SignedEvidence(evidence) if evidence.witness == sender => {
                let response = Message::RecoveryResponse(evidence.response.clone());
                self.record_recovery_message((sender, evidence.requester), &disk.state, &response);
            }
            _ => {}
        }
    }

    /// The block of `view` for which a quorum has sent prepare votes.
    pub(super) fn find_prepared_hash(&self, view: View) -> Option<Hash> {
        let first = Statement::Prepare { view, block_hash: Hash::default() };
        let mut candidates = self.voters.range(first..).map_while(|(statement, voters)| match *statement {
            Statement::Prepare { view: other, block_hash } if other == view => Some((block_hash, voters)),
            _ => None,
        });
        candidates.find(|(_, voters)| voters.count() >= self.threshold).map(|(hash, _)| hash)
    }

    fn has_voted(&self, voter: ValidatorIndex, statement: &Statement) -> bool {
        self.voters.get(statement).is_some_and(|voters| voters.contains(voter))
    }

    /// Records a vote-key signature, or with [`Level::Full`] a threshold share.
    fn record_vote(&mut self, voter: ValidatorIndex, disk: &Disk, statement: Statement, level: Level) {
        self.record_transmission(voter, statement);
        let sets = if level == Level::Full { &mut self.share_owners } else { &mut self.voters };
        let voters = sets.entry(statement).or_insert_with(|| self.byzantine.clone());
        if voters.contains(voter) {
            return;
        }
        voters.insert(voter);
        let voters = voters.clone();
        self.check_vote(voter, disk, statement);
        // The quorum that the validators accept, which a defect may have set below t.
        let is_store_vote = matches!(statement, Statement::Store { .. });
        if voters.count() == if is_store_vote { self.fault_bound + 1 } else { self.keys.genesis.threshold } {
            self.new_quorums.push((statement, level));
            if let Some(view) = statement.get_view() {
                (self.highest_view, self.last_quorum_us) = (self.highest_view.max(view), self.now_us);
                let block = match statement {
                    Statement::Prepare { block_hash, .. } => self.blocks.get(&block_hash),
                    _ => None,
                };
                self.memory_budget.record_quorum(view, block.map(|block| &**block), self.keys.schemes.len());
            }
            if let Statement::Commit { height, block_hash } | Statement::Close { height, block_hash, .. } =
                statement
            {
                assert!(
                    self.assemble_certificate(statement, voters, level),
                    "a quorum on {statement:?} does not verify"
                );
                self.mark_final(height, block_hash);
            }
        }
    }

    fn assemble_certificate(&mut self, statement: Statement, signers: Bitmap, level: Level) -> bool {
        if level == Level::Full {
            let full = self.keys.assemble_full(&statement, &signers);
            full.is_some_and(|full| self.verify(statement, None, full.signature))
        } else {
            let sum = self.keys.assemble_aggregate(&statement, signers);
            sum.is_some_and(|sum| self.verify(statement, Some(&sum.signers), sum.signature))
        }
    }

    /// P1, extended to ancestors, for which every correct validator must cast a commit vote.
    pub(super) fn mark_final(&mut self, height: Height, mut hash: Hash) {
        self.check_final_height(height, &hash);
        for height in Height(1).iter_through(height).rev() {
            match self.final_hashes.insert(height, hash) {
                Some(other) if other != hash => {
                    return self.report(
                        Property::P1,
                        format!("{hash:?} and {other:?} are both final at height {height}"),
                    );
                }
                Some(_) => return,
                None => {}
            }
            let Some(block) = self.blocks.get(&hash) else { return };
            hash = block.header.parent_hash;
        }
    }

    fn check_vote(&mut self, voter: ValidatorIndex, disk: &Disk, statement: Statement) {
        let state = &disk.state;
        let vote = match statement {
            Statement::Prepare { view, block_hash } => Vote { view, kind: VoteKind::Prepare(block_hash) },
            Statement::Skip { view } => Vote { view, kind: VoteKind::Skip },
            Statement::Commit { height, block_hash }
                if self.final_hashes.get(&height) == Some(&block_hash) =>
            {
                return;
            }
            Statement::Commit { block_hash, .. } => {
                let view = self.blocks.get(&block_hash).map_or(View::MAX, |block| block.header.get_view());
                Vote { view, kind: VoteKind::Commit(block_hash) }
            }
            Statement::Close { view: APPROVAL_VIEW, .. } => {
                return self.check_approval(voter, state, statement);
            }
            Statement::Close { view, .. } => {
                Vote { view, kind: VoteKind::Commit(self.find_prepared_hash(view).unwrap_or_default()) }
            }
            Statement::Store { height } => {
                if state.get_tip_height() < height {
                    self.report_rule(
                        Property::P4,
                        format!("validator {voter} sent {statement:?} before the sync"),
                    );
                }
                return;
            }
        };
        let has_block = |hash| state.blocks.contains_key(&hash);
        let is_justified = match vote.kind {
            VoteKind::Prepare(hash) => has_block(hash) && get_proved_view(disk) + 1 >= vote.view,
            VoteKind::Commit(block_hash) => {
                has_block(block_hash)
                    && state.proofs.contains_key(&Statement::Prepare { view: vote.view, block_hash })
            }
            VoteKind::Skip => get_proved_view(disk) + 1 >= vote.view,
        };
        if vote.view > get_tip_view(state) && !(state.votes.contains(&vote) && is_justified) {
            let detail =
                format!("validator {voter} sent {vote:?} before it was durable with its block and proofs");
            self.report_rule(Property::VotingRules, detail);
        }
        self.check_consistency(voter, state, vote);
    }
}
