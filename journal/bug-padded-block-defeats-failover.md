# An endpoint that padded its blocks held both clients for minutes

Found by an independent test of the clients, by a model. 79 MiB of spaces, at one MiB each 1.5 s, made each block take 119 s.

**Cause.** Each MiB restarted the timeout and postponed Rust's hedge, without a limit. TypeScript had no hedge.

**Fix.** After 10 s one more endpoint is asked, whatever the progress, and the first complete answer wins. The two downloads count their
progress together, so that neither times out on a slow link. A size limit from `transaction_count` was rejected, since 640 transactions
allow the whole 80 MiB. So was cancelling the slower download, which an endpoint could win with a burst of garbage.

**Tests.** `an_endpoint_that_pads_a_block_does_not_hold_the_client` in `crates/client/tests/client/downloads.rs`, and the like in
`clients/typescript/test/failover.test.ts`.

**Cost.** Where the client's link is the limit, the part of a download beyond 10 s takes twice as long.
