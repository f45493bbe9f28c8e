//! Waiting for a transaction's inclusion and for a level to reach a height.
//!
//! A waiter subscribes, then checks the ledger, then sleeps, so it misses no publication. It holds a
//! [`crate::ledger::ListenerGuard`] for its level, without which publications are not relayed. Each block costs one
//! pass over its ids and one over the waiters, and wakes only the waiters whose outcome it decides.

use std::{
    collections::{HashMap, hash_map::Entry},
    sync::Arc,
};

use parking_lot::Mutex;
use tiercert_types::{ClientId, Hash, Height, Level, NotReadyReason};
use tokio::{
    sync::{Notify, watch},
    time::Instant,
};

use crate::{
    error::{ApiError, Result},
    ledger::{Ledger, Lookup},
    progress::Progress,
    search::Search,
};

/// A drained validator keeps following the chain, so the clients whose transactions it has accepted get their proofs.
fn is_drained(progress: &Progress) -> bool {
    progress.not_ready_reason == Some(NotReadyReason::Drained)
}

/// What all waiters for one id share.
#[derive(Default)]
struct Waiter {
    expires_at_ms: Option<u64>,
    decided: Arc<Notify>,
    registration_count: usize,
    /// The index of the id in its block, once a scan has found it.
    index: Option<usize>,
}

#[derive(Default)]
struct WaiterTable {
    waiters: HashMap<Hash, Waiter>,
    /// The last block that was matched against `waiters`.
    scanned_height: Height,
}

/// A filter on the first 16 bits of ids. It spares most ids of a block the lookup among the waiters, which needs a slow
/// hasher because clients choose its keys.
struct IdFilter([u64; 1024]);

impl IdFilter {
    fn locate_bit(id: &Hash) -> (usize, u64) {
        let prefix = usize::from(u16::from_le_bytes([id.0[0], id.0[1]]));
        (prefix / 64, 1 << (prefix % 64))
    }

    fn new<'a>(ids: impl Iterator<Item = &'a Hash>) -> Self {
        let mut words = [0; _];
        ids.map(Self::locate_bit).for_each(|(index, mask)| words[index] |= mask);
        Self(words)
    }

    fn may_contain(&self, id: &Hash) -> bool {
        let (index, mask) = Self::locate_bit(id);
        self.0[index] & mask != 0
    }
}

pub(crate) struct Waits {
    ledger: Arc<Ledger>,
    pub search: Search,
    /// For each level, marked whenever its height or the state changes.
    stream_signals: [watch::Sender<()>; 3],
    wait_signals: [watch::Sender<()>; 3],
    table: Mutex<WaiterTable>,
}

/// Removes its id from the table when it is the last registration for that id.
struct Registration<'a> {
    table: &'a Mutex<WaiterTable>,
    id: Hash,
    decided: Arc<Notify>,
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        if let Entry::Occupied(mut entry) = self.table.lock().waiters.entry(self.id) {
            entry.get_mut().registration_count -= 1;
            if entry.get().registration_count == 0 {
                entry.remove();
            }
        }
    }
}

impl Waits {
    pub fn new(ledger: Arc<Ledger>) -> Self {
        Self {
            search: Search::new(ledger.clone()),
            ledger,
            stream_signals: Default::default(),
            wait_signals: Default::default(),
            table: Mutex::default(),
        }
    }

    /// Passes each publication at `level`, and each change of the state, on to the streams and waiters. Never returns.
    pub async fn relay_publications(&self, level: Level) {
        let mut reported_expiry = None;
        loop {
            self.ledger.wait_for_change(level, &mut reported_expiry).await;
            self.stream_signals[level as usize].send_replace(());
            // Streams write their events first, since the waiters' proofs would delay every subscriber.
            tokio::task::yield_now().await;
            self.wait_signals[level as usize].send_replace(());
            if level == Level::Preliminary {
                self.wake_decided_waiters();
            }
        }
    }

    fn wake_decided_waiters(&self) {
        let (progress, mut table) = (self.ledger.get_progress(), self.table.lock());
        let latest_height = progress.get_height(Level::Preliminary);
        let mut must_wake_all = progress.ensure_ready().is_err();
        if table.waiters.is_empty() {
            return;
        }
        let filter = IdFilter::new(table.waiters.keys());
        for height in (table.scanned_height + 1).iter_through(latest_height) {
            let Some(block) = self.ledger.get_recent_block(height) else {
                must_wake_all = true;
                break;
            };
            for (index, id) in
                block.transaction_ids.iter().enumerate().filter(|(_, id)| filter.may_contain(id))
            {
                if let Some(waiter) = table.waiters.get_mut(id) {
                    waiter.index = Some(index);
                    waiter.decided.notify_waiters();
                }
            }
        }
        table.scanned_height = latest_height;
        for waiter in table.waiters.values() {
            if must_wake_all || waiter.expires_at_ms.is_some_and(|expiry| expiry < progress.next_slot_time_ms)
            {
                waiter.decided.notify_waiters();
            }
        }
    }

    /// Returns a receiver that is marked whenever the height of `level` or the state changes.
    pub fn subscribe_stream(&self, level: Level) -> watch::Receiver<()> {
        self.stream_signals[level as usize].subscribe()
    }

    fn register_waiter(&self, id: Hash, expires_at_ms: Option<u64>) -> Registration<'_> {
        let mut table = self.table.lock();
        if table.waiters.is_empty() {
            table.scanned_height = self.ledger.get_progress().get_height(Level::Preliminary);
        }
        let waiter = table.waiters.entry(id).or_default();
        waiter.registration_count += 1;
        waiter.expires_at_ms = waiter.expires_at_ms.or(expires_at_ms);
        Registration { table: &self.table, id, decided: waiter.decided.clone() }
    }

    /// Returns the height of the block that holds `id`, once there is one, and the index of `id` in it if that is known.
    pub async fn wait_for_inclusion(
        &self,
        id: Hash,
        expires_at_ms: Option<u64>,
        client: ClientId,
        deadline: Instant,
    ) -> Result<(Height, Option<usize>)> {
        let _listener = self.ledger.add_listener(Level::Preliminary);
        let registration = self.register_waiter(id, expires_at_ms);
        loop {
            let decided = registration.decided.notified();
            let progress = self.ledger.get_progress();
            let height = match (self.ledger.find_transaction(&progress, &id, expires_at_ms)?, expires_at_ms) {
                (Lookup::Found(height), _) => Some(height),
                (Lookup::Evicted, Some(expires_at_ms)) => {
                    self.search
                        .find_height(
                            id,
                            expires_at_ms,
                            progress.get_height(Level::Preliminary),
                            client,
                            deadline,
                        )
                        .await?
                }
                _ => None,
            };
            // A block is indexed before it is published, and a drained validator refuses waits for unpublished heights.
            let published_height = progress.get_height(Level::Preliminary);
            if let Some(height) =
                height.filter(|&height| !is_drained(&progress) || height <= published_height)
            {
                return Ok((height, self.table.lock().waiters[&id].index));
            }
            if !is_drained(&progress)
                || expires_at_ms.is_none_or(|expiry| expiry < progress.next_slot_time_ms)
            {
                progress.ensure_includable(&id, expires_at_ms)?;
            }
            decided.await;
        }
    }

    /// Returns the refusal of the validator, once it is not ready.
    pub async fn wait_for_refusal(&self) -> ApiError {
        let result = self.wait_for_height(Height(u64::MAX), Level::Preliminary).await;
        result.expect_err("no chain reaches the largest height")
    }

    pub async fn wait_for_height(&self, height: Height, level: Level) -> Result<()> {
        let _listener = self.ledger.add_listener(level);
        let mut changes = self.wait_signals[level as usize].subscribe();
        loop {
            let progress = self.ledger.get_progress();
            if progress.get_height(level) >= height {
                return Ok(());
            }
            if !is_drained(&progress) || progress.get_height(Level::Preliminary) < height {
                progress.ensure_ready()?;
            }
            changes.changed().await.expect("self owns the sender");
        }
    }
}
