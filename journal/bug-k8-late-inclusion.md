# A withholding forwarder delays inclusion when blocks are 2 s apart

**Open.** Found by the simulator's campaign, with seed 41054576 at commit 2725319. A transaction missed more than two blocks of correct proposers.

**Cause.** The bound allows 2 s for a retry. With blocks every 2 s, an entry validator leaves a withholding forwarder only after 4.5 s.

**Test.** A seed does not survive changes of the protocol, so `withholding_forwarders_do_not_delay_inclusion_with_blocks_every_2_s` scripts the
case, and is expected to fail. The bound was missed in 4 of 12 seeds with 13 validators, and in 8 of 12 with 31. If the same f validators
forward, it is missed in none.
