# 8 MiB of small batches took 1.6 GB

**Found by** an independent test, by a model. 1,000 connections each sent 8 KB with 4,095 invalid entries.

**Cause.** Each entry of 2 bytes became an error of about 400, and only the body counted against `max_request_bytes`.

**Fix.** A submission counts at least 64 bytes for each entry, before a JSON entry is decoded. The texts of its errors count too while it waits, or are omitted. The peak is now 92 MiB. Counting the true 300 bytes would have let only five full batches wait.

**Cost.** At most 23 batches of 4,096 small transactions wait at once. The real memory is up to six times the limit, as the manual now says.

**Test.** `waiting_batches_count_by_their_entries_and_not_only_by_their_bytes` in `crates/api/tests/server/outcomes.rs`.
