# Whole blocks against stripes, and TCP's first round trip

**Problem.** A combiner that sends a whole block to its shard sends 31 times its size. The limit is 8.

Stripes have a tree each, and need no coding: a missing stripe is pulled from the peer that delivered the header. Erasure coding was
not built. It would save that 150 ms pull when a relay fails, at the price of decoding on every validator in the common case.
`parameters.stripe_bytes = 2097152` sends whole blocks.

24 machines of 8 cores, 1,000 validators, one run of 30 to 50 rounds each. p99 to the full certificate:

| Variant | 1,000 transactions a second | 10,000 a second, 10,000 subscribers |
|---|---|---|
| Whole blocks, default receive buffer | 699 ms | 18 of 30 rounds timed out |
| Stripes, default receive buffer | 371 ms | 2,858 ms; 22 times the block size sent |
| Stripes, 2 MiB receive buffer | 366 ms | 571 ms; 8.6 times |

With the large buffer, at 500 validators on 12 machines and 1,000 transactions a second, whole blocks and stripes are equal: 365 and 358 ms
on the Zaredo scenario, and a slowest round of 442 and 444 ms on `combiners.toml`. **Stripes stay**, because only they meet the bandwidth limit.

**What injected delay had hidden.** Loopback has no round trip, so its windows never matter. On real links, the proposer's
connections are new, and two limits of a new connection showed:

- The receive window starts at 64 KiB. A whole block of 125 KB needed one more round trip, and a stripe of 160 KB two. Late stripes
  were then pulled, which caused the 22-fold traffic. So the first row overstates what whole blocks cost at low load.
- The congestion window starts at ten packets. Aggregators offered transactions every 5 ms, so the eleventh message waited 300 ms
  and missed its slot. Batching for 50 ms towards a remote proposer took the transaction p99 from 1,098 to 982 ms.

I first blamed that transaction tail on clients failing over from the 2% of dead entry validators. It did not appear with injected
delay and the same dead validators, which ruled that out.

The 8.6 came from a validator that was proposer, region relay and shard relay at once. Shard roles now avoid the holders of region
roles.

These machines have an MTU of 60,000 bytes, so ten packets hold a stripe. At an MTU of 1,500 they hold 14 KB, and the initial
congestion window must be raised. That case is not measured.

`data-path.md` has that measurement, and the design that replaced this one.
