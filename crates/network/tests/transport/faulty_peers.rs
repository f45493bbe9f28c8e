//! Peers that send many small messages as datagrams.

use tiercert_network::Priority;

use crate::{
    fixture::get_id,
    relay::{Conditions, start_relayed},
};

/// Validator 1 floods, validator 2 uses TCP and validator 3 datagrams.
#[tokio::test]
async fn a_batch_of_many_messages_gets_one_turn_for_each() {
    let (mut cluster, _relay) = start_relayed(4, Conditions::default()).await;
    cluster.nodes[0].is_paused = true;
    (0..5000).for_each(|_| cluster.nodes[1].network.enqueue(get_id(0), "".into(), Priority::Control));
    (1..4).for_each(|node_index| cluster.send_control(node_index, 0, "vote"));
    cluster.run_for(500).await;
    cluster.nodes[0].is_paused = false;
    cluster.wait_for_messages(0, 5003).await;
    let last_index = cluster.nodes[0].messages.iter().rposition(|(from, _)| *from != get_id(1));
    assert!(last_index.is_some_and(|index| index < 20), "{last_index:?}");
}
