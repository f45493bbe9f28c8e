//! A follower's requests to a peer, and their answers. They travel in an [`Envelope`] whose epoch no chain reaches.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tiercert_types::{Epoch, Hash, Height, Transaction};

use crate::supervisor::Envelope;

const GATEWAY_EPOCH: Epoch = Epoch(u64::MAX);

/// Each stands for a route of the HTTP API.
#[derive(Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    OpenStream {
        from_height: Height,
        to_height: Option<Height>,
        epoch: Epoch,
    },
    /// Requests the next bytes of the stream that was opened with the same id.
    ReadStream,
    Nonce(Hash),
    Submit(Vec<Transaction>),
    /// An encoded `ChunkBatch`.
    Chunks(Vec<u8>),
    /// Opens the results of these `app_height` values, as a stream.
    OpenResults(Vec<u64>),
}

#[derive(Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    /// It is empty at the end of the stream.
    StreamBytes(Vec<u8>),
    Receipt {
        height: Height,
        path: Vec<Hash>,
    },
    /// For each submitted transaction, the API's error code if it was refused. It is empty for chunks.
    Refusals(Vec<Option<String>>),
    /// `code` is the API's, or empty.
    Failed {
        code: String,
    },
}

#[derive(Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Packet {
    Request { id: u64, request: Request },
    Answer { id: u64, answer: Answer },
}

impl Packet {
    pub fn encode(&self) -> Bytes {
        Envelope::encode(GATEWAY_EPOCH, &borsh::to_vec(self).expect("encoding into a vector cannot fail"))
    }

    /// Returns `None` for a message of the protocol, and for a malformed one.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        borsh::from_slice(bytes.strip_prefix(&GATEWAY_EPOCH.0.to_le_bytes())?).ok()
    }
}
