# Eighth independent check

Models that had written none of the code tested 0.5.0, and then each group of fixes, on real processes. All ran on one shared machine with 32 cores, at load averages of 50 to 300,
so their timings are weak. Each find repeated, and passed with its trigger left out.

## On 0.5.0

| Part | Tried without a find | Finds |
|---|---|---|
| Core | About 230 faults, 128 handovers and 2.4 million transactions on 7 validators, with a checker that verifies no signatures. 22,000 fuzzed lane messages | 8: two halts, three ways to censor, a slow catch-up, [a flood without a budget](../docs/known-issues.md#slow-rounds), and a halt in `serial` mode |
| Clients and applications | 112,740 boundary requests. 65 faults under a model of the ledger | 6: a hidden tab, an application's first height, a fixed execution cost, and three on submissions |
| Operator's tools | 129 random procedures, 51 forced handovers and two upgrades from 0.4.0 | 3: **two losses of saved blocks** through an archive's disk, and a lost share that the first also found |

None forked the chain. The flood, the halt in `serial` mode and the fixed execution cost are still open.

## On the fixes

| Fixes | Finds | The worst |
|---|---|---|
| Submissions and followers | 3 | A slow clock let a node reject the next nonce |
| Retention, the genesis and applications | 7 | `sync-state` skipped blocks that an archive had lost. A child's `chmod` widened its successor's confinement |
| Draining, secrets and roles | 8 | `drain` counted a frozen joiner as running |
| Lanes | 2 | A proposer dropped the batch that its own cut named |
| The answers to those | 5 | `drain` counted an attester with a hung application |
| Catch-up, and the last change of the lanes | 3 | Admission refused a light client, so that part was undone. A starved host still stays behind on real processes |

A fix's own tests found none of these. Every round of testing found something, the last one included.
