# One protocol instance for each epoch

## The problem

The validator set was fixed by the genesis. Of 114 protocol files, 54 read the own index, shard or region, and 44 read n or t.

## Options

Passing the epoch through all of those files would make every bitmap name its set. It was not built. A supervisor instead starts a new
`Validator` for each epoch, so the parts still see one fixed set. Its price is a list of what must outlive an instance, which is
`continue_in` in `validator/handover.rs`.

## Decisions

| Question | Choice | Reason |
|---|---|---|
| How does `Block` recognize metadata 5 without knowing n? | An 8-byte prefix | Versions 1 and 2 are known only by a length that depends on n. They start with a counter, whose first byte can be 5 |
| Where is the ceremony's data? | At the end of the body, after a header that no transaction can have | Metadata accompanies every stripe. The body is already striped, stored and fetched, and each walk over the transactions stops at that header |
| What does a close vote name? | The closing block's view, and the last block | The certificate then makes the last block final for a validator that holds no closing block |
| Who answers a peer in an ended epoch? | A server without keys, which returns the last block's certificates to any message | The ordinary catch-up does the rest, also across several epochs |
| When may an instance skip the survey? | If a final block of an earlier epoch covers a nonce of the process | The bound that a survey gives on a block's age is not used, since it can precede the start of the process |

A prepared child of the root counts as evidence that the root is recent. A closing block must not: t old validators that lag can prepare
one while the new set finalizes blocks. This was found by reading, and has no test of its own.

[A later review](handover-review.md) checked these rules, and added a model.

## Measured

In the simulator, with delays of 20, 80 and 150 ms, one seed, and every index changed:

| Validators | Slowest round | Missed slots | Refusals |
|---|---|---|---|
| 4 to 8 | 338 ms | 0 | 0 |
| 20 to 40 | 324 ms | 0 | 0 |
| 60 to 120 | 386 ms | 0 | 0 |

These runs precede the commit gate. They charge no time for CPU work or connections, the ceremony is a dealer, and a joiner gets its history in one step.

## What failed

- The overlay kept a table of four kinds of certificates, so the first close vote panicked.
- 6 of the first 100 random seeds made no progress, all from gaps in the simulated joiner: a leaver did not follow into a later epoch that
  listed it again (4), and a joiner's log was not confirmed before the change (2).

## Open

- A joiner starts with new timing samples and a small block size.

## The gap on real processes

From 20 to 40 validators under load, 91 of 100 streams ended at the handover, and 18 submissions were refused. The first guess was cold connections and
timing samples. The logs showed two other causes:

| Cause | Fix |
|---|---|
| The start of an epoch woke no replication stream. A joiner got it with the next publication, 250 ms later, or with the heartbeat after 1 s | It wakes them |
| A joiner began as a validator that had shown no recent block, and a leaver as such a follower | Each role starts with the readiness of the previous one |

Joiners now also listen from their start, both sets connect to up to 40 members of the next one during the ceremony, and a validator that stays keeps its samples.
The gain of each of these was not measured separately. With all of them, the same run ended no stream, refused nothing and missed no slot. Both runs had a saturated host.

The connections also serve as a condition: a node attests for the new set only after it has reached enough of that. Before, joiners behind a firewall attested over HTTP, and the chain halted.
