# What the published report contains, and how it is made

## The problem

The report of 0.3.0 agreed with its runs, and still misled. It left out every section without runs, so a reader could not tell that the three
failures were missing. Nine of its 14 runs had a host with over 10% steal time, and none was marked. Its runs came from commands that were typed by hand.

## The plan must fit 90 minutes on 24 machines

Three runs of five minutes, at two sizes and in two modes, take 64 minutes. Each further point needs 150 s for the 300 rounds of a p99.

| Option | Result |
|---|---|
| All runs in sequence | Over 105 minutes |
| Runs of 60 s at the other sizes | They have too few rounds, so no line reaches them |
| The nine runs with up to 100 validators at once | Chosen: 86 minutes by estimate. They have 480 validators in all, and the page says that they shared the machines |

So the curve has no point at 250 or 750. The repeats are the last parts, so a publication that is cut short still has every section.

- The backlog is a `serial` run of `zaredo.toml`. It thereby extends the serial curve, and its cure is a run that the curve needs anyway.
- Bad shares run at 0 and 2%. At 10%, `naive_retry` with 96 validators on a saturated machine had full certificates 18.7 s late. That mode is judged
  for halts, so a baseline could have decided the verdict.
- The doubling runs at share width 1, and the page says so. At width 6 its dealings have 339 MB, and the goal for the change is 8 minutes. That run is the optional part `wide-doubling`.
- The run with 250 ms blocks has 240 rounds. With 300 it would count as evidence, and replace the curve as setup 1 if hosts of the long runs were saturated.

## Marks, and what counts

Steal time above 10% marks a run, and does not disqualify it: the 0.3.0 runs with 7, 14 and 6% had a p99 of 384, 385 and 375 ms. Saturation still disqualifies a
result in both directions. A saturated host can only lengthen a round, so a met target would be valid evidence, but that rule was left as it was
rather than relaxed just before a publication.

## Charts

One chart of all modes put four lines within 15 pixels, because the target of 1,000 ms set the axis. A logarithmic axis for `serial` makes that worse.
Each mode now has its own chart, whose axis starts below the least value and has the target only if a p99 is near it.

## The manual

It had 41,400 words. Most tuning values were already documented at their constants, so the pages had been second copies that went out of date.
They now explain each mechanism once, and keep the values that a user sets or relies on. The check's exemptions moved to `crates/bench/src/check/mod.rs`.

## What the rehearsal and the first results changed

Every part but the repeats in `individual` mode ran with `--rehearsal` on six local hosts, on a saturated machine. No run failed.

| Finding | Change |
|---|---|
| By reading: the final report would refuse the history of a failed run above 256 MiB, and nothing could be copied before the end | A larger limit, and the results are copied after each step |
| The column "Contention" left the page, since no synthetic run was saturated beside its steal time | It wraps, and the browser test has such a run |
| The real page said yes above three runs at the peak load that had missed their limits, and did not name its own load | Its first screen names both |
| The nine concurrent small runs had up to 42% steal time, and a higher p99 than 1,000 validators | None. The curve's left end overstates the p99, and the manual says so |

## Following the manual

These were done by hand, once each, with development builds of 0.5.0. No test repeats the last two.

| Check | Result |
|---|---|
| The README's commands on a fresh clone, and `bench sweep` installed elsewhere | They work. `double.sh` rebuilt for five minutes after `cargo run`, because it selected its binary with other features. That is fixed |
| `dkg`, a joiner, two archives, pruning, `sync-state`, `drain` and the bridge | They work. The first change listed every validator's encryption key, and `devnet` did not name an application that failed to start. Both are fixed |
| All tests but the simulator's and the doctests, on two cores with a raised priority on a busy machine | All passed, without a change. The process tests took about 30 minutes in all |
| Devnets of 0.1.0, 0.2.0 and 0.3.0, resumed with 0.5.0 | Each kept its proofs, changed its epoch, pruned its heights, and proved its first payment through an archive. No segment was due for deletion yet |
| tower-abci 0.19.1's `kvstore_38`, and a Python store that checks the order of calls | With 10 SIGKILLs of a node and 10 of its application at random times, 30 of 30 results were proved, and no node diverged or reported a violation |

## The second publication: one commit in under an hour

The page on performance had become a diary of six commits, which is now [in the journal](figures-of-0.5.0.md). The machines were available for 50 minutes, once.

- **Each point of the curve is one run of 300 rounds,** the least that a verdict needs, in place of three runs of five minutes. So its p99 is the fourth slowest round, and the three runs of 0.5.0 show what that hides: 424, 465 and 520 ms.
  The run with 250 ms blocks and that of 1,500 validators in five regions are gone, and runs at 3,000 and 10,000 transactions a second are new.
- **Each run is a sweep of its own.** A sweep ends when a host loses its connection, and its later runs were then lost too.
- **Groups of machines run different parts,** and `--merge` joins them. It refuses two results for one sweep, so nobody picks the better one.
  A curve needs like machines, so the backlog moved to the part that has its cure.
- **The page lists a transaction's latency at each load.** It had that only for the setup of the answer, and in separate sentences from 10,000 a second on.

### The doubling at share width 6

It took 395 s with 0.5.0, of which 359 were dealings. A ceremony now [yields](bug-ceremony-ruins-finality.md), down to a quarter of its rate, which gives at most 1,480 s if the blocks keep their interval. The one run at width 1 suggests 800 to 900 s.
An unfinished change leaves availability unverified, and so the verdict inconclusive. Each of the 24 machines has 26 GB for 42 validators.

| Option | Result |
|---|---|
| 540 s at 1,000 transactions a second, as before | 22 GB a host. It ends only if the ceremony hardly yields |
| 1,560 s at 1,000 a second | 34 GB, by the harness's formula. It needs 32 or more machines |
| Pruning | A node keeps the blocks of a change in progress |
| End the run soon after the change | All hosts, the schedule and the checks take the length from the scenario. Not built |
| 1,560 s at 250 a second | Chosen: the harness asks for 20.8 GB. The page states that load beside the result |

The limits stay: 480 s for the change, and a p99 of 500 ms. If the change ends early, the quiet rounds after it flatter the p99 of the whole run, so the page and the manual give that of the change itself.
All parts in sequence take 56 minutes, so the doubling needs machines of its own.

**The question for the machines:** what are the figures of the release at full size? One machine cannot run 1,000 validators with real links, or at the peak. Three groups of the published 24 run the parts side by side, and each is given back when it ends.
