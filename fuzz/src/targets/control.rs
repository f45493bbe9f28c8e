//! One line on the control socket, as a request and as a response.

// The whole node crate would add an HTTP server and client to the build.
#[path = "../../../crates/node/src/control/wire.rs"]
mod wire;

use tiercert_dkg::{ApprovedChange, testing::Cluster};
use tiercert_types::{ByteArray, ForceReport, ForceStatement, Hash};

use self::wire::{ForceRequest, MAX_LINE_BYTES, Reply, Request, Response, decode_line, encode_line};
use super::Target;

const TOKEN: Hash = ByteArray([7; 32]);
const OTHER_TOKEN: Hash = ByteArray([8; 32]);

pub struct ControlTarget;

/// A line that is accepted has only one token, and its content survives another encoding.
fn check_line<T: serde::Serialize + serde::de::DeserializeOwned>(line: &str) -> bool {
    let Ok(content) = decode_line::<T>(line, TOKEN) else { return false };
    assert!(decode_line::<T>(line, OTHER_TOKEN).is_err());
    let encoded = encode_line(TOKEN, content);
    assert!(encoded.lines().count() == 1 && encoded.len() as u64 <= MAX_LINE_BYTES);
    assert_eq!(encode_line(TOKEN, decode_line::<T>(&encoded, TOKEN).unwrap()), encoded);
    true
}

impl Target for ControlTarget {
    fn create_seeds(&self) -> Vec<Vec<u8>> {
        let cluster = Cluster::new(4, 1, 5);
        let change = cluster.create_change(1..5);
        let (current, secret) = (cluster.ceremony.get_current_epoch(), &cluster.nodes[0].vote_secret);
        let approved = ApprovedChange::sign(change, &cluster.genesis, current, secret).unwrap();
        let statement = ForceStatement { reports: vec![ForceReport::default()] };
        let requests = [
            Request::Drain,
            Request::UndoDrain,
            Request::Approve(approved.into()),
            Request::Force(ForceRequest::Approve(statement)),
        ];
        let responses: [Response; 2] = [Ok(Reply::Done), Err("a\nb".into())];
        let lines = requests.map(|request| encode_line(TOKEN, request)).into_iter();
        lines.chain(responses.map(|response| encode_line(TOKEN, response))).map(String::into_bytes).collect()
    }

    fn run_input(&self, input: &[u8]) -> bool {
        str::from_utf8(input).is_ok_and(|line| check_line::<Request>(line) | check_line::<Response>(line))
    }
}
