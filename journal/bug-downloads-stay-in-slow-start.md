# Clients that read every block fell behind distant endpoints

**Found by** an independent test of the clients, by a model, with 1,000 transactions a second, cubic and no loss. A body of 270 KB takes about five round trips
in TCP slow start, to which Linux returns a connection that was idle. Four causes kept the clients there, or at a slow endpoint:

| Cause | Fix |
|---|---|
| Both clients left an endpoint after one download that exceeded the block interval. The next connection was cold too | Each change tolerates two more intervals of total excess, up to eight |
| Node.js frees a connection one turn of the event loop late, so consecutive downloads alternated between two | A download ends after that turn |
| Rust cancelled each batch of an outcome search after 2 s, which closed its connections | A timeout doubles the next one, up to 8 s |
| The TypeScript search measured no download, and never left a slow endpoint | The searches of both clients measure all of theirs |

| Real processes. The later figures are from one run on a loaded machine | Before | After |
|---|---|---|
| Blocks behind after 40 s, `watch` and bridge: four endpoints 80 ms away | 32 to 41 | 0 and 0 |
| Four endpoints 150 ms away | 56 and 60 | 2 and 1 |
| The bridge, with one endpoint 150 ms away | 18 to 53 | 1 |
| A Rust search of 60 blocks at twice the load, 150 ms away | 68 to 75 s | 18 s |
| A TypeScript search whose first endpoint has 2 Mbit/s | 84 s | 2 s |

**Tried in vain.** A search that kept the endpoint with the least time for each block. A first single block then lost against any batch of ten, even of a slower endpoint.

**A regression.** A search then left a working endpoint for a frozen one, and waited out a batch's timeout there, as another independent test by a model showed.
A new endpoint now first serves a single block, which has a probe. Rust also leaves an endpoint that refuses a part of a batch.

**A second regression,** from a further independent test by a model. After one refusal in each batch, Rust left a fast endpoint for a slow one: 7 to 21 s for 93 blocks, instead of 1 to 2 s.
It now stays if at most half of the batch is refused, and their number times the batch's duration is within the probe delay. Those blocks then fail over only at their second refusal.
The first condition alone was rejected on paper: eight serial requests of 300 ms would follow each batch. Test: `a_fast_endpoint_is_left_only_if_it_refuses_most_of_a_batch`.

**A reader that is far behind.** One that was 85 blocks behind stayed at an endpoint that took 440 ms for each body, and was 78 behind after 30 s. Half an interval as the limit was rejected on paper:
every endpoint 150 ms away takes 304 ms, so the changes would never end.
After eight such downloads, the next block is now requested from two endpoints, and the faster one stays. The new connection is cold, so it wins only if its endpoint is clearly faster,
and a lost race costs at most one more body. The test "a reader that is far behind leaves an endpoint that barely exceeds the chain's rate" covers it with mock endpoints.

**Tests.** `a_frozen_endpoint_gets_no_batch_after_a_slow_one_is_left`, `an_endpoint_that_fails_in_a_batch_is_left`, `downloads_stay_at_an_endpoint_whose_connection_is_slow_only_at_first` and `a_batch_gets_more_time_after_a_timeout`. In `clients/typescript/test/outcome.test.ts`,
"the search leaves an endpoint that sends blocks slowly" and those after it.

**Cost.** After four changes, a client falls eight intervals behind before it leaves a slow endpoint.
