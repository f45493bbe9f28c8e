# One frozen endpoint removed all retries of a submission

Found by an independent test of the clients, by a model. Three endpoints refused once and were ready 2 s later. The fourth was frozen, and
`tiercert submit` failed after 10 s.

**Cause.** Retries ran in passes, and a pass ended only when every attempt had. TypeScript and the download of a block had the same rule.

**Fix.** An endpoint that has failed returns to the end of the queue, with its own backoff. It is asked when the latest attempt fails, freezes
or is due for a hedge. Retrying on a timer alone was rejected: it would resend to an overloaded validator while another one already holds the transaction.

An endpoint that served each block just within the timeout could also keep a reader of all blocks behind for good. After a download that
took over a block interval, the next request starts at the next endpoint.

**Tests.** `a_frozen_endpoint_delays_no_retry_*` and `a_download_that_is_slower_than_the_chain_moves_the_next_one` in
`crates/client/tests/client/liveness.rs`, and the like in `clients/typescript/test/failover.test.ts`.

**Cost.** A client whose own link is too slow for the blocks rotates through its endpoints.
