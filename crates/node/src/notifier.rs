//! Lets the other threads end the event loop's wait.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::AcqRel},
    },
    task::{Context, Poll, Wake, Waker},
};

use parking_lot::Mutex;

/// A validator polls its channels only after a notification, so a message from a peer touches none of them.
#[derive(Default)]
pub struct Notifier {
    is_notified: AtomicBool,
    /// Wakes the event loop of the present role.
    event_loop: Mutex<Option<Waker>>,
}

impl Notifier {
    /// Also wakes `waker`, since the previous role may have left a notification.
    pub fn set_waker(&self, waker: Waker) {
        self.event_loop.lock().insert(waker).wake_by_ref();
    }

    /// Returns whether there was a notification since the last call.
    pub fn take_notification(&self) -> bool {
        self.is_notified.swap(false, AcqRel)
    }

    /// As [`Self::take_notification`], for an event loop that is a future.
    pub fn poll_notification(&self, context: &mut Context) -> Poll<()> {
        *self.event_loop.lock() = Some(context.waker().clone());
        if self.take_notification() { Poll::Ready(()) } else { Poll::Pending }
    }
}

impl Wake for Notifier {
    fn wake(self: Arc<Self>) {
        if !self.is_notified.swap(true, AcqRel) {
            self.event_loop.lock().iter().for_each(Waker::wake_by_ref);
        }
    }
}
