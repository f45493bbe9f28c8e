//! Adds the delay of a link to the HTTP connections through which nodes follow the chain in another region.
//!
//! Neither the validators' injected delays nor the packet emulator cover those. So each such URL in a node's
//! configuration names a TCP proxy of the harness, which holds every byte back in both directions.

use std::{
    collections::{BTreeSet, HashMap},
    io,
    net::{Ipv4Addr, SocketAddr},
    time::Duration,
};

use anyhow::Context as _;
use tiercert_devnet::ClusterSpec;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    runtime::Runtime,
    sync::mpsc,
    time::{Instant, sleep, sleep_until},
};

use super::context::start_runtime;
use crate::plan::Plan;

/// A proxy listens on this address plus 65,536 times the index of its subnet, plus the index of its target. A host that
/// rejoins a run thus gets the addresses that its configurations name.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 64, 0, 0);
/// The subnets from there to the end of the loopback network.
const SUBNET_COUNT: usize = 192;
/// Their product is the most bytes in flight in one direction of a connection.
const MAX_CHUNK_BYTES: usize = 16 << 10;
const MAX_CHUNK_COUNT: usize = 512;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the number of ports that the proxies of one host need.
pub(super) fn count_proxy_ports(plan: &Plan) -> usize {
    let has_following_nodes = plan.get_node_count() > plan.scenario.validators;
    usize::from(has_following_nodes && plan.scenario.network.inject && plan.regions.len() > 1)
}

/// Starts the proxies for the nodes of `host` on `port`, and adds them to `spec`. Dropping the result stops them.
pub(super) fn start_link_proxies(
    plan: &Plan,
    host: usize,
    port: u16,
    api_addresses: &[String],
    spec: &mut ClusterSpec,
) -> anyhow::Result<Runtime> {
    let nodes = HashMap::<&str, u32>::from_iter(api_addresses.iter().map(String::as_str).zip(0..));
    let mut routes = BTreeSet::new();
    for node in plan.list_host_nodes(host) {
        let region = plan.get_placement(node).region;
        routes.extend(spec.iter_followed_urls(node).map(|url| (region, url.clone())));
    }
    let runtime = start_runtime("link proxies")?;
    for (region, url) in routes {
        let target = nodes[url.trim_start_matches("http://")];
        let delay = Duration::from_micros(plan.get_client_delay_us(region, target) as u64);
        if delay.is_zero() {
            continue;
        }
        let address = SocketAddr::from((compute_proxy_address(plan, host, region, target), port));
        let listener = (runtime.block_on(TcpListener::bind(address)))
            .with_context(|| format!("cannot bind {address} for the delay to node {target}"))?;
        runtime.spawn(accept_connections(listener, api_addresses[target as usize].clone(), delay));
        let region_name = plan.scenario.regions[region].name.clone();
        spec.proxy_urls.entry(region_name).or_default().insert(url, format!("http://{address}"));
    }
    Ok(runtime)
}

/// Each host of a hosts file has one region, and may share its machine and ports with others. So it gets its own subnet.
fn compute_proxy_address(plan: &Plan, host: usize, region: usize, target: u32) -> Ipv4Addr {
    let subnet_index = if plan.hosts.is_empty() { region } else { host } % SUBNET_COUNT;
    Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + ((subnet_index as u32) << 16) + target)
}

async fn accept_connections(listener: TcpListener, target_address: String, delay: Duration) {
    loop {
        match listener.accept().await {
            Ok((client, _)) => drop(tokio::spawn(relay_connection(client, target_address.clone(), delay))),
            Err(error) => {
                tracing::warn!("the proxy for {target_address} cannot accept a connection: {error}");
                sleep(ACCEPT_RETRY_INTERVAL).await;
            }
        }
    }
}

async fn relay_connection(client: TcpStream, target_address: String, delay: Duration) -> io::Result<()> {
    // The handshake takes a round trip, and so does a refusal.
    sleep(2 * delay).await;
    let server = TcpStream::connect(target_address).await?;
    client.set_nodelay(true).and(server.set_nodelay(true))?;
    let ((client_reader, client_writer), (server_reader, server_writer)) =
        (client.into_split(), server.into_split());
    tokio::join!(
        relay_bytes(client_reader, server_writer, delay),
        relay_bytes(server_reader, client_writer, delay)
    );
    Ok(())
}

/// Copies each chunk, and the end of the stream, `delay` after its arrival.
async fn relay_bytes(mut reader: OwnedReadHalf, mut writer: OwnedWriteHalf, delay: Duration) {
    let (sender, mut chunks) = mpsc::channel(MAX_CHUNK_COUNT);
    let read_chunks = async {
        let mut buffer = vec![0; MAX_CHUNK_BYTES];
        loop {
            let length = reader.read(&mut buffer).await.unwrap_or(0);
            let _ = sender.send((Instant::now() + delay, buffer[..length].to_vec())).await;
            if length == 0 {
                return std::future::pending().await;
            }
        }
    };
    let write_chunks = async {
        while let Some((due_time, chunk)) = chunks.recv().await {
            sleep_until(due_time).await;
            if chunk.is_empty() || writer.write_all(&chunk).await.is_err() {
                return;
            }
        }
    };
    tokio::select! {
        () = read_chunks => {}
        () = write_chunks => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{hosts::Host, scenario::Scenario};

    #[test]
    fn hosts_of_one_region_have_distinct_loopback_addresses() {
        let create_host = |region: &str| Host {
            address: "localhost".into(),
            region: region.into(),
            clients: true,
            base_port: 8000,
        };
        let scenario = Scenario::parse("validators = 4\nfollowers = 6", &[]).unwrap();
        let plan = Plan::new(scenario, ["a", "b", "c", "a"].map(create_host).into()).unwrap();
        let addresses = [0, 3, 999].map(|host| compute_proxy_address(&plan, host, 0, 2));
        assert!(addresses[0] != addresses[1] && addresses.iter().all(Ipv4Addr::is_loopback));
    }
}
