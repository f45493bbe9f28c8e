# Datagrams between regions

## The problem

At an MTU of 1,500 with cubic and 0.1% loss, the full p99 at 1,000 validators was 1,548 ms, against 358 ms with nearly empty
blocks. A cold TCP connection carries about 12 KB in its first round trip, a warm one loses its window to random loss, and one
lost packet holds up all that follows. On one emulated link, only parity removed the tail.

## The first design, on QUIC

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

## The second design: sealed packets without I/O

QUIC owned the sockets and timers, so the simulator could not run the pacer together with the block size. The path also stayed on UDP that was
only delayed, needed an MTU above 1,280, took reordering for loss, and ended when a NAT changed the port.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Keys | ChaCha20-Poly1305, with keys exported from the TCP connection's TLS session | QUIC's second handshake, which also cost 19 KB for each end. AES-GCM needs key updates |
| UDP or TCP | A race of one probe over each | Timeouts alone cannot tell delayed UDP from a long path, or a closed port from a paused peer |
| When to race | On a new path, an overdue batch, or a round trip that has grown by 50 ms | Every 20 s, as the keepalive: 10 UDP packets and 4 TCP frames for each idle path. Now it is 1 packet in 25 s, with one wake-up for all paths |
| Single packets | Always a second copy, in the same system call | The rule of 400 packets left up to 0.09% of votes to a repair |
| Rate of a train | The least-squares slope of its arrival times | First to last arrival: with 5 ms of reordering on 40 Mbit/s, it paced at 31 Mbit/s instead of 41, and the p90 was 165 ms instead of 120 |

### Real processes on emulated links

13 validators for 30 s, before and after at the same time. The machine was shared, and mostly saturated, so the times are only
indicative. Full p50 / p99 in ms:

| Case | QUIC | Now |
|---|---|---|
| 24 validators, MTU 1,500, 0.1% loss | 374 / 484 | 372 / 439 |
| MTU 1,280, 1% loss | 269 / 500 | 179 / 294 |
| The MTU of UDP falls to 1,280 | 582 / 1,188, 2 slots missed | 209 / 357, none |
| UDP is delayed by 300 ms | 1,298 / 1,871, 6 slots missed | 256 / 839, none |
| Reordering of 5 ms, p50 of three runs | 375, 267, 282 | 336, 260, 251 |
| A policer of 100 Mbit/s and 64 KB, p50 of three runs | 1,224, 590, 552 | 959, 607, 582 |

### Cost

System calls of the protocol thread for each validator and block, by `perf stat`: 16 emulated validators, blocks of 120 KB, three runs.

| | QUIC | Sealed packets | And timers that read no socket |
|---|---|---|---|
| All | 305 to 318 | 285 to 289 | 276 to 285 |
| `sendmsg` | 52 to 54 | 43 to 44 | 43 to 44 |
| `recvmmsg` | 60 to 63 | 58 to 59 | 51 to 53 |
| `timerfd_settime` | 24 to 27 | 18 to 19 | 18 to 19 |

| `cargo bench -p tiercert-network`, both ends, three runs on the busy machine | TCP | QUIC | Now |
|---|---|---|---|
| Heap of a new connection end | 10 KB | 31 KB | 12 KB |
| CPU for 300 bytes | 20 to 23 µs | 30 to 42 µs | 23 to 30 µs |
| The same, four in one flush | 5 to 6 µs | 7 to 11 µs | 8 to 11 µs |
| CPU for 17 KB, with scalar parity | 29 to 47 µs | 165 to 183 µs | 161 to 163 µs |

A message within a region still costs one `writev`, one `recvfrom` and usually a wake-up, and most validators of a large cluster get no others.
`wait_for_work` no longer returns for an acknowledgement or a part of a message. That saves a pass over the protocol each time, but its gain in CPU
was below the noise.

### What a faulty peer could do

A second model read the code. It found no fault in keys, nonces or the replay window, but these denials of service:

| An authenticated peer could | Now |
|---|---|
| Get 65,536 empty messages delivered in one turn | One message a turn for each peer |
| Make the receiver evict fragments of others that it had acknowledged, which lost their batch | A fragment is refused before it is acknowledged, and each path has a reserved share |
| Queue thousands of unpaced replies ahead of votes | One pending reply for each path, after control messages |
| Lower the process's rate to 1 MB/s, by reporting its losses first | That takes three peers, and later outcomes withdraw it |
| Keep packets in flight for ever, by acknowledging a number that was never sent | Loss detection follows the newest packet that was sent and acknowledged |
| Hold all unacknowledged batches, with a round trip of minutes | Round trips count up to 4 s, and the largest holder yields to TCP |

Three colluding peers that are two thirds of a burst's receivers still look like a policer.

### Policers: a miss

One sender that bursts every 500 ms settles behind a policer of 100 Mbit/s and 64 KB: it loses 23% of its packets in the first 4 s, then 0.9%. A
cluster does not gain, as the table above shows. In the simulator it keeps losing 6% of its datagrams. Each validator proposes only every 6.5 s, and
its rate has regrown by then. Two attempts:

- **Cut to the geometric mean of the delivered and the offered rate.** In overload, that dropped 29% of the datagrams instead of 33%, but as many
  slots were missed. The single sender's rate fell to 6 Mbit/s, and its later p90 rose from 82 to 405 ms.
- **A fixed limit of 80 Mbit/s,** as the bound of any estimator, tried with a window for the region's TCP. The loss fell to 3%, and the slowest round stayed
  at 0.8 s. Three quarters of the remaining drops were TCP within the region, which passes the same policer without pacing.

### In the simulator

`Network::packet_network` runs this code and a model of TCP on the emulator's links. On 60 random sets of rates, queues, policers, loss and reordering,
a load of 5% of the slowest link had no refusal and no missed slot, and its slowest round took 472 ms. Two of them miss the test's limit of 3% of datagrams
dropped, with up to 5%. Overload showed the meter's fault under reordering, and that the block size of that time misjudged policers and unequal links.
