# A wallet's wait on real machines

**Questions.** One machine of 32 cores cannot run 1,000 validators above about 1,000 transactions a second.

1. Where does a transaction's time go at 3,000 and at 25,000 a second, and which state are the lanes in?
2. What do the changes to the lanes, the merge and the CPU time gain there, in turns with 68e0e4c2?
3. Do starved hosts catch up at the peak, and does the chain carry it through the loss of a region?

The smallest cluster that answers them is the published one: 24 machines of 8 cores, with MTU 1,500, cubic and 0.1% loss. No machine is replaced.
