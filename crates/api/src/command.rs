//! Requests from the HTTP thread to the protocol thread.

use std::time::Duration;

use bytes::Bytes;
use tiercert_dkg::ChunkBatch;
use tiercert_types::{
    ClientId, Hash, Refusal, Transaction,
    development::{Diagnostics, Faults},
    replication::NonceReceipt,
};
use tokio::{
    sync::{
        mpsc::{self, error::SendTimeoutError},
        oneshot,
    },
    time::{Instant, timeout_at},
};

use crate::error::{ApiError, ErrorCode, Result};

/// How long a full channel is treated as a burst rather than as overload.
const SEND_TIMEOUT: Duration = Duration::from_millis(250);
/// The least time that the protocol thread gets for a reply.
const MIN_REPLY_TIMEOUT: Duration = Duration::from_secs(2);

/// A transaction whose size and expiry have been checked.
#[derive(Debug)]
pub struct Submission {
    pub id: Hash,
    pub transaction: Transaction,
    /// From CheckTx, or 0 without it.
    pub gas_wanted: u64,
}

/// What became of one [`Submission`].
///
/// The pool holds a transaction that is not refused until it is final, has expired or is [evicted](Command::Evict).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Accepted,
    /// The command has neither added the transaction to the pool nor passed it on to anybody, and never will.
    Refused(Refusal),
    /// Another node may have the transaction, but none has confirmed that.
    Unknown,
}

impl Outcome {
    pub(crate) fn into_result(self) -> Result<()> {
        match self {
            Self::Accepted => Ok(()),
            Self::Refused(refusal) => Err(refusal.into()),
            Self::Unknown => Err(ErrorCode::Timeout
                .with_message("no validator has confirmed the transaction; the outcome is unknown")),
        }
    }
}

impl From<std::result::Result<(), Refusal>> for Outcome {
    fn from(admission: std::result::Result<(), Refusal>) -> Self {
        admission.map_or_else(Self::Refused, |()| Self::Accepted)
    }
}

/// One outcome for each [`Submission`] of a command.
pub type Outcomes = Vec<Outcome>;

#[derive(Debug)]
pub enum Command {
    /// Adds transactions to the pool in order. After a refusal, the later ones must be refused too.
    ///
    /// If `reply` is dropped, every outcome is [`Outcome::Unknown`].
    Submit {
        submissions: Vec<Submission>,
        client: ClientId,
        /// Its part of `max_request_bytes` accounts for `submissions`, also if the client has gone.
        request_body: Bytes,
        reply: oneshot::Sender<Outcomes>,
    },
    /// Stops forwarding a transaction that has failed a recheck of the application.
    Evict(Hash),
    /// Passes a follower's nonce towards the next blocks. `reply` must be dropped if none covers it in time.
    RelayNonce {
        nonce: Hash,
        reply: oneshot::Sender<NonceReceipt>,
    },
    /// Passes a follower's chunks, not yet verified, towards the next blocks.
    RelayChunks {
        batch: ChunkBatch,
        client: ClientId,
    },
    SetFaults(Faults),
    ResetMaxima,
    GetDiagnostics {
        reply: oneshot::Sender<Diagnostics>,
    },
}

#[derive(Clone)]
pub(crate) struct CommandSender(pub mpsc::Sender<Command>);

impl CommandSender {
    pub async fn send(&self, command: Command) -> Result<()> {
        self.0.send_timeout(command, SEND_TIMEOUT).await.map_err(|error| match error {
            SendTimeoutError::Timeout(_) => {
                ErrorCode::Overloaded.with_message("the command queue of the protocol thread is full")
            }
            SendTimeoutError::Closed(_) => ApiError::from_shutdown(),
        })
    }

    /// Sends a command and awaits its reply until `deadline`, or for [`MIN_REPLY_TIMEOUT`] if that is later.
    pub async fn call<T>(
        &self,
        deadline: Instant,
        build_command: impl FnOnce(oneshot::Sender<T>) -> Command,
    ) -> Result<T> {
        let (sender, receiver) = oneshot::channel();
        self.send(build_command(sender)).await?;
        wait_for_reply("the protocol thread", deadline, receiver).await
    }

    pub async fn get_diagnostics(&self) -> Result<Diagnostics> {
        self.call(Instant::now(), |reply| Command::GetDiagnostics { reply }).await
    }
}

/// Like [`wait_for_reply`], for a [`Command::Submit`] of `count` transactions.
pub(crate) async fn wait_for_outcomes(
    count: usize,
    deadline: Instant,
    reply: oneshot::Receiver<Outcomes>,
) -> Outcomes {
    let outcomes = wait_for_reply("the protocol thread", deadline, reply).await;
    outcomes.unwrap_or_else(|_| vec![Outcome::Unknown; count])
}

/// Waits until `deadline`, or for [`MIN_REPLY_TIMEOUT`] if that is later. `sender` is for the message of a timeout.
pub(crate) async fn wait_for_reply<T>(
    sender: &str,
    deadline: Instant,
    reply: oneshot::Receiver<T>,
) -> Result<T> {
    match timeout_at(deadline.max(Instant::now() + MIN_REPLY_TIMEOUT), reply).await {
        Ok(reply) => reply.map_err(|_| ApiError::from_shutdown()),
        Err(_) => Err(ErrorCode::Timeout
            .with_message(format!("{sender} did not reply in time; the outcome is unknown"))),
    }
}
