# One slow or limited endpoint made `sync-state` miss every snapshot

**Found by** two independent tests, by a model: `slow-endpoint-defeats-sync-state` and `rate-limit-defeats-sync-state`. The command stayed with an endpoint that took 25 s for a chunk until all listed snapshots were deleted.
Behind a proxy with a rate limit, one 429 cost each snapshot.

**Cause.** The snapshots were listed once, a chunk could take 40 s, and no request was repeated.

**Fix.** There are three rounds, each with a new list. A chunk may take 3 s in the first, 12 s in the second, and as long as it progresses in the third. An endpoint that fails is left for the rest of its round.
A refused request is repeated for up to 20 s.

**Rejected on paper.** Taking single chunks from another endpoint: the application's rejection of the snapshot would then name no source.

**Test.** `no_single_endpoint_keeps_the_application_from_a_snapshot_or_leaves_it_a_part_of_one`.

**Cost.** A change of the endpoint starts at chunk 0. On a link that needs over 12 s for a chunk, each endpoint first wastes 15 s.
