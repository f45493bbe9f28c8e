//! Serializes responses.

use bytes::Bytes;
use serde::Serialize;
use tiercert_types::Finality;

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
