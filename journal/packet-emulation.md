# Packet emulation

**Problem.** Delay that validators inject sits above TCP, so the harness reported 374 ms where an ordinary network gave 1,548 ms. The only
reproduction on one machine needed root, iproute2 and a C compiler, had three fixed regions, one thread and no bandwidth limit.

## Where the packets are delayed

| Option | Outcome |
|---|---|
| `netem` and `tbf` | The test kernel has `tbf` but no `netem`, and an unprivileged process cannot load a module |
| A namespace for each region | Cannot tell a region's validators apart, so no limit for each validator's link, and none within a region |
| A namespace for each validator | Tells them apart, but the clients would need a second network into each, and the development routes answer only their own machine |
| One namespace, and validators bind a source address | Needs a change to the transport that only the harness uses |
| One namespace, and an address for each ordered pair | Chosen. The node is unchanged, and clients stay on loopback. Each validator needs its own genesis, about 2 GB in all at 1,000 |

With the two node indices in separate 16-bit words, exchanging them leaves every checksum valid, fragments included.

Packets are split among threads by their source, through one TUN device and its routes for each thread. A multi-queue device was
rejected by reading, not tried: the kernel steers a flow to the queue that last wrote its reverse, so flows would move and reorder.

A link's queue is only the time at which it becomes idle. Computing all three links when a packet is read would let a packet
that waits 50 ms in its uplink reserve the next link ahead of packets that reach it sooner, so each stage is a timed event.

## What failed

- The sysctl for the congestion control refuses `cubic` in a new namespace when the host's default is BBR, because it is then not in
  `tcp_allowed_congestion_control`. A route's `congctl` metric is the setting meant for this. For the same reason the summary reads
  the algorithm from a connection: the sysctl says `bbr` while every connection uses `cubic`.
- The ioctl for a device's queue length needs real root; the tests passed as root and all failed as `nobody`. The netlink request works in a user namespace.
- Measured loss first divided by all packets between regions, those that a full uplink had dropped included, and showed 0.08% for 0.1% under overload.

## Speed

`cargo bench -p tiercert-emulator`, 10 threads, on 32 cores that other jobs kept at a load of 45 to 95, so these are lower bounds and no comparison.

| Version | Most packets a second delivered | p99 lateness at 200,000 |
|---|---|---|
| Every packet enters the heap when it is read; batches of 256 | 227,000 to 309,000 (load 85 to 95; the senders were starved too) | 1.6 to 3.0 ms |
| The first stage runs at the read; batches of 64 | 798,000, with a p99 lateness of 10 ms; 1.4 ms at 400,000 (load 45) | 0.6 ms |

A profile of the first had 11% in the heap, 22% in context switches and over 40% in `read` and `write`. A larger timer slack would save switches, but
would add its length to every hop, so it was left alone.

## Limits that compare with another run

"At most 1.15 times the p99 without them" and "90% of the best throughput" name a second run. A limit in `[expect]` has only its own, and two
runs on a shared machine differ by more than 15%. So `few-slow.toml` starts its fault halfway, and `overload.toml` steps through six rates in its
warm-up. A floor in Mbit/s keeps a cluster that is equally slow at every rate from passing.

A validator that a fault had paused, or given a wrong clock, put its own delay into the stages: a saved stage with a p99 of 10,800,677 ms
beside a latency of 693 ms. Its traces are now left out until it has caught up.
