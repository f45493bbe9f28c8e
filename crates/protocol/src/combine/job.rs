//! The expensive work on threshold shares, which the driver runs off the protocol thread.

use tiercert_crypto::{CheckMethod, CheckedShare, Scheme, Share};
use tiercert_types::{Bitmap, FullCertificate, Genesis, Signature, ValidatorIndex};

use super::serial;
use crate::Subject;

#[derive(Debug)]
pub(super) enum Task {
    Check {
        shares: Vec<(ValidatorIndex, Share)>,
        method: CheckMethod,
    },
    Recheck {
        shares: Vec<(ValidatorIndex, CheckedShare)>,
    },
    Merge {
        coordinator: ValidatorIndex,
        attempt: u32,
        contributors: Bitmap,
        shares: Vec<(ValidatorIndex, CheckedShare)>,
    },
    /// Verifies each merger's partial sum against the share keys of its part.
    Audit {
        contributors: Bitmap,
        sums: Vec<(ValidatorIndex, Bitmap, Signature)>,
    },
    CombineSerially {
        shares: Vec<(ValidatorIndex, Share)>,
    },
}

#[derive(Debug)]
pub(super) enum Outcome {
    Checked(Vec<(ValidatorIndex, Option<CheckedShare>)>),
    Rechecked(Vec<(ValidatorIndex, CheckedShare, bool)>),
    Merged { coordinator: ValidatorIndex, attempt: u32, sum: Option<Signature> },
    Audited { liars: Vec<ValidatorIndex> },
    CombinedSerially { verdicts: Vec<(ValidatorIndex, bool)>, certificate: Option<FullCertificate> },
}

impl Outcome {
    /// Whether each share that came straight from its owner is valid.
    pub fn get_verdicts(&self) -> Vec<(ValidatorIndex, bool)> {
        match self {
            Self::Checked(shares) => shares.iter().map(|(owner, share)| (*owner, share.is_some())).collect(),
            Self::CombinedSerially { verdicts, .. } => verdicts.clone(),
            _ => Vec::new(),
        }
    }
}

#[derive(Debug)]
pub struct Job {
    pub(super) subject: Subject,
    pub(super) task: Task,
}

#[derive(Debug)]
pub struct JobResult {
    pub(super) subject: Subject,
    pub(super) outcome: Outcome,
}

fn get_owners<T>(shares: &[(ValidatorIndex, T)]) -> Vec<ValidatorIndex> {
    shares.iter().map(|(owner, _)| *owner).collect()
}

impl Job {
    /// The owners of the shares that the job checks or merges.
    pub(super) fn get_owners(&self) -> Vec<ValidatorIndex> {
        match &self.task {
            Task::Check { shares, .. } | Task::CombineSerially { shares } => get_owners(shares),
            Task::Recheck { shares } | Task::Merge { shares, .. } => get_owners(shares),
            Task::Audit { .. } => Vec::new(),
        }
    }

    pub fn run(self, genesis: &Genesis, scheme: &dyn Scheme) -> JobResult {
        let statement = self.subject.to_statement();
        let outcome = match self.task {
            Task::Check { shares, method } => {
                let checked = scheme.check_shares(&statement, &shares, method);
                Outcome::Checked(get_owners(&shares).into_iter().zip(checked).collect())
            }
            Task::Recheck { shares } => {
                let verdicts = scheme.recheck_shares(&statement, &shares);
                Outcome::Rechecked(
                    shares
                        .into_iter()
                        .zip(verdicts)
                        .map(|((owner, share), is_valid)| (owner, share, is_valid))
                        .collect(),
                )
            }
            Task::Merge { coordinator, attempt, contributors, shares } => {
                Outcome::Merged { coordinator, attempt, sum: scheme.merge_shares(&contributors, &shares) }
            }
            Task::Audit { contributors, sums } => {
                let invalid = sums.iter().filter(|(_, part, sum)| {
                    !scheme.verify_partial_sum(&statement, &contributors, part, sum)
                });
                Outcome::Audited { liars: invalid.map(|(merger, ..)| *merger).collect() }
            }
            Task::CombineSerially { shares } => serial::combine(genesis, scheme, &statement, shares),
        };
        JobResult { subject: self.subject, outcome }
    }
}
