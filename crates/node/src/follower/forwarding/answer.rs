//! What an upstream's response shows of each forwarded transaction.

use tiercert_client::{Failure, ForwardError};
use tiercert_types::Transaction;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    /// The upstream holds the transaction, or no later block can.
    Accepted,
    /// The upstream may hold it.
    Unknown,
    /// It was refused for its own content, which the upstream may lie about. A strict batch ends there.
    Rejected,
    /// It and the later ones were refused for lack of capacity.
    Overloaded,
    /// It and the later ones were refused for another reason, or never sent.
    Unavailable,
}

pub type Response = Result<Vec<Result<(), Failure>>, ForwardError>;

/// Takes a failure that is not specific to one transaction. A proxy may report 5xx after it has passed a request on.
fn convert_failure(failure: &Failure) -> Answer {
    match failure.get_code() {
        Some("overloaded") => Answer::Overloaded,
        Some("syncing" | "no_quorum" | "wrong_chain" | "invalid_request" | "too_large") => {
            Answer::Unavailable
        }
        Some("forbidden" | "not_found" | "method_not_allowed") => Answer::Unavailable,
        Some(code) if code.starts_with("http_3") || code.starts_with("http_4") => Answer::Unavailable,
        _ => Answer::Unknown,
    }
}

/// Returns one answer for each of `transactions`. No correct upstream calls one expired that lasts beyond `max_expired_ms`.
pub fn convert_response(
    response: Response,
    transactions: &[Transaction],
    max_expired_ms: u64,
) -> Vec<Answer> {
    let results = match response {
        Ok(results) => results,
        Err(ForwardError::Unsent(_)) => return vec![Answer::Unavailable; transactions.len()],
        Err(ForwardError::Sent(failure)) => return vec![convert_failure(&failure); transactions.len()],
    };
    let convert_result = |(result, transaction): (Result<(), Failure>, &Transaction)| match result {
        Ok(()) => Answer::Accepted,
        Err(failure) => match failure.get_code() {
            Some("expired") if transaction.expires_at_ms <= max_expired_ms => Answer::Accepted,
            Some("expired" | "invalid_request" | "too_large") => Answer::Rejected,
            _ => convert_failure(&failure),
        },
    };
    results.into_iter().zip(transactions).map(convert_result).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_failure(code: &str) -> Failure {
        Failure::Refused { code: code.into(), message: String::new() }
    }

    #[test]
    fn only_a_refusal_or_a_failed_connect_shows_that_the_upstream_lacks_a_transaction() {
        let transactions = [Transaction { payload: Default::default(), expires_at_ms: 100 }];
        let convert = |response, max_expired_ms| convert_response(response, &transactions, max_expired_ms)[0];
        let connection_failure = Failure::Connection("reset".into());
        assert_eq!(convert(Err(ForwardError::Unsent(connection_failure.clone())), 0), Answer::Unavailable);
        for failure in
            [connection_failure, Failure::Timeout, build_failure("timeout"), build_failure("http_502")]
        {
            assert_eq!(convert(Err(ForwardError::Sent(failure)), 0), Answer::Unknown);
        }
        for code in ["syncing", "invalid_request", "http_401"] {
            assert_eq!(convert(Err(ForwardError::Sent(build_failure(code))), 0), Answer::Unavailable);
        }
        let convert_expired =
            |max_expired_ms| convert(Ok(vec![Err(build_failure("expired"))]), max_expired_ms);
        assert_eq!([99, 100].map(convert_expired), [Answer::Rejected, Answer::Accepted]);
    }
}
