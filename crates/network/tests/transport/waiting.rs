//! The blocking wait, with which a validator drives its network.

use std::{
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    thread,
    time::{Duration, Instant},
};

use tiercert_network::Priority;

use crate::fixture::{Cluster, TEST_TIMEOUT, get_id};

#[test]
fn wait_ends_at_its_deadline_also_when_repeated() {
    let mut cluster = Cluster::start_all(1);
    let (node, deadline) = (&mut cluster.nodes[0], Instant::now() + Duration::from_millis(50));
    let mut wait_count = 0;
    while Instant::now() < deadline {
        node.network.wait_for_work(deadline);
        node.drain_events();
        wait_count += 1;
    }
    assert!(wait_count <= 3, "{wait_count} waits");
    // The timer for this deadline has already fired.
    node.network.wait_for_work(deadline);
}

#[test]
fn waker_ends_the_present_or_the_next_wait() {
    let mut cluster = Cluster::start_all(1);
    let (node, deadline) = (&mut cluster.nodes[0], Instant::now() + TEST_TIMEOUT);
    let waker = node.network.get_waker();
    waker.wake_by_ref();
    // After this pause, the request for an event collects the waker's readiness before the wait does.
    thread::sleep(Duration::from_millis(10));
    node.drain_events();
    node.network.wait_for_work(deadline);
    node.drain_events();
    thread::scope(|scope| {
        scope.spawn(|| {
            thread::sleep(Duration::from_millis(20));
            waker.wake();
        });
        node.network.wait_for_work(deadline);
    });
    assert!(Instant::now() < deadline);
}

#[test]
fn waits_alone_drive_a_dial_and_a_delayed_message() {
    let mut cluster = Cluster::new(2);
    cluster.start_node_with(0, |config| config.shaping.jitter_ms = 20.0);
    cluster.start_node(1);
    let [sender, receiver] = &mut cluster.nodes[..] else { unreachable!() };
    let (deadline, is_delivered) = (Instant::now() + TEST_TIMEOUT, AtomicBool::new(false));
    let waker = sender.network.get_waker();
    sender.network.send(get_id(1), "message".into(), Priority::Control);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_delivered.load(SeqCst) {
                sender.network.wait_for_work(deadline);
                sender.drain_events();
            }
        });
        while receiver.messages.is_empty() && Instant::now() < deadline {
            receiver.network.wait_for_work(deadline);
            receiver.drain_events();
        }
        is_delivered.store(true, SeqCst);
        waker.wake();
    });
    assert!(Instant::now() < deadline);
    assert_eq!(cluster.get_payloads(1), ["message"]);
}
