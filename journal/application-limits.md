# Limits, order and drain on a chain with an application

## Problem

A chain could not limit the gas of a block. A slow application got blocks of any size, filled the backlog of 8, and all clients then got 429 most of the
time. The default data path reordered about 1% of one client's transactions at the ordinary load, which fails every later nonce of that sender. `drain`
succeeded for a validator without which no result could be certified.

## Decisions

- **Such a chain always uses the lanes.** The other path would need ordered offers to each proposer, and a second way to carry gas. The price is that of
  the lanes: more CPU, and less testing in large sets.
- **Gas travels in the batch,** as a list before the transactions. In the signed header it would be repeated with every stripe.
- **The lanes share gas and count as they share bytes.** A prefix of the cut would starve the largest lane, since that comes last. A transaction above its
  lane's part waits until that lane goes first, which rotates with the height.
- **Admission reads the own lane,** which shows the backlog of all entry validators of the region. The sum of all lanes would let one faulty source close
  every entry. A window for each validator alone would admit n times too much.
- **The count starts unlimited, and two slow blocks set it.** An estimate from small blocks is dominated by their fixed cost: 1 transaction in 10 ms
  suggests 40, for a ledger that takes 12,500. One slow block may be one slow sync. The price is that the first overload fills the backlog once.
- **`drain` counts uncertified blocks,** and fails at 6. So it needs no timer, and resumes before any client gets 429 at 8.
- **The margin has a third kind of voter's fact.** Withholding `Fact::Voter` was simpler, but the voters also decide who counts as isolated, and so who
  gets roles. A dead application would then have reached finality.
- **The ledger declares 512 pending checks in Info.** A default above 10 disconnects tower-abci's example, and an option would leave the ledger slow.
- **The results log left the data directory.** An empty data directory beside an intact application lost the results for good. Nodes now also
  [fetch lost results](lost-results.md).

## What the checks found

Random campaigns with applications found one defect in 4 of 2,500 seeds. After a repair, a certificate that continued an abandoned result circulated for
good, had at least as many signers as the new votes, and no result was certified again. After the fix, those seeds and 3,000 new ones pass. The campaigns
find the mutants without the check of the signatures and with transactions in an unexecuted block, at seeds 31 and 60. A mutant without the check for a gap
survived 2,000 seeds, probably because the signed previous hash already excludes gaps, so it is not in the table.

A resend whose first copy was executed while its CheckTx waited got a rejection for its used nonce. The node now looks the id up again.

Through real nodes, a proxy sent SIGKILL to the application or the node at the request and the response of each kind of call, 30 times for each of
tower-abci 0.19.1's `kvstore_38` and an independent Python store that checks the order of calls. Neither diverged or reported a violation. Twelve
scenarios of `scenarios/faults` ran with 13 validators, 3 followers and 200 transfers a second. In each, all running ledgers had the same hash at the end.

With ten ledgers and their validators on one saturated machine, the median full certificate took 339 to 351 ms, against 228 to 230 without an application.
Each ledger spread a block of 500 transfers over 32 threads. With `RAYON_NUM_THREADS=2` it took 242, and at a low priority 245. With at least 100 signatures
or 400 accounts for each task it took 182 to 271, against 192 to 219. The p99 is still 11 to 45 ms higher, and no idle machine has measured it.

On two busy cores, the test of the time limit saw no refusal. The first guess, that its sequential submissions were too slow, was only one cause. With
batches, 4 of 4 runs beside six busy loops still failed, with blocks such as 15, 225, 15 and 140, 15, 145. Two defects fit that: the protocol thread saw only the
latest cost, which the next empty block could replace, and one slow empty block raised the limit, whose target was twice that block's time. With every cost
reported and the least of 8 overheads, 4 of 4 runs passed. That limited an application whose empty blocks had just become slow, in the simulator, so it is now 3. The two fixes were not measured separately.

## Failures of other projects

| Failure | Test |
|---|---|
| A crash in Commit changes the hash | `each_block_is_committed_once_after_a_kill_of_the_*` |
| A diverged node fails at each restart | `diverged_nodes_serve_no_result_of_their_own_and_recover_with_their_data_directory` |
| The application is ahead of an empty store | `lost_data_directory_repeats_no_block_and_loses_no_result` |
| A dead application is never reconnected | `finality_continues_without_a_quorum_of_applications_and_balances_survive_every_kill` |
| One transaction stops proposals, or a proposal is oversized | The application has no say in proposals, and the test application reports any such call. `block_that_crashes_every_application_delays_no_finality_and_can_be_skipped` |
| A recheck is late or never answered | `commit_waits_for_a_late_recheck_*`, `recheck_without_a_response_does_not_stop_the_execution` |
| Vote extensions are lost | They are refused: `invalid_file_is_refused_with_its_cause` |
| A follower skips a height after a partial failure | `followers_become_ready_after_random_faults`, `each_forgery_is_rejected_and_blamed_on_its_upstream` |
| The only upstream is silent | `follower_logs_and_redials_a_silent_upstream_without_showing_its_password` |
| Old certificates look like being in sync | `old_valid_certificates_never_make_a_follower_ready` |
