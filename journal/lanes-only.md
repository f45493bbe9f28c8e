# The lanes as the only data path

**The estimates are deleted, and a transaction is accepted only with credit from its source.** b8490b31 is the last commit with their code.
The parent of 21a03026 is the last that can select them, with `data_path`. [lanes-redesign.md](lanes-redesign.md) has the misses from which this started.
All figures are from the simulator. Most builds had several changes, so gains are attributed by traces unless a switch is named.

## Admission

The entry validator accepted 3 s of its lane's last rate, and a guessed burst of 3.3 MB. Both are wrong whenever the rate falls or is unknown.

| Option | Result |
|---|---|
| Smaller guesses | Not built. Tests demand both that an idle validator accepts 3.3 MB and that a burst on 5 Mbit/s does not expire |
| 202 on the source's receipt | Not built. A transaction that was sent cannot be refused any more |
| **The stream's window is the credit, and the excess waits unsent** | Chosen. It needs no message, and removes `SpaceClaim` |

The wait is 2 s and not the design's 1 s, since by calculation a burst of 5 MB needs five round trips of slow start. Three tests of expiry that were expected to fail now pass.
Three mistakes followed:

- A client that pipelines requests loses lifetime in its connection, and 7 of 89 accepted transactions expired on real processes. Under overload one now needs 1.5 times the latest time to finality.
- A lost segment left the window full for good, if its entries became final by another way. Counting that as a failed source caused cascades of failovers, and a timeout of 5 s caused refusals in the random campaign. The stream now restarts.
- Start-time fair queueing let a light client wait behind 60 heavy ones with equal start times. Light clients now have priority.

The least credit is one transaction for each validator, so n of the largest can still expire in the smallest blocks. That needs a reservation message.

## The window

| Change | Cause that it removes | Effect |
|---|---|---|
| Small proposals overtake batches. Hedges are as small as the inline space. Any message of a source renews its timeout | After a loss of capacity, empty blocks queued behind seconds of batches, and entry validators left working sources and flooded the proposers | Slowest round from 13.9 to 3 to 5 s |
| A window under 96 KB holds fewer batches, and the base includes the hosts' delay | Batches of 7 KB cost more messages than payload, so a smaller window added load | No refusal on slow hosts, where 297 were refused. The first burst on 5 Mbit/s passes |
| A voter asks the proposer at once if no relay delivered the proposal. Acknowledgements are repeated to new combiners. Small batches of a large set get a block's parity | The survivor of a frozen region waited 1 s for dead repairers | Slowest round from 2,742 ms to under 1,700 |
| A lane is excluded when its batch came only from the proposer | Faster fetches saved the view, so a faulty source was never excluded | From 15 missed slots of 40 to at most 12 |

**Telling a fixed delay from a queue failed.** Relays that are 240 ms late add up to 480 ms to a round trip, and the target is 200 ms.

| Target | Seeds of 16 with refusals behind late relays: steady; at the start | `overload-100-mbit`: round p99, link share |
|---|---|---|
| **200 ms** | 2; 15 | 581 ms, 59%. Two more seeds: 1,092, 52% and 470, 59% |
| Always 400 ms above the longest path | 0 of 4; 0 of 4 | Not measured. Tests of short lifetimes and long intervals failed |
| That, until the round trip follows the bytes in flight (57d5a056 has the first version) | 0; 0 | 1,224 ms, 50% |
| That, unless the stripes of a batch are also spread by 30 ms | 1 of 4; 0 of 4 | 581 ms, 59% |
| 200 ms, until a smaller window leaves the round trip unchanged | 1; 15 | 1,075 ms, 53%. Two more seeds: 4,310, 46% and 705, 59% |

Other lanes and draining queues make the round trip look independent of the window, and slow start overshoots before any evidence exists. Short rounds matter more than
throughput beside faulty validators, so the plain target stays. The next attempt should be at the receiver: duplicates that always come from the same few relays are no queue.

For a loss of capacity and for policers, these did not bring rounds reliably under 1,500 ms: priority for proposals up to 32 KB, pulls that wait up to 3 s, a third of the additive
increase, and no failover while the stream advances. All four together gave 1,552 ms for the first, and 6,570 for the second. Behind policers, the slowest rounds are those of validators that no quorum needs.

## Results

    tiercert-sim compare

| Case | Round p99, ms: before, after | Transaction p99, ms | Expired |
|---|---|---|---|
| `overload-100-mbit` | 478, 581 | 4,288, 3,755 | 0, 0 |
| `policers` | 2,217, 747 | 11,289, 6,486 | 103, 5 |
| `slow-link` | 569, 2,037 | 10,570, 10,940 | 151, 0 |
| `slow-disk` | 561, 582 | 9,953, 5,715 | 208, 10 |
| `capacity-drop` | 3,421, 8,431 | 16,733, 16,060 | 1,172, 505 |
| `faulty-withholding` | 1,170, 1,169 | 5,523, 5,629 | 0, 0 |

The cases without overload or faults are unchanged. **Two got worse, and neither is traced.** `slow-link` gave 431 ms on the build before, and 809 and 1,366 with other seeds, so one seed says little.
`capacity-drop` gave over 8 s in every variant.

With the estimates, a proposer got each transaction once. It now gets all that is not final, which is about twice at the ordinary load, and over three times on hosts whose rounds take seconds.
On links of 5 Mbit/s, 6 of 64 seeds of `first_full_blocks_do_not_stall_links_of_5_mbit_s` miss a limit. Seed 460 of the random campaign misses the bound on inclusion, beside faulty validators that fill the sources' queues.
With blocks every 5 s and an overload at one validator, seed 39 of 64 has refusals by a validator that is not ready. It passed at 57d5a056, and is not traced.
[lanes-under-overload.md](lanes-under-overload.md) continues with these.
