//! Offers rising rates of full-size datagrams between 32 nodes, and prints what the forwarders make of each.

use std::{
    net::UdpSocket,
    thread,
    time::{Duration, Instant},
};

use tiercert_emulator::{
    Emulator, ExcessPolicy, LOCAL_ADDRESS, Path, Topology, enter_namespace, get_peer_address,
};

const ENDPOINT_COUNT: usize = 32;
const SENDER_COUNT: usize = 8;
const STEP_DURATION: Duration = Duration::from_secs(2);

/// Sends `rate` datagrams a second, from the nodes of `sender` to all nodes. Nobody reads them.
fn send_datagrams(sockets: &[UdpSocket], sender: usize, rate: f64) -> std::io::Result<()> {
    let ports =
        sockets.iter().map(|socket| Ok(socket.local_addr()?.port())).collect::<std::io::Result<Vec<_>>>()?;
    let sources = (sender..ENDPOINT_COUNT).step_by(SENDER_COUNT);
    let pairs = sources.flat_map(|source| (0..ENDPOINT_COUNT).map(move |destination| (source, destination)));
    let start_time = Instant::now();
    for (index, (source, destination)) in
        pairs.cycle().enumerate().take_while(|_| start_time.elapsed() < STEP_DURATION)
    {
        if index % 64 == 0 {
            thread::sleep(Duration::from_secs_f64(index as f64 / rate).saturating_sub(start_time.elapsed()));
        }
        sockets[source].send_to(&[0; 1472], (get_peer_address(source, destination), ports[destination]))?;
    }
    Ok(())
}

fn main() -> anyhow::Result<()> {
    enter_namespace()?;
    let (delay, jitter) = (Duration::from_millis(80), Duration::from_millis(2));
    let mut emulator = Emulator::start(Topology {
        node_regions: vec![0; ENDPOINT_COUNT],
        paths: vec![vec![Path { delay, jitter, loss_probability: 0.001, ..Path::default() }]],
        node_mbit_s: vec![Some(10_000.0)],
        excess_policy: ExcessPolicy::Queue(Duration::from_millis(50)),
        mtu: 1500,
        congestion_control: "cubic".into(),
    })?;
    let sockets =
        (0..ENDPOINT_COUNT).map(|_| UdpSocket::bind((LOCAL_ADDRESS, 0))).collect::<Result<Vec<_>, _>>()?;
    for rate in [100e3, 200e3, 400e3, 800e3] {
        thread::scope(|scope| {
            for sender in 0..SENDER_COUNT {
                let sockets = &sockets;
                scope.spawn(move || {
                    send_datagrams(sockets, sender, rate / SENDER_COUNT as f64).expect("a send failed")
                });
            }
        });
        thread::sleep(STEP_DURATION / 2);
        let statistics = emulator.take_statistics()?;
        let [p50_us, p99_us] = [0.5, 0.99].map(|quantile| statistics.lateness_us.value_at_quantile(quantile));
        println!(
            "offered {rate} packets/s: delivered {:.0}, {} overrun drops, late p50 {p50_us} us, p99 {p99_us} us",
            statistics.lateness_us.len() as f64 / STEP_DURATION.as_secs_f64(),
            statistics.overrun_drop_count
        );
    }
    Ok(())
}
