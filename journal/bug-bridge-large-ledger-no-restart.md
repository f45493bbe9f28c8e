# The bridge could not restart with 512 MiB of payouts

Found by an independent test of open leads, by a model. The restart failed with "Cannot create a string longer than 0x1fffffe8 characters".

**Cause.** The start read `releases.jsonl` into one string. The `Set` of nonces would have ended next, at 2^24 elements.

**Fix.** The start reads 1 MiB at a time, and the nonces are in typed arrays, outside the JavaScript heap. Ranges were rejected because
nonces need not be consecutive, and an index on disk because it would be a second record that a failed write can damage.

**Tests.** "the bridge restarts with more payouts than one string holds" and "the set of nonces grows beyond 2^24" in
`clients/typescript/test/bridge.test.ts`.

**Cost.** None. Memory still grows, by 8 to 16 bytes for each payout, and each start reads the whole file.
