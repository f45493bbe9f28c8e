# Transport

## Problem

Up to 2,000 validators share a machine, each with 40 MB and 5 ms of CPU a block. The protocol runs 1 ms pairings on the
network's thread, and at every start each validator contacts two thirds of the others.

All figures are from a 32-core virtual machine whose load average was 250 to 600 from other work. They are inflated and
noisy, and should be taken again on an idle machine.

## Decisions

Only the chosen option was built in each case. The others were rejected by argument, and have no numbers.

- **One `epoll` state machine that the caller drives, not a task for each connection.** With tasks, a message waits until
  the protocol yields, so behind every pairing. Here `send` writes before it returns. Fairness, priorities and limits also
  become plain data structures. The cost is a second `epoll_wait` for each wake-up, as the descriptor is nested in tokio's.
- **No session identifiers.** Telling a restart, a twin and a simultaneous dial apart seemed to need them. Two rules suffice:
  the newest connection sends, and only the lower index closes a duplicate, only one that it dialled.
- **Keep-open frames, not heartbeats.** A change of the persistent set costs 26 bytes for each changed peer.
- **Setup delay before the real dial.** Postponing the dial by five one-way delays gives both ends the right timing, with no
  delay line for handshake bytes.
- **The send queue is the delay line,** so delayed messages fall under the same limits. One `timerfd` releases them.
- **Reset the oldest holder when the receive buffers are full.** With reservations and waiting, 333 faulty peers that never
  finish a frame could hold the whole budget in turn.
- **`TCP_USER_TIMEOUT` of 2.5 s.** It also resets a peer whose window stays closed that long. That was accepted: a receiver that
  is only descheduled still acknowledges small messages, which a test shows for 4 s.
- **Buffered rustls.** An idle end takes 8.9 KB of heap, and 9.3 KB after 125 KB messages. That is above the intended few KB;
  4 KB of it is the read buffer of rustls, which its unbuffered interface would save. At 512 connections that is 2 MB.

## Measurements

`docs/network.md` has the benchmark's table: 0.51 ms for a connection, 17 µs for a small message, 233 µs for 125 KB.

- **Coalescing** four small messages into one write lowers the cost of each from 17 µs to 3.2 µs (medians of three).
- **Wake-ups cost more than messages.** One delayed message to an idle thread takes 250 µs of CPU, with about seven system
  calls. A C loop that only sleeps for 5 ms took 47 and 64 µs for each sleep on the same machine. Cold caches are the presumed
  cause of the rest; that was not profiled. Due times are rounded up to 0.2 ms so that a fan-out with 2 ms of jitter needs about
  10 wake-ups instead of 31. That gain is computed, not measured.
- **Delay accuracy:** never early, and 0.42 ms late at the median, up to the receiver's event. The p99 was 1.0 to 5.6 ms over five
  runs, which misses the aim of well under 1 ms on this loaded machine.
- **Silent partition** (a socket filter drops all packets), seven runs with no delay: reported after 4.5 s, and traffic flowed 16
  to 470 ms after healing. Recovery with a real 300 ms round trip is unmeasured, because the kernel has no `netem`. By
  calculation it is at most 500 ms until the next SYN, plus 750 ms of setup.

## A wrong guess: simultaneous dials are rare

100 processes each sent one request to all others at the same instant, and answered every request. Every pair completed two
handshakes. A dial that is not yet open can be cancelled without loss when the peer's connection opens, because the peer has
not seen it open either. Three alternating runs of a temporary program, with all 9,900 answers delivered in each:

| | Connections completed | CPU of all processes | Slowest process | Peak resident |
|---|---|---|---|---|
| Finish both dials | 9,900 | 9.5, 8.6, 9.8 s | 1.5, 0.6, 1.2 s | 5.1 MB |
| Cancel the later dial | about 5,100 | 6.7, 6.2, 6.6 s | 0.3, 0.9, 0.3 s | 4.9 MB |

That is 0.66 ms for each request, closing included. Extrapolated to 1,000 validators with 667 requests each, a start costs 440
CPU seconds, or 14 s on 32 cores. That size was not run here.
