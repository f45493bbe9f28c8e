//! The emulated links. A packet passes its source's uplink, the path between the two regions, and its
//! destination's downlink.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

#[derive(Clone, Debug)]
pub struct Topology {
    /// The region of each node, as an index into `paths`.
    pub node_regions: Vec<usize>,
    /// By source region and destination region.
    pub paths: Vec<Vec<Path>>,
    /// The rate of each node's link, in each direction. Rates count whole IP packets.
    pub node_mbit_s: Option<f64>,
    /// The queue of a link with a rate holds what the link sends in this time, and at least two packets.
    pub queue_duration: Duration,
    pub mtu: u16,
    /// The kernel's name of a TCP congestion control algorithm.
    pub congestion_control: String,
}

/// One direction between two regions, or within one.
#[derive(Clone, Copy, Debug, Default)]
pub struct Path {
    pub delay: Duration,
    /// The upper bound of a uniform extra delay. The packets between two nodes stay in order.
    pub jitter: Duration,
    pub loss_probability: f64,
    /// The rate that all packets on the path share.
    pub mbit_s: Option<f64>,
}

/// A link with a rate, behind a drop-tail queue. The queue is implicit: it is the time until the link is idle.
pub(crate) struct RateLimiter {
    seconds_per_byte: f64,
    max_backlog: Duration,
    idle_time: Mutex<Instant>,
}

impl RateLimiter {
    fn new(mbit_s: f64, topology: &Topology) -> Self {
        let seconds_per_byte = 8e-6 / mbit_s;
        let min_backlog = Duration::from_secs_f64(2.0 * f64::from(topology.mtu) * seconds_per_byte);
        let max_backlog = topology.queue_duration.max(min_backlog);
        Self { seconds_per_byte, max_backlog, idle_time: Mutex::new(Instant::now()) }
    }

    /// Returns when a packet that arrives at `time` has been sent, or `None` if the queue is full.
    pub fn enqueue_packet(&self, time: Instant, byte_count: usize) -> Option<Instant> {
        let mut idle_time = self.idle_time.lock();
        let end_time =
            time.max(*idle_time) + Duration::from_secs_f64(byte_count as f64 * self.seconds_per_byte);
        (end_time - time <= self.max_backlog).then(|| {
            *idle_time = end_time;
            end_time
        })
    }
}

/// The state of all links, which the forwarder threads share.
pub(crate) struct Links {
    pub topology: Topology,
    /// Both are empty if the nodes' links have no rate.
    pub uplinks: Vec<RateLimiter>,
    pub downlinks: Vec<RateLimiter>,
    path_limiters: Vec<Vec<Option<RateLimiter>>>,
}

impl Links {
    pub fn new(topology: Topology) -> Self {
        let create_limiter = |mbit_s: Option<f64>| Some(RateLimiter::new(mbit_s?, &topology));
        let create_node_limiters =
            || topology.node_regions.iter().filter_map(|_| create_limiter(topology.node_mbit_s)).collect();
        let rows = topology.paths.iter();
        let path_limiters =
            rows.map(|row| row.iter().map(|path| create_limiter(path.mbit_s)).collect()).collect();
        Self { uplinks: create_node_limiters(), downlinks: create_node_limiters(), path_limiters, topology }
    }

    /// Returns the path between two nodes.
    pub fn get_path(&self, source: usize, destination: usize) -> (&Path, Option<&RateLimiter>) {
        let [from, to] = [source, destination].map(|node| self.topology.node_regions[node]);
        (&self.topology.paths[from][to], self.path_limiters[from][to].as_ref())
    }
}
