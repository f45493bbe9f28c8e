//! The subscribers: stream clients at level full. Each has a TCP connection of its own and fails over, as a real one
//! would. It reads only the height and slot of an event and verifies nothing, so that thousands fit on a thread.

use std::{convert::Infallible, io, ops::Range, sync::Arc, time::Duration};

use memchr::{memchr, memmem};
use parking_lot::Mutex;
use rand::RngExt;
use serde::Deserialize;
use tiercert_client::draw_refusal_delay;
use tiercert_types::Slot;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    runtime::Runtime,
    time::{sleep, timeout},
};

use super::context::{Context, start_runtime};
use crate::{history::SubscriberRecord, time::convert_to_us};

/// It precedes the header of each finality object. A header has no nested object.
const HEADER_MARKER: &[u8] = b"\"header\":";
const SUCCESS_STATUS: &[u8; 12] = b"HTTP/1.1 200";
/// Three heartbeats of a ready validator.
const READ_TIMEOUT: Duration = Duration::from_secs(3);
const READ_BYTES: usize = 2048;
/// A subscriber pauses between its attempts for at least as long as the client library does with this many endpoints.
const ENDPOINT_COUNT: usize = 3;
/// Connections are spread over this time, at the start and after a failure.
const MAX_CONNECT_DELAY_MS: u64 = 1000;
/// A subscriber that uses another region waits this long before each attempt to return to its own.
const RETURN_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Totals {
    record: SubscriberRecord,
    /// The subscribers that have a block for every round.
    finished_count: u64,
}

pub(super) struct Subscribers {
    totals: Arc<Mutex<Totals>>,
    _runtime: Runtime,
}

impl Subscribers {
    pub fn start(context: &Arc<Context>) -> anyhow::Result<Self> {
        let plan = &context.plan;
        let mut generator = plan.create_generator("subscribers", 0);
        let validators: Vec<u32> = (0..plan.scenario.load.subscribers)
            .map(|_| generator.random_range(plan.iter_validators()))
            .filter(|&validator| plan.get_placement(validator).client_host == context.host)
            .collect();
        let record = SubscriberRecord {
            count: validators.len() as u64,
            round_counts: Some(Default::default()),
            ..Default::default()
        };
        let totals = Arc::new(Mutex::new(Totals { record, finished_count: 0 }));
        let first_slot = -context.get_slot_time_us(0) as u64 / (plan.scenario.block_interval_ms * 1000);
        let runtime = start_runtime("subscribers")?;
        for &validator in &validators {
            let subscriber = Subscriber {
                context: context.clone(),
                totals: totals.clone(),
                region: plan.get_placement(validator).region,
                next_height: None,
                open_rounds: first_slot..first_slot + plan.scenario.get_round_count(),
            };
            runtime.spawn(subscriber.keep_subscribed(validator));
        }
        Ok(Self { totals, _runtime: runtime })
    }

    /// Whether every subscriber of this host has a block for every round.
    pub fn is_finished(&self) -> bool {
        let totals = self.totals.lock();
        totals.finished_count == totals.record.count
    }

    pub fn get_record(&self) -> SubscriberRecord {
        self.totals.lock().record.clone()
    }
}

struct Subscriber {
    context: Arc<Context>,
    totals: Arc<Mutex<Totals>>,
    region: usize,
    /// `None` until the first event.
    next_height: Option<u64>,
    /// The slots of the rounds that still lack a block.
    open_rounds: Range<Slot>,
}

impl Subscriber {
    /// After a failure it tries its own region and each other one, the nearest first, until a stream has an event.
    async fn keep_subscribed(mut self, mut validator: u32) {
        let context = self.context.clone();
        let regions = [vec![self.region], context.plan.list_remote_regions(self.region)].concat();
        let mut failure_count = 0;
        sleep(draw_connect_delay()).await;
        loop {
            let first_height = self.next_height;
            let Err(error) = self.follow_finality(validator).await;
            tracing::trace!(validator, %error, "a subscriber's stream failed");
            self.totals.lock().record.reconnections += u64::from(self.is_measuring());
            if self.next_height != first_height {
                failure_count = 0;
            }
            validator = draw_validator(&context, regions[failure_count % regions.len()]);
            failure_count += 1;
            sleep(draw_reconnect_delay(failure_count as u32)).await;
        }
    }

    /// Reads the stream of `validator` or, once one accepts it, that of a validator in the subscriber's region.
    async fn follow_finality(&mut self, validator: u32) -> io::Result<Infallible> {
        let (context, region) = (self.context.clone(), self.region);
        let mut stream = EventStream::open(&context, validator, self.next_height).await?;
        while context.plan.get_placement(stream.validator).region != region {
            tokio::select! {
                result = self.record_events(&mut stream) => return result,
                () = sleep(RETURN_INTERVAL + draw_connect_delay()) => {}
            }
            let opening = EventStream::open(&context, draw_validator(&context, region), self.next_height);
            tokio::select! {
                result = self.record_events(&mut stream) => return result,
                local_stream = opening => stream = local_stream.unwrap_or(stream),
            }
        }
        self.record_events(&mut stream).await
    }

    /// It may be cancelled.
    async fn record_events(&mut self, stream: &mut EventStream) -> io::Result<Infallible> {
        loop {
            let header = stream.read_header().await?;
            // A new stream repeats the blocks that arrived while it was being opened.
            if Some(header.height) >= self.next_height {
                self.record_block(&header, stream.validator);
            }
        }
    }

    fn record_block(&mut self, header: &EventHeader, validator: u32) {
        let (context, mut totals) = (&self.context, self.totals.lock());
        let time_us = context.get_time_us() + context.plan.get_client_delay_us(self.region, validator);
        self.next_height = Some(header.height + 1);
        totals.record.events += u64::from(self.is_measuring());
        while self.open_rounds.start <= header.slot
            && let Some(slot) = self.open_rounds.next()
        {
            let latency_ms = (time_us - context.get_slot_time_us(slot) + 999).div_euclid(1000);
            *totals.record.round_counts.get_or_insert_default().entry(latency_ms).or_default() += 1;
            totals.finished_count += u64::from(self.open_rounds.is_empty());
        }
    }

    fn is_measuring(&self) -> bool {
        (0..convert_to_us(self.context.plan.scenario.duration_s)).contains(&self.context.get_time_us())
    }
}

fn draw_connect_delay() -> Duration {
    Duration::from_millis(rand::random_range(0..MAX_CONNECT_DELAY_MS))
}

/// The library repeats its first attempts at once, which thousands of subscribers on one thread must not.
fn draw_reconnect_delay(failure_count: u32) -> Duration {
    draw_connect_delay().max(draw_refusal_delay(failure_count, ENDPOINT_COUNT))
}

fn draw_validator(context: &Context, region: usize) -> u32 {
    let validators = &context.plan.regions[region];
    context.replace_leaver(validators[rand::random_range(0..validators.len())])
}

#[derive(Debug, PartialEq, Deserialize)]
struct EventHeader {
    height: u64,
    slot: Slot,
}

struct EventStream {
    validator: u32,
    socket: TcpStream,
    unparsed: Vec<u8>,
}

impl EventStream {
    /// Starts at `first_height`, or else at the latest block.
    async fn open(context: &Context, validator: u32, first_height: Option<u64>) -> io::Result<Self> {
        let address = &context.api_addresses[context.plan.get_serving_node(validator) as usize];
        let mut socket = timeout(READ_TIMEOUT, TcpStream::connect(address)).await??;
        let query = first_height.map(|height| format!("?from_height={height}")).unwrap_or_default();
        let request = format!(
            "GET /v1/finality/stream{query} HTTP/1.1\r\nhost: {address}\r\nconnection: close\r\n\r\n"
        );
        socket.write_all(request.as_bytes()).await?;
        let mut status = [0; SUCCESS_STATUS.len()];
        timeout(READ_TIMEOUT, socket.read_exact(&mut status)).await??;
        if status != *SUCCESS_STATUS {
            return Err(io::Error::other(format!("the response starts with {}", status.escape_ascii())));
        }
        Ok(Self { validator, socket, unparsed: Vec::new() })
    }

    /// It may be cancelled.
    async fn read_header(&mut self) -> io::Result<EventHeader> {
        loop {
            if let Some(header) = take_header(&mut self.unparsed)? {
                return Ok(header);
            }
            self.unparsed.reserve_exact(READ_BYTES);
            if timeout(READ_TIMEOUT, self.socket.read_buf(&mut self.unparsed)).await?? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
    }
}

/// Removes the first complete header from `unparsed`, and the bytes that cannot belong to a header.
fn take_header(unparsed: &mut Vec<u8>) -> io::Result<Option<EventHeader>> {
    let Some(marker_index) = memmem::find(unparsed, HEADER_MARKER) else {
        unparsed.drain(..unparsed.len().saturating_sub(HEADER_MARKER.len()));
        return Ok(None);
    };
    let start = marker_index + HEADER_MARKER.len();
    let Some(length) = memchr(b'}', &unparsed[start..]) else { return Ok(None) };
    let header = serde_json::from_slice(&unparsed[start..=start + length])?;
    unparsed.drain(..=start + length);
    Ok(Some(header))
}

#[cfg(test)]
mod tests {
    use tiercert_crypto::testing::TestChain;

    use super::*;

    #[test]
    fn subscriber_reconnects_about_once_a_second_in_an_outage() {
        let total_delay: Duration = (10..1010).map(draw_reconnect_delay).sum();
        assert!((950..1150).contains(&total_delay.as_secs()), "{total_delay:?}");
    }

    #[test]
    fn headers_are_parsed_at_any_read_length() {
        let chain = TestChain::new(4, 1);
        let finality = chain.build_finality(&chain.build_final_block(None, 7, &[]));
        let events = format!("id: 1\ndata: {}\n\n: heartbeat\n\n", serde_json::to_string(&finality).unwrap());
        for read_length in 1..=2 * events.len() {
            let (mut unparsed, mut header_count) = (Vec::new(), 0);
            for bytes in events.repeat(2).as_bytes().chunks(read_length) {
                unparsed.extend(bytes);
                while let Some(header) = take_header(&mut unparsed).unwrap() {
                    assert_eq!(header, EventHeader { height: 1, slot: 7 });
                    header_count += 1;
                }
            }
            assert_eq!(header_count, 2, "with reads of {read_length} bytes");
        }
    }
}
