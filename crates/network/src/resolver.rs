//! Host name resolution. `getaddrinfo` blocks and cannot be cancelled, so each lookup has a thread of its own.

use std::{
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::mpsc,
    task::Waker,
    thread,
};

use tiercert_types::ValidatorIndex;

/// The most addresses of one name that are dialled.
const MAX_ADDRESSES: usize = 4;
const STACK_BYTES: usize = 512 << 10;

pub type Resolution = (ValidatorIndex, io::Result<Vec<SocketAddr>>);

/// The caller keeps at most one request per validator outstanding, which bounds the threads and the channel.
pub struct Resolver {
    waker: Waker,
    sender: mpsc::Sender<Resolution>,
    resolutions: mpsc::Receiver<Resolution>,
}

impl Resolver {
    pub fn new(waker: Waker) -> Self {
        let (sender, resolutions) = mpsc::channel();
        Self { waker, sender, resolutions }
    }

    pub fn request_addresses(&self, validator: ValidatorIndex, name: &str) -> io::Result<()> {
        let (name, sender, waker) = (name.to_owned(), self.sender.clone(), self.waker.clone());
        let resolve_name = move || {
            // This fails only after the network was dropped.
            let _ = sender.send((validator, name.to_socket_addrs().map(select_addresses)));
            waker.wake();
        };
        thread::Builder::new().name("resolver".into()).stack_size(STACK_BYTES).spawn(resolve_name).map(drop)
    }

    pub fn take_resolution(&self) -> Option<Resolution> {
        self.resolutions.try_recv().ok()
    }
}

/// Takes addresses from both families in turn, because only one of them may be reachable.
fn select_addresses(addresses: impl Iterator<Item = SocketAddr>) -> Vec<SocketAddr> {
    let (ipv6, ipv4): (Vec<_>, Vec<_>) = addresses.partition(SocketAddr::is_ipv6);
    let alternating = (0..MAX_ADDRESSES).flat_map(|index| [ipv6.get(index), ipv4.get(index)]);
    alternating.flatten().copied().take(MAX_ADDRESSES).collect()
}
