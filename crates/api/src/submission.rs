//! The steps of a submission that one transaction and a batch share.

use std::time::Duration;

use bytes::Bytes;
use serde::Deserialize;
use tiercert_types::{ClientId, Hash, MAX_PAYLOAD_BYTES, Refusal, Transaction};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, timeout_at},
};
use utoipa::ToSchema;

use crate::{
    command::{Command, Outcome, Submission, wait_for_outcomes},
    error::{ErrorCode, Result},
    ledger::{Ledger, Lookup},
    progress::Progress,
    state::ApiState,
};

/// The time for a reply of the protocol thread or a storage read that a wait always gets, whatever its `timeout_ms`.
pub(crate) const MIN_WAIT_DURATION: Duration = Duration::from_millis(250);

/// A transaction, and the chain that it is meant for.
#[derive(Deserialize, ToSchema)]
#[schema(as = Submission)]
pub(crate) struct JsonSubmission {
    #[serde(with = "const_hex")]
    #[schema(value_type = String, pattern = "^(0x)?([0-9a-fA-F]{2})*$")]
    payload: Vec<u8>,
    expires_at_ms: u64,
    /// A validator of another chain answers `wrong_chain`.
    chain_id: Option<Hash>,
}

impl JsonSubmission {
    pub fn into_transaction(self, ledger: &Ledger) -> Result<Transaction> {
        check_chain_id(ledger, self.chain_id)?;
        check_size(Transaction { payload: self.payload.into(), expires_at_ms: self.expires_at_ms })
    }
}

pub(crate) fn check_chain_id(ledger: &Ledger, chain_id: Option<Hash>) -> Result<()> {
    let own_chain_id = ledger.genesis.chain_id;
    match chain_id.filter(|chain_id| *chain_id != own_chain_id) {
        None => Ok(()),
        Some(chain_id) => Err(ErrorCode::WrongChain.with_message(format!(
            "the transaction is for chain_id {chain_id}, but the validator has chain_id {own_chain_id}"
        ))),
    }
}

pub(crate) fn check_size(transaction: Transaction) -> Result<Transaction> {
    match transaction.payload.len() {
        ..=MAX_PAYLOAD_BYTES => Ok(transaction),
        byte_count => Err(ErrorCode::TooLarge.with_message(format!(
            "the payload has {byte_count} bytes, and the limit is {MAX_PAYLOAD_BYTES}"
        ))),
    }
}

/// What the published chain shows of a submitted transaction.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Standing {
    Final,
    /// It is in no block, and has not expired.
    New,
    /// It is past its expiry on the local clock, but a block in progress may hold it.
    Late,
    /// It is older than the transaction index.
    Evicted,
}

impl Standing {
    /// Fails if no block holds the transaction, and the node must not accept it.
    pub fn find(ledger: &Ledger, progress: &Progress, id: &Hash, expires_at_ms: u64) -> Result<Self> {
        match ledger.find_transaction(progress, id, Some(expires_at_ms))? {
            Lookup::Found(_) => return Ok(Self::Final),
            Lookup::Evicted => return Ok(Self::Evicted),
            Lookup::Absent if progress.is_stalled_by_backlog => return Err(Refusal::Overloaded.into()),
            Lookup::Absent => progress.ensure_includable(id, Some(expires_at_ms))?,
        }
        let is_late = ledger.clock.check_expiry(expires_at_ms, progress.chain_time)?;
        Ok(if is_late { Self::Late } else { Self::New })
    }

    /// The local clock may be ahead, so a transaction that has expired on it still goes to the pool.
    pub fn needs_pool(self) -> bool {
        matches!(self, Self::New | Self::Late)
    }

    /// Whether only a block that holds the transaction makes it accepted.
    pub fn needs_inclusion(self) -> bool {
        matches!(self, Self::Late | Self::Evicted)
    }
}

/// Returns the result of CheckTx and of the admission for each of `submissions`.
pub(crate) async fn submit_to_pool(
    api: &ApiState,
    submissions: Vec<Submission>,
    client: ClientId,
    request_body: Bytes,
    deadline: Instant,
) -> Result<Vec<Result<()>>> {
    let call = async {
        match &api.application {
            // No Commit would end the check's hold on the sender's nonce.
            Some(host) if api.ledger.is_execution_stalled() => {
                host.ensure_ready().and(Err(Refusal::Overloaded.into()))
            }
            Some(host) => {
                let keys =
                    Vec::from_iter(submissions.iter().map(|own| (own.id, own.transaction.expires_at_ms)));
                let results = host
                    .submit_transactions(submissions, client, request_body, &api.commands, deadline)
                    .await?;
                // CheckTx rejects a resent transaction whose first copy was executed while the check waited.
                let progress = api.ledger.get_progress();
                let accept_if_final = |(result, (id, expires_at_ms)): (Result<()>, _)| {
                    result.or_else(|error| {
                        match api.ledger.find_transaction(&progress, &id, Some(expires_at_ms)) {
                            Ok(Lookup::Found(_)) => Ok(()),
                            _ => Err(error),
                        }
                    })
                };
                Ok(results.into_iter().zip(keys).map(accept_if_final).collect())
            }
            None => {
                let (count, (reply, outcomes)) = (submissions.len(), oneshot::channel());
                api.commands.send(Command::Submit { submissions, client, request_body, reply }).await?;
                let outcomes = wait_for_outcomes(count, deadline, outcomes).await;
                Ok(outcomes.into_iter().map(Outcome::into_result).collect())
            }
        }
    };
    // Only a protocol thread that is blocked leaves this time to listen for publications.
    let refusal = async {
        sleep(MIN_WAIT_DURATION).await;
        api.waits.wait_for_refusal().await
    };
    tokio::select! {
        biased;
        reply = call => reply,
        error = refusal => Err(error),
    }
}

/// For a `standing` that [needs inclusion](Standing::needs_inclusion): succeeds once a block holds the transaction.
pub(crate) async fn confirm_inclusion(
    api: &ApiState,
    id: Hash,
    expires_at_ms: u64,
    standing: Standing,
    mut deadline: Instant,
) -> Result<()> {
    if standing == Standing::Late {
        deadline = deadline.min(Instant::now() + api.ledger.clock.expiry_grace_period);
    }
    let _slot = api.open_waits.reserve(1)?;
    let inclusion = api.waits.wait_for_inclusion(id, Some(expires_at_ms), deadline);
    let result = timeout_at(deadline, inclusion).await.map_err(|_| {
        ErrorCode::Timeout.with_message(format!(
            "transaction {id} is past its expires_at_ms, but a block may hold it; the outcome is unknown"
        ))
    })?;
    result.map(drop)
}
