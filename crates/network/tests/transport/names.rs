//! Host names, against a mock of the C library's `getaddrinfo` that never asks a name server.

use std::{
    ffi::{CStr, c_char, c_int},
    io::Write,
    net::{Ipv6Addr, TcpListener},
    sync::atomic::{AtomicUsize, Ordering},
    thread,
};

use libc::addrinfo;
use tiercert_network::Event;

use crate::fixture::{Cluster, get_id};

static BLOCKED_LOOKUP_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Replaces the function of the C library in this test binary. It maps each name to numeric addresses.
#[unsafe(no_mangle)]
unsafe extern "C" fn getaddrinfo(
    name: *const c_char,
    service: *const c_char,
    hints: *const addrinfo,
    output: *mut *mut addrinfo,
) -> c_int {
    type Function =
        unsafe extern "C" fn(*const c_char, *const c_char, *const addrinfo, *mut *mut addrinfo) -> c_int;
    // SAFETY: the standard library passes a terminated name, hints and a writable `output`, and the next
    // definition of the symbol has this signature. glibc's `freeaddrinfo` frees a joined list node by node.
    unsafe {
        let name = CStr::from_ptr(name);
        let addresses = match name.to_bytes() {
            b"ipv4.test" => vec![c"127.0.0.1"],
            b"ipv6.test" => vec![c"::1"],
            b"ipv4-last.test" => vec![c"::1", c"::1", c"::1", c"::1", c"127.0.0.1"],
            b"blocked.test" => {
                BLOCKED_LOOKUP_COUNT.fetch_add(1, Ordering::Relaxed);
                loop {
                    thread::park();
                }
            }
            _ => vec![name],
        };
        let original: Function = std::mem::transmute(libc::dlsym(libc::RTLD_NEXT, c"getaddrinfo".as_ptr()));
        let (hints, mut tail) = (addrinfo { ai_flags: libc::AI_NUMERICHOST, ..*hints }, output);
        for address in addresses {
            match original(address.as_ptr(), service, &hints, tail) {
                0 => tail = &raw mut (**tail).ai_next,
                status => return status,
            }
        }
        0
    }
}

fn set_host(cluster: &mut Cluster, index: u32, host: &str) {
    cluster.genesis.validators[index as usize].address =
        format!("{host}:{}", cluster.get_address(index).port());
}

fn has_ipv6() -> bool {
    let has_ipv6 = TcpListener::bind((Ipv6Addr::LOCALHOST, 0)).is_ok();
    if !has_ipv6 {
        // The test runner would hide the output of `eprintln!`.
        std::io::stderr().write_all(b"skipped: this host has no IPv6 loopback address\n").unwrap();
    }
    has_ipv6
}

#[tokio::test]
async fn lookups_that_never_return_block_no_other_and_are_reported_as_unreachable() {
    const BLOCKED_COUNT: u32 = 40;
    let mut cluster = Cluster::new(2 + BLOCKED_COUNT);
    set_host(&mut cluster, 1, "ipv4.test");
    (2..2 + BLOCKED_COUNT).for_each(|index| set_host(&mut cluster, index, "blocked.test"));
    (0..2).for_each(|index| cluster.start_node(index));
    (1..2 + BLOCKED_COUNT).rev().for_each(|to| cluster.send_control(0, to, "by name"));
    cluster.wait_for_messages(1, 1).await;
    cluster.run_until(|cluster| cluster.nodes[0].reachability.len() == BLOCKED_COUNT as usize).await;
    assert!(!cluster.nodes[0].reachability.contains(&Event::Unreachable(get_id(1))));
    assert_eq!(
        BLOCKED_LOOKUP_COUNT.load(Ordering::Relaxed),
        BLOCKED_COUNT as usize,
        "one lookup for each peer"
    );
}

#[tokio::test]
async fn a_name_with_only_an_ipv6_address_connects() {
    if !has_ipv6() {
        return;
    }
    let mut cluster = Cluster::new(2);
    set_host(&mut cluster, 1, "ipv6.test");
    cluster.start_node(0);
    cluster.start_node_with(1, |config| config.listen_address.set_ip(Ipv6Addr::LOCALHOST.into()));
    cluster.send_control(0, 1, "over IPv6");
    cluster.wait_for_messages(1, 1).await;
}

#[tokio::test]
async fn the_unspecified_ipv6_address_accepts_both_families() {
    for host in ["ipv4.test", "ipv6.test"].into_iter().take(if has_ipv6() { 2 } else { 1 }) {
        let mut cluster = Cluster::new(2);
        set_host(&mut cluster, 1, host);
        cluster.start_node(0);
        cluster.start_node_with(1, |config| config.listen_address.set_ip(Ipv6Addr::UNSPECIFIED.into()));
        cluster.send_control(0, 1, host);
        cluster.wait_for_messages(1, 1).await;
    }
}

#[tokio::test]
async fn many_addresses_of_one_family_do_not_hide_the_other() {
    let mut cluster = Cluster::new(2);
    set_host(&mut cluster, 1, "ipv4-last.test");
    (0..2).for_each(|index| cluster.start_node(index));
    cluster.send_control(0, 1, "over IPv4");
    cluster.wait_for_messages(1, 1).await;
}

#[tokio::test]
async fn an_ipv4_listener_whose_own_name_has_only_ipv6_addresses_logs_a_warning() {
    let (log, mut cluster) = (crate::diagnosis::Log::capture(), Cluster::new(2));
    set_host(&mut cluster, 0, "ipv4.test");
    set_host(&mut cluster, 1, "ipv6.test");
    (0..2).for_each(|index| cluster.start_node(index));
    cluster.run_until(|_| log.count_lines("has only IPv6 addresses") > 0).await;
    cluster.run_for(100).await;
    assert_eq!((log.count_lines("ipv6.test"), log.count_lines("ipv4.test")), (1, 0));
}
