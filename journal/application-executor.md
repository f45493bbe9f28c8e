# Executing blocks in an ABCI application

A node must run its blocks in a foreign process that can hang, crash or diverge, and must never wait for it.

## Decisions

- **The executor pulls.** The node reports two heights, and the executor reads blocks through a trait. A queue of pushed blocks would need a bound, and a
  second path for the replay after a restart.
- **A guard process replaces the parent-death signal.** That signal reaches only the direct child, so an application behind a wrapper script would
  survive, keep its port, and get its open block twice. A shell in the child's process group reads a pipe from the node, and kills the group when that
  closes. An inherited file lock keeps the next process from starting before the last one has gone.
- **Checks travel in batches that end with Flush, under one lock.** Taking the lock for Commit is then also the flush, and no response can meet another
  transaction. The price is an idle round trip for each batch: the node uses 17 µs of CPU for a checked transfer with batches of 8, and 4 to 5 with 256.
- **No check is sent until the blocks stored at the handshake are executed.** Otherwise a transaction whose recheck hangs would fail every Commit, also
  after each restart.
- **Each segment of the results log starts with a fixed index.** Results have gaps after a lost directory, and are replaced after a rollback. An
  append-only log would need a scan at the start for both.
- **`genesis_hash` covers the InitChain request, not the file,** so that a checkout with CRLF is the same chain.

## Checks against other servers

A proxy sent SIGKILL to the application, or to the node, at each of the 64 requests and responses of a chain of four blocks with checks, rechecks and
queries. The servers were tower-abci 0.19.1's `kvstore_38`, and a Python store that checks the order of calls. All 256 runs ended with the execution
hashes of a run without a kill, and the Python store reported no violation. Invalid UTF-8 stopped `kvstore_38` at that block, and `skip_heights` let it
continue.

## What remains

Without a command, the node cannot tell after its own crash whether the application still has an open block. That is the supervisor's duty.
