# Fourth independent check

A model that wrote none of the product's code checked release 0.3.0 (SHA-256 `22594b0b81c5`) over emulated packets, with two seeds.
**No answer was wrong and no saved block was lost, but each seed failed in one of its ten clusters** (findings 1 and 2).

It ran on one 32-core virtual machine at a load average of 8 to 112. It covers no power loss, no second machine, no more than 31
validators, no share width above 1, no twins, none of `api.limits`, no HTTP/2, none of the shipped clients, and not the benchmark's
accounting of rounds. [The earlier checks](independent-check.md) used no packet emulation.

## Method

The recorder and the judge are new, in Python, and kept outside the repository. The judge implements `docs/encodings.md`, and
verifies signatures with arkworks instead of `blst`.

`bench run` supplies the keys, the network namespace and the emulator: three regions, MTU 1,500 and 0.1% loss. Its scenario kills
all validators after the warm-up. The recorder then starts them itself in that namespace, and applies every fault. Partitions, clock
errors and Byzantine behaviour use the product's development faults.

Each cluster gets 60 transactions a second, with lifetimes of 0.3 to 60 s, waits at all levels, duplicates and resubmissions.
Each validator is asked for `latest`, heights, blocks, transactions and its status, and has a stream at each level. Three more
streams fail over. An *audit* kills all validators, restarts each in isolation, and reads back the last six heights of its store votes.

| Cluster | n | Faults |
|---|---|---|
| Crashes | 10 | f and all killed; f, f+1 and all paused; a start of t-1, then t; quick restarts; a restart while f are paused; SIGTERM to 1, f, f+1 and all |
| Disks | 7 | f old, empty, damaged or truncated; all killed with f old or empty; those beside f lagging validators and one slow witness; five in sequence |
| Partitions | 13 | f and f+1, in each direction and both; staggered, also with a restart; halves with one bridge; flapping. Shards of 3 |
| Clocks | 7 | f wrong by +5 h or -20 s, or frozen; 5 s behind with as much delay; clock and delay drifting together; all ahead or behind, then corrected |
| Byzantine | 31 | The same f withhold, equivocate (also across a partition), forge, pause, lose their disks and get SIGTERM; all restart while f withhold |
| Overload | 7 | 20 Mbit/s of payload on links of 20 Mbit/s, with kills, a partition, SIGTERM and withholding |
| Storage | 7 | f+1 file systems fill up; all killed as the first segment is sealed |
| Upgrade | 7 | A chain of 0.2.0, SIGKILL, an audit by 0.3.0, then f disks of 0.2.0 and f empty ones |
| Rolling upgrade | 7 | From 0.2.0, one SIGKILL at a time |
| Random | 9 | f or f+1 mixed faults, with 2% loss, reordering, and periods of a UDP MTU of 600, UDP 800 ms late and one slow region |

## Results

The two seeds recorded 710,318 requests, 3,381 heights, 71,357 final transactions and 139,132 transaction proofs. The validators
received 4.1 million datagrams. The recorder stalled for at most 0.3 s.

| Promise | What the record must show | Result |
|---|---|---|
| P1 | One hash at each height, over all answers, bodies and parent links | Held |
| P2 | One valid group signature at each height, with t contributors | Held |
| P3 | A valid preliminary certificate in each object; consecutive streams; no finality before the slot; no retraction by a process | Held |
| P4 | Valid store votes. In 22 audits, each signer and f+1 validators serve the saved height. At the end all serve every block | Held |
| P5, finality | No block that is proposed without a quorum becomes final meanwhile | **Broken as worded**, once (finding 2) |
| P5, refusal | No `latest`, 404, `ready` or accepted new transaction 3 s after losing the quorum | Held: at most 2.89 s |
| P5, staleness | `latest` and 404 lag by at most 3 s, or 4.2 s at the higher levels, also after a restart or with a wrong clock | Held: 2.33 s preliminary, 2.11 s full, 3.11 s saved |
| Transactions | At most once, within the expiry rule, with valid audit paths. No `expired` for a final one, and no valid request is invalid | Held |
| Progress | No gap of 10.5 s with t healthy validators, which is a halt for `bench check` | **Broken** twice (finding 1); at most 1.93 s in the other nine clusters |
| Recovery | All ready within 30 s of healing, the check's own limit | Held: at most 9.2 s |
| Overload | Finality continues, and the excess gets 429 | Held: gaps of at most 1.84 s |
| Exits | Status 0 within 10 s of SIGTERM, plus 0.5 s for measuring. A stop after a failed write, and no other exit | Held: 10.06 s; status 1 on ENOSPC |
| Upgrade | 0.3.0 continues the chain, and loses nothing final | Held |
| Caching | `no-store` except on answers by height | Held |

## Findings

All were open in that build.

| | Finding |
|---|---|
| 1 | With exactly t validators, a sudden UDP delay of 800 ms between regions stopped finality for 13.7 and 16.1 s, until the delay ended. Blocks were still prepared, so the view timeouts probably grow too slowly. In three further runs the delay lasted, and finality resumed unaided after 6.2 and 8.7 s, or after 21.7 s with TCP delayed too. The delay is over five times `max_delay_ms`. 0.2.0 has no `network.changes`, so it was not compared |
| 2 | P5 is worded too strongly for one-way links. Six of nine validators reached each other. A seventh could only send, and proposed a block 98 ms into the outage, which so got t prepare votes. An eighth could only receive, added its own commit vote to the six, and alone showed the preliminary certificate. The block is in the chain |
| 3 | A validator that is not `ready` answers 202 to a resent transaction that is already final. The docs say that submissions get 503 |
| 4 | After SIGCONT without a quorum, a stream still sends a heartbeat, because `produce_chunk` tests readiness second. No page promises otherwise |
| 5 | The upgrade steps in `docs/operations.md` name peer protocol versions 2 and 1 instead of 3 and 2. They omit that 0.2.0 logs `runs another genesis` about an upgraded peer |

Findings 2, 3 and 5 were then corrected in the docs, and 1 is stated there but not fixed. The unchanged check ran again after each of two later
protocol fixes, with seeds 13 and 14. All ten clusters passed both times. The longest gap with a quorum was 9.6 s, again in `random`.

## The judge can fail

- In each run it corrupts the upgrade cluster's record, and requires 22 rules to fire. All did.
- A control cluster exceeds the fault bound by rolling back all seven disks. The judge reported the real fork, the lost saved blocks
  and the stale answers.

## Mistakes of the check

These were corrected during two runs on an earlier build. No rule or limit changed after the first run on 0.3.0.

- The recorder started validators before the harness's had exited, so they found their directories locked.
- The refusal rule counted findings 3 and 4. It now exempts a 202 for a final transaction, and a heartbeat within 1 s of a start or SIGCONT.
- A rule that every final transaction came from the recorder fired in the Byzantine cluster. Payloads are not authenticated, so it
  now exempts the blocks of equivocating proposers, and the harness's probes.
