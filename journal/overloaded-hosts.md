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
