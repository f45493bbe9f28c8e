# Jitter, reordering or a policer for UDP starved a catch-up

**Found by** an independent test of the core protocol, by a model.

**Symptom.** A restarted validator fetched little more than the chain added. One large block on such a path also held back all later heights.

**Causes and fixes.** Each kept the rate for stored blocks near its minimum.

| Path | Cause | Fix |
|---|---|---|
| Jitter | Most round trips are 100 ms above the least one, which counted as a queue | A sample's mean must also exceed the lowest mean |
| Reordering | Late packets counted as lost | The acknowledgement of such a packet extends the margin, as in RACK |
| A policer for UDP only | Stored blocks never used TCP while the path answered | A path that congestion keeps below 3.2 Mbit/s gives blocks to TCP whenever that has nothing queued |

Time to catch up after 20 s, on real processes and a busy machine, in one run each:

| Path and load | Before | After |
|---|---|---|
| Jitter of 150 ms, 1 MB/s | Still behind after 70 s | 11 s |
| Reordering of 100 ms, 0.25 MB/s | 28 s | 8 s |
| UDP policed to 2 Mbit/s, 1 MB/s | 42 s | 9 s |

**Tried in vain.** Moving a block to TCP, instead of copying it. With 8% loss on both transports it then arrived later than as datagrams.

**Tests.** `a_growing_queue_is_congestion_and_jitter_is_not`, `reordering_does_not_starve_stored_blocks`, `stored_blocks_also_use_tcp_behind_a_policer_for_udp`.

**Cost.** A repair waits up to 500 ms longer on a path that reorders. A link that is slow for both transports carries some blocks twice: at 6 Mbit/s, the median of
8 seeds after an outage of 80 s rose from 76 to 86 s, and stayed at 21 s after one of 20 s.
