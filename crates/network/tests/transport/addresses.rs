//! Listeners on secondary addresses, and rosters with both address families.

use std::{
    io::Write,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener},
};

use crate::{fixture::Cluster, relay::wait_for_paths};

#[tokio::test]
async fn a_dial_comes_from_the_host_of_listen_address() {
    let (mut cluster, listener) = (Cluster::new(2), TcpListener::bind("127.0.0.1:0").unwrap());
    cluster.genesis.validators[1].address = listener.local_addr().unwrap().to_string();
    cluster.start_node_with(0, |config| config.listen_address = ([127, 0, 0, 7], 0).into());
    cluster.send_control(0, 1, "starts the dial");
    assert_eq!(listener.accept().unwrap().1.ip(), Ipv4Addr::new(127, 0, 0, 7));
}

/// `init` writes the wildcard address of the validator's own family.
#[tokio::test]
async fn listeners_of_different_families_get_a_path_whichever_side_dials() {
    if TcpListener::bind((Ipv6Addr::LOCALHOST, 0)).is_err() {
        // The test runner would hide the output of `eprintln!`.
        return std::io::stderr().write_all(b"skipped: this machine has no IPv6 loopback address\n").unwrap();
    }
    for (dialer, is_wildcard) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut cluster = Cluster::new(2);
        let address = SocketAddr::from((Ipv6Addr::LOCALHOST, cluster.get_address(1).port()));
        cluster.genesis.validators[1].address = address.to_string();
        for (index, mut address) in [(0, cluster.get_address(0)), (1, address)] {
            if is_wildcard {
                address.set_ip(if address.is_ipv4() {
                    Ipv4Addr::UNSPECIFIED.into()
                } else {
                    Ipv6Addr::UNSPECIFIED.into()
                });
            }
            cluster.start_node_with(index, |config| {
                (config.listen_address, config.use_datagrams) = (address, true)
            });
        }
        cluster.connect_nodes(dialer, 1 - dialer as u32).await;
        wait_for_paths(&mut cluster, 1).await;
    }
}
