# One client's old transactions denied the lookups of others

**Found by** an independent test, by a model. While one connection resent a batch of 4,096 old transactions, 12 of 24 lookups of another client got 429.

**Cause.** Each entry queued its own search, in one queue for all clients.

**Fix.** A batch [shares its searches](bug-batch-continues-after-overloaded.md), and each client has at most one search in the queue. Now 41 of 41 lookups succeed.

**Cost.** None measured.

**Test.** `search_of_one_client_passes_the_queued_searches_of_another` in `crates/api/tests/work.rs`.
