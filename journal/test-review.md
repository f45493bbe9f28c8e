# Review of the tests that changed from 109c206 to d2fdaca

A model that wrote none of these changes read the diff of every changed test file and scenario, the unit tests that changed or vanished, the
simulator's checker and campaign, and the lists of mutants. Pure renames of messages and functions are left out. No mutant was run again.

## Strictness was lost

| Test | Loss | Now |
|---|---|---|
| `stripe_of_a_silent_relay_is_repaired_without_a_pull` | It allowed pulls within a region, and its validators relayed in a quarter of the views | Restored, with a second test for every view. The code changed to pass both: see `block-relays.md` |
| `withholding_aggregators_or_relays_are_replaced_within_10_s` | The text is the same, but its 24 validators no longer relay in every view | A further test silences the relays of those 8 stripes in every view, with the same size and limit and no time to settle |
| `healthy_cluster_sends_no_queries_for_ten_minutes` | Pings are new, and were not counted | Still no query, and at most one ping of each validator in 1.4 s |
| `ordinary/relays-withhold.toml` | Its 72 targets are the relays of one view, and a quarter of later ones | Left as it is. Its limits were tightened, and `many-withhold.toml` has a third of each view's relays withhold |

## As strict as before

| Change | Why |
|---|---|
| A lifetime of 999 ms instead of 1,000 in `transaction_is_included_once_and_never_after_its_expiry` | I ran it with 1,000: the transaction is included at exactly its expiry, which `is_includable` allows in both commits. 999 tests the first illegal millisecond |
| Higher best throughputs in `triple_load_at_10_mbit_s` and `_40_` | They raise both the load and the required throughput. The limits that moved to `load.rs` are equal |
| `triple_load_at_400_mbit_s` sets 2 MiB blocks | That is the old default. It also passes with 8 MiB, where that load is no overload |
| `silent_relays_do_not_block_every_proposal` | Still f silent validators, with all relays of a view among them |
| `disk_sequence.rs` delivers survey and clock messages | They carry the answers that it delivered before |
| Probes instead of reminders in `byzantine_roles.rs` | Reminders are gone. The limits are equal |
| `logged_votes_and_votes_below_the_floor_are_no_evidence` | It asserts the outcome, also after the root has advanced |
| The two schedule tests skip the three views after the genesis | No report applies to those. Seeds and limits are equal, and the attack must now have an effect |
| `scenarios/faults/*` emulate packets with loss | A harder network. `kill-all` went from 15 s to 3 s |
| `scenarios/ordinary*` | Every changed limit is tighter, or new |
| `scenarios/failures/*` | Three have a shorter warm-up and the same limits. The rewritten `dropped-timeouts` never had any |
| Client tests set a long `probe_delay` | They do so for each timeout that they do not exercise, and `liveness` tests this one |
| The checker | It gained checks, and lost the exception for relayed aggregates |

## Removed with their mechanism

| Tests | What covers the behaviour |
|---|---|
| 4 of `capacity.rs` | 3 there, and `admission.rs`: the load from the start, and the recovery after delay or a lower rate |
| 4 of `detector.rs`, 2 of `retry.rs` | `prober.rs`, `transmission.rs`, `slowness.rs`, and the unchanged limits of `timing.rs` |
| `reply_without_a_probe_is_ignored` | `peer_is_silent_only_after_a_true_reply_of_another` |
| 1 of `answers.rs`, 2 of `clock.rs` | 4 there, `clock_bounds.rs`, and the mutant `clock-bound-from-one-peer` |
| The mutants `any-redraw`, `early-redraw` and `unproven-proposers` | The metadata lacks those fields. `misstated-parent` covers its new ones |

## Four later loosenings, and three tests in real time

A model that wrote none of the four commits ran each old check again, with its old limit and seeds.

| Commit | Was the old check wrong? | Now |
|---|---|---|
| 87eb167 replaced the gap in finality after lost shares by a count of repetitions | No. Users see the gap | Restored beside its replacement. One of its 24 seeds took 2,694 ms at 759d3e0, against 1,300. At 649aa2f, which caps measured timeouts, the worst of 300 seeds is 867 ms |
| 5bbd85a compared merge times only under false reports | Not for the scripted floods | Restored as `floods_do_not_delay_merges`. The worst flood adds 0.9 ms, against 25 |
| The same, in the random campaign | Yes, by argument. It compared a period in which the flooders are ignored with periods in which they help. In a small or uneven cluster their help can save a wide-area hop, and no promise says that f silent validators cost under 25 ms | Left as it is |
| a099adf reset the checked work at each start | Yes. The budget protects the CPU of a running process, and its debts are in memory. The old check charged a new process for the burst of its predecessor, and passing it would take a durable write for each answer. No peer can cause a restart | Left as it is. Each process has the old limits |

| Test | Dependence on the machine | Now |
|---|---|---|
| `hosts_run_one_cluster_and_a_killed_host_rejoins` | The hosts had 8 s to start | If a host launches its validators too late, the run is dropped before any check, and all times are doubled |
| `assert_path_in_use_survives_a_short_outage_but_not_a_partition` | A late thread lengthened the outage, or skipped it unnoticed | The outage is measured, and repeated before any check if it was off schedule. It lasts 1.4 s instead of 1 |
| `a_block_interval_of_5_s_accepts_an_ordinary_load` | 90% had to be accepted in the first 10 s | Unchanged: a version that retried was judged looser, and reverted. A simulator test of that load allows no refusal from its start |

## Two more, restored

| Check | How it was looser | Now |
|---|---|---|
| The campaign's step for P5 | One-way links replaced half of its partitions, and changed the workload of every seed after it | The partition is drawn as in 0.3.0, and one-way links are a further last step |
| `timeouts_grow_until_a_block_is_final_*` with all validators delayed | It required at least 0 view timeouts, since probes now show that delay first | It requires exactly 0 and a saved block, which only grown timeouts allow. Two cases with half of the validators delayed keep the old counts |

## A test that failed on a loaded machine

`chain_whose_directories_are_all_moved_*` failed in 2 of its first 5 runs beside a simulator and two other suites. A validator that started late had not voted when it was killed,
so `mark-current` rightly asked for `--never-started`. The test now waits until all four logs are confirmed. Its steps and assertions are unchanged.

## Tests that could fail a correct product

| Test | Why it could fail | Now |
|---|---|---|
| `each_message_arrives_once_despite_loss_*` | After a lost race at 10% loss, the messages for 50% went over TCP, and none fell back. It failed once in 600 runs alone, and once in 10 runs of its suite | Each loss rate starts on a path that prefers datagrams. It passed 600 of 600 runs |
| `assert_path_in_use_survives_a_short_outage_*` | An overdue datagram starts a race over the stream, which is then not idle in the outage | Such an outage is repeated before any check. A keepalive that gives up after one probe still fails the test |
| `a_fast_endpoint_that_refuses_part_of_a_batch_*` | The whole search had 1.5 s | The slow endpoint takes 30 s for a block, and the search must still take less than that. One round of repetitions instead of three still fails the test |
| `http2_clients_hold_bounded_memory_*` | The server closed the idle small connection if a case took longer than `io_timeout_ms` | That timeout is 600 s, so it does not free the others' memory either |
| The transport tests that listen on `::1` or `::` | Their port was reserved only on 127.0.0.1 | It is reserved on every address of both families |
| `replaced_validators_lose_no_transaction_*` | It required a leaver with a pending transaction at its only handover. In one of 10 loaded runs, none had one | It takes up to five chains until one has. Each is checked for lost and repeated transactions |
