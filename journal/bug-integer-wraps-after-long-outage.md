# Sizes times durations wrapped after a long outage

**Found by** an audit of integer arithmetic, by a model. The release profile has no overflow checks.

**Method.** Clippy's `arithmetic_side_effects` and its three lints on lossy casts listed the operations of `types`, `consensus`, `protocol`, `network`, `storage`, `api`, `client`, `config`, `node`
and `cli`. The list was read, and an operand that a peer, a client or a file can supply was traced to its bound. The harness and the cryptographic crates were not audited.

| Source | Why nothing wraps |
|---|---|
| Heights, views and slots of peers | They are compared with a window, or certified, before any addition. Times saturate |
| Stripe layouts, datagrams and frames | Lengths have at most 32 bits, and are checked while they are decoded |
| HTTP requests | Timeouts and expiry times are clamped, and heights are compared first |
| The genesis and the configuration | Each number has a range |
| The log | Heights and lengths have a maximum, besides their checksum |

**Symptom.** Two estimates multiplied a block size by a duration that has no bound: the time between the slots of the last blocks, and the time that a block took to arrive. With 16 MiB, that
wraps after an outage or a pause of 13 days. The admission window, or one sample of the block size, was then too small. Neither affects a vote.

**Fix.** The window needs no such product. The others use 128 bits, in `scale_value`.

**Rejected.** Overflow checks in the release. A panic aborts, so an overflow in an estimate, which all validators compute alike, would stop all of them at once.

**Tests.** `restart_after_ten_years_overflows_nothing` and `pause_of_ten_years_overflows_nothing` each panic without the fix. They do so in `admission.rs` and `capacity.rs`. The three products in `arrivals.rs` were found by reading.

**Cost.** Four divisions of 128 bits for each block.
