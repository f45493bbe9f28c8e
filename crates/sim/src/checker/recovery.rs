//! Checks the restart rule, and tracks which validators count among the f because of their disks.

use std::collections::{BTreeMap, BTreeSet};

use tiercert_protocol::{BlockId, Message, RecoveryResponse, SurveyStep};
use tiercert_types::{
    Bitmap, Certificate, DurableState, Height, Statement, ValidatorIndex, View, Vote, VoteKind,
};

use super::{Checker, Property, get_tip_view};
use crate::DiskFault;

/// A validator between a disk fault and its first prepare vote above a floor.
pub(super) struct Restoration {
    fault: DiskFault,
    /// The tip of the lost disk.
    lost_height: Height,
    floor: Option<View>,
}

impl Restoration {
    /// A floor belongs to one epoch.
    pub fn enter_epoch(&self) -> Self {
        Self { floor: None, ..*self }
    }
}

/// One start of a validator.
#[derive(Default)]
pub(super) struct Start {
    /// The highest view in which the validator had sent a vote before.
    last_voted_view: View,
    log: DurableState,
    /// What it has voted for since, while it was restoring.
    sent: BTreeSet<Statement>,
    /// Whether any answer has arrived. Before that, only a validator whose log is lost may cast a store vote.
    has_answer: bool,
    /// The nonce of its latest recovery request.
    nonce: Option<u64>,
    /// What each peer could prove when it answered that request.
    witnesses: BTreeMap<ValidatorIndex, Evidence>,
    /// The strongest of those whose answers arrived before the validator resumed voting.
    evidence: Evidence,
}

/// Where a vote is on record that the validator's log would hold if it were current.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Evidence {
    #[default]
    None,
    /// A peer's disk lags behind its memory, from which it answers.
    PeerDisk,
    Answer,
}

/// Iterates over the statements and the signers of the certificates in `log`.
fn iter_certificates(log: &DurableState) -> impl Iterator<Item = (Statement, &Bitmap)> {
    let proofs = log.proofs.values().map(|proof| (proof.statement, &proof.aggregate.signers));
    let tip = log.tip.iter().map(|tip| (BlockId::new(&tip.block).to_statement(), &tip.preliminary.signers));
    let saved =
        log.saved.iter().map(|saved| (Statement::Store { height: saved.get_height() }, &saved.signers));
    proofs.chain(tip).chain(saved)
}

impl Checker {
    /// Whether `log` would show a vote for `statement` if it were current.
    fn lacks_vote(&self, log: &DurableState, statement: Statement) -> bool {
        let pruned_view = log.floor.max(get_tip_view(log));
        let is_unlogged = |view, kind| view > pruned_view && !log.votes.contains(&Vote { view, kind });
        match statement {
            Statement::Prepare { view, block_hash } => is_unlogged(view, VoteKind::Prepare(block_hash)),
            Statement::Skip { view } => is_unlogged(view, VoteKind::Skip),
            Statement::Commit { block_hash, .. } => self
                .blocks
                .get(&block_hash)
                .is_some_and(|block| is_unlogged(block.header.get_view(), VoteKind::Commit(block_hash))),
            Statement::Close { view, .. } => {
                self.find_prepared_hash(view).is_some_and(|hash| is_unlogged(view, VoteKind::Commit(hash)))
            }
            // A current log records its floor before it has stored the blocks that an earlier disk held.
            Statement::Store { height } => {
                height > log.get_tip_height()
                    && self
                        .chain
                        .get(height.0 as usize - 1)
                        .is_none_or(|block| block.header.get_view() > log.floor)
            }
        }
    }

    fn find_evidence(
        &self,
        requester: ValidatorIndex,
        response: &RecoveryResponse,
        peer_log: &DurableState,
    ) -> Evidence {
        let Start { log, sent, .. } = &self.starts[&requester];
        let shows_old_log = |(statement, signers): (Statement, &Bitmap)| {
            signers.contains(requester) && self.lacks_vote(log, statement)
        };
        let is_conclusive = |votes: &&Certificate| match votes.statement {
            Statement::Prepare { .. } | Statement::Skip { .. } | Statement::Close { .. } => true,
            // A floor above the tip may stand for damaged blocks, and then explains a missing vote at any height.
            _ if log.floor > get_tip_view(log) => false,
            // These are also cast below the floor. A store vote covers all lower heights.
            Statement::Commit { .. } => !sent.contains(&votes.statement),
            Statement::Store { .. } => {
                sent.range(votes.statement..=Statement::Store { height: Height::MAX }).next().is_none()
            }
        };
        // A peer keeps only its latest saved certificate, whatever its disk still holds.
        let is_retained = |(statement, _): &(Statement, &Bitmap)| {
            !matches!(statement, Statement::Store { .. })
                || response.certificates.iter().all(|latest| latest.statement <= *statement)
        };
        if response
            .evidence
            .iter()
            .filter(is_conclusive)
            .any(|votes| shows_old_log((votes.statement, &votes.aggregate.signers)))
        {
            Evidence::Answer
        } else if iter_certificates(peer_log).filter(is_retained).any(shows_old_log) {
            Evidence::PeerDisk
        } else {
            Evidence::None
        }
    }

    pub fn record_disk_fault(&mut self, index: ValidatorIndex, fault: DiskFault, tip_height: Height) {
        let lost_height =
            self.restorations.get(&index).map_or(Height::ZERO, |earlier| earlier.lost_height).max(tip_height);
        self.restorations.insert(index, Restoration { fault, lost_height, floor: None });
    }

    pub fn is_restoring(&self, index: ValidatorIndex) -> bool {
        self.restorations.contains_key(&index)
    }

    /// Sees the start of an instance, whose process has run since `process_start_us`.
    pub fn record_start(&mut self, index: ValidatorIndex, log: &DurableState, process_start_us: u64) {
        self.survey_log.record_start(
            index,
            log,
            self.now_us,
            process_start_us >= self.boundaries.previous_end_us,
        );
        self.boundaries.reporters.remove(&index);
        self.boundaries.reporters.extend(log.report.map(|_| index));
        let last_vote = self.decisions.range((index, View::ZERO)..=(index, View::MAX)).next_back();
        let last_voted_view = last_vote.map_or(View::ZERO, |((_, view), _)| *view);
        self.starts.insert(index, Start { last_voted_view, log: log.clone(), ..Start::default() });
    }

    /// Sees each transmission of a vote.
    pub(super) fn record_transmission(&mut self, voter: ValidatorIndex, statement: Statement) {
        if self.is_restoring(voter)
            && let Some(start) = self.starts.get_mut(&voter)
            && (start.has_answer || !matches!(statement, Statement::Store { .. }))
        {
            start.sent.insert(statement);
        }
    }

    /// A floor must lie above every earlier vote. Passing it then shows that t validators have logged the end of
    /// each view in which this validator may have voted twice.
    pub(super) fn check_floor(&mut self, index: ValidatorIndex, floor: View) {
        self.restorations.entry(index).and_modify(|entry| entry.floor = Some(floor));
        let view = self.starts[&index].last_voted_view;
        if floor <= view && !self.byzantine.contains(index) {
            let detail = format!("validator {index} recorded the floor {floor} after a vote in view {view}");
            self.report_rule(Property::Recovery, detail);
        }
    }

    /// Sees each `message` that the correct `sender` sends to `recipient`.
    pub fn record_recovery_message(
        &mut self,
        (sender, recipient): (ValidatorIndex, ValidatorIndex),
        sender_log: &DurableState,
        message: &Message,
    ) {
        match message {
            Message::RecoveryRequest { nonce } => {
                let start = self.starts.entry(sender).or_default();
                if start.nonce.replace(*nonce) != Some(*nonce) {
                    start.witnesses.clear();
                }
            }
            Message::RecoveryResponse(response) => {
                let is_current = self.starts.entry(recipient).or_default().nonce == Some(response.nonce);
                let evidence = if is_current {
                    self.find_evidence(recipient, response, sender_log)
                } else {
                    Evidence::None
                };
                self.starts.entry(recipient).or_default().witnesses.insert(sender, evidence);
            }
            _ => {}
        }
    }

    /// Sees each `message` that reaches the restoring `recipient` before it votes.
    pub fn record_arrival(
        &mut self,
        (sender, recipient): (ValidatorIndex, ValidatorIndex),
        message: &Message,
    ) {
        if let Message::SignedEvidence(evidence) = message
            && evidence.requester == recipient
            && let digest = evidence.compute_digest(&self.keys.genesis.chain_id, self.keys.info.epoch)
            && self.keys.schemes[0].verify_digest(evidence.witness, &digest, &evidence.signature)
        {
            let response = Message::RecoveryResponse(evidence.response.clone());
            return self.record_arrival((evidence.witness, recipient), &response);
        }
        let Some(start) = self.starts.get_mut(&recipient) else { return };
        start.has_answer |= matches!(
            message,
            Message::RecoveryResponse(_) | Message::Survey { step: SurveyStep::Result { .. }, .. }
        );
        if let Message::RecoveryResponse(response) = message
            && start.nonce == Some(response.nonce)
            && let Some(&evidence) = start.witnesses.get(&sender)
        {
            start.evidence = start.evidence.max(evidence);
        }
    }

    /// Checks `vote` against the earlier votes of `voter`, whose synced log is `log`.
    pub(super) fn check_consistency(&mut self, voter: ValidatorIndex, log: &DurableState, vote: Vote) {
        let restoration = self.restorations.get(&voter);
        let may_have_resumed = restoration.is_some_and(|entry| {
            entry.fault == DiskFault::Old && entry.floor.is_none_or(|floor| vote.view <= floor)
        });
        let has_recovered = restoration.is_some_and(|entry| {
            entry.floor.is_some_and(|floor| vote.view > floor) && log.get_tip_height() >= entry.lost_height
        });
        let is_prepare = |kind| matches!(kind, VoteKind::Prepare(_));
        if has_recovered && is_prepare(vote.kind) {
            self.restorations.remove(&voter);
        }
        let earlier = self.decisions.entry((voter, vote.view)).or_default();
        let conflict = earlier
            .iter()
            .copied()
            .find(|&kind| kind != vote.kind && is_prepare(kind) == is_prepare(vote.kind));
        earlier.push(vote.kind);
        // The documented limit: an old log may be resumed in a stalled cluster, unless a peer proves it old.
        if let Some(conflict) = conflict.filter(|_| !may_have_resumed) {
            self.report_rule(
                Property::VotingRules,
                format!("validator {voter} sent {vote:?} after {conflict:?}"),
            );
        }
        let start = &self.starts[&voter];
        let is_forbidden = match start.evidence {
            Evidence::None => false,
            Evidence::PeerDisk => conflict.is_some(),
            Evidence::Answer => conflict.is_some() || !start.log.votes.contains(&vote),
        };
        if may_have_resumed && is_forbidden {
            let detail = format!(
                "validator {voter} sent {vote:?} without a floor, although a peer proved its log old"
            );
            self.report_rule(Property::Recovery, detail);
        }
    }
}
