# What a client trusts: the genesis and later epochs

## The genesis

**Problem.** An independent test, by a model, changed `block_interval_ms` in a wallet's genesis. Every certificate still verified, the outcome search read
the wrong blocks, and both clients answered `never_included` for a final payment. The chain id covers the schedule, but only `node` checked it.

| Option | Result |
|---|---|
| Require the complete genesis | Breaks every wallet that has only the documented fields, although its proofs of inclusion are sound |
| Search a wider window | No width covers an arbitrary error |
| Check where the inputs are present, and otherwise prove no absence | Chosen. `pending` is withheld too, since it also claims that blocks lack the transaction |

The compact genesis replaces each validator's keys by their digest. That digest hashes the vote key together with the share keys, and existing chain ids must stay,
so it cannot authenticate the vote key. Three rules keep level full sound even if the vote keys of a compact genesis are forged:

- An absence rests on full certificates, whatever level was requested.
- A regular handover needs the full certificate as well as the preliminary one.
- A forced handover may replace the group key only after the chain id or a regular handover has covered the vote keys. Requiring the old full certificate
  there would not do: any real block can serve as the last one.

## Epochs

**Who downloads.** Every waiting request meets a new epoch at the same moment. These options were compared on paper:

| Option | Defect |
|---|---|
| Each request downloads | Thousands of copies of 200 KB, at 1,000 validators |
| One lock for the client | A faulty endpoint claims an epoch, stays silent, and stalls the requests at all others |
| One lock for each endpoint | A Rust follower that is not polled keeps the lock |
| One shared future for each endpoint | Chosen. Any waiter drives it |

**Offline proofs.** `submit --json` includes every handover, so its output still verifies against the genesis alone. On each line of `watch` that would cost 200 KB
for each past epoch, so only the first line of an epoch has them. Falling back to the group key for an unknown epoch was rejected: whoever knows the group secret
could then avoid the check of the vote keys by naming any later epoch.

**Open.** A new client verifies every handover since the genesis, and keeps each epoch's encoded keys: 96 bytes for each validator in Rust.
Only the keys of eight epochs stay decoded.
