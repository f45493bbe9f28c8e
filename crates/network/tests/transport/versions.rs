//! Nodes with different lists of protocol versions.

use tiercert_network::{Event, PeerVersions};

use crate::{
    diagnosis::Log,
    fixture::{Cluster, get_id},
};

fn start_cluster(version_lists: &[&[u32]]) -> Cluster {
    let mut cluster = Cluster::new(version_lists.len() as u32);
    for (index, versions) in (0..).zip(version_lists) {
        cluster.start_node_with(index, |config| config.protocol_versions = versions.to_vec());
    }
    cluster
}

#[tokio::test]
async fn two_nodes_use_their_highest_common_version_whichever_dials() {
    let log = Log::capture();
    let cases: [([&[u32]; 2], u32); 4] =
        [([&[5], &[5, 6]], 5), ([&[5, 6], &[6, 5]], 6), ([&[5, 6], &[6, 7]], 6), ([&[5, 7], &[5, 6]], 5)];
    for (version_lists, negotiated) in cases {
        for (dialer, acceptor) in [(0, 1), (1, 0)] {
            let mut cluster = start_cluster(&version_lists);
            assert_eq!(cluster.nodes[0].network.get_peer_versions(get_id(1)), None);
            for (from, to) in [(dialer, acceptor), (acceptor, dialer)] {
                cluster.send_control(from, to as u32, "message");
                cluster.wait_for_messages(to, 1).await;
                let latest = *version_lists[from].iter().max().unwrap();
                let versions = cluster.nodes[to].network.get_peer_versions(get_id(from as u32));
                assert_eq!(versions, Some(PeerVersions { negotiated, latest }));
            }
        }
    }
    assert_eq!(log.count_lines(""), 0);
}

#[tokio::test]
async fn nodes_without_a_common_version_exchange_no_message_and_both_log_the_cause() {
    for (dialer, acceptor) in [(0, 1), (1, 0)] {
        let (log, mut cluster) = (Log::capture(), start_cluster(&[&[5], &[6, 7]]));
        cluster.send_control(dialer, acceptor, "message");
        cluster
            .run_until(|cluster| {
                (0..2).all(|index| cluster.get_statistics(index).other_version_handshakes == 1)
            })
            .await;
        assert_eq!(cluster.nodes[dialer].reachability, [Event::Unreachable(get_id(acceptor))]);
        assert!(cluster.nodes.iter().all(|node| node.messages.is_empty()));
        assert_eq!((log.count_lines("has peer protocol versions"), log.count_lines("")), (2, 2));
    }
}
