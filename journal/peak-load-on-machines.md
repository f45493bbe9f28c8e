# The peak load and the doubling on real machines

**Questions,** left by [the first runs](first-doubling-on-machines.md). One machine of 32 cores cannot run 1,000 validators at 25,000 transactions a second, nor a ceremony of 500.

1. Where does a host's CPU time go at 25,000 transactions a second, and which role saturates first? Do the fixes that follow carry that load?
2. Which rounds of the doubling are slow, and why? How long do the calibrated width and a `dkg` of 1,000 take?
3. Do five regions carry the peak through the loss of one?

The smallest cluster that answers them is the published one: 24 machines of 8 cores, with MTU 1,500, cubic and 0.1% loss. It is given back between the series.
