//! Forwards the submissions of a follower's clients.

use std::time::{Duration, Instant};

use tiercert_api::{Outcome, Outcomes, Submission};
use tiercert_client::Failure;
use tiercert_types::{ClientId, Refusal, Transaction};

use crate::upstreams::Upstreams;

/// The most requests in progress. Each holds one connection to an upstream.
pub const MAX_FORWARD_COUNT: usize = 1024;
/// No attempt starts later, so that all end within the default timeout of a submission. It allows three that time out.
const RETRY_PERIOD: Duration = Duration::from_secs(7);

type Admissions = Vec<Result<(), Refusal>>;

/// The transactions of one request.
pub struct Forward {
    pub submissions: Vec<Submission>,
    pub client: ClientId,
}

impl Forward {
    /// Tries `first_upstream`, and then the next ones.
    pub async fn send_to_upstreams(self, upstreams: &Upstreams, first_upstream: usize) -> Outcomes {
        let transactions =
            Vec::from_iter(self.submissions.into_iter().map(|submission| submission.transaction));
        let upstream_count = upstreams.get_count();
        let indices = (0..upstream_count).map(|offset| (first_upstream + offset) % upstream_count);
        let admissions = forward_in_order(&transactions, indices, |index| {
            upstreams.forward_batch(index, &transactions, self.client)
        })
        .await;
        admissions.into_iter().map(Outcome::from).collect()
    }
}

/// No refusal but an overload is passed on, since the upstream may lie.
fn convert_failure(upstream: usize, failure: &Failure) -> Refusal {
    tracing::debug!(upstream, %failure, "an upstream did not accept a submission");
    if failure.get_code() == Some("overloaded") { Refusal::Overloaded } else { Refusal::NoUpstream }
}

/// Calls `forward_batch` for one upstream after another, until `transactions` are accepted or one is overloaded.
///
/// Only the order at one validator is kept. So each upstream gets all transactions, also those that an earlier one has
/// accepted, and an overloaded one is not bypassed.
async fn forward_in_order<F: Future<Output = Result<Vec<Result<(), Failure>>, Failure>>>(
    transactions: &[Transaction],
    upstreams: impl Iterator<Item = usize>,
    forward_batch: impl Fn(usize) -> F,
) -> Admissions {
    let (start_time, mut admissions) = (Instant::now(), vec![Err(Refusal::NoUpstream); transactions.len()]);
    for upstream in upstreams.take_while(|_| start_time.elapsed() < RETRY_PERIOD) {
        let answers =
            forward_batch(upstream).await.unwrap_or_else(|failure| vec![Err(failure); transactions.len()]);
        for (admission, answer) in
            admissions.iter_mut().zip(answers).filter(|(admission, _)| admission.is_err())
        {
            *admission = answer.map_err(|failure| convert_failure(upstream, &failure));
        }
        if admissions.contains(&Err(Refusal::Overloaded)) || !admissions.contains(&Err(Refusal::NoUpstream)) {
            break;
        }
    }
    admissions
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    /// Each of `answers` has one upstream's code for each of two transactions. Also returns the upstreams that were asked.
    async fn forward_two(answers: &[[&str; 2]]) -> (Admissions, Vec<usize>) {
        let transactions = vec![Transaction { payload: vec![1].into(), expires_at_ms: 0 }; 2];
        let asked = RefCell::new(Vec::new());
        let convert_code = |code: &str| match code {
            "" => Ok(()),
            _ => Err(Failure::Refused { code: code.into(), message: String::new() }),
        };
        let admissions = forward_in_order(&transactions, 0..answers.len(), |index| {
            asked.borrow_mut().push(index);
            std::future::ready(Ok(answers[index].map(convert_code).into()))
        })
        .await;
        (admissions, asked.into_inner())
    }

    #[tokio::test]
    async fn partly_accepted_batch_goes_whole_to_the_next_upstream() {
        let result = forward_two(&[["", "syncing"], ["syncing", "syncing"], ["", ""], ["", ""]]).await;
        assert_eq!(result, (vec![Ok(()), Ok(())], vec![0, 1, 2]));
    }

    #[tokio::test]
    async fn accepted_transaction_stays_accepted_and_no_later_one_bypasses_an_overload() {
        let result = forward_two(&[["", "syncing"], ["overloaded", "overloaded"], ["", ""]]).await;
        assert_eq!(result, (vec![Ok(()), Err(Refusal::Overloaded)], vec![0, 1]));
        let result = forward_two(&[["overloaded", "syncing"], ["", ""]]).await;
        assert_eq!(result, (vec![Err(Refusal::Overloaded), Err(Refusal::NoUpstream)], vec![0]));
    }
}
