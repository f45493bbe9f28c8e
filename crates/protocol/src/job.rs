//! The expensive work on threshold shares, which the driver runs off the protocol thread.

use tiercert_consensus::BlockId;
use tiercert_crypto::{CheckMethod, CheckedShare, Scheme, Share};
use tiercert_types::{Bitmap, FullCertificate, Signature, Statement, ValidatorIndex};

#[derive(Debug)]
pub enum Task {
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
    /// Checks one share after another until `threshold` are valid, and merges those.
    CombineSerially {
        shares: Vec<(ValidatorIndex, Share)>,
        validator_count: usize,
        threshold: usize,
    },
}

#[derive(Debug)]
pub enum Outcome {
    Checked(Vec<(ValidatorIndex, Option<CheckedShare>)>),
    Rechecked(Vec<(ValidatorIndex, CheckedShare, bool)>),
    Merged { coordinator: ValidatorIndex, attempt: u32, sum: Option<Signature> },
    Audited { faulty_mergers: Vec<ValidatorIndex> },
    CombinedSerially { validity: Vec<(ValidatorIndex, bool)>, certificate: Option<FullCertificate> },
}

impl Outcome {
    /// Whether each share that came straight from its owner is valid.
    pub fn get_validity(&self) -> Vec<(ValidatorIndex, bool)> {
        match self {
            Self::Checked(shares) => shares.iter().map(|(owner, share)| (*owner, share.is_some())).collect(),
            Self::CombinedSerially { validity, .. } => validity.clone(),
            _ => Vec::new(),
        }
    }
}

#[derive(Debug)]
pub struct Job {
    pub(crate) block_id: BlockId,
    pub(crate) task: Task,
}

#[derive(Debug)]
pub struct JobResult {
    pub(crate) block_id: BlockId,
    pub(crate) outcome: Outcome,
    /// The driver sets these two.
    pub cpu_us: u64,
    /// From the job's submission until its end, without `cpu_us`.
    pub wait_us: u64,
}

fn get_owners<T>(shares: &[(ValidatorIndex, T)]) -> Vec<ValidatorIndex> {
    shares.iter().map(|(owner, _)| *owner).collect()
}

impl Task {
    /// The owners of the shares that the task checks or merges.
    pub fn get_owners(&self) -> Vec<ValidatorIndex> {
        match self {
            Self::Check { shares, .. } | Self::CombineSerially { shares, .. } => get_owners(shares),
            Self::Recheck { shares } | Self::Merge { shares, .. } => get_owners(shares),
            Self::Audit { .. } => Vec::new(),
        }
    }
}

fn combine_serially(
    scheme: &dyn Scheme,
    statement: &Statement,
    shares: &[(ValidatorIndex, Share)],
    (validator_count, threshold): (usize, usize),
) -> Outcome {
    let (mut validity, mut valid) = (Vec::new(), Vec::new());
    for share in shares.chunks(1) {
        if valid.len() == threshold {
            break;
        }
        let checked = scheme.check_shares(statement, share, CheckMethod::Individual).remove(0);
        validity.push((share[0].0, checked.is_some()));
        valid.extend(checked.map(|checked| (share[0].0, checked)));
    }
    let contributors = Bitmap::from_indices(validator_count, get_owners(&valid));
    let signature = scheme.merge_shares(&contributors, &valid);
    let certificate = signature.map(|signature| FullCertificate { contributors, signature });
    Outcome::CombinedSerially { validity, certificate }
}

impl Job {
    pub fn run(self, scheme: &dyn Scheme) -> JobResult {
        let statement = self.block_id.to_statement();
        let outcome = match self.task {
            Task::Check { shares, method } => {
                let checked = scheme.check_shares(&statement, &shares, method);
                Outcome::Checked(get_owners(&shares).into_iter().zip(checked).collect())
            }
            Task::Recheck { shares } => {
                let validity = scheme.recheck_shares(&statement, &shares);
                let results = shares.into_iter().zip(validity);
                Outcome::Rechecked(
                    results.map(|((owner, share), is_valid)| (owner, share, is_valid)).collect(),
                )
            }
            Task::Merge { coordinator, attempt, contributors, shares } => {
                Outcome::Merged { coordinator, attempt, sum: scheme.merge_shares(&contributors, &shares) }
            }
            Task::Audit { contributors, sums } => {
                let invalid = sums.iter().filter(|(_, part, sum)| {
                    !scheme.verify_partial_sum(&statement, &contributors, part, sum)
                });
                Outcome::Audited { faulty_mergers: invalid.map(|(merger, ..)| *merger).collect() }
            }
            Task::CombineSerially { shares, validator_count, threshold } => {
                combine_serially(scheme, &statement, &shares, (validator_count, threshold))
            }
        };
        JobResult { block_id: self.block_id, outcome, cpu_us: 0, wait_us: 0 }
    }
}
