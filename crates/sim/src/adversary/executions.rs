//! Proposals that certify false results, and execution votes that overlap or imitate the real ones.

use rand::RngExt;
use tiercert_protocol::{Hop, Message, Proposal, SignedExecution};
use tiercert_types::{Aggregate, Bitmap, Block, Execution, ExecutionVote, Hash, Transaction, ValidatorIndex};

use super::Adversary;
use crate::{checker::Checker, metadata::Metadata};

impl Adversary {
    fn sign_execution(&self, vote: &ExecutionVote) -> Aggregate {
        let digest = vote.compute_digest(&self.keys.genesis.chain_id, self.keys.info.epoch);
        let votes = Vec::from_iter(
            self.byzantine.iter().map(|&signer| self.keys.schemes[signer].sign_answer(&digest)),
        );
        Aggregate {
            signers: Bitmap::from_indices(self.keys.schemes.len(), self.byzantine.iter().copied()),
            signature: self.keys.schemes[0].add_signatures(&votes).unwrap_or_default(),
        }
    }

    /// Returns a variant of `original` that breaks at most one rule for executions, if its parent has counters.
    pub(super) fn build_false_executions(
        &mut self,
        original: &Proposal,
        checker: &Checker,
    ) -> Option<Message> {
        let parent = &checker.blocks.get(&original.header.parent_hash)?.commitments;
        let (mut counters, mut metadata) = (parent.application?, Metadata::decode(&original.metadata));
        let (mut variant, executions) = (original.clone(), &mut metadata.commitments.executions);
        let certificates = &mut variant.execution_certificates;
        let tactic = self.rng.random_range(0..7);
        if tactic < 3 && !executions.is_empty() {
            *executions = vec![Execution { results_root: Hash::default(), ..executions[0].clone() }];
            let vote = ExecutionVote {
                previous_hash: counters.last_execution_hash,
                execution: executions[0].clone(),
            };
            // The real result's certificate, too few signers, or signers that did not sign.
            if tactic > 0 {
                certificates[0] = self.sign_execution(&vote);
            }
            if tactic == 2 {
                certificates[0].signers = Bitmap::full(self.keys.schemes.len());
            }
        } else if tactic == 3 && !executions.is_empty() {
            executions.remove(0);
            certificates.remove(0);
        }
        if let Some(last) = executions.last() {
            (counters.certified_app_height, counters.last_execution_hash) =
                (last.app_height, last.compute_hash());
        }
        counters.app_height += u64::from((counters.get_uncertified_count() < 8) != (tactic == 4));
        counters.certified_app_height += u64::from(tactic == 5);
        metadata.commitments.application = Some(counters);
        let transaction = Transaction {
            payload: self.rng.random::<[u8; 8]>().to_vec().into(),
            expires_at_ms: self.keys.genesis.get_slot_time_ms(original.header.slot),
        };
        Some(
            self.sign_variant(
                &Block::seal(original.header.clone(), metadata.encode(), [&transaction]),
                &variant,
            ),
        )
    }

    /// Returns `votes` of the Byzantine `sender` as false certificates.
    pub(super) fn forge_execution_votes(&self, sender: ValidatorIndex, votes: &[SignedExecution]) -> Message {
        let aggregate = Aggregate {
            signers: Bitmap::full(self.keys.schemes.len()),
            signature: self.keys.schemes[sender].sign_answer(&Hash::default()),
        };
        let forge = |signed: &SignedExecution| SignedExecution {
            vote: signed.vote.clone(),
            aggregate: aggregate.clone(),
        };
        Message::ExecutionVotes { votes: votes.iter().map(forge).collect(), hop: Hop::Direct }
    }
}
