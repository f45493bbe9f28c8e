# 0.5.0 against 0.4.0 on real machines

**Questions.** One machine of 32 cores cannot run 1,000 validators at 25,000 transactions a second, or 1,500 at 10,000, and its one disk distorts the ordinary load.

1. How does each case of the peak load compare with dab586e, when the versions alternate on the same machines?
2. Where does a round's time go at full size? See [where-the-time-goes](where-the-time-goes.md).
3. What are the published figures of 0.5.0?

The smallest cluster that answers them is the published one: 24 machines of 8 cores, with MTU 1,500, cubic and 0.1% loss.
