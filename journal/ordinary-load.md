# The last milliseconds at the ordinary load

**Problem.** 1,000 validators on 24 machines should reach level full within 345 ms, where the network's floor is 300. In three equal regions, each of the
three wide-area hops needs only about 30 of the last region's 333 votes. Yet a combiner waited for its whole shard, which takes about 10 ms on a host of 42 validators.

## Each change

Simulated `zaredo.toml`: 1,000 validators on 24 hosts of 8 cores, 2% offline and 2% bad signatures, one seed and 12 rounds. A round ends when half of the slowest region has the certificate.

| Variant | Full p50 / slowest, ms | Transaction p99 | CPU ms |
|---|---|---|---|
| Before | 367.6 / 372.4 | 912 | 9.21 |
| **A combiner sends its first 8 votes at once** | 357.8 / 359.0 | 905 | 9.26 |
| Its first 5 instead | 356.8 / 358.9 | 905 | 9.28 |
| 8, and **the relays of a host serve its members in one order** | 356.4 / 357.7 | 901 | 9.25 |
| And **the nonce paths follow the proposal** | 354.9 / 356.4 | 901 | 9.22 |
| And aggregators send at a growth of 30% instead of 80% | 355.9 / 358.4 | 904 | 9.24 |
| That, with the first 4 votes | 355.3 / 357.5 | 905 | 9.26 |

The bold changes are in the product. The aggregators' growth rule stayed, since a lower one gained nothing on hosts of unequal speed either.

The second build of the next table also has the other changes of that day.

| Hosts of unequal speed, 12 rounds | Full p50 / slowest: before | After | Saved p50: before, after |
|---|---|---|---|
| 1.5 to 3.75 times slower | 413 / 425 | 404 / 409 | 533, 451 |

**On real machines no gain is established.** The two runs with these changes had a full p50 of 409 and 398 ms at a mean steal time of 14%. Those without had 382 to 384 at 8%.
[The tables](where-the-time-goes.md) have the steps of both. In five regions, [one pair](comparison-on-machines.md) had 369 / 448, against 381 / 494 for dab586e.

## Level saved

A saved certificate waited for the next vote's sync whenever the slot was up to eight syncs away. That vote comes up to 115 ms after the slot, so the wait mostly expired unshared.
It now waits only from four syncs before the slot. With 60 validators and syncs of 8 to 16 ms, the slowest saved round followed the slowest full one by 205 ms before.
The test now allows 110, with 102 validators.
Three syncs were too few for `saved_certificate_shares_the_sync_of_the_next_prepare_vote`, with 3.79 syncs a block.

A region has 333 validators, and the certificate needs 334. So after a proposal from the farthest region, that region needs a store vote of another, and the floor of level saved is 360 ms.
The simulated gap between the slowest full and saved rounds is 80 ms. That leaves 20 ms of the goal of 100, which real hosts exceeded before the change: 93, 120 and 123 ms at p99.

## Small sets keep two earlier rules

Three tests of 13 to 22 validators failed with the late nonce paths and the shorter wait. Both changes now apply only from 100 validators on, and no limit of a test changed.

| Test | With the change | Without | Reading |
|---|---|---|---|
| `star_that_never_stalls_stays_ready_and_ends_its_queries_with_the_cut`, six further seeds | 4 miss, with 83 to 93% ready | 2 miss, with 92 and 94% | Perhaps real: the routed block then precedes the path at the hub. The test is marginal in both |
| `margin_allows_no_quorum_that_needs_a_slow_region_of_two`, 24 seeds | 3 refuse for 42 to 80 s | 2 refuse for 60 and 87 s | Chance. **Its bound of 30 s holds for its four seeds, and not in general** |
| `sources_that_flood_their_lanes_cost_few_slots` | One seed misses 6 slots, against a limit of 4 | Passes | Not traced |

## The full p99 of 345 ms is missed

The simulated critical path after these changes, for a proposal from the farthest region:

| Step | ms | Least, by the simulator's prices |
|---|---|---|
| Three delays between regions | 300 | 300 |
| Sealing, and two levels of relays until the first bodies are valid | 10 | 2 |
| The sync of the prepare vote | 5 | 2 |
| Combiner and aggregators, until the proof exists | 8 | 3 |
| The proof's way down, and the sync of the commit vote | 6 | 3 |
| Combiner and aggregators, until the preliminary certificate exists | 9 | 3 |
| The merge | 12 | 4 |
| The full certificate's way down | 5 | 2 |
| Sum | 355 | 319 |

The last column is an estimate, which adds each hop's pairing checks and syncs without any queue. These runs bound what further work can gain:

| Bound | Full p50 / slowest | On the unequal hosts |
|---|---|---|
| The product | 355.5 / 359.7 | 404.0 / 408.5 |
| A merge that costs nearly no CPU time, as early merges would | 352.8 / 357.1 | 392.2 / 400.1 |
| Checkers wait an eighth as long for their group | Not run | 403.7 / 407.8 |
| A core for each validator | 350.8 / 351.7 | Not run |

**Early merges were not built.** They gain at most 3 ms on quiet hosts, which does not reach 345. On busy ones they would gain more, since a merge waits for the slowest of 24 mergers.

In five regions the simulated slowest round takes 403 ms, against a floor of 268. If London proposes, it has the prepare proof after 212 ms at best, and its
[confirmation](bug-k4-final-without-quorum.md) needs 133 more to Sydney. So the protocol's floor there is 345 ms, and 1.2 times the network's is out of reach without a change of that rule.

## The CPU time of 0.3.0 is missed

On 24 machines a validator takes 9.6 to 9.8 ms for a block, combining aside. dab586e takes 9.2 to 9.5, and 0.3.0 took 9.1 on other machines. The [floor](cpu-roofline.md) is 1.7 ms.
The changes above leave that unchanged. Simulated messages for each validator and block, of 20.9:

| Stripes | Certificates | Votes, shares and merging | Commit gate | Nonces | Surveys, clocks and probes | Transactions | Receipts |
|---|---|---|---|---|---|---|---|
| 4.4 | 5.7 | 5.2 | 1.6 | 1.7 | 1.3 | 0.5 | 0.5 |

Link probes and the nonces' way to each new proposer cause three quarters of the handshakes. Each of the gate, the probes, the receipts and the fourth sync fixes a bug, so none was removed.

`perf record -e cpu-clock` on 200 validators, with both builds at the same time on a busy machine. These are thousands of samples, in one run.

| | dab586e | 2ba71b76 with the changes |
|---|---|---|
| Protocol thread: curve arithmetic | 25.4 | 25.6 |
| Kernel | 18.5 | 18.0 |
| `protocol` and `consensus` | 9.8 | 12.0 |
| The driver, collections and other libraries | 10.4 | 12.9 |
| Network and TLS | 7.6 | 8.5 |
| `malloc`, copies and hashes | 8.7 | 9.1 |
| The other threads | 18.8 | 19.8 |
| Sum | 99.1 | 105.9 |

No function outside the curve arithmetic grew by more than 0.4% of the sum. That run had 42 messages for each validator and block, against 38.
The likely cause is more wake-ups, each of which passes through more code with cold caches. The machine has no counters to confirm that.

| Release profile | CPU time against thin LTO, in runs at the same time with 48 or 120 validators on a saturated machine |
|---|---|
| `codegen-units = 1` | -17, -10, -1, +3, +4, +5% |
| That, and `lto = "fat"` | -11, -8, -7, -7, -6, -4, -1, +1, +1% |

Fat LTO probably saves about 6%, which is the regression. It is not the default: its link runs on one thread, and that build took 22 minutes at a low priority on the busy machine.
`CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1` selects it.
