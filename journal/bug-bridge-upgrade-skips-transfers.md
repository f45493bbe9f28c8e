# The upgraded bridge kept the transfers unpaid that 0.3.0 had skipped

Found by an independent test of the client fixes, by a model. With `0x` in `chain_id`, a new sender's transfer was skipped by a bridge of
0.3.0, and stayed unpaid after that was upgraded too. So did those of an earlier run with another key or spelling.

**Cause.** The bridge trusted a checkpoint that does not say for which key and spelling its blocks were read.

**Fix.** With such a checkpoint it first verifies that the chain is the same, and then reads it again from height 1. The nonces make that safe.

**Test.** The last step of `clients/typescript/test/live/bridge.test.ts`.

**Cost.** One replay of the chain at the upgrade, during which new transfers wait. A transfer that was paid outside `releases.jsonl` is paid again.
