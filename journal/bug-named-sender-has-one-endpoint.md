# On several machines, a named sender could not fail over

**Found by** `ordinary/own-validator-frozen` on 24 machines: 11 to 14 of the wallet's 293 transactions timed out. On one machine none did.

**Cause.** A named sender has a loopback address of its own, which reaches only its host. The harness spaced its endpoints over the whole region, and then dropped those of other hosts. With eight hosts in a region, that left the frozen validator alone.

**Fix.** The endpoints are spaced over the reachable validators.

**Test.** `sender_that_reaches_only_one_host_has_several_endpoints`.
