# Clients: chain identity, resends, and the extremes of the genesis

Times are single runs on loopback, in the dev profile, on a shared 32-core machine at a load average of about 20, against
validators of the first release. They show orders of magnitude only.

## A chain id that older validators cannot ignore

`submit` with one chain's genesis made the transaction final on another chain. A `chain_id` in the body fixes that only for new
validators: released ones ignore unknown body fields.

| Option | Cost | Verdict |
|---|---|---|
| The body alone | none | Leaves the fault in place on every released validator |
| Read the status first | one more round trip for everyone, or a cache that goes stale | A released status has no chain id either |
| Read `/v1/genesis` first | up to 55 MB | No |
| Also send a query parameter (kept) | none on new validators, two round trips on released ones | Released validators refuse unknown parameters |

After that refusal, the client reads block 1, whose parent hash is the chain id. It verifies no signature there, since a dishonest
endpoint can forward a transaction anywhere. The result is not cached, because a port may serve another chain later. A released
validator without any block is therefore not sent a transaction.

## `expired` starts a search

`expired` was a permanent error, although it only says that a validator has forgotten the id. Running `get_outcome` after the failed
pass has two flaws. One silent endpoint makes a pass last the whole timeout, so the Rust search runs beside the submissions. And one
lying validator could make each of its clients download 65 s of blocks for each fresh transaction, so no block is read before a
certified header is past the expiry.

A resent payment took 0.04 s in the command and 1.5 s in TypeScript at 500 ms blocks, and 2.2 s and 7.4 s at 10 ms blocks. Across a
real network the latter exceeds any fixed default timeout, so the default lets a search finish.

## Large blocks

With 16 MiB blocks, the released `outcome` failed with `overloaded` in one of two runs. It kept 16 downloads open against a
validator's budget of 12 MiB, and stopped reading them while it retried one. With the limit raised to 80 MiB, 16 lying responses would also hold 1.3 GB.
Now a batch shares one block's limit, its length follows the size of the last batch's blocks, and it completes before any retry.
A search across several such blocks peaked at 64 MB.

Fetching headers first and skipping empty blocks was rejected on paper: a header bounds its body only by 64 KiB a transaction, so
a loaded chain would be read one block at a time.

A timeout restarts with each MiB, and progress postpones the hedge. The price: an endpoint that sends garbage at just above
0.5 MiB/s holds off the hedge for up to 160 s, and in TypeScript, at 0.25 MiB/s, holds the request for up to 320 s.

## Slow and fast chains

With 60 s blocks, the released `submit` timed out after 10 s; now it returned the proof after 47 s. A constructor of options for a
genesis was rejected, because existing programs pass `Options::default()`. The client adds the genesis's excess over the defaults
instead, which changes nothing on a default chain.

With 10 ms blocks, TypeScript's `follow` at level saved delivered 102 blocks in 10 s, and ended 9 s behind. Batching the pairings
cannot close that gap, since each signature still needs a hash to the curve and a subgroup check. `followHeaders` verifies the last
object of each network read, and links the others by hash: 964 blocks in 10 s, and 0.4 s behind. It returns no certificates, because
those of the other blocks are unchecked.

A vote key takes 2.5 ms to decode in JavaScript, so the first verification among 4,000 validators would block the event loop for
about 7 s, and every concurrent timeout would pass. The client decodes them in slices of 100 ms.
