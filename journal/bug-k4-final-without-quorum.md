# A block became final over one-way links

**Found by** the simulator, and shown on real processes by an independent test of recorded histories, by a model.

**Symptom.** Of five validators, three reach each other, the proposer can only send, and one can only receive. The block is prepared with the
proposer's vote, and the receiver completes its certificate with its own commit vote. The block is valid and is never retracted, but P5 excludes it.

**Cause.** Two rounds of t votes show that each commit voter hears t validators, and not that those hear it.

**Fix.** No correct validator forms a block's first certificate before a round trip from one validator through t has followed the proposal.
The proposer's prepare proof is one, and it confirms that to the aggregators. A final descendant or a later survey of the aggregator replaces the
confirmation, so a proposer that fails or withholds it causes no halt.

| Rejected | Why |
|---|---|
| Not counting one's own commit vote | Two receivers that reach each other defeat it |
| Only the proposer's commit vote | It waits for a sync, and is not cast after a timeout, below the floor or during a handover. An aggregator also needs the block to know the proposer |
| Only a descendant as the fallback | At long intervals, each faulty proposer would delay finality by an interval |
| A third round of votes | A wide-area hop for every block |

The first version stalled for up to 4 s when f validators fell silent, with the present and the next proposer among them. The view timeout took the
age of the unconfirmed block for a slow network. A view that was prepared promptly is therefore no such sample until it is final.

**What no protocol can do.** Take a healthy run up to the first finality of a block. In a second run, each link is up only while one of those messages
crosses it. Every validator receives the same at the same times, so the block becomes final, although the links that are up at any instant need not connect t
validators. So a round trip through t validators counts even if its links work at different times. An independent test of the core, by a model, saw 7 blocks in 20 s from four
validators in two pairs that changed each second. `rotating_partition_finalizes_no_block` is expected to fail.

**Byzantine validators.** The rule binds correct validators. A Byzantine one that receives t commit votes can assemble the certificate, and a Byzantine
proposer can confirm without a proof. `byzantine_validator_certifies_no_block_that_is_proposed_over_one_way_links` shows the first.

Without Byzantine votes from outside the group that reaches each other, that is at most one block of an outage. Take a second one, and the correct commit voter z that the fewest
validators reach. Each correct preparer in its proof has heard t preparers of the parent, which include a correct commit voter. All who reach that one reach z, so they are the same, and z reaches the preparer.

| Byzantine validators | Can a protocol exclude it? |
|---|---|
| Two or more that share their keys | No. Take n = 7. In the first run, 5 and 6 have crashed and 0 to 4 are correct and connected, so blocks must become final. In the second, 3 and 4 are Byzantine, 4 is cut off too, and 3 runs both of them. Validators 0 to 2 receive the same at the same times, so the same blocks become final, although only four validators reach each other |
| One, or several that use only their own keys | Yes: one in either of two ways, and several only in the first. The gate excludes one, and several remain an open bug |

*A third round of votes,* which sign the prepare proof, would precede every commit vote. Take the correct commit voter z that the fewest validators reach. Each of the t signers that z heard has itself heard t
preparers, which include a correct commit voter. All who reach that one reach z, so they are the same, and z reaches the signer. That costs a wide-area hop and a certificate for every block, and was not built.

*A gate on each hop* needs no further round. An earlier argument here said otherwise, and wrongly assumed that commit votes must be sent to a validator that seems to have crashed. A commit vote, a sum or a
share of a block that is not final goes only to a peer that has named that block. Each vote that reaches a Byzantine validator has then crossed only links that worked in both directions after the proposal.
Prepare votes and proofs already name the block on most hops. Checkers and mergers announce it, and any other recipient is asked first.

A first prototype passed the test above. In the simulator, with 100 idle validators over 25 s:

| | Without | With the gate |
|---|---|---|
| Preliminary at the slowest validator, median / worst | 165 / 278 ms | 166 / 278 ms |
| Full, likewise | 174 / 287 ms | 177 / 286 ms |
| Messages for each validator and block | 39.7 | 42.3 |
| CPU time, likewise | 11.4 ms | 11.7 ms |
| The slowest round of 10 runs in which 10 of 31 validators fall silent | 1,293 ms | 1,293 ms |

It was not kept, for these reasons:

- It leaves the Byzantine proposer that can only send, and confirms without a proof. The confirmation would have to carry that proof, and the proposer's commit vote could no longer replace a lost one.
- Of 70 scripted tests, 55 passed, `aggregators_cannot_keep_offline_validators_active` failed for a cause that was not traced, and 13 had not finished when the run was ended.
- Its state has no bound, it borrows `ResendRequest` for its messages, and it takes any vote or proof of the block's view as naming the block.

The version in the product has none of those flaws, and also passes `byzantine_proposer_that_can_only_send_finalizes_no_block`.
It repairs what a review by a model found in the second one:

| Flaw | Repair |
|---|---|
| An aggregator needed its own link to the proposer. On a line of 7 with blocks every 10 s, the p90 of rounds rose from 1.5 to 6.8 s | The confirmation precedes the proposer's commit vote on each hop, and a relayed one counts only with that vote: 1.5 s |
| One peer's `ResendRequest`s could evict all held votes | The longest queue loses a message |
| Each relay of a routed vote sent a query | A routed message names its block at each relay |
| A new merger was queried across regions | It announces the block to the senders that the roles assign. The slowest round of `aggregators_cannot_keep_offline_validators_active` fell from 399 to 342 ms |
| A proposer requested its parent from a remote peer that lacked it too, as the product can | It asks a preparer in its region. In `relays_that_receive_no_stripes_cost_no_view`, 413 fell to 377 ms |

Simulated full finality at t validators, p50 / p90 in ms, before the last two repairs. Blocks come every 500 ms unless noted.

| Case | Seeds | Without | With the gate |
|---|---|---|---|
| 13 validators | 2 | 90 / 262 | 91 / 263 |
| 13, every 50 ms | 2 | 144 / 242 | 145 / 240 |
| 13, every 10 s, 4 fall silent | 6 | 328 / 746 | 329 / 746 |
| 31, 10 fall silent | 6 | 332 / 335 | 332 / 345 |
| 13, 5% of the messages lost | 6 | 147 / 303 | 147 / 306 |
| 13, a third of the links one-way | 8 | 249 / 311 | 259 / 340 |
| A line of 13 | 6 | 1,896 / 2,694 | 2,260 / 2,940 |

That state passed 300 seeds, and `one-way-partition`, `silent-f` and `aggregators` once each on 31 real processes. In the latest one, with 1,000 simulated validators,
announcements, queries and confirmations are 1.8 of the 19.4 messages for each validator and block.

**The misses that kept it out of 0.4.0.** Every version failed fault tests that pass without it, each in one seed. [Their causes](commit-gate-misses.md) were traced later.

| Version | Test | Miss |
|---|---|---|
| Second | `one_slow_sample_of_a_catch_up_does_not_limit_the_blocks` | 36 reports of a limit |
| Before the last two repairs | `lost_shares_are_repeated_quickly_after_slow_disks_recover` | A gap of 1,414 ms. Of 150 seeds, 2 miss, and none without the patch |
| Likewise | `overload_leaves_validators_ready_at_long_intervals` | 2 refusals |
| Likewise | `region_does_not_fall_further_behind_with_udp_blocked_and_1_percent_loss` | 66 heights behind |
| Latest | `restart_at_the_peak_load_does_not_limit_the_blocks` | 20 reports of a limit. The run was ended after 309 of 420 tests |

No gate stops two Byzantine validators, since one passes the votes to the other: `two_byzantine_validators_certify_no_block_that_is_proposed_over_one_way_links`.

| Cheaper, and rejected on paper | Why |
|---|---|
| Commit votes wait for the proposer's confirmation | The same hop, and a Byzantine proposer confirms without a proof |
| Aggregators hold the prepare proof back until the confirmation | Likewise, and a Byzantine aggregator does not |
| A voter's own nonce in the block as its round trip | The nonce precedes the proposal, and so may precede the outage |

**The survey counted too few answers,** as a review by a model suspected. It took only the signers of `Fact::Voter`, which a validator with few links or slow syncs
omits although it votes. Beside a proposer that withheld its confirmation, a block then waited for its child: 10.1 s at an interval of 10 s. Any t answers now count, which gives 4.7 s,
and costs a check of the states in a result with fewer than t voters. The test is `survey_confirms_a_block_with_answers_that_do_not_count_in_the_margin`.

**Tests.** `block_that_is_proposed_over_one_way_links_does_not_become_final` and the two tests after it, in `crates/sim/tests/simulator/readiness.rs`.
Half of the random partitions of the seeds have one-way links.

**Cost.** One message from the proposer to each aggregator, and one back. Where the quorum does not need the proposer's region, the others wait for one
more round trip to it. A proposer that fails between its proposal and the proof delays its block until the next one is final.

In the simulator, with 1,000 idle validators in regions that are 20, 80 and 150 ms apart, over one run of 17 s. The second column also has the
[link test](bug-margin-ignores-links.md), which adds the handshakes, and the [sync of saved certificates](bug-saved-proof-pending-after-restart.md).

| | Before | After |
|---|---|---|
| Preliminary at the slowest validator, median / worst | 151 / 197 ms | 171 / 282 ms |
| Full, likewise | 162 / 207 ms | 179 / 291 ms |
| Messages for each validator and block | 17.69 | 17.84 |
| Handshakes, likewise | 0.16 | 0.27 |
| CPU time, likewise | 7.44 ms | 7.79 ms |

A block takes 6 confirmations with 100 validators and with 1,000. The latency was not measured on real processes.
