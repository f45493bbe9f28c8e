//! Reads request bodies within `max_request_bytes`.
//!
//! Memory is reserved as bytes arrive. When it runs out, the incomplete bodies that have received nothing for the
//! longest time are discarded, so an upload that stalls takes no memory from the others. One that progresses is
//! discarded only for a client that holds no more memory.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use axum::{
    body::{Body, HttpBody},
    http::{Request, header, request::Parts},
};
use bytes::Bytes;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tiercert_types::{ClientId, Limits, MAX_PAYLOAD_BYTES, batch::MAX_BATCH_BYTES};
use tokio::time::{Instant, timeout};

use crate::{
    budget::attach_guard,
    client_budget::{ClientBudget, Lease},
    error::{ErrorCode, Result},
    socket::ReadDelay,
};

/// The largest payload in hex, and room for the JSON around it.
const MAX_BODY_BYTES: usize = 2 * MAX_PAYLOAD_BYTES + 4096;
/// A refused body is discarded up to this size. Closing the socket instead could destroy the response.
const MAX_DISCARDED_BYTES: usize = 16 << 20;

/// A body that has received nothing for this long is discarded for any other.
const STALL_DURATION: Duration = Duration::from_secs(1);

/// This fraction of `max_request_bytes` is for light clients.
const RESERVE_DIVISOR: usize = 4;
/// The least that a transaction counts, and half of what its request counts. Until its answer it takes about 300 bytes
/// beside its payload.
const TRANSACTION_BYTES: usize = 64;

type Buffer = (Vec<u8>, Lease);

#[derive(Default)]
struct IncompleteBodies {
    /// By the sequence number of their latest data, and with its time.
    buffers: BTreeMap<u64, (Buffer, Instant)>,
    next_sequence_number: u64,
}

pub(crate) struct Uploads {
    pub budget: Arc<ClientBudget>,
    timeout_ms: u64,
    incomplete: Mutex<IncompleteBodies>,
}

/// The body that a route takes.
#[derive(Clone, Copy)]
enum BodyKind {
    Batch,
    Other,
}

impl BodyKind {
    fn get_max_length(self) -> usize {
        match self {
            Self::Batch => MAX_BATCH_BYTES,
            Self::Other => MAX_BODY_BYTES,
        }
    }

    fn ensure_length(self, length: usize, max_length: usize) -> Result<()> {
        if length <= max_length {
            return Ok(());
        }
        Err(ErrorCode::TooLarge.with_message(match self {
            Self::Batch => format!("the request body exceeds the {MAX_BATCH_BYTES} bytes of a batch"),
            Self::Other => format!(
                "the request body exceeds {MAX_BODY_BYTES} bytes: a payload is at most {MAX_PAYLOAD_BYTES} bytes"
            ),
        }))
    }
}

impl Uploads {
    pub fn new(limits: &Limits) -> Self {
        // The largest batch must fit beside the reserve.
        let max_bytes = limits.max_request_bytes;
        let reserve = (max_bytes / RESERVE_DIVISOR).min(max_bytes.saturating_sub(MAX_BATCH_BYTES));
        let budget = ClientBudget::new("bytes of request bodies", max_bytes, reserve);
        Self { budget, timeout_ms: limits.io_timeout_ms, incomplete: Mutex::default() }
    }

    /// Returns `body`, which from now on accounts for the `transaction_count` transactions in it and for `added_bytes`.
    pub fn charge_submission(
        &self,
        body: Bytes,
        client: ClientId,
        transaction_count: usize,
        added_bytes: usize,
    ) -> Result<Bytes> {
        match ((transaction_count + 2) * TRANSACTION_BYTES).saturating_sub(body.len()) + added_bytes {
            0 => Ok(body),
            byte_count => {
                let mut lease = self.budget.create_lease(client);
                self.extend_lease(&mut lease, byte_count)?;
                Ok(attach_guard(body, lease))
            }
        }
    }

    fn extend_lease(&self, lease: &mut Lease, byte_count: usize) -> Result<()> {
        while let Err(error) = lease.add_amount(byte_count) {
            if !self.discard_stalest_buffer(self.budget.get_client_amount(lease.client)) {
                return Err(error);
            }
        }
        Ok(())
    }

    /// The body of the result counts against `max_request_bytes` until it is dropped.
    pub async fn buffer_request(&self, parts: Parts, body: Body) -> Result<Request<Body>> {
        let kind =
            if parts.uri.path() == "/v1/transactions/batch" { BodyKind::Batch } else { BodyKind::Other };
        // A client that sent `Expect: 100-continue` has not started to send the body.
        let max_length = if parts.headers.contains_key(header::EXPECT) {
            kind.get_max_length()
        } else {
            MAX_DISCARDED_BYTES
        };
        kind.ensure_length(body.size_hint().lower().try_into().unwrap_or(usize::MAX), max_length)?;
        let (timeout_ms, client) = (self.timeout_ms, parts.extensions.get().copied().unwrap_or_default());
        let start = Instant::now();
        let bytes = timeout(Duration::from_millis(timeout_ms), self.read_body(body, kind, client))
            .await
            .map_err(|_| {
            ErrorCode::Timeout.with_message(format!("the request body did not arrive within {timeout_ms} ms"))
        })??;
        if let Some(delay) = parts.extensions.get::<ReadDelay>()
            && matches!(parts.uri.path(), "/v1/transactions" | "/v1/transactions/batch")
        {
            delay.check_submission(start.elapsed())?;
        }
        Ok(Request::from_parts(parts, bytes.into()))
    }

    async fn read_body(&self, mut body: Body, kind: BodyKind, client: ClientId) -> Result<Bytes> {
        let (mut length, mut upload) =
            (0, Ok(self.store_buffer((Vec::new(), self.budget.create_lease(client)))));
        while let Some(frame) = body.frame().await {
            let frame = frame.map_err(|error| {
                ErrorCode::InvalidRequest.with_message(format!("the request body is incomplete: {error}"))
            })?;
            let Some(data) = frame.data_ref() else { continue };
            length += data.len();
            kind.ensure_length(length, MAX_DISCARDED_BYTES)?;
            upload = kind
                .ensure_length(length, kind.get_max_length())
                .and(upload)
                .and_then(|upload| upload.append_data(data));
        }
        let (bytes, lease) = upload?.take_buffer()?;
        Ok(attach_guard(bytes.into(), lease))
    }

    fn store_buffer(&self, buffer: Buffer) -> Upload<'_> {
        let mut incomplete = self.incomplete.lock();
        let sequence_number = incomplete.next_sequence_number;
        incomplete.next_sequence_number += 1;
        incomplete.buffers.insert(sequence_number, (buffer, Instant::now()));
        Upload { uploads: self, sequence_number }
    }

    /// Returns `false` if no body can be discarded for a client that holds `client_bytes`.
    fn discard_stalest_buffer(&self, client_bytes: usize) -> bool {
        let now = Instant::now();
        let is_discardable = |_: &u64, ((bytes, lease), data_time): &mut (Buffer, Instant)| {
            !bytes.is_empty()
                && (now - *data_time >= STALL_DURATION
                    || self.budget.get_client_amount(lease.client) >= client_bytes)
        };
        self.incomplete.lock().buffers.extract_if(.., is_discardable).next().is_some()
    }
}

/// One incomplete body, whose buffer another upload may discard.
struct Upload<'a> {
    uploads: &'a Uploads,
    sequence_number: u64,
}

impl Upload<'_> {
    fn take_buffer(&self) -> Result<Buffer> {
        self.uploads
            .incomplete
            .lock()
            .buffers
            .remove(&self.sequence_number)
            .map(|(buffer, _)| buffer)
            .ok_or_else(|| {
                ErrorCode::Overloaded.with_message(
                    "the request body stalled, and was discarded at the limit of max_request_bytes",
                )
            })
    }

    fn append_data(self, data: &[u8]) -> Result<Self> {
        let (mut bytes, mut lease) = self.take_buffer()?;
        self.uploads.extend_lease(&mut lease, data.len())?;
        bytes.extend_from_slice(data);
        Ok(self.uploads.store_buffer((bytes, lease)))
    }
}

impl Drop for Upload<'_> {
    fn drop(&mut self) {
        self.uploads.incomplete.lock().buffers.remove(&self.sequence_number);
    }
}
