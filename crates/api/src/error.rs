//! The JSON form of every error response.

use std::borrow::Cow;

use axum::{
    Json,
    extract::rejection::{PathRejection, QueryRejection},
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use serde::Serialize;
use tiercert_application::{CheckError, RequestError};
use tiercert_types::{Height, NotReadyReason, Refusal, State, batch::BatchError};
use utoipa::ToSchema;

/// An application's text is cut to this length, so that an error response stays small.
const MAX_CHECK_TEXT_CHARACTERS: usize = 512;

pub(crate) type Result<T> = std::result::Result<T, ApiError>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum ErrorCode {
    InvalidRequest,
    Expired,
    WrongChain,
    Forbidden,
    NotFound,
    MethodNotAllowed,
    TooLarge,
    Overloaded,
    NoQuorum,
    Syncing,
    Timeout,
    Pruned,
}

impl ErrorCode {
    /// Each code with its name and HTTP status, in the order of declaration.
    pub const TABLE: [(&str, StatusCode); 12] = [
        ("invalid_request", StatusCode::BAD_REQUEST),
        ("expired", StatusCode::BAD_REQUEST),
        ("wrong_chain", StatusCode::BAD_REQUEST),
        ("forbidden", StatusCode::FORBIDDEN),
        ("not_found", StatusCode::NOT_FOUND),
        ("method_not_allowed", StatusCode::METHOD_NOT_ALLOWED),
        ("too_large", StatusCode::PAYLOAD_TOO_LARGE),
        ("overloaded", StatusCode::TOO_MANY_REQUESTS),
        ("no_quorum", StatusCode::SERVICE_UNAVAILABLE),
        ("syncing", StatusCode::SERVICE_UNAVAILABLE),
        ("timeout", StatusCode::GATEWAY_TIMEOUT),
        ("pruned", StatusCode::GONE),
    ];

    /// Whether the same request may succeed later.
    pub fn is_transient(self) -> bool {
        matches!(self, Self::Overloaded | Self::NoQuorum | Self::Syncing)
    }

    pub fn with_message(self, message: impl Into<Cow<'static, str>>) -> ApiError {
        ApiError {
            error: ErrorDetail { code: self, message: message.into(), check: None, earliest_height: None },
        }
    }
}

/// The body of every error response, and the data of a stream's `error` event.
#[derive(Clone, Debug, Serialize, ToSchema, thiserror::Error)]
#[error("{}", error.message)]
#[schema(as = Error)]
pub(crate) struct ApiError {
    error: ErrorDetail,
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub(crate) struct ErrorDetail {
    code: ErrorCode,
    #[schema(value_type = String)]
    message: Cow<'static, str>,
    /// Present if the application has rejected the transaction. It proves nothing.
    #[serde(skip_serializing_if = "Option::is_none")]
    check: Option<Box<CheckRejection>>,
    /// With `pruned`: the lowest height that the node has.
    #[serde(skip_serializing_if = "Option::is_none")]
    earliest_height: Option<u64>,
}

/// The response of CheckTx.
#[derive(Clone, Debug, Serialize, ToSchema)]
struct CheckRejection {
    code: u32,
    codespace: String,
    log: String,
}

impl ApiError {
    pub fn from_shutdown() -> Self {
        ErrorCode::Syncing.with_message("the validator is shutting down")
    }

    /// For a transaction that may become final although no step has confirmed that.
    pub fn from_unknown_outcome() -> Self {
        ErrorCode::Timeout.with_message("the transaction was not confirmed in time; the outcome is unknown")
    }

    /// Replaces a code that would claim that neither this transaction nor a later one was passed on.
    pub fn remove_refusal(self) -> Self {
        match self.error.code.is_transient() {
            true => ErrorCode::Timeout.with_message(format!("{self}; the outcome is unknown")),
            false => self,
        }
    }

    pub fn get_text_length(&self) -> usize {
        let ErrorDetail { message, check, .. } = &self.error;
        message.len() + check.as_ref().map_or(0, |check| check.codespace.len() + check.log.len())
    }

    /// Keeps only the codes, for a response that has too many errors.
    pub fn omit_texts(mut self) -> Self {
        self.error.message = "omitted: submit it in a smaller batch".into();
        if let Some(check) = &mut self.error.check {
            (check.codespace, check.log) = Default::default();
        }
        self
    }

    pub fn from_pruning(earliest_height: Height) -> Self {
        let message =
            format!("the node has pruned the blocks below height {earliest_height}: use an archive");
        let mut error = ErrorCode::Pruned.with_message(message);
        error.error.earliest_height = Some(earliest_height.0);
        error
    }

    pub fn get_code(&self) -> ErrorCode {
        self.error.code
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let code = self.error.code;
        let mut response = (ErrorCode::TABLE[code as usize].1, Json(&self)).into_response();
        if code.is_transient() {
            response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from_static("1"));
        }
        // The connection layer recognizes errors by this extension.
        response.extensions_mut().insert(self);
        response
    }
}

impl From<NotReadyReason> for ApiError {
    fn from(reason: NotReadyReason) -> Self {
        let code =
            if reason.get_state() == State::NoQuorum { ErrorCode::NoQuorum } else { ErrorCode::Syncing };
        code.with_message(reason.to_string())
    }
}

impl From<Refusal> for ApiError {
    fn from(refusal: Refusal) -> Self {
        let code = match refusal {
            Refusal::Overloaded => ErrorCode::Overloaded,
            Refusal::NoQuorum => ErrorCode::NoQuorum,
            Refusal::Syncing | Refusal::NoUpstream => ErrorCode::Syncing,
            Refusal::Rejected => ErrorCode::InvalidRequest,
        };
        code.with_message(refusal.to_string())
    }
}

impl From<RequestError> for ApiError {
    fn from(error: RequestError) -> Self {
        let code = match error {
            RequestError::NotReady => ErrorCode::Syncing,
            RequestError::Overloaded => ErrorCode::Overloaded,
            RequestError::UnprovableHeight(_) => ErrorCode::InvalidRequest,
        };
        code.with_message(error.to_string())
    }
}

impl From<CheckError> for ApiError {
    fn from(error: CheckError) -> Self {
        let truncate = |text: &str| String::from_iter(text.chars().take(MAX_CHECK_TEXT_CHARACTERS));
        match &error {
            CheckError::Request(error) => error.clone().into(),
            CheckError::TooMuchGas { .. } => ErrorCode::TooLarge.with_message(error.to_string()),
            CheckError::Rejected { code, codespace, log } => {
                let mut response = ErrorCode::InvalidRequest.with_message(truncate(&error.to_string()));
                let check =
                    CheckRejection { code: *code, codespace: truncate(codespace), log: truncate(log) };
                response.error.check = Some(Box::new(check));
                response
            }
        }
    }
}

impl From<BatchError> for ApiError {
    fn from(error: BatchError) -> Self {
        let code = match error {
            BatchError::Truncated(_) => ErrorCode::InvalidRequest,
            BatchError::TooLong => ErrorCode::TooLarge,
        };
        code.with_message(error.to_string())
    }
}

impl From<PathRejection> for ApiError {
    fn from(rejection: PathRejection) -> Self {
        ErrorCode::InvalidRequest.with_message(rejection.body_text())
    }
}

impl From<QueryRejection> for ApiError {
    fn from(rejection: QueryRejection) -> Self {
        ErrorCode::InvalidRequest.with_message(rejection.body_text())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overload_after_a_submission_is_an_unknown_outcome() {
        let error = ErrorCode::Overloaded.with_message("the queue is full").remove_refusal();
        assert_eq!(error.get_code(), ErrorCode::Timeout);
    }
}
