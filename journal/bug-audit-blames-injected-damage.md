# `bench audit` reported injected damage as a broken P4

Found by an independent test of the harness and monitoring, by a model. With blocks of 2.5 s, 1,000 transactions a second and `damage_disk` at 355 s of 360, the check said "signed height 147 as saved, but its disk ended at height 42".

**Cause.** The fault damages 100 blocks. At long intervals the oldest are not among those that a start reads, and the run ended before the scrub reached them. Only the audit of `bench run` allowed for that.

**Fix.** The fault lists its heights beside the data directory. Every audit passes over damage at exactly those, unless the validator knew of it. That replaces the exemption of the whole disk in `bench run`.

At first such a disk also counted among the f+1 holders, as a review of the checks, by a model, found. It no longer does.

**Tests.** `audit_excuses_only_injected_damage` and `disk_with_injected_damage_is_no_holder_although_its_vote_is_excused`.

**Cost.** The audit cannot tell such damage from one at the same heights that the validator found, and then forgot without a repair.
