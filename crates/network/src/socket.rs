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

/// Accepted sockets inherit these options from the listener.
fn create_socket(address: SocketAddr, timeouts: &Timeouts) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    // On a dialling socket, this keeps its ephemeral port from blocking another validator's listener.
    socket.set_reuse_address(true)?;
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_user_timeout(Some(timeouts.acknowledgement))?;
    // With a user timeout, the kernel closes the connection if one probe gets no answer within the interval.
    let keepalive = TcpKeepalive::new().with_time(timeouts.keepalive).with_interval(timeouts.acknowledgement);
    socket.set_tcp_keepalive(&keepalive)?;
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
    let seconds = DEFER_ACCEPT_S;
    // SAFETY: the descriptor is open, and the pointer and length describe `seconds`, which outlives the call.
    let status = unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_DEFER_ACCEPT,
            (&raw const seconds).cast(),
            size_of_val(&seconds) as libc::socklen_t,
        )
    };
    if status != 0 {
        return Err(io::Error::last_os_error());
    }
    socket.bind(&address.into())?;
    // The kernel lowers the backlog to `net.core.somaxconn`.
    socket.listen(i32::from(u16::MAX))?;
    Ok(TcpListener::from_std(socket.into()))
}

/// The source port is left to `connect`, which reuses each port for every distinct destination.
pub fn start_connect(address: SocketAddr, timeouts: &Timeouts) -> io::Result<TcpStream> {
    let socket = create_socket(address, timeouts)?;
    match socket.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
        _ => Ok(TcpStream::from_std(socket.into())),
    }
}

pub fn set_acknowledgement_timeout(stream: &TcpStream, timeout: Duration) -> io::Result<()> {
    SockRef::from(stream).set_tcp_user_timeout(Some(timeout))
}

pub fn is_descriptor_exhaustion(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE))
}
