//! This validator's latest approval, from the operator's command until the chain needs nothing more of it.
//!
//! An approval that has left the node cannot be recalled, and counts until one with a higher sequence number is final.
//! So the command that replaces an approval succeeds only once the replacement is final.

use std::time::{Duration, Instant};

use anyhow::Result;
use tiercert_api::Ledger;
use tiercert_dkg::{ApprovedChange, Ceremony, Chunk, Submission};
use tiercert_types::{Genesis, VoteLogState};
use tokio::sync::oneshot;

use super::files::CeremonyFiles;
use crate::control::{Reply, Response};

/// A replacement may take this many block intervals to become final, within the two limits.
const REPLACEMENT_BLOCK_COUNT: u64 = 32;
const MIN_REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(10);
/// Below the timeout of `epoch approve`.
const MAX_REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(100);

/// A command that waits until its approval is final.
struct Replacement {
    reply: oneshot::Sender<Response>,
    deadline: Instant,
    /// That of the change that was running when the command arrived.
    started_sequence: Option<u64>,
}

pub struct OwnApproval {
    /// The approval of an earlier process. It is submitted after the replay.
    stored: Option<ApprovedChange>,
    submission: Option<Submission>,
    replacement: Option<Replacement>,
    timeout: Duration,
}

fn find_started_sequence(ceremony: &Ceremony) -> Option<u64> {
    ceremony.get_status().change.map(|change| change.sequence)
}

impl OwnApproval {
    pub fn read_file(files: &CeremonyFiles, genesis: &Genesis) -> Result<Self> {
        let timeout = Duration::from_millis(REPLACEMENT_BLOCK_COUNT * genesis.block_interval_ms)
            .clamp(MIN_REPLACEMENT_TIMEOUT, MAX_REPLACEMENT_TIMEOUT);
        Ok(Self { stored: files.read_approval()?, submission: None, replacement: None, timeout })
    }

    /// `ceremony` must have applied the newest block, here and in [`Self::submit_approval`].
    pub fn update_submission(&mut self, ceremony: &Ceremony) {
        if let Some(approved) = self.stored.take() {
            self.submission = Submission::new(&approved, ceremony).ok();
        }
        if let Some(replacement) = self.replacement.take() {
            match self.find_outcome(&replacement, ceremony) {
                Some(response) => drop(replacement.reply.send(response)),
                None => self.replacement = Some(replacement),
            }
        }
        if let Some(submission) = self.submission.take_if(|submission| submission.is_finished(ceremony))
            && let Err(cause) = submission.check_sequence(ceremony)
        {
            tracing::warn!("the stored approval no longer counts: {cause}");
        }
    }

    fn find_outcome(&self, replacement: &Replacement, ceremony: &Ceremony) -> Option<Response> {
        let submission = self.submission.as_ref().expect("a replacement ends before its submission");
        let started_sequence = find_started_sequence(ceremony);
        if started_sequence != replacement.started_sequence
            && started_sequence < Some(submission.get_approval().sequence)
        {
            Some(Err(
                "an earlier change has started before this approval was final: see `tiercert epoch status`. \
                 This change replaces it only with t approvals"
                    .into(),
            ))
        } else if let Err(cause) = submission.check_sequence(ceremony) {
            Some(Err(cause.to_string()))
        } else if !submission.is_pending(ceremony) {
            Some(Ok(Reply::Done))
        } else {
            (Instant::now() >= replacement.deadline).then(|| {
                Err(format!(
                    "no final block has the approval after {} s, so any earlier approval of this validator may still count. \
                     The validator keeps publishing the new one: repeat the command to confirm it",
                    self.timeout.as_secs()
                ))
            })
        }
    }

    pub fn submit_approval(
        &mut self,
        approved: &ApprovedChange,
        reply: oneshot::Sender<Response>,
        ceremony: &Ceremony,
        (files, ledger): (&CeremonyFiles, &Ledger),
    ) {
        // An old or empty data directory may lack an earlier approval, and its block.
        let knows_approvals =
            matches!(ledger.get_status().vote_log, Some(VoteLogState::Confirmed | VoteLogState::Unconfirmed));
        let store_submission = || -> Result<_> {
            let submission = Submission::new(approved, ceremony)?;
            let is_replacement = submission.check_replacement(self.submission.as_ref(), ceremony)?;
            files.write_approval(approved)?;
            Ok((submission, is_replacement || !knows_approvals))
        };
        let (submission, is_replacement) = match store_submission() {
            Ok(result) => result,
            Err(error) => return drop(reply.send(Err(format!("{error:#}")))),
        };
        self.submission = Some(submission);
        if let Some(earlier) = self.replacement.take() {
            let _ = earlier.reply.send(Err("another approval has replaced this one".into()));
        }
        if is_replacement {
            let (deadline, started_sequence) =
                (Instant::now() + self.timeout, find_started_sequence(ceremony));
            self.replacement = Some(Replacement { reply, deadline, started_sequence });
        } else {
            let _ = reply.send(Ok(Reply::Done));
        }
    }

    /// Returns the least sequence number of a change that this validator can approve instead.
    pub fn get_next_sequence(&self) -> u64 {
        self.submission.as_ref().map_or(0, |submission| submission.get_approval().sequence + 1)
    }

    pub fn collect_chunks(&self, ceremony: &Ceremony) -> Vec<Chunk> {
        self.submission.as_ref().map_or(Vec::new(), |submission| submission.collect_chunks(ceremony))
    }
}
