# The limits on real machines

**Questions.** One machine cannot run 1,000 validators under load, or give them hosts that the hypervisor starves.

1. Which promise does `five-regions/region-loss.toml` break, and what does the chain wait for there, when f of 2,000 validators pause, and in an overload?
2. Does a ceremony yield to finality in a doubling to 1,500 validators?
3. Do the fault scenarios meet their limits at full size?
4. What does a wallet wait in `individual` mode, in turns with 68e0e4c2?

The smallest cluster that answers them is the published one: 24 machines of 8 cores, with MTU 1,500, cubic and 0.1% loss. No machine is replaced.
