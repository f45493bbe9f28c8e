# A start with linear work

**Problem.** In 0.2.0 each starter asked a delegate in every shard, verified an Ed25519 signature of every peer, and did both again every 1.1 s.
2,000 validators never sealed a block. A stall or a slow clock measurement ran the same query at every validator.

All figures here are simulated, with the costs of `simulated-hosts.md`.

## Options

| Option | Result, by reasoning |
|---|---|
| Pace the old query | Still n/32 handshakes and n checks for each starter |
| One collector that calls everyone | Linear, but n handshakes at one process. Kept as the last resort, since it needs only one correct validator |
| One origin for the cluster | The least work, but a silent region costs a wide-area timeout |
| Starters elect themselves after a delay by rank | On slow hosts the delays are too short, and all become origins |
| **An origin in each region, over the overlay's roles** | Chosen. No connection of its own, and three surveys that cover for each other |

**Aggregation needs equal messages.** A view is rounded up to the origin's, and a clock to 125 ms. State and clock are signed apart, so the groups
add instead of multiplying. A message has at most 8 groups of each kind. Provable views come first, or faulty signers could displace a lone correct
answer with invented ones.

**Simultaneity is free.** The second path needed incarnations and two rounds. Now every validator contributes a nonce, and signs only a root that
covers it. All signers were running when that root was computed. Results cannot be joined for that path, so one omitting gatherer spoils it when
exactly t are left. That is why the flat survey exists.

**Nonces carry their time under a secret of the process.** Nothing is stored, and no result is too late to count.

**Evidence of an old log** still comes directly from the shard, filled up to 15 peers. A witness's answer counts only after its evidence. The one
delegate in each other shard is no longer asked. Certificates travel with the answers instead.

## Each change's gain

250 validators on 2 cores, which is as crowded as 1,000 on 8. The overlay changed between rows, so compare only within one.

| Change | Before | After |
|---|---|---|
| An origin lets the last survey finish if round trips are slow, and is chosen without regard to lateness | 8 surveys until t vote, 42 messages a validator | 2 surveys, 11 messages |
| Logged votes wait for the first survey, after a restart of all | No start in 60 s, 3,300 messages | 7.4 s, 226 messages |
| Probes wait for a view three times as long as the last ones (100 validators, host ten times slower; with the first row) | 28 survey messages a block | 0.5 |

| 1,000 validators | t vote | First certificate | Saved |
|---|---|---|---|
| 32 cores, at the genesis | 1.6 s | 1.9 s | 2.1 s |
| 32 cores, after a restart of all | 1.6 s | 2.0 s | 2.2 s |
| 8 cores, at the genesis | 5.0 s | 5.8 s | 7.2 s |
| 2,000 instead, on 24 hosts of 8 cores | 1.0 s | 1.3 s | 1.4 s |
| 4,000 instead, on 48 such hosts | 1.0 s | 1.3 s | 1.5 s |

The simulator omits launching the processes and decoding their keys. Two thirds of the remaining CPU time are the overlay's handshakes.
With shards of 16, a start costs each validator 49 messages and 3 checks at n = 48, and 51 and 2 at n = 384 (`start.rs`).

One of 100 validators restarts while f others are silent: the next full certificate takes 1.4 to 3.0 s on 10 seeds. If they fall silent at the moment of
the restart, it takes 1.7 to 4.1 s, and 4 of 8 seeds miss 3 s, because the first gatherers are then still drawn from the silent ones.

## What failed

- **Linear work for each survey was not enough.** Requesters that timed out moved on to other origins, and slow hosts ran about 35 surveys in 49 s.
  A cap on the request timeout caused that, and so did the overlay's `select`, because validators differ on who is late.
- **The first round trip includes a handshake.** It tripled every wait for silent members. The second ping now follows at once.
- **A peer reported a stall only after 2.2 s,** which left no time for a restart beside f silent validators. It now does when its view is overdue,
  after 0.9 s. That matters only when the first path lacks answers.
- **The mutant that ignores the survey's clock bound survived,** because faulty validators' ping responses were as late as the correct ones.
  The adversary now answers first.
