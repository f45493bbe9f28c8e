# Review of the tests that changed for 0.6.0

A model that wrote none of these changes read every change to an existing test, mock, scenario, list of mutants and check of the harness
from 05ca6137 to d66fe3e7, and that to the publication's test. Renames and added cases are left out. No scenario changed a limit, and no
existing simulator test changed a seed. "Mutant" marks a defect that this review put into the product. The other verdicts come from reading.

| Test or check | Change | Was the old one wrong? | Verdict |
|---|---|---|---|
| `one_http2_connection_carries_thousands_of_waits` | It resends after a 429 for a late read | Yes, after a stall of 1 s | **Was weaker, now restored.** It passed a mutant that refuses every 500th request at once. Such a refusal must now take 500 ms, which that mutant fails, and a unit test covers the threshold |
| `run_undisturbed_trial`, in the process tests of `drain` | A trial is repeated for up to 120 s after one of six verdicts on speed | Yes, a stall of 1 s rightly fails it | **Weaker.** An occasional false verdict on real processes now passes. Only the simulator requires the first trial to succeed |
| `the_printed_commands_verify_a_transaction_on_the_default_devnet` | The commands are repeated after a 503 or 504 | Yes, after a stall | **Weaker.** A devnet that announced itself too early would pass |
| `the_lowest_allowed_settings_work`, `the_highest_allowed_sizes_work` | They resend after a 429 | Yes for the widest shares. Not shown for the lowest settings | **Weaker.** A temporary false 429 passes. Blocks of 10 ms may also fill the backlog, so it stays |
| `a_fast_endpoint_that_refuses_part_of_a_batch_*` | 30 s instead of 1.5 s | Yes, it was a speed goal | **Weaker** as a limit on time. A wait for the slow endpoint still fails it |
| `assert_included_once`, in two tests of changes | A transaction with a 504 may be final | Yes, a 504 promises nothing | **Weaker** by that case. Stricter in comparing ids instead of counts |
| `transfer_at_a_follower_without_upstreams_*` (new) | After a 504, either transfer may execute, and the outage is repeated until a refusal | Yes, as above | **Weaker** than its first version. A refused transfer must still free its nonce |
| `a_first_proof_skips_the_handovers_*` (new), in both clients | 9 requests instead of 1 | The product changed: `skipping-handovers.md` | **Weaker** than its first version, by the cost of that fix |
| `the_shipped_report_has_every_required_run` | 300 rounds at 500 and 1,000 validators, instead of three runs of 600 | No. The project's owner allowed the least runs that a verdict needs | **Weaker:** a sixth of the rounds, and no repeat. It also demands four loads and one share width |
| The harness's senders | They resend after a 504 until the deadline, and fail over for a result | Yes, it counted final transactions as failed | **Weaker.** A short loss of readiness now shows in the latency, and not in `max_failed_transactions` or the completed fractions |
| The harness in `serial` mode | It excuses a halt while a change awaits a full certificate, judges a catch-up at level preliminary, and starts beside a faulty combiner without a saved block | Yes, that mode has no bound above level preliminary | **Weaker,** in that mode only |
| The harness's catch-up | A validator that a lasting `slow` fault delays by the bound on staleness need not catch up | Yes, it must refuse | **Weaker,** for such faults only |
| The harness's subscribers | They back off as the client library does | It reconnected more often than a client | **A lighter load** in an outage |
| Nine mutants of `mutants.tsv` | A scripted test must find each, instead of the campaign | Few seeds reach them | **Weaker** for the campaign, whose checks remain but are no longer shown to find these |
| The reproduction `refused-transfer-keeps-nonce` | It also takes a 504 | Yes, an upstream may hold the transfer | **Weaker.** If that transfer executes, the run passes without testing a freed nonce |
| The four other [adapted reproductions](reproductions-on-0.6.0.md) | A larger batch, four more kinds of frames, and a race of the script | Yes | Equal. Their conditions for a failure are unchanged |
| `senders_have_one_connection_and_one_turn_*` (new) | 3 senders instead of 8 | The product changed: its limit there is 4 streams | Equal. Below that limit, only the lack of spare connections denies a further stream |
| `quorum_that_needs_a_starved_host_*` | A second limit, of 1.5 s, keeps this expected failure failing | No | Equal, but neither version bounds the halt |
| `joiner_attests_results_and_balances_agree_*` | Three attestations suffice, and validator 2 has always stalled | Yes, it raced a timeout | Equal. Its results are still pending at the handover |
| `incomplete_frames_cost_bounded_memory_*` | A proxy cuts the frames | Yes, one write could finish a frame | Equal. It fails two mutants: four times the limit, and resetting the newest connection |
| `assert_path_in_use_survives_a_short_outage_*` | An outage of a stream that is not idle is repeated, up to 10 times | Yes, the case is about an idle stream | Equal. The decision precedes every check |
| `forced_handover_resumes_a_pruned_chain_*` | The epoch's first height instead of a later tip | Yes | Equal |
| Waits that end early, in the API's tests and `history/` | 504 instead of 503 | The product changed | Equal, since they assert the cause. The checker lost an exemption |
| The follower's tests of rejections and restarts | Rewritten for strict batches and process ids | The product changed | Equal. `rejections.rs` covers the three removed tests' subjects |
| The application's mock, two TypeScript mocks, `reserve_port`, `Cluster::kill`, `io_timeout_ms` of the memory test, the order of downloaded epochs | Defects of the fixtures | Yes | Equal |
| `each_message_arrives_once_*`, the limits on work per block, the consent to a lost block, the child's confinement, the checks after a step of a clock, seven former expected failures | More is asserted | No | Stricter |

**New tests.** Nine new process tests passed three runs on 2 cores and three on all, and the two changed transport tests above passed 60.
The bridge's test of `--require-every-handover` fails a mutant that ignores the option.
`operators_wait_for_the_last_one_*` cannot show its bug if its kill comes late, as on a slow machine.

**Later.** Another model checked that `replaced_validators_lose_no_transaction_*` is as strict: it tries up to five chains until a leaver has a pending transaction, and checks each for lost ones.
