# A review of the handover, and its model

## The problem

The handover had been checked only by 100 random seeds. A model read it against its rules, and the exhaustive searches were extended to it.

## Defects

**Survey answers named no epoch.** A validator of both sets signs with one vote key. A faulty gatherer could put the nonce of a lost log that is still in the old
epoch into a survey of the new one, and so confirm it. The model forks with that (`answers-of-other-epoch`). No seed could find it, because the simulator deals
new vote keys for each epoch. Proposal signatures had the same gap: the first views of an epoch repeat the numbers of the closing views, so a correct proposer could be
shown to equivocate. Evidence and routed messages now name their epoch too.

**Close votes broke P5.** Of five validators, three reach each other, and the last block's proposer can only send. A Byzantine validator that hears only that proposer
builds a closing block, and signs both votes for it without any prepare proof. Close votes now need the closing block's confirmation, as commit votes need their block's.

They do not need the [commit gate](bug-k4-final-without-quorum.md), which keeps votes from a Byzantine validator that can only receive. Let the last block be proposed in the outage,
and take the correct close voter z that the fewest validators reach. Each correct preparer of the closing block has heard t preparers of the last block, which include a correct close
voter, so z reaches that preparer. A Byzantine validator that gets z's vote is reached by z too. So all t signers of z's prepare proof and z reach each other.

**The entry dropped a saved certificate,** in 1 of 600 further seeds. One sync can complete both that record and the last block. Its delivery counted as no effect of
`advance`, so the supervisor replaced the instance before the driver had taken it. The validator was then ready while its clients saw an old saved height.

## The skipped survey

A process votes at once if a final block of an earlier epoch covers one of its nonces. That block is no later than the last block, and every earlier process had ended before it was
built, so none has voted in the new epoch. The simulator's checker exempts a process that started before the last block was first logged, which is implied by the nonce and
precedes the block's finality. The model permits more: any process that started before a last block was final. One that started later forks the chain (`nonce-after-last-block`).

## Searches

`tiercert-sim model handover`, without a violation. The default is 3 stayers, 2 old views and 1 new view.

| Arguments | States |
|---|---|
| `--byzantine` | 14,895 |
| `--byzantine --stayers 0` | 30,135 |
| `--byzantine --restarts 1` | 131,580 |
| `--stayers 4 --views 1 --disk-faults 2` | 301,790 |
| `--byzantine --stayers 1 --views 4 --block-view 1 --disk-faults 1` | 1,100,422 |
| The same with `--block-view 4` | 607,618 |
| `--byzantine --forced --new-views 0` | 42,964 |
| `--byzantine --forced --views 1 --disk-faults 1` | 502,252 |
| `--stayers 4 --forced --views 1 --new-views 0 --disk-faults 2` | 506,989 |

`model conformance --handover` compares the real voter in 244,354 states, with last and closing blocks, reports and entries.

`--deadlock` also checks in each state that the correct validators alone can end the epoch and finalize a block of the next. It holds in the first four searches, and fails
without closing blocks. With `--byzantine --deadlock`, 4 to 7 validators have 316,543 states, and with `--views 1`, 7 to 4 have 3,179 and 5 to 6 have 15,610.

Not searched: progress after a report, P4, three epochs, and answers that arrive at different times. The approvals of one statement are one step.
A prepared closing block is no evidence of a recent root, and that rule has no test.
