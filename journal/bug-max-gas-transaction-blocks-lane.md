# One transaction with a block's gas blocked its lane

**Found by** an independent test, by a model.

**Symptom.** It became final after 32 s, and ten transactions behind it expired on an idle chain. Likewise, two lanes of the largest payloads starved a third in blocks of 128 KiB.

**Cause.** Among feeds with an equal share the earliest expiry went first, which the sender chooses. Whatever no longer fitted ended its feed.

**Fix.** Feeds take turns to go first: [feed-turns.md](feed-turns.md).

**Test.** `transaction_with_the_gas_of_a_block_and_a_late_expiry_blocks_no_lane` and `largest_payloads_do_not_starve_the_small_ones_of_another_lane` in `crates/sim/tests/simulator/selection.rs`. Without the fix, the first waits 10.5 s, and small transactions of the second miss all blocks.

**Cost.** The transactions of other lanes wait for that one block.
