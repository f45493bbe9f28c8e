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
