//! Owns each request from its arrival until all its transactions have a result, whatever becomes of its client.
//!
//! Clients take turns at CheckTx. The transactions of one client are checked and forwarded in their order of arrival,
//! and a refusal also applies to all its later ones that wait, since those may depend on it, as by a nonce. If the client
//! is a follower, a failure at this node's upstreams applies only to those of the same [`SenderId`].
//!
//! A transaction with too much gas stays in the check state until the next Commit, so no later check of its client is
//! accepted before that. Those form a *survey* instead, which finds the other such transactions in the same pause.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet, VecDeque},
    mem,
    ops::Bound::{Excluded, Unbounded},
    time::{Duration, Instant},
};

use tiercert_types::{ClientId, Hash, IdHasher, Outcome, Refusal, Submission};
use tokio::sync::oneshot;

use crate::{
    error::{CheckError, RequestError},
    interface::{ApplicationBlock, Origin, SenderId},
    mempool::{Mempool, Usage},
    request::{Part, Request, SubmissionResult},
};

/// How long a transaction may wait for its check, apart from the pauses of its client.
const CHECK_TIMEOUT: Duration = Duration::from_secs(2);
/// How long it may wait in all. It is below the default timeout of a submission.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(8);
/// A transaction with too much gas can hide the next behind a used nonce. From this pause of a request on, what a survey
/// rejects is refused, and not checked again.
const MAX_GAS_PAUSE_COUNT: usize = 2;
/// The texts of all rejections in unanswered requests. Above it, only the first of a request is kept.
const MAX_TEXT_BYTES: usize = 4 << 20;

/// The `gas_wanted` of an accepted transaction.
pub(crate) type Verdict = Result<u64, CheckError>;

pub(crate) struct Check {
    client: ClientId,
    request_number: u64,
    pub submission: Submission,
    /// The application would reject a transaction that it already has, for its used nonce.
    pub is_new: bool,
}

#[derive(Default)]
struct Client {
    /// The requests that have a transaction to check or to forward, by number. Only the first one forwards.
    requests: VecDeque<Request>,
    /// Set from a rejection that lacked its request's `required_state` until the next Commit, after which the
    /// transaction is checked again. No later one is checked meanwhile. It is also set during a survey.
    paused_since: Option<Instant>,
    /// The start and the end of the pauses that a waiting request may have had, the oldest first.
    pauses: VecDeque<(Instant, Instant)>,
}

impl Client {
    fn find_request(&mut self, number: u64) -> Option<&mut Request> {
        let index = self.requests.binary_search_by_key(&number, |request| request.number).ok()?;
        Some(&mut self.requests[index])
    }

    /// Cancels the checks in flight, which are repeated after the next Commit.
    fn pause_checks(&mut self) {
        self.paused_since.get_or_insert_with(Instant::now);
        self.requests.iter_mut().for_each(|request| request.checking_count = 0);
    }

    /// Fails if `request` has waited for too long.
    fn check_timeouts(&self, request: &Request, now: Instant) -> Result<(), RequestError> {
        let pauses = self.pauses.iter().copied().chain(self.paused_since.map(|start| (start, now)));
        let paused_duration: Duration =
            pauses.map(|(start, end)| end.saturating_duration_since(start.max(request.arrival_time))).sum();
        match now.saturating_duration_since(request.arrival_time) {
            age if age.saturating_sub(paused_duration) >= CHECK_TIMEOUT => Err(RequestError::Overloaded),
            age if age >= PAUSE_TIMEOUT => Err(RequestError::NotReady),
            _ => Ok(()),
        }
    }
}

/// The callers' `max_request_bytes` bounds it, through each [`Origin`].
#[derive(Default)]
pub(crate) struct CheckQueue {
    pub mempool: Mempool,
    /// Each has a request.
    clients: BTreeMap<ClientId, Client>,
    /// The clients that may have a transaction to check. One that is paused or has no room returns with the next Commit.
    scheduled: BTreeSet<ClientId>,
    /// The clients that have had a transaction with too much gas since the last Commit, also those without a request.
    surveyed: BTreeSet<ClientId>,
    /// The last one that had a turn.
    last_client: ClientId,
    /// The requests whose last part awaits the pool, by number.
    forwarded: BTreeMap<u64, Request>,
    /// For the pool, in this order.
    parts: Vec<Part>,
    last_request_number: u64,
    text_bytes: usize,
}

impl CheckQueue {
    pub fn new(block_interval: Duration) -> Self {
        Self { mempool: Mempool::new(block_interval), ..Self::default() }
    }

    pub fn add_request(
        &mut self,
        submissions: Vec<Submission>,
        origin: Origin,
        min_slot_time_ms: u64,
        reply: oneshot::Sender<Vec<SubmissionResult>>,
    ) {
        self.last_request_number += 1;
        let (client, required_state) = (origin.client, self.mempool.get_required_state(min_slot_time_ms));
        let request = Request::new(self.last_request_number, submissions, origin, required_state, reply);
        if request.has_unforwarded() {
            let state = self.clients.entry(client).or_default();
            state.requests.push_back(request);
            if self.surveyed.contains(&client) {
                state.pause_checks();
            }
            self.scheduled.insert(client);
        } else {
            request.send_reply();
        }
    }

    pub fn has_waiting_requests(&self) -> bool {
        !self.clients.is_empty()
    }

    pub fn has_scheduled_clients(&self) -> bool {
        !self.scheduled.is_empty()
    }

    pub fn take_parts(&mut self) -> Vec<Part> {
        mem::take(&mut self.parts)
    }

    /// Returns up to `max_count` checks from the next clients. The caller must pass them to
    /// [`finish_checks`](Self::finish_checks) before any Commit.
    ///
    /// A client's turn is an equal part of `max_count`, or of `round_length` if that is more. With shorter turns all
    /// requests would end together, and leave the application idle while they wait for the pool.
    pub fn start_checks(&mut self, max_count: usize, round_length: usize) -> Vec<Check> {
        let turn_length = round_length / self.scheduled.len().max(1);
        let (later, earlier) = (
            self.scheduled.range((Excluded(self.last_client), Unbounded)),
            self.scheduled.range(..=self.last_client),
        );
        let client_ids = Vec::from_iter(later.chain(earlier).take(max_count).copied());
        let (mut checks, mut new_ids) = (Vec::new(), HashSet::<_, IdHasher>::default());
        let mut all_usage = Usage::default();
        for (index, &client_id) in client_ids.iter().enumerate() {
            let (start_length, mut own_usage) = (checks.len(), Usage::default());
            let free_count = max_count - start_length;
            if free_count == 0 {
                break;
            }
            let max_length =
                start_length + turn_length.max(free_count / (client_ids.len() - index)).clamp(1, free_count);
            let mut has_duplicate = false;
            let is_survey = self.surveyed.contains(&client_id);
            let client =
                self.clients.get_mut(&client_id).filter(|client| is_survey || client.paused_since.is_none());
            'turn: for request in client.into_iter().flat_map(|client| &mut client.requests) {
                for submission in request.unchecked.iter().skip(request.surveyed_count) {
                    let id = submission.id;
                    let is_new = !self.mempool.contains(&id)
                        && !request.executed_ids.contains(&id)
                        && !request.survey_errors.contains_key(&id);
                    if checks.len() == max_length
                        || (is_new && !self.mempool.has_room(client_id, own_usage, all_usage))
                    {
                        break 'turn;
                    }
                    if is_new {
                        has_duplicate = !new_ids.insert(id);
                        if has_duplicate {
                            break 'turn;
                        }
                        own_usage.add_entry(submission);
                        all_usage.add_entry(submission);
                    }
                    *(if is_survey { &mut request.surveyed_count } else { &mut request.checking_count }) += 1;
                    let (request_number, submission) = (request.number, submission.clone());
                    checks.push(Check { client: client_id, request_number, submission, is_new });
                }
            }
            if checks.len() == start_length && !has_duplicate {
                self.scheduled.remove(&client_id);
            }
            self.last_client = client_id;
        }
        checks
    }

    /// Takes one of `verdicts` for each new one of `checks`.
    pub fn finish_checks(&mut self, checks: Vec<Check>, verdicts: Vec<Verdict>, duration: Duration) {
        if !verdicts.is_empty() {
            self.mempool.new_check_cost.add_batch(verdicts.len(), duration);
        }
        let mut client_ids = Vec::from_iter(checks.iter().map(|check| check.client));
        client_ids.dedup();
        let mut verdicts = verdicts.into_iter();
        for check in checks {
            let verdict = check.is_new.then(|| verdicts.next().expect("each new check has a verdict"));
            self.finish_check(check, verdict);
        }
        client_ids.into_iter().for_each(|client_id| self.forward_requests(client_id, false));
    }

    fn finish_check(&mut self, check: Check, verdict: Option<Verdict>) {
        let Check { client: client_id, request_number, submission, .. } = check;
        let has_too_much_gas = matches!(verdict, Some(Err(CheckError::TooMuchGas { .. })));
        self.apply_verdict(client_id, request_number, submission, verdict);
        if has_too_much_gas && self.surveyed.insert(client_id) {
            self.mempool.record_withdrawal();
            if let Some(client) = self.clients.get_mut(&client_id) {
                client.requests.iter_mut().for_each(|request| request.gas_pause_count += 1);
                client.pause_checks();
            }
        }
    }

    fn apply_verdict(
        &mut self,
        client_id: ClientId,
        request_number: u64,
        submission: Submission,
        verdict: Option<Verdict>,
    ) {
        let (id, mut client) = (submission.id, self.clients.get_mut(&client_id));
        // A refusal or a pause may have cancelled the check.
        let mut request = client.as_mut().and_then(|client| client.find_request(request_number));
        if let (Some(request), Some(Err(error))) = (&mut request, &verdict) {
            if matches!(error, CheckError::TooMuchGas { .. }) {
                request.survey_errors.insert(id, error.clone());
            } else if self.surveyed.contains(&client_id) && request.gas_pause_count >= MAX_GAS_PAUSE_COUNT {
                request.survey_errors.insert(id, RequestError::Overloaded.into());
            }
        }
        let request = request.filter(|request| request.checking_count > 0);
        if let Some(Ok(gas_wanted)) = verdict {
            self.mempool.insert_entry(Submission { gas_wanted, ..submission }, client_id, request.is_some());
        }
        let Some(request) = request else { return };
        match verdict {
            None if request.executed_ids.contains(&id) => drop(request.finish_check(Ok(Outcome::Accepted))),
            None if let Some(error) = request.survey_errors.get(&id).cloned() => request.fail_check(error),
            None | Some(Ok(_)) => request.accept_check(&mut self.mempool),
            // Rule 6.
            Some(Err(CheckError::Rejected { .. })) if !self.mempool.has_reached(request.required_state) => {
                client.expect("a request has a client").pause_checks();
            }
            Some(Err(mut error)) => {
                if let CheckError::Rejected { codespace, log, .. } = &mut error {
                    let text_bytes = codespace.len() + log.len();
                    if request.text_bytes > 0 && self.text_bytes + text_bytes > MAX_TEXT_BYTES {
                        (*codespace, *log) = Default::default();
                    } else {
                        request.text_bytes += text_bytes;
                        self.text_bytes += text_bytes;
                    }
                }
                request.fail_check(error);
            }
        }
    }

    /// Forwards the client's requests that are wholly checked, and with `includes_prefix` the checked part of the next.
    fn forward_requests(&mut self, client_id: ClientId, includes_prefix: bool) {
        while let Some(client) = self.clients.get_mut(&client_id) {
            let Some(request) = client.requests.front_mut() else {
                self.clients.remove(&client_id);
                self.scheduled.remove(&client_id);
                return;
            };
            if request.unchecked.is_empty() || includes_prefix {
                self.parts.extend(request.take_part());
            }
            let Some(request) = client.requests.pop_front_if(|request| !request.has_unforwarded()) else {
                return;
            };
            self.retire_request(request);
        }
    }

    /// Takes a request that has nothing left to check or to forward.
    fn retire_request(&mut self, request: Request) {
        if request.awaits_pool() {
            self.forwarded.insert(request.number, request);
        } else {
            self.text_bytes -= request.text_bytes;
            request.send_reply();
        }
    }

    /// Refuses what the client's requests from `first_index` on have not forwarded.
    fn refuse_requests(&mut self, client_id: ClientId, first_index: usize, refusal: &SubmissionResult) {
        let Some(client) = self.clients.get_mut(&client_id) else { return };
        let requests = client.requests.split_off(first_index);
        self.refuse_removed(client_id, requests, refusal);
    }

    /// Refuses what the client's requests of `sender` have not forwarded.
    fn refuse_sender(&mut self, client_id: ClientId, sender: SenderId, refusal: &SubmissionResult) {
        let Some(client) = self.clients.get_mut(&client_id) else { return };
        let requests;
        (requests, client.requests) = client.requests.drain(..).partition(|request| request.sender == sender);
        self.refuse_removed(client_id, requests, refusal);
    }

    /// Takes `requests` that the caller has removed from the client.
    fn refuse_removed(
        &mut self,
        client_id: ClientId,
        requests: VecDeque<Request>,
        refusal: &SubmissionResult,
    ) {
        for mut request in requests {
            request.refuse_unforwarded(refusal, &mut self.mempool);
            self.retire_request(request);
        }
        self.forward_requests(client_id, false);
    }

    pub fn refuse_all(&mut self, error: RequestError) {
        for client_id in Vec::from_iter(self.clients.keys().copied()) {
            self.refuse_requests(client_id, 0, &Err(error.clone().into()));
        }
    }

    pub fn refuse_overdue(&mut self, now: Instant) {
        for client_id in Vec::from_iter(self.clients.keys().copied()) {
            let client = self.clients.get_mut(&client_id).expect("only its own refusal removes a client");
            let Err(error) = client.check_timeouts(&client.requests[0], now) else { continue };
            let is_second_overdue =
                client.requests.get(1).is_some_and(|request| client.check_timeouts(request, now).is_err());
            let (first, refusal) = (&mut client.requests[0], Err(error.into()));
            // The checks in flight may end, or an application whose checks exceed the timeout would accept nothing.
            if first.awaits_pool() {
                self.refuse_requests(client_id, 0, &refusal);
            } else if first.refuse_unchecked(&refusal) || is_second_overdue {
                self.refuse_requests(client_id, 1, &refusal);
            }
        }
    }

    /// Forwards the checked parts of unfinished requests. Only a block ends the rechecks of a transaction, so it must not
    /// wait long for the rest of its request.
    pub fn forward_prefixes(&mut self) {
        for client_id in Vec::from_iter(self.clients.keys().copied()) {
            self.forward_requests(client_id, true);
        }
    }

    /// Takes the pool's `outcomes` for a [`Part`]. Returns the ids that the pool must evict.
    pub fn record_outcomes(
        &mut self,
        client_id: ClientId,
        request_number: u64,
        outcomes: &[Outcome],
    ) -> Vec<Hash> {
        let mut retired = self.forwarded.remove(&request_number);
        let request =
            retired.as_mut().or_else(|| self.clients.get_mut(&client_id)?.find_request(request_number));
        let request = request.expect("a part has a request");
        let (sender, removed_ids) = (request.sender, request.record_outcomes(outcomes, &mut self.mempool));
        retired.into_iter().for_each(|request| self.retire_request(request));
        match outcomes.iter().find(|outcome| matches!(outcome, Outcome::Refused(_))) {
            Some(Outcome::Refused(Refusal::Rejected | Refusal::NoUpstream)) => {
                self.refuse_sender(client_id, sender, &Ok(Outcome::Refused(Refusal::NoUpstream)))
            }
            Some(&refusal) => self.refuse_requests(client_id, 0, &Ok(refusal)),
            None => self.forward_requests(client_id, false),
        }
        removed_ids
    }

    pub fn apply_commit(&mut self, input: &ApplicationBlock) {
        self.mempool.apply_commit(input);
        self.surveyed.clear();
        if self.clients.is_empty() {
            return;
        }
        let executed_ids = HashSet::<_, IdHasher>::from_iter(&input.block.transaction_ids);
        let now = Instant::now();
        for client in self.clients.values_mut() {
            client.pauses.extend(client.paused_since.take().map(|start| (start, now)));
            client.pauses.retain(|&(_, end)| now - end < PAUSE_TIMEOUT);
            for request in &mut client.requests {
                let ids = request.unchecked.iter().map(|submission| submission.id);
                request.executed_ids.extend(ids.filter(|id| executed_ids.contains(id)));
                request.surveyed_count = 0;
            }
        }
        self.scheduled = self.clients.keys().copied().collect();
    }
}
