# The peak load on hosts that run out of CPU time

**Problem.** 1,000 validators in five regions at 25,000 transactions a second, with 42 on each host of 8 cores, and up to 48% steal time. After the loss of a region,
45 to 72% of the transactions timed out in three runs, and under 1.4% were refused. Rounds took 2 to 3 s at the median.

## Refusals became timeouts

The first guess was that admission did not see the overload. But a chain that is merely capped has the same symptom. That is `five-regions/region-loss.toml` with 50 validators on one machine,
8,000 transactions a second, `max_transactions_per_second = 5000`, and the pause in the last second. Its rounds take 360 ms. One run each:

| The client after a 429 | Timed out | Refused | p99 time to a refusal, s | Harness, cores |
|---|---|---|---|---|
| Tries each of its 12 endpoints, with 5.9 requests for each transaction | 23% | 2% | 10.0 | 4.0 |
| Skips the endpoints that have answered so within 3 s | 20% | 7% | 10.2 | 3.1 |
| **Also ends with the second such answer** | 2.6% | 31% | 3.7 | 2.4 |

A validator holds a submission for up to 2 s before it refuses. With the first rule alone, a submission still found one endpoint after another whose entry had expired.
The next endpoint is the one with the oldest refusal, so two that lie hide no third. `submit_and_wait` still retries until its timeout.

**A wrong guess:** that probes of busy endpoints make the client move all its requests. On eight saturated cores that causes 0.32 further requests for each transaction.
A tolerance that follows the slowest recent probe halved them, and 11% timed out instead of 7%. It was discarded.

## The collapse remains

With that client and the next two changes, the same case on the same machines completed 19%, and refused 19%. Its rounds took 1 to 2.3 s before the loss, and five of the 19 surviving hosts lost 35 to 50% of their
time to the hypervisor. After the seven worst machines were replaced, that build completed everything, with a slowest round of 1,443 ms. A later run without the bound collapsed again.

In the collapse, the hosts' total CPU time is flat. The harness and the HTTP threads grow from 14 to 34% of the cores, and the protocol threads fall from 29 to between 8 and 19%.
694 validators voted where 667 are needed, so each stall lasted until a lagging host had caught up. The run queue took seven times a protocol thread's CPU time.

| Attempt | Result |
|---|---|
| **Eight relays in a host take turns with batches.** Each of the three sent 14 copies of the load, about 0.2 cores by estimate, and a thread of a saturated host gets 0.14 | Kept. In the simulator, the busiest of 20 on a host sends 3.3 copies, where each of three relays owes it 6.3. Not measured alone on machines |
| While a batch is open for 2.1 s, sources keep no more open than became final in that time, or 8 MiB (1efd2659) | Removed. Simulated hosts that are 2.5 times slower carried 7.7 MB/s instead of 10.3, with a slowest round of 1,330 ms instead of 986. At 3.5 times: 4.7 and 4.5 MB/s, 2,039 and 2,100 ms. One seed each |
| While proofs take over 2 s, a client hedges one submission a second | Discarded. 1.47 requests for each submission instead of 1.76, but 80% timed out instead of 66% |
| The HTTP threads at nice 8 | Discarded. Full p50 770 and 1,020 ms against 774 and 879, and twice the timeouts |
| Those and the harness's load threads | Discarded. 619, 585 and 593 ms against 813, 774 and 879. Timeouts: 49, 48 and 38% against 66, 19 and 14% |

The last three had 120 validators in five regions on five or six saturated cores, at 3,000 to 5,000 transactions a second, beside their control on other cores of a busy machine.
**That reproduces the timeouts, but not the stalls:** no validator answered 503 in the three runs that counted them, and no round took over 2.2 s. Hardly any is refused there, since the requests probably wait in the
load generators and in sockets, before admission sees them. Giving the protocol priority shortens rounds and lengthens that wait.

What has not been tried: clients on machines of their own, a validator that refuses by the lateness of its HTTP thread, and a memory of 503 answers like that of 429.
