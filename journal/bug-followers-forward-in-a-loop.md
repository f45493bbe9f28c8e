# Two followers forwarded one submission in a loop

**Found by** an independent test, by a model. Both listed a drained validator, each other and a healthy one. Each submission opened over 1,000 connections, and got 429.

**Cause.** Nothing marked a forwarded request, and the limit on forwards ended the loop with a refusal that stops the failover.

**Fix.** Each follower adds its id to the header `tiercert-via`, and refuses with 503 what has its own id or eight others. The script now sees at most 6 connections.

**Cost.** A chain of more than eight followers carries no submissions. A follower of 0.5.0 drops the header, so a loop through it ends only by a timeout of 3 s.

**Test.** `followers_that_list_each_other_forward_past_a_drained_validator_and_stopped_upstreams` in `crates/cli/tests/process/forwarding.rs`.
