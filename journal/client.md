# Clients: failover, caching and the outcome search

All figures are from a devnet of 4 validators on loopback, in the dev profile, on a 32-core machine that other work had
loaded heavily (load average above 400). Thread CPU times are more dependable here than wall times. Each has three runs.

## Telling a stalled endpoint from a stalled chain

Heartbeats show that a connection is alive, not that the validator delivers. Three rules were considered.

1. **Leave after a fixed time without a block.** It cannot tell a halted chain or a future height from a bad endpoint, so every
   client would reconnect in circles during an outage. An endpoint that delivers just inside the timeout falls behind without
   bound. Not built.
2. **Accumulate the waiting time, less the chain time delivered.** Built first, and it passed the tests. The flaw was found on
   paper: after a resume from an old height, an endpoint that replays at exactly the chain's rate never accumulates lag, and keeps
   the client behind for good. The TypeScript client keeps a simple form of it. Both add the rule of `bug-typescript-follow-stays-behind.md`.
3. **Count from the schedule, and leave only on evidence** (kept). One second after the next slot, the follower asks the other
   endpoints for the next height, and keeps the stream open. It leaves 250 ms after one proves that height. The delay is clamped
   between 100 ms and one interval plus one second, so a wrong local clock causes only extra or later probes.

After SIGSTOP of the serving validator, the next block arrived from another in 1.61, 1.59 and 1.61 s, by rule 3 and before the
2 s heartbeat timeout. After SIGKILL the failure showed in 9 ms, and the next block arrived in 0.67 s (one run).

## One verification for each block

2,000 proofs of one or two blocks, thread CPU time: 1,154, 1,317 and 1,409 ms without the cache; 6.0, 8.6 and 7.8 ms with it.
The key is a hash of the whole finality object. A key of `block_hash` alone would be cheaper, but it would return a proof with an
unchecked, possibly forged certificate to a caller who passes it on to a contract.

## HTTP/2

2,000 concurrent `submit_and_wait` calls to one validator, alternately:

| | Client's file descriptors | Client CPU, ms | Wall time, ms |
|---|---|---|---|
| HTTP/1.1 | 2,012 | 275, 265, 302 | 882, 513, 874 |
| HTTP/2, prior knowledge | 13 | 108, 124, 156 | 660, 802, 658 |

Wall time depends on the position within the slot, and shows no difference. The option is off by default because an HTTP/1.1
proxy in front of a validator rejects the preface, and cleartext has no negotiation.

## The outcome search

The window has up to 251 blocks. Verifying each one's certificate would take two requests and a pairing check a block. Instead,
the client bisects for the first header past the expiry, and walks down by parent hash in batches of up to 16 blocks. A whole window
of nearly empty blocks took 27, 42 and 45 ms, with 3 signature verifications. `pending` searches the blocks so far too, which
costs more than trusting a 404, but an endpoint that hides a proof can then not delay the answer.

## The EVM

EthereumJS was chosen over revm without a comparison of the two: solc comes from npm anyway, and one package then serves the
client, the contract and the bridge. Its precompiles use noble, while the signatures come from blst, so the check is independent.
An invalid point makes a precompile consume all the gas that it was given, so the contract caps the gas of the pairing call.

A precompile that runs out of gas fails exactly as one that is given an invalid point, so the contract reported too little gas as
`InvalidSignature`, `InvalidGroupKey` or `PrecompileFailed`. Requiring the whole cap of 500,000 before the call would break callers
that pass the 142,000 that a proof needs. Instead, a failure counts only if the gas left afterwards shows that the cap applied. That
costs 654 gas a call.

## A frozen endpoint

A healthy payment takes up to 0.95 s, and one through a frozen validator should take 1.5 s. So the client must decide after 0.5 s, while a healthy request is
still unanswered. A shorter hedge delay would duplicate most payments, and all of them when the chain is slow. An early acknowledgement would change the API, and miss
a freeze after it. Neither was built.

Instead a request that is unanswered after 0.3 s causes a status request. If that is late, the client asks 4 other endpoints, then 12, then 36, and moves when one has answered
in half the time. Requests share the probes, and the first attempt keeps running. The cost is up to two probes for a lone payment, and at most ten a second for a busy endpoint.

10 validators with Zaredo's delays on a busy machine, with the first endpoint stopped before the payment. Rust is `tiercert submit`, its start included.

| Client | Payments | Submission to proof, ms |
|---|---|---|
| Rust at 109c206 | 5 | 2,363 to 3,209 |
| Rust | 9 | 808 to 1,232 |
| TypeScript | 8 | 1,044 to 1,409 |

With the stop due 30 to 510 ms into the payment, the slowest of 17 took 899 ms, against over 2,000 ms before. `f-silent.toml` with 46 validators had a slowest round
of 1,251 ms and no failed transaction, in one run.

## Replay in TypeScript

Process CPU time in ms, on a busy machine, with 96 blocks at level full. "Before" has one run, and "after" two.

| | Before | After |
|---|---|---|
| `follow`, for each block, 8 validators | 58 | 42, 46 |
| The same, 1,000 validators | 74 | 34, 34 |
| Decoding 1,000 vote keys | 2,995 | 1,431, 1,452 |

Eight blocks share one final exponentiation and the Miller loops of the fixed keys. Key sums come from prefix sums, which this input favours, since every validator signs.
Vote keys get no subgroup check, as in Rust. The changes were not timed apart. `followHeaders` takes 1 to 1.6 ms a block, before and after.
