# When a validator may say no

**Problem.** A proof verifies itself, but `expired`, 404 and "too far in the future" do not, and a wallet that believes one pays twice.
The first release gave each of them wrongly: with damaged recent blocks, before its saved height had caught up, for a payment that had
left the transaction index, and with a wrong clock.

**Decision.** Every negative answer derives from one snapshot (`Progress`), taken before the lookup. It needs a `ready` validator and an
index that is complete up to the snapshot's height. Otherwise the answer is 503.

| Question | Rejected | Chosen |
|---|---|---|
| Has a transaction expired? | The local clock, which may be wrong | The slot after the latest final block |
| Is an expiry too distant? | The local clock alone: the protocol finds a wrong clock only with the next block | Also the latest slot plus monotonic time. If the two disagree, 503 |
| A payment that is older than the index | A longer retention, which only moves the limit | A search of the stored blocks of its window, one at a time |

A clock that is behind by less than the detection limit still adds its lag to the staleness of `latest`.

**What failed.** The obvious process tests passed against the first release, so they showed nothing:

| Fault | Passed there | Fails there |
|---|---|---|
| Damaged blocks | Two blocks: repaired before the validator was ready | 14 blocks, and 150 ms for each request: `expired` |
| Staggered partition | Two validators: one peer sends one burst of proofs, and readiness took two | A third joins them: a submission is accepted |
| Saved height | A restart or a partition with empty blocks: the last gap closed at once | 6 MB missed, at 1 s blocks: 404 from a ready validator |
| 5 s blocks | No delay: no transaction outlived a block in the pool | 30 ms of delay: 454 of 1,327 refused |
