# A TypeScript stream never left an endpoint that kept it behind

Found by an independent test of the clients, by a model. A bridge started 30 s behind, its endpoint replayed at the chain's own rate, and
a saved transfer stayed unpaid.

**Cause.** The stream counted only the lag that it gathered on its connection.

**Fix.** While a stream is behind the schedule, the client adds up its waits, less the time that it gains on the schedule. Beyond the allowed
lag it asks three other endpoints for their latest height, and moves to one that proves to be ahead. The limit doubles with each such
move, up to 16 times, since the client's own link may be the cause. Leaving whenever another endpoint is ahead would leave every honest replay.

The first version credited half of the chain time delivered. On paper that missed a caller that itself takes half of each interval.

**Test.** "a stream that stays behind is left with a proof", and its counterpart, in `clients/typescript/test/failover.test.ts`.

**Cost.** Three requests every few seconds while a stream is late, or while the client's clock is over 2 s ahead.
