# The results filled the key directory's disk on all validators

**Found by** an independent test, by a model. With the documented setup, `/etc/tiercert/results` grew by 6.5 GB a day at 1,000 transfers a second. Equal root partitions filled together, and every validator refused submissions.

**Cause.** `state_dir` and `results_dir` were relative to `config.toml`, whatever `--data-dir` said.

**Fix.** With a `--data-dir` other than the default, `init` and `dkg` write both as paths in that directory. A written configuration keeps its meaning. `init` for a lost one keeps both beside the keys if either is there.

| Option | Why not |
|---|---|
| A sibling of the data directory | That directory is usually the mount point, so its sibling is on the root file system. The installed units do not permit it either |
| Only `results_dir` in the data directory | An empty data directory beside an intact application [lost the results](application-limits.md) |

With both in the data directory, its loss takes the state too, and the replay yields the results again. An application that keeps its state elsewhere stays intact, and the node then [fetches the results](lost-results.md).

**Cost.** Fetched results lack `log` and `events`. A lost data directory now costs a child application its replay, or a snapshot.

**Test.** `application_grows_on_the_data_disk_unless_it_has_used_the_key_directory`.
