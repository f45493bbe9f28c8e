# Transactions failed when f validators of the middle region fell silent

**Found by** the scenario `ordinary/f-silent-region`: with 1,000 validators, 13 transactions exceeded the deadline of 10 s in one of three seeds.
The simulator showed late and refused transactions, and its traces three causes.

| Symptom | Cause | Fix |
|---|---|---|
| The region's last validator needed 4 to 7 s for every transaction, for as long as the others were silent | A forwarder was taken by its rank in a list that has the failed candidates last. So a rank beyond the working ones always named a failed peer. A detour took its forwarder the same way | Only active peers that have not failed are ranked. Without one, the entry validator forwards itself, and no detour is used |
| The farthest region refused as `finality_stalled` | Its nonces went only to the next proposer, which was silent, or sealed on a skip proof that overtook them | In those cases they also go to the proposer after it |
| Refusals as overloaded | The view of a silent proposer counted as a stall of the links, so the next block held 25 KB | It does not count if that proposer was already absent |

| 13 of 40 validators paused | Seeds | Slowest transaction | p99, median and worst | Seeds with a refusal |
|---|---|---|---|---|
| Before | 24 | 7.1 s | 4.2 s, 5.0 s | 6 |
| The first fix | 48 | 3.6 s | 1.9 s, 2.9 s | 2 |
| All three | 48 | 3.5 s | 1.8 s, 2.9 s | 0 |

**Tried in vain.** Offers that pass over absent proposers gained 60 ms, and let faulty aggregators that forge absences delay inclusion.

**Test.** `no_transaction_fails_or_is_late_when_f_validators_of_the_middle_region_fall_silent`. The scenario with 1,000 processes was not run again.

**Cost.** One more message for each combiner in a failed view. A real loss of capacity shrinks the blocks one view later if it begins in the turn of an absent proposer.
