# A failed system call was taken for an answer

**Found by** an independent test, by a model. One ENOMEM from the query of the Btrfs subvolume read as "not on Btrfs". The origin then differed from the header's, and the start recorded a copy for good.

A search for discarded errors found more of that kind. Each now fails its operation, unless the error is an answer, such as ENOENT or ENOTTY.

| Failed call | It was taken for | Possible result |
|---|---|---|
| The inode's generation number | A file system without one | A copy passes for the original |
| `stat` of `active.log` after a sync | The file is still there | A vote leaves that is in no file |
| `stat` of the floor file | A small file | A key that `floor_file` names by mistake is overwritten |
| Opening `scrub.progress` | No known damage | Store votes with a damaged block |
| `stat` of an ancestor of the data directory | Another file system | A restored directory is not synced |
| The length of a segment, or its header for a lack of descriptors | Not truncated | The start misses a truncation. A failed query of the length now has the start read the blocks |
| `stat` of the installed share in `init` | A first initialization | A first log for a validator that has voted |

**Tests.** `transient_errors.rs` covers the first, second and fourth row, two of them with a seccomp filter. The others have no test.

**Cost.** A validator stops if `stat` fails after a sync, as it does if the sync fails. A security policy that denies the Btrfs query prevents the start.
