//! The status of an epoch's changes, for operators.

use std::fmt;

use serde::{Deserialize, Serialize};
use tiercert_types::{Epoch, Hash, Height, ValidatorIndex};

use crate::{
    approval::Proposal,
    change::KeyAction,
    chunk::PartyIndex,
    plan::{Party, Plan},
    progress::{FaultKind, Progress, Step},
};

/// Its `Display` form is the text for a terminal, and escapes every string.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CeremonyStatus {
    pub epoch: Epoch,
    /// That of the last applied block.
    pub height: Height,
    /// The sequence number for a new change.
    pub next_sequence: u64,
    pub required_approval_count: usize,
    /// The changes with too few approvals, from the highest sequence number down.
    pub proposals: Vec<ProposalStatus>,
    /// The latest change with enough approvals.
    pub change: Option<ChangeStatus>,
    /// The changes that were replaced in [`Step::Mask`]. Each of their rosters counts as a past epoch.
    pub exposed_changes: Vec<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProposalStatus {
    pub change_id: Hash,
    pub sequence: u64,
    /// In ascending order.
    pub approvers: Vec<ValidatorIndex>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeStatus {
    pub change_id: Hash,
    pub sequence: u64,
    pub step: Step,
    /// The cause of [`Step::Failed`].
    pub failure: Option<String>,
    /// Known once the content is final.
    pub key_action: Option<KeyAction>,
    /// The validators whose dealing, attestation or mask the step lacks.
    pub waiting_for: Vec<PartyStatus>,
    /// The step needs at least this many more of those messages.
    pub missing_count: usize,
    /// The further distinct proposers after which [`Step::Attest`] can end without all attestations.
    pub missing_proposer_count: usize,
    /// The attestations of the new set minus t', once new shares are fixed. Full certificates are certain to survive
    /// that many faults.
    pub share_margin: Option<usize>,
    pub faults: Vec<Fault>,
}

/// A validator of the old set, the new set or both.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartyStatus {
    pub old_index: Option<ValidatorIndex>,
    pub new_index: Option<ValidatorIndex>,
    pub name: String,
    pub address: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fault {
    pub kind: FaultKind,
    pub validator: PartyStatus,
}

impl From<&Proposal> for ProposalStatus {
    fn from(proposal: &Proposal) -> Self {
        let Proposal { change_id, sequence, mut approvers, .. } = proposal.clone();
        approvers.sort_unstable();
        Self { change_id, sequence, approvers }
    }
}

fn describe_party(plan: &Plan, party: PartyIndex) -> PartyStatus {
    let (Party { old_index, new_index }, member) = (plan.parties[party as usize], plan.get_member(party));
    PartyStatus { old_index, new_index, name: member.name.clone(), address: member.address.clone() }
}

impl ChangeStatus {
    pub(crate) fn new(proposal: &Proposal, progress: Option<&Progress>, failure: Option<&str>) -> Self {
        let mut status = Self {
            change_id: proposal.change_id,
            sequence: proposal.sequence,
            step: if failure.is_some() { Step::Failed } else { Step::Content },
            failure: failure.map(String::from),
            key_action: None,
            waiting_for: Vec::new(),
            missing_count: 0,
            missing_proposer_count: 0,
            share_margin: None,
            faults: Vec::new(),
        };
        if let Some(progress) = progress {
            status.add_progress(progress);
        }
        status
    }

    fn add_progress(&mut self, progress: &Progress) {
        let (plan, threshold) = (&progress.plan, progress.plan.current.get_threshold());
        let mut awaited_parties = Vec::new();
        match progress.step {
            Step::Deal => {
                awaited_parties.extend(progress.dealers.iter_pending().map(|rank| plan.get_dealer(rank).0));
                self.missing_count = plan.get_required_dealing_count() - progress.dealers.count_complete();
            }
            Step::Attest => {
                awaited_parties.extend(plan.iter_parties().filter(|&party| !progress.has_attested(party)));
                let missing_new_count = plan.min_attestations.saturating_sub(progress.new_attesters.count());
                self.missing_count =
                    threshold.saturating_sub(progress.old_attesters.count()).max(missing_new_count);
                self.missing_proposer_count = progress.count_missing_proposers();
            }
            Step::Mask => {
                awaited_parties.extend(plan.iter_parties().filter(|&party| progress.needs_mask(party)));
                self.missing_count = threshold - progress.mask_senders.count();
            }
            Step::Content | Step::Ready | Step::Failed => {}
        }
        if matches!(progress.step, Step::Mask | Step::Ready) && plan.key_action != KeyAction::KeepShares {
            self.share_margin = Some(progress.new_attesters.count() - plan.draft.get_threshold());
        }
        awaited_parties.sort_unstable();
        (self.step, self.key_action) = (progress.step, Some(plan.key_action));
        self.waiting_for = awaited_parties.into_iter().map(|party| describe_party(plan, party)).collect();
        let describe_fault = |&(party, kind)| Fault { kind, validator: describe_party(plan, party) };
        self.faults = progress.faults.iter().map(describe_fault).collect();
    }
}

impl fmt::Display for PartyStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.old_index {
            Some(index) => write!(formatter, "validator {index}")?,
            None => write!(formatter, "joiner {}", self.new_index.unwrap_or_default())?,
        }
        if !self.name.is_empty() {
            write!(formatter, " {:?}", self.name)?;
        }
        write!(formatter, " at {}", self.address.escape_debug())
    }
}

impl fmt::Display for ChangeStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { change_id, sequence, missing_count, missing_proposer_count, .. } = self;
        write!(formatter, "Change {change_id} (sequence {sequence}) ")?;
        match self.step {
            Step::Content => write!(formatter, "awaits its content from a running approver."),
            Step::Deal => write!(formatter, "lacks {missing_count} of its dealings."),
            Step::Attest if *missing_count > 0 => {
                write!(formatter, "lacks at least {missing_count} of its attestations.")
            }
            Step::Attest => {
                write!(formatter, "awaits all attestations, or {missing_proposer_count} further proposers.")
            }
            Step::Mask => write!(formatter, "lacks {missing_count} of its masks."),
            Step::Ready => write!(formatter, "is ready."),
            Step::Failed => {
                write!(formatter, "has failed: {:?}", self.failure.as_deref().unwrap_or_default())
            }
        }?;
        self.waiting_for.iter().try_for_each(|party| write!(formatter, "\nWaiting for {party}"))?;
        self.faults.iter().try_for_each(|Fault { kind, validator }| {
            write!(formatter, "\nFault of {validator}: {kind:?}")
        })?;
        self.share_margin
            .iter()
            .try_for_each(|margin| write!(formatter, "\nAttested shares beyond the threshold: {margin}"))
    }
}

impl fmt::Display for CeremonyStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "Epoch {} at height {}.", self.epoch, self.height)?;
        for change_id in &self.exposed_changes {
            writeln!(
                formatter,
                "Change {change_id} was replaced during its masks, so its roster counts as a past epoch."
            )?;
        }
        for ProposalStatus { change_id, sequence, approvers } in &self.proposals {
            let counts = format!("{} of {}", approvers.len(), self.required_approval_count);
            writeln!(
                formatter,
                "Change {change_id} (sequence {sequence}) has {counts} approvals, from validators {approvers:?}."
            )?;
        }
        match &self.change {
            Some(change) => change.fmt(formatter),
            None => write!(formatter, "No change has started."),
        }
    }
}
