# One slow endpoint held `sync-state` for 30 s a block

**Found by** an independent test, by a model. An endpoint claimed the highest block, and relayed one block in 20 s. The command never left it.

**Cause.** Only an error or 30 s of silence ended a stream, and other requests went to one endpoint after another.

**Fix.** The next endpoint takes over from one that supplies fewer than 16 blocks in each block interval, measured over 3 s. That period doubles after each round, up to 48 s, because the own link may be the limit.
The handovers and the ceremony's blocks are requested from the next endpoint after 2 s, which also covers a frozen archive of a running node.

**Test.** `copy_leaves_an_endpoint_that_stalls`. The script's command now takes 3.3 s.

**Cost.** On a link below that rate, the command opens a new stream every 48 s, gives a slow endpoint an equal part of its time, and may fetch a ceremony's block from several.
