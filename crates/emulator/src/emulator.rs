//! The devices, routes and threads of one emulated network.

use std::{
    fs, io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread::{self, JoinHandle},
    time::Instant,
};

use anyhow::{Context, anyhow, ensure};
use tun_rs::{DeviceBuilder, SyncDevice};

use crate::{
    address::{LOCAL_ADDRESS, MAX_NODE_COUNT, SOURCE_PREFIX_LENGTH, get_peer_address},
    forwarder::{Forwarder, Shared, Statistics},
    links::{Links, Topology},
    namespace::has_entered_namespace,
    netlink::Netlink,
};

const CORES_PER_THREAD: usize = 3;
const MAX_THREAD_COUNT: usize = 32;
/// The packets that may wait for a forwarder to read them. The kernel allows at most 32,767.
const DEVICE_QUEUE_LENGTH: u32 = 32_000;

/// Dropping it removes the network. A process has at most one at a time.
pub struct Emulator {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<io::Result<()>>>,
    /// The devices' drops at the last call of `take_statistics`.
    device_drop_count: u64,
}

impl Emulator {
    pub fn start(topology: Topology) -> anyhow::Result<Self> {
        let node_count = topology.node_regions.len();
        ensure!(has_entered_namespace(), "the emulator needs a call of `enter_namespace` first");
        ensure!(
            node_count <= MAX_NODE_COUNT,
            "cannot emulate {node_count} nodes: the limit is {MAX_NODE_COUNT}"
        );
        let core_count = thread::available_parallelism().map_or(1, usize::from);
        let thread_count = (core_count / CORES_PER_THREAD).min(node_count).clamp(2, MAX_THREAD_COUNT);
        let devices: io::Result<Vec<_>> = (0..thread_count).map(|_| create_device(topology.mtu)).collect();
        let devices = devices.context(
            "cannot create a TUN device: /dev/net/tun must exist and be writable (`modprobe tun`; in a container, \
             `--device /dev/net/tun`)",
        )?;
        configure_devices(&topology, &devices)?;
        let statistics = devices.iter().map(|_| Default::default()).collect();
        let shared =
            Shared { links: Links::new(topology), devices, statistics, is_stopped: AtomicBool::new(false) };
        let mut emulator = Self { shared: Arc::new(shared), threads: Vec::new(), device_drop_count: 0 };
        for index in 0..thread_count {
            let (shared, builder) =
                (emulator.shared.clone(), thread::Builder::new().name("forwarder".into()));
            emulator.threads.push(builder.spawn(move || Forwarder::run(shared, index))?);
        }
        Ok(emulator)
    }

    /// Replaces the paths and rates by those of each topology from its time on. Times must ascend, and only the
    /// first call has an effect.
    pub fn schedule_changes(&self, changes: Vec<(Instant, Topology)>) {
        self.shared.links.changes.get_or_init(|| changes);
    }

    /// Returns the statistics since the last call. Fails if a forwarder has failed.
    pub fn take_statistics(&mut self) -> anyhow::Result<Statistics> {
        if let Some(index) = self.threads.iter().position(JoinHandle::is_finished) {
            let result =
                self.threads.swap_remove(index).join().map_err(|_| anyhow!("a forwarder panicked"))?;
            result.context("a forwarder cannot read its TUN device")?;
        }
        let mut total = Statistics::default();
        for statistics in &self.shared.statistics {
            total.add_counts(&std::mem::take(&mut *statistics.lock()));
        }
        let drop_count = read_device_drop_count().context("cannot read /proc/net/dev")?;
        total.overrun_drop_count += drop_count.saturating_sub(self.device_drop_count);
        self.device_drop_count = drop_count;
        Ok(total)
    }
}

impl Drop for Emulator {
    fn drop(&mut self) {
        self.shared.is_stopped.store(true, Ordering::Relaxed);
        // `take_statistics` reports the failures that can affect a result.
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

fn create_device(mtu: u16) -> io::Result<SyncDevice> {
    let device = DeviceBuilder::new().ipv4(LOCAL_ADDRESS, 32, None).mtu(mtu).build_sync()?;
    device.set_nonblocking(true)?;
    Ok(device)
}

fn configure_devices(topology: &Topology, devices: &[SyncDevice]) -> anyhow::Result<()> {
    let (netlink, algorithm) = (Netlink::open()?, &topology.congestion_control);
    for device in devices {
        netlink
            .set_queue_length(device.if_index()?, DEVICE_QUEUE_LENGTH)
            .context("cannot set a queue length")?;
    }
    for (node, device) in (0..topology.node_regions.len()).zip(devices.iter().cycle()) {
        let prefix = (get_peer_address(node, 0), SOURCE_PREFIX_LENGTH);
        netlink.add_route(prefix, device.if_index()?, algorithm).with_context(|| {
            format!(
                "cannot add a route with the congestion control {algorithm:?}, which must be listed in the sysctl \
                 net.ipv4.tcp_available_congestion_control"
            )
        })?;
    }
    Ok(())
}

/// Returns the packets that the TUN devices dropped in either direction.
fn read_device_drop_count() -> io::Result<u64> {
    let text = fs::read_to_string("/proc/net/dev")?;
    let rows = text.lines().filter_map(|line| line.trim_start().strip_prefix("tun")?.split_once(':'));
    // Each direction has eight counters, of which the fourth counts drops.
    let counters = rows.flat_map(|(_, counters)| counters.split_whitespace().skip(3).step_by(8));
    Ok(counters.filter_map(|counter| counter.parse::<u64>().ok()).sum())
}
