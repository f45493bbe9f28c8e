//! The accept loop: the connection limit, eviction, timeouts and shutdown.

use std::{
    collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap},
    io,
    net::IpAddr,
    pin::pin,
    sync::Arc,
    time::Duration,
};

use axum::{body::Body, http::Request};
use futures::future::join_all;
use hyper::{server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use socket2::SockRef;
use tiercert_types::ClientId;
use tiercert_types::{Level, Limits};
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::mpsc,
    task::{self, AbortHandle, JoinSet},
    time::{Instant, sleep, sleep_until},
};

use crate::{
    application::ApplicationHost,
    command::Command,
    connection::{Connection, SlotRequest, handle_request},
    descriptors::Descriptors,
    forwarded::{find_forwarded_address, is_trusted},
    http2::{BUFFER_BYTES, serve_http2},
    jobs::REQUEST_CLIENT,
    ledger::Ledger,
    routes::{LocalClient, build_router},
    state::ApiState,
    threads::ConnectionThreads,
};

const LISTEN_BACKLOG: i32 = 4096;
/// Connections above the limit that are accepted in order to be refused with 429.
const MAX_OVERFLOW_CONNECTIONS: usize = 32;
/// The requests of those connections that wait for one search of the accept loop.
const MAX_SLOT_REQUESTS: usize = 1024;
/// A client for which that search has failed gets no other within about this time.
const REFUSAL_DURATION: Duration = Duration::from_millis(100);
/// The delay before the next attempt while no connection can be accepted.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(20);
/// One search for idle connections closes up to this part of the limit, to amortize the search.
const EVICTION_BATCH_DIVISOR: usize = 64;
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);

/// Serves the API on `listener` until `shutdown` completes, then ends streams and waits with `syncing`.
///
/// Run it on a runtime other than the protocol's, with I/O and timers enabled. Fails only if `listener` is unusable.
pub async fn serve(
    (listener, descriptors): (std::net::TcpListener, Arc<Descriptors>),
    ledger: Arc<Ledger>,
    application: Option<Arc<ApplicationHost>>,
    commands: mpsc::Sender<Command>,
    limits: Limits,
    trusted_proxies: Vec<IpAddr>,
    shutdown: impl Future,
) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    SockRef::from(&listener).listen(LISTEN_BACKLOG)?;
    let listener = TcpListener::from_std(listener)?;
    let (slot_sender, slot_requests) = mpsc::channel(MAX_SLOT_REQUESTS);
    let api = Arc::new(ApiState::new(
        ledger,
        application,
        commands,
        limits,
        descriptors.compute_budget().client_count,
    ));
    let mut server = Server::new(api.clone(), trusted_proxies.into(), slot_sender);
    let run = async {
        tokio::select! {
            () = server.accept_connections(listener, &descriptors, slot_requests) => {}
            _ = shutdown => {}
        }
        api.ledger.begin_shutdown();
        let deadline = Instant::now() + SHUTDOWN_TIMEOUT;
        while api.requests.get_used() > 0 && Instant::now() < deadline {
            sleep(ACCEPT_RETRY_DELAY).await;
        }
    };
    tokio::select! {
        biased;
        _ = join_all(Level::ALL.map(|level| api.waits.relay_publications(level))) => {}
        () = run => {}
    }
    server.tasks.shutdown().await;
    Ok(())
}

/// The delay bounds the rate of searches for stalled connections.
async fn wait_for_exhaustion(api: &ApiState) {
    api.requests_exhausted.notified().await;
    sleep(ACCEPT_RETRY_DELAY).await;
}

struct Server {
    api: Arc<ApiState>,
    router: axum::Router,
    /// Like this machine itself, these addresses may name the client of a request.
    trusted_proxies: Arc<[IpAddr]>,
    /// One task for each open socket.
    tasks: JoinSet<()>,
    /// The connections that have not been told to close.
    connections: HashMap<task::Id, (Arc<Connection>, AbortHandle)>,
    threads: ConnectionThreads,
    slot_sender: mpsc::Sender<SlotRequest>,
    /// The clients for which a search since that time has found no slot.
    refused: (Instant, BTreeSet<ClientId>),
}

impl Server {
    fn new(
        api: Arc<ApiState>,
        trusted_proxies: Arc<[IpAddr]>,
        slot_sender: mpsc::Sender<SlotRequest>,
    ) -> Self {
        let (router, threads) = (build_router(api.clone()), ConnectionThreads::new(api.limits.max_threads));
        Self {
            api,
            router,
            trusted_proxies,
            tasks: JoinSet::new(),
            connections: HashMap::new(),
            threads,
            slot_sender,
            refused: (Instant::now(), BTreeSet::new()),
        }
    }

    /// Never returns. Sets no timer while there is no connection.
    async fn accept_connections(
        &mut self,
        listener: TcpListener,
        descriptors: &Descriptors,
        mut slot_requests: mpsc::Receiver<SlotRequest>,
    ) {
        let api = self.api.clone();
        let limits = &api.limits;
        let shortest_timeout_ms = limits.io_timeout_ms.min(limits.idle_timeout_ms);
        let sweep_interval = Duration::from_millis((shortest_timeout_ms / 4).clamp(10, 2500));
        let mut next_sweep = Instant::now();
        let mut exhaustion = pin!(wait_for_exhaustion(&api));
        loop {
            let socket_limit = self.api.connections.get_capacity().saturating_add(MAX_OVERFLOW_CONNECTIONS);
            let can_accept = self.tasks.len() < socket_limit;
            tokio::select! {
                accepted = listener.accept(), if can_accept => match accepted {
                    Ok((socket, _)) => self.add_connection(socket),
                    Err(error) => {
                        tracing::debug!(%error, "accepting an API connection failed");
                        self.evict_idle_connections();
                        sleep(ACCEPT_RETRY_DELAY).await;
                    }
                },
                Some(result) = self.tasks.join_next_with_id() => {
                    self.close_connection(result.map_or_else(|error| error.id(), |(id, ())| id));
                }
                Some(request) = slot_requests.recv() => {
                    let others = std::iter::from_fn(|| slot_requests.try_recv().ok()).take(MAX_SLOT_REQUESTS);
                    self.transfer_slots(Vec::from_iter(others.chain([request])));
                }
                () = sleep(ACCEPT_RETRY_DELAY), if !can_accept => self.evict_idle_connections(),
                () = descriptors.changed.notified() => self.set_connection_limit(descriptors.compute_budget().client_count),
                () = api.connection_memory.exhausted.notified() => {
                    // No socket is read meanwhile, and the streams that are reset release their memory.
                    self.evict_matching_connections(Connection::end_stalled_transfers);
                    sleep(ACCEPT_RETRY_DELAY).await;
                    self.evict_largest_connections();
                }
                () = &mut exhaustion => {
                    self.evict_matching_connections(Connection::end_stalled_transfers);
                    exhaustion.set(wait_for_exhaustion(&api));
                }
                () = sleep_until(next_sweep), if !self.connections.is_empty() => {
                    self.evict_matching_connections(Connection::apply_timeouts);
                    next_sweep = Instant::now() + sweep_interval;
                }
            }
        }
    }

    fn add_connection(&mut self, socket: TcpStream) {
        // Both options are optimizations, and a socket on which they fail is already closed.
        let _ = socket.set_nodelay(true);
        // Without it the kernel queues megabytes for a client that does not read.
        #[cfg(target_os = "linux")]
        let _ = SockRef::from(&socket).set_tcp_notsent_lowat(4 * BUFFER_BYTES as u32);
        let connection = Arc::new(Connection::new(self.api.clone(), self.slot_sender.clone()));
        if connection.reserve_slot().is_err() {
            self.evict_idle_connections();
        }
        let addresses = socket.peer_addr().ok().zip(socket.local_addr().ok());
        let local_client = addresses.and_then(|(peer, own)| LocalClient::from_addresses(peer.ip(), own.ip()));
        let (router, shared) = (self.router.clone(), connection.clone());
        let trusted_proxies = self.trusted_proxies.clone();
        let is_proxy = local_client.is_some()
            || addresses.is_some_and(|(peer, _)| is_trusted(peer.ip(), &trusted_proxies));
        let placement = self.threads.place_connection();
        let (runtime, socket) = (Handle::clone(&placement), socket.into_std());
        let task = async move {
            let (_placement, Ok(socket)) = (placement, socket.and_then(TcpStream::from_std)) else { return };
            let mut socket = shared.meter_socket(socket);
            let read_delay = socket.get_read_delay();
            let service = |mut request: Request<Body>| {
                request.extensions_mut().insert(read_delay.clone());
                if let Some(local_client) = local_client {
                    request.extensions_mut().insert(local_client);
                }
                let forwarded =
                    is_proxy.then(|| find_forwarded_address(request.headers(), &trusted_proxies)).flatten();
                let address = forwarded.or(addresses.map(|(peer, _)| peer.ip()));
                let client = address.map(ClientId::from).unwrap_or_default();
                request.extensions_mut().insert(client);
                let guard = shared.begin_request(&mut request, client);
                Box::pin(
                    REQUEST_CLIENT
                        .scope(client, handle_request(shared.clone(), guard, router.clone(), request)),
                )
            };
            let result = match socket.detect_http2().await {
                // The box keeps the task of an HTTP/1 connection small.
                Ok(true) => Box::pin(serve_http2(socket, &shared.ended_requests, service))
                    .await
                    .map_err(io::Error::other),
                Ok(false) => http1::Builder::new()
                    // Vectored writes keep each chunk, and the guard attached to it, until the socket has taken it.
                    .writev(true)
                    .max_buf_size(BUFFER_BYTES)
                    .serve_connection(
                        TokioIo::new(socket),
                        service_fn(|request| service(request.map(Body::new))),
                    )
                    .await
                    .map_err(io::Error::other),
                Err(error) => Err(error),
            };
            if let Err(error) = result {
                tracing::trace!(%error, "an API connection failed");
            }
        };
        let handle = self.tasks.spawn_on(task, &runtime);
        self.connections.insert(handle.id(), (connection, handle));
    }

    fn close_connection(&mut self, id: task::Id) {
        if let Some((connection, handle)) = self.connections.remove(&id) {
            connection.release_slot();
            handle.abort();
        }
    }

    fn evict_connections(&mut self, ids: impl IntoIterator<Item = task::Id>) {
        for id in ids {
            self.api.eviction_count.inc();
            self.close_connection(id);
        }
    }

    /// Closes the connections that a lower `limit` excludes, the idle ones first.
    fn set_connection_limit(&mut self, limit: usize) {
        if limit < self.api.connections.get_capacity() {
            let (now, excess_count) = (Instant::now(), self.connections.len().saturating_sub(limit));
            let connections = self.connections.iter();
            let (idle, busy): (Vec<_>, Vec<_>) =
                connections.partition(|(_, (connection, _))| connection.get_idleness(now).is_some());
            self.evict_connections(Vec::from_iter(
                idle.into_iter().chain(busy).take(excess_count).map(|(id, _)| *id),
            ));
        }
        self.api.connections.set_capacity(limit);
    }

    /// Closes the longest idle or stalled connections. Those that have served a request are kept while there are others.
    fn evict_idle_connections(&mut self) {
        let now = Instant::now();
        let connections = self.connections.iter();
        let mut candidates: Vec<_> = connections
            .filter_map(|(id, (connection, _))| Some((connection.get_idleness(now)?, *id)))
            .collect();
        candidates.sort_unstable_by_key(|(idleness, _)| *idleness);
        let Some(&(first, _)) = candidates.first() else { return };
        let batch_size = self.api.connections.get_capacity().div_ceil(EVICTION_BATCH_DIVISOR).max(1);
        let batch =
            candidates.into_iter().take_while(|(idleness, _)| idleness.has_served == first.has_served);
        self.evict_connections(batch.take(batch_size).map(|(_, id)| id));
    }

    /// Gives each of `requests` the slot of the latest request of the client with the most connections, if that then still
    /// has more than the requester.
    fn transfer_slots(&mut self, mut requests: Vec<SlotRequest>) {
        if self.refused.0.elapsed() > REFUSAL_DURATION {
            self.refused = (Instant::now(), BTreeSet::new());
        }
        requests.retain(|request| !self.refused.1.contains(&request.client));
        if requests.is_empty() {
            return;
        }
        let mut holders = BTreeMap::<_, BinaryHeap<_>>::new();
        for (id, (connection, _)) in &self.connections {
            if let Some((client, since)) = connection.get_holder() {
                holders.entry(client).or_default().push((since, *id));
            }
        }
        let Some((&heaviest, _)) = holders.iter().max_by_key(|(_, ids)| ids.len()) else { return };
        let mut victims = holders.remove(&heaviest).expect("the heaviest client is a holder");
        let mut counts = BTreeMap::from_iter(holders.iter().map(|(client, ids)| (*client, ids.len())));
        for request in requests {
            let count = counts.entry(request.client).or_default();
            // Another thread may take a free slot first.
            while request.connection.reserve_slot().is_err() {
                if request.client == heaviest || victims.len() <= *count + 2 {
                    self.refused.1.insert(request.client);
                    break;
                }
                self.evict_connections(victims.pop().map(|(_, id)| id));
            }
            *count += 1;
        }
    }

    /// Leaves a margin below `max_connection_bytes`, to amortize the search.
    fn evict_largest_connections(&mut self) {
        let connections = self.connections.iter();
        let mut sizes: BinaryHeap<_> =
            connections.map(|(id, (connection, _))| (connection.account.get_used_bytes(), *id)).collect();
        let mut used_bytes: usize = sizes.iter().map(|(byte_count, _)| byte_count).sum();
        let max_bytes = self.api.connection_memory.max_bytes;
        while used_bytes > max_bytes - max_bytes / EVICTION_BATCH_DIVISOR
            && let Some((byte_count, id)) = sizes.pop()
        {
            used_bytes -= byte_count;
            self.evict_connections([id]);
        }
    }

    fn evict_matching_connections(&mut self, predicate: fn(&Connection, Instant) -> bool) {
        let now = Instant::now();
        let matching = self.connections.iter().filter(|(_, (connection, _))| predicate(connection, now));
        self.evict_connections(matching.map(|(id, _)| *id).collect::<Vec<_>>());
    }
}
