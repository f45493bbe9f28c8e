//! Whether any client depends on the preliminary or saved height being current. The full height always is.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;

/// How long a request counts as demand.
const DEMAND_DURATION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Demand {
    /// Open streams and waits.
    listener_count: Arc<AtomicUsize>,
    /// Open streams and requests that concern a level other than full.
    dependent_count: Arc<AtomicUsize>,
    last_request: Mutex<Option<Instant>>,
}

/// Counts as an open stream or wait until it is dropped.
pub(crate) struct ListenerGuard(Arc<AtomicUsize>);

impl Demand {
    pub fn has_listeners(&self) -> bool {
        self.listener_count.load(SeqCst) > 0
    }

    pub fn is_active(&self) -> bool {
        self.dependent_count.load(SeqCst) > 0
            || self.last_request.lock().is_some_and(|time| time.elapsed() < DEMAND_DURATION)
    }

    /// Records a request, and returns whether there was demand before it.
    pub fn record_request(&self) -> bool {
        let was_active = self.is_active();
        *self.last_request.lock() = Some(Instant::now());
        was_active
    }

    pub fn add_listener(&self) -> ListenerGuard {
        ListenerGuard::new(&self.listener_count)
    }

    pub fn add_dependent(&self) -> ListenerGuard {
        ListenerGuard::new(&self.dependent_count)
    }
}

impl ListenerGuard {
    fn new(count: &Arc<AtomicUsize>) -> Self {
        count.fetch_add(1, SeqCst);
        Self(count.clone())
    }
}

impl Drop for ListenerGuard {
    fn drop(&mut self) {
        self.0.fetch_sub(1, SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn demand_lasts_ten_seconds_after_a_request_and_while_a_dependent_is_open() {
        let demand = Demand::default();
        assert!(!demand.record_request());
        tokio::time::advance(Duration::from_millis(9999)).await;
        assert!(demand.is_active());
        tokio::time::advance(Duration::from_millis(1)).await;
        assert!(!demand.is_active());
        let _full_listener = demand.add_listener();
        let listener = demand.add_dependent();
        assert!(demand.is_active());
        drop(listener);
        assert!(!demand.is_active());
    }
}
