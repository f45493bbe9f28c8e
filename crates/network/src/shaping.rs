//! Emulation of a wide-area network, and injected network faults. Development networks only.
//!
//! The shaper only computes times. A message waits in its send queue until its due time, and a queue is first
//! in, first out, so jitter never reorders it.

use std::{
    collections::{BTreeMap, HashSet},
    time::{Duration, Instant},
};

use tiercert_types::{PeerId, development::Shaping};

use crate::{Error, Priority};

/// Due times are rounded up to a multiple of this, so that the messages of one fan-out share wake-ups.
const RESOLUTION_US: u64 = 200;
const MAX_DELAY_MS: u64 = 3_600_000;
const MIN_MBIT_S: f64 = 0.001;
/// SYN, SYN-ACK, ClientHello, the server's flight, and the client's Finished with the first messages. A dial is
/// postponed by this many injected delays, so that it completes when it would on a real link.
pub const SETUP_FLIGHTS: u32 = 5;

pub struct Shaper {
    /// The one-way delay to each region.
    delays: BTreeMap<String, Duration>,
    jitter: Duration,
    bytes_per_second: Option<f64>,
    /// When the capped uplink has sent all control messages.
    control_sent_at: Instant,
    /// When the capped uplink has sent all messages.
    all_sent_at: Instant,
    blocked_peers: HashSet<PeerId>,
    fault_delay: Duration,
    origin: Instant,
}

impl Shaper {
    pub fn new(shaping: &Shaping) -> Result<Self, Error> {
        let delays = (shaping.region_delays_ms.iter())
            .map(|(region, &delay_ms)| Ok((region.clone(), convert_delay("region_delays_ms", delay_ms)?)));
        if let Some(mbit_s) = shaping.mbit_s.filter(|mbit_s| !(MIN_MBIT_S..).contains(mbit_s)) {
            return Err(Error::InvalidConfig(format!("mbit_s is {mbit_s}, expected at least {MIN_MBIT_S}")));
        }
        let now = Instant::now();
        Ok(Self {
            delays: delays.collect::<Result<_, Error>>()?,
            jitter: convert_delay("jitter_ms", shaping.jitter_ms)?,
            bytes_per_second: shaping.mbit_s.map(|mbit_s| mbit_s * 1e6 / 8.0),
            control_sent_at: now,
            all_sent_at: now,
            blocked_peers: HashSet::new(),
            fault_delay: Duration::ZERO,
            origin: now,
        })
    }

    pub fn set_faults(&mut self, blocked_peers: &[PeerId], delay_ms: u64) {
        self.blocked_peers = blocked_peers.iter().copied().collect();
        self.fault_delay = Duration::from_millis(delay_ms.min(MAX_DELAY_MS));
    }

    pub fn has_region_delays(&self) -> bool {
        self.delays.values().any(|delay| !delay.is_zero())
    }

    pub fn is_blocked(&self, peer: PeerId) -> bool {
        self.blocked_peers.contains(&peer)
    }

    pub fn get_region_delay(&self, region: &str) -> Duration {
        self.delays.get(region).copied().unwrap_or_default()
    }

    /// Charges `byte_count` to the uplink, and returns when the message's last byte has left it. A control
    /// message waits only for other control messages, and postpones the bulk messages sent after it.
    pub fn reserve_uplink(&mut self, byte_count: usize, priority: Priority, now: Instant) -> Instant {
        let Some(bytes_per_second) = self.bytes_per_second else { return now };
        let duration = Duration::from_secs_f64(byte_count as f64 / bytes_per_second);
        self.all_sent_at = self.all_sent_at.max(now) + duration;
        match priority {
            Priority::Bulk | Priority::Stored => self.all_sent_at,
            Priority::Control => {
                self.control_sent_at = self.control_sent_at.max(now) + duration;
                self.control_sent_at
            }
        }
    }

    /// Returns when a message that leaves the uplink at `departure` arrives in a region with `region_delay`.
    pub fn draw_due_time(&self, region_delay: Duration, departure: Instant, now: Instant) -> Instant {
        let mut due = departure + region_delay + self.fault_delay;
        if !self.jitter.is_zero() {
            due += self.jitter.mul_f64(rand::random());
        }
        if due <= now {
            return now;
        }
        let offset_us = (due - self.origin).as_micros() as u64 + 1;
        self.origin + Duration::from_micros(offset_us.next_multiple_of(RESOLUTION_US))
    }
}

fn convert_delay(key: &str, delay_ms: f64) -> Result<Duration, Error> {
    if !(0.0..=MAX_DELAY_MS as f64).contains(&delay_ms) {
        return Err(Error::InvalidConfig(format!(
            "{key} has the value {delay_ms}, expected 0 to {MAX_DELAY_MS}"
        )));
    }
    Ok(Duration::from_secs_f64(delay_ms / 1e3))
}
