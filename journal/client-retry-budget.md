# The clients' retries in a slow chain

**Problem.** In an overload, refusals took 4.3 s at p99 on one machine and 8.2 s on 24, although a validator refuses within 2 s. The causes were in the clients:

- A submission that had waited 2 s for its 429 went to a second endpoint, and waited as long again. The hedge also started after exactly 2 s.
- Every slow submission was hedged, and one late probe moved all open ones.
- After a 503 both clients tried every endpoint, and the TypeScript client did so after a 429 too, every 200 ms.
- A refused Rust stream tried all endpoints every 200 ms. The TypeScript client left a stream after 2.5 s without a block, whatever the other endpoints had.

**Design.** [The rules](../docs/clients.md#failover) bound the further attempts by a budget, as gRPC does, and not by longer waits. An attempt that succeeds first returns its token. Behind a faulty endpoint all do, so it is left as
promptly as before. [An earlier limit](overloaded-hosts.md) of one hedge a second had no such refund, and more submissions timed out with it. The refill by time is for a client with few submissions, whose budget a slow period has emptied.

A late Rust stream doubles its delay before probes and its tolerance for a trailing endpoint, until a block is in time. After its first timeout, a TypeScript stream leaves an endpoint only for a proof of the next height, or after eight timeouts.

**What failed.** At first a TypeScript wait that timed out needed a token too, and otherwise stayed at its endpoint. An independent test, by a model, then had 130 of 200 submissions wait over 10 s at one that drops transactions,
where all had taken 5 s. Now it moves without a token, as in Rust. So in a chain that takes over 4 s, each submission still goes to one more endpoint every 4 s.

**Cost.** Beyond 32 open submissions, the others leave a frozen endpoint after 0.9 s of silence instead of 0.1 to 0.2 s. A stream that was refused for long finds a recovered endpoint up to 4 s later.
A submission without retries fails after one slow 429, although another endpoint might have room. The next one starts there.

**The harness's subscribers are not these clients.** Their count of reconnections measures how long validators were not ready: each tries twice a second meanwhile.

**The light sender.** On several machines the harness gave a named sender the address of its host, which the flood has too. So validators could not tell them apart. It now binds a loopback address of its own, and uses the nodes of its host.

**Tests.** `crates/client/tests/client/overload.rs` and `clients/typescript/test/overload.test.ts`.

## Measurements

Floods of three times a cap on the rate, on one machine that other work kept at a load average of 230 to 370. One run each, and the old build has LTO.

| Validators, and transactions a second | Old: p99 to a refusal, s | New |
|---|---|---|
| 13, and 1,800 | 3.59 | 2.13 |
| 40, and 9,000 | 3.81 | 2.20 |
| The same, at other times | 4.31 | 7.37, and 328 of 112,168 timed out |

In the last run single requests took up to 9 s. [A later trace](bug-overload-times-out.md) found such waits in the harness and in sockets.
