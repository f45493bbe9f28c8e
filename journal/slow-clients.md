# Clients that stall

**Problem.** The limits on request and response memory were reservations, held until a transfer ended. Three readers that stalled on full
blocks, or 64 stalled uploads, used them up, and everyone else got 429 for up to 42 s. After a flood of connections, 366 MB stayed resident.

A larger budget only raises the number of clients needed. A shorter timeout cuts off slow honest clients. A limit per address does not work
behind a reverse proxy. None of these was built.

**Decision.** A limit displaces the client that makes no progress, and does not refuse the new one.

- A reader holds an offset and one small chunk. Documents are in a shared cache, and an evicted one is serialized again.
- An upload counts only the bytes that have arrived. At the limit, those that have stalled longest are discarded.
- glibc kept the freed memory, so a thread returns it to the kernel.

The cost is CPU time: readers of more distinct large blocks than the cache holds cause repeated serialization.

`crates/cli/tests/process/api.rs` checks both on real processes, and both tests fail against the first release.
