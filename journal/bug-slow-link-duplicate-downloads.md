# On a slow link, the Rust client's hedges made a large block undownloadable

Found by an independent test of the clients, by a model. At 1 Mbit/s, a block of 1.6 MB arrived in 15 s from one endpoint, and never from four.

**Cause.** Only a whole MiB counted as progress, so hedges started. They shared the link until none received a MiB within its timeout.

**Fix.** 64 KiB postpone a hedge, and the downloads of one block count their progress together.

**Test.** `a_slow_link_carries_at_most_two_downloads_and_neither_times_out` in `crates/client/tests/client/downloads.rs`.

**Cost.** The timeout is checked once in each period, so a download that stalls may last up to two. Its hedge starts much earlier.
