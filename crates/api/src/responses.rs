//! Holds the unread responses whose size an application or a ceremony decides, within one limit.
//!
//! Invariant: a response that does not fit ends larger holders and slow ones before it is refused, but no slow ones
//! that together hold much less than its client. Responses of one size never end the one that is furthest read, which therefore completes.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Weak},
    time::Duration,
};

use axum::{
    body::Body,
    http::header,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use parking_lot::Mutex;
use tiercert_types::ClientId;
use tokio::time::Instant;

use crate::{
    error::{ErrorCode, Result},
    http2::BUFFER_BYTES,
};

/// A holder is slow if its reader is behind the next rate by more than this time.
const MAX_READ_LAG: Duration = Duration::from_secs(1);
const MIN_BYTES_PER_SECOND: f64 = 1e6;

struct Buffer {
    /// It is `None` once the response is ended.
    body: Option<Bytes>,
    read_bytes: usize,
}

#[derive(Clone)]
struct Holder {
    client: ClientId,
    byte_count: usize,
    created_at: Instant,
    buffer: Weak<Mutex<Buffer>>,
}

impl Holder {
    fn get_read_bytes(&self) -> usize {
        self.buffer.upgrade().map_or(0, |buffer| buffer.lock().read_bytes)
    }

    fn compute_read_lag(&self, now: Instant) -> Duration {
        let expected = Duration::from_secs_f64(self.get_read_bytes() as f64 / MIN_BYTES_PER_SECOND);
        now.saturating_duration_since(self.created_at + expected)
    }
}

/// Returns the index of the largest slow one of `holders`, apart from the one that is furthest read. Returns `None` unless
/// those together hold more than half of `client_bytes`, the total of the client that needs the memory.
fn find_slow_holder(holders: &[Holder], client_bytes: usize, now: Instant) -> Option<usize> {
    let (furthest, _) = holders.iter().enumerate().max_by_key(|(_, holder)| holder.get_read_bytes())?;
    let is_slow = |&index: &usize| index != furthest && holders[index].compute_read_lag(now) > MAX_READ_LAG;
    let slow = Vec::from_iter((0..holders.len()).filter(is_slow));
    let slow_bytes: usize = slow.iter().map(|&index| holders[index].byte_count).sum();
    let get_rank = |&index: &usize| (holders[index].byte_count, holders[index].compute_read_lag(now));
    slow.into_iter().max_by_key(get_rank).filter(|_| 2 * slow_bytes > client_bytes)
}

pub(crate) struct UnreadResponses {
    max_bytes: usize,
    holders: Mutex<Vec<Holder>>,
}

impl UnreadResponses {
    pub fn new(max_bytes: usize) -> Arc<Self> {
        Arc::new(Self { max_bytes, holders: Mutex::default() })
    }

    /// The chunks are small, because `io_timeout_ms` applies to each. They are copies, so an ended response frees its memory.
    pub fn build_response(
        &self,
        client: ClientId,
        content_type: &'static str,
        body: Bytes,
    ) -> Result<Response> {
        let (length, content_type) = (body.len(), [(header::CONTENT_TYPE, content_type)]);
        // Its connection's memory covers one chunk.
        if length <= BUFFER_BYTES {
            return Ok((content_type, body).into_response());
        }
        let buffer = Arc::new(Mutex::new(Buffer { body: Some(body), read_bytes: 0 }));
        // One response of any size leaves room for others.
        let byte_count = length.min(self.max_bytes.div_ceil(2)).max(1);
        self.add_holder(Holder {
            client,
            byte_count,
            created_at: Instant::now(),
            buffer: Arc::downgrade(&buffer),
        })?;
        let chunks = (0..length).step_by(BUFFER_BYTES).map(move |offset| {
            let mut buffer = buffer.lock();
            buffer.read_bytes = offset;
            let body = buffer.body.as_ref().ok_or(io::ErrorKind::ConnectionAborted)?;
            io::Result::Ok(Bytes::copy_from_slice(&body[offset..length.min(offset + BUFFER_BYTES)]))
        });
        let body = Body::from_stream(futures::stream::iter(chunks));
        Ok((content_type, [(header::CONTENT_LENGTH, length)], body).into_response())
    }

    /// A refusal ends no response.
    fn add_holder(&self, new: Holder) -> Result<()> {
        let mut holders = self.holders.lock();
        holders.retain(|holder| holder.buffer.strong_count() > 0);
        let (mut kept, mut ended) = (holders.clone(), Vec::new());
        let mut totals = BTreeMap::from([(new.client, new.byte_count)]);
        kept.iter().for_each(|holder| *totals.entry(holder.client).or_default() += holder.byte_count);
        while !kept.is_empty() && totals.values().sum::<usize>() > self.max_bytes {
            let is_larger = |holder: &Holder| {
                totals[&holder.client] > totals[&new.client] || holder.byte_count >= 2 * new.byte_count
            };
            let candidates = kept.iter().enumerate().filter(|(_, holder)| is_larger(holder));
            // Of equal ones this is the newest, whose end wastes the least.
            let larger = candidates.max_by_key(|(_, holder)| (totals[&holder.client], holder.byte_count));
            let Some(index) = larger
                .map(|(index, _)| index)
                .or_else(|| find_slow_holder(&kept, totals[&new.client], new.created_at))
            else {
                let message =
                    format!("the validator is at its limit of {} bytes of unread responses", self.max_bytes);
                return Err(ErrorCode::Overloaded.with_message(message));
            };
            let holder = kept.remove(index);
            *totals.entry(holder.client).or_default() -= holder.byte_count;
            ended.push(holder.buffer);
        }
        ended.iter().filter_map(Weak::upgrade).for_each(|buffer| buffer.lock().body = None);
        kept.push(new);
        *holders = kept;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use http_body_util::BodyExt;

    use super::*;

    const MIB: usize = 1 << 20;

    async fn count_complete(responses: Vec<Response>) -> usize {
        let bodies =
            futures::future::join_all(responses.into_iter().map(|response| response.collect())).await;
        bodies.iter().flatten().count()
    }

    #[tokio::test(start_paused = true)]
    async fn slow_reader_gives_way_to_a_response_of_its_size_unless_it_has_read_the_most() {
        let responses = UnreadResponses::new(12 * MIB);
        let respond =
            |client| responses.build_response(ClientId(client), "text/plain", vec![7; 6 * MIB].into());
        let [mut furthest, unread] = [1, 2].map(|client| respond(client).unwrap().into_body());
        for _ in 0..2 {
            furthest.frame().await.unwrap().unwrap();
        }
        assert_eq!(respond(3).unwrap_err().get_code(), ErrorCode::Overloaded);
        tokio::time::advance(2 * MAX_READ_LAG).await;
        let _new = respond(3).unwrap();
        assert_eq!(respond(4).unwrap_err().get_code(), ErrorCode::Overloaded);
        assert!(unread.collect().await.is_err() && furthest.collect().await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn slow_readers_of_small_responses_give_way_only_if_they_hold_much_together() {
        for (slow_count, heavy_client, expected_count) in
            [(1, 100, 1), (1, 101, 1), (6, 100, 6), (6, 101, 6), (11, 101, 6)]
        {
            let responses = UnreadResponses::new(12 * MIB);
            let respond = |client, length| {
                responses.build_response(ClientId(client), "text/plain", vec![7; length].into())
            };
            let slow = Vec::from_iter((0..slow_count).map(|client| respond(client, MIB).unwrap()));
            tokio::time::advance(2 * MAX_READ_LAG).await;
            let mut heavy = respond(100, 6 * MIB).unwrap().into_body();
            for _ in 0..2 {
                heavy.frame().await.unwrap().unwrap();
            }
            assert_eq!(respond(heavy_client, 6 * MIB).unwrap_err().get_code(), ErrorCode::Overloaded);
            assert_eq!(count_complete(slow).await, expected_count, "{slow_count} {heavy_client}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn unread_responses_give_way_to_a_client_with_less_and_to_a_smaller_response() {
        let responses = UnreadResponses::new(12 * MIB);
        let respond =
            |client, length| responses.build_response(ClientId(client), "text/plain", vec![7; length].into());
        for (client, length, expected_count) in [(2, 3 * MIB, 3), (1, MIB, 3), (2, 40 * MIB, 2), (1, 100, 4)]
        {
            let unread = Vec::from_iter((0..4).map(|_| respond(1, 3 * MIB).unwrap()));
            assert_eq!(respond(1, 3 * MIB).unwrap_err().get_code(), ErrorCode::Overloaded);
            let mut body = respond(client, length).unwrap().into_body();
            let first_chunk = body.frame().await.unwrap().unwrap().into_data().unwrap();
            assert_eq!(first_chunk.len(), length.min(BUFFER_BYTES));
            assert!([first_chunk, body.collect().await.unwrap().to_bytes()].concat() == vec![7; length]);
            assert_eq!(count_complete(unread).await, expected_count, "{client} {length}");
        }
    }
}
