# TypeScript's proved query timed out on a chain with a long block interval

**Found by** an independent test, by a model: 8 of 20 calls failed at an interval of 10 s.

**Cause.** The query waits for the next block, but had the timeout of a request with retries, which covers a quarter of the interval.

**Fix.** It gets the whole extra time of finality, as in Rust.

**Test.** "a proved query waits for a whole block interval".
