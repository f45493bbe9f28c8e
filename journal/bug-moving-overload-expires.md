# Accepted transactions expired when an overload moved to other validators (open)

**Found by** an independent test of the operator's tools, by a model. At 20 Mbit/s, 1,000 clients overloaded one validator, and then others overloaded the rest
with a shorter lifetime. 114 to 312 transactions expired, and none with 2725319.

**Cause.** The [second bound](bug-light-client-refused.md) admitted half of the lifetime, at a rate that was measured while the validator had whole blocks.

**Tried.** With 1/n of that bound, transactions expired in 1 of 4 seeds instead of all 4, and at most 72 instead of 145. The tests of light clients and large transactions
still passed, but with more seeds a light client was refused in 4 of 6, so the change is not applied.
Without any measured bound, the same 72 expired in the same seed, the only one of 12, so they have another cause, which was not traced. Light clients and large transactions were then refused again.

**Test.** `overload_that_moves_to_other_validators_lets_no_transaction_expire` in `crates/sim/tests/simulator/admission.rs`.
