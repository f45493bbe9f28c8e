# A slow reader lost large results, and unread ones kept others from theirs

**Found by** an independent test, by a model: a client that read 3 MB of results at 150 KB a second was cut off after 10 s. Reading then showed that four such clients filled the 12 MiB for results, queries, snapshot chunks and ceremonies, so all others got 429.

**Cause.** Each such response was one chunk, to which `io_timeout_ms` applied as a whole. It held a part of one budget, first come, first served.

**Fix.** It is sent in copies of 16 KiB. A response that does not fit ends those of a client that holds more, or one of at least twice its size. One of up to 16 KiB needs no budget.

| Rejected on paper | Why |
|---|---|
| Load it again, as the replication stream does | A query's answer cannot be repeated |
| End the oldest response | Five equal requests on a slow link would end each other for ever |
| Count it only in `max_connection_bytes` | That closes the largest connection, which is a proxy's |

**Test.** `unread_responses_give_way_to_a_client_with_less_and_to_a_smaller_response`.

**Cost.** One more copy of each byte. A response counts as at most half of the limit, so two larger ones can be in memory, where it was one. Clients that each hold as much as a new one asks for still cause 429.
