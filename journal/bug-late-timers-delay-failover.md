# Late timers delayed a failover by seconds

**Found by** an independent test, by a model. 12 of 40 validators were paused for 300 of each 400 ms, and then 12 others froze. No block became full for 4.3 to 7.3 s.
If the starved host also lacked blocks, which is `lagging-host-halts-finality`, that took 10 to 22 s.

**Cause.** Timeouts allowed for 16 times the lateness of a validator's own timers, although no other host was slow. So it repeated a vote only after 5 s.

**Fix.** The factor is [measured from the proofs of views](starved-failover.md#measuring-the-waits). No message is added or changed.

**Test:** `failover_beside_a_starved_host_takes_few_views`. The halt with missing blocks is shorter, and [still open](starved-failover.md#what-remains).
