//! The requests and responses of the control socket, and their encoding.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tiercert_dkg::ApprovedChange;
use tiercert_types::{Epoch, ForceReport, ForceStatement, ForceSummary, Hash};

/// The longest line that either side reads. The largest change has about 6 MB.
pub const MAX_LINE_BYTES: u64 = 8 << 20;

/// What an operator asks of the running validator.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    /// Answered when the trial ends.
    Drain,
    UndoDrain,
    /// Answered once the approval is stored.
    Approve(Box<ApprovedChange>),
    Force(ForceRequest),
    /// The latest epoch that a connected peer has announced.
    PeerEpoch,
}

/// A step of a forced handover. It is answered once its records are synced.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ForceRequest {
    Report,
    Check(ForceStatement),
    Approve(ForceStatement),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reply {
    Done,
    /// A follower of release 0.5.0, which drains nothing.
    Follower,
    DrainedFollower,
    Report(Box<ForceReport>),
    Summary(ForceSummary),
    PeerEpoch(Option<Epoch>),
}

/// The error is a message for the operator.
pub type Response = Result<Reply, String>;

#[derive(Serialize, Deserialize)]
struct Envelope<T> {
    token: Hash,
    content: T,
}

pub fn encode_line(token: Hash, content: impl Serialize) -> String {
    serde_json::to_string(&Envelope { token, content }).expect("the content has no map") + "\n"
}

pub fn decode_line<T: DeserializeOwned>(line: &str, expected_token: Hash) -> Result<T> {
    let Envelope { token, content } =
        serde_json::from_str(line).context("the control message is malformed")?;
    // The time to compare two digests reveals nothing of the token.
    ensure!(
        Hash::compute(&[&token.0]) == Hash::compute(&[&expected_token.0]),
        "the control message has a wrong token"
    );
    Ok(content)
}
