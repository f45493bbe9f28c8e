# `get_outcome` panicked with `hedge_delay: Duration::MAX`

Found by an independent test of the clients, by a model: "overflow when adding duration to instant".

**Cause.** The grace period of the outcome search was added to `Instant::now()` unchecked.

**Fix.** The sum saturates, and the deadline is a `sleep`. `create_transaction` truncated a huge lifetime, and saturates too.

**Test.** `the_longest_durations_cause_no_overflow` in `crates/client/tests/client/outcome.rs` sets every option to the maximum.

**Cost.** None.
