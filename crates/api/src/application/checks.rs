//! Passes the transactions of one request through CheckTx to the protocol thread.

use tiercert_application::Origin;
use tiercert_types::{Outcome, Refusal, Submission};

use super::ApplicationHost;
use crate::{
    error::{ApiError, Result},
    ledger::Ledger,
};

impl ApplicationHost {
    /// Fails only if it has passed nothing on. The submission continues if the returned future is dropped.
    pub(crate) fn submit_transactions(
        &self,
        ledger: &Ledger,
        submissions: Vec<Submission>,
        origin: Origin,
    ) -> Result<impl Future<Output = Option<Vec<Result<Outcome>>>> + use<>> {
        self.ensure_ready()?;
        // No Commit would end the check's hold on the sender's nonce.
        if ledger.is_execution_stalled() {
            return Err(Refusal::Overloaded.into());
        }
        // The client may have a proof, from this node or another, of any block up to the present slot.
        let (genesis, progress) = (&ledger.genesis, ledger.get_progress());
        let time_ms = ledger.clock.get_finality_bound_ms(progress.chain_time, progress.max_clock_lag_ms);
        let min_slot_time_ms = genesis.get_slot_time_ms(genesis.get_slot_at(time_ms));
        let results = self.application.submit_transactions(submissions, origin, min_slot_time_ms);
        Ok(async {
            Some(results.await.ok()?.into_iter().map(|result| result.map_err(ApiError::from)).collect())
        })
    }
}
