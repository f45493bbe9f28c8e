# Large messages and slow links in the transport

## Problem

The transport's limit was `max_block_bytes` + 256 KiB, so a lowered parameter made older blocks undeliverable. Its timeouts
were constants for a delay of 150 ms, while the genesis allows 10 s. A catch-up answer of 3 MiB that ends in a 2 MiB block also
overflowed the 4.5 MiB send queue.

## Memory

| Option | Send queues | Receive buffers |
|---|---|---|
| Before | 18 MiB | 18 MiB |
| Raise the one limit to 16.25 MiB | 130 MiB, and 32.5 MiB for each slow peer | 130 MiB |
| **Usual size, plus space for 2 sent and 4 received largest messages** | 46 MiB | 74 MiB |
| Read one large frame at a time, and pause the others | 46 MiB | 32 MiB |

These are computed bounds; only the third was built. Pausing lets one peer that never finishes a frame block all catch-up, and
closes the window of correct senders. With space for fewer than four, four parallel answers evict each other.

## Slow links

Four senders of 3 MiB each, one receiver, in a network namespace with an MTU of 1,500 and `tbf` on loopback: 8 Mbit/s with
queues of 20, 400 and 3,000 ms, and 2 Mbit/s with 50, 400 and 2,000 ms, each under cubic and BBR. One run each, `max_delay_ms` 150.

| Change | Runs with an extra handshake or a dropped message, of 12 | Runs that lost messages |
|---|---|---|
| 2.5 s for unacknowledged data, 3 s idle | 6 | 2 |
| 15 s for unacknowledged data during a transfer of 1 MiB or more | 1 | 1 |
| And 15 s idle within a frame | 1 | 0 |

The cause of the last extra handshake (BBR, 2 Mbit/s, 400 ms) was not found. The longer timeout also covers a receiver that waits
for its disk. It applies only to large transfers, because it slows the detection of a partition from 2.5 to 15 s.

**A wrong guess.** A test with a throttling proxy passed without any change, so the longer idle timeout looked useless and was
removed. The proxy acknowledged everything at once. Only the real queue showed both faults.
