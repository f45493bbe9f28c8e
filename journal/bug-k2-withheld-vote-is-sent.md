# A lost log released a vote that could conflict

**Found by** an independent test of restores, by a model. A validator found its log old while it synced a skip vote, and withheld that vote.
After a restart it sent it. With a commit vote, that completed a second certificate.

**Cause.** Only the end of a sync checked the log, and by its state at that moment. That left four ways out:

| Way | Fix |
|---|---|
| A start repeated every logged vote | It repeats none that can conflict if the log is lost or a copy, or at or below its floor |
| The floor was passed before the sync ended, which cleared the loss | The discovery marks the syncs that are outstanding |
| A commit vote at or below the root passed for one of the final block | It must name the root or a final block above it |
| Votes that were already permitted, such as those of a start, were sent or repeated after the discovery | The discovery revokes them |

**Tests.** `withheld_vote_is_not_sent_after_a_restart_before_or_after_the_floor`, `vote_is_withheld_if_the_floor_is_passed_during_its_sync`,
`commit_vote_of_a_lost_log_at_the_root_is_sent_only_for_the_final_block` and `log_that_is_found_old_repeats_no_vote`.

**Cost.** A commit vote at or below the floor is repeated only once its block is known to be final.
