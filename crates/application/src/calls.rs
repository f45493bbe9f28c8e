//! The calls that clients cause on the query and snapshot connections.
//!
//! Invariant: none of them restarts the application. A failure ends only its own connection, which is opened again. If
//! the process has ended, the consensus and mempool connections show that.

use std::{
    collections::{BTreeMap, VecDeque},
    convert::Infallible,
    pin::pin,
    time::Duration,
};

use tiercert_types::ClientId;
use tokio::{
    sync::{
        mpsc::{self, error::TrySendError},
        oneshot,
    },
    time::{Instant, sleep, timeout},
};

use crate::{
    abci::{Address, Connection, ProtocolError, Request, Response},
    error::RequestError,
};

/// The calls that may wait for one connection.
pub(crate) const MAX_QUEUED_CALLS: usize = 256;
/// Bounds the rate at which a client's failing calls open connections.
const REOPEN_DELAY: Duration = Duration::from_millis(20);
/// How long an application that has raised an exception gets to answer the Flush request behind the call.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
/// A client can repeat a failing call at any rate.
const MIN_WARNING_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) struct Call {
    client: ClientId,
    request: Request,
    reply: oneshot::Sender<Result<Response, RequestError>>,
}

/// The response has the type of `request`.
pub(crate) async fn send_call(
    queue: &mpsc::Sender<Call>,
    client: ClientId,
    request: Request,
) -> Result<Response, RequestError> {
    let (reply, response) = oneshot::channel();
    queue.try_send(Call { client, request, reply }).map_err(|error| match error {
        TrySendError::Full(_) => RequestError::Overloaded,
        TrySendError::Closed(_) => RequestError::NotReady,
    })?;
    response.await.map_err(|_| RequestError::NotReady)?
}

/// Clients take turns, and the one with the most calls is refused first.
#[derive(Default)]
struct WaitingCalls {
    /// No queue is empty.
    by_client: BTreeMap<ClientId, VecDeque<Call>>,
    call_count: usize,
    last_client: ClientId,
}

impl WaitingCalls {
    fn add_call(&mut self, call: Call) {
        self.by_client.entry(call.client).or_default().push_back(call);
        self.call_count += 1;
        if self.call_count > MAX_QUEUED_CALLS {
            let heaviest =
                self.by_client.iter().max_by_key(|(_, calls)| calls.len()).map(|(&client, _)| client);
            let call = heaviest.and_then(|client| self.remove_call(client, VecDeque::pop_back));
            let _ = call.expect("a call waits").reply.send(Err(RequestError::Overloaded));
        }
    }

    fn take_next_call(&mut self) -> Option<Call> {
        let mut later_clients = self.by_client.keys().filter(|&&client| client > self.last_client);
        self.last_client = *later_clients.next().or(self.by_client.keys().next())?;
        self.remove_call(self.last_client, VecDeque::pop_front)
    }

    fn remove_call(
        &mut self,
        client: ClientId,
        pop: fn(&mut VecDeque<Call>) -> Option<Call>,
    ) -> Option<Call> {
        let calls = self.by_client.get_mut(&client)?;
        let call = pop(calls)?;
        if calls.is_empty() {
            self.by_client.remove(&client);
        }
        self.call_count -= 1;
        Some(call)
    }

    /// Adds the calls that arrive on `queue` until `work` completes.
    async fn collect_during<T>(
        &mut self,
        queue: &mut mpsc::Receiver<Call>,
        work: impl Future<Output = T>,
    ) -> T {
        let mut work = pin!(work);
        loop {
            tokio::select! {
                output = &mut work => return output,
                Some(call) = queue.recv() => self.add_call(call),
            }
        }
    }
}

/// `name` is for the log.
pub(crate) async fn serve_calls(
    name: &str,
    address: &Address,
    connection: &mut Connection,
    mut queue: mpsc::Receiver<Call>,
) -> Infallible {
    let (mut waiting, mut next_warning_time) = (WaitingCalls::default(), Instant::now());
    loop {
        let Err(cause) = forward_calls(connection, &mut queue, &mut waiting).await;
        let reopen_connection = async {
            loop {
                sleep(REOPEN_DELAY).await;
                if let Ok(connection) = Connection::open(address).await {
                    return connection;
                }
            }
        };
        *connection = waiting.collect_during(&mut queue, reopen_connection).await;
        if Instant::now() >= next_warning_time {
            tracing::warn!("the application's {name} connection has failed, and is open again: {cause}");
            next_warning_time = Instant::now() + MIN_WARNING_INTERVAL;
        }
    }
}

async fn forward_calls(
    connection: &mut Connection,
    queue: &mut mpsc::Receiver<Call>,
    waiting: &mut WaitingCalls,
) -> Result<Infallible, ProtocolError> {
    loop {
        let Some(Call { request, reply, .. }) = waiting.take_next_call() else {
            tokio::select! {
                Some(call) = queue.recv() => waiting.add_call(call),
                cause = connection.wait_for_failure() => return Err(cause),
            }
            continue;
        };
        if reply.is_closed() {
            continue;
        }
        let response = match waiting.collect_during(queue, connection.send_request(request.clone())).await {
            // Some applications exit when a connection closes, so one that still works is kept.
            Err(exception @ ProtocolError::Exception(_)) => {
                tracing::debug!("{exception}");
                drop(reply);
                let flush = timeout(FLUSH_TIMEOUT, connection.read_flush_response());
                match waiting.collect_during(queue, flush).await {
                    Ok(Ok(())) => continue,
                    _ => return Err(exception),
                }
            }
            result => result?,
        };
        match (request, &response) {
            (Request::Query(_), Response::Query(_))
            | (Request::ListSnapshots(_), Response::ListSnapshots(_))
            | (Request::LoadSnapshotChunk(_), Response::LoadSnapshotChunk(_)) => {
                drop(reply.send(Ok(response)))
            }
            _ => return Err(ProtocolError::UnexpectedResponse),
        }
    }
}
