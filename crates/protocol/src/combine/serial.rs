//! The `serial` baseline: one fixed combiner checks and merges all shares, one height at a time.

use std::collections::BTreeMap;

use tiercert_crypto::{CheckMethod, Scheme, Share};
use tiercert_types::{Bitmap, FullCertificate, Genesis, Statement, ValidatorIndex};

use super::job::{Job, Outcome, Task};
use crate::{Subject, context::Context, overlay::roles::Roles};

/// The active validator with the lowest index.
pub fn get_combiner(roles: &Roles) -> Vec<ValidatorIndex> {
    roles.active.iter_validators().take(1).collect()
}

#[derive(Default)]
pub struct SerialCombiner {
    shares: BTreeMap<ValidatorIndex, Share>,
    is_changed: bool,
}

impl SerialCombiner {
    pub fn handle_share(&mut self, owner: ValidatorIndex, share: Share) {
        self.shares.insert(owner, share);
        self.is_changed = true;
    }

    pub fn take_job(&mut self, context: &Context, subject: Subject, is_next_height: bool) -> Option<Job> {
        let is_ready = is_next_height && self.shares.len() >= context.genesis.threshold;
        (is_ready && std::mem::take(&mut self.is_changed)).then(|| Job {
            subject,
            task: Task::CombineSerially { shares: self.shares.clone().into_iter().collect() },
        })
    }
}

/// Checks one share after another until t are valid, and merges those.
pub fn combine(
    genesis: &Genesis,
    scheme: &dyn Scheme,
    statement: &Statement,
    shares: Vec<(ValidatorIndex, Share)>,
) -> Outcome {
    let (mut verdicts, mut valid) = (Vec::new(), Vec::new());
    for share in shares.chunks(1) {
        if valid.len() == genesis.threshold {
            break;
        }
        let checked = scheme.check_shares(statement, share, CheckMethod::Individual).remove(0);
        verdicts.push((share[0].0, checked.is_some()));
        valid.extend(checked.map(|checked| (share[0].0, checked)));
    }
    let contributors = Bitmap::from_indices(genesis.validators.len(), valid.iter().map(|(owner, _)| *owner));
    let signature = scheme.merge_shares(&contributors, &valid);
    Outcome::CombinedSerially {
        verdicts,
        certificate: signature.map(|signature| FullCertificate { contributors, signature }),
    }
}
