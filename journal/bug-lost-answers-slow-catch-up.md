# After lost answers, a catch-up fetched one block in 20 to 60 s

**Found by** the simulator: seed 150000028 at f101a71b. A restarted validator stayed at height 17 for over 75 s after the faults, while four peers answered each request in 2 ms. 0.5.0 has the same code.

**Cause.** Peers had acknowledged its first requests, and their blocks were lost. Two mistakes then raised the estimated time of a block, from which every deadline follows, to its cap.

- The answer to a repeated request reopened the abandoned one, and was timed from the start of that. So each sample contained the last timeout.
- A request that becomes overdue adds a sample of a third of its time. That extended the deadline of another interrupted answer, whose timeout extended the first one again. The two doubled each other without any block arriving.

**Fix.** A block that may answer either of two requests adds no sample, as in Karn's algorithm. An overdue request becomes current again only after a sample from a block. Neither half suffices:

| Worst time to catch up, in seconds | Before | Only the first | Only the second | Both |
|---|---|---|---|---|
| `lost_answers_do_not_slow_the_catch_up`: no block arrives for up to 4 s | 136 | 128 | 136 | 8.8 |
| `interrupted_answers_do_not_slow_the_catch_up`: the first answers end after one block | 104 | 62 | 79 | 4.7 |
| Seed 150000028 | Fails | Fails | Fails | Passes |
| Seed 150003259, whose requests follow each other after 0.5, 1.7, 5.3 and 26 s | Fails | Not run | Not run | Passes |

The first half was the first guess. An earlier test lost answers for 8 to 40 s among four validators, and passed throughout. The tests of catch-ups on slow links keep their limits.

**Still open on real processes.** An independent test, by a model, gave a validator 16 MB to fetch over TCP at 1.2 MB/s, and reset its connections every 3 s for 13 s. It was ready after 32 to 86 s, and once not within 100 s.
Without resets that takes 16 s, and before this fix and with 0.5.0 it took 80 to 82 s. From reading, a reset does not end an acknowledged request, so each lost answer waits for its whole deadline. That was not tried.
