# A second of loss slowed a whole catch-up

**Found by** an independent test of the core protocol, by a model.

**Symptom.** A second of total loss at the start of a catch-up that the quorum needed halted finality for 13.5 s.

**Causes.**

- The outage lost one race, which moved every queued stored block to TCP. The next race returned the path to UDP, but the blocks stayed on TCP, at 0.4 MB/s.
- The rate at which the loss began counted as the path's limit, and up to twice that it grew by only a fifth for each sample.

**Fix.** Stored blocks leave a path that has worked only at its fourth lost race. The limit is the rate that was delivered during the congestion, and
each sample above it grows faster. A real bottleneck delivers its capacity, so growth near it is still slow.

Simulated time to fetch 52 MB, as the median of 4 seeds. Without loss it is 6.4 s.

| Change, each with those above it | Total loss from 1 to 2 s | From 2 to 3 s | Half of the packets, from 1 to 2 s |
|---|---|---|---|
| None | 19.4 s | 29.0 s | 14.8 s |
| Stored blocks stay on the path | 12.4 s | 14.4 s | 13.3 s |
| The limit is the delivered rate | 9.3 s | 10.9 s | 12.4 s |
| Growth in proportion above it | 9.3 s | 10.5 s | 10.4 s |

**Tests.** `brief_loss_at_the_start_does_not_slow_stored_blocks`, `stored_blocks_stay_on_a_path_during_a_brief_outage`, `stored_blocks_move_to_tcp_once_udp_stays_blocked`
and `second_of_total_loss_delays_a_catch_up_by_seconds`.

**Cost.** If UDP is blocked in the middle of a catch-up, its blocks wait about 4 s longer for TCP. Four senders that share a link of 100 Mbit/s overshoot it more often: with full
blocks they lose 20% of their packets, against 15% without the last row, and finish in 37 s against 42 s.
