//! Threads that leave no secret on their stack or in registers.
//!
//! `Zeroize` overwrites only the last location of a value. Moves, spills and the temporaries of `blst` and of the
//! serializers leave copies on the stack, and `memcpy` leaves copies in vector registers.

use std::{
    panic,
    thread::{self, Scope, ScopedJoinHandle},
};

const ERASED_BYTES: usize = 512 << 10;
/// The rest is for thread-local storage and the frames above the operation.
const STACK_BYTES: usize = 2 * ERASED_BYTES;

/// Puts all locals of `operation` below the caller's frame.
#[inline(never)]
fn call_in_new_frame<T>(operation: impl FnOnce() -> T) -> T {
    operation()
}

pub(crate) fn spawn_erasing<'scope, T: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    operation: impl FnOnce() -> T + Send + 'scope,
) -> ScopedJoinHandle<'scope, T> {
    let run_and_erase = || {
        let result = call_in_new_frame(operation);
        zeroize::zeroize_stack::<ERASED_BYTES>();
        result
    };
    let builder = thread::Builder::new().stack_size(STACK_BYTES);
    builder.spawn_scoped(scope, run_and_erase).expect("cannot start a thread")
}

pub(crate) fn join_thread<T>(handle: ScopedJoinHandle<'_, T>) -> T {
    handle.join().unwrap_or_else(|payload| panic::resume_unwind(payload))
}

/// Runs `operation` on a new thread, and then overwrites the 512 KiB of stack below it.
///
/// The captures and the result are not erased. They may hold this crate's secret keys, which are boxed.
pub fn run_and_erase_stack<T: Send>(operation: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| join_thread(spawn_erasing(scope, operation)))
}
