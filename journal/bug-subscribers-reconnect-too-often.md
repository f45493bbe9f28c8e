# The harness's subscribers reconnected twice a second

**Found by** an independent test, by a model, on 24 machines: 45,000 subscribers reconnected 2.1 million times in one run.

**Cause.** After each failure a subscriber waited for 0.5 s on average. The client library with three endpoints waits for 1 s in a long outage.

**Fix.** A subscriber waits for the longer of its own delay and the library's. The summary now also counts the probes' requests.

| 100 subscribers, 30 s without a quorum, one run each | Reconnections |
|---|---|
| Before | 5,550 |
| The library's pauses alone | 3,464 |
| The longer of both | 3,180 |

The library's pauses alone were tried first. It repeats its first attempts at once, so a restart of all hosts caused 142 reconnections instead of 40.

**Test.** `subscriber_reconnects_about_once_a_second_in_an_outage`.

**Cost.** After a long outage, a subscriber returns up to 0.5 s later. The count falls by less than half: real clients reconnect that often too.
