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

## Cut links

The first tests with cut links judged the median validator, and allowed 20 s of refusals after a failed trial. They now judge every validator: no refusal during a successful
drain or after a stop, and at most 3 s after a failed trial. In that form, 10 of 146 clusters failed.

**The first guess was wrong:** that a drained validator still helps its peers, so that its stop removes something. It sends only requests. Two controls showed the rest:

| Control | Result |
|---|---|
| No drain at all, for 100 s | Only 2 of the 146 had refusals: the 130 validators below, and one of 5 with a single link, for under 0.2 s every 20 s |
| Drains without the stops | 9 of the same 10 clusters failed. The tenth had refused for 0.2 s at one validator |

So drains exposed faults of the overlay, by leaving so few validators that every vote counted. The fixes were added in this order, and each row shows the state before and after its own.

| Symptom | Cause | Fix | After |
|---|---|---|---|
| 22 validators, 30% of the links cut: refusals for over 20 s after a failed trial. 100 and 10%: 2.2 s after a stop | The combiners of a shard heard different voters. Their sums overlapped, so 16 votes counted as 12. Each view waited for the collectors, and that raised the timeouts to 1.25 s | A voter that misses a combiner also sends its vote to the aggregators. They add it to their region's sum, and prefer the sum with the most other signers | f validators drain in both, with no refusal |
| 60 validators: 17 s after a failed trial. Added with the first fix | A region's last active member reached no other region. It held all roles, and its reports on the others reached no proposer | Claims count while at most two members, a minority, are active | At most 3 s |
| A validator refused for good after a successful drain | It reached only the drained one, whose trial saw just the chain | The trial is announced, and a peer that stops being ready objects | The trial fails |
| 130 validators, no links within a host: up to 3.2 s in 25, without any drain | Blocks were requested from the own host, one member after another | A host that has been silent for 3 s is passed over. Doing that for unstored blocks alone left 2.3 s | None in 100 s |
| 7 validators: 6 s after a failed trial | A probe times out only beside an answer from the same region, so the validator kept pulling from regions that it did not reach | A whole round of link probes without a message makes a peer silent | At most 3 s |
| 16 validators: 4.2 s after a failed trial | A catch-up waited 2.2 s for holders in a silent region | An isolated validator does not wait | 2 s |

**Objections** were first rejected, because one faulty validator can fail every trial. But that only withholds a confirmation, and names the peer, whereas a wrong confirmation ends a service.
Objecting 625 ms before a refusal, as the draining validator does, was tried. Peers on slow links are often that close, so 0 of 7 drained beside a slow region of two, and 4 of 6 beside a slow path.
An announcement to all validators would cost n handshakes for each drain. A peer that depends on the validator sends it messages, so only those get one.

## A quorum that needs a validator without proofs

Of 7 validators, two drained while a third got votes, but no prepare proofs and no surveys. As an aggregator it forms most proofs itself, and proposals carry the others. Finality stalled once
another region formed the proof just before its turn. The trial's 40 views need not include that order. Every message of a survey carries the latest certificates, so the stall needs both losses.

| Rule | Result |
|---|---|
| t others must answer a survey during the trial | Almost no drain succeeded: a silent validator of a small region gets no results |
| t signers of the trial must be in the results since the drain began | Harmless drains failed beside a slow path, and with 30% of the links cut |
| A peer reports that it has had no result for three periods, and does not count | Likewise with 30% cut |
| It reports that no message of any survey has reached it for five periods | Kept. The second drain fails in 8 of 8 seeds, and no refusal follows |

After a failed trial of the only bridge of a slow path, 2 of 9 seeds refused for 3.4 and 3.5 s. A region had the last proof from the bridge, but asked only its own members for the next proposal.
It now also asks the sender of that proof, and the worst of 8 seeds was 2.0 s. Only an inactive sender is asked: with any sender, a test of the pacemaker had a gap of 11 s, which was not traced. Keeping the detour of the stripes changed nothing.

## What remains

- With no links within the hosts of 130 validators, most trials fail, because the draining validator itself comes close to refusing.
- A loss of surveys that begins in the last five periods of a trial goes unnoticed.
- A peer that has no link to the draining validator cannot object. No test has shown harm to one.

## The attempt at the margin's three cases of delay

The rule: count only validators whose signed answers were in time in every recent survey. The margin took the intersection of the results of three periods in place of their
union, and a periodic survey waited 278, 555 and 833 ms for the answers of a validator, a shard and a region. 35 tests of the margin ran with it.

| Case | With the rule |
|---|---|
| A slow region of two; an intermittently slow path | Both tests meet their assertions |
| All delays 280 ms higher | Still refusals after stops within the margin |
| 7 tests that had passed | Fail. One cut link of four validators, or rare slow syncs, list a working validator as down. A cut-off group gets three others listed in its place. A returning validator counts late |

It was not kept. A gatherer can omit any answer, so with an intersection one faulty or badly connected gatherer lowers everybody's margin, and fires a critical alert.
