//! Decodes responses as leniently as CometBFT does.
//!
//! A block is final before it executes, so no field that no hash covers may fail the decoding of its response.
//! Applications copy the bytes of transactions into `string` fields, which prost would validate. So the messages here
//! declare each of those as `bytes`, and the conversion replaces invalid UTF-8.

use bytes::Bytes;
use prost::{Message, Oneof};

use super::{ProofOp, ProofOps, Response, messages as abci};

#[derive(Message)]
pub(super) struct RawResponse {
    #[prost(oneof = "Value", tags = "1, 2, 3, 4, 6, 7, 9, 12, 13, 14, 15, 16, 21")]
    value: Option<Value>,
}

#[derive(Oneof)]
enum Value {
    #[prost(message, tag = 1)]
    Exception(Exception),
    #[prost(message, tag = 2)]
    Echo(abci::ResponseEcho),
    #[prost(message, tag = 3)]
    Flush(abci::ResponseFlush),
    #[prost(message, tag = 4)]
    Info(Info),
    #[prost(message, tag = 6)]
    InitChain(abci::ResponseInitChain),
    #[prost(message, tag = 7)]
    Query(Query),
    /// The response to CheckTx has the fields of a transaction's result.
    #[prost(message, tag = 9)]
    CheckTx(TransactionResult),
    #[prost(message, tag = 12)]
    Commit(abci::ResponseCommit),
    #[prost(message, tag = 13)]
    ListSnapshots(abci::ResponseListSnapshots),
    #[prost(message, tag = 14)]
    OfferSnapshot(abci::ResponseOfferSnapshot),
    #[prost(message, tag = 15)]
    LoadSnapshotChunk(abci::ResponseLoadSnapshotChunk),
    #[prost(message, tag = 16)]
    ApplySnapshotChunk(abci::ResponseApplySnapshotChunk),
    #[prost(message, tag = 21)]
    FinalizeBlock(FinalizeBlock),
}

#[derive(Message)]
struct Exception {
    #[prost(bytes = "bytes", tag = 1)]
    error: Bytes,
}

#[derive(Message)]
struct Info {
    #[prost(bytes = "bytes", tag = 1)]
    data: Bytes,
    #[prost(bytes = "bytes", tag = 2)]
    version: Bytes,
    #[prost(uint64, tag = 3)]
    app_version: u64,
    #[prost(int64, tag = 4)]
    last_block_height: i64,
    #[prost(bytes = "bytes", tag = 5)]
    last_block_app_hash: Bytes,
}

#[derive(Message)]
struct Query {
    #[prost(uint32, tag = 1)]
    code: u32,
    #[prost(bytes = "bytes", tag = 3)]
    log: Bytes,
    #[prost(bytes = "bytes", tag = 6)]
    key: Bytes,
    #[prost(bytes = "bytes", tag = 7)]
    value: Bytes,
    #[prost(message, optional, tag = 8)]
    proof_ops: Option<Proof>,
    #[prost(int64, tag = 9)]
    height: i64,
}

#[derive(Message)]
struct Proof {
    #[prost(message, repeated, tag = 1)]
    operations: Vec<ProofOperation>,
}

#[derive(Message)]
struct ProofOperation {
    #[prost(bytes = "bytes", tag = 1)]
    kind: Bytes,
    #[prost(bytes = "vec", tag = 2)]
    key: Vec<u8>,
    #[prost(bytes = "vec", tag = 3)]
    data: Vec<u8>,
}

#[derive(Message)]
struct FinalizeBlock {
    #[prost(message, repeated, tag = 1)]
    events: Vec<Event>,
    #[prost(message, repeated, tag = 2)]
    tx_results: Vec<TransactionResult>,
    /// The node ignores both kinds of updates, so a malformed one is no error.
    #[prost(bytes = "bytes", repeated, tag = 3)]
    validator_updates: Vec<Bytes>,
    #[prost(bytes = "bytes", optional, tag = 4)]
    consensus_param_updates: Option<Bytes>,
    #[prost(bytes = "bytes", tag = 5)]
    app_hash: Bytes,
}

#[derive(Message)]
struct TransactionResult {
    #[prost(uint32, tag = 1)]
    code: u32,
    #[prost(bytes = "bytes", tag = 2)]
    data: Bytes,
    #[prost(bytes = "bytes", tag = 3)]
    log: Bytes,
    #[prost(bytes = "bytes", tag = 4)]
    info: Bytes,
    #[prost(int64, tag = 5)]
    gas_wanted: i64,
    #[prost(int64, tag = 6)]
    gas_used: i64,
    #[prost(message, repeated, tag = 7)]
    events: Vec<Event>,
    #[prost(bytes = "bytes", tag = 8)]
    codespace: Bytes,
}

#[derive(Message)]
struct Event {
    #[prost(bytes = "bytes", tag = 1)]
    kind: Bytes,
    #[prost(message, repeated, tag = 2)]
    attributes: Vec<Attribute>,
}

#[derive(Message)]
struct Attribute {
    #[prost(bytes = "bytes", tag = 1)]
    key: Bytes,
    #[prost(bytes = "bytes", tag = 2)]
    value: Bytes,
    #[prost(bool, tag = 3)]
    index: bool,
}

fn decode_text(bytes: Bytes) -> String {
    String::from_utf8_lossy(&bytes).into_owned()
}

fn convert_all<T: Into<U>, U>(items: Vec<T>) -> Vec<U> {
    items.into_iter().map(Into::into).collect()
}

impl RawResponse {
    /// Returns `None` for a response to a request that the node never sends.
    pub fn into_response(self) -> Option<Response> {
        Some(match self.value? {
            Value::Exception(Exception { error }) => {
                Response::Exception(abci::ResponseException { error: decode_text(error) })
            }
            Value::Echo(response) => Response::Echo(response),
            Value::Flush(response) => Response::Flush(response),
            Value::Info(info) => Response::Info(abci::ResponseInfo {
                data: decode_text(info.data),
                version: decode_text(info.version),
                app_version: info.app_version,
                last_block_height: info.last_block_height,
                last_block_app_hash: info.last_block_app_hash,
            }),
            Value::InitChain(response) => Response::InitChain(response),
            Value::Query(query) => Response::Query(abci::ResponseQuery {
                code: query.code,
                log: decode_text(query.log),
                key: query.key,
                value: query.value,
                proof_ops: query.proof_ops.map(|proof| ProofOps { ops: convert_all(proof.operations) }),
                height: query.height,
                ..Default::default()
            }),
            Value::CheckTx(result) => Response::CheckTx(abci::ResponseCheckTx {
                code: result.code,
                log: decode_text(result.log),
                gas_wanted: result.gas_wanted,
                codespace: decode_text(result.codespace),
                ..Default::default()
            }),
            Value::Commit(response) => Response::Commit(response),
            Value::ListSnapshots(response) => Response::ListSnapshots(response),
            Value::OfferSnapshot(response) => Response::OfferSnapshot(response),
            Value::LoadSnapshotChunk(response) => Response::LoadSnapshotChunk(response),
            Value::ApplySnapshotChunk(response) => Response::ApplySnapshotChunk(response),
            Value::FinalizeBlock(block) => Response::FinalizeBlock(abci::ResponseFinalizeBlock {
                events: convert_all(block.events),
                tx_results: convert_all(block.tx_results),
                validator_updates: block.validator_updates.into_iter().map(decode_update).collect(),
                consensus_param_updates: block.consensus_param_updates.map(decode_update),
                app_hash: block.app_hash,
            }),
        })
    }
}

fn decode_update<M: Message + Default>(bytes: Bytes) -> M {
    M::decode(bytes).unwrap_or_default()
}

impl From<ProofOperation> for ProofOp {
    fn from(ProofOperation { kind, key, data }: ProofOperation) -> Self {
        Self { r#type: decode_text(kind), key, data }
    }
}

impl From<TransactionResult> for abci::ExecTxResult {
    fn from(result: TransactionResult) -> Self {
        Self {
            code: result.code,
            data: result.data,
            log: decode_text(result.log),
            info: decode_text(result.info),
            gas_wanted: result.gas_wanted,
            gas_used: result.gas_used,
            events: convert_all(result.events),
            codespace: decode_text(result.codespace),
        }
    }
}

impl From<Event> for abci::Event {
    fn from(Event { kind, attributes }: Event) -> Self {
        Self { r#type: decode_text(kind), attributes: convert_all(attributes) }
    }
}

impl From<Attribute> for abci::EventAttribute {
    fn from(Attribute { key, value, index }: Attribute) -> Self {
        Self { key: decode_text(key), value: decode_text(value), index }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Encodes `response`, with the byte 0xff in place of each `~`.
    fn decode_with_invalid_text(response: Response) -> Response {
        let bytes = abci::Response { value: Some(response) }.encode_to_vec();
        let bytes = Bytes::from_iter(bytes.into_iter().map(|byte| if byte == b'~' { 0xff } else { byte }));
        assert!(abci::Response::decode(bytes.clone()).is_err());
        RawResponse::decode(bytes).unwrap().into_response().unwrap()
    }

    fn build_responses(text: &str) -> [Response; 5] {
        let attribute = abci::EventAttribute { key: text.into(), value: text.into(), index: true };
        let events = vec![abci::Event { r#type: text.into(), attributes: vec![attribute] }];
        let (log, info, codespace, data) =
            (text.to_owned(), text.into(), text.to_owned(), Bytes::from("data"));
        [
            Response::Exception(abci::ResponseException { error: text.into() }),
            Response::Info(abci::ResponseInfo {
                data: text.into(),
                version: text.into(),
                app_version: 1,
                last_block_height: 2,
                last_block_app_hash: data.clone(),
            }),
            Response::Query(abci::ResponseQuery {
                code: 1,
                log: log.clone(),
                key: "key".into(),
                value: data.clone(),
                proof_ops: Some(ProofOps {
                    ops: vec![ProofOp { r#type: text.into(), key: vec![1], data: vec![2] }],
                }),
                height: 2,
                ..Default::default()
            }),
            Response::CheckTx(abci::ResponseCheckTx {
                code: 1,
                log: log.clone(),
                gas_wanted: 2,
                codespace: codespace.clone(),
                ..Default::default()
            }),
            Response::FinalizeBlock(abci::ResponseFinalizeBlock {
                events: events.clone(),
                tx_results: vec![abci::ExecTxResult {
                    code: 1,
                    data,
                    log,
                    info,
                    gas_wanted: 2,
                    gas_used: 3,
                    events,
                    codespace,
                }],
                validator_updates: vec![abci::ValidatorUpdate { pub_key: None, power: 4 }],
                consensus_param_updates: Some(Default::default()),
                app_hash: "hash".into(),
            }),
        ]
    }

    #[test]
    fn invalid_utf8_is_replaced_in_every_text() {
        assert_eq!(build_responses("ä~").map(decode_with_invalid_text), build_responses("ä\u{fffd}"));
    }

    #[test]
    fn malformed_updates_do_not_fail_a_block() {
        let garbage = Bytes::from_static(&[0xff]);
        let block = FinalizeBlock {
            validator_updates: vec![garbage.clone()],
            consensus_param_updates: Some(garbage),
            ..Default::default()
        };
        let bytes = RawResponse { value: Some(Value::FinalizeBlock(block)) }.encode_to_vec();
        assert!(abci::Response::decode(&bytes[..]).is_err());
        assert!(RawResponse::decode(&bytes[..]).unwrap().into_response().is_some());
    }
}
