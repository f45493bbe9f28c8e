# Keeping secrets out of dead memory, and out of the vector arithmetic

## What `genesis` left behind

The polynomial was a `Zeroizing<Vec>` and every key zeroized itself on drop, so the guess was that only a stray stack copy remained.
A test traced the real command, stopped it in `exit`, and searched its writable mappings for 64-bit fragments in canonical, Montgomery
and hex form. With 4 validators it found the group secret, other coefficients, shares, and **the seed**: `rand::rng()` keeps a ChaCha key
from which all its past output follows. No search for the secret itself would have shown that, so the test tries every window as a seed.

| Option | Verdict |
|---|---|
| More `Zeroize` calls | They reach only the last location of a value, not moves, spills or the frames of `blst` and `serde` |
| An allocator that erases on free | It covers the heap only, and every validator would pay for it on every block |
| Deal in a child process | The child's memory is as readable as the parent's |
| The kernel's generator, boxed keys, a file buffer that cannot grow, and short-lived threads that erase their stack | Chosen |

A thread rather than a call, because `memcpy` leaves data in vector registers, which end with the thread. The thread's stack was first
only 32 KiB larger than the erased part, so that a deeper operation would crash instead of leaking. glibc takes thread-local storage
from the same allocation, which would have crashed any program with large thread-locals, so it is now twice the erased size.

`PR_SET_DUMPABLE` rather than `RLIMIT_CORE`: the limit does not bind a piped `core_pattern`, and children inherit it. The call is where
keys are made and read, so that no command can forget it. `mlockall` was left out: common limits are 64 KiB to 8 MiB, and the shares go to
files anyway.

## Signing shares with `blst`

Thread CPU time for width 4, the fastest of 2,000 alternating calls on a busy machine, so only the ratios count.

| Method | µs |
|---|---|
| `blst_p1_mult` (constant time, with the endomorphism) and one inversion per point: chosen | 377 |
| The same with one inversion for all points | 368 |
| The four multiplications alone, which is the floor for `blst` | 362 |
| `blst_sign_pk_in_g2`, which inverts by exponentiation | 435 |

All points of a share multiply one message, so a comb could share the doublings, which cost 40 µs per point: at most 120 µs. But the
fixed-base tables of `blst` are indexed by the scalar, so we would need our own recoding and table selection on secrets, which is what had
to go. The shared inversion gains 2% of an operation that is presigned, and was not kept.

## Clients on `blst`

The verifiers also used our own Miller loop over precomputed lines when the vector code was off. They now call `miller_loop_n`, which
costs 642 instead of 526 µs (`vector-arithmetic.md`). Validators keep the vector code for their own checks.

Rust's privacy enforces the split: the vector code is a private submodule of `bls_scheme`, and a key's scalar is private to `secret`. A
second crate would do the same at the price of another package. The test looks at what the linker kept in an executable that only deals,
signs and verifies, which holds for all inputs, where a call counter would hold only for the tested ones.

The coefficients of batch checks still reach the vector code. They are secret but are no keys: whoever learns them can only make a merge
fail its final verification. Folding 16 shares with `blst` would take 1,593 instead of 320 µs.

The adopted differential tests found no fault in the vector code. They did show that the batched addition of `blst` is wrong for the two
points with x = 0. No encoding yields those points, and a test now pins that.
