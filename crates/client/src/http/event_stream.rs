//! One connection to `/v1/finality/stream`.
//!
//! The server-sent events parser is local because it must bound an event's size and count comments as
//! heartbeats.

use std::{mem, time::Duration};

use reqwest::{RequestBuilder, Response};
use tiercert_types::Finality;
use tokio::{task::yield_now, time::timeout};

use super::{
    Failure,
    transport::{MAX_RESPONSE_BYTES, send_request},
};

#[derive(Default)]
struct Event {
    name: Vec<u8>,
    data: Vec<u8>,
}

pub(super) struct EventStream {
    response: Response,
    heartbeat_timeout: Duration,
    buffer: Vec<u8>,
    /// The number of bytes of `buffer` that have been parsed.
    offset: usize,
    /// The number of bytes after `offset` that are known to have no newline.
    scanned_length: usize,
    event: Event,
    /// The object that `peek_finality` has returned, until `consume_finality`.
    peeked: Option<Finality>,
}

impl EventStream {
    pub(super) async fn open(
        request: RequestBuilder,
        open_timeout: Duration,
        heartbeat_timeout: Duration,
    ) -> Result<Self, Failure> {
        let request = send_request(request.header("accept", "text/event-stream"));
        let response = timeout(open_timeout, request).await.or(Err(Failure::Timeout))??;
        Ok(Self {
            response,
            heartbeat_timeout,
            buffer: Vec::new(),
            offset: 0,
            scanned_length: 0,
            event: Event::default(),
            peeked: None,
        })
    }

    /// Returns the first finality object that has not been consumed, unverified. Cancel-safe.
    pub(super) async fn peek_finality(&mut self) -> Result<Finality, Failure> {
        let finality = match self.peeked.take() {
            Some(finality) => finality,
            None => self.read_finality().await?,
        };
        Ok(self.peeked.insert(finality).clone())
    }

    pub(super) fn consume_finality(&mut self) {
        self.peeked = None;
    }

    async fn read_finality(&mut self) -> Result<Finality, Failure> {
        loop {
            while let Some(Event { name, data }) = self.parse_event() {
                match &name[..] {
                    b"error" => {
                        return Err(Failure::parse_refusal(&data).unwrap_or_else(Failure::from_invalid));
                    }
                    b"heartbeat" => {}
                    _ if data.trim_ascii().is_empty() => {}
                    _ => return serde_json::from_slice(&data).map_err(Failure::from_invalid),
                }
            }
            self.buffer.drain(..mem::take(&mut self.offset));
            if self.buffer.len() + self.event.data.len() > MAX_RESPONSE_BYTES {
                return Err(Failure::Invalid(format!("an event exceeds {MAX_RESPONSE_BYTES} bytes")));
            }
            let chunk =
                timeout(self.heartbeat_timeout, self.response.chunk()).await.or(Err(Failure::Timeout))??;
            self.buffer
                .extend_from_slice(&chunk.ok_or_else(|| Failure::Connection("the stream ended".into()))?);
            // Another thread may refill the connection's window, so that no chunk is ever pending. The caller's timeouts
            // and probes must run even so.
            yield_now().await;
        }
    }

    /// Consumes complete lines up to the end of an event.
    fn parse_event(&mut self) -> Option<Event> {
        loop {
            let remaining = &self.buffer[self.offset..];
            let scanned_length = mem::replace(&mut self.scanned_length, remaining.len());
            let length =
                scanned_length + remaining[scanned_length..].iter().position(|&byte| byte == b'\n')?;
            self.scanned_length = 0;
            self.offset += length + 1;
            let line = remaining[..length].trim_ascii_end();
            if line.is_empty() {
                return Some(mem::take(&mut self.event));
            } else if let Some(name) = line.strip_prefix(b"event:") {
                self.event.name = name.trim_ascii_start().to_vec();
            } else if let Some(data) = line.strip_prefix(b"data:") {
                self.event.data.extend_from_slice(data);
                self.event.data.push(b'\n');
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn comment_that_is_ready_lets_other_futures_run() {
        let mut stream = EventStream {
            response: axum::http::Response::new(":\n").into(),
            heartbeat_timeout: Duration::MAX,
            buffer: Vec::new(),
            offset: 0,
            scanned_length: 0,
            event: Event::default(),
            peeked: None,
        };
        assert!(stream.peek_finality().now_or_never().is_none());
    }
}
