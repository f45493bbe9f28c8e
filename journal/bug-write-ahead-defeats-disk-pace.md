# Writing batches ahead hid a slow disk from the lanes

**Found by** a tester, a model, with four validators of which one was stopped and one had a disk of 4 MB a second, under twice that load.

**Symptom.** 50 to 68 of 81 heights were saved in 40 s, with gaps of up to 3.5 s. Before [batches were written ahead](batches-written-ahead.md) it was 78 to 81. No data was lost.

**Cause.** The lanes divide a block's size by the time of its sync, which now wrote only the remainder. The limit of a quarter of the time was meant to prevent that. But it timed only the writes,
which a cache makes free, and the lanes take the higher of two rates, so one block that was written ahead was enough.

**Fix.** The `log` thread divides the bytes that its syncs have covered by the time of all its writes and syncs, over about two views. Below 20 MB a second, and before any measurement, it writes nothing ahead.
A slow disk therefore gets the same writes as before. A faster one keeps up with full blocks of the default size and interval.

| Saved heights of 81, side by side | Whole blocks | Written ahead | With the fix |
|---|---|---|---|
| 4 MB a second | | 60 | 81, 81 |
| 1 MB a second, under three times that load | 81 | | 81 |

On the machine's own disk, 24 validators at the peak load still stored 85 to 96% of their bytes as fragments.

**Not fixed.** A disk above 20 MB a second still looks faster than it is. That matters only if a chain's largest blocks and interval allow more than that disk's rate, which was not run.

**Test.** `disk_that_pays_for_its_writes_at_the_syncs_gets_batches_only_while_it_is_fast` in `crates/node/src/batch_queue.rs`.
