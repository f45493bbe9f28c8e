# The backup of the keys held a log that said "never voted"

**Found by** an independent test of restores, by a model. With the default data directory, the prescribed backup held the first vote log. Three of
four validators that were restored from it began a second chain at height 1. Unpacked over a live directory, it also overwrote `active.log`.

**Cause.** A file that could be copied asserted that its validator had never voted, under the name of the live log.

**Fix.** The first log is bound to its file like [any segment](bug-sequential-restores-fork.md), so its backup is a copy and never resumes. It is
named `first.log` until the first start, and set aside if it appears later. An earlier release's log without a vote counts as a copy.

The name also tells an interrupted `init` from a used directory. `init` had refused a rerun after being killed between the log and the share.

**Rejected.** Accepting a first log only near the genesis time breaks a late first start. A flag for the first start ends up in the service's
command line for good.

**Tests.** `backup_of_the_first_log_is_a_copy_and_overwrites_no_vote`, `first_log_of_an_earlier_release_counts_as_a_copy`,
`copies_beyond_the_fault_bound_halt_the_chain` and `init_completes_a_run_that_was_killed_after_it_wrote_the_first_log`.

**Cost.** A new network whose data directories were copied after `init`, or written by an earlier release, needs `mark-current --never-started`.
