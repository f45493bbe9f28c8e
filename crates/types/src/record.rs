//! What a validator writes to its log, and the state that replaying the log yields.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Block, Certificate, Epoch, EpochStart, FinalBlock, ForceApproval, ForceData, Hash, Height, LoggedReport,
    SavedCertificate, Statement, View,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum VoteKind {
    Prepare(Hash),
    /// For a closing block, this stands for the close vote.
    Commit(Hash),
    Skip,
}

/// One of this validator's votes that could conflict with another vote in the same view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    pub view: View,
    pub kind: VoteKind,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Record {
    /// A block that is not yet known to be final.
    Block(Arc<Block>),
    Vote(Vote),
    /// A quorum certificate that allowed a vote.
    Proof(Certificate),
    /// No vote may be cast up to this view. It also clears `StateLost` and `DurableState::is_copy`.
    Floor(View),
    /// The log is known to lack votes that this validator sent.
    StateLost,
    /// The block after the tip, or the replacement of a damaged block at or below the tip.
    Final(FinalBlock),
    Saved(SavedCertificate),
    /// The entry into the epoch that follows the tip. Votes, proofs, pending blocks and the floor belong to one epoch, and
    /// end here. `is_copy` stays, and so does `is_lost` unless the tip lists the nonce of this log's report. For the present
    /// epoch or an earlier one, it only replaces a damaged copy.
    EpochStart(Arc<EpochStart>),
    /// The report for a forced handover, with its nonce. It turns a copy into a lost log, so that a later copy of this log
    /// differs from it.
    Report(Option<Hash>),
    /// It follows a `Report`, and replaces any earlier one.
    Endorsement(ForceApproval),
    /// It follows an `Endorsement`.
    Approval(ForceApproval),
}

/// Everything that a restart needs from the log. It holds nothing at or below the view of `tip`.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DurableState {
    /// Whether the log was missing, damaged or shown to be old, with no floor recorded since.
    pub is_lost: bool,
    /// Whether the log was copied or marked as restored, with no floor recorded since. It may or may not lack votes.
    pub is_copy: bool,
    /// The epoch of the floor, the blocks, the votes and the proofs.
    pub epoch: Epoch,
    pub floor: View,
    pub tip: Option<FinalBlock>,
    pub saved: Option<SavedCertificate>,
    pub blocks: BTreeMap<Hash, Arc<Block>>,
    pub votes: BTreeSet<Vote>,
    pub proofs: BTreeMap<Statement, Certificate>,
    pub report: Option<LoggedReport>,
}

impl DurableState {
    pub fn get_tip_height(&self) -> Height {
        self.tip.as_ref().map_or(Height::ZERO, |tip| tip.block.header.get_height())
    }

    /// The nonce of the report, if this is the log that recorded it, and it has lost no record since.
    pub fn get_report_nonce(&self) -> Option<Hash> {
        self.report?.nonce.filter(|_| !self.is_copy)
    }

    /// Whether the report precedes the tip. This log has then been in its epoch ever since before that epoch ended.
    fn is_report_final(&self) -> bool {
        self.get_report_nonce().zip(self.tip.as_ref()).is_some_and(|(nonce, tip)| {
            ForceData::decode(&tip.block).is_some_and(|data| data.has_nonce(&nonce))
        })
    }

    pub fn apply(&mut self, record: &Record) {
        match record {
            Record::Block(block) => drop(self.blocks.insert(block.hash, block.clone())),
            Record::Vote(vote) => drop(self.votes.insert(*vote)),
            Record::Proof(proof) => drop(self.proofs.insert(proof.statement, proof.clone())),
            Record::Floor(view) => {
                let nonce = self.get_report_nonce();
                self.report.iter_mut().for_each(|report| report.set_nonce(nonce));
                (self.floor, self.is_lost, self.is_copy) = (self.floor.max(*view), false, false)
            }
            Record::StateLost => {
                self.is_lost = true;
                self.report.iter_mut().for_each(|report| report.set_nonce(None));
            }
            Record::Report(nonce) => {
                self.is_lost |= std::mem::take(&mut self.is_copy);
                self.report.get_or_insert_default().set_nonce(*nonce);
            }
            Record::Endorsement(block) => self.report.get_or_insert_default().endorsement = Some(*block),
            Record::Approval(approval) => self.report.get_or_insert_default().approval = Some(*approval),
            Record::Saved(saved) => self.saved = Some(saved.clone()),
            Record::Final(tip) if tip.block.header.get_height() > self.get_tip_height() => {
                let header = &tip.block.header;
                self.blocks.retain(|_, block| block.header.get_view() > header.get_view());
                self.votes.retain(|vote| vote.view > header.get_view());
                self.proofs.retain(|statement, _| match statement {
                    Statement::Commit { height, .. } | Statement::Close { height, .. } => {
                        *height > header.get_height()
                    }
                    _ => statement.get_view() > Some(header.get_view()),
                });
                self.tip = Some(tip.clone());
            }
            Record::Final(_) => {}
            Record::EpochStart(start) if start.info.epoch <= self.epoch => {}
            Record::EpochStart(start) => {
                self.is_lost &= !self.is_report_final();
                (self.epoch, self.floor) = (start.info.epoch, View::ZERO);
                (self.blocks, self.votes, self.proofs, self.report) = Default::default();
            }
        }
    }
}
