//! The clock of host 0, as this host estimates it from a UDP exchange of timestamps.
//!
//! The sample with the shortest round trip of the last seconds sets the offset, which therefore follows drift.

use std::{
    collections::VecDeque,
    net::SocketAddr,
    sync::{Arc, Weak},
    thread,
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;

use super::control::{Channel, TimeMessage};

const REQUEST_INTERVAL: Duration = Duration::from_millis(50);
const MAX_SAMPLE_COUNT: usize = 200;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Sample {
    pub round_trip_us: i64,
    pub offset_us: i64,
}

/// Its threads end when it is dropped.
#[derive(Default)]
pub(super) struct Clock {
    best_sample: Mutex<Option<Sample>>,
}

fn read_local_time_us() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64
}

impl Clock {
    /// Returns a clock that follows `server`, with an offset of 0 until the first answer. Without `server` it is
    /// the clock of host 0.
    pub fn start(channel: Channel, server: Option<SocketAddr>) -> Arc<Self> {
        Self::start_with(channel, server, read_local_time_us)
    }

    fn start_with(channel: Channel, server: Option<SocketAddr>, read_time_us: fn() -> i64) -> Arc<Self> {
        let (clock, channel, mut samples) = (Arc::<Self>::default(), Arc::new(channel), VecDeque::new());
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
                    samples.truncate(MAX_SAMPLE_COUNT - 1);
                    samples.push_front(Sample { round_trip_us, offset_us });
                    *clock.best_sample.lock() = samples.iter().min().copied();
                }
            }
            _ => {}
        });
        clock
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
    use crate::run::control::ControlPort;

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
        let Sample { round_trip_us, offset_us } = sample.unwrap();
        assert!((offset_us - OFFSET_US).abs() <= round_trip_us / 2 + 1, "{sample:?}");
        assert_eq!(other_run.get_sample(), None);
    }
}
