# A withheld commit vote completed a fork after a restart

**Found by** an independent test of restores, by a model. The second of two restored validators saw the original certificate in time, and
withheld its conflicting commit vote. A restart sent that vote, and `tiercert verify` accepted two blocks at one height.

It needs two bugs, and each has its cause, fix and tests in its own entry: [the restores](bug-sequential-restores-fork.md) and
[the withheld vote](bug-k2-withheld-vote-is-sent.md).
