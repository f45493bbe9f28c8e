//! Submission. Every retry sends the same payload and expiry, so the chain includes it at most once.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use serde::Deserialize;
use tiercert_types::{Hash, Level, MAX_PAYLOAD_BYTES, Transaction, TransactionProof};

use super::{
    Client, EndpointError, Error, Failure, Served,
    transport::{MAX_RESPONSE_BYTES, fetch_json},
};

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Returns a transaction that expires `lifetime` from now. Validators accept at most 120 s.
pub fn create_transaction(payload: impl Into<Bytes>, lifetime: Duration) -> Transaction {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Transaction { payload: payload.into(), expires_at_ms: now.saturating_add(lifetime).as_millis() as u64 }
}

fn compute_checked_id(transaction: &Transaction) -> Result<Hash, Error> {
    match transaction.payload.len() {
        byte_count if byte_count > MAX_PAYLOAD_BYTES => Err(Error::PayloadTooLarge(byte_count)),
        _ => Ok(transaction.compute_id()),
    }
}

/// Whether an endpoint rejected the transaction itself, and none that answered might accept it later.
fn is_permanent(errors: &[EndpointError]) -> bool {
    let mut codes = errors.iter().filter_map(|error| error.failure.get_code()).peekable();
    codes.peek().is_some() && codes.all(|code| matches!(code, "invalid_request" | "expired" | "too_large"))
}

impl Client {
    /// Returns the transaction's id once an endpoint has accepted it, which promises nothing durable.
    pub async fn submit(&self, transaction: &Transaction) -> Result<Served<Hash>, Error> {
        #[derive(Deserialize)]
        struct Accepted {
            id: Hash,
        }
        let expected = compute_checked_id(transaction)?;
        self.endpoints
            .request_any(|index| async move {
                let request = self.endpoints.list[index].post("/v1/transactions").json(transaction);
                let Accepted { id } =
                    fetch_json(request, self.get_options().request_timeout, MAX_RESPONSE_BYTES).await?;
                if id != expected {
                    return Err(Failure::Invalid(format!("expected id {expected}, received {id}")));
                }
                Ok(id)
            })
            .await
    }

    /// Returns the transaction's verified proof at `level` or higher, trying each endpoint at most once.
    pub async fn try_submit_and_wait(
        &self,
        transaction: &Transaction,
        level: Level,
    ) -> Result<Served<TransactionProof>, Error> {
        let id = &compute_checked_id(transaction)?;
        let timeout = self.get_options().request_timeout;
        let path = &format!("/v1/transactions?wait={level}&timeout_ms={}", timeout.as_millis());
        self.endpoints
            .request_any(|index| async move {
                let request = self.endpoints.list[index].post(path).json(transaction);
                self.check_proof(fetch_json(request, timeout, MAX_RESPONSE_BYTES).await?, id, level)
            })
            .await
    }

    /// Repeats [`Self::try_submit_and_wait`] until `timeout`, or until the endpoints reject the transaction.
    /// After an error the transaction may still be final: ask [`Self::get_outcome`].
    pub async fn submit_and_wait(
        &self,
        transaction: &Transaction,
        level: Level,
        timeout: Duration,
    ) -> Result<Served<TransactionProof>, Error> {
        let mut last_errors = Vec::new();
        let retry_loop = async {
            let mut retry_delay = FIRST_RETRY_DELAY;
            loop {
                match self.try_submit_and_wait(transaction, level).await {
                    Err(Error::Endpoints(errors)) if !is_permanent(&errors) => last_errors = errors,
                    result => return result,
                }
                tokio::time::sleep(retry_delay).await;
                retry_delay = MAX_RETRY_DELAY.min(retry_delay * 2);
            }
        };
        let result = tokio::time::timeout(timeout, retry_loop).await;
        result.unwrap_or(Err(Error::Timeout(last_errors)))
    }
}
