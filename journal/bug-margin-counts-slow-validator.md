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

**Test.** `validator_whose_messages_take_a_second_is_down` in `crates/sim/tests/simulator/margin.rs`.

**Cost.** A slow validator in a large set probes 15 peers in each period. If more than f validators are slow or down, the others can be listed as down too.
The margins were unchanged in six overloads of the links, and so were margins and handshakes on four slowed hosts.

## More than 16 validators

With 22 and 40 validators, one with 800 or 900 ms still counted for a fifth of the time, and a quorum that needed it refused requests.

**Cause.** One reply confirms a round. 800 ms passed the limit within the region, which left nothing for the distance to the others, and 900 ms passed the allowance for a handshake.

**Fix.** A round also needs one reply, from any peer, within the limit less the longest round trip between regions: 533 ms. A delay of the validator's own messages prolongs every round trip, whereas slow or faulty peers
prolong only theirs. Without such a reply, the second attempt goes to a random active member of the shard, and to the peers that have just replied, which takes no handshake.

| Added delay, 22 simulated validators | Counted, before | After | Not ready once the quorum needs it |
|---|---|---|---|
| 400 ms | 100% | 100% | 0 |
| 600 ms | 22% | 0 | 0 |
| 700 ms | 21% | 0 | 1% |
| 800 ms | 21% | 0 | 2% |
| 900 ms | 20% | 0 | 10% |

**What remains.** The limits judge one validator at a time. If the messages of all 22 take 200 or 280 ms longer, far beyond `max_delay_ms`, the margin is f for 99 or 75% of the time, as before. After f stops, validator 0 is not ready for 10 or 93% of the time.
No fix was tried. The expected failure is `margin_allows_no_failures_that_end_service_if_all_delays_exceed_the_maximum`.

**Test.** `margin_of_a_large_set_allows_no_quorum_that_needs_a_slow_validator`.

**Cost.** Two more probes in a survey period in which no probed peer is near or connected.

**Later.** One rule for all three cases of delay was tried and not kept. Operators now [drain](drain.md) a validator before they stop it.
