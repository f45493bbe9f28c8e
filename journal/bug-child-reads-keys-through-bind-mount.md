# A child application read the keys through the source of a bind mount

**Found by** an independent test, by a model, on real processes.

**Symptom.** With the node's directories mounted from a data disk, the child opened the keys, `control.token` and the vote log below that disk's own mount point.

**Cause.** The confinement found other paths of a file only through symbolic links.

**Fix.** It reads the mount table, and protects each path at which a protected file or a part of a protected directory appears.

**Test.** `aliases_cover_sources_and_targets_of_bind_mounts_of_a_parent_and_of_a_part`. Only the tester's script mounts, which needs privileges.
