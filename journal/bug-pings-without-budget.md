# Pings and calls had no budget, and a response counted without its nonce

**Found by** an independent review of the code, by a model, and then shown in the simulator. One peer drew 4,000 answers a second. Responses with an invented nonce caused 24 survey requests in place of 2.

**Cause.** No account paid for `ClockRequest`, or for a survey's call to a single validator. A `ClockResponse` was compared with the bound on the cluster's time before its nonce was checked, so
any peer could refute that bound while the pings went unanswered.

**Fix.** The accounts of requests and of surveys pay. A response that is not awaited is dropped first.

**Tests.** `answers_to_pings_and_calls_cost_at_most_a_tenth_of_a_core` and `clock_response_with_an_unknown_nonce_causes_no_survey` in `crates/sim/tests/simulator/survey_floods.rs`.

**Cost.** A peer beyond its share of requests gets no reading of this validator's clock, and asks another.
