# A restored first log of 0.3.0 stopped being a copy at the next restart

**Found by** an independent test of storage, by a model. A validator was restored during a halt from its backup after `init`, showed `copy` and caught up. After a plain restart it
resumed voting, and with one faulty validator it certified a second block at one height.

**Cause.** Each start judged the log afresh. A log without an origin is a copy only while it is empty, and the catch-up filled it.

**Fix.** The start that finds a copy, by whatever evidence, writes that into the header of `active.log` before any append.

| Rejected | Why |
|---|---|
| Start a new segment | It [outdates a repeated copy](bug-returned-active-log-stays-lost.md) of the original |
| Count a log without a floor and a vote as a copy | A used log of 0.3.0 may have neither, since a final block prunes its votes. An upgrade could halt |

**Tests.** `first_log_of_an_earlier_release_counts_as_a_copy` and `detected_copy_stays_one_if_it_is_written_back_into_the_original_file` in `copies.rs`.

**Cost.** One sync at each start of a copy. A log that is opened once under other inode numbers stays a copy until it recovers or is marked.
