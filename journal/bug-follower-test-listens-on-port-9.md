# The test of a follower's follower listened on a fixed port

**Found by** an independent check, by a model: `follower_of_a_follower_serves_clients_fails_over_and_refuses_without_a_quorum` had failed once, without a trace.

**Cause.** Its second follower has keys, and so listened at the address of its roster entry, `127.0.0.1:9`. Of two simultaneous runs on one machine, one then failed with
"Address already in use". No log shows that the original failure had this cause.

**Fix.** The test reserves a free port. It costs nothing.
