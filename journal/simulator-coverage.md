# What the simulator's random seeds can find

## The problem

At aef2665, 100,000 seeds passed on a protocol with a permanent halt, an unsafe restart floor, unbounded memory and three
ways to censor. They also passed with transaction forwarding removed. More seeds could not help, for three reasons:

- **No fault lasted long enough.** The faults of most seeds spanned under 10 s, and the shortest window is 32 heights.
- **Independent faults rarely form a sequence.** The fork through P+2 needs five disk faults in order.
- **Nothing checked** memory, inclusion time, or the state behind the API's answers.

## Options

| Option | Result |
|---|---|
| A scripted test for each known fault | Built. It proves the fix, but finds nothing new |
| Wait for the promise to break | `vote-before-sync` breaks P1 in 1 seed of 700 and its rule in every seed. `no-restart-rule`: 1 of 4,000 against 1 of 6 |
| Check the invariant behind the promise | Chosen. `Recovery` reports a floor at or below an earlier vote, so P+2 fails 1 seed of 160 without five faults |
| Episodes: one long or multi-step fault with random parameters, in about a third of the seeds | Chosen. The other seeds stay short |
| Requirements after the faults end: inclusion, refusal, catch-up | Chosen. A bound on time can be tight only on a reliable network |
| Memory as counts that the protocol reports | Rejected: a leak is in the collection that nobody counts. A counting allocator attributes the heap to each validator instead |

The cost is about 24 blocks and 37 simulated seconds a seed, against 11 blocks before.

## On the released protocol

The widened simulator ran on the protocol of aef2665, changed only by the identifier types. Every test below fails there
and passes now. The seeds are those of the campaign at that time, which had no catch-up requirement.

| Fault | Scripted tests | Random seeds |
|---|---|---|
| Height window | `commit_gap_of_any_length_heals`, `slow_disks_cause_no_permanent_halt` | `Progress`: 561, 926, 2796, 3409 of 4,000 |
| Floor P+2 | `three_sequential_disk_faults_cause_no_permanent_halt`, `five_sequential_disk_faults_keep_p1` | `Recovery`: 34 first, 19 of 2,000 |
| Group secret | `group_secret_makes_no_block_final` | P1: 10 first; 97 of 2,000 broke P1 |
| Old log that certificates expose | `old_log_that_a_saved_certificate_exposes_is_not_resumed` | `Recovery`: 418 first, 6 of 2,000 |
| Unproven parents | `chain_of_unproven_parents_pins_no_memory` | `Memory`: 79 first, 12 of 740 |
| Censorship | `transactions_that_no_block_may_hold_do_not_fill_the_pools`, `unvalidated_block_does_not_name_the_next_proposer`, `faulty_proposers_cannot_keep_the_turn_until_a_transaction_expires` | `Inclusion`: 44 first, 87 of 4,000, most by pool filling |
| Unverified input | The other six tests of `unverified_input.rs` | `Verification`: 13 first, 12 of 101. P3: 3 first, 12 of 174 |
| `ready` on old blocks | `validators_that_reach_only_each_other_are_not_ready` | `Freshness`: 34 first, 7 of 980 |
| `ready` at an old saved height | `validator_is_not_ready_before_its_saved_height_has_caught_up` | `Freshness`: 173 first, 5 of 980 |
| Catch-up | `syncing_validator_does_not_keep_every_live_block`, `syncing_validator_fetches_faster_than_one_link_allows` | Not run |

## The mutants

Before coded stripes and signed activity, they were:

| Mutant | All checks | The promise itself |
|---|---|---|
| `vote-before-sync` | 0 | 1302 (P1) |
| `commit-after-skip` | 2 | 2 (P1) |
| `threshold-t-minus-1` | 0 | 2 (P1) |
| `no-restart-rule` | 4 | 230 (P1) |
| `store-vote-before-sync` | 0 | 1 (P4) |
| `no-slot-check` | 4 | 89 (`Progress`) |
| `no-repetition-check` | 569 | 569 |
| `no-parent-check` | 262 | 262 |
| `merge-before-preliminary` | 0 | 0 |

The others: `floor-p` 1, `floor-p-plus-2` 34, `no-evidence-from-heights` 34, `height-window` 561, `final-by-group-secret` 10,
`unproven-parents` 79, `pool-filling` 10, `unvalidated-next-proposer` 90, `schedule-capture` 1405, `no-forwarding` 10,
`unverified-attached-proofs` 10, `unverified-saved-certificate` 1, `merge-for-anyone` 3, `ready-with-damaged-index` 271,
`ready-on-old-blocks` 42, `ready-on-old-saved-height` 159, `ready-with-lagging-clock` 4, `history-above-max-block-bytes` 1192,
`keep-live-blocks` 369, `history-from-one-peer` 369.

### A partial run for 0.5.0

| Mutants | Result |
|---|---|
| The 40 of the key ceremony, and the 32 that name a test | All detected |
| 33 of the 56 that need a seed | Detected. `pool-filling` at seed 98, `no-forwarding` at 11, `floor-p-plus-2` at 814 and `no-parent-check` at 1535 |
| `schedule-capture`, `history-above-max-block-bytes`, `keep-live-blocks`, `history-from-one-peer`, `catch-up-erases-evidence`, `stale-evidence`, `blame-share-relay` | **Not detected in 250 seeds,** where the script's default is 50,000. The first five needed over 350 before |
| The 16 from `invented-shares` to `transactions-in-unexecuted-block` | **Not run,** for lack of time |

The searches with the promises alone ran only for `no-repetition-check`. Two new mutants survived at first. `entry-before-the-sync` got a test with a slow disk.
`leaver-erases-before-a-saved-block` had left one of three guards in place.

`unvalidated-next-proposer` forwarded transactions to the proposer that an unvalidated block implied. Offers now follow the root's schedule, so that defect has no successor.
Its other half accepted a proposal out of turn, and is now `proposal-out-of-turn`, with a scripted test.

### The other 23, for 0.6.0

Each mutant ran up to 1,500 seeds, on the protocol before [the fix for small seeds](bug-small-seed-needs-every-merger.md). The unchanged code passes the first seeds below. All 23 are now detected.

| Detected by | Mutants, with the first seed |
|---|---|
| A seed | `answer-without-own-nonce` 0, `clock-bound-from-one-peer` 0, `transactions-in-unexecuted-block` 1, `first-path-counts-recovering` 4, `nonce-of-earlier-process` 4, `relay-foreign-stripes` 5, `unsigned-execution` 5, `unverified-survey-result` 76, `no-budget` 114, `second-path-joins-results` 177, `history-from-one-peer` 257, `history-above-max-block-bytes` 262, `stale-evidence` 263, `invented-votes` 366 |
| An earlier test, which the table now names, and a late seed | `schedule-capture` 917, `free-stored-blocks` 1027 |
| An earlier test, and none of 1,214 seeds | `wrong-parity-ends-pulls`. Its search ended at seed 1214, which fails without the mutant too |
| An earlier test, and **none of 1,500 seeds** | `catch-up-erases-evidence`, `trusted-share-reports`, `invented-shares`, which [seed 72 once found](bug-invented-shares-mutant-survives.md) |
| A new test, and **none of 1,500 seeds** | `keep-live-blocks`, `timeouts-follow-faulty-views` |
| A new test. No seeds ran | `blame-share-relay` |

Most were also run against the scripted tests of their area, in one build with a switch for each mutant. Six passed those, and now fail a test:

| Mutant | Why it passed | Now |
|---|---|---|
| `keep-live-blocks` | A validator that is far behind restores no batch. It held 0.7 MB against the test's limit of 16 MiB | The heap must stop growing. It stays at 0.9 MB, and with the mutant grows by 1.5 kB a height |
| `timeouts-follow-faulty-views` | The colluding proposers were random ones | Four of 13 with consecutive turns: gaps of 8 to 23 s, against 1.8 to 3.5 s |
| `invented-votes` | Its 960 checks stayed within the checker's rate | A minority of a shard may cause none |
| `unverified-survey-result`, `nonce-of-earlier-process`, `second-path-joins-results` | The tests of restarts that were run forge, replay and split no survey | `survey_results.rs` |

The first test of a forged result dropped all recovery traffic, and passed with the mutant. It now drops only the surveys.

## Faults found in the restructured protocol

1. **Blocks of skipped views.** The limit on pending blocks counted heights. With one validator down, a faulty proposer had
   a valid full block voted for and then skipped in each turn: 25 MB after an hour with 256 KiB blocks. The limit now also
   counts views. A scripted test found it. The `Memory` check did not, because it counts the Byzantine key in every quorum,
   and so took these blocks for prepared ones.
2. **Catch-up on slow links.** When one block outlasted the first timeout, the next request to that peer waited behind the
   late answer and timed out too. About 1,700 blocks arrived for 430 heights, and three links were no faster than one.
   With the catch-up requirement forced on, 2 of 150 seeds failed. A peer that sends late blocks now gets no new request.
   The first fix kept it out for one request timeout, which late blocks had inflated to 60 s: 2 of 400 seeds then stalled
   for a minute. With the measured interval between that peer's blocks, 800 of 800 pass.

## The long run

Of the seeds below 64,000, with 1.5 million blocks, 5 failed. The run used the protocol before history requests were
acknowledged, as did the mutants' seeds above.

| Seed | Property | Cause | State |
|---|---|---|---|
| 27472 | `Inclusion` | At 100 ms slots, every offer from a region 118 ms away arrived about 50 ms after the proposal | Fixed: an offer goes to the first proposer that it can still reach. `distant_minority_reaches_a_proposer_at_short_block_intervals` tests it |
| 39609 | `Progress` | After a partition, the timeout of history requests was 60 s, and two peers in a row could not answer | Passes since overdue requests go to another peer |
| 44421, 49794 | `Recovery` | Catch-up moved the root past the evidence of an old log before that evidence arrived. That was read in the trace of 49794, and is inferred for 44421 | Fixed by the voter's `horizon`. See below for how that was checked |
| 45059 | `Memory` | The bound counted no header or certificate for the empty blocks that catch-up buffers | The bound adds 1 KiB a block, below the same cap |

## Coded stripes, signed activity and the failure detector

The seeds of the long run say nothing about later code, because any change in timing gives each seed another run. So each fix
needs a check that fails often without it.

**Old logs.** `Recovery` used to wait for a conflicting vote, which took 32,000 seeds. It now reports any new vote without a
floor after an answer has shown the log old, and 30% of the scripted disk faults delay those answers. Without the `horizon`
(`catch-up-erases-evidence`), seed 2281 is the first to fail. Two versions of this check were wrong:

- Evidence on a peer's disk need not be in its answer, since the disk lags behind the memory: 2 false reports in 2,000 seeds.
  Such evidence still counts only together with a conflicting vote.
- Commit and store votes of the present start, cast below the floor, look like lost ones: 4 false reports in 18,000 seeds.
  Excusing all of them hid the mutant, so a store vote before any answer is not excused.

**Faults that the new tactics and seeds found:**

| Fault | Found by | Fix |
|---|---|---|
| A permanent halt. A missing prepared block was requested only from the own shard and from signers of the own region, and that region's only signer was silent | 2 of 18,000 seeds | Every fourth request goes to a signer of another region |
| Inconsistent parity cost the next correct proposer its view. Those that restored the block sent their skip vote late, so the skip proof lacked them, and a suspected proposer got no time after a skip proof | 2 of 8 scripted seeds | No time is given only if nothing of the previous proposal arrived. The timing table still holds |
| A restarted coordinator took the answer to its earlier attempt 2 for that to the new one, and blamed a correct merger | 1 of 11,000 seeds | Attempts are named by the wall clock |
| Forged absence steers the schedule. f validators that omit the next proposers from every certificate and propose nothing caused rounds of 9 to 23 s at n = 31, against 1.2 to 2.5 s without the omission | Every scripted seed | Open. Reports no longer drop the validators that the detector suspects, which left the median at 20 s. The signers of a skip proof still choose the proposers, and a suspected one still gets no time after a skip |

**The catch-up bound.** A grant of 60 s hid a stall of 45 s. A limit of 7 s between any two blocks failed 11 of 5,000 seeds, and the
limit was wrong in two ways. Peers that acknowledge requests and then send nothing look like a slow link, so the timeout rightly
grows. And a request may wait behind a whole answer of 3 MiB on its link. The 7 s now apply to the first block, in the seeds
that also drop the acknowledgements.

One weakness remains. If live blocks occupy a slow link for over 2 s, an acknowledged request is given up, and the next one
to that peer queues behind its answer. In one seed, two of three links then carried only duplicates for 150 s. The
requirement now lets the pool drain before it slows the links, so it does not cover catch-up on links that live traffic saturates.

After these fixes, seeds 0 to 17,999 and 7,000 seeds from 100,000 on pass. The first range ran before the check of early store votes, and
both before the last changes to the limits on relayed stripes and on the backlog.

## What failed, and what random seeds do not find

- The first `ready-on-old-saved-height` removed only the check that the saved block's slot is recent, and survived 4,000
  seeds: the check that the saved height advances covers what they generate. The mutant now removes both.
- With `--only P1`, `final-by-group-secret` breaks P1 in seeds 25 and 32, but seeds such as 10 did not finish. The simulator
  has no limit on the work at one instant, so an endless loop blocks a search instead of failing it.
- Hashing an unsolicited block and displacing a deferred certificate cost only time. They have scripted tests and no mutant.
- The transport, the log files and the HTTP handlers are outside the simulator.

## 100,000 seeds of 0.3.0

Seeds from 20000000 ran at 5c00569, for 4.2 million blocks. None broke P1 to P5, and ten failed another check.

| Seeds | Check | Finding |
|---|---|---|
| 20044528 | Recovery | Catch-up repeated a commit vote that an old log lacked. While it waited for its sync, it hid the peers' evidence of the earlier one, and the validator resumed. A vote now accounts for a signature only after its sync, a store vote too |
| 20098287 | Progress | A fault of the campaign. It stalled one host's cores for 1,030 s, and `end_faults` did not end stalls, so the whole limit of 670 s lay inside the fault. The forged survey timeouts in the last messages were a wrong lead. The campaign now waits for the end of each stall, and the seed passes on unchanged protocol code |
| 20002781, 20046762, 20064035, 20069476, 20081501 | Latency | False reports of held shares added 44 to 178 ms to a merge. See below |
| 20029744 | Progress | After 30 minutes of slow disks, views still took 10 to 25 s. The view timeout was not the cause. A quick sync lowered the old samples only to 150 ms, and the waits for hedges then kept `hedge_us` at 2,850 ms. A disk that recovers from over 1.5 s now clears both kinds of samples. Two views later, the third repetition of a lost vote follows after 920 ms instead of 3,300 |
| 20020934 | Memory | 0.3% above the bound. With 36 blocks pending, tallies held 568 kB and merge sessions 261 kB, at heights where only the faulty validator signed. Store votes far above the final height, and unknown blocks far below the top, are now dropped. The bound is unchanged |
| 20073349 | Relaying | A fault of the check. Six validators sent one stripe to one recipient within 4.6 s of repeated crashes. The next candidate rightly replaces a relay that refuses connections, so no constant bounds the senders over time. The limit of five now applies to those that still run |

**False reports.** Four traces were read; 20069476 passed already at the next commit. A merger was judged only when an attempt timed out.
Another region's certificate often came first, so the same false reporter was asked at every height. Where it had been judged, it still ranked above
distant substitutes, and an attempt with it blocked a better one until the timeout.

| Option | Result |
|---|---|
| Count every open request as `Late` when the block is full | Not built. It would move correct mergers out of all their roles whenever another region is faster |
| Replace an attempt by a better one | Not built. A correct merger whose attempt is always replaced could never clear its record |
| Rank mergers by their last unanswered request, hedge, and let every attempt complete | Kept. In 300 random small layouts, the worst added delay fell from 87 to 16 ms |

## Seeds from 30000000

| Seeds | Check | Finding |
|---|---|---|
| 30003462 | Progress | With `global_merge` and one validator in each region, all regions borrowed the same merger, which got every share. A merge must be split, so each block needed a hedge, and the backlog never shrank. A global merge now borrows none: 645 to 148 ms for the slowest round |
| 30007757 | Work | 321 failed checks beyond the allowance, while 450 heights were merged after an outage. The relayed shares of a suspected merger were verified, and nobody was charged. They are now dropped: 1,679 to 32 failed checks in 100 blocks. That this was the seed's cause is inferred from its tactics |
| 30100302 and about 1 in 330 | Relaying | A new push of lost stripes came from all six repairers, where the cell's relay was itself one of them, or its cell was small. Each relay now has one such sender |
| 30200813 and about 1 in 2,000 | Progress | A slow peer of the same host stayed the only source of a catch-up. Other hosts are now asked too |
| 30404038 | Latency | A regular merger with a false report was asked first at every height, and the hedge followed 37 ms later. A safer attempt of regular mergers now starts at once |
| 30402412 | Recovery | A fault of the check. A store vote on a peer's disk counted as evidence although a recorded floor explains it, which the check already allowed for answers. It now compares the block's view with the floor |
| 30402202 | Memory | A fault of the check, which allowed catch-up 16 MiB where the documented buffer is 24 MiB. The campaign withholds 8 MiB more, so an unbounded buffer exceeds the bound by as much as before |

**Two surviving mutants.** `catch-up-erases-evidence` survived because the certificates of the fetched blocks expose an old log anyway. A new
episode leaves only a store vote as evidence, and puts it into every peer's saved certificate, since the validator resumes after t-1 answers.
Seed 11 now finds it. `schedule-capture` needs three consecutive faulty turns and slots of 30 s or more. Running its check more often did not help.
With consecutive turns, more seeds of 60 s and eight cycles, seed 917 finds it.

## Seeds from 40000000

| Seeds | Check | Finding |
|---|---|---|
| 40000743, probably 40007814 | Progress | A permanent halt. Proposers had begun to follow the corrected clock. Before the first block, and after the clocks were set forward, one faulty ping chose the correction. A ping now adds at most 1 s to the error that a survey shows |
| 40001177 | P5 | `ready` for 3.1 s without a quorum, outside the promise's assumption: beside f Byzantine validators, one more clock was a minute behind. Only in that state, the check now allows the further second that the own clock bounds |
| 41031033 | Recovery | A fault of the check. The evidence was a saved certificate on a peer's disk, which a newer one had replaced in its memory and its answer |
| 41010051 | Progress | A halt. A restarted validator awaited a block from its parent on the host, who could not store it without that validator's late vote. No request timed out, so it never pulled the block. It now does after two terms without a gain: 69 to 5 s |
| 40009240, probably 40019862 | Progress | On an idle chain, only faulty proposers' bodies were measured for the link's rate. A validator awaited withheld stripes for 570 ms and lost its view. Letting proposers pull sooner changed nothing. A sample now counts as at least 100 kB/s |
| 41034371 | Recovery | A vote waited for its sync while the log was found old, and then left. It conflicted with none. The voter now withholds such a vote |
| 41034680 | Progress | A fault of the check. It took the view of a Byzantine proposer that proposed nothing for a correct one's |
| 41065621 | Progress | A fault of the campaign, inferred from its code. A short stall of a host replaced the end time of a long one, which then outlasted the faults |

**Open:** seed 30604809 has a gap of 10.04 s, from four consecutive colluding proposers among 100 validators. The budget for
[unconfirmed slack](view-timeouts.md) accounts for up to 1.5 s of it. With 0.75 s, a sudden delay misses its 10 s in 8 of 100 seeds, and with 1 s it reaches 9.7 s.
Seed 41018928 misses the limit on catch-up, with 604 of about 650 heights. At 100 ms slots and 100 kB/s, many heights are requested twice.
Seed 41054576 misses the bound on inclusion, which allows 2 s for a retry. With blocks every 2 s, an entry validator leaves a withholding forwarder after 4.5 s.
Each slot then began with a faulty proposer, which got the offer. That was the cause: `bug-k8-late-inclusion.md`.
Seed 41095432 is `ready` 3.5 s after the last quorum, in the case that P5 excludes. One survey had f+1 clocks behind, two of them Byzantine, no block
arrived afterwards, and a Byzantine peer answered the ping.

Of 100,000 seeds from 41000000 at bb9f54e, with 4.3 million blocks, nine failed. Eight are above. Seed 41072864 looks like 41031033 in its trace: the answers to a repeated
request no longer had the evidence. It passes now, but with another trace.

## Seeds from 150000000 and 160000000

Of 3,800 seeds from 150000000 at f101a71b, three failed `Progress`: 150000028 and 150003259 by [a slow catch-up](bug-lost-answers-slow-catch-up.md), and 150000710 by [a rule that only the simulator has](bug-small-seed-needs-every-merger.md). They pass now.
So does seed 1214, which failed `Progress` between the two fixes. It was not traced, but resembles 150000710: four validators with the rules of a large set had merged 444 of 452 heights after a long outage.

The 20,000 seeds from 160000000 ran on the protocol and the simulator of 01f8a00c, for 1.03 million blocks in the passing ones. 19,996 passed, and none broke P1 to P5. The four failures are open:

| Seed | Check | Finding |
|---|---|---|
| 160002807 | Inclusion | [A faulty source with an open limited batch](bug-limited-faulty-source-delays-inclusion.md) |
| 160004725 | Memory | [9% above the bound, for 2 s](bug-flood-during-halt-exceeds-heap-bound.md) |
| 160017646 | VotingRules | A false report: [the checker misses routed votes](bug-checker-misses-routed-votes.md) |
| 160017852 | Inclusion | [A restarted source lacks a stream's offset](bug-restarted-source-loses-stream-offset.md) |
