# A heavy reader truncated every response of a light client on a slow link

**Found by** an independent test, by a model, on real processes. It was a regression of [another fix](bug-one-address-holds-all-connections.md).

**Symptom.** Beside one address that read three results of 6 MB, 6 of 6 responses of 1 MB at 200 KB/s were truncated.

**Cause.** A slow reader gave way to any response, whatever either client held.

**Fix.** Slow readers give way only while they together hold more than half of what the requester would hold, the largest first. The one that has read the most stays exempt, and does not count.

| Rejected, on paper | Why |
|---|---|
| Give way to a client that holds nothing yet | Two heavy addresses still end the light one |
| Compare one slow client with the requester | Many addresses with 1 MB each block a result of 6 MB |

**Cost.** The exempt reader and slow ones with up to 3 MiB can together keep a response of 6 MiB waiting.

**Test.** `slow_readers_of_small_responses_give_way_only_if_they_hold_much_together`.
