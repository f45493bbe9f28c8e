//! The heap across changes of the peer set. This test has its own process, because it reads the allocator's counters.

#![cfg(target_env = "gnu")]

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "transport/fixture.rs"]
mod fixture;

use fixture::{Cluster, get_id};
use tiercert_network::Priority;
use tiercert_types::{Hash, PeerId};

fn get_heap_bytes() -> usize {
    // SAFETY: mallinfo2 takes no argument and only reads the allocator's counters.
    let counters = unsafe { libc::mallinfo2() };
    counters.uordblks + counters.hblkhd
}

#[tokio::test]
async fn thousands_of_changes_do_not_grow_the_heap() {
    let (mut cluster, mut initial_bytes) = (Cluster::new(10), 0);
    (0..2).for_each(|index| cluster.start_node_with(index, |config| config.use_datagrams = true));
    let mut peers = cluster.list_peers();
    for change_index in 0..6500 {
        if change_index == 500 {
            initial_bytes = get_heap_bytes();
        }
        peers[2..].iter_mut().for_each(|peer| peer.id = PeerId(Hash::compute(&[&peer.id.0.0])));
        let network = &mut cluster.nodes[0].network;
        network.set_peers(&peers[..1]);
        network.set_peers(&peers);
        network.set_faults(&[], 60_000);
        peers[2..].iter().for_each(|peer| network.send(peer.id, vec![0; 5000].into(), Priority::Bulk));
        network.set_faults(&[], 0);
        network.send(get_id(1), "opens a new connection".into(), Priority::Control);
        cluster.wait_for_messages(1, 1).await;
        cluster.nodes[1].messages.clear();
        cluster.nodes.iter_mut().for_each(|node| node.reachability.clear());
    }
    // On a busy machine the heap can rise once, by up to 250 KB. The limit is 67 bytes for each change.
    let growth_bytes = get_heap_bytes().saturating_sub(initial_bytes);
    assert!(growth_bytes < 400_000, "the heap grew by {growth_bytes} bytes");
}
