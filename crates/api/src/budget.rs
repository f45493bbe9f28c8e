//! Limits on counts and bytes that refuse instead of queueing.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use bytes::Bytes;

use crate::error::{ErrorCode, Result};

pub(crate) struct Budget {
    /// What is counted, for the message of a refusal.
    unit: &'static str,
    capacity: AtomicUsize,
    used: AtomicUsize,
}

/// A part of a [`Budget`], released on drop.
pub(crate) struct Reservation {
    budget: Arc<Budget>,
    amount: usize,
}

impl Budget {
    pub fn new(unit: &'static str, capacity: usize) -> Arc<Self> {
        Arc::new(Self { unit, capacity: capacity.into(), used: AtomicUsize::new(0) })
    }

    pub fn get_capacity(&self) -> usize {
        self.capacity.load(Relaxed)
    }

    /// The reservations stay, also above `capacity`.
    pub fn set_capacity(&self, capacity: usize) {
        self.capacity.store(capacity, Relaxed);
    }

    pub fn get_used(&self) -> usize {
        self.used.load(Relaxed)
    }

    pub fn reserve(self: &Arc<Self>, amount: usize) -> Result<Reservation> {
        let mut reservation = Reservation { budget: self.clone(), amount: 0 };
        reservation.grow(amount)?;
        Ok(reservation)
    }
}

impl Reservation {
    pub fn grow(&mut self, amount: usize) -> Result<()> {
        let Budget { unit, capacity, used } = &*self.budget;
        let capacity = capacity.load(Relaxed);
        let add = |used: usize| used.checked_add(amount).filter(|&total| total <= capacity);
        if used.fetch_update(Relaxed, Relaxed, add).is_err() {
            let message = format!("the validator is at its limit of {capacity} {unit}");
            return Err(ErrorCode::Overloaded.with_message(message));
        }
        self.amount += amount;
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.budget.used.fetch_sub(self.amount, Relaxed);
    }
}

/// Returns `bytes` without copying, and keeps `guard` until the last reference to them is dropped.
pub(crate) fn attach_guard(bytes: Bytes, guard: impl Send + 'static) -> Bytes {
    struct Guarded<G>(Bytes, G);

    impl<G> AsRef<[u8]> for Guarded<G> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }

    Bytes::from_owner(Guarded(bytes, guard))
}
