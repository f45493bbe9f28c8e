# Invalid shares cost a quarter of a core

**Found by** an independent test of the core protocol, by a model. At share width 64 in `individual` mode, one validator's forged shares took 21 to 26% of a checker's core.

**Cause.** Every invalid input was priced at 500 us, but the check of such a share takes 90 ms.

**Fix.** An account of its own prices a share by its width and the mode, and drops only shares. Charging the real price to the account of invalid input was rejected on paper: two bad shares at width 6
would silence that validator's votes too.

**Cost.** A validator that has sent many invalid shares has its valid ones dropped for some seconds.

**Test.** `invalid_wide_shares_of_one_validator_cost_at_most_a_tenth_of_a_core` in `crates/sim/tests/simulator/work_budget.rs`.
