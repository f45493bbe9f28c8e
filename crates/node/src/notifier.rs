//! Lets the other threads end the event loop's wait for the network.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::AcqRel},
    },
    task::{Wake, Waker},
};

/// The event loop polls its channels only after a notification, so a message from a peer touches none of them.
pub struct Notifier {
    is_notified: AtomicBool,
    network: Waker,
}

impl Notifier {
    pub fn new(network: Waker) -> Arc<Self> {
        Arc::new(Self { is_notified: AtomicBool::new(false), network })
    }

    /// Returns whether there was a notification since the last call.
    pub fn take_notification(&self) -> bool {
        self.is_notified.swap(false, AcqRel)
    }
}

impl Wake for Notifier {
    fn wake(self: Arc<Self>) {
        if !self.is_notified.swap(true, AcqRel) {
            self.network.wake_by_ref();
        }
    }
}
