# A leaver stayed ready by the bound of the previous epoch

**Found by** an independent test, by a model. A change lowered `max_delay_ms` from 5,000 to 150. The paused leaver was `ready` for 34 s, and answered 404 for a saved transaction.

**Cause.** Each role inherited a bare deadline, which rested on the old parameters. A joiner kept its own across later epochs too.

**Fix.** The deadline moves with the lifetime from which it was computed, and each use subtracts the difference to the present one.

**Cost.** After such a change, a leaver or joiner may refuse clients until a block covers its first new nonce.

**Test.** `inherited_readiness_ends_by_the_bound_of_the_present_epoch` in `crates/protocol/src/follower/mod.rs`.
