# `sync-state` killed an application that took over 30 s to start

**Found by** an independent test, by a model. After a restoration, the child loaded its state for 35 s before it listened, so every repetition failed.

**Cause.** The timeout for an external application also applied to a running child.

**Fix.** The command waits for as long as its child runs, and logs that.

**Test.** `child_may_take_long_before_it_listens`. **Cost.** A child that hangs before it listens holds the command, as it does the node.
