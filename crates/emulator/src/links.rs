//! The emulated links, free of I/O and of the clock. A packet passes its source's uplink, the path between the two
//! regions, and its destination's downlink.

use std::{
    collections::HashMap,
    sync::OnceLock,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rand::{Rng, RngExt};

#[derive(Clone, Debug)]
pub struct Topology {
    /// The region of each node, as an index into `paths` and `node_mbit_s`.
    pub node_regions: Vec<usize>,
    /// By source region and destination region.
    pub paths: Vec<Vec<Path>>,
    /// By region, the rate of each node's link in each direction. Rates count whole IP packets.
    pub node_mbit_s: Vec<Option<f64>>,
    pub excess_policy: ExcessPolicy,
    pub mtu: u16,
    /// The kernel's name of a TCP congestion control algorithm.
    pub congestion_control: String,
}

/// What a link does with packets that arrive faster than its rate. Either kind holds at least two packets.
#[derive(Clone, Copy, Debug)]
pub enum ExcessPolicy {
    /// A drop-tail queue, which holds what the link sends in this time.
    Queue(Duration),
    /// A token bucket, which passes a packet at once or drops it.
    Policer { bucket_bytes: usize },
}

/// One direction between two regions, or within one.
#[derive(Clone, Copy, Debug, Default)]
pub struct Path {
    pub delay: Duration,
    /// The upper bound of a uniform extra delay that keeps the packets between two nodes in order.
    pub jitter: Duration,
    /// The upper bound of a uniform extra delay that does not keep them in order.
    pub reordering: Duration,
    pub loss_probability: f64,
    /// The mean number of consecutive packets between two nodes that are lost together. `None` is independent loss.
    pub loss_burst_length: Option<f64>,
    /// The rate that all packets on the path share.
    pub mbit_s: Option<f64>,
    /// Added to the delay of UDP packets.
    pub udp_delay: Duration,
    /// A larger UDP packet is dropped without an ICMP error.
    pub udp_mtu: Option<u16>,
}

/// What a packet enters next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Uplink,
    Path,
    Downlink,
    Destination,
}

/// What the links need to know about a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Transit {
    pub stage: Stage,
    pub source: usize,
    pub destination: usize,
    /// With the IP header.
    pub byte_count: usize,
    pub is_udp: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DropCause {
    /// `loss_probability` or `udp_mtu`.
    Loss,
    /// A full queue or an empty token bucket.
    Excess,
}

/// When a link with a rate is idle again. The time until then is its queue, or the deficit of its token bucket.
#[derive(Default)]
struct RateLimiter(Mutex<Option<Instant>>);

impl RateLimiter {
    /// Returns when a packet that arrives at `time` has passed.
    fn admit_packet(
        &self,
        topology: &Topology,
        mbit_s: Option<f64>,
        byte_count: usize,
        time: Instant,
    ) -> Result<Instant, DropCause> {
        let Some(mbit_s) = mbit_s else { return Ok(time) };
        let compute_duration = |byte_count: usize| Duration::from_secs_f64(byte_count as f64 * 8e-6 / mbit_s);
        let mut idle_time = self.0.lock();
        let end_time = time.max(idle_time.unwrap_or(time)) + compute_duration(byte_count);
        let (max_backlog, exit_time) = match topology.excess_policy {
            ExcessPolicy::Queue(duration) => (duration, end_time),
            ExcessPolicy::Policer { bucket_bytes } => (compute_duration(bucket_bytes), time),
        };
        if end_time - time > max_backlog.max(compute_duration(2 * usize::from(topology.mtu))) {
            return Err(DropCause::Excess);
        }
        *idle_time = Some(end_time);
        Ok(exit_time)
    }
}

/// The state of the packets from one node to another.
#[derive(Default)]
struct Flow {
    last_arrival_time: Option<Instant>,
    was_lost: bool,
}

impl Flow {
    /// Gilbert's two-state model, whose stationary loss rate is `loss_probability`.
    fn draw_loss(&mut self, path: &Path, random: &mut impl Rng) -> bool {
        let loss_rate = path.loss_probability;
        // Independent losses already come in runs of 1 / (1 - loss_rate) packets.
        let probability = match path.loss_burst_length.filter(|length| length * (1.0 - loss_rate) > 1.0) {
            None => loss_rate,
            Some(length) if self.was_lost => 1.0 - 1.0 / length,
            Some(length) => loss_rate / (length * (1.0 - loss_rate)),
        };
        self.was_lost = random.random_bool(probability);
        self.was_lost
    }
}

/// The state of all links. Threads can share it.
pub struct Links {
    /// In effect until the first scheduled change. `node_regions` and the number of regions must stay.
    pub topology: Topology,
    /// The topologies that replace it, by ascending start time.
    pub(crate) changes: OnceLock<Vec<(Instant, Topology)>>,
    uplinks: Vec<RateLimiter>,
    downlinks: Vec<RateLimiter>,
    path_limiters: Vec<Vec<RateLimiter>>,
    /// By source and destination.
    flows: Vec<Mutex<HashMap<usize, Flow>>>,
}

fn create_defaults<T: Default>(count: usize) -> Vec<T> {
    std::iter::repeat_with(T::default).take(count).collect()
}

impl Links {
    pub fn new(topology: Topology) -> Self {
        let node_count = topology.node_regions.len();
        Self {
            changes: OnceLock::new(),
            uplinks: create_defaults(node_count),
            downlinks: create_defaults(node_count),
            path_limiters: topology.paths.iter().map(|row| create_defaults(row.len())).collect(),
            flows: create_defaults(node_count),
            topology,
        }
    }

    /// Moves a packet that enters its stage at `time` to the next stage, and returns when it gets there. Each link
    /// must see packets in the order of their arrival, so the caller computes no stage ahead of its time.
    pub fn pass_stage(
        &self,
        transit: &mut Transit,
        time: Instant,
        random: &mut impl Rng,
    ) -> Result<Instant, DropCause> {
        let Transit { stage, source, destination, byte_count, is_udp } = *transit;
        let change = self.changes.get().and_then(|changes| changes.iter().rfind(|(start, _)| *start <= time));
        let topology = change.map_or(&self.topology, |(_, topology)| topology);
        let [from, to] = [source, destination].map(|node| topology.node_regions[node]);
        let path = &topology.paths[from][to];
        let (limiter, mbit_s);
        (transit.stage, limiter, mbit_s) = match stage {
            Stage::Uplink => (Stage::Path, &self.uplinks[source], topology.node_mbit_s[from]),
            Stage::Path => (Stage::Downlink, &self.path_limiters[from][to], path.mbit_s),
            Stage::Downlink => (Stage::Destination, &self.downlinks[destination], topology.node_mbit_s[to]),
            Stage::Destination => return Ok(time),
        };
        let exit_time = limiter.admit_packet(topology, mbit_s, byte_count, time)?;
        if stage != Stage::Path {
            return Ok(exit_time);
        }
        let mut flows = self.flows[source].lock();
        let flow = flows.entry(destination).or_default();
        let is_oversized = is_udp && path.udp_mtu.is_some_and(|mtu| byte_count > mtu.into());
        if is_oversized || flow.draw_loss(path, random) {
            return Err(DropCause::Loss);
        }
        let arrival_time = exit_time + path.delay + path.jitter.mul_f64(random.random());
        let arrival_time = arrival_time.max(flow.last_arrival_time.unwrap_or(time));
        flow.last_arrival_time = Some(arrival_time);
        Ok(arrival_time + path.reordering.mul_f64(random.random()) + path.udp_delay * is_udp.into())
    }
}
