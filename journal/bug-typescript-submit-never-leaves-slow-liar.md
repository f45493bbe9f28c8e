# One slow liar made TypeScript's `submit` fail

**Found by** an independent test, by a model.

**Symptom.** An endpoint chained four answers of 3.9 s each to one submission. `submit` threw after 16 s, and three correct endpoints had received nothing.

**Cause.** Submissions had no hedge, and no attempt started after the time for retries, not even an endpoint's first.

**Fix.** A second endpoint gets the submission once a correct one would have answered, and each endpoint gets its first attempt in any case.

**Cost.** Without a timeout, a call to many slow endpoints can take longer before it fails.

**Test.** "a submission leaves an endpoint that chains slow requests to its answer" in `downloads.test.ts`.
