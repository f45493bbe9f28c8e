# Changing the peer set and the protocol version at run time

## Problem

The network read the genesis once, and kept its tables by validator index. An epoch adds, removes and renumbers validators, and nodes
enter it at different times. In TLS 1.3 the dialler finishes first, so a dial that the other side refused looked like a success, and lost its messages.

## Options

These were chosen by argument. Only the chosen ones were built.

- **A new network for each epoch** would repeat every handshake and forget the congestion state, at the moment when the new set needs both.
  Chosen: one network, keyed by transport key, with dense internal slots that are reused.
- **A dial that comes too early.** A refusal with a short backoff loses the first votes, and reports a running peer as unreachable. Waiting for
  the acceptor's hello adds a round trip to every on-demand connection. Chosen: the acceptor leaves the connection unread for up to 2 s. An
  outsider gains one signature check and 128 KiB of kernel memory for each of at most 512 connections, which are evicted without a grace period.
- **Batch ids.** A sender that removes a peer and adds it again restarts its sequence numbers, and the receiver then discards those batches as
  duplicates. Keeping the counters would grow without a bound. Chosen: each removal changes the id under which new sequences start.
- **Versions.** ALPN already selects from a list. Its alert is the same for another version and another chain, so both sides list a version 0
  that carries no messages. Offering all earlier versions would identify only older peers, and adds 76 bytes for each to a handshake of at most 2 KiB.

## Cost

`cargo bench -p tiercert-network`, 40 runs of each build in shuffled pairs, pinned to one core of a busy 32-core machine. The figures are the
CPU time of a send in µs, as the median and the range.

| Message | By index | By peer id |
|---|---|---|
| 300 bytes over TCP | 7.9 (6.0 to 12.0) | 7.6 (5.8 to 11.8) |
| The same, four in one flush | 2.6 (1.9 to 3.7) | 2.5 (1.9 to 4.1) |
| 17,000 bytes over TCP | 16.2 (12.4 to 25.1) | 17.5 (13.1 to 26.6) |
| 300 bytes as datagrams | 10.3 (9.0 to 16.3) | 10.0 (8.1 to 16.9) |
| The same, four in one flush | 3.0 (2.5 to 4.8) | 3.0 (2.5 to 4.9) |
| 17,000 bytes as datagrams | 7.4 (5.5 to 17.4) | 6.7 (3.9 to 13.4) |

Seven earlier pairs, unpinned and in a fixed order, had medians 14% to 77% higher by peer id, with overlapping ranges. An idle connection's heap grew from 9.6 to 10.1 KB.
