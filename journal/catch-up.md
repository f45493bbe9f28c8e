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

The tests are `catch_up.rs` and `history_peers.rs` in `crates/sim/tests/simulator`.
