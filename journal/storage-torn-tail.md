# Telling a torn tail from damage

**Problem.** After a power cut everywhere, every log may end in an incomplete write. If that made validators lost, none could
obtain a floor and the chain would halt for good. But a flipped bit in the last synced vote also looks like a bad last record,
and cutting it off would let the validator vote twice.

| Option (reasoned about, not built) | Why not |
|---|---|
| Cut at the first bad checksum | Drops a flipped last vote silently. |
| Bad record followed by a valid one means damage | Unsynced pages persist out of order, so a power cut makes validators lost. |
| A marker written after each sync | Unsynced, it is missing after just the power cut that matters. Synced, it doubles the syncs. |
| Write each vote twice | Survives one flip, but garbage over both copies is silent. |
| Keep every valid vote, drop bad payloads | After a power cut a validator resends a vote whose block it does not have. |
| A payload with an all-zero sector is torn | Transactions may be zeros, so a flip in such a block cuts off the vote behind it. |
| A checksum and marker in every sector | Sound, but every read and write must interleave them. |

**Choice.** An incomplete write can only turn bytes into zeros, and a flip changes one word. Votes live in 64-byte frame headers that
never span a sector and end in a marker with eight set bits. A header records how many zero words its payload has, and up to where
the log was synced. A frame is torn only beyond that offset, and only with a zero marker or two more zero words (or as the last
frame, where cutting drops no vote). Any other bad header makes the validator lost; any other bad payload loses that record alone.

What remains: a torn write that loses exactly one nonzero word of a payload is taken for damage, so a later vote is kept without that
payload. That is safe, and needs a sector that is almost all zeros. Zeroing the last sync is the same as an old disk.

A case that is easy to miss: when the tip's body is damaged the tip must move down, but the votes of the views between were already
discarded. Recovery raises the floor to the old tip's view.

**Do the tests see it?** Six rules were removed in turn: one zero word instead of two, no zero-word rule, every bad header torn, synced
offset ignored, no floor for a damaged tip, no truncation. Five were caught. The last was not, because the zeros written ahead
happened to cover the short tails of the tests; a test with a long tail now catches it.
