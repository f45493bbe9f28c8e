# The lanes under overload and beside faulty validators

**Each transaction is offered once, and two traced bugs are fixed. A gate on repairs is reverted.** eb9a39ab has that gate.
[lanes-only.md](lanes-only.md) has the misses from which this started. All figures are from the simulator.

## Kept

| Change | Cause that it removes | Effect |
|---|---|---|
| An offer omits what the branch of its *base* holds, and only a descendant of that block takes it | Each proposer got all that was not final | 97 offers for 100 transactions instead of about 200. On the slowest hosts, 206 transmissions instead of 423. The ordinary round and transaction times are unchanged |
| An entry validator leaves a source that claims a limit without an open batch | It waited 3 s, and its submissions only 2 | Refusals in 0 of 8 seeds instead of 5 |
| It chooses no new source whose lane has repeatedly delayed views | It went from one faulty source to the next | With false tips at the low load, the worst p99 of 8 seeds from 7.2 to 5.0 s. At the high load, one seed has 7.6 s |
| A late batch limits its lane beyond its acknowledgement only if no repair explains the delay | The first repair after a relay's failure limited the lane for 1 s | No gain was measured alone |
| The stripes of a body of up to 32 KB are no bulk messages | A cut of 39 batches has 1,116 bytes, so it was not copied. It queued for 337 ms behind batches, and its view was skipped | With blocks every 5 s, 0 of 64 seeds have refusals instead of 1, and the slowest round of 4 takes 342 ms instead of 443 |
| A voter has at least 256 KB for open batches | Sources count them in blocks, and voters in memory, which for 16-byte transactions is six times more. So voters dropped the batches of correct sources | 0 of 32 seeds with blocks of 2 KB miss the bound on inclusion, instead of 2 |

Mistakes on the way:

- The first offers waited for a *valid* block. After a rejected one the next proposer seals at once, so it had nothing.
- Naming only the previous transaction, in place of a block, was not built. That one can reach a block by another way, and so hide a gap.
- Two fixes of the open batches let voters hold what sources may send at any block size. With blocks of 64 KB, three seeds of the campaign then exceeded its bound on memory.
  So the mismatch remains above the smallest blocks. The fix belongs in the source, which should count memory too.
- Seeds 460, 564, 926, 1082 and 1173 passed before any fix, since the timing had changed. Of seeds 400 to 1,599, only 1370 missed the bound.

## Repairs on congested links

**Profile.** After six links of 40 Mbit/s fall to 4, they carry 1.5 MB in a slot. The validators sent 1.5 to 2.5 MB of repairs in each of the next four slots,
mostly for stripes that were only queued, and bulk messages took up to 27 s. Three entry validators left working sources.

**Roofline.** The windows hold about 1 MB of payload, which such a link drains in about 2 s. Empty blocks can pass meanwhile, so rounds of about 1.2 s are possible.

eb9a39ab has four changes. A lane sends one request at a time while an answer is overdue. Late stripes delay requests before any duplicate has arrived.
Stripes up to 700 ms late do not count while repairs are answered within 9 ms. An entry validator waits longer for a limited lane that advances.

| Case | Without | With |
|---|---|---|
| Loss of capacity, 6 validators: slowest round, median and worst of 8 seeds, ms | 3,406 and 5,936, at 2bc1a663 | 1,280 and 2,528 |
| `capacity-drop`, round p99 of seed 1 | 4,893 | 5,400 |
| `policers`, seeds 1 to 4 | 2,942, 2,156, 2,234, 2,555 | 927, 955, 1,056, 2,077 |
| `slow-link` | 454, 1,547, 2,308, 609 | 1,321, 405, 468, 433 |
| `overload-100-mbit` | 1,104, 915, 677, 561 | 2,391, **14,548**, 622, 566 |
| Seeds with refusals at the start of a load behind late relays | 4 of 4 | 5 of 16 |

The round of 14.5 s is not traced, and is the reason for the revert. It is the first thing to examine, since the other cases gain.

| Variant | Result |
|---|---|
| The gate alone | No gain: a median of 2,933 ms against 2,565, in 12 seeds |
| Late stripes delay every request by up to 3 s | 1,382 ms after the loss of capacity, but 5,476 against 2,929 behind policers, where stripes are lost and not queued. Hence the bound of 200 ms for batches that a cut names |
| Queueing is at most 8 times the delay of the latest answers | Rounds of 9 s behind a slow region, whose neighbours answer each other at once. With local and remote answers apart, 2.5 to 5.1 s in `slow-link`, and expiries |
| Queueing is at most 8 times the lower quartile of the stripes' ages | Refusals behind late relays in 9 of 12 seeds, and 4,452 ms behind policers |
| A limited window grows by at most 30% in a round trip | No clear change |

Two causes remain in the traces. With 24 validators, control messages also take seconds after the loss of capacity, so the next attempt belongs in the transport.
Behind policers, blocks carry up to 300 KB inline in the first seconds, before any lane is limited.

The overload on links of 5 Mbit/s, and the largest transactions in the smallest blocks, were not examined.
