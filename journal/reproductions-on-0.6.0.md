# The reproductions of earlier bugs on 0.6.0

A model ran all 235 scripts that reproduce bugs of 0.5.0 and earlier, once each, on the unchanged programs of b483c7e1. Each had its own network namespace, and five to nine ran at once.
Other work kept the machine's 32 cores saturated, at a median load average of 271. None showed a regression.

| Outcome | Scripts |
|---|---|
| Passed unchanged | 225 |
| Outdated, and an adapted copy passed | 4 |
| Failed on the saturated machine, and passed at nice -10 | 2 |
| A known issue | 1 |
| Not judged | 3 |

## The scripts that did not pass unchanged

| Script | Result | Reason |
|---|---|---|
| `history/k10-halt-after-clock-correction` | No block for 45 s | The product: the [known issue](../docs/known-issues.md) of t clocks that were ahead together |
| `starvation/lagging-host-halts-finality` | A halt of 9.1 s, against a limit of 6 | The load average was 483, and the starved host lacked 19 blocks. At nice -10 it lacked 2, and the halt took 1.1 s. The first figure is at the upper end of the known issue of a quorum that needs a starved host |
| `resources/peer-port-exhausts-validator-descriptors` | The validator kept running, but did not seal three segments in 150 s | At nice -10 the whole script took 57 s, with at most 913 of 1,024 descriptors |
| `applications/refused-resend-evicts-accepted` | No refusal occurred | [Outdated](bug-refused-resend-evicts-accepted.md): a single transfer now waits for admission |
| `deployment/refused-transfer-keeps-nonce` | 504 in place of 503 | [Outdated](bug-refused-transfer-keeps-nonce.md): an upstream may hold that transfer |
| `leads/scrub-restarts-at-first-height`, `leads/unreadable-segment-stops-scrub` | Their parser of the log raised an exception | Outdated: log format 3 has kinds of frames that it does not know |
| `harness/report-omits-failed-run`, `benchmark/verdict-ignores-refused-load`, `benchmark/verdict-ignores-set-size` | Not judged | They need a machine below 85% CPU |

## The adapted copies

The earlier copies were lost, so these are new. Their author wrote none of the fixes, and another model has [reviewed them](changed-tests-of-0.6.0.md).

| Copy | Difference | 0.6.0 | 0.5.0 |
|---|---|---|---|
| `refused-resend-evicts-accepted` | 200 new transfers precede the resent one, which has nonce 49, and the pool drains between rounds. A round counts only if the last new transfer is refused while the original is pending | All five rounds count, and none fails | Fails in 5 of 5 rounds |
| `refused-transfer-keeps-nonce` | It also takes a 504. The account's next nonce must then be accepted within the same 5 s. A transfer that executes after a 503 is a failure | No rejection | 90 rejections in 90 s |
| The two of the scrub | The parser knows `Report`, `Approval`, `Endorsement` and `Fragment` | The damage is found after the second start. The unreadable segment prevents the start, which the script accepts | Not run |
| `process-one-keeps-zombies` | It reads every command line before its first kill | No zombie in six runs | 6 zombies |

## After the later fixes

106 of the scripts ran again on 3129b70f: those of the upgrade, pruning, lanes, stress, changes, procedures, resources, applications, deployment, clients and wallets, with the adapted copies, and without two that build Rust programs. 105 passed.
`deployment/process-one-keeps-zombies` had a race of its own, in 2 of 4 runs: it killed the application, and then read `/proc` for a process of the wrapper that had since exited.

## On the release

All 235 ran once more on 1f561203, with the five adapted copies in place of their originals. 233 passed. The three that were not judged above and the three of `starvation` ran on a nearly idle machine, and passed unchanged.

| Script | Result |
|---|---|
| `history/k10-halt-after-clock-correction` | The known issue, as above |
| `history/k6-halt-after-capacity-loss` | Its slowest round took 5,094 ms, against a limit of 5,000. Three more runs had 1,935 to 4,298, and three of b483c7e1 had 3,094 to 3,817. It is the known issue of links that lose nine tenths of their rate |
