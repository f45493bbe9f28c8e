# One validator with a single link stalls exactly t validators (open)

**Found by** an independent test of restarts, by a model. 0.3.0 has it too.

**Symptom.** Of 40 validators f are down, and one keeps only its link to a validator of another region, which reaches all. Real processes finalized no block in 120 s, and 240 without the cut.
With three other remaining peers they finalized 18 to 39 in 60 s. The simulator shows a gap of 89 s.

An independent test of the margin, by a model, found the same kind with 22 validators. After stops within the margin, only one validator reached a quorum directly,
and 4 to 12 blocks became final in 80 s.

**Cause.** From the code, not traced. The remaining peer is no candidate for a role, so the vote reaches it only while it is a fallback collector: for 2 s in every n seconds.

**Fix.** None was tried. Sending the vote to that peer at once would not suffice, since a collector passes no vote on. [Routing](bug-line-of-validators-halts.md) covers only up to 16 validators.

**Tests.** `validator_with_one_link_does_not_stall_exactly_t_of_40` and `one_validator_that_reaches_all_suffices_among_22` are expected to fail.
