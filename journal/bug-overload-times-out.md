# A flood timed out instead of being refused

**Found by** runs of 500 validators on 24 machines, with 75,000 transactions a second for 20 s. Rounds stayed within 1.2 s, but 3,468 to 63,365 transactions timed out,
refusals took 8.6 to 9.6 s at p99, and a light client lost 6 to 11%.

## Where they waited

The first guess was that admission accepts more than the lanes finalize in time. That was wrong: in the simulator, the slowest accepted transaction of such a flood took 6 s.
A temporary build then logged eleven steps of one transaction in 128, from the harness to the response.

| Setting | Where the timed-out transactions waited |
|---|---|
| 24 machines | All 314 samples belonged to the two busiest entry validators, which got 5,000 to 10,000 requests a second. Their HTTP threads got 0.3 cores, and requests waited up to 11 s **before they were read** |
| The same | A fifth had been accepted, most of those in time. Their requests got no poll until their timeout |
| The loss of a region at 25,000 a second | Rounds grew beyond 1.5 s, validators answered 503, and the requests grew sixfold. A submission that all running validators had refused still waited for an attempt at a frozen one |
| One machine, with the harness on the validators' 4 cores | In the harness's own threads, for 5 s at the median. No validator can change that, so the runs below give the harness other cores |

A refusal costs an HTTP thread about 80 µs, and no symbol has over 6% of that. So making it cheaper could not have closed a gap of three times: the client must send less.

## Fixes

| Cause | Fix |
|---|---|
| Tokio polls the tasks that another thread has woken only in each 31st turn, and those are the ones with an admission or a block | The HTTP threads poll them first |
| The client sent a flood at its full rate to an endpoint that refused most of it | After a 429 it limits its open submissions there. Each 429 lowers the limit by one and each success raises it by one, down to 64. The excess fails locally with `overloaded` |
| A thread without CPU time accepted whatever it read, however late, so no 429 started that limit | A submission that has waited 1 s behind others of its connection gets 429 before it is parsed |
| Attempts at frozen endpoints | An endpoint that has been silent for 0.9 s, while another answered, gets a submission only after it answers a probe |
| A congested lane takes a validator's transactions in steps that are up to seconds apart, which refused light clients too | At its timeout, a small transaction of a client below an equal part is accepted from a reserve of 16 KB |

21 validators on two cores, with 15,000 transactions a second for 14 s. One run each, on a busy machine:

| Build, each with those above it | Proven | Refused | Timed out | Light client, of 258 |
|---|---|---|---|---|
| Before | 73,479 | 619 | 145,486 | 208 |
| The order of polls, the client's rules and a first reserve | 96,633 | 44,269 | 78,682 | 258 |
| The refusal of late reads | 97,214 | 116,616 | 5,754 | 258 |

On three cores, 757 timed out before and none with the second build. On two, refusals still took 8.7 s at p99.

On the 24 machines, one run each. The second build had the first reserve:

| Build | Proven | Refused | Timed out | 503 | Refusals at p99 | Light client, of 735 |
|---|---|---|---|---|---|---|
| Before | 1,246,998 | 398,749 | 3,468 | 144 | 8.6 s | 687 |
| After | 1,353,397 | 295,818 | 0 | 0 | **3.0 s** | 735 |

The late refusals had waited their 2 s for admission, and up to 1 s more for a core at the validator and in the harness. The goal is 2.5 s.

## The loss of a region still times out

There the lanes carry the whole load while rounds grow beyond 1.5 s, since their target includes the hosts' waits for a core. The attempt: after three blocks in a row that were final later than
0.8 s, at over 6,000 transactions a second, those waits count as queueing. It was not kept, because it cost throughput and kept no round within the limit. One run each:

| | With it | Without |
|---|---|---|
| Machines: the worst host's steal time | 32% | 56% |
| Full p50 and slowest round, ms | 1,317 and 4,375 | 1,499 and 5,263 |
| Proven, timed out and 503, of 1,124,752 | 813,548, 14,875 and 17,065 | 1,030,565, 13,000 and 46,801 |
| 48 simulated validators on hosts that are 7 times slower: MB/s, missed slots, slowest round | 2.7, 3%, 2,341 ms | 3.5, 9%, 2,404 ms |

Rounds still took about 1 s at half of the load. So much of those hosts' work does not depend on it, and smaller windows made more batches.

## What failed, or was not built

| Option | Result |
|---|---|
| The reserve at once, instead of at the timeout | It displaced the fair queue where gas limits the blocks, and two tests of light clients failed. So did a reserve that took transactions of any weight |
| Refusing while the thread has not been idle | Not built. A client that waits for its answers saturates a thread too, without any queue |
| Throttling the client by the ratio of its acceptances | Not built. Proofs arrive seconds after refusals, so the ratio is wrong at each change of the load |

**Cost.** One `ioctl` for each 100 ms in which a connection is read. All clients of a proxy's connection share its refusals. A flood uses a chain that has recovered with a delay of up to 3 s.

**Open.** The TypeScript client limits only `submit`, and still sends to frozen endpoints. Requests on many HTTP/1 connections wait in the thread's queue, which nothing measures.

**Tests.** `crates/api/src/threads.rs`, `crates/api/src/socket/backlog.rs`, `crates/client/tests/client/overload.rs`, `clients/typescript/test/overload.test.ts`, and `light_client_is_not_refused_while_its_lane_pauses` in the simulator.
