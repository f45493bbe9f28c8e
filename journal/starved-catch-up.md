# The catch-up of a host that pauses

**Problem.** A host whose cores pause stayed seconds behind while it had idle time. Its waits for stored blocks, missing blocks and stripes followed 16 times the lateness of its timers, up to 2.5 s each, while the chain
added a block every 0.5 s. See [repetition-budget.md](repetition-budget.md).

**Decision.**

- No wait for data that is known to exist exceeds a quarter of the view timeout (`repair_waits.rs`). That timeout includes the pacemaker's slack, so on a saturated cluster these waits still grow.
- A peer that lacks a requested height answers with `StoredHeights`, which ends the request at once. Release 0.5.0 knows that message.
- The eight relays of a host do not pause their stripes, unless their link is slow or they lack more than 16 s of blocks.

The pulls of certificates keep their timers. Every validator sends those in a late view, so they are hedges, and not repairs.

## Why the members did not return to the stripes

Each member of a lagging host paused and resumed its stripes alone. A member near the root of the host's tree resumed first, but its stripes come through the host's relays, which were still paused. So it missed the
next blocks, fetched them, and stayed 3 to 5 heights behind, with a third of the cores busy.

Simulated: 80 validators on 4 hosts at 1.6 MB/s. One host is 4.5 times slower, pauses for half of the time, and stalls for 6 s. The figure is the time for which its mean validator is not ready after the stall, in 3 seeds.
Each row has the bounded waits and the refusal.

| Further change | Median and worst, s | |
|---|---|---|
| None | 8.3, 11.3 | |
| **The host's relays keep their stripes** (with the next row) | **5.2, 5.7** | Kept |
| A lagging validator repairs batches | 8.2, 14.3 | The first guess, and wrong: it does not know of most batches that it lacks |
| Four children in the host's tree instead of two | 9.0, 9.8 | The depth is not the cause |
| No fetch of a height whose stripes have begun to arrive | 11.3, 12.2 | Worse: those stripes are incomplete |
| All of these, no grace within a catch-up, and proposals kept for three views | 4.9, 5.2 | Not worth the rules |

Pausing the stripes from a lag of 4 heights instead of 10 was meant to save the CPU time of receiving blocks twice. On a host that needs two thirds of its cores, it took 7 s instead of 3 to be ready after a stall of 3 s (one seed).

## On real processes

Copies of the two scripts with one pause instead of up to three, once each, with a development build on a machine with a load average of 400.

| Script | Before | Now | Limit |
|---|---|---|---|
| The starved host is ready, 20 to 50 s after its pause | 0 to 23% | 62%, and 85% without the pause | 60% |
| The longest halt when the quorum needs it | 10 to 22 s | 4.4 s | 6 s |

That host caught up within about 6 s, and later still fell up to 5 heights behind at times. The simulator does not show that, and it is not traced.
`quorum_that_needs_a_starved_host_waits_only_for_its_catch_up` went from 13.4 to 7.4 s at the median. The host has its blocks after about 3 s, and the rest is the failover, which waits for the hedges.

**Cost.** The relays of a host that is 5 to 16 s behind receive the live blocks beside the stored ones, so those enter the host twice.
