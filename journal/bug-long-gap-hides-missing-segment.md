# A long gap hid a missing segment from the start

**Found by** a review of the fix for missing segments, by a model, and confirmed on files, not on processes.

**Symptom.** A start knew only 16,384 of 18,216 missing heights. Without a usable `scrub.progress`, and behind an earlier gap that had been repaired, it knew none of over 2,000.
Store votes are cast while no damage is known, and the scrub found the rest only at 64 MiB in 2 s.

**Cause.** The start read the blocks of each gap within the limit of one step. Only `scrub.progress`, which is never synced, kept repaired gaps from using that up.

**Fix.** The start takes the absent heights from the index, with no limit and without reading blocks. It does so while any segment is missing, for heights that a rebuild did not find, and whenever
`scrub.progress` is unusable, which it now logs. No release has written an earlier layout of that file.

**Tests.** `whole_of_a_long_gap_is_known_at_the_start` and `long_repaired_gap_hides_no_later_gap_from_a_start_without_progress` in `crates/storage/tests/log/scrub.rs`.

**Cost.** A start without `scrub.progress`, such as the first after an upgrade, reads the whole index: 1 GB for a year of blocks. The wrong checksums that a lost file had listed are
found again only by a read or the scrub.
