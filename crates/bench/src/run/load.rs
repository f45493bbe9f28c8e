//! The load generator. It is open loop: no transaction waits for another, and latency counts from the
//! scheduled time, so a stall of the cluster or of the harness itself shows in the results.
//!
//! The load is split among generators that share nothing, each with one thread, so a request
//! never wakes another thread. One more thread draws the schedule for them, ahead of time. Each named sender has
//! generators of its own. See `journal/harness.md`.

use std::{
    collections::HashSet,
    net::Ipv4Addr,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use rand::Rng;
use tiercert_client::{Client, EndpointError, Error, Failure, Height, Options};
use tiercert_types::{Hash, Level, SUCCESS_CODE, Transaction, TransactionProof};
use tokio::{
    runtime::Runtime,
    sync::{Semaphore, mpsc},
    time::{sleep, timeout},
};

use super::{
    context::{Context, start_runtime},
    load_partition::LoadPartition,
    transfers::{Sender, parse_nonce},
};
use crate::{
    history::{
        Event, NO_ACCOUNT_REASON, OVERLOAD_REASON, Outcome, Refusal, TIMEOUT_REASON, UNREACHABLE_REASON,
    },
    plan::Plan,
    scenario::FaultKind,
    schedule::{Schedule, ScheduledTransaction},
    time::convert_to_us,
};

/// The number of validators that a sender's client knows, its entry validator included.
const ENDPOINT_COUNT: usize = 3;
/// The number of its own region if the scenario pauses validators. It then also knows one in each other region.
/// Other scenarios keep the short list, because a refused transaction is offered to every entry.
const EXTENDED_ENDPOINT_COUNT: usize = 8;
const FIRST_SENDER_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 1);
/// A generator gets its transactions in batches of this duration, up to [`MAX_QUEUED_BATCH_COUNT`] ahead.
const BATCH_US: i64 = 50_000;
const MAX_QUEUED_BATCH_COUNT: usize = 64;

/// The time after a transfer's expiry by which a ready node has executed any block that holds it.
const EXECUTION_MARGIN_US: i64 = 2_000_000;
/// A generator asks for at most this many nonces at once, so that a halt causes no flood of queries.
const MAX_RECOVERY_COUNT: usize = 16;
const RECOVERY_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// The `Retry-After` of a validator.
const RESEND_INTERVAL: Duration = Duration::from_secs(1);
/// While a result is pending, a sender checks at this interval whether its nodes are down.
const LIVENESS_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Some transactions of one generator, and the time before which it gets no others.
type Batch = (Vec<ScheduledTransaction>, i64);

pub(super) struct Load(Vec<(Arc<Generator>, Runtime)>);

struct Generator {
    context: Arc<Context>,
    /// For each entry validator, the client of its senders and the nodes that it uses, once it is needed.
    clients: Vec<OnceLock<(Client, Vec<u32>)>>,
    shared_client: Client,
    /// For a named sender, a client with its own source address. That reaches only the nodes on this machine.
    sender_client: Option<Client>,
    proven_blocks: Mutex<HashSet<(Height, Hash)>>,
    /// The measured transactions without an outcome, plus one until the last of them is dispatched.
    pending_count: AtomicUsize,
    recovery_permits: Semaphore,
}

impl Load {
    /// Sends this host's transactions that are scheduled from `first_time_us` on.
    pub fn start(context: &Arc<Context>, first_time_us: i64) -> anyhow::Result<Self> {
        let (partition, mut queues) = (LoadPartition::new(&context.plan, context.host), Vec::new());
        let generators = partition.list_senders().into_iter().map(|named_sender| {
            let (generator, runtime) =
                (Arc::new(Generator::new(context, named_sender)?), start_runtime("load")?);
            let (queue, batches) = mpsc::channel(MAX_QUEUED_BATCH_COUNT);
            queues.push(queue);
            runtime.spawn(generator.clone().dispatch_transactions(batches));
            Ok((generator, runtime))
        });
        let (generators, plan) = (generators.collect::<anyhow::Result<_>>()?, context.plan.clone());
        std::thread::Builder::new()
            .name("schedule".into())
            .spawn(move || distribute_schedule(&plan, &partition, &queues, first_time_us))?;
        Ok(Self(generators))
    }

    /// Whether every transaction of the measured window has an outcome.
    pub fn is_resolved(&self) -> bool {
        self.0.iter().all(|(generator, _)| generator.pending_count.load(Ordering::Acquire) == 0)
    }
}

/// Returns at the end of the schedule, or when a generator has stopped.
fn distribute_schedule(
    plan: &Plan,
    partition: &LoadPartition,
    queues: &[mpsc::Sender<Batch>],
    first_time_us: i64,
) {
    let mut schedule = Schedule::new(plan).filter(|scheduled| scheduled.time_us >= first_time_us).peekable();
    while let Some(end_us) = schedule.peek().map(|first| first.time_us + BATCH_US) {
        let mut batches = Vec::from_iter(queues.iter().map(|_| Vec::new()));
        while let Some(scheduled) = schedule.next_if(|scheduled| scheduled.time_us < end_us) {
            if let Some(index) = partition.find_generator(&scheduled) {
                batches[index].push(scheduled);
            }
        }
        if queues.iter().zip(batches).any(|(queue, batch)| queue.blocking_send((batch, end_us)).is_err()) {
            return;
        }
    }
}

impl Generator {
    fn new(context: &Arc<Context>, named_sender: Option<u16>) -> anyhow::Result<Self> {
        let plan = &context.plan;
        let request_timeout = Duration::from_millis(plan.scenario.deadline_ms);
        // Validators tell senders apart by their addresses, of which only the loopback network has spare ones.
        let options = Options { request_timeout, http2_prior_knowledge: true, ..Options::default() };
        let create_sender_client = |sender: u16| {
            let address = Ipv4Addr::from_bits(FIRST_SENDER_ADDRESS.to_bits() + u32::from(sender));
            context.create_client(Options { local_address: Some(address.into()), ..options.clone() })
        };
        Ok(Self {
            context: context.clone(),
            clients: plan.iter_validators().map(|_| OnceLock::new()).collect(),
            sender_client: named_sender.map(create_sender_client).transpose()?,
            shared_client: context.create_client(options)?,
            proven_blocks: Mutex::default(),
            pending_count: AtomicUsize::new(1),
            recovery_permits: Semaphore::new(MAX_RECOVERY_COUNT),
        })
    }

    fn get_client(&self, entry: u32) -> &(Client, Vec<u32>) {
        self.clients[entry as usize].get_or_init(|| {
            let plan = &self.context.plan;
            let is_extended = plan.scenario.faults.iter().any(|fault| fault.kind == FaultKind::Pause);
            let is_local = |validator: u32| {
                let node = plan.get_serving_node(validator);
                let address = &self.context.api_addresses[node as usize];
                address.contains("127.0.0.1:")
                    || (plan.get_placement(node).host == self.context.host && !address.contains('['))
            };
            let sender_client = self.sender_client.as_ref().filter(|_| is_local(entry));
            let is_reachable = |validator: &u32| sender_client.is_none() || is_local(*validator);
            let mut validators = select_region_endpoints(plan, entry, is_extended, is_reachable);
            validators.extend(self.iter_remote_entries(entry).filter(|_| is_extended).filter(is_reachable));
            let (mut seen, nodes) =
                (HashSet::new(), validators.into_iter().map(|validator| plan.get_serving_node(validator)));
            let nodes = Vec::from_iter(nodes.filter(|&node| seen.insert(node)));
            (self.context.select_endpoints(sender_client.unwrap_or(&self.shared_client), &nodes), nodes)
        })
    }

    /// Iterates over one validator of each other region than that of `entry`, nearest first.
    fn iter_remote_entries(&self, entry: u32) -> impl Iterator<Item = u32> {
        let plan = &self.context.plan;
        let regions =
            std::iter::once_with(move || plan.list_remote_regions(plan.get_placement(entry).region));
        regions.flatten().map(move |other| plan.find_neighbor(plan.regions[other][0], entry as usize))
    }

    /// Iterates over the entry validators that a sender of `entry` tries in turn: some of its region, then the remote ones.
    fn iter_failover_entries(&self, entry: u32) -> impl Iterator<Item = u32> {
        let neighbors = (0..3).map(move |step| self.context.plan.find_neighbor(entry, step));
        neighbors
            .chain(self.iter_remote_entries(entry))
            .map(|validator| self.context.replace_leaver(validator))
    }

    /// Repeats [`Self::iter_failover_entries`] without an end.
    fn cycle_failover_entries(&self, entry: u32) -> impl Iterator<Item = u32> {
        std::iter::repeat(entry).flat_map(|entry| self.iter_failover_entries(entry))
    }

    async fn dispatch_transactions(self: Arc<Self>, mut batches: mpsc::Receiver<Batch>) {
        let (end_us, mut is_measuring) = (convert_to_us(self.context.plan.scenario.duration_s), true);
        while let Some((batch, batch_end_us)) = batches.recv().await {
            for scheduled in batch {
                self.context.sleep_until(scheduled.time_us).await;
                let (generator, measured_count) = (self.clone(), usize::from(scheduled.time_us < end_us));
                self.pending_count.fetch_add(measured_count, Ordering::Relaxed);
                tokio::spawn(async move {
                    generator.clone().send_transaction(scheduled).await;
                    generator.pending_count.fetch_sub(measured_count, Ordering::Release);
                });
            }
            if batch_end_us >= end_us {
                self.pending_count.fetch_sub(std::mem::take(&mut is_measuring).into(), Ordering::Release);
            }
        }
        self.pending_count.fetch_sub(is_measuring.into(), Ordering::Release);
    }

    async fn send_transaction(self: Arc<Self>, scheduled: ScheduledTransaction) {
        let ScheduledTransaction { time_us, host, ordinal, entry, payload_bytes, duplicate, .. } = scheduled;
        let context = &self.context;
        let (sender, payload) =
            match context.accounts.as_ref().map(|accounts| accounts.sign_transfer(&context.genesis.chain_id))
            {
                None => (None, create_random_payload(host, ordinal, payload_bytes)),
                Some(Some((sender, payload))) => (Some(sender), payload),
                Some(None) => {
                    let reasons = vec![(entry, NO_ACCOUNT_REASON.into())];
                    let refusal =
                        Refusal { ordinal, is_duplicate: false, time_us, expires_us: time_us, reasons };
                    context.recorder.record(Event::Refusal(Box::new(refusal)));
                    return context.recorder.record(Event::Transaction(ordinal, Outcome::Refused));
                }
            };
        let expiry_us = context.origin_us + time_us + convert_to_us(context.plan.scenario.load.expiry_s);
        let transaction = Transaction { payload: payload.into(), expires_at_ms: expiry_us as u64 / 1000 };
        if let Some((other_entry, delay_us)) = duplicate {
            let (generator, transaction) = (self.clone(), transaction.clone());
            tokio::spawn(async move {
                generator.context.sleep_until(time_us + delay_us).await;
                let (outcome, ..) = generator
                    .resolve_outcome(&transaction, ordinal, other_entry, time_us + delay_us, true)
                    .await;
                generator.context.recorder.record(Event::Duplicate(ordinal, outcome));
            });
        }
        let (outcome, is_unseen, failover_count) =
            self.resolve_outcome(&transaction, ordinal, entry, time_us, false).await;
        context.recorder.record(Event::Transaction(ordinal, outcome));
        let code = match outcome {
            Outcome::Proven(_, height, _) if context.plan.scenario.application.is_some() => {
                self.await_result(&transaction, ordinal, entry, failover_count, time_us, height).await
            }
            _ => None,
        };
        match context.accounts.as_ref().zip(sender) {
            Some((accounts, sender)) if code == Some(SUCCESS_CODE) => accounts.release_sender(sender),
            Some((accounts, sender)) if is_unseen && duplicate.is_none() => {
                accounts.release_refused_sender(sender)
            }
            Some((_, sender)) => {
                let expiry_us = context.get_expiry_us(&transaction);
                tokio::spawn(self.clone().recover_account(sender, entry, expiry_us));
            }
            None => {}
        }
    }

    /// Returns an account to use once its transfer, whose outcome is unknown, can no longer change its nonce.
    async fn recover_account(self: Arc<Self>, sender: Sender, entry: u32, expiry_us: i64) {
        self.context.sleep_until(expiry_us + EXECUTION_MARGIN_US).await;
        let _permit = self.recovery_permits.acquire().await;
        let accounts = self.context.accounts.as_ref().expect("only a load of transfers has senders");
        let query = accounts.build_query(&sender);
        for validator in self.cycle_failover_entries(entry) {
            let (client, _) = self.get_client(validator);
            let response = client.query_application(&query).await.ok();
            if let Some(nonce) = response.and_then(|served| parse_nonce(&served.value)) {
                return accounts.restore_sender(sender, nonce);
            }
            sleep(RECOVERY_RETRY_INTERVAL).await;
        }
    }

    /// Records the verified result of a transaction in the block at `height`, and returns its code. It starts at the
    /// entry that served the proof, after `failover_count` others, and fails over as a submission does.
    async fn await_result(
        &self,
        transaction: &Transaction,
        ordinal: u64,
        entry: u32,
        failover_count: usize,
        time_us: i64,
        height: Height,
    ) -> Option<u32> {
        let (plan, id) = (&self.context.plan, transaction.compute_id());
        let region = plan.get_placement(entry).region;
        for validator in self.cycle_failover_entries(entry).skip(failover_count) {
            let (client, endpoints) = self.get_client(validator);
            let request_delay_us = plan.get_client_delay_us(region, validator);
            pay_delay(request_delay_us).await;
            let served = tokio::select! {
                result = client.wait_for_result(&id, height, Level::Full, self.get_time_left(time_us)) => result.ok()?,
                () = wait_until_down(client) => continue,
            };
            pay_delay(
                2 * plan.get_client_delay_us(region, endpoints[served.endpoint_index]) - request_delay_us,
            )
            .await;
            let code = served.value.result.code;
            self.context.recorder.record(Event::Executed(ordinal, self.measure_latency(time_us), code));
            return Some(code);
        }
        None
    }

    fn get_time_left(&self, scheduled_us: i64) -> Duration {
        self.context.get_duration_until(scheduled_us + self.context.plan.scenario.deadline_ms as i64 * 1000)
    }

    /// Returns the time since `scheduled_us` in units of 0.1 ms.
    fn measure_latency(&self, scheduled_us: i64) -> u32 {
        u32::try_from((self.context.get_time_us() - scheduled_us).max(0) / 100).unwrap_or(u32::MAX)
    }

    /// Also returns whether no node can hold the transaction, because each one answered with 429, and the number of
    /// entries that failed before a proof.
    async fn resolve_outcome(
        &self,
        transaction: &Transaction,
        ordinal: u64,
        entry: u32,
        time_us: i64,
        is_duplicate: bool,
    ) -> (Outcome, bool, usize) {
        let (context, time_left) = (&self.context, self.get_time_left(time_us));
        if time_left.is_zero() {
            return (Outcome::TimedOut, false, 0);
        }
        match timeout(time_left, self.submit_until_known(transaction, entry)).await {
            Ok(Ok((TransactionProof { index, finality, .. }, failover_count))) => {
                let (latency, height) = (self.measure_latency(time_us), finality.header.height);
                if self.proven_blocks.lock().insert((height, finality.block_hash)) {
                    context.recorder.record(Event::ProvenBlock(height, finality.block_hash));
                    context.add_final_transaction(height, transaction);
                }
                (Outcome::Proven(latency, height, index), false, failover_count)
            }
            Ok(Err(reasons)) => {
                let (time_us, expires_us) = (context.get_time_us(), context.get_expiry_us(transaction));
                let is_unseen = reasons.iter().all(|(_, reason)| reason == OVERLOAD_REASON);
                let refusal = Refusal { ordinal, is_duplicate, time_us, expires_us, reasons };
                context.recorder.record(Event::Refusal(Box::new(refusal)));
                (Outcome::Refused, is_unseen, 0)
            }
            Err(_) => (Outcome::TimedOut, false, 0),
        }
    }

    /// After a 504 the outcome is unknown, and no later refusal changes that. So a sender resends until it has a proof,
    /// as the API tells it to.
    async fn submit_until_known(
        &self,
        transaction: &Transaction,
        entry: u32,
    ) -> Result<(TransactionProof, usize), Vec<(u32, String)>> {
        match self.submit_with_failover(transaction, entry).await {
            Err(reasons) if reasons.iter().any(|(_, reason)| reason == TIMEOUT_REASON) => loop {
                sleep(RESEND_INTERVAL).await;
                if let Ok(proven) = self.submit_with_failover(transaction, entry).await {
                    return Ok(proven);
                }
            },
            result => result,
        }
    }

    /// Tries the client of `entry`. While every validator tried is down or catching up, it moves on to other
    /// validators of the region and then to the other regions, paying the link's delay each way. The error
    /// lists each validator that was tried, with its reason.
    async fn submit_with_failover(
        &self,
        transaction: &Transaction,
        entry: u32,
    ) -> Result<(TransactionProof, usize), Vec<(u32, String)>> {
        let plan = &self.context.plan;
        let region = plan.get_placement(entry).region;
        let mut reasons = Vec::new();
        for (failover_count, validator) in self.iter_failover_entries(entry).enumerate() {
            let (client, endpoints) = self.get_client(validator);
            let request_delay_us = plan.get_client_delay_us(region, validator);
            pay_delay(request_delay_us).await;
            let result = client.try_submit_and_wait(transaction, Level::Full).await;
            let responder = result.as_ref().map_or(validator, |served| endpoints[served.endpoint_index]);
            pay_delay(2 * plan.get_client_delay_us(region, responder) - request_delay_us).await;
            let errors = match result {
                Ok(served) => return Ok((served.value, failover_count)),
                Err(Error::Endpoints(errors)) => errors,
                Err(error) => unreachable!("the scenario limits the payload size: {error}"),
            };
            errors.iter().for_each(|error| self.context.record_invalid_response(error));
            reasons.extend(
                errors
                    .iter()
                    .map(|error| (endpoints[error.endpoint_index], get_reason(&error.failure).into())),
            );
            if !are_endpoints_down(&errors) {
                break;
            }
        }
        Err(reasons)
    }
}

/// Returns `entry`, and evenly spaced others of the reachable validators of its region.
fn select_region_endpoints(
    plan: &Plan,
    entry: u32,
    is_extended: bool,
    is_reachable: impl Fn(&u32) -> bool,
) -> Vec<u32> {
    let steps = 0..plan.regions[plan.get_placement(entry).region].len();
    let candidates = Vec::from_iter(steps.map(|step| plan.find_neighbor(entry, step)).filter(is_reachable));
    let count = if is_extended { EXTENDED_ENDPOINT_COUNT } else { ENDPOINT_COUNT }.min(candidates.len());
    (0..count).map(|index| candidates[index * candidates.len() / count]).collect()
}

/// Whether each endpoint gave no answer, or is catching up.
fn are_endpoints_down(errors: &[EndpointError]) -> bool {
    errors.iter().filter_map(|error| error.failure.get_code()).all(|code| code == "syncing")
}

async fn wait_until_down(client: &Client) {
    loop {
        sleep(LIVENESS_CHECK_INTERVAL).await;
        if let Err(Error::Endpoints(errors)) = client.get_latest_finality(Level::Full).await
            && are_endpoints_down(&errors)
        {
            return;
        }
    }
}

fn create_random_payload(host: usize, ordinal: u64, byte_count: usize) -> Vec<u8> {
    let mut payload = vec![0; byte_count];
    rand::rng().fill_bytes(&mut payload);
    payload[..16].copy_from_slice([host as u64, ordinal].map(u64::to_be_bytes).as_flattened());
    payload
}

async fn pay_delay(delay_us: i64) {
    if delay_us > 0 {
        sleep(Duration::from_micros(delay_us as u64)).await;
    }
}

pub(super) fn get_reason(failure: &Failure) -> &str {
    match failure {
        Failure::Timeout => TIMEOUT_REASON,
        Failure::Invalid(_) => "invalid_response",
        _ => failure.get_code().unwrap_or(UNREACHABLE_REASON),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Scenario;

    #[test]
    fn sender_that_reaches_only_one_host_has_several_endpoints() {
        let plan = Plan::new(Scenario::parse("validators = 240", &[]).unwrap(), Vec::new()).unwrap();
        assert_eq!(select_region_endpoints(&plan, 1, true, |_| true), [1, 11, 21, 31, 41, 51, 61, 71]);
        assert_eq!(select_region_endpoints(&plan, 1, false, |&validator| validator < 9), [1, 4, 7]);
    }
}
