# The API's timeouts kept the genesis's `max_delay_ms` after a change

**Found by** an independent test, by a model: after `--set max_delay_ms=1000`, a default wait ended after 10 s instead of 21 s.

**Cause.** The API's clock computed its timeouts once, from the genesis.

**Fix.** It takes the delay of each epoch that is published.

**Test.** `the_timeouts_follow_the_delay_of_the_latest_epoch`.
