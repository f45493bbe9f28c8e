//! Offline verification of the results of executed transactions.

use tiercert_types::{ExecutionProof, Finality, Level, ResultProof, SUCCESS_CODE, Transaction};

use super::{GroupVerifier, Verifier};
use crate::VerifyError;

/// The proofs that rest on one finality object. Each method returns the level of the certifying block.
pub trait ResultVerifier {
    fn verify_certifying_block(&self, finality: &Finality, least: Level) -> Result<Level, VerifyError>;

    fn verify_execution(&self, proof: &ExecutionProof, least: Level) -> Result<Level, VerifyError> {
        proof.check_hashes()?;
        self.verify_certifying_block(&proof.finality, least)
    }

    /// Verifies that `transaction` has executed with code 0. [`VerifyError::ExecutionFailed`] is verified too.
    fn verify_success(
        &self,
        proof: &ResultProof,
        transaction: &Transaction,
        least: Level,
    ) -> Result<Level, VerifyError> {
        proof.check_hashes(&transaction.compute_id())?;
        let level = self.verify_certifying_block(&proof.execution.finality, least)?;
        match proof.result.code {
            SUCCESS_CODE => Ok(level),
            code => Err(VerifyError::ExecutionFailed(code)),
        }
    }
}

impl ResultVerifier for Verifier {
    fn verify_certifying_block(&self, finality: &Finality, least: Level) -> Result<Level, VerifyError> {
        self.verify_finality(finality, least)
    }
}

impl ResultVerifier for GroupVerifier {
    fn verify_certifying_block(&self, finality: &Finality, least: Level) -> Result<Level, VerifyError> {
        self.verify_finality(finality, least)
    }
}
