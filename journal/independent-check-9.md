# Ninth independent check

Models that had written none of the code tested 0.6.0 before its release, and then each group of fixes, on real processes. They shared one machine of 32 cores at load averages of up to 490, so their timings are weak.
Each find repeated, and passed with its trigger left out. None forked the chain or lost a saved block.

## Testers

| Part | Commit | Tried without a find | Finds |
|---|---|---|---|
| Core, clients and the operator's tools | f101a71b | Their records were lost | 11, each with its own entry |
| Core | b483c7e1 | 14 runs with 4 to 10 validators and 4.5 million transactions, under a checker that verifies no signatures | 4 ways to reorder a client. [Three are fixed](bug-follower-reorders-after-upstream-restart.md), and [one is open](bug-entry-restart-reorders-client.md) |
| Clients | b483c7e1 | 137 kills and pauses over about 110 epochs, with 2,372 payouts of the bridge. 66,000 lookups | 4: [a dealer's forgery](bug-compact-genesis-defeats-every-handover.md), [a submission that never reached a healthy endpoint](bug-submission-alternates-between-refusing-endpoints.md), and two incomplete fixes |
| The operator's tools | b483c7e1 | A rolling upgrade, 28 runs of `dkg`, and about 200 random procedures | 5: [`dkg` left an operator behind](bug-dkg-misjudges-who-has-the-result.md), and four in [a child's confinement](bug-signal-interrupts-childs-chmod.md), of which three are partly open |
| Those fixes | 3129b70f | 132 restarts of upstreams, and 72 combinations of refusing endpoints | 3: [a slower second-level follower](bug-rejected-transfers-starve-second-level-follower.md), which is partly fixed, and two that are open, in `dkg` and behind a load balancer |
| The fixes of pruning, `drain` and the catch-up | 58e34ef7 | Lost logs and checkpoints, joiners of 0.5.0, and a restore | 2: false 429s from a fix, which are fixed, and [a slow catch-up](bug-lost-answers-slow-catch-up.md), which is open |
| The answer to those 429s | 8907b37d | 28 restarts of upstreams under load | 2: [a late answer reordered a leaver's client](bug-follower-reorders-after-upstream-restart.md), and a leaver's false 429s, which are open |

Every tester found something. The fix of that late answer passes the tester's script in 20 of 20 trials, and had no tester of its own.

Not tried: real systemd, dealers that cheat, a real browser for the last change of `submitBatch`, and the upgrade of nodes that root owns.
One earlier run reported a gap in a client's order, and its record was lost. The 14 later runs did not repeat it, and any of the four reorderings could explain it. One refresh of a set of 102 with both releases did not finish, and that is untraced too.

## The record against every promise

`history/run` ran twice at full length on 1f561203, the release's code, with pruning. Each passed all 35 checks. The first also detected all 47 mutations of its self-test.

| Validators | Seed | Block interval | Requests | Transactions | Epochs | Highest `earliest_height` |
|---|---|---|---|---|---|---|
| 7 | 911 | 250 ms | 331,194 | 170,352 | 16 | 1,887 of 2,797 |
| 100 | 912 | 1,000 ms | 1,078,933 | 168,377 | 10 | 528 of 762 |

Two shorter runs with 100 validators came before, on 3129b70f. In the first, the rules of a partition exceeded the limit of a command line, which ended the recorder. The second passed.
These checks found none of the four reorderings above.
