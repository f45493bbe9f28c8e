//! Serializes responses.

use bytes::Bytes;
use serde::Serialize;
use tiercert_types::Finality;

/// Each of 12,000 streams may have such a chunk in progress.
const EVENT_CHUNK_BYTES: usize = 6 << 10;

pub(crate) fn append_json(buffer: &mut Vec<u8>, value: &impl Serialize) {
    serde_json::to_writer(buffer, value).expect("response types have no fallible serializer");
}

/// Returns the server-sent event of `finality`.
pub(crate) fn encode_event(finality: &Finality) -> Bytes {
    let mut event = format!("id: {}\ndata: ", finality.header.get_height()).into_bytes();
    append_json(&mut event, finality);
    event.extend_from_slice(b"\n\n");
    event.into_boxed_slice().into()
}

/// Returns the first of `events`, with as many more as fit into a chunk, and their number.
pub(crate) fn join_events(mut events: impl Iterator<Item = Bytes>) -> Option<(Bytes, u64)> {
    let (mut chunk, mut event_count) = (events.next()?, 1);
    while let Some(event) = events.next().filter(|event| chunk.len() + event.len() <= EVENT_CHUNK_BYTES) {
        (chunk, event_count) = ([chunk, event].concat().into(), event_count + 1);
    }
    Some((chunk, event_count))
}
