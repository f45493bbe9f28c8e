# The headline and its network

**Problem.** The first README answered "Can 500 validators double?" with an unqualified yes, at a p99 of 384 ms. Those runs had an MTU of
60,000 bytes and no loss, which makes TCP's first window 600 KB instead of 14 KB, so a block of 125 KB crossed each link in one trip.
Injected delay hides the same thing, because it sits above TCP. With MTU 1,500, cubic and 0.1% loss the same cluster gave 1,548 ms.
Nothing in a result said what the network was, so the report could not know.

| Option | Outcome |
|---|---|
| A note edited into the shipped page | The page would no longer be what `bench report` writes, and the next report would repeat the claim |
| Keys for the MTU, loss and congestion control, and "inconclusive" unless they are ordinary | The harness cannot verify them, and an operator whose network has jumbo frames deserves a yes |
| Reading the MTU from the host | A tunnel's MTU says nothing about loss or the path behind it |
| Free text in `network.description`, and a verdict that always names its network | Chosen. Without the key, the verdict says what is unknown |

The hosts now measure the MTU and the congestion control, and the description only adds to that: see `packet-emulation.md`.

The shipped summaries were recorded before that key existed, so it was added to them afterwards. No measured value was changed.

**Stages.** The same report showed a saved stage of 3,928 ms beside a saved latency of 377 ms. A traced validator without a client at
that level verified saved certificates only when the harness read its diagnostics, every 10 s, and its preliminary stage was late for the
same reason. The report now leaves out the stages of a run whose median block was saved there after clients had verified the slowest one.

## Figures that left the manual

All had an MTU of 60,000 or injected delays. Their data is in `docs/results/runs` at `aef2665`.

| 24 machines | Rounds | p99 preliminary / full / saved / transaction (ms) |
|---|---|---|
| 1,000 validators, `peak.toml` | 60 | 464 / 548 / 576 / 1,131 |
| 1,000, `unequal-regions.toml` | 50 | 292 / 311 / 334 / 872 |
| 500, `unequal-regions.toml` | 30 | 428 / 428 / 424 / 842 |

`scenarios/faults/` at `a1c1bd9`, with 500 validators on 12 machines and peak load, one run each. No data was kept.

| Fault | Result |
|---|---|
| f validators killed | No missed slot after 4.0 s |
| The proposer killed or paused | Slowest round 0.77 s |
| Combiners, or aggregators, killed, paused, lying or withholding | Slowest round 0.53 s, and 0.70 s |
| f validators lying or withholding | Slowest round 5.9 s; a third of the transactions refused |
| A quarter killed, and restarted | Slowest round 1.5 s; all at the tip after 6.1 s |
| Exactly t left | Slowest round 0.75 s |
| Quorum lost; two one-way partitions | First refusal received after 2.1, 3.05 and 2.6 s; finality 0.7 to 1.7 s after healing |
| All killed at once | Finality 3.8 s after the restart |
| 50 empty and 50 old disks | At the tip after 5.4 and 2.4 s |
| One clock hours ahead | Slowest round 1.1 s |
| Power cut on all 24 machines | The last saved block was on all 490 running validators' disks; the chain resumed |
| A region cut off for 12 s, on 24 machines | Finality 1.3 s after healing |
| One of 24 machines destroyed and replaced, 1,000 validators | Slowest round 0.67 s after the loss, and 1.44 s during the catch-up |

Validators that fall silent cost more than ones that crash. With f of them paused or cut off at once, rounds take up to 6 s until the
roles have moved.

`scenarios/failures/`, with 500 validators on one machine on which other tenants took CPU time, so that a share cost 6.6 to 8.5 ms.

**Combiner backlog.** `serial` took 3.3 s a block. Its lag reached 127 s in a run of 120 s, and all 240 rounds timed out. In runs of
10 s, `batch` had a backlog of 1 height and `individual` of 3, without a timeout.

**Bad shares.** Combine CPU in ms a block, over 16 rounds. No honest validator was blamed.

| Mode | Bad shares from | 0% | 2% | 10% | 30% |
|---|---|---|---|---|---|
| `batch` | changing validators | 264 | 228 | 296 | 447 |
| `naive_retry` | changing validators |  | 317 | 1,070 | 2,682 |
