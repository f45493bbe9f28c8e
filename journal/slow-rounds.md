# Slow, silent and withholding validators

**Problem.** A few slow validators set the p99, f silent ones cost rounds of 4 to 11 s, and withholding role holders kept their roles for 256 views.

## Who gets a role

| Source of the report | Outcome |
|---|---|
| Unsigned bitmaps, joined (the first release) | One aggregator can list everyone |
| The signers of certificates alone | A far region that no quorum needs is in none, so it would be dropped and never return |
| Each aggregator sends the aggregate signature of the commit votes that came in time; half of them must agree; voters verify additions | Chosen |

Absence cannot be signed, so it never removes a validator by itself. I first subtracted the failure detector's set from the report. Faulty aggregators that
omit the next proposers from every certificate then steered the schedule: rounds of 9 to 22 s in the simulator, against 1.2 to 2.5 s without omission.

Two faults of mine showed only as one slow seed in eight. Standby aggregators reported the few shards that had hedged to them, and outvoted the working ones.
And a cell without an active member drew dead relays, so it voted late and stayed inactive.

A withholder votes promptly, so no report shows it. Accusations would need evidence that does not exist. Proposers draw all roles anew after 3 slow rounds of 4.

## f validators fall silent

Heartbeats would wake every validator 5 more times a block. The detector reads certificates instead: a validator that is absent from a shard that is present
has not voted. Slowest round in the simulator, 100 validators, with the moment and the targets random:

| Design | Worst round |
|---|---|
| Before | 9,140 ms in 160 trials |
| Detector, silent proposers skipped at once, skip votes to 6 combiners, reminders to missing shards | 2,187 ms in 160 |
| Reminders to each missing voter, which then pulls the proposal; repeated pulls ask 3 peers | 1,767 ms in 240 |
| A validator is silent if the latest certificate lacks it, even if an earlier one has it | 1,420 ms in 400 |

**False suspicions** were real. With hedged votes in the simulator, and at peak load on real machines, certificates have partial shards. A region then skipped
a live proposer, could not commit, and the round took 1.1 s. Demanding two certificates did not help, since the same validators are always last. A suspect now
gets one delay to be heard, except after a skip proof, and a certificate with few absent voters ends the suspicion.

**Real machines miss the target of 1.5 s,** which the simulator meets. It has no connection setup, no half-sent block and no client. In two runs with 1,000
validators, whose fault began 13 ms after a slot:

| | First run | With pulls from every region, and overlapping client probes |
|---|---|---|
| The block in flight has reached the last traced validator | 1,587 ms | 814 ms |
| Prepared; some voters had timed out, so only its child could finalize it | 1,755 | 1,226 |
| Silent proposers skipped after it | 3 | 4 |
| Full at the validators | 2,740 | 2,422 |
| Full at the last client, whose own validator was silent | 4,703 | 3,504 |

A stripe needs a live relay in the transit region and in the far one, so that region gets 44% of them, where 67% are needed. More parity would cost every
block its proposer's bandwidth. A client needs about 1 s to leave a silent validator.
