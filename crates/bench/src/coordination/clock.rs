//! The clock of host 0, as this host estimates it from a UDP exchange of timestamps.
//!
//! A sample's error is at most half its round trip, plus the drift since it was taken. The sample with the least
//! such bound sets the offset. It therefore follows drift, and ignores the slow exchanges of a saturated host.

use std::{
    net::SocketAddr,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering},
    },
    thread,
    time::{Duration, Instant, SystemTime},
};

use parking_lot::Mutex;

use super::control::{Channel, TimeMessage};

const REQUEST_INTERVAL: Duration = Duration::from_millis(50);
/// The assumed bound on the drift between two clocks, in microseconds a second.
const MAX_DRIFT_PPM: f64 = 50.0;
/// The number of samples that a host takes before it loads itself with validators.
const INITIAL_SAMPLE_COUNT: usize = 8;
const INITIAL_SAMPLE_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Sample {
    pub round_trip_us: i64,
    pub offset_us: i64,
    time: Instant,
}

impl Sample {
    /// Returns `newer` if it is more exact than this sample is by now. Otherwise it moves this sample's offset
    /// just into the range that `newer` proves, which changes it only after a step of a clock, and
    /// counts that change as further error.
    fn combine_with(self, newer: Self) -> Self {
        let drift_us = ((newer.time - self.time).as_secs_f64() * MAX_DRIFT_PPM) as i64;
        let error_us = newer.round_trip_us / 2;
        let offset_us = self
            .offset_us
            .clamp(newer.offset_us.saturating_sub(error_us), newer.offset_us.saturating_add(error_us));
        if error_us <= self.round_trip_us / 2 + drift_us {
            newer
        } else {
            let step_us = offset_us.saturating_sub(self.offset_us).saturating_abs();
            Self { offset_us, round_trip_us: self.round_trip_us.saturating_add(step_us), ..self }
        }
    }
}

/// Its threads end when it is dropped.
#[derive(Default)]
pub(crate) struct Clock {
    best_sample: Mutex<Option<Sample>>,
    sample_count: AtomicUsize,
}

pub(super) fn read_local_time_us() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64
}

impl Clock {
    /// Returns a clock that follows `server`, with an offset of 0 until the first answer. Without `server` it is
    /// the clock of host 0.
    pub fn start(channel: Channel, server: Option<SocketAddr>) -> Arc<Self> {
        Self::start_with(channel, server, read_local_time_us)
    }

    fn start_with(channel: Channel, server: Option<SocketAddr>, read_time_us: fn() -> i64) -> Arc<Self> {
        let (clock, channel) = (Arc::<Self>::default(), Arc::new(channel));
        if let Some(server) = server {
            let channel = channel.clone();
            repeat_while_alive(&clock, move |_| {
                channel.send_time(TimeMessage::Request { client_time_us: read_time_us() }, server);
                thread::sleep(REQUEST_INTERVAL);
            });
        }
        repeat_while_alive(&clock, move |clock| match (channel.receive_time(), server) {
            (Some((TimeMessage::Request { client_time_us }, peer)), None) => {
                channel.send_time(
                    TimeMessage::Response { client_time_us, server_time_us: read_time_us() },
                    peer,
                );
            }
            (Some((TimeMessage::Response { client_time_us, server_time_us }, _)), Some(_)) => {
                let round_trip_us = read_time_us().saturating_sub(client_time_us);
                let offset_us =
                    server_time_us.saturating_sub(client_time_us).saturating_sub(round_trip_us / 2);
                if let Some(clock) = clock.upgrade().filter(|_| round_trip_us >= 0) {
                    clock.add_sample(Sample { round_trip_us, offset_us, time: Instant::now() });
                }
            }
            _ => {}
        });
        clock
    }

    fn add_sample(&self, sample: Sample) {
        let mut best_sample = self.best_sample.lock();
        *best_sample = Some(best_sample.map_or(sample, |best| best.combine_with(sample)));
        self.sample_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn has_initial_samples(&self) -> bool {
        self.sample_count.load(Ordering::Relaxed) >= INITIAL_SAMPLE_COUNT
    }

    /// Waits for the first samples, which are the most exact because no validator competes for the CPU yet.
    pub fn wait_for_samples(&self) -> anyhow::Result<()> {
        let start_time = Instant::now();
        while !self.has_initial_samples() {
            anyhow::ensure!(
                start_time.elapsed() < INITIAL_SAMPLE_TIMEOUT,
                "host 0 does not answer requests for its time: open base_port for UDP between the hosts"
            );
            thread::sleep(REQUEST_INTERVAL);
        }
        Ok(())
    }

    pub fn get_sample(&self) -> Option<Sample> {
        *self.best_sample.lock()
    }

    pub fn get_offset_us(&self) -> i64 {
        self.get_sample().map_or(0, |sample| sample.offset_us)
    }

    pub fn get_unix_time_us(&self) -> i64 {
        read_local_time_us().saturating_add(self.get_offset_us())
    }
}

fn repeat_while_alive(clock: &Arc<Clock>, mut run_step: impl FnMut(&Weak<Clock>) + Send + 'static) {
    let clock = Arc::downgrade(clock);
    thread::spawn(move || {
        while clock.strong_count() > 0 {
            run_step(&clock);
        }
    });
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use tiercert_types::Hash;

    use super::*;
    use crate::coordination::ControlPort;

    /// Adds 20 samples for each second of `seconds`, whose requests and responses take the given times.
    fn add_samples(
        clock: &Clock,
        origin: Instant,
        seconds: std::ops::Range<u32>,
        offset_us: i64,
        delays_us: [i64; 2],
    ) {
        for index in seconds.start * 20..seconds.end * 20 {
            clock.add_sample(Sample {
                round_trip_us: delays_us[0] + delays_us[1],
                offset_us: offset_us + (delays_us[0] - delays_us[1]) / 2,
                time: origin + REQUEST_INTERVAL * index,
            });
        }
    }

    #[test]
    fn offset_ignores_saturation_and_follows_drift_and_steps() {
        let (clock, origin) = (Clock::default(), Instant::now());
        add_samples(&clock, origin, 0..1, 3000, [80_000, 80_000]);
        add_samples(&clock, origin, 1..600, 3000, [80_000, 20_000_000]);
        assert_eq!(clock.get_offset_us(), 3000);
        add_samples(&clock, origin, 600..601, 9000, [81_000, 81_000]);
        assert_eq!(clock.get_offset_us(), 9000);
        add_samples(&clock, origin, 601..602, -5_000_000, [90_000, 90_000]);
        assert_eq!(clock.get_offset_us(), -5_000_000);
    }

    #[test]
    fn follower_finds_the_offset_within_half_a_round_trip() {
        const OFFSET_US: i64 = 7_000_000;
        let bind_socket = || UdpSocket::bind("127.0.0.1:0").unwrap();
        let open_channel = |socket, run_id| {
            Channel::new(ControlPort::new(socket, run_id, Vec::new()).unwrap(), Hash::default(), false)
        };
        let server_socket = bind_socket();
        let address = server_socket.local_addr().unwrap();
        let _server =
            Clock::start_with(open_channel(server_socket, 1), None, || read_local_time_us() + OFFSET_US);
        let other_run = Clock::start(open_channel(bind_socket(), 2), Some(address));
        let follower = Clock::start(open_channel(bind_socket(), 1), Some(address));
        let sample = (0..300).find_map(|_| {
            thread::sleep(REQUEST_INTERVAL * 2);
            follower.get_sample()
        });
        let Sample { round_trip_us, offset_us, .. } = sample.unwrap();
        assert!((offset_us - OFFSET_US).abs() <= round_trip_us / 2 + 1, "{sample:?}");
        assert_eq!(other_run.get_sample(), None);
    }
}
