# The limits on real machines

**Questions.** One machine cannot run 1,000 validators under load, or give them hosts that the hypervisor starves.

1. Which promise does `five-regions/region-loss.toml` break, and what does the chain wait for there, when f of 2,000 validators pause, and in an overload?
2. Does a ceremony yield to finality in a doubling to 1,500 validators?
3. Do the fault scenarios meet their limits at full size?
4. What does a wallet wait in `individual` mode, in turns with 68e0e4c2?

The smallest cluster that answers them is the published one: 24 machines of 8 cores, with MTU 1,500, cubic and 0.1% loss. No machine is replaced.

Two sets of machines were used. The worst host lost 18 to 64% of its time. Each figure is one run at share width 6, and times are in ms. The second question has [its own entry](bug-ceremony-ruins-finality.md).

## The loss of a region at the peak

| Build | Slowest round | Completed | Refused | Timed out |
|---|---|---|---|---|
| 05ca6137, three runs | 2,644; 9,730; 4,460 | 99.7, 76.5, 93.2% | 0.3, 2.6, 2.6% | 0, 20.9, 4.2% |
| With the [prompt refusals](bug-overload-times-out.md) | 5,263 | 91.6% | 7.2% | 1.2% |

**The limits are missed.** No run broke a promise, so two violations of earlier runs, which were not read, remain unexplained. After the loss the quorum can spare 2.5 hosts. In the worst run, the disks of four stalled together for 5 to 10 s,
at 260 MB/s each. Until then its rounds had stayed within 1,400.

## f of 2,000 validators pause

| Build | Slowest round | Transactions that timed out | Hedges |
|---|---|---|---|
| 05ca6137, two runs | 6,220; 3,808 | 22, 6.6% | 38,549; 22,648 |
| With the [prompt failover](starved-failover.md), three runs | 2,377; 2,920; 3,289 | 1.3, 0.6, 1.8% | 13,008; 16,919; not read |

**The limit of 1,500 is missed.** The halt of 28 s did not repeat with either build, but no host lost 70%.

## A flood of three times the peak

| Build | Timed out | 503 | Refusals at p99 | The light client, of 735 |
|---|---|---|---|---|
| 05ca6137, two runs | 3,468; 34,430 | 144; 2,336 | 8,571; 8,844 | 687; not read |
| With the prompt refusals, two runs | 0; **2,789** | 0; 0 | **3,026**; 2,463 | 735; 732 |

## The fault scenarios, with 05ca6137

Of `scenarios/faults`, all but the two long ones ran, and 15 of 18 met their limits. No run broke a promise.

| Scenario | Miss | Cause |
|---|---|---|
| `quorum-loss` | 19.9% completed, of 25% | The partition leaves 33%. Validators are ready 2.2 s after it, and then refuse a backlog with 429 |
| `one-way-partition` | 24.6% completed, of 25% | Rounds of up to 4 s followed each recovery. Not traced further |
| `silent-f` | 2,437 rounds of subscribers timed out | Not traced |
| `ordinary/many-withhold` | Normal after 34.5 s, of 10 | Not traced |
| `ordinary/quarter-killed` | A transaction's p99 is 4,321, and 0.9% are refused | Not traced |
| `ordinary/all-paused` | Normal after 17 s, of 15 | Not traced |

`ordinary/aggregators-withhold` and `all-killed` met their limits.
