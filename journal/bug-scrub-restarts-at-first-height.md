# The scrub forgot its position, and was too slow to be daily

**Found by** an independent test of suspected bugs, by a model: a validator that restarted every 7 s never found a bit that a pass reaches after 14 s.

**Cause.** The position was in memory, the rate was fixed at 1 MiB a second, and the pause of 24 hours began at the end of a pass.

**Fix.** `scrub.progress` holds the position. The rate follows the size of the sealed segments, up to 32 MiB a second, and the period counts from
the start of a pass. A whole pass follows a resumed one at once, so the file needs no wall-clock time. The scrub has its own thread, so that its
larger steps delay no peer's catch-up.

**Tests.** `crates/storage/tests/log/scrub.rs`, `pass_takes_at_most_a_day_up_to_the_highest_rate`.

**Cost.** One thread, and up to 32 MiB a second of reads. Beyond about 2.7 TB a pass takes more than a day.
