# A report skipped a run behind a symbolic link

**Found by** an independent test of open suspicions about the harness, by a model.

**Symptom.** The verdict was yes over a directory with a link to a run whose chain had halted.

**Cause.** The search did not follow links. Neither did the search for histories.

**Fix.** Both use one search, which follows links, ignores a link to an ancestor, and refuses a dangling one.

**Test.** `run_behind_a_symbolic_link_counts_and_a_dangling_link_is_refused`.

**Cost and alternatives.** Any dangling link below a searched directory is an error, since it may have named a run.
