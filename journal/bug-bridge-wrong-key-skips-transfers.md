# One run with another key made the bridge skip transfers

Found by an independent test of open leads, by a model. After a run of 5 s with another `PUBLIC_KEY`, nonces 2 and 3 were never paid.

**Cause.** The checkpoint did not record the key for which its blocks had been read.

**Fix.** It records the key and the chain id, and the bridge refuses others. Reading again from height 1 without asking was rejected:
it would pay a test custodian's transfers, and use up their nonces. For a checkpoint of 0.3.0, see `bug-bridge-upgrade-skips-transfers.md`.

**Test.** "a state directory of release 0.3.0 opens, and then belongs to one chain and key" in `clients/typescript/test/bridge.test.ts`.

**Cost.** A change of the key takes the deletion of `checkpoint.json`, and a replay.
