//! The event loop and its state.
//!
//! Sockets are edge-triggered. A readiness event only sets flags and appends the socket to `ready`, which is
//! served round-robin, one message or one read at a time. A socket is read only on its turn and only when its
//! buffer holds no complete message, so a flooding peer gets one share and TCP pushes back on the rest.

mod accepting;
mod closing;
mod datagrams;
mod diagnosis;
mod dialing;
mod fan_out;
mod instances;
mod membership;
mod receiving;
mod sending;

use std::{
    collections::{BTreeSet, VecDeque},
    io,
    net::SocketAddr,
    os::fd::{AsRawFd, OwnedFd, RawFd},
    sync::Arc,
    task::{Wake, Waker},
    time::{Duration, Instant},
};

use foldhash::HashMap;
use mio::{
    Events, Interest, Poll, Token,
    net::{TcpListener, TcpStream},
    unix::SourceFd,
};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use slab::Slab;
use tiercert_types::PeerId;
use zeroize::Zeroizing;

use self::{
    diagnosis::{DialFailure, WarningLimiter},
    instances::Instance,
};
use crate::{
    Error, Event, NetworkConfig, NetworkStatistics, PeerInfo, PeerVersions, Priority,
    alpn::SupportedNames,
    control::{Control, Hello},
    datagram::{DatagramTransport, Messages},
    fan_out::FanOuts,
    limits::{Limits, Timeouts},
    peer_slot::PeerSlot,
    resolver::Resolver,
    send_queue::SendQueues,
    session::{MAX_READ_BYTES, Session},
    settings::ParameterValues,
    shaping::Shaper,
    socket,
    tls::TlsContext,
    udp::UdpSockets,
};

/// A key of `Engine::connections`, or one of the four constants below.
type SocketId = usize;
const LISTENER: SocketId = usize::MAX;
const TIMER: SocketId = usize::MAX - 1;
const WAKER: SocketId = usize::MAX - 2;
const DATAGRAMS: SocketId = usize::MAX - 3;

/// While there is work, new readiness is collected at this interval.
const POLL_INTERVAL: Duration = Duration::from_micros(200);
/// The same without work. It is longer, because the caller's next wait collects readiness anyway.
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// `poll_event` returns after this much work without an event.
const MAX_WORK_TIME: Duration = Duration::from_millis(1);
const MAX_MESSAGE_BYTES: usize = 1 << 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Connecting,
    Handshaking,
    /// Accepted from a key outside the peer set. It is neither read nor written, and opens if the key is added in time.
    Unlisted,
    Open,
    /// `close_notify` is sent or pending. The connection is read until the peer's arrives.
    Closing,
}

struct Connection {
    stream: TcpStream,
    /// `None` only while connecting.
    session: Option<Box<Session>>,
    stage: Stage,
    /// `None` until an accepted connection is authenticated.
    peer: Option<PeerSlot>,
    remote_address: SocketAddr,
    instance: Instance,
    is_dialed: bool,
    /// The control frames to send, of which only the latest of each kind matters.
    pending_controls: Vec<Control>,
    /// The last keep-open state sent to the peer, or `None` if it must be sent again.
    announced_keep_open: Option<bool>,
    /// The rest of the last batch that it carried.
    batch: Messages,
    has_carried_message: bool,
    /// Whether its peer is likely to be needed again: either side has kept it open, or it replaces an idle one.
    is_recurring: bool,
    is_readable: bool,
    has_hangup: bool,
    is_in_ready_queue: bool,
    /// The last read or write once open; before that, the start of the stage.
    active_at: Instant,
    /// The same without the traffic of its datagram path.
    stream_active_at: Instant,
    /// The last write of a large transfer.
    transfer_at: Option<Instant>,
    /// The oldest write, or progress after it, since the kernel was last seen without unacknowledged data.
    unconfirmed_since: Option<Instant>,
    /// When the receive buffer was last empty, or last yielded a message.
    drained_at: Instant,
    /// The kernel's count when the fan-out window last read it.
    retransmitted_segment_count: u32,
}

impl Connection {
    fn queue_control(&mut self, control: Control) {
        self.pending_controls
            .retain(|other| std::mem::discriminant(other) != std::mem::discriminant(&control));
        self.pending_controls.push(control);
    }
}

struct Peer {
    info: PeerInfo,
    /// The one-way delay that the shaper adds.
    injected_delay: Duration,
    /// Authenticated connections, oldest first. The newest open one that is not excluded is the primary, which sends.
    connections: Vec<SocketId>,
    /// Dialled connections that are not yet authenticated.
    attempts: Vec<SocketId>,
    /// Those of [`Self::get_dialed_address`].
    addresses: Vec<SocketAddr>,
    uses_fallback_address: bool,
    /// Whether no hello has followed the last dial.
    is_dial_unanswered: bool,
    /// That of its latest authenticated connection, or before any the IP address in `info`.
    last_address: Option<SocketAddr>,
    next_dial_at: Option<Instant>,
    last_dial_at: Option<Instant>,
    backoff: Duration,
    /// The number of dials in the present sequence of retries.
    retry_count: u32,
    is_persistent: bool,
    /// Whether a dial must show if, or which, process answers at its address.
    needs_probe: bool,
    is_unreachable: bool,
    /// The latest failure since its last hello.
    dial_failure: Option<DialFailure>,
    /// The process that last answered at its address.
    listed_instance_id: Option<u64>,
    /// The start of the outstanding lookup of its name.
    resolving_since: Option<Instant>,
    /// The number of the last ping, or 0.
    last_ping: u64,
    /// The time of the first [`Engine::ping_peer`] since its last pong.
    pinged_at: Option<Instant>,
    is_cross_region: bool,
    /// When a connection to it was last closed gracefully.
    closed_at: Option<Instant>,
    needs_write: bool,
}

impl Peer {
    fn get_dialed_address(&self) -> &str {
        self.info
            .fallback_address
            .as_ref()
            .filter(|_| self.uses_fallback_address)
            .unwrap_or(&self.info.address)
    }

    fn new(info: PeerInfo) -> Self {
        Self {
            last_address: info.address.parse().ok(),
            info,
            injected_delay: Duration::ZERO,
            connections: Vec::new(),
            attempts: Vec::new(),
            addresses: Vec::new(),
            uses_fallback_address: false,
            is_dial_unanswered: false,
            next_dial_at: None,
            last_dial_at: None,
            backoff: Duration::ZERO,
            retry_count: 0,
            is_persistent: false,
            needs_probe: false,
            is_unreachable: false,
            dial_failure: None,
            listed_instance_id: None,
            resolving_since: None,
            last_ping: 0,
            pinged_at: None,
            is_cross_region: false,
            closed_at: None,
            needs_write: false,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Release(PeerSlot),
    Dial(PeerSlot),
    ResumeAccepting,
    Sweep,
}

struct PollWaker(mio::Waker);

impl Wake for PollWaker {
    fn wake(self: Arc<Self>) {
        self.0.wake().expect("a write to an eventfd succeeds");
    }
}

pub struct Engine {
    id: PeerId,
    /// From the last peer set that listed this node.
    own_info: Option<PeerInfo>,
    limits: Limits,
    pub timeouts: Timeouts,
    hello: Hello,
    parameters: ParameterValues,
    warnings: WarningLimiter,
    tls: TlsContext,
    pub shaper: Shaper,
    /// Whether this node answers [`Engine::ping_peer`].
    pub is_available: bool,
    pub waker: Waker,
    /// Whether `waker` was used since the last wait. Any poll may collect its readiness, which is reported once.
    is_woken: bool,
    resolver: Resolver,
    poll: Poll,
    readiness_events: Events,
    polled_at: Instant,
    listener: TcpListener,
    listen_address: SocketAddr,
    is_listener_scheduled: bool,
    use_datagrams: bool,
    datagrams: Box<DatagramTransport>,
    /// Empty if datagrams are not in use.
    udp: UdpSockets,
    is_datagram_socket_scheduled: bool,
    is_udp_readable: bool,
    /// Accepted connections that are not yet authenticated, or are unlisted, oldest first.
    unauthenticated: VecDeque<SocketId>,
    /// How many of those one source address keeps while others wait.
    source_handshake_limit: usize,
    /// Unauthenticated connections get what the peers' connections leave of it.
    pub socket_limit: usize,
    connections: Slab<Connection>,
    peers: Slab<Peer>,
    slots: HashMap<PeerId, PeerSlot>,
    queues: SendQueues,
    /// The peers whose `needs_write` is set.
    peers_to_write: VecDeque<PeerSlot>,
    fan_outs: FanOuts,
    /// The peer whose turn is being served.
    fan_out_turn: Option<(PeerSlot, Priority)>,
    ready: VecDeque<SocketId>,
    events: VecDeque<Event>,
    timers: BTreeSet<(Instant, Timer)>,
    timer_descriptor: OwnedFd,
    timer_armed_for: Option<Instant>,
    /// The last such time that a poll has reported. That poll also reported all packets from before it.
    timer_fired_for: Option<Instant>,
    sweep_at: Option<Instant>,
    read_scratch: Vec<u8>,
    write_scratch: Vec<u8>,
    receive_buffer_bytes: usize,
    statistics: NetworkStatistics,
}

impl Engine {
    pub fn new(config: NetworkConfig) -> Result<Self, Error> {
        let NetworkConfig { listen_address, max_message_bytes, settings, .. } = config;
        if max_message_bytes > MAX_MESSAGE_BYTES {
            return Err(Error::InvalidConfig(format!(
                "max_message_bytes is {max_message_bytes}, expected at most {MAX_MESSAGE_BYTES}"
            )));
        }
        let limits = Limits::new(settings.usual_message_bytes, max_message_bytes);
        let timeouts = Timeouts::new(settings.max_delay_ms);
        let names = SupportedNames::new(config.chain_id, config.protocol_versions)?;
        let tls = TlsContext::new(names, &Zeroizing::new(config.transport_seed))?;
        let shaper = Shaper::new(&config.shaping)?;
        let mut listener = socket::bind_listener(listen_address, &timeouts)
            .map_err(|source| Error::Listen { address: listen_address, source })?;
        let timer_descriptor = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)
            .map_err(io::Error::from)?;
        let poll = Poll::new()?;
        poll.registry().register(&mut listener, Token(LISTENER), Interest::READABLE)?;
        poll.registry().register(
            &mut SourceFd(&timer_descriptor.as_raw_fd()),
            Token(TIMER),
            Interest::READABLE,
        )?;

        let waker = Waker::from(Arc::new(PollWaker(mio::Waker::new(poll.registry(), Token(WAKER))?)));

        let instance_id = rand::random();
        Ok(Self {
            id: tls.own_id,
            own_info: None,
            timeouts,
            hello: Hello { instance_id, max_protocol_version: tls.names.versions[0] },
            parameters: settings.parameters,
            use_datagrams: config.use_datagrams && !shaper.has_region_delays(),
            warnings: WarningLimiter::default(),
            tls,
            shaper,
            is_available: false,
            resolver: Resolver::new(waker.clone()),
            waker,
            is_woken: false,
            poll,
            readiness_events: Events::with_capacity(256),
            polled_at: Instant::now(),
            listen_address: listener.local_addr()?,
            listener,
            is_listener_scheduled: false,
            datagrams: Box::new(DatagramTransport::new(instance_id, limits, Instant::now())),
            udp: UdpSockets::default(),
            is_datagram_socket_scheduled: false,
            is_udp_readable: false,
            unauthenticated: VecDeque::new(),
            source_handshake_limit: accepting::compute_source_limit([]),
            socket_limit: usize::MAX,
            connections: Slab::new(),
            peers: Slab::new(),
            slots: HashMap::default(),
            queues: SendQueues::new(limits.lane_bytes),
            limits,
            peers_to_write: VecDeque::new(),
            fan_outs: FanOuts::new(Instant::now()),
            fan_out_turn: None,
            ready: VecDeque::new(),
            events: VecDeque::new(),
            timers: BTreeSet::new(),
            timer_descriptor,
            timer_armed_for: None,
            timer_fired_for: None,
            sweep_at: None,
            read_scratch: vec![0; MAX_READ_BYTES],
            write_scratch: Vec::new(),
            receive_buffer_bytes: 0,
            statistics: NetworkStatistics::default(),
        })
    }

    /// Returns a descriptor that becomes readable when `poll_sockets` has something to collect.
    pub fn get_descriptor(&self) -> RawFd {
        self.poll.as_raw_fd()
    }

    pub fn get_statistics(&self) -> NetworkStatistics {
        let buffered_bytes = (self.queues.get_byte_count() + self.receive_buffer_bytes) as u64;
        let mut statistics = NetworkStatistics {
            buffered_bytes,
            fallback_peers: self.list_ids(self.datagrams.iter_fallback_peers()),
            duplicate_key_peers: self.find_duplicate_keys(),
            other_parameter_peers: self.find_other_parameters(),
            ..self.statistics.clone()
        };
        self.datagrams.add_statistics(&mut statistics, Instant::now());
        statistics
    }

    fn iter_peers(&self) -> impl Iterator<Item = PeerSlot> {
        self.peers.iter().map(|(key, _)| PeerSlot(key))
    }

    /// Returns the distinct ids of `peers`, ascending.
    fn list_ids(&self, peers: impl Iterator<Item = PeerSlot>) -> Vec<PeerId> {
        Vec::from_iter(BTreeSet::from_iter(peers.map(|peer| self.peers[peer].info.id)))
    }

    pub fn list_unreachable_peers(&self) -> Vec<PeerId> {
        self.list_ids(self.iter_peers().filter(|&peer| self.peers[peer].is_unreachable))
    }

    pub fn get_peer_versions(&self, peer: PeerId) -> Option<PeerVersions> {
        let connection = &self.connections[self.find_primary(*self.slots.get(&peer)?)?];
        let negotiated = self.tls.get_version(&connection.session.as_ref()?.tls).ok()?;
        Some(PeerVersions { negotiated, latest: connection.instance.max_protocol_version? })
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        let start = Instant::now();
        let mut now = start;
        loop {
            let interval = if self.ready.is_empty() { IDLE_POLL_INTERVAL } else { POLL_INTERVAL };
            if now.saturating_duration_since(self.polled_at) >= interval {
                self.poll_sockets();
            }
            self.flush();
            if !self.events.is_empty() || now - start >= MAX_WORK_TIME {
                return self.events.pop_front();
            }
            match self.ready.pop_front()? {
                LISTENER => self.accept_connection(),
                WAKER => self.handle_resolutions(),
                DATAGRAMS => self.serve_datagrams(),
                id => self.serve_connection(id),
            }
            now = Instant::now();
        }
    }

    /// Moves all pending readiness from the kernel to `ready`.
    pub fn poll_sockets(&mut self) {
        self.collect_readiness(Some(Duration::ZERO));
    }

    /// Drives the network until it has an event, `waker` is used, or `deadline` has passed. So an acknowledgement, a
    /// part of a message or a handshake costs the caller no pass over its own state.
    pub fn wait_for_work(&mut self, deadline: Instant) {
        loop {
            let may_sleep =
                !self.is_woken && deadline > Instant::now() && self.prepare_to_sleep(Some(deadline));
            // A timeout of `epoll_wait` would start and cancel a kernel timer in each call.
            self.collect_readiness((!may_sleep).then_some(Duration::ZERO));
            if std::mem::take(&mut self.is_woken) || deadline <= self.polled_at {
                return;
            }
            if let Some(event) = self.poll_event() {
                return self.events.push_front(event);
            }
        }
    }

    fn collect_readiness(&mut self, mut timeout: Option<Duration>) {
        loop {
            match self.poll.poll(&mut self.readiness_events, timeout) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result.expect("epoll_wait on an open descriptor succeeds"),
            }
            (self.polled_at, timeout) = (Instant::now(), Some(Duration::ZERO));
            for event in &self.readiness_events {
                let id = event.token().0;
                let was_scheduled = match id {
                    TIMER => {
                        self.timer_fired_for = self.timer_armed_for;
                        true
                    }
                    WAKER => {
                        self.is_woken = true;
                        self.ready.contains(&WAKER)
                    }
                    DATAGRAMS => {
                        self.is_udp_readable = true;
                        std::mem::replace(&mut self.is_datagram_socket_scheduled, true)
                    }
                    LISTENER => std::mem::replace(&mut self.is_listener_scheduled, true),
                    _ => {
                        // A child process holds closed sockets, and their registrations, until its `exec`.
                        let Some(connection) = self.connections.get_mut(id) else { continue };
                        connection.has_hangup |= event.is_read_closed() || event.is_error();
                        connection.is_readable |= event.is_readable() || connection.has_hangup;
                        std::mem::replace(&mut connection.is_in_ready_queue, true)
                    }
                };
                if !was_scheduled {
                    self.ready.push_back(id);
                }
            }
            if self.readiness_events.iter().count() < self.readiness_events.capacity() {
                return;
            }
        }
    }

    /// Runs the expired timers, and writes to every peer that has something to write.
    pub fn flush(&mut self) {
        // Datagrams have the longest way.
        self.flush_datagrams();
        self.resume_fan_out();
        loop {
            if let Some(peer) = self.peers_to_write.pop_front() {
                self.peers[peer].needs_write = false;
                self.write_to_peer(peer);
                continue;
            }
            let now = Instant::now();
            if self.timers.first().is_none_or(|(time, _)| *time > now) {
                return;
            }
            match self.timers.pop_first().expect("the first timer has expired").1 {
                Timer::Release(peer) => self.schedule_write(peer),
                Timer::Dial(peer) => self.dial_peer(peer),
                Timer::ResumeAccepting => self.ready.push_back(LISTENER),
                Timer::Sweep => self.sweep_connections(),
            }
        }
    }

    /// Arms the timer descriptor, at the latest for `deadline`, and returns true, unless there is work left.
    pub fn prepare_to_sleep(&mut self, deadline: Option<Instant>) -> bool {
        if !(self.ready.is_empty() && self.events.is_empty() && self.peers_to_write.is_empty()) {
            return false;
        }
        let datagram_deadline =
            self.udp.get_retry_time().or_else(|| self.datagrams.get_deadline(Instant::now()));
        let deadlines = [
            self.timers.first().map(|&(time, _)| time),
            datagram_deadline,
            self.fan_outs.get_deadline(),
            deadline,
        ];
        if let Some(time) = deadlines.into_iter().flatten().min()
            && self.timer_armed_for.replace(time) != Some(time)
        {
            // A zero timeout would disarm the timer.
            let timeout = time.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
            let it_value = Timespec::try_from(timeout).expect("timeouts are far below i64::MAX seconds");
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            rustix::time::timerfd_settime(&self.timer_descriptor, TimerfdTimerFlags::empty(), &setting)
                .expect("timerfd_settime with a valid timeout succeeds");
        }
        true
    }

    /// Registers a dialled socket if `peer` is given, else an accepted one.
    fn add_connection(
        &mut self,
        mut stream: TcpStream,
        remote_address: SocketAddr,
        peer: Option<PeerSlot>,
    ) -> io::Result<SocketId> {
        let is_dialed = peer.is_some();
        let session = if is_dialed { None } else { Some(Box::new(Session::new(self.tls.create_server()?))) };
        let token = Token(self.connections.vacant_key());
        self.poll.registry().register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        let now = Instant::now();
        let id = self.connections.insert(Connection {
            stream,
            session,
            stage: if is_dialed { Stage::Connecting } else { Stage::Handshaking },
            peer,
            remote_address: SocketAddr::new(remote_address.ip().to_canonical(), remote_address.port()),
            instance: Instance::default(),
            is_dialed,
            pending_controls: vec![Control::Hello(self.hello), Control::Parameters(self.parameters)],
            announced_keep_open: Some(false),
            batch: Messages::default(),
            has_carried_message: false,
            is_recurring: false,
            is_readable: !is_dialed,
            has_hangup: false,
            is_in_ready_queue: false,
            active_at: now,
            stream_active_at: now,
            transfer_at: None,
            unconfirmed_since: None,
            drained_at: now,
            retransmitted_segment_count: 0,
        });
        self.schedule_timeout(id);
        Ok(id)
    }

    fn find_primary(&self, peer: PeerSlot) -> Option<SocketId> {
        let connections = &self.peers[peer].connections;
        connections.iter().copied().rfind(|&id| {
            let Connection { stage, instance, .. } = &self.connections[id];
            *stage == Stage::Open && !instance.is_excluded
        })
    }
}
