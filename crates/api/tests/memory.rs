//! The server's heap stays within its limits, whatever HTTP/2 clients send. It has its own binary for the allocator.

#[allow(dead_code, reason = "the tests of `server` use the rest")]
#[path = "server/client.rs"]
mod client;
#[allow(dead_code, reason = "the tests of `server` use the rest")]
#[path = "server/frames.rs"]
mod frames;
#[allow(dead_code, reason = "the tests of `server` use the rest")]
#[path = "server/validator.rs"]
mod validator;

use std::{
    alloc::{GlobalAlloc, Layout, System},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use client::{Reply, TEST_TIMEOUT, build_get, connect_http2};
use frames::{DATA, END_STREAM, PING, RST_STREAM, build_headers, encode_connection};
use tiercert_api::Limits;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
    time::timeout,
};
use validator::Validator;

const MAX_CONNECTION_BYTES: usize = 8 << 20;
/// The buffers of the connections, and the requests of the one read that passes the limit.
const MAX_EXCESS_BYTES: usize = 8 << 20;
const CONNECTION_COUNT: usize = 40;

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;
static HEAP_BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_HEAP_BYTES: AtomicUsize = AtomicUsize::new(0);

// SAFETY: both methods only count, and pass their arguments to `System`.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        PEAK_HEAP_BYTES.fetch_max(HEAP_BYTES.fetch_add(layout.size(), Relaxed) + layout.size(), Relaxed);
        // SAFETY: the caller meets the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        HEAP_BYTES.fetch_sub(layout.size(), Relaxed);
        // SAFETY: the caller meets the same contract.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Returns once the server has answered the ping. Fails if it closes the connection.
async fn send_frames(socket: &mut TcpStream, bytes: &[u8]) -> std::io::Result<()> {
    let (reader, mut writer) = socket.split();
    let read_until_ping = async {
        let (mut reader, mut header) = (BufReader::new(reader), [0; 9]);
        while header[3] != PING {
            reader.read_exact(&mut header).await?;
            reader.read_exact(&mut vec![0; u16::from_be_bytes([header[1], header[2]]).into()]).await?;
        }
        Ok(())
    };
    tokio::try_join!(writer.write_all(bytes), read_until_ping).map(drop)
}

#[tokio::test]
async fn http2_clients_hold_bounded_memory_and_small_connections_continue() {
    let post = |field_count| build_headers("POST", "/v1/transactions", field_count, 0);
    let mut oversized_post = post(0);
    oversized_post.2.extend(b"\x0f\x0d\x0899999999");
    let mut compressed_post = post(0);
    compressed_post.2.extend([&b"\x40\x01x\x7e"[..], &[b'x'; 126], &[0xbe; 90]].concat());
    let cases = [
        ("streams without a body", 16_000, vec![post(0)]),
        ("streams that the client resets", 2000, vec![post(0), (RST_STREAM, 0, vec![0, 0, 0, 8])]),
        ("many header fields", 100, vec![post(250)]),
        ("fields of the dynamic table", 1000, vec![compressed_post]),
        ("oversized headers", 1000, vec![post(300)]),
        ("an oversized content-length", 3000, vec![oversized_post]),
        ("unread blocks", 100, vec![build_headers("GET", "/v1/blocks/1", 0, END_STREAM)]),
        ("invalid URLs", 16_000, vec![build_headers("GET", "/?<", 0, END_STREAM)]),
        ("bodies in single bytes", 1, [vec![post(0)], vec![(DATA, 0, vec![0]); 2000]].concat()),
    ];
    let mut excesses = Vec::new();
    for (name, stream_count, frames) in cases {
        // The small connection sends no request until a case has ended, which may take longer than the default timeout.
        let limits = Limits {
            max_connection_bytes: MAX_CONNECTION_BYTES,
            io_timeout_ms: 600_000,
            ..Limits::default()
        };
        let mut validator = Validator::start_with_limits(limits);
        validator.save_block(None, &validator::build_transactions(1, 60_000));
        let mut sender = connect_http2(validator.address, 65_535).await;
        let (bytes, mut sockets) = (encode_connection(stream_count, &frames), Vec::new());
        let initial_bytes = HEAP_BYTES.load(Relaxed);
        PEAK_HEAP_BYTES.store(initial_bytes, Relaxed);
        for _ in 0..CONNECTION_COUNT {
            let mut socket = TcpStream::connect(validator.address).await.unwrap();
            let _ = timeout(TEST_TIMEOUT, send_frames(&mut socket, &bytes)).await.expect(name);
            sockets.push(socket);
        }
        let status =
            Reply::read(sender.send_request(build_get("/v1/blocks/1")).await.expect(name)).await.status;
        let peak_bytes = PEAK_HEAP_BYTES.load(Relaxed) - initial_bytes;
        println!("{name}: {} KiB", peak_bytes >> 10);
        if status != 200 || peak_bytes > MAX_CONNECTION_BYTES + MAX_EXCESS_BYTES {
            excesses.push((name, status, peak_bytes));
        }
    }
    assert_eq!(excesses, []);
}
