# Faulty forwarders and proposers delayed inclusion

**Found by** the simulator's campaign, with seed 41054576 at commit 2725319. With blocks every 2 s, a transaction missed more than two blocks of correct proposers.

**Cause of the seed.** It was first blamed on a withholding forwarder, but its trace shows none. Every slot began with a faulty proposer, which got the
offers and sent an invalid block. The view was skipped within milliseconds, and the correct proposer after it sealed in the same slot. Forwarders repeated
their offers only on the skip proof, too late for that block, and so to the next faulty proposer.

**Fix.** A forwarder repeats its offers when it votes to skip.

**A second cause.** Withholding forwarders did miss the bound too, in 16 of 48 seeds with 13 validators, and in 7 with the default interval. An entry validator waited
for two intervals and 600 ms, and then tried a second forwarder before it forwarded itself.

**Fix.** It waits for at most one interval and 1.1 s. In a set of fewer than 100 validators its second forwarder is itself. Neither interval misses in 48 seeds.

**What remains.** From 100 validators on, two withholding forwarders in a row cost two timeouts, which missed the bound in 1 of 12 seeds. That bound assumes
at most one retry. An earlier direct attempt would let a few faulty proposers in a row make every validator connect to every proposer.

**Tests.** `proposer_after_a_rejected_block_gets_the_transactions` and `withholding_forwarders_do_not_delay_inclusion_with_blocks_every_2_s`.

**Cost.** With long intervals, one faulty proposer that omits a transaction can make it travel twice.
