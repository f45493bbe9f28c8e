//! Changes of the peer set and of the settings.

use std::time::{Duration, Instant};

use tiercert_network::{EpochSettings, Event, Priority};
use tiercert_types::{Epoch, EpochInfo, Parameters};

use crate::{
    diagnosis::Log,
    fixture::{Cluster, MAX_MESSAGE_BYTES, get_id, reserve_port},
    relay::{start_node, wait_for_paths},
};

fn set_members(cluster: &mut Cluster, node_index: usize, indices: &[usize]) {
    let peers = cluster.list_peers();
    cluster.nodes[node_index]
        .network
        .set_peers(&Vec::from_iter(indices.iter().map(|&index| peers[index].clone())));
}

fn create_next_settings(cluster: &Cluster, modify: impl FnOnce(&mut Parameters)) -> EpochSettings {
    let mut info = EpochInfo { epoch: Epoch(1), ..EpochInfo::from(&cluster.genesis) };
    modify(&mut info.parameters);
    EpochSettings::new(&info, MAX_MESSAGE_BYTES)
}

#[tokio::test]
async fn a_peer_that_stays_keeps_its_connection_its_path_and_its_queued_messages() {
    let mut cluster = Cluster::new(4);
    (0..2).for_each(|index| start_node(&mut cluster, index));
    cluster.connect_nodes(0, 1).await;
    wait_for_paths(&mut cluster, 1).await;
    cluster.nodes[0].network.set_faults(&[], 100);
    cluster.send_control(0, 1, "as datagrams");
    cluster.nodes[0].network.send(get_id(1), "over TCP".into(), Priority::Stored);
    for members in [[3, 1, 0], [1, 0, 2]] {
        (0..2).for_each(|node_index| set_members(&mut cluster, node_index, &members));
    }
    cluster.wait_for_messages(1, 2).await;
    let statistics = cluster.get_statistics(1);
    assert_eq!((statistics.handshakes, statistics.datagram_messages_received), (1, 1));
}

#[tokio::test]
async fn a_removed_peer_is_closed_and_refused_until_it_is_listed_again() {
    let (log, mut cluster) = (Log::capture(), Cluster::start_all(2));
    cluster.connect_nodes(1, 0).await;
    cluster.send_control(1, 0, "pending at the removal");
    cluster.nodes[0].network.wait_for_work(Instant::now() + Duration::from_secs(5));
    set_members(&mut cluster, 0, &[0]);
    assert_eq!(cluster.get_statistics(0).connections, 0);
    cluster.run_until(|cluster| cluster.get_statistics(1).handshakes >= 2).await;
    cluster.send_control(1, 0, "refused");
    cluster.run_until(|cluster| cluster.get_statistics(1).handshakes >= 3).await;
    assert_eq!(cluster.nodes[1].reachability, [Event::Unreachable(get_id(0))]);
    assert_eq!(cluster.nodes[1].network.list_unreachable_peers(), [get_id(0)]);
    assert_eq!(cluster.get_statistics(0).handshakes, 1);

    set_members(&mut cluster, 0, &[0, 1]);
    cluster.run_until(|cluster| cluster.nodes[1].reachability[1..] == [Event::Reachable(get_id(0))]).await;
    cluster.send_control(1, 0, "admitted");
    cluster.wait_for_messages(0, 1).await;
    assert_eq!((cluster.get_payloads(0), log.count_lines("")), (vec!["admitted".into()], 0));
}

#[tokio::test]
async fn a_joiner_that_learns_of_the_set_late_gets_the_earlier_messages_without_a_second_dial() {
    let (log, mut cluster) = (Log::capture(), Cluster::new(2));
    start_node(&mut cluster, 0);
    let settings = cluster.create_config(1).settings;
    let members = std::mem::take(&mut cluster.genesis.validators);
    cluster.start_node_with(1, |config| (config.settings, config.use_datagrams) = (settings, true));
    cluster.genesis.validators = members;
    for payload in ["first", "second"] {
        cluster.send_control(0, 1, payload);
        cluster.run_for(300).await;
    }
    assert_eq!((cluster.nodes[1].messages.len(), cluster.get_statistics(1).connections), (0, 0));
    set_members(&mut cluster, 1, &[0, 1]);
    cluster.wait_for_messages(1, 2).await;
    assert_eq!(cluster.get_payloads(1), ["first", "second"]);
    wait_for_paths(&mut cluster, 1).await;
    assert_eq!((cluster.get_statistics(0).handshakes, log.count_lines("")), (1, 0));
    assert_eq!(cluster.nodes[0].reachability, []);
}

#[tokio::test]
async fn an_unlisted_connection_is_closed_once_it_has_sent_over_128_kib() {
    let mut cluster = Cluster::new(2);
    // Its timeout is longer than the test's.
    cluster.genesis.parameters.max_delay_ms = 10_000;
    (0..2).for_each(|index| cluster.start_node(index));
    set_members(&mut cluster, 1, &[]);
    cluster.send_control(0, 1, vec![0; 1 << 20]);
    cluster.run_until(|cluster| cluster.nodes[0].reachability == [Event::Unreachable(get_id(1))]).await;
    assert_eq!(cluster.get_statistics(1).buffered_bytes, 0);
}

#[tokio::test]
async fn a_new_peer_gets_nothing_that_was_queued_for_the_one_that_it_replaces() {
    let mut cluster = Cluster::new(4);
    [0, 1].into_iter().for_each(|index| start_node(&mut cluster, index));
    set_members(&mut cluster, 0, &[0, 1]);
    cluster.connect_nodes(0, 1).await;
    wait_for_paths(&mut cluster, 1).await;
    start_node(&mut cluster, 3);
    cluster.nodes[0].network.set_faults(&[], 100);
    cluster.send_control(0, 1, "as datagrams");
    cluster.nodes[0].network.send(get_id(1), "over TCP".into(), Priority::Stored);
    set_members(&mut cluster, 0, &[0, 3]);
    assert_eq!(cluster.get_statistics(0).buffered_bytes, 0);
    cluster.send_control(0, 3, "for validator 3");
    cluster.wait_for_messages(2, 1).await;
    cluster.run_for(100).await;
    assert_eq!((cluster.get_payloads(1).len(), cluster.get_payloads(2)), (0, vec!["for validator 3".into()]));
}

#[tokio::test]
async fn datagrams_arrive_after_only_the_sender_has_removed_and_added_the_receiver() {
    let mut cluster = Cluster::new(2);
    (0..2).for_each(|index| start_node(&mut cluster, index));
    for message_count in 1..=2 {
        cluster.connect_nodes(0, 1).await;
        wait_for_paths(&mut cluster, 1).await;
        cluster.send_control(0, 1, "message");
        cluster.wait_for_messages(1, message_count).await;
        set_members(&mut cluster, 0, &[0]);
        set_members(&mut cluster, 0, &[0, 1]);
        cluster.run_until(|cluster| cluster.count_connections() == [0, 0]).await;
    }
}

#[tokio::test]
async fn a_changed_address_is_dialled_while_the_old_connection_is_open() {
    for (moved, other) in [(0, 1), (1, 0)] {
        let (mut cluster, (_reservation, address)) = (Cluster::start_all(2), reserve_port());
        cluster.connect_nodes(other, moved).await;
        cluster.nodes[moved as usize].is_paused = true;
        cluster.genesis.validators[moved as usize].address = address.to_string();
        cluster.start_node_with(moved, |config| config.listen_address = address);
        set_members(&mut cluster, other, &[0, 1]);
        cluster.run_until(|cluster| cluster.get_statistics(2).connections == 1).await;
        cluster.send_control(other, moved, "to the new address");
        cluster.wait_for_messages(2, 1).await;
    }
}

#[tokio::test]
async fn a_peer_that_moves_to_another_region_gets_a_datagram_path() {
    let (log, mut cluster) = (Log::capture(), Cluster::new(2));
    cluster.genesis.validators[1].region = "even".into();
    (0..2).for_each(|index| start_node(&mut cluster, index));
    cluster.connect_nodes(0, 1).await;
    cluster.genesis.validators[1].region = "odd".into();
    for node_index in 0..2 {
        set_members(&mut cluster, node_index, &[0, 1]);
        cluster.send_control(0, 1, "during the change");
        cluster.wait_for_messages(1, node_index + 1).await;
    }
    wait_for_paths(&mut cluster, 1).await;
    assert_eq!(log.count_lines(""), 0);
}

#[tokio::test]
async fn parameters_are_compared_only_within_one_epoch() {
    let (log, mut cluster) = (Log::capture(), Cluster::start_all(2));
    cluster.connect_nodes(0, 1).await;
    let settings = create_next_settings(&cluster, |parameters| parameters.shard_size = 16);
    for node_index in 0..2 {
        cluster.nodes[node_index].network.set_settings(settings);
        cluster.run_for(100).await;
        assert_eq!((cluster.get_statistics(0).other_parameter_peers, log.count_lines("")), (vec![], 0));
    }
    let settings = create_next_settings(&cluster, |parameters| parameters.shard_size = 8);
    cluster.nodes[1].network.set_settings(settings);
    cluster.run_until(|cluster| cluster.get_statistics(0).other_parameter_peers == [get_id(1)]).await;
    assert_eq!(log.count_lines("shard_size is 8 there and 16 here"), 1);
}

#[tokio::test]
async fn queue_limits_and_timeouts_follow_the_settings() {
    let mut cluster = Cluster::new(3);
    cluster.genesis.parameters.max_delay_ms = 10_000;
    (0..2).for_each(|index| cluster.start_node_with(index, |config| config.max_message_bytes = 16 << 20));
    cluster.send_control(0, 1, "opens a connection whose idle timeout is longer than the test's timeout");
    cluster.wait_for_messages(1, 1).await;
    let mut settings = create_next_settings(&cluster, |parameters| parameters.max_delay_ms = 150);
    settings.usual_message_bytes = 8 << 20;
    cluster.nodes[0].network.set_settings(settings);
    (0..100)
        .for_each(|_| cluster.nodes[0].network.enqueue(get_id(2), vec![0; 100_000].into(), Priority::Bulk));
    assert_eq!(cluster.get_statistics(0).dropped_messages, 0);
    cluster.run_until(|cluster| cluster.count_connections() == [0, 0]).await;
}

#[tokio::test]
async fn a_connected_peer_answers_pings_only_while_it_is_available() {
    let mut cluster = Cluster::start_all(2);
    cluster.connect_nodes(0, 1).await;
    let is_answered = |cluster: &Cluster| cluster.nodes[0].network.is_responsive(get_id(1), Duration::ZERO);
    for is_available in [true, false, true] {
        cluster.nodes[1].network.set_availability(is_available);
        cluster.nodes[0].network.ping_peer(get_id(1));
        cluster.nodes[0].network.flush();
        match is_available {
            true => cluster.run_until(is_answered).await,
            false => {
                // A message on the same stream follows the ping, and the reply follows any pong.
                for (sender, recipient) in [(0, 1), (1, 0)] {
                    let message_count = cluster.get_payloads(recipient).len();
                    cluster.nodes[sender].network.send(
                        get_id(recipient as u32),
                        "after".into(),
                        Priority::Stored,
                    );
                    cluster.wait_for_messages(recipient, message_count + 1).await;
                }
                assert!(!is_answered(&cluster));
            }
        }
    }
}
