//! Forwards the submissions of a follower's clients.

use std::time::{Duration, Instant};

use tiercert_api::{Admissions, Submission};
use tiercert_client::Failure;
use tiercert_types::{ClientId, Refusal};

use crate::upstreams::Upstreams;

/// The most requests in progress. Each holds one connection to an upstream.
pub const MAX_FORWARD_COUNT: usize = 1024;
/// No attempt starts later, so that all end within the default timeout of a submission. It allows three that time out.
const RETRY_PERIOD: Duration = Duration::from_secs(7);

/// The transactions of one request.
pub struct Forward {
    pub submissions: Vec<Submission>,
    pub client: ClientId,
}

impl Forward {
    /// Tries `first_upstream`, and the next ones with the transactions that have failed. An overloaded one is not
    /// bypassed, so that a client's transactions stay in order. No other refusal is passed on, since the upstream may lie.
    pub async fn send_to_upstreams(self, upstreams: &Upstreams, first_upstream: usize) -> Admissions {
        let Self { submissions, client } = self;
        let (upstream_count, mut admissions) =
            (upstreams.get_count(), vec![Err(Refusal::NoUpstream); submissions.len()]);
        let start_time = Instant::now();
        for offset in (0..upstream_count).take_while(|_| start_time.elapsed() < RETRY_PERIOD) {
            let open = admissions
                .iter_mut()
                .zip(&submissions)
                .filter(|(result, _)| **result == Err(Refusal::NoUpstream));
            let (results, transactions): (Vec<_>, Vec<_>) =
                open.map(|(result, submission)| (result, submission.transaction.clone())).unzip();
            if transactions.is_empty() {
                break;
            }
            let upstream = (first_upstream + offset) % upstream_count;
            let convert_failure = |failure: Failure| {
                tracing::debug!(upstream, %failure, "an upstream did not accept a submission");
                if failure.get_code() == Some("overloaded") {
                    Refusal::Overloaded
                } else {
                    Refusal::NoUpstream
                }
            };
            match upstreams.forward_batch(upstream, &transactions, client).await {
                Ok(answers) => {
                    for (result, answer) in results.into_iter().zip(answers) {
                        *result = answer.map_err(convert_failure);
                    }
                }
                Err(failure) => {
                    let refusal = convert_failure(failure);
                    results.into_iter().for_each(|result| *result = Err(refusal));
                }
            }
        }
        admissions
    }
}
