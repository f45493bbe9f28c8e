//! The subscribers: stream clients that only load the validators. Each has a TCP connection of its own, as a
//! real one would, but it counts events without parsing or verifying them, so that thousands fit on a thread.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use memchr::memmem;
use rand::RngExt;
use tiercert_report::results;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    runtime::Runtime,
    time::{sleep, timeout},
};

use super::context::{Context, start_runtime};
use crate::time::convert_to_us;

/// It occurs once in each finality object.
const EVENT_MARKER: &[u8] = b"\"block_hash\"";
const READ_TIMEOUT: Duration = Duration::from_secs(3);
/// Connections are spread over this time, at the start and after a failure.
const MAX_CONNECT_DELAY_MS: u64 = 1000;

#[derive(Default)]
struct Counters {
    events: AtomicU64,
    reconnections: AtomicU64,
}

pub(super) struct Subscribers {
    count: u64,
    counters: Arc<Counters>,
    _runtime: Runtime,
}

impl Subscribers {
    pub fn start(context: &Arc<Context>) -> anyhow::Result<Self> {
        let (plan, counters) = (&context.plan, Arc::<Counters>::default());
        let mut generator = plan.create_generator("subscribers", 0);
        let validators: Vec<u32> = (0..plan.scenario.load.subscribers)
            .map(|_| generator.random_range(plan.iter_validators()))
            .filter(|&validator| plan.get_placement(validator).client_host == context.host)
            .collect();
        let runtime = start_runtime("subscribers")?;
        for &validator in &validators {
            runtime.spawn(keep_subscribed(context.clone(), counters.clone(), validator));
        }
        Ok(Self { count: validators.len() as u64, counters, _runtime: runtime })
    }

    /// Returns the counts of the measured window.
    pub fn get_counts(&self) -> results::Subscribers {
        results::Subscribers {
            count: self.count,
            events: self.counters.events.load(Ordering::Relaxed),
            reconnections: self.counters.reconnections.load(Ordering::Relaxed),
        }
    }
}

fn add_if_measured(context: &Context, counter: &AtomicU64, count: usize) {
    if count > 0 && (0..convert_to_us(context.plan.scenario.duration_s)).contains(&context.get_time_us()) {
        counter.fetch_add(count as u64, Ordering::Relaxed);
    }
}

async fn keep_subscribed(context: Arc<Context>, counters: Arc<Counters>, mut validator: u32) {
    loop {
        sleep(Duration::from_millis(rand::random_range(0..MAX_CONNECT_DELAY_MS))).await;
        if let Err(error) = read_stream(&context, &counters, validator).await {
            tracing::trace!(validator, %error, "a subscriber's stream failed");
        }
        add_if_measured(&context, &counters.reconnections, 1);
        validator = context.plan.find_neighbor(validator, rand::random_range(1..usize::from(u16::MAX)));
    }
}

async fn read_stream(context: &Context, counters: &Counters, validator: u32) -> io::Result<()> {
    let address = &context.api_addresses[validator as usize];
    let mut stream = timeout(READ_TIMEOUT, TcpStream::connect(address)).await??;
    let request = format!("GET /v1/finality/stream HTTP/1.1\r\nhost: {address}\r\nconnection: close\r\n\r\n");
    stream.write_all(request.as_bytes()).await?;
    // The buffer starts with the end of the previous read, too short to hold a whole marker.
    let (mut buffer, kept_bytes) = ([0; 2048], EVENT_MARKER.len() - 1);
    loop {
        let length = timeout(READ_TIMEOUT, stream.read(&mut buffer[kept_bytes..])).await??;
        if length == 0 {
            return Ok(());
        }
        let event_count = memmem::find_iter(&buffer[..kept_bytes + length], EVENT_MARKER).count();
        add_if_measured(context, &counters.events, event_count);
        buffer.copy_within(length..length + kept_bytes, 0);
    }
}
