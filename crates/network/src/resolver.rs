//! Host name resolution. `getaddrinfo` blocks and cannot be cancelled, so each lookup has a thread of its own.

use std::{
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::mpsc,
    task::Waker,
    thread,
};

use tiercert_types::PeerId;

/// The most addresses of one name that are dialled.
const MAX_ADDRESSES: usize = 4;
const STACK_BYTES: usize = 512 << 10;
/// The most lookups beyond one for each peer. They are those of removed peers and of replaced addresses.
const MAX_OUTDATED_LOOKUPS: usize = 256;

pub struct Resolution {
    pub peer: PeerId,
    pub name: String,
    pub result: io::Result<Vec<SocketAddr>>,
}

/// The caller keeps at most one request outstanding for the present address of each peer.
pub struct Resolver {
    waker: Waker,
    sender: mpsc::Sender<Resolution>,
    resolutions: mpsc::Receiver<Resolution>,
    /// The threads, and the items in the channel.
    lookup_count: usize,
    max_lookup_count: usize,
}

impl Resolver {
    pub fn new(waker: Waker) -> Self {
        let (sender, resolutions) = mpsc::channel();
        Self { waker, sender, resolutions, lookup_count: 0, max_lookup_count: 0 }
    }

    pub fn set_peer_count(&mut self, peer_count: usize) {
        self.max_lookup_count = peer_count + MAX_OUTDATED_LOOKUPS;
    }

    pub fn request_addresses(&mut self, peer: PeerId, name: &str) -> io::Result<()> {
        if self.lookup_count >= self.max_lookup_count {
            return Err(io::Error::other(format!("{} earlier lookups have not returned", self.lookup_count)));
        }
        let (name, sender, waker) = (name.to_owned(), self.sender.clone(), self.waker.clone());
        let resolve_name = move || {
            let result = name.to_socket_addrs().map(select_addresses);
            // This fails only after the network was dropped.
            let _ = sender.send(Resolution { peer, name, result });
            waker.wake();
        };
        thread::Builder::new().name("resolver".into()).stack_size(STACK_BYTES).spawn(resolve_name)?;
        self.lookup_count += 1;
        Ok(())
    }

    pub fn take_resolution(&mut self) -> Option<Resolution> {
        let resolution = self.resolutions.try_recv().ok()?;
        self.lookup_count -= 1;
        Some(resolution)
    }
}

/// Takes addresses from both families in turn, because only one of them may be reachable.
fn select_addresses(addresses: impl Iterator<Item = SocketAddr>) -> Vec<SocketAddr> {
    let (ipv6, ipv4): (Vec<_>, Vec<_>) = addresses.partition(SocketAddr::is_ipv6);
    let alternating = (0..MAX_ADDRESSES).flat_map(|index| [ipv6.get(index), ipv4.get(index)]);
    alternating.flatten().copied().take(MAX_ADDRESSES).collect()
}
