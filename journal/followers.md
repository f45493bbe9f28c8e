# Followers: freshness and failover

## Problem

A follower must keep P5 without keys, a trusted upstream or a right wall clock. It must also leave a useless upstream, although a halted chain looks the same.

## Nonces

A validator's vote carries one hash. With followers, that hash is the root of a tree over its own nonce and theirs, so no peer message changed.

- The nonce route is public. The HTTP thread therefore joins the nonces of 20 ms into one root, and the protocol thread gets at most 50 a second.
- A nonce stays in every tree until a final block covers it. With only the next vote, it would be lost whenever the combiner keeps a later nonce of that validator.
- A hash chain instead of a tree needs no rebuild, but its paths grow with each nonce. It was not built.

## Failover

Silence alone is a poor signal: one skipped view would move every follower to a distant upstream. Receipts give evidence at no cost, because nonces go to two upstreams
anyway. Streaming from two upstreams would double the traffic, and was not built.

The first version passed the process tests. The deterministic tests (`crates/sim/tests/follower`) then found two faults, and reading the fix found the third:

| Rule | Failure | Replacement |
|---|---|---|
| Move to any upstream that claims a later block | Two liars passed the stream to each other, 24 times in 30 s, and the correct upstream was never tried | Only the second upstream's claim counts, and that role rotates |
| 128 KiB more of a frame is progress | At 100 kB/s that takes 1.3 s, above the 1 s after which a claim counts. A block of 1.5 MB was abandoned 28 times in 35 s | Any byte is progress, within a timeout for the frame |
| The frame limit bounds such progress | By calculation, 64 MiB last over 8 minutes | That timeout starts at 4 s, and doubles when it ends a stream |

The block of 1.5 MB now arrives at the third attempt.

Seed 94 then showed an upstream whose lag let readiness expire before each block, and restart the term after it. Three expiries now end a stream.
In a run that killed a region, its follower stayed on a remote upstream for good. It now returns to an earlier upstream that proves to be ahead. One that serves receipts
and withholds saved certificates causes refusals at each return, so the delay between returns doubles.

## Speed

The goal was a catch-up at 50 times the chain's rate, in 512 MB. One thread with one pairing check for each block reached 174, 208, 218 and 222 times, in 31 to 33 MB,
so the checks of several blocks are not batched. The chain had 4 validators and about 480 blocks. Larger sets, longer histories and many subscribers were not measured.
