# The timeout of `drain` used the delay of the genesis

**Found by** a review, by a model, from reading. After a change had raised `max_delay_ms`, the command could give up during a trial that was still within its limits.

**Cause.** It computed its timeout from the genesis.

**Fix.** It reads the node's latest stored epoch, and logs the timeout.

**Test.** `timeout_of_drain_follows_the_delay_of_the_present_epoch`.

**Cost.** The command fails while the file of that epoch is damaged.
