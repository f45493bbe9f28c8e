# Latency under faults

Real runs use `scenarios/faults/*.toml` with 300 transactions a second, 20 subscribers and share width 2. Each is a single
run on a 32-core machine with a load average of 15 to 250 from other work. Simulator figures are the slowest round in ms,
as the range over 6 seeds (12 for silent validators), with delays of 20, 80 and 150 ms.

## A shard without a working combiner

**Problem.** `combiners.toml` missed its 1,500 ms: 2,142 ms at 31 validators and 1,571 ms at 100. Its three targets include both
combiners of one shard. The simulator's test drew one target for each role, so it never saw that. Each prepare vote, commit
vote and share of that shard waited for its own 400 ms hedge, and its full certificates came only by pulls. A combiner that lies
or withholds still votes, so it kept its role, and every round paid again. All share hedges of a shard went to its first and then
its second combiner, the very ones that had failed.

| Three combiners that are paused / lie / withhold | 31 validators | 100 validators |
|---|---|---|
| Before | 3,028 / 2,133 / 2,414 | 2,408 / 2,186 / 2,097 |
| Votes stay on the standby path, standby combiners subscribe, suspects come last, share hedges are spread | 1,204 / 1,058 / 1,328 | 2,182 / 1,226 / 2,172 |
| A new subscriber gets the latest certificates; pulls leave the own shard (15 seeds) | 1,304 / 688 / 1,058 | 832 / 513 / 518 |

These are the worst seeds. The changes within a row were not measured separately. The first row failed at 100 validators because
the quorum forms without that shard: its hedges arrived after the tally had closed, and got no answer. Real runs now give 937 ms at
31 validators, and 528 and 1,174 ms at 100. The standby path ends with the first certificate from a regular combiner, so it
costs nothing without faults (202 ms before and after).

The new test then hit two paused proposers in a row, followed by a proposal through paused relays: 1,822 ms. Relays from the signers
of the skip proof gave 1,549 ms. Waiting 350 instead of 450 ms for a proposer that did not sign that proof met the limit. Three
failed proposers in a row still exceed it.

## f validators fall silent

**Problem.** A paused or cut-off validator closes no connection, and keeps its roles for about seven views. With exactly t left,
every vote and share must find a live path, and one validator that misses the proposal votes to skip and blocks the commit.

| Change, each on top of the last | 31 validators | 100 validators |
|---|---|---|
| Before (6 seeds) | 4,187 to 15,983 | 6,906 to 17,594 |
| All of the section above (6 seeds) | 2,785 to 4,324 | 2,632 to 7,637 |
| Odd hedges go to signers of the latest certificate, and to two mergers | 1,815 to 6,333 | 2,016 to 8,493 |
| Not kept: forget the activity from before a skip that needed a hedge | 1,815 to 7,820 | 2,016 to 8,698 |
| A latency above the hedge interval stretches it by at most 25% on an idle host | 1,678 to 6,545 | 2,009 to 5,475 |
| Prefer signers for every role after a skip that needed a hedge | 1,348 to 3,946 | 2,009 to 5,462 |
| Prefer them whenever skips and hedges coincide, also for pulls | 1,348 to 2,988 | 1,893 to 5,460 |

**Wrong guesses.** Stale roles looked like the main cause, but shortening their memory gained nothing. The larger one was a feedback
loop: a certificate that needed a hedge counted as a slow network, which stretched the next hedge. A hedged skip proof was too narrow
a trigger on real processes (8.6 s at 31 validators), because the standby path lets the skip through without one. Any hedge as the
trigger was as good as the chosen rule, but would reroute a busy cluster that has no fault.

`silent-f.toml` had 11 timeouts at 100 validators before the last three changes, on a saturated host. After them, at 60% CPU, its
slowest round is 4.2 s, and 6.1 s at 31 validators. The last missed slots are at 5.0 and 3.5 s, so the limit of 5 s has no margin.

## Four validators

A region of one or two validators has two mergers. When one died, the other held all t shares, which it may not merge alone, so each
height waited for a hedge. Now the other regions' mergers offer their shares too: 1,397 ms became 1,132 ms in the worst seed. The rest
is the missed slot of the dead proposer. Four mergers for each region were rejected by argument: every merge would cross regions.

`max_share_fraction` was 1.00 because it added up one process's merges for the coordinators of three regions, which build different
certificates, and the check of its own share. No merge request ever held t shares. It now counts one certificate, without that
check, and is 0.67.

## Readiness

- A validator that hears its peers but cannot send formed one more proof by itself, and served for 3.3 s. Skip proofs and its own
  proofs no longer get the allowance for overload, and the timeout went from 2.4 to 2.2 s. The slowest refusal is now 2.4 s.
- `ready` was whatever the protocol thread had last set, so it survived a pause or a hung disk. It now carries its expiry time.
- A validator that heard proofs but could not pull stayed ready at a frozen height. It now compares views as well as heights.
- A retry got `expired` after 3 s without finality, although a pending block held the transaction. It now gets `timeout`.

**Still missed on an overloaded host.** With a load average of 300 to 540 from other work, `one-way-partition.toml` at 100 validators
had 8 validators serving up to 3.8 s after the cut, and `exactly-t.toml` had 14 timeouts. Both passed at about 80% CPU. The allowance
for overload in `quorum_watch.rs` is the presumed cause of the first; without it, slow views would cause refusals.
