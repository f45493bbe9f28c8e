# `devnet` could not start an application in a deep directory

**Found by** an independent test, by a model, with the script `devnet-socket-path-too-long`. Every validator exited, since its socket's path exceeded 107 bytes.

**Cause.** `devnet` passed each configuration by its absolute path.

**Fix.** It passes a path below the working directory as a relative one. A long `--dir` still fails, with that message.

**Test.** `devnet_runs_the_ledger_without_a_genesis_in_a_deep_directory`.

**A regression.** An independent test, by a model, found that relative paths broke a command that changes its directory. They are now used only where the socket's absolute path is too long: `devnet_runs_an_application_that_changes_its_directory`.
