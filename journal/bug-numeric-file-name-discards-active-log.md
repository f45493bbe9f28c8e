# A file named NUMBER.log made a start overwrite the intact log

**Found by** an independent test of storage, by a model. With `20270108.log` in every data directory, a restart erased all saved blocks of
the active segment and halted the chain.

**Cause.** Any number followed by `.log` counted as a sealed segment, unread. A higher number marks `active.log` as an old copy, and the new
segment was then renamed over it.

**Fix.** A sealed segment needs its exact name and a valid header with that number (`sealed.rs`). Requiring ten digits alone was not enough,
since a Unix time has ten. Every rename of a segment first moves an existing target to `NAME.quarantine-N`. So does the cleanup of
`next.tmp`, unless that is empty. The remaining destructive operations of the crate are the replacement of the index, which is derived,
and the cut of a torn tail.

**Tests.** `crates/storage/tests/log/foreign_files.rs`.

**Cost.** An old `active.log` is not recognized as old if all newer sealed segments have lost their headers too. It then is an old disk
like any other. Operators delete quarantined files themselves.
