//! Divides `max_request_bytes` among the clients.
//!
//! A waiting submission cannot be displaced. So the more a client holds, the more it must leave for lighter ones.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tiercert_types::{ClientId, batch::MAX_BATCH_BYTES};

use crate::error::{ErrorCode, Result};

/// A client must leave this multiple of its own bytes free, but at most this fraction of the capacity.
const HEADROOM_FACTOR: usize = 8;
const MAX_HEADROOM_DIVISOR: usize = 4;
/// The least that a transaction counts. Until its answer it takes about 300 bytes beside its payload.
const TRANSACTION_BYTES: usize = 64;

/// The bytes that a submission counts, apart from the texts of its errors.
pub(crate) fn compute_submission_cost(body_bytes: usize, transaction_count: usize) -> usize {
    body_bytes.max((transaction_count + 2) * TRANSACTION_BYTES)
}

#[derive(Default)]
struct Usage {
    total_bytes: usize,
    /// No value is 0.
    client_bytes: BTreeMap<ClientId, usize>,
}

pub(crate) struct RequestMemory {
    max_bytes: usize,
    usage: Mutex<Usage>,
}

impl RequestMemory {
    pub fn new(max_bytes: usize) -> Arc<Self> {
        Arc::new(Self { max_bytes, usage: Mutex::default() })
    }

    pub fn get_used_bytes(&self) -> usize {
        self.usage.lock().total_bytes
    }

    pub fn get_client_bytes(&self, client: ClientId) -> usize {
        self.usage.lock().client_bytes.get(&client).copied().unwrap_or(0)
    }

    pub fn create_lease(self: &Arc<Self>, client: ClientId) -> Lease {
        Lease { memory: self.clone(), client, byte_count: 0 }
    }
}

/// One request's part of the [`RequestMemory`], released on drop.
pub(crate) struct Lease {
    memory: Arc<RequestMemory>,
    pub client: ClientId,
    byte_count: usize,
}

impl Lease {
    pub fn add_bytes(&mut self, byte_count: usize) -> Result<()> {
        if byte_count == 0 {
            return Ok(());
        }
        let (max_bytes, mut usage) = (self.memory.max_bytes, self.memory.usage.lock());
        let client_bytes = usage.client_bytes.get(&self.client).unwrap_or(&0) + byte_count;
        // The largest batch must fit.
        let max_headroom = (max_bytes / MAX_HEADROOM_DIVISOR).min(max_bytes.saturating_sub(MAX_BATCH_BYTES));
        if usage.total_bytes + byte_count + max_headroom.min(HEADROOM_FACTOR * client_bytes) > max_bytes {
            return Err(ErrorCode::Overloaded.with_message(format!(
                "the validator is near its limit of {max_bytes} bytes of request bodies, and this client needs {client_bytes}"
            )));
        }
        usage.total_bytes += byte_count;
        usage.client_bytes.insert(self.client, client_bytes);
        self.byte_count += byte_count;
        Ok(())
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        if self.byte_count > 0 {
            let mut usage = self.memory.usage.lock();
            usage.total_bytes -= self.byte_count;
            let client_bytes = usage.client_bytes.get_mut(&self.client).expect("the client has this lease");
            *client_bytes -= self.byte_count;
            if *client_bytes == 0 {
                usage.client_bytes.remove(&self.client);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lease_bytes(memory: &Arc<RequestMemory>, client: u64, byte_count: usize) -> Option<Lease> {
        let mut lease = memory.create_lease(ClientId(client));
        lease.add_bytes(byte_count).ok().map(|()| lease)
    }

    #[test]
    fn clients_of_any_size_leave_room_for_a_lighter_one() {
        let memory = RequestMemory::new(8 << 20);
        for (client_count, byte_count) in [(1, 100), (16, 1 << 20), (16, 5000), (1000, 1 << 16), (9000, 1000)]
        {
            let leases =
                (0..100_000).filter_map(|index| lease_bytes(&memory, index % client_count, byte_count));
            let leases = Vec::from_iter(leases);
            assert!(memory.get_used_bytes() >= 6_000_000, "{client_count} clients");
            assert!(lease_bytes(&memory, u64::MAX, 600).is_some(), "{client_count} clients");
            drop(leases);
            assert_eq!((memory.get_used_bytes(), memory.usage.lock().client_bytes.len()), (0, 0));
        }
    }

    #[test]
    fn largest_batch_fits_a_limit_of_its_size() {
        assert!(lease_bytes(&RequestMemory::new(MAX_BATCH_BYTES), 0, MAX_BATCH_BYTES).is_some());
    }
}
