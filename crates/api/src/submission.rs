//! The steps of a submission that one transaction and a batch share.

use std::time::Duration;

use futures::future::Either;
use serde::Deserialize;
use tiercert_application::Origin;
use tiercert_types::{ClientId, Hash, Level, MAX_PAYLOAD_BYTES, Outcome, Refusal, Submission, Transaction};
use tokio::time::{Instant, sleep, timeout_at};
use utoipa::ToSchema;

use crate::{
    command::{Command, MIN_REPLY_TIMEOUT},
    error::{ApiError, ErrorCode, Result},
    ledger::{Ledger, Lookup},
    progress::Progress,
    state::ApiState,
};

/// The time in which a protocol thread that is not ready refuses its waiting submissions, unless it is blocked.
const REFUSAL_TIMEOUT: Duration = Duration::from_millis(500);
/// The time for a reply of the protocol thread or a storage read that a wait always gets, whatever its `timeout_ms`.
pub(crate) const MIN_WAIT_DURATION: Duration = Duration::from_millis(250);

/// A transaction, and the chain that it is meant for.
#[derive(Deserialize, ToSchema)]
#[schema(as = Submission)]
pub(crate) struct JsonSubmission {
    #[serde(with = "const_hex")]
    #[schema(value_type = String, pattern = "^(0x)?([0-9a-fA-F]{2})*$")]
    payload: Vec<u8>,
    expires_at_ms: u64,
    /// A validator of another chain answers `wrong_chain`.
    chain_id: Option<Hash>,
}

impl JsonSubmission {
    pub fn into_transaction(self, ledger: &Ledger) -> Result<Transaction> {
        check_chain_id(ledger, self.chain_id)?;
        check_size(Transaction { payload: self.payload.into(), expires_at_ms: self.expires_at_ms })
    }
}

pub(crate) fn check_chain_id(ledger: &Ledger, chain_id: Option<Hash>) -> Result<()> {
    let own_chain_id = ledger.genesis.chain_id;
    match chain_id.filter(|chain_id| *chain_id != own_chain_id) {
        None => Ok(()),
        Some(chain_id) => Err(ErrorCode::WrongChain.with_message(format!(
            "the transaction is for chain_id {chain_id}, but the validator has chain_id {own_chain_id}"
        ))),
    }
}

pub(crate) fn check_size(transaction: Transaction) -> Result<Transaction> {
    match transaction.payload.len() {
        ..=MAX_PAYLOAD_BYTES => Ok(transaction),
        byte_count => Err(ErrorCode::TooLarge.with_message(format!(
            "the payload has {byte_count} bytes, and the limit is {MAX_PAYLOAD_BYTES}"
        ))),
    }
}

/// What the published chain shows of a submitted transaction.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Standing {
    Final,
    /// It is in no block, and has not expired.
    New,
    /// It is past its expiry on the local clock, but a block in progress may hold it.
    Late,
    /// It is older than the transaction index.
    Evicted,
}

impl Standing {
    /// Fails if no block holds the transaction, and the node must not accept it.
    pub fn find(ledger: &Ledger, progress: &Progress, id: &Hash, expires_at_ms: u64) -> Result<Self> {
        match ledger.find_transaction(progress, id, Some(expires_at_ms))? {
            Lookup::Found(_) => return Ok(Self::Final),
            Lookup::Evicted => return Ok(Self::Evicted),
            Lookup::Absent if progress.is_stalled_by_backlog => return Err(Refusal::Overloaded.into()),
            Lookup::Absent => progress.ensure_includable(id, Some(expires_at_ms))?,
        }
        let is_late = ledger.clock.check_expiry(expires_at_ms, progress.chain_time)?;
        Ok(if is_late { Self::Late } else { Self::New })
    }

    /// The local clock may be ahead, so a transaction that has expired on it still goes to the pool.
    pub fn needs_pool(self) -> bool {
        matches!(self, Self::New | Self::Late)
    }

    /// Whether only a block that holds the transaction makes it accepted.
    pub fn needs_inclusion(self) -> bool {
        matches!(self, Self::Late | Self::Evicted)
    }
}

/// A transaction that no step has refused yet.
pub(crate) struct Candidate {
    pub id: Hash,
    pub expires_at_ms: u64,
    pub standing: Standing,
}

impl Candidate {
    /// Fails if the transaction is refused or rejected, unless another copy of it has become final meanwhile. Returns
    /// whether its outcome is known or left to [`confirm_inclusions`].
    pub fn apply_outcome(&mut self, ledger: &Ledger, outcome: Result<Outcome>) -> Result<bool> {
        let result = match outcome {
            Ok(Outcome::Accepted) => return Ok(true),
            Ok(Outcome::Unknown) => Ok(self.standing.needs_inclusion()),
            Ok(Outcome::Refused(refusal)) => Err(refusal.into()),
            Err(error) => Err(error),
        };
        match ledger.find_transaction(&ledger.get_progress(), &self.id, Some(self.expires_at_ms)) {
            Ok(Lookup::Found(_)) => {
                self.standing = Standing::Final;
                Ok(true)
            }
            _ => result,
        }
    }
}

/// Returns the result of CheckTx and of the admission for each of `submissions`. An error or a refusal means that the
/// request has passed the transaction on to nobody, and neither has one that was open at its arrival.
///
/// Once the protocol thread or the application has the transactions, only its reply can refuse them.
pub(crate) async fn submit_to_pool(
    api: &ApiState,
    submissions: Vec<Submission>,
    origin: Origin,
    deadline: Instant,
) -> Vec<Result<Outcome>> {
    let (count, request) = (submissions.len(), api.open_submissions.add_request(&submissions, &origin));
    let reply = match &api.application {
        Some(host) => host.submit_transactions(&api.ledger, submissions, origin).map(Either::Left),
        None => {
            let (command, reply) = Command::build_submit(submissions, origin);
            let reply = async { Some(reply.await.ok()?.into_iter().map(Ok).collect()) };
            api.commands.send(command).await.map(|()| Either::Right(reply))
        }
    };
    // The task outlives a client that disconnects, as the submission does.
    let outcomes = tokio::spawn(request.merge_outcomes(async move {
        match reply {
            Ok(reply) => reply.await,
            Err(error) => Some(vec![Err(error); count]),
        }
    }));
    wait_for_outcomes(api, count, deadline, async { outcomes.await.ok()? }).await
}

/// Waits until `deadline`, or for [`MIN_REPLY_TIMEOUT`] if that is later, but not long after the node stops being ready.
async fn wait_for_outcomes(
    api: &ApiState,
    count: usize,
    deadline: Instant,
    reply: impl Future<Output = Option<Vec<Result<Outcome>>>>,
) -> Vec<Result<Outcome>> {
    let loss_of_readiness = async {
        // Most replies come before this, and need no listener for publications.
        sleep(MIN_WAIT_DURATION).await;
        api.waits.wait_for_refusal().await;
        sleep(REFUSAL_TIMEOUT).await;
    };
    let outcomes = tokio::select! {
        biased;
        outcomes = timeout_at(deadline.max(Instant::now() + MIN_REPLY_TIMEOUT), reply) => outcomes.ok().flatten(),
        () = loss_of_readiness => None,
    };
    outcomes.unwrap_or_else(|| vec![Ok(Outcome::Unknown); count])
}

/// Replaces each of `candidates` that [needs inclusion](Standing::needs_inclusion) with an error, unless a block holds
/// it by `deadline`. A late one is in the pool, and so gets no refusal.
pub(crate) async fn confirm_inclusions(
    api: &ApiState,
    candidates: &mut [Result<Candidate>],
    client: ClientId,
    deadline: Instant,
) {
    let late_deadline = deadline.min(Instant::now() + api.ledger.clock.get_expiry_grace_period());
    search_evicted(api, candidates, client, deadline).await;
    let wait = timeout_at(late_deadline, wait_for_late(api, candidates, client)).await;
    if let Err(error) = wait.unwrap_or_else(|_| Err(build_inclusion_timeout())) {
        let error = error.remove_refusal();
        list_candidates(candidates, Standing::Late).for_each(|(result, _)| *result = Err(error.clone()));
    }
}

fn build_inclusion_timeout() -> ApiError {
    ErrorCode::Timeout.with_message(
        "the transaction is past its expires_at_ms, but a block may hold it; the outcome is unknown",
    )
}

/// Iterates over those with `standing`, each with its id and expiry.
fn list_candidates(
    candidates: &mut [Result<Candidate>],
    standing: Standing,
) -> impl Iterator<Item = (&mut Result<Candidate>, (Hash, u64))> {
    candidates.iter_mut().filter_map(move |result| {
        let candidate = result.as_ref().ok().filter(|candidate| candidate.standing == standing)?;
        let key = (candidate.id, candidate.expires_at_ms);
        Some((result, key))
    })
}

async fn search_evicted(
    api: &ApiState,
    candidates: &mut [Result<Candidate>],
    client: ClientId,
    deadline: Instant,
) {
    let (results, keys): (Vec<_>, Vec<_>) = list_candidates(candidates, Standing::Evicted).unzip();
    if keys.is_empty() {
        return;
    }
    let progress = api.ledger.get_progress();
    let heights =
        api.waits.search.find_heights(&keys, progress.get_height(Level::Preliminary), client, deadline);
    for ((result, (id, expires_at_ms)), height) in results.into_iter().zip(&keys).zip(heights.await) {
        let confirmation = height.and_then(|height| match height {
            Some(_) => Ok(()),
            None => progress.ensure_includable(id, Some(*expires_at_ms)).and(Err(build_inclusion_timeout())),
        });
        if let Err(error) = confirmation {
            *result = Err(error);
        }
    }
}

/// Returns once each late one of `candidates` is final or has an error. All share one of `max_waits`.
async fn wait_for_late(api: &ApiState, candidates: &mut [Result<Candidate>], client: ClientId) -> Result<()> {
    let mut slot = None;
    loop {
        let (progress, mut is_pending) = (api.ledger.get_progress(), false);
        for (result, (id, expires_at_ms)) in list_candidates(candidates, Standing::Late) {
            let is_final =
                api.ledger.find_transaction(&progress, &id, Some(expires_at_ms)).and_then(|lookup| {
                    match lookup {
                        Lookup::Found(_) => Ok(true),
                        Lookup::Absent => {
                            progress.ensure_includable(&id, Some(expires_at_ms)).map(|()| false)
                        }
                        Lookup::Evicted => Err(build_inclusion_timeout()),
                    }
                });
            match is_final {
                Ok(true) => *result = Ok(Candidate { id, expires_at_ms, standing: Standing::Final }),
                Ok(false) => is_pending = true,
                Err(error) => *result = Err(error.remove_refusal()),
            }
        }
        if !is_pending {
            return Ok(());
        }
        if slot.is_none() {
            slot = Some(api.open_waits.lease_amount(client, 1)?);
        }
        api.waits.wait_for_height(progress.get_height(Level::Preliminary) + 1, Level::Preliminary).await?;
    }
}
