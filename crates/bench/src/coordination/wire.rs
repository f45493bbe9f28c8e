//! Length-prefixed Borsh frames on a TCP connection between host 0 and another host.

use std::{
    io::{self, Read, Write},
    net::TcpStream,
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::net::sockopt;

/// It fits the largest scenario.
const MAX_FRAME_BYTES: u32 = 8 << 20;
/// A connection fails once the peer's kernel has not answered for this long.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(60);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);

pub(super) fn configure_stream(stream: &TcpStream) -> io::Result<()> {
    sockopt::set_socket_keepalive(stream, true)?;
    sockopt::set_tcp_keepidle(stream, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_keepintvl(stream, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_user_timeout(stream, CONNECTION_TIMEOUT.as_millis() as u32)?;
    stream.set_nodelay(true)
}

pub(super) fn write_frame(mut stream: &TcpStream, message: &impl BorshSerialize) -> io::Result<()> {
    stream.write_all(&borsh::to_vec(&borsh::to_vec(message)?)?)
}

pub(super) fn read_frame<T: BorshDeserialize>(mut stream: &TcpStream) -> io::Result<T> {
    let length = u32::deserialize_reader(&mut stream)?;
    if length > MAX_FRAME_BYTES {
        return Err(io::Error::other(format!(
            "a frame of {length} bytes exceeds the limit of {MAX_FRAME_BYTES}"
        )));
    }
    let mut bytes = vec![0; length as usize];
    stream.read_exact(&mut bytes)?;
    borsh::from_slice(&bytes)
}
