# A follower aborted at its exit

**Found by** a run of the harness that restarted a joiner. It was seen once.

**Symptom.** SIGTERM ended the process with SIGABRT, and "there is no reactor running". A promotion takes the same path.

**Cause.** The open requests were dropped after the runtime had been left. One that returns the first connection to its pool spawns that pool's timer task.

**Fix.** They are dropped within the runtime. Every other use of a runtime ends its requests inside `block_on`.

**Test.** None repeats the race. An assertion checks for the runtime in every test that stops or promotes a follower.
