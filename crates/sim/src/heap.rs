//! Attributes heap allocations to one validator.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

/// The net allocations of the closures that [`HeapUsage::measure`] ran.
///
/// That equals a validator's heap if its inputs are allocated and its outputs are freed in such closures. So the
/// driver keeps only deep copies of outputs.
#[derive(Clone, Copy, Debug, Default)]
pub struct HeapUsage {
    pub current_bytes: usize,
    pub peak_bytes: usize,
}

impl HeapUsage {
    pub(crate) fn measure<T>(&mut self, action: impl FnOnce() -> T) -> T {
        let mut result = None;
        // Unwinding through `allocation_counter::measure` would corrupt its stack for later seeds on this thread.
        let allocations =
            allocation_counter::measure(|| result = Some(catch_unwind(AssertUnwindSafe(action))));
        self.peak_bytes = self.peak_bytes.max(self.current_bytes + allocations.bytes_max as usize);
        self.current_bytes = self.current_bytes.saturating_add_signed(allocations.bytes_current as isize);
        result.expect("measure runs its closure").unwrap_or_else(|payload| resume_unwind(payload))
    }
}
