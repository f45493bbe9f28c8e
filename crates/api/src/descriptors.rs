//! Divides the file descriptors of the process.
//!
//! Invariant: the counts, the refused connections and the process's files fit into the limit together, so that no connection
//! takes the descriptor of a log segment. A limit below the reserve plus [`MIN_CLIENT_COUNT`] is the exception.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::SeqCst},
};

use rustix::process::{Resource, getrlimit};
use tokio::sync::Notify;

/// The reserve beside two for each peer. Of it, 32 are for refused connections, and 48 for files and event loops.
const BASE_COUNT: usize = 128;
/// The part of [`BASE_COUNT`] for the peer network.
const BASE_PEER_SOCKET_COUNT: usize = 16;
/// The part of [`BASE_COUNT`] for the node's own requests: a follower's forwards, or a validator's gateway.
const BASE_REQUEST_COUNT: usize = 32;
/// The connections that keep the status and the metrics reachable under any descriptor limit.
const MIN_CLIENT_COUNT: usize = 64;

/// Shared by all parts of the process that open sockets.
pub struct Descriptors {
    max_connections: usize,
    peer_count: AtomicUsize,
    pub(crate) changed: Notify,
}

impl Descriptors {
    pub fn new(max_connections: usize, peer_count: usize) -> Arc<Self> {
        Arc::new(Self { max_connections, peer_count: peer_count.into(), changed: Notify::new() })
    }

    /// Takes the number of nodes that the peer network admits. The server closes the connections that they displace.
    pub fn set_peer_count(&self, peer_count: usize) {
        self.peer_count.store(peer_count, SeqCst);
        self.changed.notify_one();
    }

    pub fn compute_budget(&self) -> DescriptorBudget {
        let limit = getrlimit(Resource::Nofile).current.and_then(|limit| limit.try_into().ok());
        DescriptorBudget::new(self.max_connections, limit.unwrap_or(usize::MAX), self.peer_count.load(SeqCst))
    }
}

/// The most sockets of each kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DescriptorBudget {
    pub client_count: usize,
    /// Unfinished handshakes included.
    pub peer_socket_count: usize,
    /// For the requests of peers to this node's API.
    pub gateway_count: usize,
    pub forward_count: usize,
}

impl DescriptorBudget {
    fn new(max_connections: usize, descriptor_limit: usize, peer_count: usize) -> Self {
        let available_count = descriptor_limit.saturating_sub(2 * peer_count + BASE_COUNT);
        let spare_count = available_count.saturating_sub(max_connections);
        Self {
            client_count: max_connections.min(available_count.max(MIN_CLIENT_COUNT)),
            peer_socket_count: 2 * peer_count + BASE_PEER_SOCKET_COUNT + spare_count / 4,
            gateway_count: BASE_REQUEST_COUNT + spare_count / 4,
            forward_count: BASE_REQUEST_COUNT + spare_count / 2,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connection_limit_leaves_descriptors_for_peers() {
        let count_clients = |limit, peer_count| DescriptorBudget::new(16_384, limit, peer_count).client_count;
        assert_eq!(count_clients(1136, 4), 1000);
        assert_eq!(count_clients(4096, 1000), 1968);
        assert_eq!(count_clients(1024, 1000), 64);
        assert_eq!(count_clients(usize::MAX, 4000), 16_384);
    }

    #[test]
    fn sockets_leave_descriptors_for_files_and_refusals() {
        for (limit, peer_count) in [(1024, 4), (1024, 150), (17_000, 100), (65_536, 4000)] {
            let DescriptorBudget { client_count, peer_socket_count, gateway_count, forward_count } =
                DescriptorBudget::new(16_384, limit, peer_count);
            let request_count = gateway_count + forward_count - BASE_REQUEST_COUNT;
            assert!(client_count + peer_socket_count + request_count + 80 <= limit);
        }
    }
}
