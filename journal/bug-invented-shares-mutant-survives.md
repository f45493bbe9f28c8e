# The mutant `invented-shares` survived

**Found by** a run of `check-mutants.sh`.

**Cause.** The flood sent its shares as direct ones. Those are dropped until their block has a preliminary certificate, so none reached the check that the mutant removes.

**Fix.** The flood sends each share on the regular route too. Seed 72 then finds the mutant, with `crates/sim/check-mutants.sh invented-shares`. The product did not change, and nothing else was tried.
