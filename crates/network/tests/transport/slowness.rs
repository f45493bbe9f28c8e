//! Slow peers and intermittent traffic cause no further handshakes.

use tiercert_network::Priority;

use crate::fixture::{Cluster, get_id};

async fn assert_closed_window_is_not_reset() {
    let mut cluster = Cluster::start_all(2);
    cluster.connect_nodes(0, 1).await;
    cluster.nodes[1].is_paused = true;
    let mut message_count = 0;
    while cluster.get_statistics(0).buffered_bytes < 300_000 {
        cluster.nodes[0].network.send(get_id(1), vec![0; 50_000].into(), Priority::Bulk);
        message_count += 1;
        cluster.run_step().await;
    }
    cluster.run_for(5000).await;
    cluster.nodes[1].is_paused = false;
    cluster.wait_for_messages(1, message_count).await;
    assert_eq!(cluster.get_statistics(0).handshakes, 1);
}

async fn assert_reopened_connection_stays() {
    let mut cluster = Cluster::start_all(2);
    cluster.send_control(0, 1, "opens");
    cluster.wait_for_messages(1, 1).await;
    cluster.run_until(|cluster| cluster.count_connections() == [0, 0]).await;
    cluster.send_control(0, 1, "reopens");
    cluster.wait_for_messages(1, 2).await;
    cluster.run_for(4000).await;
    assert_eq!(cluster.count_connections(), [1, 1]);
}

/// These cases mostly wait, so they share one test thread.
#[tokio::test]
async fn neither_a_pause_nor_a_second_idle_period_closes_a_connection() {
    tokio::join!(assert_closed_window_is_not_reset(), assert_reopened_connection_stays());
}
