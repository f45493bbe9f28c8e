# A leaver with read-only keys could not start after the erasure that its log demanded

**Found by** an independent test, by a model. It exited with `cannot read vote.key`, and had erased none of the shares in its data directory.

**Cause.** The record that tells an erased key from a missing one is written first, beside the key. Its failure ended the erasure.

**Fix.** If that write fails, the record goes to the data directory. Its name has the transport key, so a copy of that directory excuses no other node's missing key. If both writes fail, all but the vote key is erased, and the next start tries again.

**Test.** `erasure_is_recorded_in_the_data_directory_if_the_key_directory_refuses_that`.
