# A paused first archive cost 2 s for each block of a lost ceremony

**Found by** an independent test, by a model: 29 of 244 blocks in 60 s, without store votes meanwhile.

**Cause.** Each block's request started at the first source, and waited for the hedge.

**Fix.** It starts at the source that supplied the previous file. The blocks still take one round trip each.

**Test.** `a_frozen_endpoint_delays_only_the_first_request`.
