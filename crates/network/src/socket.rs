//! Creation of non-blocking TCP sockets with the transport's options.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
    os::fd::AsRawFd,
    sync::LazyLock,
    time::Duration,
};

use mio::net::{TcpListener, TcpStream};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

use crate::limits::Timeouts;

/// The most unsent bytes in the kernel, where a control message cannot overtake them.
const MAX_UNSENT_BYTES: u32 = 128 << 10;
/// The kernel holds back a new connection for this many seconds, until its first bytes arrive.
const DEFER_ACCEPT_S: libc::c_int = 10;

/// The receive window of a new connection follows its buffer. The default of 64 KiB costs a block's stripe one
/// or more extra round trips across regions.
const RECEIVE_BUFFER_BYTES: usize = 2 << 20;

/// Whether `net.core.rmem_max` allows that buffer. A smaller fixed one would be worse than the kernel's tuning.
static IS_RECEIVE_BUFFER_ALLOWED: LazyLock<bool> = LazyLock::new(|| {
    let probe = || {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        socket.recv_buffer_size()
    };
    probe().is_ok_and(|size| size >= RECEIVE_BUFFER_BYTES)
});

pub fn set_timeouts(socket: &Socket, timeouts: &Timeouts) -> io::Result<()> {
    socket.set_tcp_user_timeout(Some(timeouts.transfer))?;
    let keepalive = TcpKeepalive::new().with_time(timeouts.keepalive).with_interval(timeouts.acknowledgement);
    socket.set_tcp_keepalive(&keepalive)
}

/// Accepted sockets inherit these options from the listener.
fn create_socket(address: SocketAddr, timeouts: &Timeouts) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    // On a dialling socket, this keeps its ephemeral port from blocking another validator's listener.
    socket.set_reuse_address(true)?;
    socket.set_tcp_nodelay(true)?;
    set_timeouts(&socket, timeouts)?;
    socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    if *IS_RECEIVE_BUFFER_ALLOWED {
        socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
    }
    Ok(socket)
}

/// `[::]` stands for all addresses of both families, whatever `net.ipv6.bindv6only` is, and also without IPv6.
pub fn bind_listener(address: SocketAddr, timeouts: &Timeouts) -> io::Result<TcpListener> {
    let is_dual_stack = address.is_ipv6() && address.ip().is_unspecified();
    let socket = match create_socket(address, timeouts) {
        Err(error) if is_dual_stack && error.raw_os_error() == Some(libc::EAFNOSUPPORT) => {
            return bind_listener((Ipv4Addr::UNSPECIFIED, address.port()).into(), timeouts);
        }
        result => result?,
    };
    if is_dual_stack {
        socket.set_only_v6(false)?;
    }
    set_option(&socket, libc::IPPROTO_TCP, libc::TCP_DEFER_ACCEPT, DEFER_ACCEPT_S)?;
    socket.bind(&address.into())?;
    // The kernel lowers the backlog to `net.core.somaxconn`.
    socket.listen(i32::from(u16::MAX))?;
    Ok(TcpListener::from_std(socket.into()))
}

/// Dials from the host of `source`, if that is one address which can reach `address`.
/// The source port is left to `connect`, which reuses each port for every distinct destination.
pub fn start_connect(
    source: Option<SocketAddr>,
    address: SocketAddr,
    timeouts: &Timeouts,
) -> io::Result<TcpStream> {
    let socket = create_socket(address, timeouts)?;
    if let Some(mut source) = source
        && !source.ip().is_unspecified()
        && source.is_ipv4() == address.is_ipv4()
        && (address.ip().is_loopback() || !source.ip().is_loopback())
    {
        source.set_port(0);
        set_option(&socket, libc::IPPROTO_IP, libc::IP_BIND_ADDRESS_NO_PORT, 1)?;
        socket.bind(&source.into())?;
    }
    match socket.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
        _ => Ok(TcpStream::from_std(socket.into())),
    }
}

pub struct TcpState {
    pub round_trip: Duration,
    pub has_unacknowledged_data: bool,
    pub time_since_acknowledgement: Duration,
    /// The consecutive timeouts of the oldest unacknowledged segment.
    pub retransmission_count: u8,
    pub unacknowledged_segment_count: u32,
    /// Since the connection was opened.
    pub retransmitted_segment_count: u32,
}

pub fn read_tcp_state(stream: &TcpStream) -> Option<TcpState> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` holds only integers, the descriptor is open, and the pointer and length describe `info`.
    let (status, info) = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let pointer = (&raw mut info).cast();
        (libc::getsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, pointer, &mut length), info)
    };
    (status == 0).then(|| TcpState {
        round_trip: Duration::from_micros(info.tcpi_rtt.into()),
        has_unacknowledged_data: info.tcpi_unacked > 0,
        time_since_acknowledgement: Duration::from_millis(info.tcpi_last_ack_recv.into()),
        retransmission_count: info.tcpi_retransmits,
        unacknowledged_segment_count: info.tcpi_unacked,
        retransmitted_segment_count: info.tcpi_total_retrans,
    })
}

/// Returns the bytes that were written and are not yet acknowledged.
pub fn read_send_queue_bytes(stream: &TcpStream) -> Option<usize> {
    let mut byte_count: libc::c_int = 0;
    // SAFETY: the descriptor is open, and this request writes one `c_int`.
    let status = unsafe { libc::ioctl(stream.as_raw_fd(), libc::TIOCOUTQ, &raw mut byte_count) };
    (status == 0).then_some(byte_count as usize)
}

/// Makes the close a reset. Otherwise the kernel would deliver old messages when the peer returns.
pub fn discard_unsent_data(stream: &TcpStream) {
    if let Err(error) = SockRef::from(stream).set_linger(Some(Duration::ZERO)) {
        tracing::debug!(%error, "cannot set SO_LINGER");
    }
}

fn set_option(socket: &Socket, level: libc::c_int, name: libc::c_int, value: libc::c_int) -> io::Result<()> {
    let length = size_of_val(&value) as libc::socklen_t;
    // SAFETY: the descriptor is open, and the pointer and length describe `value`, which outlives the call.
    let status =
        unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, (&raw const value).cast(), length) };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

pub fn is_descriptor_exhaustion(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE))
}
