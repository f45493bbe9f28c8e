# One read error made a start overwrite the intact log

**Found by** an independent test from public bug reports, by a model. The first read of `active.log` failed once with `EIO` on every validator.
Each started at height 0 and replaced the file.

**Cause.** A start took a read error for damage, and recorded its conclusion durably. Besides the header, that held for a page with frame
headers (the log was lost) and for the tip (it was lowered). More than f such conclusions halt the chain for good, even if no byte is erased.

**Fix.** A start that gets a read error in a segment that it needs fails with status 1 and records nothing. A running validator still counts
the height as damaged, which is held in memory and destroys nothing.

The body of a block that is not final is an exception. At first it failed the start too, and an independent review by a model objected that the
remedy then costs the votes. The start goes on without it, and the checkpoint keeps its location for the next one.

**Rejected.** Repeating the read only moves the limit to a longer outage. Telling a bad sector from an outage by reading other pages fails
when those are cached. Undoing a recorded loss later would mean merging two vote logs.

**Tests.** `transient_error_in_any_read_of_a_start_loses_nothing` fails each read of a start in turn. The test of a permanently unreadable
page accepts a refusal only for `active.log` and the segment of the tip, with unchanged files.

**Cost.** A permanent error in those pages, as Btrfs and ZFS report for a wrong checksum, needs an operator to move the file away.
