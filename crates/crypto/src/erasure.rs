//! Threads that leave no secret on their stack or in registers.
//!
//! `Zeroize` overwrites only the last location of a value. Moves, spills and the temporaries of `blst` and of the
//! serializers leave copies on the stack, and `memcpy` leaves copies in vector registers.

use std::{
    io, panic,
    thread::{self, Scope, ScopedJoinHandle},
};

const ERASED_BYTES: usize = 512 << 10;
/// `blst` was measured to use 7 KB for a multiplication in G1, and 22 KB in G2.
const MULTIPLICATION_BYTES: usize = 64 << 10;
/// The rest is for thread-local storage and the frames above the operation.
const STACK_BYTES: usize = 2 * ERASED_BYTES;

/// Puts all locals of `operation` below the caller's frame.
#[inline(never)]
fn call_in_new_frame<T>(operation: impl FnOnce() -> T) -> T {
    operation()
}

/// Runs `operation` on the calling thread, whose registers keep their contents.
pub(crate) fn call_and_erase<T>(operation: impl FnOnce() -> T) -> T {
    let result = call_in_new_frame(operation);
    zeroize::zeroize_stack::<ERASED_BYTES>();
    result
}

/// As [`call_and_erase`] for one multiplication by a secret, which is on the path of every vote.
pub(crate) fn multiply_and_erase<T>(multiply: impl FnOnce() -> T) -> T {
    let result = call_in_new_frame(multiply);
    zeroize::zeroize_stack::<MULTIPLICATION_BYTES>();
    result
}

pub(crate) fn spawn_erasing<'scope, T: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    operation: impl FnOnce() -> T + Send + 'scope,
) -> io::Result<ScopedJoinHandle<'scope, T>> {
    thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, || call_and_erase(operation))
}

pub(crate) fn join_thread<T>(handle: ScopedJoinHandle<'_, T>) -> T {
    handle.join().unwrap_or_else(|payload| panic::resume_unwind(payload))
}

/// Runs `operation` on a new thread, or on the calling one if none can start, and then overwrites the 512 KiB of
/// stack below it.
///
/// The captures and the result are not erased. They may hold this crate's secret keys, which are boxed.
pub fn run_and_erase_stack<T: Send>(operation: impl FnOnce() -> T + Send) -> T {
    let mut operation = Some(operation);
    let mut run_once = || operation.take().expect("a thread that did not start has run nothing")();
    thread::scope(|scope| spawn_erasing(scope, &mut run_once).map(join_thread))
        .unwrap_or_else(|_| call_and_erase(run_once))
}

#[cfg(test)]
mod tests {
    use std::{fs::File, hint::black_box, os::unix::fs::FileExt};

    use blstrs::{G1Affine, Scalar};
    use ff::Field;
    use group::CurveAffine;

    use super::*;
    use crate::VoteSecret;

    /// Returns the stack of a new thread after `operation`, which runs below the frames that the read overwrites.
    fn capture_stack(operation: impl FnOnce() + Send) -> Vec<u8> {
        let (memory, mut stack) = (File::open("/proc/self/mem").unwrap(), vec![0; 2 * MULTIPLICATION_BYTES]);
        let run_and_read = || {
            let end_address = call_in_new_frame(|| {
                let padding = [0_u8; 4096];
                let address = black_box(&padding).as_ptr().addr();
                call_in_new_frame(operation);
                black_box(&padding);
                address
            });
            let start_address = end_address - stack.len();
            memory.read_exact_at(&mut stack, start_address as u64).unwrap();
        };
        thread::scope(|scope| scope.spawn(run_and_read).join().unwrap());
        stack
    }

    #[test]
    fn multiplication_by_a_secret_leaves_no_limb_on_the_stack() {
        let secret = VoteSecret::generate();
        let scalar = Scalar::from_bytes_be(secret.as_bytes()).unwrap();
        let montgomery_form = scalar * Scalar::from(2).pow_vartime([256]);
        let bytes = [scalar.to_bytes_le(), montgomery_form.to_bytes_le()].concat();
        let has_limb =
            |stack: Vec<u8>| stack.array_windows::<8>().any(|window| bytes.as_chunks().0.contains(window));
        assert!(!has_limb(capture_stack(|| _ = black_box(secret.0.sign_point(&G1Affine::generator())))));
        assert!(!has_limb(capture_stack(|| _ = black_box(secret.get_public_key()))));
        assert!(has_limb(capture_stack(|| _ = black_box(G1Affine::generator() * black_box(scalar)))));
    }
}
