# Preparation, `genesis`, `bench report` and the TypeScript replay

**Problem.** These had figures only from a busy machine, and an earlier attempt at the preparation in `bench run` had gained nothing.

## Changes to the preparation

| Change | What it removes at 1,000 validators |
|---|---|
| One `syncfs` for more than 64 local validators, before any starts. Smaller sets sync each file, since `syncfs` waits for other programs' writes. `init` is unchanged | About 11,000 syncs |
| `development.first_peer_ip` gives an emulated validator its peers' addresses | 1,000 copies of the genesis |
| The dealer evaluates blocks of 16 coefficients by forward differences, with the same shares as before | 15 of 16 multiplications, apart from each thread's set-up |
| The calibration takes its 1,500 samples on one thread for each 8 cores | Three quarters of its duration on 32 cores, and nothing on 8 |

## A quiet machine

32 cores of an AMD EPYC, ext4, share width 6, three alternating runs, in seconds. "After" has the first three changes, which were not timed apart.
A preparation lasts from the command's start until it logs the start of its validators.

| | 109c206 | After |
|---|---|---|
| Preparing 10 validators, which is mostly the calibration | 0.37 to 0.39 | 1.93 to 2.40 |
| Preparing 1,000 | 1.66 to 1.78 | 2.49 to 3.03 |
| The same with emulated packets | 2.15 to 2.97 | 2.59 to 3.02 |
| One of 24 hosts for 4,000, on 8 cores | 3.09 to 3.19 | 3.71 to 4.47 |
| `genesis` for 10 | 0.03 to 0.04 | 0.03 to 0.04 |
| `genesis` for 4,000 | 5.13 to 6.12 | 0.81 to 0.89 |
| The same on 2 cores | 13.9 to 14.2 | 4.76 to 5.18 |
| `bench report` of 6 runs | 0.01 | 0.01 |
| The same of 2,000 copies with different seeds | 11.9 to 12.5 | 0.81 to 0.82 |
| TypeScript `follow` of 96 blocks, 8 validators | 4.85 to 5.11 | 2.33 to 2.39 |
| The same with 1,000, the decoding of keys included | 10.6 to 12.0 | 2.99 to 3.08 |

**I had blamed the disk, and the preparation was slower than at 109c206.** Less the first row, 1,000 validators went from 1.3 s to 0.6 s, and emulated
ones from 2.6 s to 0.6 s. But the calibration had meanwhile grown to 2 s. Hence the fourth change.

## A busy machine

All four changes against d2fdaca's preparation, alternately, at a load average of 40. These figures are only for steering. The fourth change has none from a quiet machine.

| | Before | After |
|---|---|---|
| `calibrate` | 2.0 to 3.5 | 0.66 to 0.78 |
| One of 3 hosts for 1,000 | 3.7 to 4.2 | 1.4 to 2.7 |
| One of 24 hosts for 4,000, on 8 cores | 6.3 to 7.0 | 4.1 to 6.0 |

In four runs each, a point cost 0.89 to 0.94 ms with one thread, and 0.86 to 0.93 ms with four. So the threads did not narrow the share.
Each host still derives all 24,000 share keys of 4,000 validators and verifies every proof of possession.

## The `install` step of CI

It took 435 to 518 s: two builds in sequence that shared no output, each followed by 70 s of checks on about one core. The two now run concurrently, and the
emulated `calibrate` beside the emulated validator. Run alone on the busy machine, the step took 200 s. `scale` now precedes `report`, whose npm
packages under `crates/` made Cargo link the release binary again, for 24 s.
