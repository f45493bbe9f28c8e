//! Requests from the HTTP thread to the protocol thread.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tiercert_application::Origin;
use tiercert_dkg::ChunkBatch;
use tiercert_types::{
    ClientId, Hash, Outcome, Submission,
    development::{Diagnostics, Faults},
    replication::NonceReceipt,
};
use tokio::{
    sync::{
        mpsc::{self, error::SendTimeoutError},
        oneshot,
    },
    time::timeout,
};

use crate::error::{ApiError, ErrorCode, Result};

/// How long a full channel is treated as a burst rather than as overload.
const SEND_TIMEOUT: Duration = Duration::from_millis(250);
/// The least time that the protocol thread gets for a reply.
pub(crate) const MIN_REPLY_TIMEOUT: Duration = Duration::from_secs(2);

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
        /// The start of the request's waits at this node.
        arrival_time: Instant,
        /// The `tiercert-via` header of the request, or empty.
        via: Bytes,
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

impl Command {
    pub(crate) fn build_submit(
        submissions: Vec<Submission>,
        origin: Origin,
    ) -> (Self, oneshot::Receiver<Outcomes>) {
        let (Origin { client, via, request_body, queued_at, .. }, (reply, outcomes)) =
            (origin, oneshot::channel());
        let arrival_time = queued_at.unwrap_or_else(Instant::now);
        (Self::Submit { submissions, client, arrival_time, via, request_body, reply }, outcomes)
    }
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

    pub async fn get_diagnostics(&self) -> Result<Diagnostics> {
        let (reply, diagnostics) = oneshot::channel();
        self.send(Command::GetDiagnostics { reply }).await?;
        let diagnostics = timeout(MIN_REPLY_TIMEOUT, diagnostics)
            .await
            .map_err(|_| ErrorCode::Timeout.with_message("the protocol thread did not reply in time"))?;
        diagnostics.map_err(|_| ApiError::from_shutdown())
    }
}
