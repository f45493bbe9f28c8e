# A child application can end its node through `prlimit`

**Found by** an independent test, by a model, on real processes. **It is open.**

**Symptom.** The child sets its parent's `RLIMIT_FSIZE` to 0, and the node dies at its next write. It takes a hostile application, and reveals no secret.

**Cause.** Landlock does not cover that call, which needs only equal user ids.

**Not built.** A seccomp filter could refuse it. It would leave `chmod`, the scheduler's calls, a full disk, and a socket under the name of one of the node's files, which the same tester showed. Each of those also stops the node. Only a separate user ends that kind, which `confine = false` or a supervisor allows.

**Test.** `child_cannot_change_the_resource_limits_of_its_node` is expected to fail.
