//! Errors of one endpoint, and of a whole operation.

use std::{error::Error as _, iter};

use serde::Deserialize;
use tiercert_types::{
    Hash, MAX_PAYLOAD_BYTES, ResultProof,
    batch::{MAX_BATCH_BYTES, MAX_BATCH_LENGTH},
};

use crate::Height;

/// The most endpoint errors that one message lists.
const MAX_LISTED_ERRORS: usize = 4;
/// The most characters of an endpoint's own text that an error keeps.
const MAX_TEXT_CHARACTERS: usize = 300;

/// Why one endpoint did not provide a verified answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    #[error("connection failed: {0}")]
    Connection(String),
    #[error("no response within the timeout")]
    Timeout,
    #[error("another endpoint already serves the next height")]
    Stalled,
    /// An error response, or an `error` event. `code` is one of the API's, or `http_<status>`.
    #[error("{code}{}: {message}", if code == "expired" { " (the endpoint's claim, unverified)" } else { "" })]
    Refused { code: String, message: String },
    #[error("pruned: the endpoint has no block below height {earliest_height}")]
    Pruned { earliest_height: Height },
    /// The response is malformed, too large, or fails verification.
    #[error("invalid response: {0}")]
    Invalid(String),
}

/// Bounds text that an endpoint controls, and removes control characters, which a terminal would interpret.
fn sanitize_text(text: &str) -> String {
    text.chars().filter(|character| !character.is_control()).take(MAX_TEXT_CHARACTERS).collect()
}

impl Failure {
    /// Returns the API's error code, if the endpoint refused the request.
    pub fn get_code(&self) -> Option<&str> {
        match self {
            Self::Refused { code, .. } => Some(code),
            Self::Pruned { .. } => Some("pruned"),
            _ => None,
        }
    }

    pub(super) fn from_invalid(reason: impl ToString) -> Self {
        Self::Invalid(sanitize_text(&reason.to_string()))
    }

    /// Parses `{"error": {"code", "message"}}`.
    pub(super) fn parse_refusal(body: &[u8]) -> serde_json::Result<Self> {
        #[derive(Deserialize)]
        struct Body {
            error: ErrorDetail,
        }
        Ok(serde_json::from_slice::<Body>(body)?.error.into())
    }
}

/// The `error` of a response.
#[derive(Deserialize)]
pub(super) struct ErrorDetail {
    code: String,
    message: String,
    earliest_height: Option<Height>,
}

impl From<ErrorDetail> for Failure {
    fn from(error: ErrorDetail) -> Self {
        match error.earliest_height.filter(|_| error.code == "pruned") {
            Some(earliest_height) => Self::Pruned { earliest_height },
            None => {
                Self::Refused { code: sanitize_text(&error.code), message: sanitize_text(&error.message) }
            }
        }
    }
}

impl From<reqwest::Error> for Failure {
    fn from(error: reqwest::Error) -> Self {
        if error.is_timeout() {
            return Self::Timeout;
        }
        let error = error.without_url();
        let root_cause = iter::successors(error.source(), |&cause| cause.source()).last();
        Self::Connection(sanitize_text(&root_cause.unwrap_or(&error).to_string()))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{url}: {failure}")]
pub struct EndpointError {
    pub endpoint_index: usize,
    pub url: String,
    pub failure: Failure,
}

/// No error but [`Error::NeverIncluded`] proves that a transaction was left out.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    InvalidGenesis(#[from] tiercert_crypto::Error),
    /// `url` omits all that may be a password.
    #[error("invalid endpoint {url:?}: {reason}")]
    InvalidEndpoint { url: String, reason: String },
    #[error("at least one endpoint is required")]
    NoEndpoint,
    #[error("the payload has {0} bytes, and the limit is {MAX_PAYLOAD_BYTES}")]
    PayloadTooLarge(usize),
    #[error(
        "a batch has at most {MAX_BATCH_LENGTH} transactions and {MAX_BATCH_BYTES} bytes: use split_batches"
    )]
    BatchTooLarge,
    /// The most recent failure of each endpoint.
    #[error("every endpoint failed{}", format_errors(.0))]
    Endpoints(Vec<EndpointError>),
    /// Every endpoint claims to have pruned a block that the operation needs.
    #[error(
        "pruned: no endpoint has the blocks below height {earliest_height}; add an archive as an endpoint"
    )]
    Pruned { earliest_height: Height },
    /// The timeout of the whole operation passed. It holds the most recent failure of each endpoint.
    #[error("no verified proof within the timeout{}", format_errors(.0))]
    Timeout(Vec<EndpointError>),
    /// Verified: no block holds the transaction, and none ever will. It is safe to submit it with a new expiry.
    #[error("never_included: no block holds the transaction, and its expiry passed before height {height}")]
    NeverIncluded { height: Height },
    /// Verified: this id has executed with a code other than 0. The same payload may succeed with another expiry.
    #[error("the transaction has failed with code {}", proof.result.code)]
    ExecutionFailed { proof: Box<ResultProof>, endpoint_index: usize },
    #[error("the genesis has no application, so the chain has neither results nor queries")]
    NoApplication,
    /// Either the checkpoint to resume from is wrong, or more than f validators are faulty.
    #[error("the certified block at height {height} has parent_hash {actual}, expected {expected}")]
    ParentMismatch { height: Height, expected: Hash, actual: Hash },
}

impl Error {
    /// `errors` holds the most recent failure of each endpoint.
    pub(super) fn from_endpoint_errors(errors: Vec<EndpointError>) -> Self {
        let is_pruned = |error: &EndpointError| matches!(error.failure, Failure::Pruned { .. });
        match find_earliest_height(&errors) {
            Some(earliest_height) if errors.iter().all(is_pruned) => Self::Pruned { earliest_height },
            _ => Self::Endpoints(errors),
        }
    }

    /// Returns the lowest retained height of the endpoints that have answered `pruned`, if any has.
    pub(super) fn get_earliest_height(&self) -> Option<Height> {
        match self {
            Self::Pruned { earliest_height } => Some(*earliest_height),
            Self::Endpoints(errors) => find_earliest_height(errors),
            _ => None,
        }
    }
}

fn find_earliest_height(errors: &[EndpointError]) -> Option<Height> {
    let get_height = |error: &EndpointError| match error.failure {
        Failure::Pruned { earliest_height } => Some(earliest_height),
        _ => None,
    };
    errors.iter().filter_map(get_height).min()
}

/// Lists the errors, and counts consecutive endpoints with the same failure instead of repeating it.
fn format_errors(errors: &[EndpointError]) -> String {
    let mut groups = errors.chunk_by(|left, right| left.failure == right.failure);
    let mut text = String::new();
    for group in groups.by_ref().take(MAX_LISTED_ERRORS) {
        let others = if group.len() > 1 { format!(" and {} more", group.len() - 1) } else { String::new() };
        text += &format!("; {}{others}: {}", group[0].url, group[0].failure);
    }
    match groups.flatten().count() {
        0 => text,
        omitted_count => format!("{text}; and {omitted_count} more"),
    }
}
