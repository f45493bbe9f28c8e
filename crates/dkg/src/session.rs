//! The steps of one valid change, from the dealings to the next epoch. Every input is needed and authentic.

use std::{collections::BTreeMap, io, sync::Arc};

use tiercert_crypto::ceremony::{CheckedSum, CommitmentSum, Commitments, Complaint, Mask, MaskedSecret};
use tiercert_types::{EpochInfo, Hash, ValidatorIndex};

use crate::{
    change::KeyAction,
    chunk::{Envelope, Manifest, Message, PartyIndex, Rank},
    dealers::{DealingState, VerifiedManifest},
    fragments::hash_value,
    plan::Plan,
    progress::{FaultKind, Progress, Step},
    store::{BlockSource, DealingStore},
};

type Dealing<'a> = (Rank, &'a Arc<VerifiedManifest>);

/// The part of a change's state that no filter needs.
pub struct Session {
    pub store: DealingStore,
    /// Of the remaining dealings. It grows with each dealing, so that the freeze has little left to do.
    running_sum: Option<CommitmentSum>,
    /// Present from the freeze on, unless the change keeps the shares.
    pub checked_sum: Option<CheckedSum>,
    masks: BTreeMap<ValidatorIndex, Mask>,
    pub masked_secret: Option<MaskedSecret>,
    /// Present from the freeze on.
    pub next_epoch: Option<Arc<EpochInfo>>,
    pub failure: Option<&'static str>,
}

fn hash_dealings(dealings: &[Dealing<'_>]) -> Hash {
    hash_value("dealings", &Vec::from_iter(dealings.iter().map(|(_, manifest)| manifest.digest)))
}

impl Session {
    pub fn new(plan: Arc<Plan>, source: Option<BlockSource>) -> Self {
        Self {
            running_sum: (plan.key_action != KeyAction::KeepShares)
                .then(|| CommitmentSum::new(plan.get_layout())),
            store: DealingStore::new(plan, source),
            checked_sum: None,
            masks: BTreeMap::new(),
            masked_secret: None,
            next_epoch: None,
            failure: None,
        }
    }

    pub fn apply_message(&mut self, progress: &mut Progress, envelope: &Envelope) -> io::Result<()> {
        let sender = envelope.sender;
        match &envelope.message {
            Message::Manifest { manifest, .. } => apply_manifest(progress, sender, manifest),
            Message::Complaint { dealer, complaint } => {
                self.apply_complaint(progress, sender, *dealer, complaint)?
            }
            Message::Attestation { is_for_new_set } => {
                if progress.plan.parties[sender as usize].old_index.is_some() {
                    progress.old_attesters.insert(sender);
                }
                if *is_for_new_set {
                    progress.new_attesters.insert(sender);
                }
            }
            Message::Mask(mask) => self.apply_mask(progress, ValidatorIndex(sender), mask),
        }
        Ok(())
    }

    /// `store` must have the fragment.
    pub fn record_fragment(&mut self, progress: &mut Progress, rank: Rank, index: u32) -> io::Result<()> {
        let Some(manifest) = progress.dealers.record_fragment(rank, index) else { return Ok(()) };
        let Some(commitments) = self.store.read_commitments(rank, &manifest)? else {
            reject_dealing(progress, rank);
            return Ok(());
        };
        self.get_running_sum().add_dealing(&commitments);
        progress.dealers.set_state(rank, DealingState::Counted(manifest));
        if progress.dealers.count_complete() == progress.plan.get_required_dealing_count() {
            progress.step = Step::Attest;
        }
        Ok(())
    }

    fn apply_complaint(
        &mut self,
        progress: &mut Progress,
        sender: PartyIndex,
        rank: Rank,
        complaint: &Complaint,
    ) -> io::Result<()> {
        let manifest =
            progress.dealers.get_remaining(rank).expect("a needed complaint names a remaining dealing");
        let evaluations = self.store.read_evaluations(rank, manifest, sender)?;
        if !manifest.keys.verify_complaint(&progress.plan.get_receiver(sender).key, complaint, &evaluations) {
            progress.faults.insert((sender, FaultKind::FalseComplaint));
        } else if progress.step == Step::Attest {
            self.exclude_dealing(progress, rank, FaultKind::WrongValue)?;
        } else {
            progress.faults.insert((progress.plan.get_dealer(rank).0, FaultKind::DeniedShare));
        }
        Ok(())
    }

    fn exclude_dealing(&mut self, progress: &mut Progress, rank: Rank, fault: FaultKind) -> io::Result<()> {
        let manifest = progress.dealers.get_remaining(rank).expect("a dealing is excluded once");
        let commitments = self.read_counted((rank, manifest))?;
        self.get_running_sum().subtract_dealing(&commitments);
        progress.dealers.set_state(rank, DealingState::Excluded);
        progress.faults.insert((progress.plan.get_dealer(rank).0, fault));
        Ok(())
    }

    /// Fixes the set of dealings, and with it the keys of the next epoch.
    pub fn freeze_dealings(&mut self, progress: &mut Progress) -> io::Result<()> {
        let plan = progress.plan.clone();
        let mut next_epoch = plan.draft.clone();
        if plan.key_action != KeyAction::KeepShares {
            let sum = self.check_sum(progress)?;
            if progress.dealers.iter_remaining().next().is_none() {
                self.record_failure(
                    progress,
                    "all f+1 dealers are excluded, so more than f validators are faulty",
                );
                return Ok(());
            }
            let Some(keys) = sum.derive_keys(&plan.current.group_key) else {
                self.record_failure(progress, "a faulty dealer made a key of the next epoch the identity");
                return Ok(());
            };
            next_epoch.group_key = keys.group_key;
            for (member, share_keys) in next_epoch.members.iter_mut().zip(keys.share_keys) {
                member.share_keys = share_keys;
            }
            (self.running_sum, self.checked_sum) = (None, Some(sum));
        }
        self.next_epoch = Some(Arc::new(next_epoch));
        progress.step = if plan.key_action == KeyAction::Reshare { Step::Mask } else { Step::Ready };
        Ok(())
    }

    /// Excludes dealings until the sum of the others is valid.
    fn check_sum(&mut self, progress: &mut Progress) -> io::Result<CheckedSum> {
        loop {
            let dealings = Vec::from_iter(progress.dealers.iter_remaining());
            if let Some(sum) = self.get_running_sum().check_polynomials(&hash_dealings(&dealings)) {
                return Ok(sum);
            }
            for rank in self.find_invalid_dealings(&progress.plan, &dealings)? {
                self.exclude_dealing(progress, rank, FaultKind::WrongPolynomial)?;
            }
        }
    }

    /// Bisects `dealings`, whose sum is invalid. Each returned dealing is invalid by itself.
    fn find_invalid_dealings(&self, plan: &Plan, dealings: &[Dealing<'_>]) -> io::Result<Vec<Rank>> {
        if let [(rank, _)] = dealings {
            return Ok(vec![*rank]);
        }
        let mut ranks = Vec::new();
        for half in dealings.chunks(dealings.len().div_ceil(2)) {
            let mut sum = CommitmentSum::new(plan.get_layout());
            for &dealing in half {
                sum.add_dealing(&self.read_counted(dealing)?);
            }
            if sum.check_polynomials(&hash_dealings(half)).is_none() {
                drop(sum);
                ranks.extend(self.find_invalid_dealings(plan, half)?);
            }
        }
        assert!(!ranks.is_empty(), "the sum of two valid halves is valid");
        Ok(ranks)
    }

    fn apply_mask(&mut self, progress: &mut Progress, sender: ValidatorIndex, mask: &Mask) {
        let (sum, current) =
            (self.checked_sum.as_ref().expect("masks follow the freeze"), &progress.plan.current);
        if !sum.verify_mask(sender, &current.members[sender].share_keys, mask) {
            progress.faults.insert((sender.0, FaultKind::WrongMask));
            return;
        }
        progress.mask_senders.insert(sender);
        self.masks.insert(sender, mask.clone());
        if self.masks.len() == current.get_threshold() {
            self.masked_secret = sum.combine_masks(&current.group_key, &self.masks);
            match self.masked_secret {
                Some(_) => progress.step = Step::Ready,
                None => {
                    self.record_failure(progress, "the share keys of the epoch do not match its group key")
                }
            }
        }
    }

    fn record_failure(&mut self, progress: &mut Progress, cause: &'static str) {
        (progress.step, self.failure) = (Step::Failed, Some(cause));
    }

    fn get_running_sum(&mut self) -> &mut CommitmentSum {
        self.running_sum.as_mut().expect("the set of dealings changes only before the freeze")
    }

    fn read_counted(&self, (rank, manifest): Dealing<'_>) -> io::Result<Commitments> {
        Ok(self.store.read_commitments(rank, manifest)?.expect("a counted dealing has decoded before"))
    }
}

fn apply_manifest(progress: &mut Progress, sender: PartyIndex, manifest: &Manifest) {
    let rank = progress.plan.find_rank(sender).expect("a needed manifest comes from a dealer");
    let fragment_hashes = manifest.fragment_hashes.clone();
    match manifest.keys.verify_proofs(progress.plan.get_dealing_context(sender)) {
        Some(keys) if fragment_hashes.len() == progress.plan.get_fragment_count() => {
            let manifest = VerifiedManifest { digest: manifest.compute_digest(), keys, fragment_hashes };
            progress.dealers.start_attempt(rank, manifest);
        }
        _ => reject_dealing(progress, rank),
    }
}

fn reject_dealing(progress: &mut Progress, rank: Rank) {
    progress.dealers.set_state(rank, DealingState::Rejected);
    progress.faults.insert((progress.plan.get_dealer(rank).0, FaultKind::MalformedDealing));
}
