# Draining: a trial answers whether a validator may be stopped

**Problem.** The manual answered that with `quorum_margin`, which was too high in five known cases. Samples cannot predict n² links.
All figures below are simulated, with the default genesis.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| What is withheld | Everything but a list of requests, so a new kind of message is withheld by default | A list of withheld kinds |
| What is sent after a failure | The permits of votes and shares. They can be revoked, and a store vote is dropped if damage was found | Stored bytes of relayed messages: their senders repeat them |
| The validator's own clients | Served until the trial has succeeded, then refused. Accepted transactions are saved first | Refusing at once: all operators trying together would end the service |
| Overlapping trials | No coordination. Silence has no pause, so the last trial runs without all | A lock in the chain |
| The operator's channel | An abstract Unix socket, with tokens in a file of mode 0600 | A socket file: after a crash it breaks `shutil.copytree` and `fs::copy` of the directory. The peer's user id alone: root of any container in the host's network would pass |

## What the tests changed

| Symptom | Cause | Fix |
|---|---|---|
| With 40 ms more on all links, 0 of 7 drains succeeded | Nonces travel in votes, so the silent validator's readiness lagged | A nonce in place of each withheld vote: 6 of 7 |
| The last validator of a region failed its trial after 2 s | Nobody sends certificates to an inactive region | It pulls them every 150 ms: 7 of 7. Ignoring the requests of other silent validators did not help |
| After the only bridge of a slow path resumed, all refused until the run ended, a minute later | A minority of a region has no activity report, so the roles stayed with stopped validators. It also followed every undo in a drained region | A store vote as a claim: 7 s of refusals. Sent at once, and cancelling the announced exit: 1.8 s |

## What remains

All of it needs cut links. In the five cases and on slow links, no successful drain and no stop caused a refusal.

- The trial sees the chain and its own readiness. A peer that reaches only the drained validator refuses from then on. With 130 validators and a fifth of the links cut, single
  validators refuse for up to 1.4 s now and then, whether the drained ones are stopped or not. So most tests with cut links judge the median validator. A veto by peers would let one faulty validator block every drain.
- With 100 validators and a tenth of the links cut, the median validator refused for 0.8 s after the 32nd stop. With 130 and a fifth, it did for 5.6 s after the 17th. The cause was not traced.
- Of 7 validators, two drained while a third got no prepare proofs. Within 12 s of the second success finality stalled, identically with and without the stop. The cause was not traced.
- With 30% of the links of 22 cut and 6 stopped, the failed trial of a seventh left all refusing for over 20 s. So did a trial of three in a region of 20 of which one reaches only that region. The cause was not traced.

## The attempt at the margin's three cases of delay

The rule: count only validators whose signed answers were in time in every recent survey. The margin took the intersection of the results of three periods in place of their
union, and a periodic survey waited 278, 555 and 833 ms for the answers of a validator, a shard and a region. 35 tests of the margin ran with it.

| Case | With the rule |
|---|---|
| A slow region of two; an intermittently slow path | Both tests meet their assertions |
| All delays 280 ms higher | Still refusals after stops within the margin |
| 7 tests that had passed | Fail. One cut link of four validators, or rare slow syncs, list a working validator as down. A cut-off group gets three others listed in its place. A returning validator counts late |

It was not kept. A gatherer can omit any answer, so with an intersection one faulty or badly connected gatherer lowers everybody's margin, and fires a critical alert.
