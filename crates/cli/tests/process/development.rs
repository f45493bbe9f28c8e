//! The development routes serve only the validator's own machine.

use std::{
    io::{Read, Write},
    net::{Ipv4Addr, SocketAddr, TcpStream},
};

use rustix::net::{AddressFamily, SocketType, bind, connect, socket};

use crate::support::TestCluster;

/// Returns the status of the response to a request from `source`.
fn send_from(source: Ipv4Addr, address: SocketAddr, route: &str, header: &str) -> u16 {
    let socket = socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
    bind(&socket, &SocketAddr::from((source, 0))).unwrap();
    connect(&socket, &address).unwrap();
    let (mut stream, mut response) = (TcpStream::from(socket), String::new());
    let head =
        format!("{route} HTTP/1.1\r\nhost: {address}\r\n{header}connection: close\r\ncontent-length: 2");
    stream.write_all(format!("{head}\r\n\r\n{{}}").as_bytes()).unwrap();
    stream.read_to_string(&mut response).unwrap();
    response.split(' ').nth(1).unwrap().parse().unwrap()
}

#[test]
fn development_routes_refuse_other_machines_and_proxies() {
    let cluster = TestCluster::start(4);
    let address = cluster.get_api_url(0).trim_start_matches("http://").parse().unwrap();
    // This source address stands for another machine.
    let (local, remote) = (Ipv4Addr::LOCALHOST, Ipv4Addr::new(127, 0, 0, 2));
    for route in
        ["PUT /v1/development/faults", "GET /v1/development/diagnostics", "DELETE /v1/development/maxima"]
    {
        assert_eq!(send_from(remote, address, route, ""), 403, "{route}");
        assert_eq!(send_from(local, address, route, "x-forwarded-for: 127.0.0.2\r\n"), 403, "{route}");
        assert_eq!(send_from(local, address, route, ""), 200, "{route}");
    }
    assert_eq!(send_from(remote, address, "GET /v1/status", ""), 200);
}
