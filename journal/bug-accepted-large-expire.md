# A healthy cluster accepted more large transactions than its blocks took

**Found by** an independent test of the HTTP API, by a model. With `max_block_bytes` at 128 KiB and payloads of 64 KiB, a quarter of the accepted transactions expired.

**Cause.** Admission counted bytes, but such a block holds one transaction, which is half of its limit. Clients below an equal part could also exceed the window by half.

**Fix.** The largest block counts in whole transactions of the submitted size, and the second bound is [replaced](bug-light-client-refused.md). That alone still let one
transaction expire in the simulator: validators of different shards each accept a burst before a block shows the others'. So all shards together now claim at most the largest
blocks of half of the lifetime. With two thirds, one still expired, and with a half it did in 2 of 12 seeds: a block with one transaction always took that of the
nearest sender. Among equal candidates, the one that expires first is now chosen.

**Cost.** An idle validator accepts a smaller burst if there are many shards and the lifetime is short: by the formula, 1 MB instead of 3.3 MB with 4,000 validators and 15 s.

**Test.** `largest_transactions_of_many_clients_do_not_expire_in_the_smallest_blocks` in `crates/sim/tests/simulator/admission.rs`.

**Open.** An independent test of the clients, by a model, sent one such transaction to each of 16 validators, with blocks every 5 s. All were accepted, and 3 expired.
A validator with an empty backlog cannot tell that from a single submission, so the only rule that prevents it refuses every such transaction on an idle cluster. That was not applied.
`one_large_transaction_at_each_validator_does_not_expire_in_the_smallest_blocks` is expected to fail.
