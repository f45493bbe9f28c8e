# A child application could end its node through `prlimit`, `chmod` or a socket

**Found by** an independent test, by a model, on real processes.

**Symptom.** The child set its parent's `RLIMIT_FSIZE` to 0, and the node died at its next write. A `chmod` of the data directory, or a socket named `data/archive`, stopped it too. It takes a hostile application, and reveals no secret.

**Cause.** Landlock covers neither call, and both need only equal user ids. Its grant for the socket beside the keys covered the data directory below.

**Fix.** A seccomp filter suspends the calls that change modes, limits and scheduling, and a thread of the node decides them. The socket moves to a directory of its own, and the configured address is a link to it.

| Option for `chmod` | Verdict |
|---|---|
| Refuse every call | A filter sees no path. Rust's `fs::copy` and `cp -p` would fail in the application's own directory |
| Report success, and do nothing | An application's secrets would silently keep a wider mode |
| Allow only modes that keep the owner's rights | 600 is the usual mode of a file, and locks a directory |
| Check the path, and let the call continue | The child can change the path or a link after the check |
| **Open the file in the node, check its location, and change its mode there** | Built. It needs the child's memory, so with Yama's `ptrace_scope` of 2 or more only `fchmod` works |

An access control list sets the mode too, and `io_uring` can set one without a system call, so both are reported as unsupported.

| Option for the socket | Verdict |
|---|---|
| Another default address | Existing directories would stay open |
| The node binds for the child | It takes `pidfd_getfd`, which containers forbid, and then no application would start |
| **A directory beside the address** | Built, for commands with `{address}` |

**Cost.** `seccomp` in the unit's `SystemCallFilter=`, one thread, and three `unsafe` system calls: `seccompiler` has no notifications, and `libseccomp` would be a C library in the build. A 32-bit application needs `confine = false`.

**What remains.** The child shares the disk, the memory and the process limit of its user with the node. Only a separate user with quotas ends that.

**Tests.** `child_cannot_change_the_resource_limits_of_its_node`, `child_changes_only_the_modes_of_its_own_files` and `child_can_neither_read_the_secrets_nor_change_the_node`.
