# A faulty source with an open batch delays a transaction beyond the simulator's bound

**Found by** the simulator: seed 160002807. An accepted transaction was in no block after 3.6 s, where the check allows 2 s and two more blocks of correct proposers. **Open.**

**Cause.** The region's source was a Byzantine key that ran in two processes, with different sequences. It acknowledged the transaction, and its batches reached no block.
Three entry validators saw no open batch in its lane, and left it after 1.6 s. The fourth held an open batch that was marked as limited.
For such a lane it waits for four final blocks and about 4.5 s, since a correct source under overload looks the same. That is the [documented time](../docs/lanes.md#faulty-sources), and it exceeds the check's bound.

**Not fixed.** A shorter wait would make entry validators leave correct sources in every overload, and resend their backlogs. It was not tried. The check keeps its bound.

**Test.** `faulty_source_with_an_open_limited_batch_does_not_delay_inclusion` runs the seed, and is expected to fail. Scripted floods with twins, or with sources that claim a limit, did not show it in 72 runs of 7 and 13 validators.
