# Fifth independent check

A model that wrote none of the product's code reviewed the tests that changed from d2fdaca to b39f925, read the protocol changes, and
ran [the fourth check](independent-check-4.md) unchanged. **No answer was wrong and no saved block was lost.**

## Promises

P1 to P5, their assumptions and their bounds are those of the fourth check, so its rules still apply. So do its omissions. All its validators
have one host address, so it exercises a host's catch-up tree, but no mix of hosts. It has no rule for the new statements on slow regions,
NAT, policers or the catch-up buffer. The machine had 32 cores and a load average of 20 to 51.

| Build (SHA-256) | Seed | Clusters that passed |
|---|---|---|
| `bd576ae383a7` | 21 | 10 of 10 |
| `819a1615889c`, before 7d74734 | 22 | 10 of 10 |
| `5dd49b82e4fa`, of 5cf3b5d | 23 | 10 of 10 |
| `6909212daf34`, of b39f925 | 24 | 10 of 10 |

Each run after the first followed further protocol changes. With the first two builds, both upgrade clusters also passed from an earlier build of
0.3.0 instead of 0.2.0. In each run the judge detected all 22 corruptions of a record.

The 44 clusters recorded 1,463,371 requests, 7,193 heights, 150,419 final transactions and 50 audits. The recorder stalled for at most 0.5 s.

| Measure | Worst | Limit |
|---|---|---|
| Service after losing the quorum | 2.87 s | 3 s |
| Staleness: preliminary, full, saved | 2.12, 3.71, 3.77 s | 3, 4.2, 4.2 s |
| Gap in finality with a quorum | 2.65 s | 10.5 s |
| Recovery | 8.23 s | 30 s |
| Exit after SIGTERM | 10.17 s | 10 s, plus 0.5 s for measuring |

## Tests whose strictness is restored

| Test | Loss | Now |
|---|---|---|
| The pacer's model tests | Their replacements in `virtual_paths.rs` allow 8 bursts to adapt and 40 to recover, instead of one each, and have no cross traffic | Three are back with their limits. `an_idle_sender_forgets_congestion` fails with 10 s, and is back with the documented 120 s |
| The circuit breaker's test | Nothing required that 2% loss, or a moment of 50%, leaves UDP in use | `light_or_brief_loss_does_not_suspend_udp`, which measures after 3 s like the old one. Measured at once, one message of ten takes TCP |
| `stripe_of_a_silent_relay_*` | It forbade more pulls, but let the silent relays pull between regions | Both are forbidden |
| `timeouts_grow_until_a_block_is_final_*` | One view timeout sufficed instead of two, because a delay of 700 ms now costs only one | A further case of 1,500 ms requires two, with the same limits |

## Looser, and not restored

| Change | Was the old one wrong? |
|---|---|
| `delay_lowers_the_rate_before_a_deep_queue_overflows` is gone | **No.** It fails on the new pacer: 72.6% utilization against a limit of 75%. Its replacement has no cross traffic |
| The harness audits and damages disks in parallel (7f9f896) | Yes: by its author's measurement, a fault of 2 s lasted 5 to 15 s. The same disks are audited, and no limit changed. But the outage is shorter, so catch-up times before and after are not comparable |
| The memory check allows 24 MiB for catch-up, not 16 | Yes: the code and the docs had 24 already. The campaign withholds 8 MiB more |
| A store vote below the recorded floor proves no log old | Yes: a current log looks the same after an earlier loss of the disk. Answers had that exception already |
| The relaying check forgets crashed senders | Yes: each crash rightly adds a replacement |
| The limit on progress starts after host stalls end | Yes: it could expire during the fault |
| The P5 check allows 1 s more if over f peers are Byzantine or have a clock that is behind | Yes: the promise excludes that case |
| `check_gaps` requires a skip proof instead of a view without a block | By argument: a skipped block may join the chain. The old condition still passes, but the ignored test with 100 validators was not run. The limits are equal |
| The memory test in `process/catch_up.rs` sets blocks of 2 MiB | Its limit dates from that default. It says nothing about the default of 8 MiB now |
| Two measurements in `admission.rs` are gone | They were ignored, so no run lost them |

The four mutants behind the checks of memory, old logs and relaying are still found, at dd2b4ad. The unchanged code passes the same seeds:
`keep-live-blocks` 966, `no-evidence-from-heights` 11, `catch-up-erases-evidence` 1011, `relay-foreign-stripes` 5. No other mutant was run.

## As strict, or stricter

| Change | Why |
|---|---|
| The distant slot comes from a Byzantine proposer | The assertions are equal, including that such a proposal is sent |
| The delay by false reports; the test inputs of the vector arithmetic; the paths and texts of mutants | Moved or adapted, with equal limits |
| A fair schedule over eight cycles instead of two; the new episode of an old log; counted pings | Stricter. The new random draws change what earlier seed numbers replay |
| The slack's unit tests | They follow the new rule: it must end after 3 views instead of 22, and has the same cap |
| Idle connections, packet sizes, reassembly, the upload window | They follow the new mechanisms, and keep their bounds. The idle test shortens the timeout of 60 s to 6 s |
| Scenarios | Twelve are new, and none changed |

`slow_peer_of_the_same_host_is_not_the_only_source` is new, and its workload and limit changed three times. The last two versions both pass.

## Reading the code

`crates/consensus` did not change. In `agreement`, `chain`, `sync`, `ingress.rs` and `data` I found no wrong answer, loss of data, panic on peer input or
unbounded growth. The proposal's new fields are signed, and the new messages keep one entry for each peer.

- **The reading missed two liveness defects** that their authors then fixed: a faulty peer's ping could make proposers wait forever (7d74734),
  and staggered stripes of a small body could cost a view (45d7c03). The builds that had them passed the promise check too.
- Since cd56724 a validator that is not `ready` refuses a submission with 429 if its backlog is full. At b39f925, `docs/http-api.md` promises 503.
- The peer protocol version is 3 both at d2fdaca and now, although proposals and datagrams changed. Those two builds must not be mixed.

## Repeat at dd687a7

A model that wrote none of the code ran the same check once on build `4314a3019abf`, with seed 25, and read the changes from b39f925 to dd687a7.
**All 10 clusters passed**, at a load average of 38 to 43, and the judge detected all 22 corruptions. The clusters recorded 354,810 requests,
1,751 heights, 36,961 final transactions and 11 audits, which the totals above exclude.

| Measure | Worst | Limit |
|---|---|---|
| Service after losing the quorum | 2.62 s | 3 s |
| Staleness: preliminary, full, saved | 2.24, 2.06, 2.06 s | 3, 4.2, 4.2 s |
| Gap in finality with a quorum | 3.31 s | 10.5 s |
| Recovery | 7.16 s | 30 s |
| Exit after SIGTERM | 10.08 s | 10 s, plus 0.5 s for measuring |

### Protocol changes

- **The withheld vote (1e7cc79) cannot break safety.** It only removes a permit. The vote stays in the log, and still excludes a conflicting one.
- **It loses no vote of rule 5.** If the block is final when the sync ends, the vote is released. If it becomes final later, `commit_final` finds the
  vote logged and synced, and permits it with its share. Store votes are never withheld. A validator with a lost log casts no new vote of
  rules 2 to 4 anyway. This follows from reading: the new test covers only a skip vote.
- **The withholding is incomplete.** `Voter::restore` permits the logged votes even if the log is marked lost, so a restart sends the vote.
  It is also released if the floor is passed before the sync ends, or if it is a commit vote at or below the root, for whichever block.
  The old code sent it in all these cases too, and a validator that resumed an old log counts among the f.
- **Catch-up (28a7649, 3847d4a)** changes only when and from whom blocks are requested, not their verification. `is_host_slow` remains the rule
  for a slow peer of the same host, and its test is unchanged. The new pull does not apply while `is_far_behind` holds.

### Changed checks

Both are looser, and both old ones were wrong. Each seed below fails on an earlier build and passes at dd687a7.

| Check | Why the old one was wrong | What remains |
|---|---|---|
| A replaced saved certificate is no evidence (5f783b5) | In seed 41031033, five peers answer with the certificate of height 14, which lacks the requester's signature. An answer carries only the latest one, so they could not show that of height 13 | Only a newer saved certificate in the same answer excuses it. The mutants `no-evidence-from-heights` (seed 11) and `catch-up-erases-evidence` (1011) are still found, and the unchanged code passes both seeds |
| A Byzantine proposer's view may be lost without a crafted proposal (dd687a7) | In seed 41034680, nobody proposed in view 78, which the schedule gives to a Byzantine validator. The check counted it as a correct proposer's | The proposer is computed from the last final block before the view. If the validators' roots lagged behind that block, they may have chosen a correct proposer, whose lost view would be excused. No such case was observed |

`model conformance`, the `recovery` and `history_peers` tests, seeds 41034371, 41010051 and 30200813, and 300 seeds from 52000000 pass.
**Seed 41018928 still fails** the progress check during a catch-up. It is [known and open](simulator-coverage.md#seeds-from-40000000).
