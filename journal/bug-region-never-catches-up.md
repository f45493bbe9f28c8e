# A region never caught up at the peak load

**Found by** an independent test of the project's history, by a model.

**Symptom.** With 0.1% packet loss and 2.6 MB/s of payload, a region that was down for 20 s fell further behind. One more failure stopped finality for 111 s.

**Cause.** Stored blocks went over TCP, which carries 0.4 MB/s on such a path, from at most four peers. Live blocks were discarded, so the catch-up
had to outrun the whole load.

**Fix.** Stored blocks cross regions as datagrams, at the lowest priority and at a rate for each path that ignores random loss. The latest live blocks are
[kept](bug-distant-validator-never-rejoins.md).

| Option | Result |
|---|---|
| Only keep the live blocks | Not enough. Any bound in memory ends after some outage, and a second log on disk still leaves the catch-up slower than the chain |
| The pacer of the process | Not built. It sends one peer 3 MiB at 1 Gbit/s |
| Congestion is half of 100 ms of packets being late | The burst of each live block looked like congestion. With a queue of 200 ms the validator never caught up |
| Stored blocks follow a suspended path to TCP | They waited behind every live block |
| Congestion is 10% loss | The probing suspended the path for live blocks too |

**Test.** `region_catches_up_at_the_peak_load_despite_packet_loss`.

**Cost.** About 15% of parity, and a few seconds until the rate has grown on a fast path.
