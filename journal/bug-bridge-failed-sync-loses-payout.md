# After a failed sync, the bridge counted a payout that was not on the disk

Found by an independent test of open leads, by a model. A thin volume was full during one `fdatasync`. The next start counted the line as
paid. After a remount its first 54 bytes were zeros, and the bridge could not start.

**Cause.** Linux marks pages clean after a failed writeback. The start read the line from the page cache, and its sync wrote nothing.

**Fix.** A failed write or sync removes its line. That does not cover a kill in between, so each start also writes the last line again
before it syncs. No earlier line can be unsynced. The checkpoint records the synced length: a last line with zeros beyond it is a torn
write, and any other damage or a shorter file is refused.

**Tests.** "a failed sync is no payout", "a start writes the last payout again before it syncs" and "only an unsynced last line may have
zeros" in `clients/typescript/test/bridge.test.ts`.

**Cost.** One more field in `checkpoint.json`.
