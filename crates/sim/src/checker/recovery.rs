//! Checks the restart rule, and tracks which validators count among the f because of their disks.

use tiercert_protocol::Message;
use tiercert_types::{Block, DurableState, Height, Statement, ValidatorIndex, View, Vote, VoteKind};

use super::{Checker, Property};
use crate::DiskFault;

/// A validator between a disk fault and its first prepare vote above a floor.
pub(super) struct Restoration {
    fault: DiskFault,
    /// The tip of the lost disk.
    lost_height: Height,
    floor: Option<View>,
}

/// One start of a validator.
#[derive(Default)]
pub(super) struct Start {
    /// The highest view in which the validator had sent a vote before.
    last_voted_view: View,
    log: DurableState,
    /// The nonce of its latest recovery request.
    nonce: Option<u64>,
    /// The peers whose disks proved `log` to be old when they answered that request.
    witnesses: Vec<ValidatorIndex>,
    /// Whether the answer of such a peer arrived before the validator resumed voting.
    is_log_proved_old: bool,
}

/// Whether `peer_log` has a certificate with a vote of `signer` that `log` would hold if it were current.
fn proves_log_old(peer_log: &DurableState, signer: ValidatorIndex, log: &DurableState) -> bool {
    let pruned_view = log.floor.max(log.tip.as_ref().map_or(View::ZERO, |tip| tip.block.header.get_view()));
    let lacks_vote = |view, kind| view > pruned_view && !log.votes.contains(&Vote { view, kind });
    let lacks_commit = |block: &Block| lacks_vote(block.header.get_view(), VoteKind::Commit(block.hash));
    let mut proofs = peer_log.proofs.values().filter(|proof| proof.aggregate.signers.contains(signer));
    let has_proof = proofs.any(|proof| match proof.statement {
        Statement::Prepare { view, block_hash } => lacks_vote(view, VoteKind::Prepare(block_hash)),
        Statement::Skip { view } => lacks_vote(view, VoteKind::Skip),
        Statement::Commit { block_hash, .. } => {
            peer_log.blocks.get(&block_hash).is_some_and(|block| lacks_commit(block))
        }
        Statement::Store { .. } => false,
    });
    let tip = peer_log.tip.as_ref().filter(|tip| tip.preliminary.signers.contains(signer));
    let saved = peer_log.saved.as_ref().filter(|saved| saved.signers.contains(signer));
    has_proof
        || tip.is_some_and(|tip| lacks_commit(&tip.block))
        || saved.is_some_and(|saved| saved.get_height() > log.get_tip_height())
}

impl Checker {
    pub fn record_disk_fault(&mut self, index: ValidatorIndex, fault: DiskFault, tip_height: Height) {
        let lost_height =
            self.restorations.get(&index).map_or(Height::ZERO, |earlier| earlier.lost_height).max(tip_height);
        self.restorations.insert(index, Restoration { fault, lost_height, floor: None });
    }

    pub fn is_restoring(&self, index: ValidatorIndex) -> bool {
        self.restorations.contains_key(&index)
    }

    pub fn record_start(&mut self, index: ValidatorIndex, log: &DurableState) {
        let last_vote = self.decisions.range((index, View::ZERO)..=(index, View::MAX)).next_back();
        let last_voted_view = last_vote.map_or(View::ZERO, |((_, view), _)| *view);
        self.starts.insert(index, Start { last_voted_view, log: log.clone(), ..Start::default() });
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
            Message::RecoveryRequest { nonce, .. } => {
                let start = self.starts.entry(sender).or_default();
                if start.nonce.replace(*nonce) != Some(*nonce) {
                    start.witnesses.clear();
                }
            }
            Message::RecoveryResponse(response) => {
                let start = self.starts.entry(recipient).or_default();
                start.witnesses.retain(|&witness| witness != sender);
                if start.nonce == Some(response.nonce) && proves_log_old(sender_log, recipient, &start.log) {
                    start.witnesses.push(sender);
                }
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
        if let (Message::RecoveryResponse(response), Some(start)) = (message, self.starts.get_mut(&recipient))
        {
            start.is_log_proved_old |=
                start.nonce == Some(response.nonce) && start.witnesses.contains(&sender);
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
        let Some(conflict) = conflict else { return };
        let detail = format!("validator {voter} sent {vote:?} after {conflict:?}");
        // The documented limit: an old log may be resumed in a stalled cluster, unless a peer proves it old.
        if !may_have_resumed {
            self.report_rule(Property::VotingRules, detail);
        } else if self.starts[&voter].is_log_proved_old {
            self.report_rule(
                Property::Recovery,
                format!("{detail}, although a peer could prove its log old"),
            );
        }
    }
}
