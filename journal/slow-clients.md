# Clients that stall

**Problem.** The limits on request and response memory were reservations, held until a transfer ended. Three readers that stalled on full
blocks, or 64 stalled uploads, used them up, and everyone else got 429 for up to 42 s. After a flood of connections, 366 MB stayed resident.

A larger budget only raises the number of clients needed. A shorter timeout cuts off slow honest clients. A limit per address does not work
behind a reverse proxy. None of these was built.

**Decision.** A limit displaces the client that makes no progress, and does not refuse the new one.

- A reader holds an offset and one small chunk. Documents are in a shared cache, and an evicted one is serialized again.
- An upload counts only the bytes that have arrived. At the limit, those that have stalled longest are discarded.
- glibc kept the freed memory, so a thread returns it to the kernel.

The cost is CPU time: readers of more distinct large blocks than the cache holds cause repeated serialization, [of one part at a time](bug-block-cache-thrash.md).

`crates/cli/tests/process/api.rs` checks both on real processes, and both tests fail against the first release.

## Memory inside the HTTP library

200 HTTP/2 connections with 16,000 streams each took 3.3 GB. The library allocates a stream before any route sees it, answers some by itself, and never
shrinks its tables. Headers and unread responses had only limits on their number, which multiply to gigabytes too.

| Option | Verdict |
|---|---|
| Fewer streams for each connection | Not built: 16,384 connections multiply any such limit, and a proxy needs thousands of waits on one |
| An allocator that counts for each connection | Not built: payloads are freed on another thread, so the count drifts |
| Count the frame headers on the socket, charge them with headers and response chunks to one budget, and close the largest connections | Chosen |

The same clients now cause a peak of 198 MB resident, against 3,353 MB, in one run each on a real validator. The costs for each stream are estimates, so
`crates/api/tests/memory.rs` compares them with the real heap for six kinds of client: 5 to 13 MiB under a limit of 8 MiB and 40 connections.

The first version released an answered stream at the next flush. The library also flushes while frames are queued, so now that happens after a poll in which no write blocked.
The kernel's socket buffers are outside the budget.
