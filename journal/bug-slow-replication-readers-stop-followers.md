# Slow readers of the replication stream stopped every follower

**Found by** an independent test, by a model. One client read 700 streams on each upstream at 8 KB a second. A follower was ready in 0 of 60 samples.

**Cause.** A stream reserved its whole unsent batch from one budget, first come, first served. A failed reservation ended the stream that asked, which was the prompt one. A full queue of reads did the same.

**Fix.** A stream holds an offset, and copies out 16 KiB at a time. Above the limit, the frames that have been unread for longest are dropped, and read again when their stream continues. No stream ends for lack of memory.
Those second reads have their own thread and half of the memory, and each client has one job at a time in either queue.

| Rejected on paper | Why |
|---|---|
| End the stream that has held its frames longest | That is an archive which catches up over a slow link |
| A share of the budget for each client | Followers and readers can be behind one address |
| Read each chunk from the log | A checksum covers a whole block, so damage would be sent instead of found |

**Test.** `stalled_readers_end_no_stream_and_continue_within_their_frame`.

**Cost.** One more copy of each byte, and up to two more threads. Above the limit, a slow stream can cost a read of its whole block for each chunk. A follower that shares its address with the slow readers, and is itself displaced, waits in their queue.
