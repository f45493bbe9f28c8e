# Full blocks stalled a catch-up

**Found by** an independent test of the core protocol, by a model.

**Symptom.** With blocks of `max_block_bytes`, a validator that was behind stopped gaining heights over datagrams.

**Causes.**

- The receiver admitted single fragments, at 2 KiB each. Four blocks of 8 MiB that arrived at the same pace filled its limit with none complete.
  The senders took the refusals for congestion. After 30 s the receiver dropped fragments that it had acknowledged, so those blocks never arrived.
- A path held only one full block. The next one went over TCP if its request arrived before the last was known as delivered, and could take a minute there.

**Fix.** A batch's first fragment reserves the memory for all, at its real cost, and only an idle batch expires. A refusal is no congestion, and after 3 s it moves
the block to TCP. Stored blocks have their own limit on a path, which holds two full ones.

**Tried in vain.** The [faster growth of the rate](bug-delay-step-starves-catch-up.md) does not help the case below: 60 and 88 s against 66 and 84 s.

**Tests.** `concurrent_stored_blocks_of_the_largest_size_all_arrive`, `two_full_stored_blocks_and_a_live_one_share_a_path`, `a_refused_stored_block_goes_over_tcp`, and two in `reassembly.rs`.
Only these show the stall. The finder's script was lost, and 14 new runs with large blocks on real processes all caught up without the fix, with pauses of up to 14 s.

**Cost.** A path's unacknowledged batches may take twice the memory, within the same total. A block that moved to TCP keeps its reservation until it arrives, or for 30 s or more.

The pauses that remained came from [repeated requests](bug-hedges-delay-full-blocks.md).
