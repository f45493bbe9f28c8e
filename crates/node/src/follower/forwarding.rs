//! Forwards the submissions of a follower's clients.

use std::time::Duration;

use tiercert_client::Endpoints;
use tiercert_types::{ClientId, Hash, Refusal, Transaction};

/// The most submissions in progress. Each holds one connection to an upstream.
pub const MAX_FORWARD_COUNT: usize = 1024;
/// The API gives the protocol thread 2 s for a reply, so a working upstream answers within this time.
const FORWARD_TIMEOUT: Duration = Duration::from_secs(3);
/// These attempts end within the default timeout of a submission.
const MAX_ATTEMPT_COUNT: usize = 3;

pub struct Submission {
    pub chain_id: Hash,
    pub transaction: Transaction,
    pub client: ClientId,
}

/// Tries `first_upstream`, and after a failure the next ones. An overloaded one is not bypassed, so that a client's
/// transactions stay in order. No other refusal is passed on, since the upstream may lie.
pub async fn forward_submission(
    upstreams: &Endpoints,
    first_upstream: usize,
    Submission { chain_id, transaction, client }: &Submission,
) -> Result<(), Refusal> {
    let upstream_count = upstreams.get_count();
    for upstream in
        (0..upstream_count.min(MAX_ATTEMPT_COUNT)).map(|offset| (first_upstream + offset) % upstream_count)
    {
        match upstreams
            .forward_transaction(upstream, chain_id, transaction, (*client).into(), FORWARD_TIMEOUT)
            .await
        {
            Ok(()) => return Ok(()),
            Err(failure) if failure.get_code() == Some("overloaded") => return Err(Refusal::Overloaded),
            Err(failure) => tracing::debug!(upstream, %failure, "an upstream did not accept a submission"),
        }
    }
    Err(Refusal::NoUpstream)
}
