//! Accounts for the memory that the HTTP library holds for each connection, within `max_connection_bytes`.
//!
//! A charge never fails, since the memory is already allocated. Above the limit no socket is read, and the accept
//! loop ends stalled transfers, and then closes the connections that hold the most. See `journal/slow-clients.md`.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use axum::http::{HeaderValue, Request};
use tokio::sync::Notify;

/// The task and the future of a request.
const REQUEST_BYTES: usize = 4096;
/// An entry of a `HeaderMap`, without its text.
const HEADER_ENTRY_BYTES: usize = 128;
/// The copies of a header's text: its own, and those of the router and its extractors.
const HEADER_COPY_COUNT: usize = 3;

pub(crate) struct ConnectionMemory {
    pub max_bytes: usize,
    used_bytes: AtomicUsize,
    /// Asks the accept loop to close the largest connections.
    pub exhausted: Notify,
}

impl ConnectionMemory {
    pub fn new(max_bytes: usize) -> Arc<Self> {
        Arc::new(Self { max_bytes, used_bytes: AtomicUsize::new(0), exhausted: Notify::new() })
    }

    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    pub fn is_exhausted(&self) -> bool {
        self.get_used_bytes() > self.max_bytes
    }
}

/// One connection's part of the [`ConnectionMemory`].
pub(crate) struct Account {
    pub memory: Arc<ConnectionMemory>,
    used_bytes: AtomicUsize,
}

impl Account {
    pub fn new(memory: Arc<ConnectionMemory>) -> Arc<Self> {
        Arc::new(Self { memory, used_bytes: AtomicUsize::new(0) })
    }

    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    pub fn charge_bytes(self: &Arc<Self>, byte_count: usize) -> Charge {
        let mut charge = Charge { account: self.clone(), byte_count: 0 };
        charge.raise_to(byte_count);
        charge
    }

    /// Also copies the text of the header, because each slice of it would keep a whole read buffer allocated.
    pub fn charge_request<B>(self: &Arc<Self>, request: &mut Request<B>) -> Charge {
        let uri = request.uri().to_string();
        let mut text_bytes = request.method().as_str().len() + uri.len();
        if let Ok(uri) = uri.try_into() {
            *request.uri_mut() = uri;
        }
        for (name, value) in request.headers_mut() {
            text_bytes += name.as_str().len() + value.len();
            if let Ok(copy) = HeaderValue::from_bytes(value.as_bytes()) {
                *value = copy;
            }
        }
        let entry_count = request.headers().capacity() + request.headers().len();
        self.charge_bytes(REQUEST_BYTES + entry_count * HEADER_ENTRY_BYTES + HEADER_COPY_COUNT * text_bytes)
    }
}

/// Counts against its account until it is dropped.
pub(crate) struct Charge {
    account: Arc<Account>,
    byte_count: usize,
}

impl Charge {
    /// Does nothing if the charge is already as large.
    pub fn raise_to(&mut self, byte_count: usize) {
        let (added_bytes, memory) = (byte_count.saturating_sub(self.byte_count), &self.account.memory);
        self.byte_count += added_bytes;
        self.account.used_bytes.fetch_add(added_bytes, Relaxed);
        memory.used_bytes.fetch_add(added_bytes, Relaxed);
        if memory.is_exhausted() {
            memory.exhausted.notify_one();
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.account.used_bytes.fetch_sub(self.byte_count, Relaxed);
        self.account.memory.used_bytes.fetch_sub(self.byte_count, Relaxed);
    }
}
