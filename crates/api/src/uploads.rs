//! Reads request bodies within `max_request_bytes`.
//!
//! Memory is reserved as bytes arrive. When it runs out, the incomplete bodies that have received nothing for the
//! longest time are discarded, so an upload that stalls takes no memory from the others.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use axum::{
    body::{Body, HttpBody},
    http::{Request, header, request::Parts},
};
use bytes::Bytes;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tiercert_types::{Limits, MAX_PAYLOAD_BYTES, batch::MAX_BATCH_BYTES};
use tokio::time::timeout;

use crate::{
    budget::{Budget, Reservation, attach_guard},
    error::{ErrorCode, Result},
};

/// The largest payload in hex, and room for the JSON around it.
const MAX_BODY_BYTES: usize = 2 * MAX_PAYLOAD_BYTES + 4096;
/// A refused body is discarded up to this size. Closing the socket instead could destroy the response.
const MAX_DISCARDED_BYTES: usize = 16 << 20;

type Buffer = (Vec<u8>, Reservation);

#[derive(Default)]
struct IncompleteBodies {
    /// By the sequence number of their latest data.
    buffers: BTreeMap<u64, Buffer>,
    next_sequence_number: u64,
}

pub(crate) struct Uploads {
    pub budget: Arc<Budget>,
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
        let budget = Budget::new("bytes of request bodies", limits.max_request_bytes);
        Self { budget, timeout_ms: limits.io_timeout_ms, incomplete: Mutex::default() }
    }

    /// The body of the result counts against the budget until it is dropped.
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
        let timeout_ms = self.timeout_ms;
        let bytes = timeout(Duration::from_millis(timeout_ms), self.read_body(body, kind)).await.map_err(
            |_| {
                ErrorCode::Timeout
                    .with_message(format!("the request body did not arrive within {timeout_ms} ms"))
            },
        )??;
        Ok(Request::from_parts(parts, bytes.into()))
    }

    async fn read_body(&self, mut body: Body, kind: BodyKind) -> Result<Bytes> {
        let (mut length, mut upload) = (0, Ok(self.store_buffer((Vec::new(), self.budget.reserve(0)?))));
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
        let (bytes, reservation) = upload?.take_buffer()?;
        Ok(attach_guard(bytes.into(), reservation))
    }

    fn store_buffer(&self, buffer: Buffer) -> Upload<'_> {
        let mut incomplete = self.incomplete.lock();
        let sequence_number = incomplete.next_sequence_number;
        incomplete.next_sequence_number += 1;
        incomplete.buffers.insert(sequence_number, buffer);
        Upload { uploads: self, sequence_number }
    }

    /// Returns `false` if no incomplete body holds memory.
    fn discard_stalest_buffer(&self) -> bool {
        self.incomplete.lock().buffers.extract_if(.., |_, (bytes, _)| !bytes.is_empty()).next().is_some()
    }
}

/// One incomplete body, whose buffer another upload may discard.
struct Upload<'a> {
    uploads: &'a Uploads,
    sequence_number: u64,
}

impl Upload<'_> {
    fn take_buffer(&self) -> Result<Buffer> {
        self.uploads.incomplete.lock().buffers.remove(&self.sequence_number).ok_or_else(|| {
            ErrorCode::Overloaded
                .with_message("the request body stalled, and was discarded at the limit of max_request_bytes")
        })
    }

    fn append_data(self, data: &[u8]) -> Result<Self> {
        let (mut bytes, mut reservation) = self.take_buffer()?;
        while let Err(error) = reservation.grow(data.len()) {
            if !self.uploads.discard_stalest_buffer() {
                return Err(error);
            }
        }
        bytes.extend_from_slice(data);
        Ok(self.uploads.store_buffer((bytes, reservation)))
    }
}

impl Drop for Upload<'_> {
    fn drop(&mut self) {
        self.uploads.incomplete.lock().buffers.remove(&self.sequence_number);
    }
}
