# Catch-up with bounded memory

**Problem.** A syncing validator kept every live block, and fetched about four full blocks a second from one peer after another. With 4 validators,
100 ms blocks and 12 MB/s, it reached 1.2 GB and fell further behind.

**Decision.** Every stage has a bound in bytes, so that the link or the disk sets the rate.

| Stage | Bound | Why |
|---|---|---|
| An answer | Ends at 3 MiB or 64 blocks | One fits into the peer's send queue, whatever the size of its last block |
| Requests | 4 peers, one each | Four answers fit into the receive buffers. A repeated request to a peer whose answer is queued only adds load |
| Reorder buffer | From 12 MiB on only the next height is requested, and from 24 MiB on only it is accepted | A slow peer must not make the others' answers pile up |
| Unsynced blocks | 8 MiB | The disk slows the fetch, instead of filling the log's queue |

A validator that is far behind discards the live blocks that are saved: a saved certificate shows that peers will serve them. It also casts no vote, since it
cannot validate a block without the transactions of its ancestors. It keeps the block that may be the only proof of the current view.

**Timeouts.** A fixed timeout fails on a slow link, where four answers take 54 s at 2 Mbit/s. The first replacement followed the time of the last block, and backed
off while saved certificates kept arriving. One slow peer raised it to 60 s. A request now has two deadlines: a short one, which no single peer can raise, at
which another peer is asked too, and a long one at which it is given up. See [catch-up-hedging.md](catch-up-hedging.md).

**Peers.** The first requests went to random members of the own shard. A whole region can lack a block, and each such request then cost a timeout. The signers
of the saved certificate provably store it, so the nearest ones are asked first. Every other retry may go to any validator, since those may all be faulty.

## One copy for each host

**Problem.** With 500 validators on 24 machines at the peak load, three fault runs ended with one machine's 21 validators behind, and `damaged-disks`
stopped finality. Samples of each machine showed no CPU or disk limit, but 40 to 70 MB/s in each tunnel, against 4 without a fault. A live block enters a
host once. In a catch-up or repair, every validator fetched its own copy.

The simulator had no link that a host's validators share. With one, the failure reproduces, and it is metastable: the copies delay the next live
block, which all 21 then fetch too. Near the tip a block was even fetched twice, by its hash and by its height.

| Simulated: 500 validators, 24 hosts, links of 50 MB/s, 2.5 MB/s of load, one seed | Before | After |
|---|---|---|
| One host is cut off for 2 s | 21 heights behind after 14 s, and falling back | Ready within 1 s |
| One host is down for 8 s | 29 heights behind after 8 s, with 600 MB fetched | Ready within 3 s, 19 MB |
| A quarter are down for 8 s | 1,580 MB cross the links, and a round takes 2.8 s | Under 1 MB, ready within 2 s |

| Option | Result |
|---|---|
| Prefer the signers of the saved certificate on the own host | Kept, but not enough. It lists only the fastest f+1, and a host that is behind as a whole has none |
| Divide the heights among the host's validators | Not built. The log is sequential, so a validator cannot serve its part before it has all lower ones |
| Everybody fetches from whoever is furthest ahead | Not built. That one would serve 20 copies, 50 MB/s at the peak load, and its budget is 25 |
| A root that rotates with time | Not built. On a slow link, the open requests of former roots add up |
| **Ask the host and six of the region who stores the block. Those that are behind form a binary tree** | Chosen. The root changes only after a term without a gain on the chain, which also replaces one that sends a block now and then |

With a fixed term of 2 s, a congested link made every new root fail in turn, since its blocks waited behind those of the last: 7 of 8 seeds with two
withholders on the host were still behind after 12 s. With a term that doubles, 1 of 16 was. The seed campaign then found validators that used only one
slow peer of their host while other links were idle. After 2.4 s for one answer they now ask other hosts too.

A faulty validator can cost its own host a term in each catch-up, and more if it keeps the gain small. That is accepted, since a machine has one operator.

The repair had its own timeout of 150 ms, and sent every other repetition to any region. It now uses the requests of the catch-up. With their
acknowledgements it took over 5 s to resume, since peers that acknowledge and cannot read the block look like a slow link, so it ignores them.

| Catch-up on 24 machines, one run each | Before | After |
|---|---|---|
| `quarter-restart` | 21 stayed behind; 3.6 s on other machines | 3.2 s |
| `staggered-partition` | 21 stayed behind; 7.9 s on other machines | 1.8 s |
| `one-way-partition` | 21 stayed behind | 4.1 and 2.7 s |
| `damaged-disks` | Never, and finality stopped | 20.04 s, and 12.3 s with the harness's fix below |
| `long-catch-up` | Not run | 2.25 s, 113 times the block rate |

The harness audited and damaged a host's disks one after another, so the hosts restarted their validators between 5 and 15 s after the kill,
not after 2. The catch-up time runs from the first of those restarts. The harness now does both on all cores once the restart is due.

The tests are `catch_up.rs`, `history_peers.rs` and `shared_links.rs` in `crates/sim/tests/simulator`.
