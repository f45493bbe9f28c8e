# Slow links with real processes

## Problem

Loads that fitted in the message-level simulator missed over emulated packets. That simulator has no downlinks, and its queues never overflow.
The emulator was suspected, and was not the cause: a trace of its packets showed TCP's drops at the relays.

Real processes on 32 idle cores, share width 1, these four scenarios side by side, old and new alternately, three runs each. The old commit is
d2fdaca and the new one af75863, which also has the new datagram path. The host stalled the cores during the first pair of runs.

| Scenario | Before | After |
|---|---|---|
| `peak-on-slow-links`: refused; transaction p99 | 38 to 48%; over 7 s | none; 1,338, 1,225, 1,187 ms |
| `four-regions`: refused; transaction p99 | 0 to 2%; 3.2 to 5.4 s | none; 1,455, 1,272, 1,286 ms |
| `overload-burst`: over the deadline of 10 s | 3, 0, 2 | none; p99 6.4 to 7.1 s |
| `slow-region`: missed slots; slowest round; failed transactions | 8 to 10%; 2.2 to 2.4 s; 248 to 513 | none; 0.5 to 0.8 s; **4, 1, 5, which misses the limit of 0** |

Nine further scenarios of `scenarios/links/` ran side by side, and all passed in the second and third run. Six missed in the stalled one, with rounds of up
to 1.8 s in their limited part. `rate-drop` and `extra-delay` limit only the time after their recovery. Before it, rounds took up to 6.9 and 2.5 s.

## Each change's own gain

Packet-level simulator, two seeds, with one change switched off.

| Without | Result | With it |
|---|---|---|
| One window for a region's TCP connections | Peak load: 40 to 43% refused, 8,000 segments dropped | None, 150 |
| An upload window that counts the proposer's own relaying | Four regions: p99 2.6 to 3.1 s | 1.3 s |
| The limit that a slow region reports | Its test fails | Rounds of 0.9 to 1.3 s |
| Claims to unused space within a shard | The test of simultaneous batches fails. No effect on `overload-burst` | None expires |
| A floor that follows six small samples | 5 Mbit/s: rounds of 1.3 to 1.6 s | 1.0 to 1.3 s |
| Pulls and fetches that wait for the spread of earlier blocks | 5 Mbit/s: 73 to 79 KB/s. No effect on the slow region | 81 KB/s |
| One order for TCP and paced datagrams | No difference | |
| Each relay serves its cell in another order | No difference | |
| The delay to a quorum in the rate model | No difference | |
| Forwarders divide the unused space | No difference | |

The last four answered what traces showed before the two windows worked. They were switched off only at the two loads that fit, and the last also with
eight regions. They are candidates for deletion, after a run with real processes.

## What failed

- **A window that stayed unlimited until a loss.** Every validator had to lose a stripe once, and the peak load was 15 to 20% refused after 10 s. It now starts from
  the capacity that datagrams report.
- **A window that grew only by timely acknowledgements** could not grow on starved processors.
- **Relays that counted up from themselves.** They get their stripes one after another, so all reached one member at once, and the measured rate was
  unbounded: 4 of 60 random networks missed. Counting down gave none.
- **A slow region that reported 1.5 times its own limit.** Its samples ended when the view was two behind, so it asked for 800 KB and carried 200.
- **Reports from the plain dispersion.** Delaying relays throttled the chain. The longest gap no longer counts, and a report lasts 5 slots.
- **A shorter backlog whenever blocks were full** refused a load that fitted on slow hosts. It now follows a refusal.

## Open

- A region that drops from 100 to 10 Mbit/s under overload is still 40 s behind 25 s later (simulated). Its catch-up competes with the stripes of the least blocks.
- Behind a policer, the first large blocks of an overload give rounds of 3 to 6 s, and transactions expire (simulated).
- A voter syncs the body before it votes. With syncs slowed to 10 MB/s, 78% of that rate passed with injected delay, but over emulated packets 29% of it was refused.
