# A leaver erased the keys of the joiner that replaced it

**Found by** an independent test, by a model. An operator renamed the key directory of its running validator, and set the joiner up at the original path. The leaver erased the joiner's vote key, and kept its own.

**Cause.** The erasure went by the configured paths, whatever they held by then.

**Fix.** A node keeps a descriptor of each key's directory entry, and erases the entry wherever it is now. It erases a configured path only if that holds its own key, or if it is unreadable and the entry is nowhere else.

**Test.** `erasure_follows_a_renamed_directory_and_spares_the_keys_that_now_have_its_path`.

**Cost.** Two descriptors. Without `/proc`, a renamed key is not found.
