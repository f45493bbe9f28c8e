# A small safety core

**Problem.** At `aef2665` the protocol was one object spread over many files. `Validator` was implemented in 12 of them, `Context` had 20
fields and was passed mutably in 40 signatures, and 22 steps were polled in an order that mattered. The five voting rules sat in four files,
one of which read the kernel's run-queue time. Retry logic was written seven times, and the crate had no test of its own. A review then found
faults that this shape had hidden: proofs relayed before they were verified, and a full certificate that made an unproposed header final.

**Decision** (`450e3da`, `1e0d49d`).

| Choice | What it rules out |
|---|---|
| The rules are a crate without topology, cryptography, timers or peers, and a timeout is an event | A timing heuristic that changes a rule |
| The voter returns permits, and the signer takes nothing else | A signature that bypasses the rules |
| The tree and the router take a certificate only as `Verified<T>` | Trusting or relaying a forged proof |
| A full certificate travels only with its preliminary one | Finality from the group secret alone |
| Eight steps that each read the chain afresh, and start again after any change | A result that depends on their order |
| Faults wrap the validator's outputs, in a crate of their own | A production send that passes through fault code |

**One exception.** Aggregators still relay a shard's aggregate to third regions unverified. It has a fixed size, proves nothing by itself, and
is verified as part of the quorum. Parts are kept for each sender, so a forged one displaces no real one, and its relay is only avoided for 4 s.

**What went wrong.** With the faults outside, a validator's messages to itself no longer passed them. In a small cluster each validator checks
its own share, so it would never have sent a bad one. Those messages now go through the driver (`99171f2`). The new ingress also blamed a
correct proposer for an oversized stripe, which a faulty peer could replay after `max_block_bytes` was lowered. Three of 8,000 simulator
seeds found that (`f84e954`).

## What was removed

Each served a host with far more validators than cores. The figures are from `one-machine-timing.md` and `overload.md`.

| Mechanism | Its own measurement | Why it went |
|---|---|---|
| Role priority | A regression at 1,000 validators on 32 cores, and never isolated on 24 machines | No gain shown |
| Presigning | None | No gain shown |
| Verification on demand | 13% less CPU and 13 ms off the full p50, at 500 validators on one machine and together with other commits | What a validator verified depended on who was watching. The latency histogram stayed empty, and a report showed a saved stage of 3,928 ms |
| The contention signal | With longer batching, it ended the collapse of 1,000 validators on one machine | It made a dead proposer cost up to 8 times as long, and was the presumed cause of late refusals |

A retry budget replaces the contention signal. The collapse came from repetitions that grew with the number of outstanding heights, and the
budget bounds them without reading the host's state.
