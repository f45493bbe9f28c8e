# Independent check

The check is by a model that wrote none of the product's code. It ran on one 32-core virtual machine that other jobs kept at a
load average of 20 to 90, and above 300 for two minutes. Times are therefore pessimistic. It covers no power loss, no second
machine, no more than 100 validators and no peak load.

## Method

A recorder and a checker in Python, kept outside the repository, share no code with the product. The checker implements the
encodings from their specification, and verifies signatures with arkworks instead of `blst`.

The recorder offers 500 transactions a second to real validator processes, with waits at all levels, duplicates, retries and
lookups after the expiry. It drops arrivals while it is starved of CPU. It follows one stream on each validator and nine that
fail over, and polls each validator's status, `latest` and submissions. In about 100 s it applies these faults:

- f validators killed, paused, partitioned, and wiped or rolled back
- f+1 paused; a partition in halves; a one-way partition of f+1
- all killed and f rolled back; all killed and the f longest disks wiped
- f mixed faults at once (twin, kill, pause, partition, wipe, rollback, lying), then all killed
- eight quick restarts of f to n validators

| Promise | What the record must show | Result |
|---|---|---|
| P1 | One hash at each height, over all answers and parent links | Held |
| P2 | The group signature verifies, with t contributors | Held |
| P3 | A valid preliminary certificate in every answer; consecutive heights across failovers; no finality before the slot; a validator's `latest` never decreases | Held |
| P4 | Valid store votes. After SIGKILL of all, f+1 validators that restart in isolation serve the last saved height. At the end all serve every height, with every proven transaction | Held |
| P5 | No new block without a quorum; 503 and no heartbeat after 3 s | The stop held; the refusal did not (findings 2, 4, 5) |
| Transactions | At most once, within the expiry rule, valid audit paths; no `expired` or 404 for a final id | Held |
| Catch up before answering | No `latest` that was superseded over 3 s earlier | Broken (findings 3 to 5) |
| Recovery | Finality within 3 s of healing and 15 s of a restart of all; all ready within 20 s | Held: at most 1.5 s, 3.2 s and 4.4 s |

Five runs were judged: four with 31 validators and one with 100, each with 120 to 160 heights and 16,000 to 22,000 proven
transactions. Each judgement also corrupts the record in nine ways, and requires the matching violation.

Mistakes of the check itself:

- That self-test showed that the first checker lost the slot times, and so could not detect finality without a quorum.
- The first run did not isolate the validators for the disk audit, so its P4 count is void.
- One late refusal was withdrawn, because the recorder had left the validator an inbound link. That setup later showed finding 5.
- A first run with 100 validators was lost: on the overloaded host the recorder's backlog grew without bound.

## Findings

The status is that at commit a1c1bd9.

| | Finding | Status |
|---|---|---|
| 1 | When f validators fall silent (partition or SIGSTOP), rounds took up to 8.3 s at 31 validators, and were normal after 7 to 11 s. At 100, no block became full in 6 s. SIGKILL, which the shipped scenarios for f faults use, left gaps of at most 3 s | Open: 2 new blocks in a 6 s partition |
| 2 | In a one-way partition of f+1, requests were served for 3.33 s | Changed in b374ad7; 2.39 s in one further run |
| 3 | After SIGCONT, the HTTP thread served an old `latest` before the protocol thread ran | Fixed in a1c1bd9, rechecked |
| 4 | With a hung `fdatasync` the protocol thread blocks. The validator stayed `ready` with a frozen `latest`, and submissions hung | Fixed in a1c1bd9, rechecked |
| 5 | A validator that hears a few peers but cannot send stayed `ready` for 8 s, 14 heights behind. Proofs of new views probably renew its quorum timer | Open |
| 6 | A validator whose clock is hours ahead answers a valid transaction with 400 instead of 503 | Open, minor |
| 7 | Beside 12,000 subscribers that never read, a 2 MiB block read gets 429 | A refusal at a stated limit |

## Repeat at commit 9995274

A second model that wrote none of the node's code ran the unchanged check once for each of two seeds, with 31 validators and a
release build. **Seed 3 failed and seed 4 passed.**

| | Seed 3 | Seed 4 |
|---|---|---|
| Load average, start to end | 492 to 53 | 53 to 19 |
| Longest stall of the recorder | 0.58 s | 1.15 s |
| Heights, proven transactions | 135, 19,994 | 155, 20,327 |
| P1 to P4, transactions, recovery, hung disk | Held | Held |
| P5: last accepted request without a quorum | 2.52 s | 2.53 s |
| Longest gap between full certificates, f partitioned / paused | 2.53 / 1.60 s | 2.31 / 4.07 s |
| `latest` superseded over 3 s earlier | **4 answers** | None |

A run shortly before, on an overloaded host, had 7 such answers, and its record was examined too. The product is at fault in all
11. A stall of the recorder only delays the first sighting of the next height, which shortens the measured age, and the
validators' own status agrees with the answers. Each answer was a valid, certified block, only an old one.

| Case | Answers (seed 3, earlier run) | Age | Cause, from reading `Validator::get_state` |
|---|---|---|---|
| Just after a partition healed, `ready` with full height 57 and saved height 50, for under 0.5 s | 3, 0 | 3.6 to 3.8 s | The state ignores the saved height |
| A validator that hears a few peers but cannot send, `ready` at a frozen height for 2 to 4 s (the remainder of finding 5) | 1, 1 | 3.2 and 3.6 s | `MAX_READY_LAG` bounds the lag in heights and views, not in time |
| `ready` 2 to 4 heights behind, after f validators were paused | 0, 3 | 3.2 to 8.2 s | The same bound |
| After a restart of all, `ready` one height below a block that was preliminary at the kill, for under 0.5 s | 0, 3 | 11.4 s | Probably, the validator is `ready` before it has that certificate again |

All four were open at that commit.

## What `bench check` and `[expect]` can miss

From reading the code at 7a704fa:

- P4 is judged from the disks at the end of a run, after catch-up. A store vote before the write would pass every scenario.
- P5 is probed only with `latest`, and only while the whole cluster has no quorum. Findings 3 to 5 are invisible to it.
- No wrong negative answer (`expired`, 404) is judged.
- No fault scenario limits transactions, so a cluster that refuses all of them and seals empty blocks passes.
- `max_catch_up_s` after a short outage does not test the catch-up rate.
- A validator that exits by itself is reported, but is not a violation.

Commit 3dbb9d4 closed the gaps on transactions and exits, and `docs/benchmarking.md` lists the others. A summary's "refusal 3.05 s"
with no violation is consistent: the summary gives the arrival of the first refusal, the check judges the sending of the last served
request, and the two are at least the probe interval of 200 ms apart.

## Disk faults and overload

`disk_faults.rs`, `peer_identity.rs` and `overload.rs` in `crates/cli/tests/process` hold the deterministic cases. The outsider
there has another chain id; a foreign key on the same chain is tested only in the network crate. These further cases ran once,
with exactly t of 4 validators:

| Fault | Result |
|---|---|
| EIO from `fdatasync`, ENOSPC from a write (injected with `strace`) | Exit status 1, naming the file and the cause. No further block |
| `fdatasync` delayed by 6 s | No block meanwhile, so no vote preceded it |
| 35 times the block capacity for 15 s | 32,710 of 33,975 requests got 429. Every block was full, `latest` was at most 0.9 s old, and validator 0 peaked at 46 MB |
| 13,000 subscribers that never read | 1,000 got 429; no missed slot; 192 MB |
| 19,500 idle connections, 20,000 descriptors | New clients were served; no missed slot; 269 MB |

## Measurements

Single runs, with one-way delays of 20, 80 and 150 ms. Start-up and reads had a warm page cache.

| | 29,625 empty blocks, 4 validators | 3,617 blocks at 1,000 transactions a second, 16 validators |
|---|---|---|
| Catch-up from an empty disk (target 100 blocks a second) | 216 a second, over the first 40 s | 337 and 406 a second, with no load meanwhile |
| Start until the API answers | 0.32 to 0.38 s | 0.23 to 0.29 s |
| A random old finality object, p50 / max | 1.2 / 8 ms | 1.1 / 5 ms |
| A random old block, p50 / max | 2.1 / 13 ms | 5.2 / 15 ms |
| `verify --level saved`, the whole process, p50 | 8 ms | 11 ms |

The empty chain had a block interval of 10 ms, and is a sixth of a day's heights. One catch-up under load missed the target:
about 470 blocks in 6.8 s, start and recovery included, which is 70 a second. The load average was near 300 then.

**Memory is flat.** `zaredo.toml` ran for 30 minutes with 16 validators, on a build from about 7a704fa. All 3,600 rounds and
1,798,248 transactions completed, with no violation. The full level had a p50 of 245 ms and a p99 of 1,367 ms. The mean resident
memory, sampled every 30 s, was 21.7 to 22.2 MB from 90 s to 753 s. It rose once, while the host was overloaded, and was 24.0 to
24.4 MB from 784 s to the end. The highest peak was 30 MB.

## After the readiness fix

The author of the fix ran the unchanged checker once on `11b6987`, with 31 validators and seed 3, the seed that had failed. It passed, with no
stale answer. That fix makes a validator refuse while its preliminary or saved height has not moved for 2.8 s.

## Second check, after the restructured protocol

Another model that wrote none of the product's code made a new recorder and judge in Python, again outside the repository and
with arkworks for the signatures. The host's load average was 30 to 123. The check covers no power loss, no read errors, no
second machine, no more than 13 validators, no peak load and none of the shipped clients.

### Method

Six clusters run at once for 5 to 6 minutes: five of 7 validators and one of 13. Each gets 60 to 150 submissions a second. Each
validator also gets about 35 other requests a second: resubmissions, lookups, `latest`, heights and status. A stream follows each
validator, and three more fail over. A whole run records about 620,000 requests, with 135,000 transaction proofs.

| Cluster | Faults |
|---|---|
| Partitions | Staggered, of f and of f+1, and with a restart; one-way in both directions; halves; pauses; clocks wrong by 20 s and by 5 hours |
| Disks | Flipped bits in recent and old bodies, in certificates, at the tip and under a running validator; a damaged or truncated `active.log`; five old or empty disks in sequence; all killed, with f disks old or empty; 50 slots without a quorum |
| Segments | 200 ms blocks and 30 KB payloads; a damaged or truncated index; a damaged, truncated or deleted sealed segment |
| Mixed | f validators equivocate, forge or withhold; a twin; f different faults at once; flapping partitions; slow links |
| Slow links | One validator hears only one peer, 5 s late, with a correct clock and with one that is 5 s behind |
| Commit gap | Exactly t run, and the votes of one arrive after the longest view timeout, which gives 58 views without a final block |

The Byzantine validators of one phase are correct in the next, in which others fail. That exceeds the documented bound, by which
a Byzantine validator counts for all time.

### Results

The runs were seed 1 at f84e954, seeds 4 and 5 at fe3d4cd and seed 6 at 39e9cae. The check grew meanwhile: only seed 6 had all six
clusters, and the run at aef2665 lacked the slow-links cluster and a few later phases.
**Seed 5 passed, and the others failed.**

| Promise | At aef2665 | In those four runs |
|---|---|---|
| P1, P2: one block a height, parent links, every signature | Held | Held |
| P3: consecutive streams, no `latest` or proof retracted by one process | 10 lookups retracted | Held |
| P4: after all are killed, f+1 validators and every signer serve the saved height in isolation; at the end all serve every height | Held | Held |
| P5: no new block without a quorum, and refusals within 3 s | Served 16 s into a staggered partition | Held: at most 2.57 s |
| A transaction is included at most once, within its expiry rule, and its audit path verifies | Held | Held |
| No `expired` for a final transaction | 1,421 answers | Held |
| `wrong_chain`, `Cache-Control`, no valid request rejected, not `ready` with a clock 20 s or more wrong | Broken | Held |
| `latest` and 404 lag by at most 3 s, plus 8 `max_delay_ms` at the higher levels | Up to 140 s | **Broken** once (finding 2); otherwise at most 2.0 s |
| Finality resumes after the commit gap | Halted | Held: all ready within 5.3 s |
| All are ready within 30 s of healing, which is the check's own limit | Broken by that halt | **Broken** five times (finding 1) |

| | Finding | Status at 39e9cae |
|---|---|---|
| 1 | After a slow link heals, a validator stays `catching_up` for 41 to 57 s on a healthy network. From reading `sync/history.rs`: late blocks raise the request timeout towards 60 s, and no second peer is asked for a height whose answer was lost. It refuses meanwhile, so no answer is wrong | Open |
| 2 | A validator whose clock is 5 s behind reports `wrong_clock`, and the reported error then decays while no block arrives. One block that is 5 s late makes it `ready` for 2 s. It served 19 `latest` up to 6.8 s stale, and two 404s for blocks that were final up to 4.4 s earlier | Open |

Load explains neither: the recorders of those clusters stalled for less than 0.8 s, and the chain kept advancing.
The run at aef2665 did not show a validator that is `ready` before its saved height has caught up, so the check may miss that fault.

After a run without a violation, the judge corrupts the record and requires 13 rules to fire. Mistakes of the check itself:

- Forging all votes of one of exactly t validators is a plain outage, because prepare votes fail too. Late votes make a commit gap.
- In the first run, six faults hit an index or a sealed segment that did not exist yet. The judge reported the run as incomplete.

### Review of the tests that changed since aef2665

This is from reading the changes up to ae6177f.

| Test | Change | As strict? |
|---|---|---|
| `shard_without_a_working_combiner_costs_at_most_1500_ms` | Ignored on all seeds, including the one that used to run, which now takes 1,520 ms | **No** |
| The silent-f and failed-proposer timings | The same seed and limits by default, and ignored on 40 seeds | Yes, but their limits are still missed |
| The other timings | 40 seeds instead of one, and the same limits. Refusals are sampled every 20 ms instead of every second | Stricter |
| The simulator's check that a vote is durable with its proofs | `get_proved_view` counts any floor as proof, although only a damaged tip needs that | **No**: a vote just above a floor needs no proof |
| The simulator's readiness checks | New. They were then widened by 8 `max_delay_ms` at the higher levels, and for a slow clock that no block has exposed | Stricter than aef2665, but they accept finding 2 |
| The simulator's catch-up requirement | New, and it grants 60 s for a lost request | Stricter than aef2665, but it accepts finding 1 |
| Random seeds and mutants | More faults. Timeouts grow, and the inclusion check is skipped, only at the new, longer block intervals. All 10 mutants remain | Stricter |
| The restart floor test; the model's weakenings | The first vote is at exactly P+4. The t-1 case moved to the window model | Yes |
| The flood test | The same limits, on the heap that the simulator attributes to the validator | Yes |
| Three client tests that used `expired` | They use another rejection code, since `expired` now starts a verified search. New tests cover that | Yes |
| The default `listen_address` | Still an exact value. `0.0.0.0` is tested with `set-address` | Yes |
| `bench check` | Unaudited disks are no holders, an unplanned kill is a violation, and each validator's refusals are judged | Stricter |
| Two API limit tests | They expected 429 beside a stalled client. They now expect service, and assert the bytes held | Yes |
| Two API tests of demand | Removed with that mechanism | Not applicable |
| The dashboard's label test | It checks a label only if it comes first in a selector | Slightly weaker; not a fault test |
| Two vector arithmetic tests | Renamed, with more inputs, and compared with `blst` | Stricter |
| The other storage, transport, cryptography and process tests | Types and names only | Yes |

## Third check, after the new data path

A model that wrote none of the product's code or of the check repeated the second check, unchanged, on release builds.
**All eight runs passed**, each with all six clusters and the judge's self-test. Both findings of the second check are gone.
The limits of that check still apply.

Its clusters set `region_delays_ms`, which keeps all messages on TCP. So three runs used a copy without that setting, and each
of them sent 1.2 to 1.3 million UDP datagrams over loopback. They had no delay between regions and no injected packet loss, because
the kernel lacks `netem`. They therefore show little about packet parity, repair and pacing.

| Build | Seed | Between regions | Load average | Requests | Last answer without a quorum | Oldest `latest` or 404 | Slowest recovery |
|---|---|---|---|---|---|---|---|
| 9f4fa36 without 9592730 | 6 | TCP | 39 to 132 | 531,192 | 2.40 s | 2.03 s | 5.3 s |
| 9f4fa36 without 9592730 | 6 | Datagrams | 51 to 132 | 515,083 | 2.50 s | 1.78 s | 5.8 s |
| 9f4fa36 | 6 | TCP | 36 to 72 | 584,515 | 2.67 s | 2.21 s | 6.8 s |
| 9f4fa36 | 7 | TCP | 36 to 72 | 580,508 | 2.38 s | 1.95 s | 5.2 s |
| 9f4fa36 | 8 | TCP | 25 to 93 | 547,477 | 2.57 s | 2.11 s | 4.7 s |
| 9f4fa36 | 7 | Datagrams | 24 to 93 | 548,415 | 2.43 s | 1.99 s | 4.0 s |
| f4fcaa7 | 9 | TCP | 13 to 585 | 578,827 | 2.73 s | 2.04 s | 5.2 s |
| f4fcaa7 | 10 | Datagrams | 13 to 585 | 569,472 | 2.49 s | 1.68 s | 5.6 s |

Two runs ran at a time. One more was stopped in its first minute, unjudged, because its build lacked 9592730.

One minor finding: a peer that is only paused causes the warning `answers no datagrams`, which advises opening the UDP port.
All 22 such warnings of one run fell in the phases that send SIGSTOP.

### Review of the tests that changed since ae6177f

This is from reading the changes up to f4fcaa7. Two tests were also run against a mutant. No scenario file was run.

| Test | Change | As strict? |
|---|---|---|
| `check_rounds_after_slow_period` | At most one missed slot instead of exactly one, and a view must time out. The same latency limits | Yes. The equality was wrong, since no slot is missed now. It fails if the backoff never shrinks (1,369 ms) |
| `silent_relays_do_not_block_every_proposal` | All three relays are silent instead of both. The same f and limit | Yes |
| `store_vote_is_cast_for_every_height` | It observes a validator that is no combiner | Yes |
| `damaged_block_is_repaired_from_peers_before_the_next_store_vote` | A vote inside an aggregate counts too | Stricter |
| `checking_and_merging_are_split_at_every_size` | It skips relayed shares, which their sender does not check. `max_share_fraction` is still asserted | Yes |
| `prepared_block_above_a_lowered_max_block_bytes_becomes_final` | Smaller blocks come first. The large block must still be absent before the restart, and final after it | Yes |
| `skipped_blocks_are_bounded_for_any_validator_count` | The retained heap instead of the peak, and 2 blocks of growth instead of 3 | Yes. The heap grows by 17 KB, and by 802 KB without the bound. The limit is 524 KB |
| The simulator's memory bound | 1 KiB more for each full block, within the same 16 MiB | Looser, but the old bound wrongly omitted headers. It applies outside catch-up too, so it hides a leak of 1 KiB a height for 16,384 heights |
| `get_proved_view` | Only a damaged tip counts, not any floor | Stricter. This closes the earlier objection |
| The simulator's checks of old logs, stripes and roles | New rules. A conflicting vote is judged as before | Stricter |
| The simulator's catch-up requirement | A stall of 7 s instead of 60 s in 70% of its runs. The pool drains before the links slow down | Stricter in time, with less concurrent load |
| The timings | None is ignored, and f silent validators get 1.5 s instead of 6 s | Stricter. This closes the earlier objection |
| Staleness in `bench check` | 4.2 s instead of 3 s for full and saved | Looser, but the old limit was not the promise, which was already 4.2 s at ae6177f. Each level's boundary is tested to 1 ms |
| `few_retries_keep_their_interval` | `Vote` instead of `Share`, whose interval now grows on purpose | Yes. No unit test asserts that growth |
| The pool's test of equal shares | Half of a block is shared equally, instead of all of it | Exact for the new, documented rule, which guarantees a sender half as much |
| `unlogged_commit_vote_shows_an_old_log_…` | The exemption depends on the metadata format instead of a skip vote | Yes. The old case was wrong: rule 5 needs no skip vote |
| The mutant `final-by-group-secret` | It need no longer break P1 with the rule checks off | **No**, though `Verification` must still detect it |
| `relays-withhold.toml` | 30% withhold instead of f, and 2% are killed from the start | **No**: 300 withhold instead of 333, and at most 320 are faulty. 313 would keep the total at f |
| That scenario, `aggregators-withhold.toml` and `few-slow.toml` | The killed 2% make the baseline need all three regions | Easier, but the old baseline was wrong: two regions were exactly a quorum, so any fault raised the latency |
| `overload.toml` | Warm-up steps of 25, 40, 50, 70, 120 and 360 a second instead of 60 to 360. The same measured load and limits | Yes, if the capacity is near 60 a second, as in the simulator. A peak between 120 and 360 would be missed |
| The other API, process, transport and report tests | Additions, types and names | Yes |
