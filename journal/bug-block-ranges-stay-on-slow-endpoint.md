# A reader of ranges never left a slow endpoint

**Found by** an independent test, by a model.

**Symptom.** A reader that started 10 s behind, at an endpoint with two thirds of the chain's rate, fell behind without bound.

**Cause.** Only single blocks recorded their duration and raced another endpoint.

**Fix.** Each client has one `download` function for blocks, ranges and results. A range's duration counts against the intervals of its blocks.

**Cost.** A race downloads one range twice, after 8 to 64 slow ones.

**Test.** `ranges_leave_an_endpoint_that_is_slower_than_the_chain`, and its counterpart in `downloads.test.ts`.
