//! The clock of host 0, as this host estimates it from a UDP exchange of timestamps.
//!
//! A datagram is `run_id | client_time_us | server_time_us`, and the answer is as long as the request. The
//! sample with the shortest round trip of the last seconds sets the offset, which therefore follows drift.

use std::{
    collections::VecDeque,
    io,
    net::{SocketAddr, UdpSocket},
    sync::{Arc, Weak},
    thread,
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;

const REQUEST_INTERVAL: Duration = Duration::from_millis(50);
const MAX_SAMPLE_COUNT: usize = 200;
/// How often a blocked thread checks whether the clock still exists.
const RECEIVE_TIMEOUT: Duration = Duration::from_millis(200);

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

/// Returns the fields of the next datagram of `run_id`, or `None` after a timeout or another datagram.
fn receive_times(socket: &UdpSocket, run_id: i64) -> Option<([i64; 2], SocketAddr)> {
    let mut fields = [[0; 8]; 3];
    let (length, peer) = socket.recv_from(fields.as_flattened_mut()).ok()?;
    let [received_id, client_time_us, server_time_us] = fields.map(i64::from_be_bytes);
    (length == size_of_val(&fields) && received_id == run_id)
        .then_some(([client_time_us, server_time_us], peer))
}

fn send_times(socket: &UdpSocket, fields: [i64; 3], peer: SocketAddr) {
    // A lost datagram is one sample less.
    let _ = socket.send_to(fields.map(i64::to_be_bytes).as_flattened(), peer);
}

impl Clock {
    /// Returns the clock of host 0, which answers on `socket`. `read_time_us` is its local clock.
    fn serve_with(socket: UdpSocket, run_id: i64, read_time_us: fn() -> i64) -> io::Result<Arc<Self>> {
        socket.set_read_timeout(Some(RECEIVE_TIMEOUT))?;
        let clock = Arc::<Self>::default();
        repeat_while_alive(&clock, move |_| {
            if let Some(([client_time_us, _], peer)) = receive_times(&socket, run_id) {
                send_times(&socket, [run_id, client_time_us, read_time_us()], peer);
            }
        });
        Ok(clock)
    }

    pub fn serve(socket: UdpSocket, run_id: i64) -> io::Result<Arc<Self>> {
        Self::serve_with(socket, run_id, read_local_time_us)
    }

    /// Returns a clock that follows `server`. Its offset is 0 until the first answer.
    pub fn follow(socket: UdpSocket, server: SocketAddr, run_id: i64) -> io::Result<Arc<Self>> {
        socket.set_read_timeout(Some(RECEIVE_TIMEOUT))?;
        let (clock, sender, mut samples) = (Arc::<Self>::default(), socket.try_clone()?, VecDeque::new());
        repeat_while_alive(&clock, move |_| {
            send_times(&sender, [run_id, read_local_time_us(), 0], server);
            thread::sleep(REQUEST_INTERVAL);
        });
        repeat_while_alive(&clock, move |clock| {
            let Some(([sent_us, server_time_us], _)) = receive_times(&socket, run_id) else { return };
            let round_trip_us = read_local_time_us().saturating_sub(sent_us);
            let offset_us = server_time_us.saturating_sub(sent_us).saturating_sub(round_trip_us / 2);
            if let Some(clock) = clock.upgrade().filter(|_| round_trip_us >= 0) {
                samples.truncate(MAX_SAMPLE_COUNT - 1);
                samples.push_front(Sample { round_trip_us, offset_us });
                *clock.best_sample.lock() = samples.iter().min().copied();
            }
        });
        Ok(clock)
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
    use super::*;

    #[test]
    fn follower_finds_the_offset_within_half_a_round_trip() {
        const OFFSET_US: i64 = 7_000_000;
        let bind_socket = || UdpSocket::bind("127.0.0.1:0").unwrap();
        let server_socket = bind_socket();
        let address = server_socket.local_addr().unwrap();
        let _server = Clock::serve_with(server_socket, 1, || read_local_time_us() + OFFSET_US).unwrap();
        let other_run = Clock::follow(bind_socket(), address, 2).unwrap();
        let follower = Clock::follow(bind_socket(), address, 1).unwrap();
        let sample = (0..300).find_map(|_| {
            thread::sleep(REQUEST_INTERVAL * 2);
            follower.get_sample()
        });
        let Sample { round_trip_us, offset_us } = sample.unwrap();
        assert!((offset_us - OFFSET_US).abs() <= round_trip_us / 2 + 1, "{sample:?}");
        assert_eq!(other_run.get_sample(), None);
    }
}
