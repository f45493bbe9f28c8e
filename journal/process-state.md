# One state for both paths into an epoch

**Problem.** A validator enters an epoch from its previous instance, or through the role of a follower: as a joiner, or when an upstream shows it that its epoch has
ended. The second path built a new instance from nothing. It lost the drain, dropped open submissions, confirmed a running `drain` without a trial, and passed on a bare
deadline of readiness.

**Decision.** `ProcessState` holds the drain, the pool and the evidence of readiness. `continue_in` and both changes of role move it through the same two functions, and
each receiver destructures it in full. The commands that wait for a drain belong to the process too. So a follower has a drain of its own, which refuses clients and waits
until its pool is saved.

**Rejected, on paper.** Failing every drain at a change of role is simpler, but the operator of a leaver would then repeat the command on a follower, which has to wait for
its pool anyway. Letting a follower go on serving after `drain` keeps the old behaviour, but it could accept a transaction between the exit status and the stop.

**A follower with keys** may be a member that has not caught up. Its drain therefore needs a recent block of an epoch that does not list it, by a nonce of this role and not
by inherited readiness.

**Found on the way, by reading.** A leaver answered 503 for a waiting submission that its last pass had accepted. And one second without a block counted as a stall at any
block interval, which sent validators through the follower's role. A stall now takes two intervals too. `validator_is_stalled_only_after_two_block_intervals` tests that, and the first has no test.

**Cost.** A drained follower refuses clients until `drain --undo` or a restart. With long block intervals, a validator asks its upstreams for a missed handover later.
