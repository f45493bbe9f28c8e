# Under the shipped unit, no leaver erased its keys

**Found by** an independent test, by a model. With the unit's `ReadOnlyPaths=` applied, a leaver kept `vote.key` and `share.key`.

**Cause.** The unit made both files read-only mount points, and the erasure stopped at the first failure.

**Fix.** The unit leaves both writable. The erasure tries every file, and a later start repeats it.

**Tests.** `the_unit_lets_a_leaver_erase_its_keys`, `erasure_covers_leftover_copies_and_goes_on_after_a_failure`, and a restart in `replaced_validators_lose_no_transaction_follow_the_chain_and_erase_their_keys`. None runs systemd.

**Cost.** A compromised node can now destroy these two files, which it could already read. Operators must install the new unit.
