# Datagrams between regions

## The problem

At an MTU of 1,500 with cubic and 0.1% loss, the full p99 at 1,000 validators was 1,548 ms, against 358 ms with nearly empty
blocks. A cold TCP connection carries about 12 KB in its first round trip, a warm one loses its window to random loss, and one
lost packet holds up all that follows. On one emulated link, only parity removed the tail.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Life cycle of a QUIC connection | That of one TCP connection, with a token from its TLS exporter as the first connection id | Dialling in parallel with TCP opens about 300 ms sooner at 150 ms of delay. But it needs its own admission limits, stale-connection detection, and rules for simultaneous dials and twins. With the token, all of those are TCP's. By count of flights, the dialler's path opens 950 ms after `set_persistent_peers`, and the other side's after 1,100 ms. |
| Learning what arrived | QUIC's own ACKs. quinn passes each acknowledged packet's send time to the congestion controller, so each packet gets a unique time | An application-level ACK is a datagram, which is itself acknowledged: three packets a vote instead of two |
| Repair | The lost fragments once more, then TCP | TCP at once: after an overflow of a slow link most batches need a repair, and each would start with a cold window |
| Single packets | A copy while one of the last 400 packets was lost | Always a copy doubles the packets of votes. At a loss rate p, the rule leaves p(1-p)^400 unprotected, at most 0.09%, and copies a third of the packets at 0.1% loss. These figures are computed. |
| Finding the rate | The arrival rate of 16-packet trains, from kernel timestamps, applied only after congestion | Scaling by the delivered fraction needs about five bursts from 1 Gbit/s to 40 Mbit/s (computed). quinn's RTT samples include the delays of busy processes. Applying the train rate always would let jitter slow a healthy link. |
| Lying or slow peers | The median report, a floor of a quarter of it, and TCP for a path with sustained loss | Plain AIMD for the process lets one peer that withholds ACKs stop a proposer |
| quinn's congestion control | Off | It is per connection, and the proposer's connections are unused |

## Measurements

`cargo bench -p tiercert-network --bench bursts`, on a machine that was shared and busy, so the times are indicative. A burst is
12 messages, every 500 ms, with 150 ms of delay and 1% loss each way. Times are for the last message, less the delay. No message
was missing, and none fell back to TCP.

| Message | Link | First burst | Later bursts | Once the link is fast again |
|---|---|---|---|---|
| 17 KB | Fast | 2 ms | 1 to 2 ms | |
| 170 KB | Fast | 25 ms | 19 to 23 ms | |
| 17 KB | 40 Mbit/s, queue of 64 KB | 478 ms | 47 to 52 ms, which is the link's rate | 40 ms, then 2 ms |
| 50 KB | 40 Mbit/s, queue of 256 KB | 527 ms | 171 ms, then 141 to 154 ms | 128 ms, then 5 ms |

| Both ends, on loopback | TCP | With datagrams |
|---|---|---|
| CPU for a connection | 0.66 ms | 1.36 ms |
| Heap of an idle connection end | 10 KB | 33 to 46 KB |
| CPU for 300 bytes, with its second copy at first | 19 µs | 38 µs |
| The same, four in one flush | 7 µs | 9 µs |
| CPU for 17 KB | 48 µs | 162 µs |

The whole validator over emulated packets, before the block's dissemination was redesigned. One run each, on the same busy
machine, with the emulator flagged as a bottleneck in the first row. Full p50 / p99:

| Case, at 1,000 transactions a second | `TIERCERT_DISABLE_DATAGRAMS=1` | Datagrams |
|---|---|---|
| 48 validators, 1% loss | 880 / 3,820 ms, 23% refused | 340 / 400 ms, none refused |
| 13 validators at 40 Mbit/s, 0.1% loss | 523 / 1,264 ms | 373 / 538 ms |

## What failed

- **A lost ACK looked like congestion.** One ACK covers a whole stripe, so its loss timed out 16 packets, which lowered the
  rate. With 12 ACKs a burst at 1% loss that is every ninth burst. It showed as the same slow burst in two runs with one seed.
  Now the timeouts of the two worst peers do not count, and losses before an acknowledged packet always do.
- **An absolute rate recovered slowly.** After the link became fast again, bursts took 6 ms instead of 2 for over 8 s. The
  rate is now a fraction of the capacity.
- **A threshold of 4% loss, with the rate doubling in 3 s,** overflowed 3.9% of the packets in a model of a half-occupied link, which is
  hard on TCP traffic beside it. A threshold that follows the standard deviation of 1% loss, with 6 s, stays below 3%.
- **TCP became idle, so its keepalive ran.** With `TCP_USER_TIMEOUT`, one lost probe resets the connection, and its path with
  it. A path in use now sends a TCP frame every 5 s, which is retransmitted.
- **A backlog bounded only in bytes made overload worse than TCP.** In `overload-burst.toml`, without admission control, the
  many TCP flows pushed the one datagram rate to its floor of about 0.8 MB/s, where the limit of 18 MiB is a queue of 20 s. 72 of
  100 slots were missed, against 40 to 43 with TCP alone. With the backlog limited to 500 ms, 39 to 43 were missed.

## Not done

- The first burst of a process is paced at 1 Gbit/s on any link. In that overload, full queues dropped about 25,000 packets,
  against 4,000 with TCP alone.
- Groups are not interleaved, so a run of lost packets longer than the parity costs a round trip.

## A draft without I/O, not shipped

QUIC owns the sockets and timers of this path, so the simulator cannot run the pacer together with the block size. The path also stays on UDP
that is only delayed, needs an MTU above 1,280, takes reordering for loss, and ends when a NAT changes the port.

Commit 25ba9a1, which the next commit reverts, is a draft against those faults. It replaces QUIC with sealed packets whose keys come from the
TLS session, chooses between UDP and TCP by racing a probe over each, and has tests on virtual time. It has no measurement and no review of
its cryptography. With two more test files, 87 of 94 tests passed in its only run. Among the failures: a redial cap of 300 ms exceeds the bound on
handshakes, and behind a queue of 10 ms the pacer exceeds the link's rate. The emulator already has the reordering, loss bursts, policers and changing links to test it.
