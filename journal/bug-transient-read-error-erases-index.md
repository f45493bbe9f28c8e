# A transient read error erased the index

**Found by** an independent test of storage, by a model. All four disks failed every read for 14 s. Afterwards no validator served the old blocks or cast a store vote,
also after a restart. Only deleting `heights.index` helped.

**Cause.** After a read error, the next change of segment replaces the index with a copy of its readable pages. It assumed that peers would repair the heights of the others.

**Fix.** The validator keeps the replaced file open, and each step of the scrub retries its pages, until one fails. They fill only empty entries. The file `heights.incomplete`
exists until all are read or repaired, and makes a start rebuild the missing entries.

**A regression.** At first that start rebuilt the whole index, and a rebuild failed on any read error. So a bad sector whose blocks were repaired long ago prevented every start,
as another independent test by a model showed. A rebuild now omits such a segment and keeps `heights.incomplete`, unless that would lose the tip.
The first such guard tested the last sealed height, even with the tip in `active.log`. A third test showed that a bad sector in the newest sealed segment then still prevented the start.

| Rejected on paper | Why |
|---|---|
| Never replacing the index | A write into a permanently corrupt page fails, which would stop the validator |
| Rebuilding it at the change of segment | The segments are unreadable too, and a rebuild would hold up the votes |

**Tests.** `index_entries_that_a_transient_error_dropped_return_without_peers`, `unreadable_old_segment_does_not_prevent_a_start_with_an_incomplete_index`
and `unreadable_newest_segment_prevents_an_index_rebuild_only_if_it_has_the_tip`.

**Cost.** A start before the end of the repair reads the frame headers of the whole history.
