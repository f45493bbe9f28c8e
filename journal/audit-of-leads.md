# What became of the leads and test gaps of 0.5.0

The models that tested 0.5.0 left leads from reading, and a list of what they had not tried. A model compared each with the journal, and ran those without an entry.

"Run here" means a release build of b483c7e1 on real processes, once unless stated. The machine had 32 cores and load averages of 45 to 350, so its timings are weak. The other rows rest on the linked entries, and were not repeated.
Every lead that could lose data or give a wrong answer is fixed. Three leads are reproduced and open, and cost only resources or availability.

## Leads

| Lead | Outcome | Evidence |
|---|---|---|
| `archived_height` covers damage that the scrub has not found | Reproduced: a saved transaction was on no node. Fixed | [Entry](bug-pruning-trusts-damaged-archive.md) |
| A share file that is damaged at run time is lost at a forced handover | Reproduced, fixed | [Entry](bug-damaged-share-lost-at-forced-handover.md) |
| Forged vote keys in a compact genesis corrupt the clock correction | Such keys now prove nothing. No run of the effect on the clock is recorded | [Entry](bug-compact-genesis-forged-group-key.md) |
| The halt on small payloads also occurs at 8 MiB | Not reproduced after [the fix](bug-small-transactions-halt-capped-chain.md). Not tried on 0.5.0 | Run here: 9 validators, `max_transactions_per_second` 1,000,000, and batches of 8-byte payloads for 60 s gave 100 blocks and no pause of 20 s. The accepted rate was not recorded, so the blocks may not have been full |
| One resent batch of old transactions starves lookups | Reproduced, fixed | [Entry](bug-old-batch-starves-lookups.md) |
| Payloads of 64 KiB starve small ones in blocks of 128 KiB | Reproduced. The refusals are fixed, and the wait of 5 s is a known issue | [Entry](bug-large-payloads-starve-light-client.md) |
| A fixed execution cost above 400 ms shrinks blocks to one transaction | The test found the opposite at 340 ms: blocks were too full. Fixed. In a model, 450 ms leaves 125 transactions | [Entry](bug-fixed-cost-overfills-blocks.md) |
| Results above 64 MiB cannot be fetched | Reproduced, fixed | [Entry](bug-large-results-are-never-fetched.md) |
| A snapshot chunk must arrive within 10 s | Reproduced with 24 to 30 s, fixed | [Entry](bug-slow-chunk-defeats-sync-state.md) |
| A frozen first archive costs 40 s for each ceremony block | Reproduced with 2 s for each, fixed | [Entry](bug-frozen-archive-delays-ceremony-repair.md) |
| A stalled change leaves one file for each block | **Reproduced, open** | [Below](#a-stalled-change-leaves-one-file-for-each-block) |
| After `retain_blocks` is raised, `sync-state` fails at height 1 | Reproduced, fixed | [Raised](one-retention-rule.md), and [removed](bug-sync-state-fails-after-retention-is-removed.md) |
| An application at `initial_height - 1` is refused | Reproduced, fixed | [Entry](bug-application-at-initial-height-minus-one.md) |
| A CheckTx log with `chain_id` triggers the fallback for old validators | Fixed in both clients, from reading | `log_of_a_check_is_not_taken_for_an_older_validator`, and its counterpart in `identity.test.ts` |
| Two timeouts use the genesis's `max_delay_ms` | Both fixed. The API's was reproduced first | [The API](bug-wait-timeout-uses-genesis-delay.md), [`drain`](bug-drain-timeout-uses-genesis-delay.md) |
| In `serial` mode, a change with a cut-off combiner halts preliminary finality | **Reproduced, open** | [Below](#a-change-in-serial-mode-halts-without-the-combiner) |
| 100 validators in 25 regions need 25 s and 12 cores to start | **Reproduced, open** | [Below](#many-small-regions-multiply-the-messages) |
| A node's own `gap.confirmed` counts as consent (a later lead) | Reproduced, fixed | [Entry](bug-own-gap-file-counts-as-consent.md) |
| A deleted checkpoint stops the pruning (a later lead) | Reproduced, fixed | [Entry](bug-lost-dealing-checkpoint-stops-pruning.md) |
| A restore omits `genesis.json.addresses` (a later lead) | The manual is corrected, from reading | [Entry](bug-restore-omits-corrected-addresses.md) |

## Gaps in the tests

| Gap | Outcome | Evidence |
|---|---|---|
| The simulator omits the API's submissions, the entry into an epoch and `sync-state` | Still true. The history check now covers their promises on real processes | [Entry](history-scenarios.md) |
| The campaign changes no set and checks no order, and its changes submit nothing | Closed, without Byzantine validators | [Entry](campaign-traffic.md) |
| Four rules for sets of 100 or more never run in small seeds | Two now do: the preference for offers, and a merger's quarter. The later nonce paths and the shorter lead of a sync still follow the real size, and why they broke fault tests is **not traced** | [Entry](large-set-rules-in-small-seeds.md), `freshness/mod.rs` and `timeouts.rs` |
| Seeds 317, 83603854 and 83605914 miss the bound on inclusion | They pass, also here. Timing has changed, so that does not prove the cause | [Entry](campaign-traffic.md#the-four-failing-seeds-of-050) |
| Seed 83601070 leaves an accepted transaction open | Refuted: the check was wrong. It passes, also here | Likewise |
| 7 mutants were not found, and 16 did not run | Not tried in this audit | [The mutants](simulator-coverage.md#the-mutants) |
| A process test of `drain` failed once | The failure was not reproduced. A stall of one second correctly fails a trial, so the tests repeat such a trial | 0ad5951a |
| `follower_of_a_follower` failed once | A fixed port was a cause, and is gone. No log shows that it was the one | [Entry](bug-follower-test-listens-on-port-9.md) |
| The 404 for a block that is never executed has no test | Closed | [Entry](manual-contradictions.md#two-gaps-beside-them) |

## What had not been tried

| Case | Outcome | Evidence |
|---|---|---|
| Byzantine peers against the lanes, on real processes | Tried, with finds of [a halt](bug-refused-batch-halts-finality.md) and of [censorship](bug-relayed-offers-censor-transactions.md), which are fixed | [The eighth check](independent-check-8.md), with 22,000 fuzzed messages |
| Byzantine peers during a ceremony, on real processes | Tried with the built-in faults, without a find. **Not tried:** false dealings, which only the ceremony's tests and the simulator send | Run here: of 10 validators, one equivocated, one withheld and one falsified its combining, under 3,300 transactions a second. Three changes, in which faulty ones could leave, took 11 to 18 s. No violation and no timeout, and under 1% were refused |
| Pruning and an application above 43 validators, with disk faults | Tried, without a violation. **Not tried:** `sync-state` at that size | Run here: 46 validators with the ledger, two archives and `retain_blocks` 100, for 420 s. All 41,832 transfers succeeded. Four damaged and four rolled-back disks caught up in 3 s. Four wiped ones did not, so the run ended unverified: on a pruned chain they need `sync-state`, which the harness does not run |
| Real systemd | **Not tried:** the machines have none. The unit passes `systemd-analyze verify` | [Entry](bug-remounted-disk-is-rollback.md) |
| The clients in a browser | Tried in Chromium, with finds that are fixed. No other browser was tried | [A hidden tab](bug-hidden-tab-follow-stalls.md), [a resent batch](bug-browser-resend-hides-accepted-batch.md), [the failover](bug-browser-batch-never-fails-over.md) |

## A stalled change leaves one file for each block

A change waited 60 s for a joiner. Each of the five validators then had 361 files in `ceremony-blocks/`, with 105 KiB of content in 1,460 KiB of disk.
A node copies every block from the start of the dealing change to the end of its epoch, since each block's hash authenticates its parent.

By calculation, a stall of one day at 500 ms leaves 172,800 files and 700 MB, until the next change deals shares. A restored validator fetches them with one round trip each, and casts no store vote meanwhile.
No fix was tried: it needs a file and a request for a range of blocks. `stalled_change_leaves_fewer_files_than_blocks` is expected to fail.

## A change in `serial` mode halts without the combiner

Of 7 validators, the combiner was cut off from 3 to 39 s, and a change that did not need its attestation was approved at 12 s. It was ready at 20 s, and 38 of the 55 slots after the approval had no block.
With a cut of 4 s and a change that never became ready, no slot was missed.

A handover needs the full certificate of the epoch's last block, and this baseline [has none after its combiner's outage](bug-serial-share-never-resent.md). It is that bug, in a mode for benchmarks only.

## Many small regions multiply the messages

100 idle validators ran on one machine, with the two layouts in turns:

| Regions | All are ready after (two runs) | CPU time until then | Cores afterwards | Blocks in 10 s, of 20 | Messages of a validator in a second (one run) |
|---|---|---|---|---|---|
| 3 | 2.9 and 3.7 s | 11 and 13 s | 1.8 and 1.6 | 20 and 20 | 70 |
| 25 | 38.9 and 16.4 s | 107 and 76 s | 2.8 and 5.7 | 7 and 15 | 470 |

The cost is not one of the start: it stayed for the 36 s that one run was sampled. Each validator had 99 connections. The profile is flat, with `RegionDelays::get_delay_us` first at 5%. Which messages multiply is not traced.
A validator needs under 0.06 cores, so the lost blocks probably come from the saturated machine. No run on idle or separate machines checks that.
