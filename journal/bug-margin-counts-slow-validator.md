# The margin counted a very slow validator every 45 s

Found by an independent test of the harness and monitoring, by a model. One of four validators sent everything 2 s late. The margin was 1 for about 5 s at a time, and after a kill no validator was ready.

**Cause.** A gatherer is never late for its own survey. The link test, which decides whether a validator signs `Voter`, accepted a reply at any time in its round of 3.3 s.

**Fix.** Only a reply within 833 ms counts for that test, or within 1,100 ms from a sampled peer in another region, which takes a handshake. Both grow with `max_delay_ms` and on slow hosts. A late peer still counts as reached.

| Added delay, 4 simulated validators | Counted in 120 s, before | After | Ready once the quorum needs it |
|---|---|---|---|
| 400 ms | 118 s | 118 s | 100% |
| 800 ms | 16 s | 0 | 75 to 91% |
| 1,000 ms | 16 s | 0 | 0 |
| 2,000 ms | 12 s | 0 | 0 |

With 22 and 40 validators, one with 800 or 900 ms still counts for a fifth of the time. A quorum that needs it is ready for 64 to 92% of the time.
`margin_of_a_large_set_allows_no_quorum_that_needs_a_slow_validator` shows that as an expected failure.

**Test.** `validator_whose_messages_take_a_second_is_down` in `crates/sim/tests/simulator/margin.rs`.

**Cost.** A slow validator in a large set probes 15 peers in each period. If more than f validators are slow or down, the others can be listed as down too.
The margins were unchanged in six overloads of the links, and so were margins and handshakes on four slowed hosts.
