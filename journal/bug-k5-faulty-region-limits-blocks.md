# A faulty region can limit all blocks (open)

**Found by** a review of the project's documented limits, by a model. Faulty validators that dominate one region hold all blocks at 134 KiB, a tenth of the peak load.

**Cause.** Since 3f40d5c, proposers follow a region that reports slow links, also if no quorum needs it.

**Tried, and undone.** 2778f52 removed the reports. A faulty region then caused no refusal, against 1,848. But a correct slow region fell behind by the whole load.
An independent test of that change, by a model, limited one of four validators to 10 Mbit/s, and then killed another. Finality halted for 55 s after 15 s of load, and for over 150 s
after 60 s. A halt without any faulty validator is worse than a lower throughput with them.

**Tried second: refuting a report by its sender's votes.** A validator that signs prepare proofs receives the blocks in time, so proposers could ignore its report. This was not built, but
emulated in the workload of the test below, by omitting the false reports of each signer of the last 8 views. Two seeds gave the same figures:

| The faulty region | Reports that count, of 60 | Refused transactions |
|---|---|---|
| Votes, without the rule | 60 | 7,413 |
| Votes, with the rule | 4 | 1,455 |
| Withholds its prepare votes, with the rule | 60 | 7,425 |

The 4 reports precede the first proof that the emulation saw, so the real rule might pass the test. But withholding costs a faulty region nothing, so it is no fix.

**Why no rule of the proposers removes both.** Take a region of at most f validators, and a load L above 10 Mbit/s.

1. In one run the region is correct, and its links carry 10 Mbit/s.
2. In another it is faulty, has fast links, and runs the correct program behind its own limiter of 10 Mbit/s.

All other validators get the same messages at the same times, so they propose the same blocks. If those carry L, the region of the first run lacks (L - 10 Mbit/s) x T after
a time T, however well it catches up. When f others then crash, every quorum needs it, and a voter needs the earlier blocks. So the halt grows with T. If the blocks do not
carry L, the faulty region of the second run has limited the chain.

| Option | Why not |
|---|---|
| Follow a region only while the quorum margin without it is 0 | With 16 validators in four regions that margin is 1, and the loss of another region needs the slow one all the same. And f faulty validators make it 0 by staying silent |
| Follow only a region that is seen to fall behind | It would pass the test below, whose region lies and keeps up. The region of the second run does fall behind |
| A higher floor than 134 KiB | That is about what a region of 10 Mbit/s follows. Each floor leaves the slower regions behind |
| Let a validator vote without the earlier blocks | Only this escapes the argument. It changes the voting rules and the log, and was not built |

**Why such a halt is three times as long as the link requires.** Simulated, 26 MB took 66 s on a link of 10 Mbit/s. Live blocks that overflow the link cut the rate for stored blocks
to its minimum, from which it grows by a fifth for each sample. Requests then become overdue and are answered twice, and a peer with a late answer gets no request for seconds.
None of this was changed, since it does not bound the halt.

**Tests,** in `crates/sim/tests/simulator/slow_links.rs`. `finality_survives_the_loss_of_a_region_only_if_proposers_follow_a_slow_one` has the first run, with and without the reports.
`false_reports_of_a_whole_region_do_not_limit_the_load` is an expected failure.
