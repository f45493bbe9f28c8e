# Merging in every region against one global signer set

**Problem.** Lagrange coefficients depend on the whole signer set. Either every region gets every share and picks its own set, or
one coordinator picks a set and the shares stay at home. `parameters.global_merge` builds the second.

12 machines of 8 cores, 500 validators, 1,000 transactions a second, one run of 40 or 60 rounds each, at `41b96b4`:

| | Zaredo: full p50 / p99 | `combiners.toml`: full p50 / p99 | Cross-region bytes a block | Combine CPU a block |
|---|---|---|---|---|
| In every region | 346 / 358 ms | 328 / 444 ms | 1.35 MB | 193 ms |
| Global | 509 / 570 ms | 446 / 563 ms | 0.80 MB | 226 ms |

**Choice.** Every region. It gains 212 ms at p99 for 0.55 MB a block.

**Wrong guess.** I expected the global merge to save two thirds of the merging. It used more CPU in the Zaredo run, and about the same
in the other. The likely cause, not confirmed, is that its wide-area round trip outlasts the standby coordinator's delay, so two
coordinators merge every height.
